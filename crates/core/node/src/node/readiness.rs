//! Whether the next broker may be stopped: `/readyz`.
//!
//! It may once each log that counts on this broker has it in sync. A log that has long had no leader
//! is left out. It is down whatever is stopped next, and if it counted, one shard's trouble would
//! make all its brokers unready, and take them away from the clients of every other shard.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BrokerId, LogId, Moment, assert_ascending, timing};

use super::Node;

/// Ample for an election, also when every broker has just started.
const WAIT_FOR_A_LEADER: Duration = Duration::from_secs(10);
assert_ascending!(timing::ELECTION_MAX, WAIT_FOR_A_LEADER);
/// A replica that has been in sync may lag this long, so that a burst does not make a broker flap.
const MAY_LAG_FOR: Duration = Duration::from_secs(5);

/// What was last seen of one log.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    led_at: Moment,
    in_sync_at: Option<Moment>,
}

impl Node {
    /// The logs that count on this broker, and do not have it in sync.
    pub(super) fn catching_up(&mut self, now: Moment) -> Vec<LogId> {
        let me = self.config.me;
        let mut seen = BTreeMap::new();
        for (log, follows) in self.logs_that_count_on_it() {
            let first = Seen { led_at: now, in_sync_at: None };
            let mut last = self.readiness.get(&log).copied().unwrap_or(first);
            if let Some(report) = self.peer_table.logs.get(&log).filter(|it| it.leader.is_some()) {
                last.led_at = now;
                // The leader's word alone may be about this broker's last boot.
                if report.in_sync.contains(&me) && follows == report.leader {
                    last.in_sync_at = Some(now);
                }
            }
            seen.insert(log, last);
        }
        self.readiness = seen;
        let is_behind = |seen: &Seen| match seen.in_sync_at {
            Some(at) => seen.led_at == now && now - at >= MAY_LAG_FOR,
            None => now - seen.led_at < WAIT_FOR_A_LEADER,
        };
        self.readiness.iter().filter(|(_, seen)| is_behind(seen)).map(|(&log, _)| log).collect()
    }

    /// Those of which the catalog wants it to be a voter, each with the leader that its replica has
    /// caught up with.
    fn logs_that_count_on_it(&self) -> impl Iterator<Item = (LogId, Option<BrokerId>)> {
        let (me, catalog) = (self.config.me, &self.copy.catalog);
        let placed = catalog.shards().iter().filter(move |(_, info)| info.replicas.contains(&me));
        let shards = placed.map(|(id, info)| {
            let log = LogId::Shard(*id, info.incarnation);
            let replica = self.shards.get(id).and_then(|status| status.replica.as_ref());
            (log, replica.filter(|it| it.log == log).and_then(|it| it.follows))
        });
        let follows = self.copy.replica.leader().filter(|_| self.copy.replica.caught_up());
        shards.chain(catalog.voters().contains(&me).then_some((LogId::Catalog, follows)))
    }
}
