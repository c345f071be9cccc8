//! Judges the batches of a producer that takes a failed batch's sequence numbers back, as KafkaJS does.
//!
//! It cannot recover from "out of order", so its batch is either stored or a duplicate. But if it has
//! batches in flight to two brokers, and the earlier one fails, it takes back the numbers of the later
//! one, though that was acknowledged. Like records under those numbers then look just like a retry.
//!
//! Invariant: where there is a sign of that, the batch is stored. A record that is stored twice does
//! less harm than one that is lost.

use std::sync::Arc;

use weir_types::{Fingerprint, Offset, Reuse, Sequence};

use super::producer::{Content, Producer, precedes};
use super::{LONGEST_AGE, Producers, RETRIES_LAST, SequenceCheck, Uptime};

/// Nothing tells when a batch that was skipped fails, so it gets as long as any request. The skip is
/// dated by the start of its range, though it may have come at the very end.
pub(super) const OVERLAP_LASTS: u16 = RETRIES_LAST as u16 + LONGEST_AGE.as_secs() as u16;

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
        // The earlier batch may also have been stored by the old leader, and then nothing is skipped.
        // Without an old leader, the acknowledgement can only have come too late for the producer.
        let was_acknowledged = self.earlier.is_leader_new()
            && content.fingerprint.and_then(Fingerprint::reuse) == Some(Reuse::OfAcknowledged);
        if overlaps_for == 0
            && !was_acknowledged
            && let Some(duplicate) = self.find(batch, content)
        {
            return duplicate;
        }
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
