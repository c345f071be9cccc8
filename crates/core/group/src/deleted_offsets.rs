//! Offsets that were deleted, with their group or with their topic, and can still be brought back.
//!
//! Each deletion is kept apart. A group that was deleted in order to start over, and then again by
//! mistake, must get its second position back, and not the higher first one.

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use weir_types::{CatalogVersion, PartitionId, Timestamp, TopicId};

use crate::shares::Shares;
use crate::{Committed, PersistentMap, limits};

/// Counts the deletions of one shard's groups, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeletionId(pub u64);

/// What one deletion took from one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletedOffsets {
    pub id: DeletionId,
    pub group: Arc<str>,
    pub(crate) owner: Arc<str>,
    /// `Some` if they went because this topic was deleted. They come back, or are purged, with it.
    pub(crate) topic: Option<TopicId>,
    /// The group had members when that topic's went. Since cluster version 8.
    pub(crate) had_members: bool,
    /// The log has no clock, so its leader adds this a moment later. A topic's need none.
    pub at: Option<Timestamp>,
    /// Rights that were granted after this do not reach them. It is 0 if unknown.
    pub catalog_version: CatalogVersion,
    /// Sorted, and never empty.
    pub offsets: Arc<[(PartitionId, Committed)]>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeptDeletions {
    by_topic: PersistentMap<(Option<TopicId>, DeletionId), Arc<DeletedOffsets>>,
    by_owner: PersistentMap<(Arc<str>, DeletionId), Option<TopicId>>,
    by_group: PersistentMap<(Arc<str>, Option<TopicId>, DeletionId), ()>,
    weights: Shares,
    counts: Shares,
    /// The part of those that went with topics.
    pub aside_weights: Shares,
    pub aside_counts: Shares,
    pub last_id: DeletionId,
}

impl DeletedOffsets {
    pub(crate) fn get(&self, partition: PartitionId) -> Option<&Committed> {
        let at = self.offsets.binary_search_by_key(&partition, |(id, _)| *id).ok()?;
        Some(&self.offsets[at].1)
    }

    fn weight(&self) -> usize {
        let offsets: usize = self.offsets.iter().map(|(_, it)| it.weight()).sum();
        limits::DELETION_OVERHEAD + self.group.len() + self.owner.len() + offsets
    }
}

impl KeptDeletions {
    /// At least the bytes that they take in a checkpoint.
    pub fn weight(&self) -> usize {
        self.weights.total()
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<DeletedOffsets>> {
        self.by_topic.into_iter().map(|(_, it)| it)
    }

    /// Those that went with this topic, or without one, those that clients deleted. Oldest first.
    pub fn of(
        &self,
        topic: Option<TopicId>,
        after: DeletionId,
    ) -> impl DoubleEndedIterator<Item = &Arc<DeletedOffsets>> {
        let last = Bound::Included((topic, DeletionId(u64::MAX)));
        self.by_topic.range((Bound::Excluded((topic, after)), last)).map(|(_, it)| it)
    }

    /// The group's that went with these topics, by topic. `None` stands for those that clients deleted.
    pub fn of_group(
        &self,
        group: &str,
        topics: RangeInclusive<Option<TopicId>>,
    ) -> impl Iterator<Item = &Arc<DeletedOffsets>> + use<'_> {
        let (group, (first, last)) = (Arc::<str>::from(group), topics.into_inner());
        let all = (group.clone(), first, DeletionId(0))..=(group, last, DeletionId(u64::MAX));
        self.by_group.range(all).map(|((_, topic, id), ())| &self.by_topic[&(*topic, *id)])
    }

