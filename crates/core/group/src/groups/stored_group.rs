//! One group as every replica holds it: its offsets, its members, and what they weigh.
//!
//! Invariant: it has members of one protocol at most. A clone shares all that is large, so the first
//! change after a cut copies little.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use weir_types::{PartitionId, TopicId};

use crate::stored_consumers::Consumers;
use crate::{
    Absences, ChangeCount, Committed, ConsumersChange, Delays, GroupMetadata, GroupRefusal,
    LowerCommits, PersistentMap, limits,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Group {
    /// The user who first used it. Empty where nobody logs in.
    pub owner: Arc<str>,
    pub offsets: PersistentMap<PartitionId, Committed>,
    /// Its last commit or metadata write, and the groups' clock then.
    pub last_change: ChangeCount,
    pub last_change_at: Duration,
    /// The classic protocol's members.
    pub group_metadata: Arc<GroupMetadata>,
    /// `Some` if its members, or its last ones, are those of a consumer group.
    pub consumers: Option<Consumers>,
    /// Of members only. A member's own weight covers the few bytes that this takes in a checkpoint.
    pub absences: Absences,
    /// Likewise.
    pub delays: Delays,
    /// Likewise. Kept apart, since a leader has a whole timeout to join and another to assign.
    pub delays_in_assigning: Delays,
    /// Likewise. A disaster may have lost the output of what these have read.
    pub past_lost_output: BTreeSet<Arc<str>>,
    /// Counts down once it has no such member. See [`crate::version_6`].
    pub holds_trims_for: Duration,
    /// The commits of which some offset was not taken, for being lower.
    pub ignored_commits: u64,
    pub weight: usize,
}

impl Group {
    pub fn member_count(&self) -> usize {
        self.group_metadata.members.len() + self.consumer_count()
    }

    pub fn consumer_count(&self) -> usize {
        self.consumers.as_ref().map_or(0, |it| it.members.len())
    }

    /// In order.
    pub fn member_ids(&self) -> impl Iterator<Item = &str> {
        let consumers = self.consumers.iter().flat_map(|it| &it.members).map(|(id, _)| &**id);
        self.group_metadata.members.keys().map(String::as_str).chain(consumers)
    }

    /// Passes over those who are no longer members.
    pub fn of_members(
        &self,
        times: &PersistentMap<Arc<str>, Duration>,
    ) -> PersistentMap<Arc<str>, Duration> {
        let is_member = |id: &str| match &self.consumers {
            Some(consumers) => consumers.members.get(id).is_some(),
            None => self.group_metadata.members.contains_key(id),
        };
        let kept = times.into_iter().filter(|(id, _)| is_member(id));
        kept.map(|(id, time)| (id.clone(), *time)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.len() == 0 && self.member_count() == 0
    }

    /// Leaps from one to the next, as a shard's groups may have a million offsets in a few topics.
    pub fn topics(&self) -> impl Iterator<Item = TopicId> {
        let first = self.offsets.into_iter().next().map(|(partition, _)| partition.topic);
        std::iter::successors(first, |&topic| {
            let after = Bound::Excluded(PartitionId::new(topic, u32::MAX));
            self.offsets.range((after, Bound::Unbounded)).next().map(|(next, _)| next.topic)
        })
    }

    /// Those in which it has an offset.
    pub fn partitions_of(&self, topic: TopicId) -> impl Iterator<Item = PartitionId> {
        let all = PartitionId::new(topic, 0)..=PartitionId::new(topic, u32::MAX);
        self.offsets.range(all).map(|(partition, _)| *partition)
    }

    /// Walks all of it.
    pub fn weigh(&mut self, name: &str) {
        let offsets: usize = self.offsets.into_iter().map(|(_, it)| it.weight()).sum();
        let consumers = self.consumers.as_ref().map_or(0, Consumers::weight);
        let bare = limits::GROUP_OVERHEAD + name.len() + self.owner.len();
        self.weight = bare + self.group_metadata.weight() + consumers + offsets;
    }

    /// Here and below, `most` is what the group may weigh.
    pub fn commit(
        &mut self,
        partition: PartitionId,
        new: &Committed,
        lower: LowerCommits,
        most: usize,
    ) -> Result<(), GroupRefusal> {
        let old = self.offsets.get(&partition);
        if lower != LowerCommits::Taken && old.is_some_and(|old| new.offset < old.offset) {
            return Err(GroupRefusal::Backward);
        }
        // Consumers commit all their partitions each time, however few have moved.
        let is_a_change = old != Some(new);
        self.reweigh(old.map_or(0, Committed::weight), new.weight(), most)?;
        if is_a_change {
            self.offsets.insert_cow(partition, new.clone());
        }
        Ok(())
    }

    /// Takes those that are higher than its own, or none if they do not fit. No partition may come twice.
    pub fn raise_to(
        &mut self,
        offsets: &[(PartitionId, Committed)],
        most: usize,
    ) -> Result<(), GroupRefusal> {
        let (mut higher, mut replaced) = (Vec::new(), 0);
        for (partition, new) in offsets {
            let own = self.offsets.get(partition);
            if own.is_none_or(|own| own.offset < new.offset) {
                replaced += own.map_or(0, Committed::weight);
                higher.push((*partition, new.clone()));
            }
        }
        self.reweigh(replaced, higher.iter().map(|(_, it)| it.weight()).sum(), most)?;
        self.offsets = self.offsets.insert_many(higher);
        Ok(())
    }

    pub fn delete_offset(&mut self, partition: PartitionId) {
        self.weight -= self.offsets.remove_cow(&partition).as_ref().map_or(0, Committed::weight);
    }

    pub fn set_metadata(
        &mut self,
        group_metadata: &Arc<GroupMetadata>,
        most: usize,
    ) -> Result<(), GroupRefusal> {
        if self.consumer_count() > 0 {
            return Err(GroupRefusal::InconsistentProtocol);
        }
        match self.reweigh(self.group_metadata.weight(), group_metadata.weight(), most) {
            Ok(()) => (self.group_metadata, self.consumers) = (group_metadata.clone(), None),
            Err(_) if group_metadata.members.is_empty() && self.member_count() == 0 => {}
            Err(refusal) => return Err(refusal),
        }
        (self.absences, self.delays) = (self.of_members(&self.absences), Delays::default());
        self.delays_in_assigning = Delays::default();
        self.past_lost_output.retain(|id| self.group_metadata.members.contains_key(&**id));
        Ok(())
    }

    pub fn change_consumers(
        &mut self,
        ConsumersChange { progress, removed, saved }: &ConsumersChange,
        most: usize,
    ) -> Result<(), GroupRefusal> {
        if !self.group_metadata.members.is_empty() {
            return Err(GroupRefusal::HasClassicMembers);
        }
        let replaced = removed.iter().chain(saved.iter().map(|(id, _)| id));
        let old = match &self.consumers {
            Some(consumers) => replaced.clone().map(|id| consumers.weight_of(id)).sum(),
            None => self.group_metadata.weight(),
        };
        self.reweigh(old, saved.as_ref().map_or(0, |(id, it)| it.weight(id)), most)?;
        for id in replaced {
            self.absences.remove_cow(id);
            self.delays.remove_cow(id);
            self.delays_in_assigning.remove_cow(id);
        }
        removed.iter().for_each(|id| _ = self.past_lost_output.remove(id));
        if self.consumers.is_none() {
            self.group_metadata = Arc::default();
        }
        let consumers = self.consumers.get_or_insert_default();
        consumers.progress = *progress;
        removed.iter().for_each(|id| drop(consumers.members.remove_cow(id)));
        if let Some((id, consumer)) = saved {
            consumers.members.insert_cow(id.clone(), consumer.clone());
        }
        Ok(())
    }

    /// A change that takes no more room than what it replaces always fits.
    fn reweigh(&mut self, old: usize, new: usize, most: usize) -> Result<(), GroupRefusal> {
        let after = self.weight - old + new;
        if new > old && after > most {
            return Err(GroupRefusal::Full);
        }
        self.weight = after;
        Ok(())
    }
}
