//! The gaps in producers' sequences that this broker's own refusals have made.
//!
//! A batch that is pipelined behind a refused one skips a sequence through no fault of its
//! producer. Told that it is out of order, librdkafka starts a new epoch for all its partitions, and
//! so writes again whatever had committed without its knowing. Such a batch is asked to retry.
//!
//! Invariant: each refusal excuses one batch, once: the very next in sequence, on that connection.
//! So a producer that has given up the refused batch still learns of the gap when it tries again.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use tokio::time::Instant;
use weir_types::Sequence;

use crate::ConnectionId;

/// Far longer than a request waits in a broker. A gap is remembered for up to twice as long.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// In each of the two generations, which then take about a megabyte each.
const KEPT: usize = 100_000;

/// Holds fingerprints, so that no name's length counts. A false match would cost one retry.
#[derive(Debug)]
pub struct Gaps {
    hasher: RandomState,
    newer: HashSet<u64>,
    older: HashSet<u64>,
    newer_since: Instant,
}

/// What one connection sends to one partition. The topic is in the client's words, as it may be
/// unknown here.
#[derive(Clone, Copy, Hash)]
pub struct Pipeline<'a> {
    pub connection: ConnectionId,
    pub topic: &'a [u8],
    pub index: i32,
}

impl Gaps {
    pub(crate) fn new() -> Self {
        Self {
            hasher: RandomState::new(),
            newer: HashSet::new(),
            older: HashSet::new(),
            newer_since: Instant::now(),
        }
    }

    /// The client has been told to send `batch` again.
    pub fn open(&mut self, pipeline: Pipeline, batch: Sequence, records: u32) {
        self.age();
        self.newer.insert(self.fingerprint(pipeline, batch, records));
    }

    /// True, once, if `batch` directly follows one that was refused.
    pub fn excuse(&mut self, pipeline: Pipeline, batch: Sequence) -> bool {
        self.age();
        let own = self.fingerprint(pipeline, batch, 0);
        self.newer.remove(&own) | self.older.remove(&own)
    }

    /// Of the batch that starts `ahead` records after this one does.
    fn fingerprint(&self, pipeline: Pipeline, sequence: Sequence, ahead: u32) -> u64 {
        let first = sequence.first.wrapping_add_unsigned(ahead) & i32::MAX;
        self.hasher.hash_one((pipeline, sequence.producer, sequence.epoch, first))
    }

    fn age(&mut self) {
        let age = self.newer_since.elapsed();
        if age >= KEPT_FOR || self.newer.len() >= KEPT {
            let newer = std::mem::take(&mut self.newer);
            self.older = if age < 2 * KEPT_FOR { newer } else { HashSet::new() };
            self.newer_since = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_types::ProducerId;

    use super::*;

    #[test]
    fn a_flood_of_refusals_pushes_out_only_the_oldest() {
        let batch = |first| Sequence { producer: ProducerId(7), epoch: 0, first };
        let pipeline = |index| Pipeline { connection: ConnectionId(0), topic: b"scans", index };
        let (mut gaps, refused, next) = (Gaps::new(), batch(i32::MAX), batch(0));
        (0..3 * KEPT as i32).for_each(|index| gaps.open(pipeline(index), refused, 1));
        assert!(gaps.newer.len() + gaps.older.len() <= 2 * KEPT);
        assert!(!gaps.excuse(pipeline(0), next));
        assert!(gaps.excuse(pipeline(3 * KEPT as i32 - 1), next));
    }
}
