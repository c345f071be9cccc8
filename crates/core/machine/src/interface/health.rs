//! Who limps, and who is fit to lead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_health::Condition;
use weir_raft::Replica;
use weir_types::{BrokerId, LogId, Moment};

/// The verdicts, as the rest of the broker reads them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The brokers that limp, or have and are still in quarantine.
    pub unfit: BTreeMap<BrokerId, Condition>,
    /// Those that must give up each log's lead: a majority of its voters suspects them, or for the
    /// catalog of any log's.
    pub limping: BTreeMap<LogId, BTreeSet<BrokerId>>,
    /// Each time that this rises, the broker resets its clients' connections. A request that is
    /// stuck on a bad link gets no answer, so nothing else would make a client look for the new leader.
    pub hang_ups: u64,
}

impl Health {
    pub fn is_fit_to_lead(&self, broker: BrokerId) -> bool {
        !self.unfit.contains_key(&broker)
    }

    pub fn limps(&self, broker: BrokerId) -> bool {
        self.unfit.get(&broker).is_some_and(|condition| condition.symptom.is_some())
    }

    pub fn limps_in(&self, log: LogId, broker: BrokerId) -> bool {
        self.limping.get(&log).is_some_and(|here| here.contains(&broker))
    }

    /// How long ago the broker was last fit, if it limps now.
    pub fn limping_for(&self, now: Moment, broker: BrokerId) -> Option<Duration> {
        self.limps(broker).then(|| now - self.unfit[&broker].since)
    }

    pub fn inform(&self, log: LogId, replica: &mut Replica) {
        replica.set_limping(self.limping.get(&log).cloned().unwrap_or_default());
        replica.set_quarantined(self.unfit.keys().copied().collect());
    }
}
