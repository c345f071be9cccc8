//! Notices a shard's newcomer that gets no vote while its disk is short or stalled, or it is cut off.
//!
//! Invariant: such a broker is remembered until the shard has the voters that it wants. It stops
//! saying so once it has dropped the log, and two short spares would otherwise take turns for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_machine::quotas::SHORT_DISK;
use weir_types::{BrokerId, LogId, Moment};

use crate::View;

/// A short disk may well hold the log after the next few seals.
const PASS_OVER_AFTER: Duration = Duration::from_secs(10);

/// Kept by every broker, so that a new leader of the catalog does not try the same ones again.
#[derive(Default)]
pub(super) struct ShortDisks {
    /// When each newcomer was first seen so.
    seen: BTreeMap<(LogId, BrokerId), Moment>,
    /// Those of them that still are, and have had their time.
    overdue: BTreeMap<LogId, BrokerId>,
}

impl ShortDisks {
    pub fn note(&mut self, now: Moment, view: &View) {
        self.overdue.clear();
        self.seen.retain(|(log, _), _| view.logs.contains_key(log));
        for (&id, info) in view.catalog.shards() {
            let log = LogId::Shard(id, info.incarnation);
            let Some(voters) = voters_of(view, log) else { continue };
            if info.replicas.iter().all(|it| voters.contains(it)) {
                self.seen.retain(|&(of, _), _| of != log);
            }
            let is_new = |it: &_| !voters.contains(it) && !view.logs[&log].in_sync.contains(it);
            let is_stuck = |it| is_short(view, it) || !view.can_take_replica(it, log);
            for &broker in info.replicas.iter().filter(|it| is_new(it) && is_stuck(**it)) {
                if now - *self.seen.entry((log, broker)).or_insert(now) >= PASS_OVER_AFTER {
                    self.overdue.insert(log, broker);
                }
            }
        }
    }

    pub fn overdue(&self, log: LogId) -> Option<BrokerId> {
        self.overdue.get(&log).copied()
    }

    pub fn may_fit(&self, view: &View, log: LogId, spare: BrokerId) -> bool {
        !self.seen.contains_key(&(log, spare)) && !is_short(view, spare)
    }
}

/// As its leader has them.
pub(super) fn voters_of(view: &View, log: LogId) -> Option<&BTreeSet<BrokerId>> {
    let leader = view.brokers.get(&view.leader_of(log)?.broker)?;
    Some(&leader.holdings.get(&log)?.remains.voters)
}

fn is_short(view: &View, broker: BrokerId) -> bool {
    let mut troubles = view.brokers.get(&broker).into_iter().flat_map(|it| &it.troubles);
    troubles.any(|it| it.starts_with(SHORT_DISK))
}
