//! While sealing sets the pace, keeps each producer and partition to one batch in the proposal queue, or to
//! several that are small.
//!
//! The queue then serves each such pair once in a round. With five of each, every batch would wait five
//! rounds, and so would the answers behind it on its connection. Only idempotent producers that pipeline are
//! thinned, since they retry for minutes, and in order.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use weir_types::{PartitionId, ProducerId};

pub(crate) type Pair = (PartitionId, ProducerId);

#[derive(Default)]
pub(crate) struct Thinning {
    /// A shorter queue is left alone, so that a few busy pairs can fill the rate.
    pub from_bytes: usize,
    /// The bytes that each pair has in the queue, and their sum.
    waiting: BTreeMap<Pair, usize>,
    bytes: usize,
}

impl Thinning {
    pub fn count_in(&mut self, pair: Pair, bytes: usize) {
        *self.waiting.entry(pair).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn count_out(&mut self, pair: Pair, bytes: usize) {
        let Entry::Occupied(mut own) = self.waiting.entry(pair) else {
            unreachable!("every batch in the queue is counted");
        };
        *own.get_mut() -= bytes;
        self.bytes -= bytes;
        if *own.get() == 0 {
            own.remove();
        }
    }

    pub fn has(&self, pair: Pair) -> bool {
        self.waiting.contains_key(&pair)
    }

    /// A pair may have more than one batch waiting only within the mean of all pairs.
    pub fn refuses(&self, pair: Pair, bytes: usize, queued_bytes: usize) -> bool {
        queued_bytes >= self.from_bytes
            && self
                .waiting
                .get(&pair)
                .is_some_and(|own| own + bytes > self.bytes / self.waiting.len())
    }
}
