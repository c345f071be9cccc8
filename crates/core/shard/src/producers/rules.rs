//! Judges a batch by its producer's row.
//!
//! Invariant (I2): a batch is a duplicate only if it has the sequence and the records of one of the
//! last five that its producer wrote under some leader. It is new only if it continues the producer's
//! last one, or has sequence 0, or can have overtaken none: because it is the lowest that a producer
//! which is not known keeps sending, or because its producer sends one at a time. A producer that
//! reuses sequences has its own rule, in `reuse`.

use weir_types::{Offset, Pipelining, Sequence, Via};

use super::producer::{Content, FirstCopy, Producer};
use super::row::Row;
use super::{SequenceCheck, Uptime};
use crate::Refusal;
use crate::gaps::attempts::Gap;
use crate::gaps::precedes;

/// A batch that is sent again is its producer's oldest.
pub(crate) const ATTEMPTS: u8 = 2;
/// Except that librdkafka, when an old leader's refusal reaches it, can send the next batch once
/// more before the refused one is back in its queue.
pub(crate) const ATTEMPTS_AT_A_NEW_LEADER: u8 = 3;

/// What a batch is judged by, besides its sequence and its records.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Terms {
    pub is_at_version_7: bool,
    pub in_transaction: bool,
    /// Its connection has not refused it before.
    pub is_first_attempt: bool,
    pub via: Via,
}

/// What the rules need to know of the partition.
#[derive(Clone, Copy)]
pub(crate) struct Circumstances {
    pub terms: Terms,
    /// Where a new batch goes.
    pub end: Offset,
    pub now: Uptime,
    pub leader_began: Option<Offset>,
    /// A client may still have requests with an earlier leader.
    pub is_leader_new: bool,
    pub round: u32,
}

impl Circumstances {
    /// What is kept of a batch that is stored now.
    #[inline]
    pub fn remembered(self, content: Content) -> Content {
        let fingerprint = content.fingerprint.map(|it| it.remembered(self.is_leader_new));
        Content { fingerprint, ..content }
    }
}

impl Row {
    /// A client whose zone is known goes from a leader to its stand-in and back, within one leader epoch. It then does
    /// all that it would at a change of leader. So for its row, that is one.
    pub(super) fn with_changes_of_broker(
        &self,
        batch: Sequence,
        at: Circumstances,
    ) -> Circumstances {
        let via = at.terms.via;
        let Some(known) = &self.known else {
            let is_leader_new = at.is_leader_new || (via.is_known() && batch.first != 0);
            return Circumstances { is_leader_new, ..at };
        };
        let left = self.earlier.iter().filter(|it| it.via != via).max_by_key(|it| it.base);
        let (began, is_recent) = match left {
            _ if known.via != via => (at.end, true),
            Some(left) => (left.base + 1, left.last_seen.is_recent(at.now)),
            None => return at,
        };
        let leader_began = at.leader_began.max(Some(began));
        Circumstances { leader_began, is_leader_new: at.is_leader_new || is_recent, ..at }
    }

    pub(super) fn judge(
        &mut self,
        batch: Sequence,
        content: Content,
        at: Circumstances,
    ) -> SequenceCheck {
        if at.terms.is_at_version_7 {
            self.leave_version_6();
        }
        if self.continue_with(batch, at.remembered(content), at) {
            return SequenceCheck::New;
        }
        let pipelining =
            content.fingerprint.map_or(Pipelining::Several, |it| it.pipelining(batch.producer));
        if pipelining == Pipelining::ReusesSequences
            && self.known.as_ref().is_none_or(|it| it.epoch <= batch.epoch)
        {
            return match at.terms.is_at_version_7 {
                true => self.judge_with_reuse(batch, content, at),
                false => self.judge_with_reuse_at_version_6(batch, content, at),
            };
        }
        if let Some(copy) = self.find(batch, content) {
            return self.answer_retry(batch, copy, pipelining, at);
        }
        if let Some(refusal) = self.refusal_of(batch, pipelining, at) {
            return SequenceCheck::Refused(refusal);
        }
        self.gap = None;
        let producer =
            Producer { via: at.terms.via, ..Producer::new(batch, content, at.end, at.now) };
        // A restore lost this batch but kept a later one, whose retry would continue it and be stored twice.
        if self.known.is_none() && self.earlier.iter().any(|it| it.lacks(batch)) {
            self.keep_for_retries(producer);
        } else {
            self.known = Some(producer);
        }
        SequenceCheck::New
    }

