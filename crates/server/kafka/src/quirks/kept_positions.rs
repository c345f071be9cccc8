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
        let mut stale = BTreeSet::new();
        for &(name, partition) in partitions {
            if let Some(known) = self.positions.get_mut(&key(name, partition.index))
                && known.topic != partition.topic
                && known.refusals < MOST_REFUSALS
            {
                known.refusals += u8::from(self.is_settled);
                stale.insert(partition);
            }
        }
        self.is_settled &= stale.is_empty();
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
