//! Which topics the ledger takes for live, and which for deleted.
//!
//! Invariant: the groups have offsets set aside only for topics that are deleted. So they have their
//! offsets again from the very entry that brings a topic back.

use weir_catalog::ShardAssignment;
use weir_group::{GroupChange, GroupOutcome, GroupRefusal, LowerCommits, Rules};
use weir_types::TopicId;

use super::Ledger;

impl Ledger {
    #[inline]
    pub fn is_deleted(&self, topic: TopicId) -> bool {
        has(&self.deleted_topics, topic)
    }

    pub fn change_groups(&mut self, change: &GroupChange) -> GroupOutcome {
        // P7 covers this commit, also against transactions from when the group allowed rewinds.
        if let GroupChange::Commit { group, lower: LowerCommits::RefusedAndCounted, .. }
        | GroupChange::CommitInTransaction {
            group,
            lower: LowerCommits::RefusedAndCounted,
            ..
        } = change
        {
            self.transactions.parts.forbid_rewinds(group);
        }
        let outcome = match change {
            // It has come back since the leader looked.
            GroupChange::SetAside { topic, .. } if !self.is_deleted(*topic) => GroupOutcome::Done,
            GroupChange::CommitInTransaction { group, charge, instance, lower, offsets } => self
                .transactions
                .hold_offsets((group, *instance), charge, *lower, offsets, &self.groups),
            // Its marker would undo the rewind.
            GroupChange::Rewind { group, .. } if self.transactions.parts.has_group(group) => {
                GroupOutcome::Refused(GroupRefusal::InTransaction)
            }
            &GroupChange::Split { shard, shards } => {
                self.groups.split_keeping(shard, shards, self.transactions.names());
                GroupOutcome::Done
            }
            _ if !self.is_assigned => self.groups.apply_by(Rules::Generous, change),
            _ => self.groups.apply_by(self.transactions.parts.rules(), change),
        };
        if let GroupChange::Commit { group, lower: LowerCommits::Taken, offsets, .. } = change
            && let GroupOutcome::Each(results) = &outcome
        {
            let taken = offsets.iter().zip(results).filter(|(_, result)| result.is_ok());
            self.transactions.parts.supersede(group, taken.map(|((id, _), _)| *id));
        }
        outcome
    }

    pub(super) fn adopt_topics(&mut self, assignment: ShardAssignment) {
        let ShardAssignment { topics: mut live, deleted_topics: mut deleted, unarchived, .. } =
            assignment;
        self.last_undeletion = assignment.last_undeletion;
        if self.is_at_version_7 {
            self.groups.reserve_room_for_deleted_topics();
        }
        if self.is_at_version_8 {
            self.groups.note_members_of_deleted_topics();
        }
        match assignment.amends {
            None => self.unarchived = unarchived,
            Some(amendment) => {
                amendment.archived_topics.iter().for_each(|id| drop(self.unarchived.remove(id)));
                self.unarchived.extend(unarchived);
                // Nearly all bring only new topics, or none, and need not go through the others.
                let newest = self.topics.last().max(self.deleted_topics.last());
                if amendment.purged_topics.is_empty()
                    && deleted.is_empty()
                    && live.iter().all(|it| Some(it) > newest)
                {
                    return self.topics.extend(live);
                }
                let amended = |before: &[TopicId], joined: &[TopicId], left: &[TopicId]| {
                    let stays = |id: &&TopicId| amendment.keeps_topic(**id) && !has(left, **id);
                    let mut all =
                        Vec::from_iter(before.iter().filter(stays).chain(joined).copied());
                    all.sort();
                    all.dedup();
                    all
                };
                (live, deleted) = (
                    amended(&self.topics, &live, &deleted),
                    amended(&self.deleted_topics, &deleted, &live),
                );
            }
        }
        self.follow_with_offsets(&live, &deleted);
        self.doubt_sequences_in_undeleted(&live);
        (self.topics, self.deleted_topics) = (live, deleted);
    }

    /// While a topic was deleted, its producers may have given up batches, or gone on in a namesake. That is
    /// like a loss of records: a retry is still a duplicate, but no next sequence number is known.
    fn doubt_sequences_in_undeleted(&mut self, live: &[TopicId]) {
        let back = Vec::from_iter(self.deleted_topics.iter().copied().filter(|&it| has(live, it)));
        if !back.is_empty() {
            for (_, partition) in self.partitions.iter_mut().filter(|(id, _)| has(&back, id.topic))
            {
                partition.producers.records_lost(partition.open.end, self.clock.now);
            }
        }
    }

    /// The groups' offsets go, and come back, with their topics.
    fn follow_with_offsets(&mut self, live: &[TopicId], deleted: &[TopicId]) {
        // A commit can be ahead of the assignments, so a topic that is newer than any in them may
        // exist.
        let lists = [&self.topics, &self.deleted_topics, live, deleted];
        let newest = lists.iter().filter_map(|it| it.last().copied()).max();
        let is_stored = |topic| Some(topic) > newest || has(live, topic) || has(deleted, topic);
        if !self.topics.iter().chain(&self.deleted_topics).copied().all(is_stored) {
            self.groups.retain_topics(is_stored);
            self.transactions.parts.retain_topics(is_stored);
        }
        if !deleted.iter().all(|&topic| self.is_deleted(topic)) {
            self.groups.set_topics_aside(|topic| has(deleted, topic));
        }
        for &topic in self.deleted_topics.iter().filter(|&&topic| !has(deleted, topic)) {
            match has(live, topic) {
                true => self.groups.undelete_topic(topic),
                false => self.groups.purge_topic(topic),
            }
        }
    }
}

fn has(sorted: &[TopicId], topic: TopicId) -> bool {
    sorted.binary_search(&topic).is_ok()
}
