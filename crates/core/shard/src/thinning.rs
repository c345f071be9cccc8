//! While sealing sets the pace, keeps each producer and partition to one batch in the proposal queue, or to
//! several that are small.
//!
//! The queue then serves each such pair once in a round. With five of each, every batch would wait five
//! rounds, and so would the answers behind it on its connection. Only idempotent producers that pipeline are
//! thinned, since they retry for minutes, and in order.
//!
//! A round may take longer than a batch may wait. One that is refused for that keeps its place in the line for
//! its retry. Otherwise luck would decide who is served, and some pair would have none for many rounds.
//! A retry passes no batch that could not keep a place of its own, or that would never be served.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use weir_types::{Moment, PartitionId, ProducerId};

pub(crate) type Pair = (PartitionId, ProducerId);

/// Beyond these, all places are forgotten. Some are of producers that will never return.
const MOST_PLACES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Thinning {
    /// A shorter queue is left alone, so that a few busy pairs can fill the rate.
    pub from_bytes: usize,
    /// The bytes that each pair has in the queue, and their sum.
    waiting: BTreeMap<Pair, usize>,
    bytes: usize,
    /// When the refused batch of each pair first came.
    places: BTreeMap<Pair, Moment>,
    /// By line, when the last batch came that can keep no place.
    placeless: BTreeMap<u8, Moment>,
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

    pub fn keep_place(&mut self, pair: Pair, first_came: Moment) {
        if self.places.len() >= MOST_PLACES {
            self.places.clear();
        }
        self.places.entry(pair).or_insert(first_came);
    }

    /// For a batch that comes to `line` now. It has a `pair` if its producer pipelines. It gets no place ahead
    /// of a batch of its own.
    pub fn take_place(&mut self, now: Moment, line: u8, pair: Option<Pair>) -> Option<Moment> {
        let Some(pair) = pair else {
            self.placeless.insert(line, now);
            return None;
        };
        let place = self.places.remove(&pair).filter(|_| !self.has(pair))?;
        Some(self.placeless.get(&line).map_or(place, |&came| came.max(place)))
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
