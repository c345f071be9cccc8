//! What a partition remembers of its idempotent producers, to tell a retry from a new batch.
//!
//! Invariant (I2): a batch is a duplicate only if it matches one of the producer's last five
//! exactly, and is new only if it continues the last one.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use weir_records::{Offset, ProducerId, Sequence};

/// As many batches as a Kafka producer may have in flight.
const REMEMBERED: usize = 5;

/// The seconds for which a shard has been taking writes, summed from its cuts. Unlike a wall
/// clock it cannot jump, and so cannot make a shard forget a producer that is still retrying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Uptime(pub u32);

/// When a producer last wrote, with its id to break ties the same way on every replica.
pub(crate) type Age = (Uptime, ProducerId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Producers {
    /// Shared with a checkpoint until that is encoded. A write before then copies the table.
    known: Arc<FxHashMap<ProducerId, Producer>>,
    /// No producer with a higher id has been forgotten.
    forgotten_through: Option<ProducerId>,
    /// None of them was last seen before this. It spares most cuts a look at every producer.
    #[serde(skip)]
    all_seen_since: Uptime,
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

/// With its id it takes 64 bytes, for there may be half a million.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Producer {
    epoch: i16,
    last_seen: Uptime,
    /// The sequence number at which its next batch must begin.
    next: i32,
    /// How many records each of its last batches had, newest first. Unused places have zero.
    counts: [u32; REMEMBERED],
    /// Where the newest went.
    base: Offset,
    /// How far each of the others lies before the one after it.
    steps_back: [u32; REMEMBERED - 1],
}

#[derive(Clone, Copy, Debug)]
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
        let known = Arc::make_mut(&mut self.known);
        match known.get_mut(&batch.producer) {
            Some(producer) if producer.epoch == batch.epoch => producer.admit(written, now),
            Some(producer) if producer.epoch > batch.epoch => Admission::StaleEpoch,
            _ if batch.first == 0 => {
                known.insert(batch.producer, Producer::new(batch.epoch, written, now));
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
        Some(self.known.get(&id)?.recent().nth(REMEMBERED - 1)?.base)
    }

    #[inline]
    pub fn warm_up(&self, id: ProducerId) {
        let both_ends = |producer: &Producer| (producer.epoch, producer.base);
        std::hint::black_box(self.known.get(&id).map(both_ends));
    }

    pub fn len(&self) -> usize {
        self.known.len()
    }

    pub fn ages(&self) -> impl Iterator<Item = Age> {
        self.known.iter().map(|(&id, producer)| (producer.last_seen, id))
    }

    pub fn forget_before(&mut self, age: Age) {
        if age <= (self.all_seen_since, ProducerId(0)) || self.known.is_empty() {
            return;
        }
        let known = Arc::make_mut(&mut self.known);
        known.retain(|&id, producer| {
            let keep = (producer.last_seen, id) >= age;
            if !keep {
                self.forgotten_through = self.forgotten_through.max(Some(id));
            }
            keep
        });
        known.shrink_to(known.len() * 2);
        self.all_seen_since = known.values().map(|it| it.last_seen).min().unwrap_or_default();
    }

    /// Each shard has an uptime of its own, so producers that come from another start afresh.
    pub fn seen_at(&mut self, now: Uptime) {
        Arc::make_mut(&mut self.known).values_mut().for_each(|producer| producer.last_seen = now);
        self.all_seen_since = now;
    }

    /// After unsealed records were lost, any producer may have written batches that we never saw.
    pub fn forget_all(&mut self) {
        *self = Self { forgotten_through: Some(ProducerId(u64::MAX)), ..Self::default() };
    }
}

impl Producer {
    fn new(epoch: i16, batch: Written, now: Uptime) -> Self {
        let (next, counts, steps_back) = Default::default();
        let mut producer =
            Self { epoch, last_seen: now, next, counts, base: batch.base, steps_back };
        producer.remember(batch);
        producer
    }

    #[inline]
    fn admit(&mut self, batch: Written, now: Uptime) -> Admission {
        let skipped = wrapped(batch.first.wrapping_sub(self.next));
        if skipped == 0 {
            self.remember(batch);
            self.last_seen = now;
            return Admission::New;
        }
        let same = |earlier: &Written| (earlier.first, earlier.count) == (batch.first, batch.count);
        match self.recent().find(same) {
            Some(earlier) => Admission::Duplicate(earlier.base),
            None if skipped > i32::MAX / 2 => Admission::StaleSequence,
            None => Admission::OutOfOrder,
        }
    }

    #[inline]
    fn remember(&mut self, batch: Written) {
        let [a, b, c, d, _] = self.counts;
        let [p, q, r, _] = self.steps_back;
        (self.counts, self.steps_back) = match u32::try_from(batch.base.0.wrapping_sub(self.base.0))
        {
            Ok(step) => ([batch.count, a, b, c, d], [step, p, q, r]),
            // Four billion records have come since the earlier ones. No retry is that late.
            Err(_) => ([batch.count, 0, 0, 0, 0], [0; REMEMBERED - 1]),
        };
        self.next = wrapped(batch.first.wrapping_add_unsigned(batch.count));
        self.base = batch.base;
    }

    /// Its last batches, newest first.
    fn recent(&self) -> impl Iterator<Item = Written> {
        let (mut first, mut base) = (self.next, self.base);
        let steps = [0].into_iter().chain(self.steps_back);
        let used = self.counts.into_iter().take_while(|&count| count > 0);
        used.zip(steps).map(move |(count, step)| {
            first = wrapped(first.wrapping_sub_unsigned(count));
            base = Offset(base.0.saturating_sub(step.into()));
            Written { first, count, base }
        })
    }
}

/// Sequence numbers wrap from 2³¹ - 1 to zero.
fn wrapped(sequence: i32) -> i32 {
    sequence & i32::MAX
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
        let again = send(&mut producers, 0, i32::MAX, 3);
        assert_eq!(again, Duplicate(Offset(1000 + i32::MAX as u64)));
        assert_eq!(send(&mut producers, 0, 2, 1), New);
    }

    #[test]
    fn each_of_the_last_five_is_answered_with_its_own_offset_however_far_apart_they_lie() {
        let batches =
            [(0, 3, 5), (3, 1, 9), (4, 700, 1 << 31), (704, 2, 1 << 32), (706, 1, 3 << 31)];
        let mut producers = Producers::default();
        let mut send = |(first, count, base)| {
            let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
            producers.admit(sequence, count, Offset(base), Uptime(0))
        };
        assert_eq!(batches.map(&mut send), [New; 5]);
        let again = batches.map(|(first, count, _)| send((first, count, 1 << 40)));
        assert_eq!(again, batches.map(|(_, _, base)| Duplicate(Offset(base))));

        // Too far to remember. The one before is then refused, and never given a wrong offset.
        assert_eq!(send((707, 1, 1 << 40)), New);
        assert_eq!(send((706, 1, 1 << 41)), StaleSequence);
        assert_eq!(size_of::<(ProducerId, Producer)>(), 64);
    }
}
