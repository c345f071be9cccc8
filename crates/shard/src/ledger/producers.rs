//! What a partition remembers of its idempotent producers, to tell a retry from a new batch.
//!
//! Invariant (I2): a batch is a duplicate only if it matches one of the producer's last five
//! exactly, and is new only if it continues the last one.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use weir_records::{Offset, ProducerId, Sequence};

/// As many batches as a Kafka producer may have in flight.
const REMEMBERED: usize = 5;

/// The seconds for which a shard has been taking writes, summed from its cuts. Unlike a wall
/// clock it cannot jump, and so cannot make a shard forget a producer that is still retrying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Uptime(pub u32);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Producers {
    known: FxHashMap<ProducerId, Producer>,
    /// No producer with a higher id has been forgotten.
    forgotten_through: Option<ProducerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    New,
    Duplicate(Offset),
    OutOfOrder,
    StaleSequence,
    Forgotten,
    StaleEpoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Producer {
    epoch: i16,
    last_seen: Uptime,
    /// Newest first. Unused places have a count of zero, which no batch has.
    recent: [Written; REMEMBERED],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Written {
    first: i32,
    count: u32,
    base: Offset,
}

impl Producers {
    /// Judges a batch of `count` records and, if it is new, remembers that it went to `base`.
    #[inline]
    pub fn admit(&mut self, batch: Sequence, count: u32, base: Offset, now: Uptime) -> Admission {
        let written = Written { first: batch.first, count, base };
        match self.known.get_mut(&batch.producer) {
            Some(producer) if producer.epoch == batch.epoch => producer.admit(written, now),
            Some(producer) if producer.epoch > batch.epoch => Admission::StaleEpoch,
            _ if batch.first == 0 => {
                let mut recent = [Written::default(); REMEMBERED];
                recent[0] = written;
                let producer = Producer { epoch: batch.epoch, last_seen: now, recent };
                self.known.insert(batch.producer, producer);
                Admission::New
            }
            None if Some(batch.producer) <= self.forgotten_through => Admission::Forgotten,
            // Kafka takes an unknown producer at any sequence. But its batch 0 may have been
            // refused, and the retry of that would then be out of order for good.
            _ => Admission::OutOfOrder,
        }
    }

    /// Where the oldest of its last five batches went, if it has written so many.
    pub fn fifth_last(&self, id: ProducerId) -> Option<Offset> {
        let oldest = self.known.get(&id)?.recent[REMEMBERED - 1];
        (oldest.count > 0).then_some(oldest.base)
    }

    #[inline]
    pub fn warm_up(&self, id: ProducerId) {
        let both_ends =
            |producer: &Producer| (producer.epoch, producer.recent[REMEMBERED / 2].base);
        std::hint::black_box(self.known.get(&id).map(both_ends));
    }

    pub fn len(&self) -> usize {
        self.known.len()
    }

    /// When each producer last wrote, with its id to break ties the same way on every replica.
    pub fn ages(&self) -> impl Iterator<Item = (Uptime, ProducerId)> {
        self.known.iter().map(|(&id, producer)| (producer.last_seen, id))
    }

    pub fn forget_before(&mut self, age: (Uptime, ProducerId)) {
        self.known.retain(|&id, producer| {
            let keep = (producer.last_seen, id) >= age;
            if !keep {
                self.forgotten_through = self.forgotten_through.max(Some(id));
            }
            keep
        });
        self.known.shrink_to(self.known.len() * 2);
    }

    /// Each shard has an uptime of its own, so producers that come from another start afresh.
    pub fn seen_at(&mut self, now: Uptime) {
        self.known.values_mut().for_each(|producer| producer.last_seen = now);
    }

    /// After unsealed records were lost, any producer may have written batches that we never saw.
    pub fn forget_all(&mut self) {
        *self = Self { known: FxHashMap::default(), forgotten_through: Some(ProducerId(u64::MAX)) };
    }
}

impl Producer {
    #[inline]
    fn admit(&mut self, batch: Written, now: Uptime) -> Admission {
        let last = self.recent[0];
        // Sequence numbers wrap from 2³¹ - 1 to zero.
        let next = last.first.wrapping_add_unsigned(last.count);
        let skipped = batch.first.wrapping_sub(next) & i32::MAX;
        if skipped == 0 {
            self.recent.copy_within(..REMEMBERED - 1, 1);
            self.recent[0] = batch;
            self.last_seen = now;
            return Admission::New;
        }
        let same =
            |earlier: &&Written| (earlier.first, earlier.count) == (batch.first, batch.count);
        match self.recent.iter().find(same) {
            Some(earlier) => Admission::Duplicate(earlier.base),
            None if skipped > i32::MAX / 2 => Admission::StaleSequence,
            None => Admission::OutOfOrder,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::*;
    use super::*;

    fn send(producers: &mut Producers, epoch: i16, first: i32, count: u32) -> Admission {
        let sequence = Sequence { producer: ProducerId(7), epoch, first };
        producers.admit(sequence, count, Offset(1000 + first as u64), Uptime(0))
    }

    #[test]
    fn only_an_exact_repeat_of_the_last_five_batches_is_a_duplicate() {
        let mut producers = Producers::default();
        for batch in 0..6 {
            assert_eq!(send(&mut producers, 0, batch * 2, 2), New);
        }
        assert_eq!(send(&mut producers, 0, 2, 2), Duplicate(Offset(1002)));
        assert_eq!(send(&mut producers, 0, 0, 2), StaleSequence);
        assert_eq!(send(&mut producers, 0, 10, 1), StaleSequence);
        assert_eq!(send(&mut producers, 0, 13, 1), OutOfOrder);
    }

    #[test]
    fn a_producer_and_each_new_epoch_start_at_sequence_zero() {
        let mut producers = Producers::default();
        assert_eq!(send(&mut producers, 0, 1, 1), OutOfOrder);
        assert_eq!(send(&mut producers, 0, 0, 1), New);
        assert_eq!(send(&mut producers, 1, 1, 1), OutOfOrder);
        assert_eq!(send(&mut producers, 1, 0, 1), New);
        assert_eq!(send(&mut producers, 0, 1, 1), StaleEpoch);
    }

    #[test]
    fn a_forgotten_producer_is_told_so() {
        let mut producers = Producers::default();
        send(&mut producers, 0, 0, 1);
        producers.forget_before((Uptime(1), ProducerId(0)));
        assert_eq!(send(&mut producers, 0, 1, 1), Forgotten);
    }

    #[test]
    fn sequence_numbers_wrap() {
        let mut producers = Producers::default();
        assert_eq!(send(&mut producers, 0, 0, i32::MAX as u32), New);
        assert_eq!(send(&mut producers, 0, i32::MAX, 3), New);
        assert_eq!(send(&mut producers, 0, 2, 1), New);
    }
}
