//! Who was in a group, and what each was assigned, when it was last stable.
//!
//! Invariant: no member learns its assignment before the group metadata that holds it is in the
//! log. So a new coordinator knows everyone who can own a partition, and need not rebalance to find
//! out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_types::TopicId;

use crate::subscription;
use crate::topic_id_fence::TopicIdFence;
use crate::{GroupGeneration, Protocol};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupMetadata {
    pub(crate) agreement: Agreement,
    pub(crate) members: BTreeMap<String, Arc<Profile>>,
    /// In the members' order.
    pub(crate) fences: Vec<TopicIdFence>,
    /// The first topic that the leader may not have seen, and that no coordinator has looked at.
    /// `None` if there are no members, and before cluster version 4.
    pub(crate) next_topic: Option<TopicId>,
    /// Some member was assigned a topic that did not exist, when this was the next topic id.
    pub(crate) lacks_topic_since: Option<TopicId>,
    /// It had no room to keep its places in some topic that has come back since this id was given out.
    pub(crate) interrupted_since: Option<TopicId>,
    /// A hash of the partitions without an owner for which it has already rebalanced.
    pub(crate) tried_finding: Option<u64>,
}

/// What all members of one generation agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Agreement {
    pub generation: GroupGeneration,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
}

/// The part of a member that outlives a coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Profile {
    pub instance: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<Protocol>,
    pub assignment: Bytes,
}

impl GroupMetadata {
    /// At least the bytes that it takes in a checkpoint, and the same on every replica.
    pub(crate) fn weight(&self) -> usize {
        let members = self.members.iter().map(|(id, profile)| id.len() + profile.weight());
        self.agreement.weight() + members.sum::<usize>()
    }
}

impl Agreement {
    pub fn weight(&self) -> usize {
        self.protocol_type.len() + self.protocol.len() + self.leader.len()
    }
}

impl Profile {
    pub fn weight(&self) -> usize {
        let protocols =
            self.protocols.iter().map(|p| 64 + p.name.len() + subscription::weight(&p.metadata));
        256 + self.instance.as_ref().map_or(0, String::len)
            + self.client_id.len()
            + self.client_host.len()
            + subscription::weight(&self.assignment)
            + protocols.sum::<usize>()
    }

    /// Most preferred first.
    pub fn protocol_names(&self) -> impl Iterator<Item = &String> {
        self.protocols.iter().map(|protocol| &protocol.name)
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|p| p.name == protocol).map(|p| &p.metadata)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use weir_types::Moment;

    use super::*;
    use crate::classic::ClassicGroup;

    pub fn group_metadata() -> Arc<GroupMetadata> {
        let profile = Profile {
            instance: None,
            client_id: "biller".into(),
            client_host: "/10.0.0.1".into(),
            session_timeout: Duration::from_secs(45),
            rebalance_timeout: Duration::from_secs(300),
            protocols: vec![Protocol { name: "range".into(), metadata: "scans".into() }],
            assignment: "scans/0".into(),
        };
        let fixed = Profile { instance: Some("depot".into()), ..profile.clone() };
        Arc::new(GroupMetadata {
            agreement: Agreement {
                generation: GroupGeneration(4),
                protocol_type: "consumer".into(),
                protocol: "range".into(),
                leader: "m".into(),
            },
            members: [("m".into(), profile.into()), ("n".into(), fixed.into())].into(),
            fences: vec![TopicIdFence::NONE, TopicIdFence(Some(TopicId(8)))],
            next_topic: None,
            interrupted_since: None,
            tried_finding: None,
            lacks_topic_since: None,
        })
    }

    #[test]
    fn a_new_coordinator_copies_no_profile() {
        let group_metadata = group_metadata();
        let membership =
            ClassicGroup::new("billing".into(), "".into(), &group_metadata, Moment::START);
        assert!(Arc::ptr_eq(
            &membership.members.get("m").unwrap().profile,
            &group_metadata.members["m"]
        ));
    }
}
