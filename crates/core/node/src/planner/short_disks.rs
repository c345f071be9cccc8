//! Notices a shard's member that stays out of sync while its broker says that its disk is short.
//!
//! Invariant: such a broker is remembered for a good while. It stops saying so once it has dropped the
//! log, and would otherwise be given it again at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_machine::quotas::SHORT_DISK;
use weir_types::{BrokerId, LogId, Moment};

use crate::View;

/// A short disk may well hold the log after the next few seals.
const PASS_OVER_AFTER: Duration = Duration::from_secs(10);
/// By then the disk may have been grown, or the backlog sealed.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(15 * 60);

/// Kept by every broker, so that a new leader of the catalog does not try the same ones again.
#[derive(Default)]
pub(super) struct ShortDisks {
    /// When each member was first seen so, since it was last in sync.
    seen: BTreeMap<(LogId, BrokerId), Moment>,
    /// Those of them that still are, and have had their time. A voter waits until no newcomer does.
    overdue: BTreeMap<LogId, BrokerId>,
    last_overdue_at: BTreeMap<BrokerId, Moment>,
}

impl ShortDisks {
    /// A voter has as long as a broker that is down, which is `repair_after`.
    pub fn note(&mut self, now: Moment, view: &View, repair_after: Duration) {
        self.overdue.clear();
        self.seen.retain(|(log, _), _| view.logs.contains_key(log));
        self.last_overdue_at.retain(|_, at| now - *at < TRY_AGAIN_AFTER);
        for (&id, info) in view.catalog.shards() {
            let log = LogId::Shard(id, info.incarnation);
            let Some(voters) = voters_of(view, log) else { continue };
            let lags = |it: &_| info.replicas.contains(it) && !view.logs[&log].in_sync.contains(it);
            self.seen.retain(|(of, broker), _| *of != log || lags(broker));
            for &broker in info.replicas.iter().filter(|it| lags(it) && is_short(view, **it)) {
                let votes = voters.contains(&broker);
                let patience = if votes { repair_after } else { Duration::ZERO };
                let since = *self.seen.entry((log, broker)).or_insert(now);
                if now - since >= patience.max(PASS_OVER_AFTER) {
                    self.last_overdue_at.insert(broker, now);
                    if !votes || info.replicas.iter().all(|it| voters.contains(it)) {
                        self.overdue.insert(log, broker);
                    }
                }
            }
        }
    }

    pub fn overdue(&self, log: LogId) -> Option<BrokerId> {
        self.overdue.get(&log).copied()
    }

    /// Every broker has the catalog already.
    pub fn may_fit(&self, view: &View, log: LogId, spare: BrokerId) -> bool {
        log == LogId::Catalog
            || !(self.last_overdue_at.contains_key(&spare) || is_short(view, spare))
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
