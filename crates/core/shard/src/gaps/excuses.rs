//! The gaps in producers' sequences that this broker's own refusals have made.
//!
//! A batch that is pipelined behind a refused one skips a sequence through no fault of its
//! producer. Told that it is out of order, librdkafka starts a new epoch for all its partitions, and
//! so writes again whatever had committed without its knowing. Such a batch is asked to retry.
//!
//! Invariant: each refusal excuses one batch, once: the very next in sequence, on that connection.
//! So a producer that has given up the refused batch still learns of the gap when it tries again.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use weir_types::{KeyedMap, Moment, Sequence};

use super::wrapped;

/// Far longer than a request waits in a broker. A gap is remembered for up to twice as long.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// In each of the two generations, which then take about a megabyte each.
const KEPT: usize = 100_000;

/// Holds fingerprints, so that no name's length counts. A false match would cost one retry. Clients must
/// not be able to predict the hash `H`.
#[derive(Debug, Default)]
pub struct Excuses<H> {
    hasher: H,
    newer: KeyedMap<u64, ()>,
    older: KeyedMap<u64, ()>,
    newer_since: Moment,
}

/// A batch whose client is about to be told of an error.
#[derive(Clone, Copy)]
pub struct RefusedBatch {
    pub sequence: Sequence,
    pub records: u32,
    /// The shard has not seen the batch before it.
    pub skips: bool,
    /// The error asks the client to send it again.
    pub is_retriable: bool,
}

impl<H: BuildHasher> Excuses<H> {
    /// Whether the client is to be asked to retry, in place of its error. `pipeline` stands for the
    /// connection and the partition.
    pub fn judge(&mut self, now: Moment, pipeline: impl Hash, batch: RefusedBatch) -> bool {
        self.age(now);
        let Sequence { producer, epoch, first } = batch.sequence;
        let [own, next] = [0, batch.records].map(|ahead| {
            let first = wrapped(first.wrapping_add_unsigned(ahead));
            self.hasher.hash_one((&pipeline, producer, epoch, first))
        });
        let is_excused =
            batch.skips && self.newer.remove(&own).or(self.older.remove(&own)).is_some();
        if is_excused || batch.is_retriable {
            self.newer.insert(next, ());
        }
        is_excused
    }

    fn age(&mut self, now: Moment) {
        let age = now - self.newer_since;
        if age >= KEPT_FOR || self.newer.len() >= KEPT {
            let newer = std::mem::take(&mut self.newer);
            self.older = if age < 2 * KEPT_FOR { newer } else { KeyedMap::default() };
            self.newer_since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasherDefault, DefaultHasher};

    use weir_types::ProducerId;

    use super::*;

    #[test]
    fn a_flood_of_refusals_pushes_out_only_the_oldest() {
        let batch = |first, skips: bool| RefusedBatch {
            sequence: Sequence { producer: ProducerId(7), epoch: 0, first },
            records: 1,
            skips,
            is_retriable: !skips,
        };
        let mut excuses = Excuses::<BuildHasherDefault<DefaultHasher>>::default();
        let (refused, next) = (batch(i32::MAX, false), batch(0, true));
        (0..3 * KEPT)
            .for_each(|pipeline| assert!(!excuses.judge(Moment::START, pipeline, refused)));
        assert!(excuses.newer.len() + excuses.older.len() <= 2 * KEPT);
        assert!(!excuses.judge(Moment::START, 0_usize, next));
        assert!(excuses.judge(Moment::START, 3 * KEPT - 1, next));
    }
}
