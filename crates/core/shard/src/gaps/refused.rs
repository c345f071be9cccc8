//! The idempotent batches that a leader has refused without proposing them.
//!
//! The ledger lets a producer that it does not know begin at the lowest batch that it keeps seeing.
//! A batch that is refused for want of room is never seen there, though the one behind it may be.
//! Were that one stored, librdkafka would report the refused one as delivered too.
//!
//! Invariant (I2): no batch is proposed that continues from such a refusal, until its producer has
//! shown that it gave the refused one up, or the ledger has another copy of it. Time alone shows
//! nothing: a link may be slower still.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::timing::clients;
use weir_types::{Batch, Moment, PartitionId, Pipelining, ProducerId, Sequence, assert_ascending};

use super::precedes;

/// A producer has given a batch up once it has gone back so often, and not as far as that one. Once
/// would not do: a connection that it has abandoned may still deliver a copy of a later batch.
const RETURNS: u8 = 2;
/// Nor would any count alone, since it may have abandoned many. So the refused batch must also have
/// stayed away for twice as long as librdkafka waits for an answer before it sends a batch again.
const ABSENCE: Duration = Duration::from_secs(120);
/// Beyond this they are all forgotten.
const MOST: usize = 1 << 17;
/// And so long after the last refusal, or every batch would pay a look-up for those that never return.
const KEPT_FOR: Duration = Duration::from_secs(600);
assert_ascending!(clients::REQUEST_TIMEOUT.saturating_mul(2), ABSENCE, KEPT_FOR);

#[derive(Default)]
pub(crate) struct Refused {
    lowest: BTreeMap<(PartitionId, ProducerId), Lowest>,
    last_at: Moment,
    /// The ledger must hear of this before it judges another batch, and count all attempts afresh.
    pub has_forgotten: bool,
}

/// A producer's lowest refused batch, and what it has sent since that was last refused.
struct Lowest {
    epoch: i16,
    first: i32,
    /// The sequence number of its latest batch.
    latest: i32,
    /// How often it has gone back.
    returns: u8,
    at: Moment,
}

impl Refused {
    pub fn add(&mut self, now: Moment, to: PartitionId, batch: &Batch) {
        let can_be_overtaken = |it: &Sequence| {
            batch
                .fingerprint()
                .is_none_or(|print| print.pipelining(it.producer) == Pipelining::Several)
        };
        let Some(sequence) = batch.view().sequence().filter(can_be_overtaken) else { return };
        self.expire(now);
        if self.lowest.len() >= MOST {
            self.forget();
        }
        self.last_at = now;
        if !self.follows(now, to, sequence) {
            let Sequence { producer, epoch, first } = sequence;
            self.lowest.insert(
                (to, producer),
                Lowest { epoch, first, latest: first, returns: 0, at: now },
            );
        }
    }

    /// Whether a batch must be refused too. Any other takes the refused one's place, unless it was waiting
    /// ahead of that one.
    #[inline]
    pub fn holds_back(
        &mut self,
        now: Moment,
        to: PartitionId,
        batch: &Batch,
        came: Moment,
    ) -> bool {
        if self.lowest.is_empty() {
            return false;
        }
        let Some(batch) = batch.view().sequence() else { return false };
        let was_ahead = self.lowest.get(&(to, batch.producer)).is_some_and(|refused| {
            let is_earlier = batch.epoch < refused.epoch
                || (batch.epoch == refused.epoch && precedes(batch.first, refused.first));
            came <= refused.at && is_earlier
        });
        !was_ahead && self.follows(now, to, batch)
    }

    /// If what was refused is stored all the same, the refusal passes to the first batch that is not.
    /// That one may have been refused too, and only the lowest is noted.
    #[inline]
    pub fn release(
        &mut self,
        to: PartitionId,
        batch: &Batch,
        next_past: impl Fn(Sequence) -> Option<i32>,
    ) {
        if !self.lowest.is_empty()
            && let Some(Sequence { producer, .. }) = batch.view().sequence()
            && let Some(Lowest { epoch, first, .. }) = self.lowest.get_mut(&(to, producer))
            && let Some(next) = next_past(Sequence { producer, epoch: *epoch, first: *first })
        {
            *first = next;
        }
    }

    fn follows(&mut self, now: Moment, to: PartitionId, batch: Sequence) -> bool {
        let key = (to, batch.producer);
        let Some(refused) = self.lowest.get_mut(&key) else { return false };
        let has_returned = !precedes(refused.latest, batch.first);
        refused.returns = refused.returns.saturating_add(has_returned.into());
        refused.latest = batch.first;
        let follows = refused.epoch == batch.epoch
            && precedes(refused.first, batch.first)
            && (refused.returns < RETURNS || now - refused.at < ABSENCE);
        if !follows {
            self.lowest.remove(&key);
        }
        follows
    }

    pub fn expire(&mut self, now: Moment) {
        if !self.lowest.is_empty() && now - self.last_at >= KEPT_FOR {
            self.forget();
        }
    }

    pub fn forget(&mut self) {
        self.has_forgotten |= !self.lowest.is_empty();
        self.lowest.clear();
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{BatchBuilder, Timestamp};

    use super::*;

    const SCANS: PartitionId = PartitionId { topic: weir_types::TopicId(0), index: 0 };

    fn batch(id: u64, epoch: i16, first: i32) -> Batch {
        let sequence = Sequence { producer: ProducerId(id), epoch, first };
        BatchBuilder::default().sequence(sequence).record(Timestamp(0), b"").build()
    }

    #[test]
    fn later_batches_are_held_back_for_as_long_as_the_refused_one_keeps_coming() {
        let mut refused = Refused::default();
        for round in 0..10 {
            let now = Moment::START + Duration::from_secs(300 * round);
            refused.add(now, SCANS, &batch(7, 0, 0));
            // The second is from a connection that was abandoned.
            for first in [1, 2, 1, 2] {
                assert!(refused.holds_back(
                    now + ABSENCE,
                    SCANS,
                    &batch(7, 0, first),
                    now + ABSENCE
                ));
            }
        }
        let last = Moment::START + Duration::from_secs(2700);
        for _ in 0..300 {
            assert!(
                refused.holds_back(last, SCANS, &batch(7, 0, 1), last),
                "however many copies come"
            );
        }
        assert!(
            !refused.holds_back(last + ABSENCE, SCANS, &batch(7, 0, 1), last + ABSENCE),
            "it has given the first up"
        );
        assert!(!refused.has_forgotten);
    }

    #[test]
    fn a_new_epoch_is_not_held_back() {
        let mut refused = Refused::default();
        refused.add(Moment::START, SCANS, &batch(7, 0, 0));
        assert!(!refused.holds_back(Moment::START, SCANS, &batch(7, 1, 1), Moment::START));
    }

    #[test]
    fn a_batch_of_the_last_epoch_that_was_waiting_ends_no_refusal() {
        let (mut refused, now) = (Refused::default(), Moment::START);
        refused.add(now, SCANS, &batch(7, 1, 0));
        assert!(!refused.holds_back(now, SCANS, &batch(7, 0, 9), now));
        assert!(refused.holds_back(now, SCANS, &batch(7, 1, 1), now));
    }

    #[test]
    fn a_full_table_is_never_emptied_in_silence() {
        let mut refused = Refused::default();
        (0..=MOST as u64).for_each(|id| refused.add(Moment::START, SCANS, &batch(id, 0, 0)));
        assert!(refused.has_forgotten && refused.lowest.len() == 1);
    }
}
