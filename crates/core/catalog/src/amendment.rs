//! An assignment that says only what has changed since the one before.
//!
//! A whole one lists every topic, and outlines those that are not archived. Were each written whole,
//! a request of 50 bytes could put megabytes into every shard's log.
//!
//! Invariant: after the assignment that it amends, it leaves a ledger as the whole one would.

use weir_types::{PartitionId, TopicId};

use crate::{Amendment, MoveRole, PartitionAssignment, ShardAssignment};

impl Amendment {
    pub fn keeps_topic(&self, id: TopicId) -> bool {
        self.purged_topics.binary_search(&id).is_err()
    }

    pub fn keeps_partition(&self, id: PartitionId) -> bool {
        self.keeps_topic(id.topic) && self.lost_partitions.binary_search(&id).is_err()
    }
}

impl ShardAssignment {
    /// Both must be whole. A partition that `is_unsettled` is told again though it has not changed.
    pub fn amending(
        &self,
        last: &Self,
        is_unsettled: impl Fn(&PartitionAssignment) -> bool,
    ) -> Self {
        assert!(self.amends.is_none() && last.amends.is_none());
        let is_told =
            |it: &&PartitionAssignment| last.partition(it.id) != Some(it) || is_unsettled(it);
        let gone =
            last.partitions.iter().map(|it| it.id).filter(|&id| self.partition(id).is_none());
        let archived = last.unarchived.keys().filter(|id| !self.unarchived.contains_key(id));
        let outlines =
            self.unarchived.iter().filter(|&(id, it)| last.unarchived.get(id) != Some(it));
        // Producers are read only as their partition arrives, and can take a megabyte.
        let roles = self.move_roles.iter().filter(|&(&id, role)| {
            matches!(role, MoveRole::Leaving(_)) || last.partition(id) != self.partition(id)
        });
        let added = |now: &[TopicId], before: &[TopicId]| {
            now.iter().copied().filter(|id| before.binary_search(id).is_err()).collect()
        };
        let mut purged_topics = [&last.topics[..], &last.deleted_topics].concat();
        purged_topics.retain(|&id| !self.has_topic(id));
        purged_topics.sort();
        let mut unarchived_arrivals = self.unarchived_arrivals.clone();
        if unarchived_arrivals.seals == last.unarchived_arrivals.seals {
            unarchived_arrivals.seals.clear();
        }
        Self {
            unarchived_arrivals,
            topics: added(&self.topics, &last.topics),
            deleted_topics: added(&self.deleted_topics, &last.deleted_topics),
            partitions: self.partitions.iter().filter(is_told).copied().collect(),
            move_roles: roles.map(|(&id, role)| (id, role.clone())).collect(),
            unarchived: outlines.map(|(&id, outline)| (id, outline.clone())).collect(),
            amends: Some(Amendment {
                of: last.version,
                purged_topics,
                lost_partitions: gone.filter(|id| self.has_topic(id.topic)).collect(),
                archived_topics: archived.copied().collect(),
            }),
            ..*self
        }
    }

    pub fn partition(&self, id: PartitionId) -> Option<&PartitionAssignment> {
        let at = self.partitions.binary_search_by_key(&id, |it| it.id).ok()?;
        Some(&self.partitions[at])
    }

    fn has_topic(&self, id: TopicId) -> bool {
        self.topics.binary_search(&id).is_ok() || self.deleted_topics.binary_search(&id).is_ok()
    }
}