    pub fn all_of_group(
        &self,
        group: &str,
    ) -> impl Iterator<Item = &Arc<DeletedOffsets>> + use<'_> {
        self.of_group(group, None..=Some(TopicId(u32::MAX)))
    }

    /// The group's that went with this topic or a later one, by topic.
    pub fn set_aside(
        &self,
        group: &str,
        from: TopicId,
    ) -> impl Iterator<Item = &Arc<DeletedOffsets>> + use<'_> {
        self.of_group(group, Some(from)..=Some(TopicId(u32::MAX)))
    }

    /// One that a client made.
    pub fn get(&self, group: &str, id: DeletionId) -> Option<&Arc<DeletedOffsets>> {
        self.by_topic.get(&(None, id)).filter(|it| &*it.group == group)
    }

    pub fn insert(&mut self, deleted: DeletedOffsets) {
        self.weights.replace(&deleted.owner, 0, deleted.weight());
        self.counts.replace(&deleted.owner, 0, 1);
        if deleted.topic.is_some() {
            self.aside_weights.replace(&deleted.owner, 0, deleted.weight());
            self.aside_counts.replace(&deleted.owner, 0, 1);
        }
        self.by_owner.insert_cow((deleted.owner.clone(), deleted.id), deleted.topic);
        self.by_group.insert_cow((deleted.group.clone(), deleted.topic, deleted.id), ());
        let earlier = self.by_topic.insert_cow((deleted.topic, deleted.id), Arc::new(deleted));
        assert!(earlier.is_none(), "each deletion has an id of its own");
    }

    pub fn remove(&mut self, topic: Option<TopicId>, id: DeletionId) {
        if let Some(deleted) = self.by_topic.remove_cow(&(topic, id)) {
            self.by_owner.remove_cow(&(deleted.owner.clone(), id));
            self.by_group.remove_cow(&(deleted.group.clone(), topic, id));
            self.weights.replace(&deleted.owner, deleted.weight(), 0);
            self.counts.replace(&deleted.owner, 1, 0);
            if topic.is_some() {
                self.aside_weights.replace(&deleted.owner, deleted.weight(), 0);
                self.aside_counts.replace(&deleted.owner, 1, 0);
            }
        }
    }

    /// Those of clients that have no time yet, newest first.
    pub fn undated(&self) -> impl Iterator<Item = &Arc<DeletedOffsets>> {
        self.of(None, DeletionId(0)).rev().take_while(|it| it.at.is_none())
    }

    pub fn date(&mut self, through: DeletionId, at: Timestamp) {
        for undated in Vec::from_iter(self.undated().filter(|it| it.id <= through).cloned()) {
            self.remove(None, undated.id);
            self.insert(DeletedOffsets { at: Some(at), ..Arc::unwrap_or_clone(undated) });
        }
    }

    /// Purges the oldest of the owner who has most, so that one user's churn costs the others nothing.
    pub fn shrink_to(&mut self, room: usize) {
        while self.weight() > room {
            self.purge_oldest_of(self.weights.largest_holder());
        }
    }

    /// Likewise if they are too many.  
    pub fn thin_out(&mut self) {
        while self.by_topic.len() > limits::KEPT_DELETIONS {
            self.purge_oldest_of(self.counts.largest_holder());
        }
    }

    /// Like both of those, but it spares the offsets that went with topics.
    pub fn purge_what_clients_deleted(&mut self, room: usize) {
        loop {
            let count = self.counts.total() - self.aside_counts.total();
            let (all, aside) = match count {
                1.. if self.weight() > room => (&self.weights, &self.aside_weights),
                _ if count > limits::KEPT_DELETIONS => (&self.counts, &self.aside_counts),
                _ => return,
            };
            let owner = all.users().max_by_key(|it| all.held(it) - aside.held(it));
            let first = (owner.expect("each has an owner").into(), DeletionId(0));
            let oldest = self.by_owner.range(first..).find(|(_, topic)| topic.is_none());
            let (&(_, id), _) = oldest.expect("the owner has some");
            self.remove(None, id);
        }
    }

    fn purge_oldest_of(&mut self, owner: Option<Arc<str>>) {
        let first = (owner.expect("each has an owner"), DeletionId(0));
        let (&(_, id), &topic) = self.by_owner.range(first..).next().expect("the owner has some");
        self.remove(topic, id);
    }
}
