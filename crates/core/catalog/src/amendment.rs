//! An assignment that says only what has changed since the one before.
//!
//! A whole one lists every topic, and outlines those that are not archived. Were each written whole,
//! a request of 50 bytes could put megabytes into every shard's log.
//!
//! Invariant: after the assignment that it amends, it leaves a ledger as the whole one would.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{Offset, PartitionId, ShardId, TopicId};

use crate::{Amendment, Catalog, MoveRole, PartitionAssignment, ShardAssignment, Topic};

/// With up to so many partitions, a debug build checks each amendment against the whole assignments.
const CHECKED_UP_TO: usize = 256;

/// What an assignment was made from. With it, the next costs only as much as has changed.
pub struct AmendmentBase {
    catalog: Catalog,
    unarchived: BTreeSet<TopicId>,
    /// The topics of which there may be more to tell, even if they do not change.
    unsettled: BTreeSet<TopicId>,
}

impl Catalog {
    /// The shard's assignment, as an amendment if there is a `base`, and the base for the one after it.
    /// `logged_start` gives a partition's start in the shard's ledger.
    pub fn assignment_after(
        &self,
        base: Option<&AmendmentBase>,
        shard: ShardId,
        logged_start: impl Fn(PartitionId) -> Option<Offset>,
    ) -> (ShardAssignment, AmendmentBase) {
        // An idle shard keeps its base for long, and no assignment depends on these two.
        let catalog = Self { history: Arc::default(), access: Arc::default(), ..self.clone() };
        let unarchived = self.backlog.changed_topics().collect();
        let mut next = AmendmentBase { catalog, unarchived, unsettled: BTreeSet::new() };
        let topics = base.map_or_else(|| self.topics.ids(), |base| next.topics_to_compare(base));
        let assignment = next.assignment_among(shard, &topics);

        // A ledger takes a start only as far as its partition's end, and a hole shows once it is archived.
        let unsettled = assignment.partitions.iter().filter(|told| {
            let mut holes = self.numbering(told.id).into_iter().flat_map(|it| &it.holes);
            logged_start(told.id).unwrap_or_default() < told.start
                || holes.any(|hole| hole.made > self.archive.through)
        });
        next.unsettled = unsettled.map(|told| told.id.topic).collect();
        let Some(base) = base else { return (assignment, next) };
        let is_unsettled =
            |told: &PartitionAssignment| logged_start(told.id).is_some_and(|it| it < told.start);
        let amendment = assignment.amending(&base.assignment_among(shard, &topics), is_unsettled);
        debug_assert!(
            self.stored_topics().flat_map(Topic::partitions).nth(CHECKED_UP_TO).is_some()
                || amendment
                    == self
                        .assignment(shard)
                        .amending(&base.catalog.assignment(shard), is_unsettled),
            "no topic that was left out has anything to tell"
        );
        (amendment, next)
    }
}

impl AmendmentBase {
    /// Sorted. The assignments of the two say the same of every other topic.
    pub fn topics_to_compare(&self, earlier: &Self) -> Vec<TopicId> {
        let mut topics = self.catalog.topics.changed_since(&earlier.catalog.topics);
        topics.extend(&earlier.unsettled);
        topics.extend(self.unarchived.symmetric_difference(&earlier.unarchived));
        topics.extend(
            [self, earlier].iter().flat_map(|it| it.catalog.moves.keys()).map(|it| it.topic),
        );
        Vec::from_iter(topics)
    }

    fn assignment_among(&self, shard: ShardId, ids: &[TopicId]) -> ShardAssignment {
        let topics = Vec::from_iter(ids.iter().filter_map(|&id| self.catalog.topics.get(id)));
        let unarchived = ids.iter().copied().filter(|id| self.unarchived.contains(id));
        self.catalog.assignment_among(shard, &topics, self.catalog.outlines_of(unarchived))
    }
}

impl Amendment {
    pub fn keeps_topic(&self, id: TopicId) -> bool {
        self.purged_topics.binary_search(&id).is_err()
    }

    pub fn keeps_partition(&self, id: PartitionId) -> bool {
        self.keeps_topic(id.topic) && self.lost_partitions.binary_search(&id).is_err()
    }
}

impl ShardAssignment {
    /// Whether it is an amendment that names no topic and no partition.
    pub fn amends_no_partition(&self) -> bool {
        let drops_none =
            |it: &Amendment| it.purged_topics.is_empty() && it.lost_partitions.is_empty();
        self.amends.as_ref().is_some_and(drops_none)
            && self.partitions.is_empty()
            && self.move_roles.is_empty()
            && self.topics.is_empty()
            && self.deleted_topics.is_empty()
    }

    /// Neither may be an amendment. A partition that `is_unsettled` is told again though it has not changed.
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

#[cfg(test)]
mod tests {
    use weir_types::{BrokerId, ClusterId, ClusterVersion};

    use super::*;
    use crate::{Command, EpochShift, Founding};

    #[test]
    fn an_amendment_carries_the_leader_epochs_that_a_revival_would_lose() {
        let (cluster, version, shard) = (ClusterId(1), ClusterVersion::NEWEST, ShardId(0));
        let mut catalog =
            Catalog::found(Founding { cluster, brokers: 1, shards: 1, replicas: 1, version });
        catalog.apply(Command::Register { broker: BrokerId(0), info: Default::default() }).unwrap();
        let (_, base) = catalog.assignment_after(None, shard, |_| None);
        let (name, settings, id) = ("scans".into(), Vec::new(), catalog.next_topic_id());
        let create = Command::CreateTopic { name, partitions: 1, settings, validate_only: false };
        catalog.apply(create).unwrap();
        Arc::make_mut(&mut catalog.topics).raise_shifts(id, 0, [EpochShift(5)].into_iter());

        let (amendment, _) = catalog.assignment_after(Some(&base), shard, |_| None);
        assert_eq!(amendment.unarchived[&id].as_ref().unwrap().shifts, [EpochShift(5)]);
    }
}
