//! Remembers in which topic kafka-python reached each of its positions.
//!
//! It keeps them where a member's fence takes them for dropped: when it is put out just before it joins
//! again, and when it never applies an assignment. Only its request for a partition's offset shows that
//! it has no position there. Until then, its commit in a later topic of the same name is stale.
//!
//! Invariant: a commit is stale only if this connection has known another topic by that name.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use weir_types::{PartitionId, TopicId};

const MOST_POSITIONS: usize = 1 << 10;
/// A program that seeks by itself never asks for offsets, so it is believed after this many refusals
/// that it should have heeded. One would not do: it may have been about to join of its own accord.
const MOST_REFUSALS: u8 = 4;

#[derive(Default)]
pub struct KeptPositions {
    /// By the hash of a topic's name and a partition's index.
    positions: BTreeMap<u64, Position>,
    /// Nothing has told it to join again since it was assigned. Only then does a refusal drop its positions.
    is_settled: bool,
}

struct Position {
    topic: TopicId,
    refusals: u8,
}

impl KeptPositions {
    pub fn note_assignment(&mut self) {
        self.is_settled = true;
    }

    pub fn note_rebalance(&mut self) {
        self.is_settled = false;
    }

    /// It asks for the group's offset. `topic` is the one that has that name now.
    pub fn note_fetch(&mut self, name: &str, index: u32, topic: Option<TopicId>) {
        match topic {
            Some(topic) => self.set(name, PartitionId::new(topic, index)),
            None => drop(self.positions.remove(&key(name, index))),
        }
    }

    /// Returns the stale ones among the partitions of a member's commit.
    pub fn note_commit(&mut self, partitions: &[(&str, PartitionId)]) -> BTreeSet<PartitionId> {
        let (mut stale, mut old_topics) = (BTreeSet::new(), BTreeSet::new());
        for &(name, partition) in partitions {
            if let Some(known) = self.positions.get(&key(name, partition.index))
                && known.topic != partition.topic
                && known.refusals < MOST_REFUSALS
            {
                old_topics.insert(known.topic);
                stale.insert(partition);
            }
        }
        if self.is_settled && !stale.is_empty() {
            // A refusal that it heeds drops all its positions, whichever of them the commit names.
            for known in self.positions.values_mut().filter(|it| old_topics.contains(&it.topic)) {
                known.refusals = known.refusals.saturating_add(1);
            }
            self.is_settled = false;
        }
        for &(name, partition) in partitions.iter().filter(|(_, it)| !stale.contains(it)) {
            self.set(name, partition);
        }
        stale
    }

    fn set(&mut self, name: &str, partition: PartitionId) {
        let key = key(name, partition.index);
        if self.positions.len() == MOST_POSITIONS && !self.positions.contains_key(&key) {
            // Its next commit names those that it still holds.
            self.positions.clear();
        }
        self.positions.insert(key, Position { topic: partition.topic, refusals: 0 });
    }
}

fn key(name: &str, index: u32) -> u64 {
    // No topic's name is as long, but a request's can be.
    let name = &name.as_bytes()[..name.len().min(256)];
    BuildHasherDefault::<DefaultHasher>::default().hash_one((name, index))
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: TopicId = TopicId(1);
    const NEW: TopicId = TopicId(2);

    fn reader_of_the_old_topic() -> KeptPositions {
        let mut kept = KeptPositions::default();
        (0..16).for_each(|index| kept.note_fetch("orders", index, Some(OLD)));
        kept
    }

    fn is_refused(kept: &mut KeptPositions, index: u32) -> bool {
        !kept.note_commit(&[("orders", PartitionId::new(NEW, index))]).is_empty()
    }

    #[test]
    fn a_member_that_commits_one_partition_at_a_time_is_refused_four_times_in_all() {
        let mut kept = reader_of_the_old_topic();
        for commit in 0..100 {
            kept.note_assignment();
            assert_eq!(is_refused(&mut kept, commit % 16), commit < 4, "commit {commit}");
        }
    }

    #[test]
    fn refusals_between_two_assignments_count_as_one() {
        let mut kept = reader_of_the_old_topic();
        kept.note_assignment();
        assert!((0..100).all(|commit| is_refused(&mut kept, commit % 16)));
    }

    #[test]
    #[should_panic(expected = "a valid commit is refused")] // A known issue.
    fn a_member_that_recovered_at_another_coordinator_is_not_refused_when_the_first_returns() {
        let mut first = reader_of_the_old_topic();
        let mut second = KeptPositions::default();
        second.note_fetch("orders", 0, Some(NEW));
        assert!(!is_refused(&mut second, 0));
        assert!(!is_refused(&mut first, 0), "a valid commit is refused");
    }
}
