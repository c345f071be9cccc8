//! What a shard's log holds of a consumer group's members.
//!
//! Invariant: no member is told of an epoch or a partition before the log has it. So a new coordinator
//! knows who may own what. Targets are not stored, since it can work them out again.

use std::sync::Arc;
use std::time::Duration;

use weir_types::{CatalogVersion, PartitionId, TopicId};

use crate::topic_id_fence::TopicIdFence;
use crate::{
    Assignor, ConsumerHeartbeat, MemberEpoch, PartitionSet, Pattern, PersistentMap, limits,
};

/// A clone shares the members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Consumers {
    pub progress: Progress,
    pub members: PersistentMap<Arc<str>, Arc<Consumer>>,
}

/// How far a group had come at its last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// The last that was given out.
    pub epoch: MemberEpoch,
    /// A coordinator whose catalog is older would take away the partitions that it has yet to hear of.
    pub topics_version: CatalogVersion,
}

/// One change to a group's members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConsumersChange {
    pub(crate) progress: Progress,
    pub(crate) removed: Vec<Arc<str>>,
    pub(crate) saved: Option<(Arc<str>, Arc<Consumer>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Consumer {
    pub instance: Option<String>,
    pub rack: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub rebalance_timeout: Duration,
    pub subscription: Subscription,
    pub epoch: MemberEpoch,
    /// It still has this one if an answer was lost.
    pub(crate) previous_epoch: MemberEpoch,
    pub assigned: PartitionSet,
    /// It has been told to give these up, and has yet to say that it has.
    pub revoking: PartitionSet,
    pub(crate) fence: TopicIdFence,
    /// The epoch since which it has had that fence.
    pub(crate) fence_epoch: MemberEpoch,
    /// The last few, each with the epoch from which it held, oldest first.
    pub(crate) earlier_fences: Vec<(MemberEpoch, TopicIdFence)>,
    /// It may have lost its positions in any topic that has come back since this id was given out.
    pub(crate) interrupted_since: Option<TopicId>,
    /// A static member that has stopped. Its partitions are kept for its successor.
    pub is_away: bool,
}

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subscription {
    /// Sorted.
    pub topics: Arc<[String]>,
    pub pattern: Pattern,
    pub assignor: Option<Assignor>,
}

impl Consumers {
    pub fn weight(&self) -> usize {
        self.members.into_iter().map(|(id, member)| member.weight(id)).sum()
    }

    pub fn weight_of(&self, id: &str) -> usize {
        self.members.get(id).map_or(0, |member| member.weight(id))
    }
}

impl ConsumersChange {
    /// Roughly what it takes in the log.
    pub(crate) fn bytes(&self) -> usize {
        let saved = self.saved.as_ref().map_or(0, |(id, member)| member.bytes(id));
        saved + self.removed.iter().map(|id| id.len()).sum::<usize>()
    }
}

impl Consumer {
    /// More than it takes in a checkpoint: lists are weighed by the time that it takes to walk them.
    pub(crate) fn weight(&self, id: &str) -> usize {
        let (topics, runs) = self.lists();
        self.string_bytes(id) + 256 + topics * limits::TOPIC_WEIGHT + runs * limits::RUN_WEIGHT
    }

    /// Roughly what it takes in the log.
    pub fn bytes(&self, id: &str) -> usize {
        let (topics, runs) = self.lists();
        self.string_bytes(id) + 64 + topics * 3 + runs * 6
    }

    /// What nobody else may be given.
    pub(crate) fn owned(&self) -> PartitionSet {
        self.assigned.union(&self.revoking)
    }

    pub(crate) fn owns(&self, partition: PartitionId) -> bool {
        self.assigned.contains(partition) || self.revoking.contains(partition)
    }

    /// How many topics it subscribes to, and how many runs of partitions it owns.
    fn lists(&self) -> (usize, usize) {
        let Subscription { topics, pattern, .. } = &self.subscription;
        let runs = self.assigned.runs().len() + self.revoking.runs().len();
        (topics.len() + pattern.matches.len(), runs)
    }

    fn string_bytes(&self, id: &str) -> usize {
        let Subscription { topics, pattern, .. } = &self.subscription;
        let names = self.instance.iter().chain(&self.rack).chain(&topics[..]);
        let names = names.chain([&self.client_id, &self.client_host]).map(String::len);
        id.len() + pattern.text.len() + names.sum::<usize>()
    }
}

impl Subscription {
    /// `None` if the heartbeat changes nothing. It compares no more than was sent.
    pub(crate) fn after(&self, heartbeat: &ConsumerHeartbeat) -> Option<Self> {
        let topics = heartbeat.topics.as_ref().filter(|it| **it != self.topics);
        let pattern = heartbeat.pattern.as_ref().filter(|it| **it != self.pattern);
        let assignor = heartbeat.assignor.filter(|it| Some(*it) != self.assignor);
        (topics.is_some() || pattern.is_some() || assignor.is_some()).then(|| Self {
            topics: topics.unwrap_or(&self.topics).clone(),
            pattern: pattern.unwrap_or(&self.pattern).clone(),
            assignor: assignor.or(self.assignor),
        })
    }
}
