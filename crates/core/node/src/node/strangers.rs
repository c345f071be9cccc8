//! What a catalog's only voter does about brokers that it has never heard of.
//!
//! Its disk may be from before the cluster grew, and have started while it heard neither them nor the
//! bucket. Its logs have then gone another way than theirs, perhaps in higher terms.
//!
//! Invariant (P9): it neither tells a stranger what it leads nor lets it near a log, until the
//! stranger's heartbeat shows a newcomer. If that shows voters that it does not know, it stops.

use weir_types::{BrokerId, LogId, Moment};

use super::Node;
use crate::interface::message::BrokerHeartbeat;

pub(super) const FORKED: &str = "old disk: it is from before the other brokers joined, and has run \
    without them, so it serves nobody; stop this broker, and start it on its newer disk or an empty one";

impl Node {
    /// A mute replica must hear strangers, since that is how it rejoins.
    fn goes_alone(&self) -> bool {
        let replica = &self.copy.replica;
        !replica.is_mute() && replica.membership().voters.iter().eq([&self.config.me])
    }

    pub(super) fn is_unheard_stranger(&self, broker: BrokerId) -> bool {
        self.goes_alone()
            && !self.copy.catalog.has_heard_of(broker)
            && !self.peer_table.brokers.contains_key(&broker)
    }

    pub(super) fn look_for_a_fork(&mut self, now: Moment, heartbeat: &BrokerHeartbeat) {
        let Some(theirs) = heartbeat.broker.holdings.get(&LogId::Catalog) else { return };
        let is_stranger =
            |&voter: &BrokerId| voter != self.config.me && !self.copy.catalog.has_heard_of(voter);
        // Only a leader has applied all of its log.
        if self.goes_alone()
            && self.copy.elected_in().is_some()
            && heartbeat.incarnation == self.copy.incarnation()
            && theirs.remains.voters.iter().any(is_stranger)
        {
            (self.is_forked, self.copy.has_news, self.announce_at) = (true, true, now);
        }
    }
}
