//! Judges the batches of a producer that takes a failed batch's sequence numbers back, as KafkaJS does.
//!
//! Its next number is the count of its records that are acknowledged or in flight. So it never passes the highest
//! number that is stored, unless a batch is still on its way. It has one request in flight to each broker. If it has
//! batches at two, and the earlier one fails, it takes back the numbers of the later one, though that was acknowledged.
//! Like records under those numbers then look just like a retry. It goes to two brokers when the leader changes, so a
//! batch that is stored while the leader is new stays *in doubt*, for as long as it is remembered.
//! A transaction ends only after its sends, so there the doubt lasts only until the first commit under the new leader.
//!
//! Invariants (I2): no batch is stored beyond a gap, or below the last five batches of every leader. A batch in doubt is
//! acknowledged at most once. In a transaction no number is used twice, so the producer's own batch collides with
//! one that it gave up before an abort, and that transaction must abort too.

use weir_types::{Fingerprint, Offset, ProducerId, Reuse, Sequence, Via};

use super::ageing::Clock;
use super::census::Census;
use super::producer::{Content, Producer};
use super::row::Row;
use super::rules::{Circumstances, Terms};
use super::{Producers, SequenceCheck};
use crate::Refusal;
use crate::gaps::precedes;

impl Producers {
    /// Whether a transaction's batch would be in doubt, though none before it can be waiting at another leader.
    /// `is_the_first` if its transaction has stored nothing in this partition so far.
    pub fn is_doubted_in_vain(
        &self,
        (batch, via): (Sequence, Via),
        is_the_first: bool,
        clock: Clock,
    ) -> bool {
        let terms = Terms { via, ..Terms::default() };
        // Every stored batch lies before that end.
        let at = Circumstances { terms, ..self.circumstances(Offset(u64::MAX), clock.now) };
        let row = self.row(batch.producer, clock).unwrap_or_default();
        let at = row.with_changes_of_broker(batch, at);
        let Some(began) = at.leader_began.filter(|_| at.is_leader_new) else { return false };
        let Some(known) = row.known.filter(|it| it.epoch == batch.epoch) else {
            return batch.first == 0;
        };
        let last = known.batches[0].fingerprint;
        let is_committed = is_the_first && last != Some(Fingerprint::OF_NO_BATCH);
        is_committed || (known.base >= began && !last.is_some_and(Fingerprint::is_in_doubt))
    }

    /// For the batch that it has just stored. To refuse its retry would leave its numbers taken for good.
    pub fn lift_doubt(&mut self, id: ProducerId, clock: Clock, census: &mut Census) {
        let Some(mut row) = self.row(id, clock) else { return };
        if let Some(Producer { batches: [last, ..], .. }) = &mut row.known {
            last.fingerprint = last.fingerprint.map(|it| it.remembered(false));
        }
        self.put(id, &row, census);
    }
}

impl Row {
    /// For a batch that continues none, and whose epoch is not stale.
    pub(super) fn judge_with_reuse(
        &mut self,
        batch: Sequence,
        content: Content,
        at: Circumstances,
    ) -> SequenceCheck {
        if let Some(copy) = self.find(batch, content) {
            // A connection's word is about the last batch that this leader stored, and no other.
            let is_last = self.known.as_ref().is_some_and(|it| it.base == copy.base)
                && Some(copy.base) >= at.leader_began;
            let reuse = content.fingerprint.and_then(Fingerprint::reuse);
            // If it is not in doubt, even an acknowledgement of it can only have come too late.
            if !copy.is_in_doubt || (reuse == Some(Reuse::OfFailed) && is_last) {
                return SequenceCheck::Duplicate(copy.base, copy.earlier_by);
            } else if reuse != Some(Reuse::OfAcknowledged) {
                return SequenceCheck::Refused(Refusal::MayBeNoRetry);
            }
        }
        if let Some(refusal) = self.refusal_of_reuse(batch, at) {
            return SequenceCheck::Refused(refusal);
        }
        let new = Producer::new(batch, at.remembered(content), at.end, at.now);
        let new = Producer { via: at.terms.via, ..new };
        self.gap = None;
        self.known = Some(match &self.known {
            Some(known) => new.in_place_of(known),
            // It may have overtaken a batch at the old leader, whose numbers it will take back.
            None if at.is_leader_new => new.reaching_back_to(0),
            None => new,
        });
        SequenceCheck::New
    }

    fn refusal_of_reuse(&self, batch: Sequence, at: Circumstances) -> Option<Refusal> {
        let mut in_its_epoch = self.producers().filter(|it| it.epoch == batch.epoch);
        let Some(known) = &self.known else {
            let goes_back = in_its_epoch.any(|it| precedes(batch.first, it.next));
            return (at.terms.in_transaction && goes_back).then_some(Refusal::StaleSequence);
        };
        let highest = if known.epoch == batch.epoch { known.highest() } else { 0 };
        // KafkaJS leaves the very last number out.
        if batch.first == highest || (highest, batch.first) == (i32::MAX, 0) {
            None
        } else if known.epoch != batch.epoch || precedes(highest, batch.first) {
            // Its retry has lower numbers once the batch at the old leader has failed, which may take long.
            let may_overtake = at.is_leader_new && known.fifth_last() < at.leader_began;
            Some(if may_overtake { Refusal::Overtaking } else { Refusal::OutOfOrder })
        } else {
            let is_recent = in_its_epoch.any(|it| !precedes(batch.first, it.lowest()));
            (at.terms.in_transaction || !is_recent).then_some(Refusal::StaleSequence)
        }
    }
}
