//! What a catalog's only voter does about brokers that it has never heard of.
//!
//! Its disk may be from before the cluster grew, and have started while it heard neither them nor the
//! bucket. Its logs have then gone another way than theirs, perhaps in higher terms. Once it has been
//! started again, nothing on it says whether they have.
//!
//! Invariant (P9): it neither tells a stranger what it leads nor lets it near a log, until the
//! stranger's heartbeat shows a newcomer. If that shows voters that it does not know, it stops.

use weir_log::Standing;
use weir_raft::Replica;
use weir_types::{BrokerId, LogId, Moment};

use super::Node;
use crate::interface::message::BrokerHeartbeat;

pub(super) const FORKED: &str = "old disk: it is from before the other brokers joined, and may have run \
    without them, so it serves nobody; stop this broker, and start it on its newer disk or an empty one";

/// An incomplete log may be the start of a copy, and so have the voters of long ago.
pub(super) fn has_a_sole_voters_log(catalog: &Replica, me: BrokerId) -> bool {
    let remains = catalog.remains();
    remains.standing != Standing::Incomplete && remains.voters.iter().eq([&me])
}

impl Node {
    /// The founder of a larger cluster waits for the others instead, and rejoins by their answers.
    fn may_have_run_alone(&self) -> bool {
        self.started_as_sole_voter && self.copy.catalog.founding().brokers == 1
    }

    fn goes_alone(&self) -> bool {
        let replica = &self.copy.replica;
        (!replica.is_mute() || self.may_have_run_alone())
            && replica.latest_membership().voters.iter().eq([&self.config.me])
    }

    /// Its copy may not have applied all of its log yet.
    fn is_stranger(&self, broker: BrokerId) -> bool {
        broker != self.config.me
            && !self.copy.catalog.has_heard_of(broker)
            && !self.copy.replica.latest_membership().learners.contains(&broker)
    }

    pub(super) fn is_unheard_stranger(&self, broker: BrokerId) -> bool {
        self.goes_alone()
            && self.is_stranger(broker)
            && !self.peer_table.brokers.contains_key(&broker)
    }

    pub(super) fn look_for_a_fork(&mut self, now: Moment, heartbeat: &BrokerHeartbeat) {
        let Some(theirs) = heartbeat.broker.holdings.get(&LogId::Catalog) else { return };
        if self.goes_alone()
            && (self.may_have_run_alone() || self.copy.elected_in().is_some())
            && heartbeat.incarnation == self.copy.incarnation()
            && theirs.remains.voters.iter().any(|&it| self.is_stranger(it))
        {
            (self.is_forked, self.copy.has_news, self.announce_at) = (true, true, now);
        }
    }
}
