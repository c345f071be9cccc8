//! How a ledger judges KafkaJS's batches until it is at cluster version 7, which stores any gap and any old number.
//!
//! The next release can delete this module, but for [`Row::leave_version_6`], which reads the rows that it has left.

use weir_types::{Fingerprint, Offset, Pipelining, Reuse, Sequence};

use crate::Refusal;
use crate::gaps::precedes;
use crate::producers::producer::{Content, Producer};
use crate::producers::row::Row;
use crate::producers::rules::Circumstances;
use crate::producers::{SequenceCheck, Uptime};

/// In seconds. Nothing tells when a batch that was skipped fails, so it gets far longer than any request.
const OVERLAP_LASTS: u16 = 70 * 60;

impl Row {
    /// Once a producer has skipped ahead, its sends may overlap, and none of its batches is taken for a retry.
    pub fn judge_with_reuse_at_version_6(
        &mut self,
        batch: Sequence,
        content: Content,
        at: Circumstances,
    ) -> SequenceCheck {
        let overlaps_for = self.known.as_ref().map_or(0, |it| it.overlap_after(batch, at.now));
        if let Some(copy) = self.find(batch, content).filter(|_| overlaps_for == 0) {
            let is_last = self.known.as_ref().is_some_and(|it| it.base == copy.base)
                && Some(copy.base) >= at.leader_began;
            let reuse = content.fingerprint.and_then(Fingerprint::reuse);
            if !copy.is_in_doubt || (reuse == Some(Reuse::OfFailed) && is_last) {
                return SequenceCheck::Duplicate(copy.base, copy.earlier_by);
            } else if reuse != Some(Reuse::OfAcknowledged) {
                return SequenceCheck::Refused(Refusal::MayBeNoRetry);
            }
        }
        let producer = Producer::new(batch, at.remembered(content), at.end, at.now);
        (self.known, self.gap) = (Some(Producer { overlaps_for, ..producer }), None);
        SequenceCheck::New
    }

    /// The batches of sends that overlapped are in doubt from now on, as a new leader's are.
    pub fn leave_version_6(&mut self) {
        for producer in self.producers_mut().filter(|it| it.overlaps_for > 0) {
            producer.overlaps_for = 0;
            let is_stored = |it: &&mut Content| it.fingerprint != Some(Fingerprint::OF_NO_BATCH);
            producer.batches.iter_mut().filter(is_stored).for_each(|it| *it = it.in_doubt());
        }
    }
}

impl Producer {
    pub fn recalled_at_version_6(
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
        known: Option<&Self>,
    ) -> Self {
        // The batch before it was not read, so nothing shows that none was skipped.
        let may_skip = batch.first != 0 && known.is_none();
        let overlaps_for =
            match may_skip && batch.producer.pipelining() == Pipelining::ReusesSequences {
                true => OVERLAP_LASTS,
                // Hardly any other producer has a gap stored, whatever its id says.
                false => known.map_or(0, |it| it.overlap_after(batch, now)),
            };
        let producer = Self { overlaps_for, ..Self::new(batch, content, base, now) };
        if may_skip && overlaps_for == 0 { producer.reaching_back_to(0) } else { producer }
    }

    /// For how long its sends may overlap, once this batch is stored.
    pub fn overlap_after(&self, batch: Sequence, now: Uptime) -> u16 {
        match self.epoch == batch.epoch {
            true if precedes(self.next, batch.first) => OVERLAP_LASTS,
            true => self.overlap_left(now),
            false => 0,
        }
    }

    #[inline]
    pub fn overlap_left(&self, now: Uptime) -> u16 {
        u32::from(self.overlaps_for).saturating_sub(now.0.saturating_sub(self.last_seen.0)) as u16
    }
}
