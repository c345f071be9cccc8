//! Judges the batches of a producer that takes a failed batch's sequence numbers back, as KafkaJS does.
//!
//! Its next number is the count of its records that are acknowledged or in flight. It has one request in
//! flight to each broker. So if it has batches at two, and the earlier one fails, it takes back the
//! numbers of the later one, though that was acknowledged. Like records under those numbers then look
//! just like a retry. It goes to two brokers when the leader changes, so a batch that is stored while the
//! leader is new stays *in doubt*, for as long as it is remembered.
//!
//! Invariant: a batch in doubt is acknowledged at most once. One that is like it is stored if there is a
//! sign that it is another, and a duplicate if the first is known to have failed. Otherwise it is refused.

use std::sync::Arc;

use weir_types::{Fingerprint, Offset, Reuse, Sequence};

use super::earlier::EarlierLeaders;
use super::producer::{Content, Producer, precedes};
use super::{LONGEST_AGE, Producers, RETRIES_LAST, SequenceCheck, Uptime};
use crate::Refusal;

/// Nothing tells when a batch that was skipped fails, so it gets as long as any request. The skip is
/// dated by the start of its range, though it may have come at the very end.
pub(super) const OVERLAP_LASTS: u16 = RETRIES_LAST as u16 + LONGEST_AGE.as_secs() as u16;

/// What is kept of a batch that is stored now.
#[inline]
pub(super) fn remembered(content: Content, earlier: &EarlierLeaders) -> Content {
    let fingerprint = content.fingerprint.map(|it| it.remembered(earlier.is_leader_new()));
    Content { fingerprint, ..content }
}

impl Producers {
    /// For a batch that does not continue its producer's last.
    pub(super) fn admit_with_reuse(
        &mut self,
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
    ) -> SequenceCheck {
        let id = batch.producer;
        let overlaps_for = self.overlap_after(batch, now);
        if overlaps_for == 0
            && let Some(copy) = self.find(batch, content)
        {
            let duplicate = SequenceCheck::Duplicate(copy.base, copy.earlier_by);
            // A connection's word is about the last batch that this leader stored, and no other.
            let is_last = self.known.get(&id).is_some_and(|it| it.base == copy.base)
                && Some(copy.base) >= self.leader_began;
            match content.fingerprint.and_then(Fingerprint::reuse) {
                // Even an acknowledgement of this one can only have come too late for the producer.
                _ if !copy.is_in_doubt => return duplicate,
                Some(Reuse::OfFailed) if is_last => return duplicate,
                Some(Reuse::OfAcknowledged) => {}
                Some(Reuse::OfFailed | Reuse::Possible) | None => {
                    return SequenceCheck::Refused(Refusal::MayBeNoRetry);
                }
            }
        }
        let content = remembered(content, &self.earlier);
        self.gaps.remove(id);
        let producer = Producer { overlaps_for, ..Producer::new(batch, content, base, now) };
        Arc::make_mut(&mut self.known).insert(id, producer);
        SequenceCheck::New
    }

    /// For how long its producer's sends may overlap, once this batch is stored.
    pub(super) fn overlap_after(&self, batch: Sequence, now: Uptime) -> u16 {
        match self.known.get(&batch.producer).filter(|it| it.epoch == batch.epoch) {
            Some(it) if precedes(it.next, batch.first) => OVERLAP_LASTS,
            Some(it) => it.overlap_left(now),
            None => 0,
        }
    }
}
