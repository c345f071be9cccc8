//! While sealing sets the pace, keeps the proposal queue to one batch of each producer and partition.
//!
//! The queue then serves each such pair once in a round. With five of each, every batch would wait five
//! rounds, and so would the answers behind it on its connection. Only idempotent producers that pipeline are
//! thinned, since they retry for minutes, and in order.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use weir_types::{PartitionId, ProducerId};

pub(crate) type Pair = (PartitionId, ProducerId);

pub(crate) struct Thinning {
    /// A shorter queue is left alone, so that a few busy pairs can fill the rate.
    pub from_bytes: usize,
    /// How many batches each pair has in the queue.
    waiting: BTreeMap<Pair, usize>,
}

impl Thinning {
    pub fn of(waiting: impl Iterator<Item = Pair>) -> Self {
        let mut this = Self { from_bytes: usize::MAX, waiting: BTreeMap::new() };
        waiting.for_each(|pair| this.count_in(pair));
        this
    }

    pub fn count_in(&mut self, pair: Pair) {
        *self.waiting.entry(pair).or_default() += 1;
    }

    pub fn count_out(&mut self, pair: Pair) {
        let Entry::Occupied(mut count) = self.waiting.entry(pair) else {
            unreachable!("every batch in the queue is counted");
        };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }

    pub fn refuses(&self, pair: Pair, queued_bytes: usize) -> bool {
        queued_bytes >= self.from_bytes && self.waiting.contains_key(&pair)
    }
}