    /// Remembers the batch if it continues its producer's last one.
    ///
    /// Java's limit of five requests in flight is for each connection. While it waits for an old
    /// leader's answers it goes on at the new one, so a batch that it retries when that wait ends can
    /// lie any distance back. But it is always among the last five that its leader took.
    pub(super) fn continue_with(
        &mut self,
        batch: Sequence,
        content: Content,
        at: Circumstances,
    ) -> bool {
        let continues = |it: &&mut Producer| (it.epoch, it.next) == (batch.epoch, batch.first);
        let Some(producer) = self.known.as_mut().filter(continues) else { return false };
        let under_old_leader = (Some(producer.base) < at.leader_began).then(|| producer.clone());
        producer.remember(content, at.end, at.now);
        producer.via = at.terms.via;
        if let Some(mut kept) = under_old_leader {
            kept.leave_to(&self.earlier);
            self.keep_for_retries(kept);
        }
        self.gap = None;
        true
    }

    pub(crate) fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        self.producers().find_map(|it| it.find(batch, content))
    }

    fn answer_retry(
        &mut self,
        batch: Sequence,
        copy: FirstCopy,
        pipelining: Pipelining,
        at: Circumstances,
    ) -> SequenceCheck {
        // librdkafka takes this answer for that of every earlier batch too, and never sends those again.
        if self.known.is_none()
            && pipelining == Pipelining::Several
            && self.earlier.iter().any(|it| it.lacks_one_before(batch))
        {
            if !self.is_oldest(batch, at) {
                return SequenceCheck::Refused(Refusal::UnknownProducer);
            }
            self.gap = None;
        }
        SequenceCheck::Duplicate(copy.base, copy.earlier_by)
    }

    /// For a batch that is no retry, and continues none.
    fn refusal_of(
        &mut self,
        batch: Sequence,
        pipelining: Pipelining,
        at: Circumstances,
    ) -> Option<Refusal> {
        let Some(known) = &self.known else {
            if at.terms.is_at_version_7
                && at.terms.in_transaction
                && self.may_be_aborted(batch, pipelining)
            {
                return Some(Refusal::StaleSequence);
            }
            let may_begin = batch.first == 0
                || pipelining == Pipelining::OneAtATime
                || self.is_oldest(batch, at);
            return (!may_begin).then_some(Refusal::UnknownProducer);
        };
        if known.epoch > batch.epoch {
            return Some(Refusal::StaleProducerEpoch);
        } else if known.epoch < batch.epoch && batch.first == 0 {
            return None;
        } else if known.epoch == batch.epoch && precedes(batch.first, known.next) {
            return Some(Refusal::StaleSequence);
        }
        // Told that it is out of order, librdkafka starts a new epoch for all its partitions, and so
        // writes again whatever had committed without its knowing. So it is asked to retry for as long
        // as the missing batch may be on its way back from an old leader. One that has sent this leader
        // five batches has none left there, unless it can go to a stand-in and back unseen.
        let may_overtake = known.fifth_last() < at.leader_began || at.terms.via.is_known();
        let last_write = Some(known.base);
        let waits = may_overtake && self.attempt(batch, last_write, at) < ATTEMPTS_AT_A_NEW_LEADER;
        Some(if waits { Refusal::Overtaking } else { Refusal::OutOfOrder })
    }

    /// Whether a transaction's batch may be a late copy of an aborted one, though an undeletion has left its next
    /// number unknown. Not every batch that goes back is refused, since librdkafka begins at 0 in a topic that it took for gone.
    fn may_be_aborted(&self, batch: Sequence, pipelining: Pipelining) -> bool {
        let keeps_counting = pipelining == Pipelining::OneAtATime;
        let mut passed = self.earlier.iter().filter(|it| it.next_past(batch).is_some());
        passed.any(|it| keeps_counting || it.has_disowned_one())
    }

    /// Whether a producer that is not known has shown that it will send nothing before this batch.
    ///
    /// Kafka takes any batch from such a producer. But if that has overtaken one which was refused
    /// or is still at an old leader, the retry of that one is out of order for good.
    ///
    /// Attempts add up only on one connection, which lets no batch pass one that it has heard refused.
    fn is_oldest(&mut self, batch: Sequence, at: Circumstances) -> bool {
        let needed = if at.is_leader_new { ATTEMPTS_AT_A_NEW_LEADER } else { ATTEMPTS };
        if self.gap.as_mut().is_some_and(|(_, gap)| gap.falls_short(batch)) {
            return false;
        }
        if at.terms.is_at_version_7 && at.terms.is_first_attempt {
            self.gap
                .iter_mut()
                .filter(|(_, it)| it.lowest == batch.first)
                .for_each(|(_, it)| it.attempts = 0);
        }
        self.attempt(batch, None, at) >= needed
    }

    fn attempt(&mut self, batch: Sequence, last_write: Option<Offset>, at: Circumstances) -> u8 {
        let new = Gap::new(batch, at.end, at.now);
        self.gap.get_or_insert((at.round, new)).1.attempt(new, last_write)
    }
}
