//! Tells a member's offsets in a topic from those in an earlier topic of the same name.
//!
//! Consumers know topics by name, and keep their positions when one is deleted and created again.
//! If the new topic began at 0, such a position would stay (P7), and the group would skip up to it.
//!
//! Invariant: in a topic that is within its fence, no position that a member reached in an earlier
//! topic of the same name can skip a record.

use std::collections::BTreeSet;

use weir_types::{CatalogVersion, Offset, PartitionId, TopicId};

use crate::subscription;

/// The topics, as this broker's catalog has them. If that lags, fewer are within a fence.
pub trait KnownTopics {
    fn named(&self, name: &str) -> Option<TopicId>;

    fn name_of(&self, _topic: TopicId) -> Option<&str> {
        None
    }

    /// Also of a topic that is deleted.
    fn last_name_of(&self, topic: TopicId) -> Option<&str> {
        self.name_of(topic)
    }

    /// `None` if there is no such topic.
    fn partition_count(&self, topic: TopicId) -> Option<u32>;

    /// Rises whenever a topic is created, grown, deleted or brought back.
    fn topics_version(&self) -> CatalogVersion;

    fn catalog_version(&self) -> CatalogVersion {
        self.topics_version()
    }

    /// Whether it is gone for good. False if in doubt.
    fn is_purged(&self, topic: TopicId) -> bool;

    /// Whether it is deleted, and not yet purged.
    fn can_be_undeleted(&self, _topic: TopicId) -> bool {
        false
    }

    /// Shows the name, id and number of partitions of each that can be, in the order of their deletion.
    fn each_deleted(&self, _visit: &mut dyn FnMut(&str, TopicId, u32)) {}

    /// Its own id, unless it was brought back. It then appeared as late as a topic with this id.
    fn as_new_as(&self, topic: TopicId) -> TopicId {
        topic
    }

    /// Likewise, but a deleted topic can come back no sooner than now.
    fn back_at(&self, topic: TopicId) -> TopicId {
        if self.can_be_undeleted(topic) { self.next_id() } else { self.as_new_as(topic) }
    }

    /// It has had its name, and that has meant no other topic, since this id was given out.
    fn named_at(&self, topic: TopicId) -> TopicId {
        self.as_new_as(topic)
    }

    /// Where it began, if its name was used before and is known to have had no higher offset.
    fn continues_from(&self, _topic: TopicId) -> Option<Offset> {
        None
    }

    fn log_start(&self, _partition: PartitionId) -> Offset {
        Offset(0)
    }

    /// No topic has had this id, or a higher one.
    fn next_id(&self) -> TopicId;

    /// Whether the catalog has this group as one that takes lower commits.
    fn allows_rewind(&self, _group: &str) -> bool {
        false
    }
}

pub(crate) fn partitions_of(
    which: BTreeSet<TopicId>,
    topics: &dyn KnownTopics,
) -> impl Iterator<Item = PartitionId> {
    let count = |topic| topics.partition_count(topic).unwrap_or(0);
    let all = move |topic| (0..count(topic)).map(move |it| PartitionId::new(topic, it));
    which.into_iter().flat_map(all)
}

/// The first topic that did not yet exist when a member was given its partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TopicIdFence(pub Option<TopicId>);

impl TopicIdFence {
    /// For a member that has no assignment, or none that a coordinator can read: all is within it.
    pub const NONE: Self = Self(None);

    pub fn excludes(self, topic: TopicId, topics: &dyn KnownTopics) -> bool {
        self.0.is_some_and(|first_unknown| topics.named_at(topic) >= first_unknown)
    }

    /// Whether a position that the member has under this topic's name could skip some of its records.
    pub fn doubts(self, topic: TopicId, topics: &dyn KnownTopics) -> bool {
        self.excludes(topic, topics) && topics.continues_from(topic).is_none()
    }

    /// Whether it has been created again beyond the fence, above all earlier positions.
    pub fn excludes_as_heir(self, topic: TopicId, topics: &dyn KnownTopics) -> bool {
        self.excludes(topic, topics) && topics.continues_from(topic).is_some()
    }

    /// The fence of a consumer that goes from one assignment to the next.
    ///
    /// A cooperative one keeps its positions through a rebalance, and commits those that it gives
    /// up afterwards. So its fence never passes a topic that it doubts, if it held that name.
    pub fn after(self, held: &[u8], assigned: &[u8], topics: &dyn KnownTopics) -> Self {
        let held = subscription::assigned_topics(held);
        let is_replaced =
            |name: &&str| topics.named(name).is_some_and(|it| self.doubts(it, topics));
        if held.iter().flatten().any(is_replaced) {
            return self;
        }
        let is_readable = held.is_some() || subscription::assigned_topics(assigned).is_some();
        Self(is_readable.then(|| topics.next_id()))
    }
}
