//! All that a shard's ledger holds of transactions, and how that bears on its groups.

use std::sync::Arc;

use weir_group::{Charge, Committed, GroupOutcome, Groups};
use weir_types::{Decision, PartitionId, ProducerEpoch, Timestamp, TopicId};

use crate::{Change, Fallbacks, Marker, Outcome, Participant, Parts, TransactionalIds};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transactions {
    pub ids: TransactionalIds,
    pub parts: Parts,
    pub fallbacks: Fallbacks,
}

/// What the rest of the ledger says of partitions.
pub trait Partitions {
    /// No other shard can have it.
    fn is_here(&self, partition: PartitionId) -> bool;

    /// Whether a group may keep an offset in it.
    fn may_exist(&self, partition: PartitionId) -> bool;

    /// The topic may be brought back, and its offsets wait for that.
    fn is_deleted(&self, topic: TopicId) -> bool;
}

impl Transactions {
    /// Only a coordinator's change has an outcome.
    pub fn apply(
        &mut self,
        change: &Change,
        (now, limit): (Timestamp, usize),
        groups: &mut Groups,
        partitions: &dyn Partitions,
    ) -> Option<Outcome> {
        match change {
            Change::Begin(key, participants) => {
                let is_here = |participant: &&Participant| match participant {
                    Participant::Partition(id) => partitions.is_here(*id),
                    Participant::Group(name) => groups.split().holds(name),
                };
                participants.iter().filter(is_here).for_each(|it| self.parts.begin(it, key));
            }
            Change::Mark(marker) => self.mark_groups(marker, groups, partitions),
            Change::Settle => self.fallbacks.settle(),
            _ => return Some(self.ids.apply(change, now, limit, groups.split())),
        }
        None
    }

    /// A commit of offsets within a transaction. One that is below the group's own is refused.
    pub fn hold_offsets(
        &mut self,
        (group, instance): (&str, ProducerEpoch),
        charge: &Charge,
        offsets: &[(PartitionId, Committed)],
        groups: &Groups,
    ) -> GroupOutcome {
        let held = groups.screen_pending(group, charge, offsets).and_then(|results| {
            let passed = offsets.iter().zip(&results).filter(|(_, result)| result.is_ok());
            self.parts.hold_offsets((group, instance), charge, passed.map(|(it, _)| it))?;
            Ok(results)
        });
        held.map_or_else(GroupOutcome::Refused, GroupOutcome::Each)
    }

    /// The names that a split must keep on this shard.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.ids.names().chain(self.parts.groups())
    }

    /// For a restore. Returns the groups whose offsets it has lowered.
    pub fn fall_back(&mut self, groups: &mut Groups) -> Vec<Arc<str>> {
        let mut lowered = Vec::new();
        for (group, partition, was) in self.fallbacks.take() {
            if groups.fall_back(&group, partition, was) {
                lowered.push(group);
            }
        }
        // Whether or not these were committed, their records may be lost.
        self.parts.retain(|it| matches!(it, Participant::Partition(_)));
        lowered.sort();
        lowered.dedup();
        lowered
    }

    fn mark_groups(&mut self, marker: &Marker, groups: &mut Groups, partitions: &dyn Partitions) {
        for participant in &marker.participants {
            let Participant::Group(group) = participant else { continue };
            let part =
                self.parts.end(participant, marker.key.instance.producer, |it| *it == marker.key);
            let Some(part) = part.filter(|_| marker.decision == Decision::Commit) else { continue };
            let offsets = part.offsets.into_iter().filter(|(id, _)| partitions.may_exist(*id));
            let offsets = Vec::from_iter(offsets);
            for &(partition, _) in &offsets {
                self.fallbacks.note(group, partition, groups.committed(group, partition));
            }
            groups.publish(group, &part.user, &offsets);
            if offsets.iter().any(|(it, _)| partitions.is_deleted(it.topic)) {
                groups.set_topics_aside(|topic| partitions.is_deleted(topic));
            }
        }
    }
}
