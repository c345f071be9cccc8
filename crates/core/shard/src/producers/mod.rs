//! What a partition remembers of its idempotent producers, to tell a retry from a new batch.
//!
//! Each producer has one row, whatever has happened to the partition's leaders. The rows of all a
//! shard's partitions are its *producers' table*.
//!
//! Invariant (I2): no row leaves while its producer may still retry. When room is short, the leader
//! admits fewer new rows instead (`admission`).
//!
//! | module | holds |
//! |---|---|
//! | `table` | the rows, in pages |
//! | `page` | one page |
//! | `row` | one row, and its form in memory |
//! | `producer` | a producer's last five batches under one leader |
//! | `rules` | how a row judges a batch |
//! | `reuse` | likewise, if its producer reuses sequence numbers |
//! | `gaps` | the attempts at a batch that seems to skip ahead |
//! | `ageing` | the clock, and how rows leave |
//! | `census` | how many rows there are, and whose |
//! | `moving` | how rows go to another shard |
//! | `disasters` | what a revival or a restore does to them |
//! | `format` | their form in a checkpoint |
//!
//! State that must never be forgotten, such as a transaction's fence, belongs outside this table.

pub(crate) mod ageing;
pub(crate) mod census;
mod disasters;
pub(crate) mod format;
pub(crate) mod moving;
mod page;
pub(crate) mod producer;
mod reuse;
pub(crate) mod row;
pub(crate) mod rules;
pub(crate) mod table;
#[cfg(test)]
mod tests;

use weir_types::{Offset, ProducerId, Sequence, UserKey, Via};

use self::ageing::Clock;
use self::census::Census;
use self::producer::Content;
use self::row::{Row, Steady, Words};
use self::rules::{Circumstances, Terms};
use self::table::{RowGuess, Table};
use crate::Refusal;
pub(crate) use crate::uptime::Uptime;

/// A day, as in Kafka.
pub(crate) const PRODUCER_LIFETIME: u32 = 24 * 60 * 60;
/// How long a client may go on retrying a batch: twice librdkafka's default, and five times Java's.
pub(crate) const RETRIES_LAST: u32 = 10 * 60;

impl Uptime {
    #[inline]
    pub(crate) fn is_recent(self, now: Self) -> bool {
        self >= now.less(RETRIES_LAST)
    }

    #[inline]
    pub(crate) fn less(self, seconds: u32) -> Self {
        Self(self.0.saturating_sub(seconds))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Producers {
    pub table: Table,
    /// The partition's end when its present leader took over, and the time, unless that is its first.
    pub leader_began: Option<(Offset, Uptime)>,
    /// Records were lost before this, so a producer whose last batch lies there is not known.
    pub known_from: Offset,
    /// Attempts at a batch add up only within one round.
    pub round: u32,
    /// When rows last came or went without a trace in their own times.
    pub rewritten: Uptime,
    /// So many chunks of rows have yet to arrive from the partition's last shard.
    pub awaited_chunks: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SequenceCheck {
    New,
    /// With the milliseconds by which the broker dated the first copy earlier.
    Duplicate(Offset, i32),
    Refused(Refusal),
}

impl Producers {
    /// A short way for nearly all batches. If it returns false it has changed nothing, and `admit` must judge.
    #[inline(always)]
    pub fn continue_steadily(
        &mut self,
        (batch, content, via): (Sequence, Content, Via),
        guess: RowGuess,
        base: Offset,
        clock: Clock,
    ) -> bool {
        // Whether such a batch is in doubt depends on more of its row.
        if via.is_known() && content.fingerprint.is_some_and(|it| it.reuse().is_some()) {
            return false;
        }
        let at = self.circumstances(base, clock.now);
        let steady = Steady {
            base: self.known_from.max(at.leader_began.unwrap_or_default()),
            changed: clock.horizon,
            earlier: clock.earliest_retry(),
            via,
        };
        let (id, batch) = (batch.producer, (batch, at.remembered(content)));
        let remember = |words: &mut _| row::continue_in_place(words, steady, batch, base, at.now);
        self.table.change(id, guess, remember) == Some(true)
    }

    /// Judges a batch and, if it is new, remembers that it went to `base`.
    pub fn admit(
        &mut self,
        (batch, content, user): (Sequence, Content, UserKey),
        base: Offset,
        clock: Clock,
        census: &mut Census,
        terms: Terms,
    ) -> SequenceCheck {
        if let Some(place) = self.table.find(batch.producer)
            && self.continue_steadily((batch, content, terms.via), place, base, clock)
        {
            return SequenceCheck::New;
        }
        let at = Circumstances { terms, ..self.circumstances(base, clock.now) };
        // Each user who bears an old id goes on from where that id stood, and leaves its row as it is.
        let old_id = batch.producer.before_adoption();
        let first =
            || Row { user, ..old_id.and_then(|it| self.row(it, clock)).unwrap_or_default() };
        let mut row = self.row(batch.producer, clock).unwrap_or_else(first);
        let gap = row.gap;
        let check = row.judge(batch, content, row.with_changes_of_broker(batch, at));
        if check == SequenceCheck::New || row.gap != gap {
            // A client whose other batches are held is slow to come back. If a short window let its first
            // attempt age out before its second, it would never get in.
            let postdated =
                if row.gap.is_some() { RETRIES_LAST.saturating_sub(clock.retry_window) } else { 0 };
            row.changed = Uptime(clock.now.0.saturating_add(postdated));
            row.drop_lapsed(clock);
            self.put(batch.producer, &row, census);
        }
        check
    }

    #[inline]
    fn circumstances(&self, end: Offset, now: Uptime) -> Circumstances {
        let (leader_began, since) = self.leader_began.unzip();
        let is_leader_new = since.is_some_and(|it| it.is_recent(now));
        Circumstances {
            terms: Terms::default(),
            end,
            now,
            leader_began,
            is_leader_new,
            round: self.round,
        }
    }

    /// Without whatever has lapsed since it was written.
    pub fn row(&self, id: ProducerId, clock: Clock) -> Option<Row> {
        let mut row = self.table.get(id).filter(|it| it.changed() >= clock.horizon)?.to_row();
        row.gap.take_if(|(round, gap)| *round != self.round || !gap.found.is_recent(clock.now));
        if row.known.as_ref().is_some_and(|it| it.base < self.known_from) {
            row.forget_next_sequence();
        }
        row.drop_lapsed(clock);
        Some(row)
    }

    pub fn put(&mut self, id: ProducerId, row: &Row, census: &mut Census) {
        self.table.put(Words(&row.to_words(id)), census);
    }

    /// One of its batches was refused unjudged, so no other has shown itself to be the oldest.
    #[cold]
    pub fn passed_over(&mut self, id: ProducerId, clock: Clock, census: &mut Census) {
        if let Some(row) = self.row(id, clock).filter(|row| row.gap.is_some()) {
            self.put(id, &Row { gap: None, changed: clock.now, ..row }, census);
        }
    }

    /// Its batches from `first` on are aborted. KafkaJS sends one that failed again in its next transaction,
    /// under the same sequence. To take that for a duplicate would commit the transaction without it.
    pub fn aborted(&mut self, id: ProducerId, first: Offset, clock: Clock, census: &mut Census) {
        if let Some(mut row) = self.row(id, clock) {
            row.producers_mut().for_each(|it| it.disown(|base| base >= first));
            self.put(id, &Row { changed: row.changed.max(clock.now), ..row }, census);
        }
    }

    /// Where its producer's next batch begins, if that is known to be past this one.
    pub fn next_past(&self, batch: Sequence, clock: Clock) -> Option<i32> {
        self.row(batch.producer, clock)?.known?.next_past(batch)
    }

    /// Whether this batch, or one that must go before it, would make its row keep one more leader's batches.
    pub fn would_grow(&self, batch: Sequence, via: Via, clock: Clock) -> bool {
        let began = self.leader_began.unwrap_or_default().0;
        self.row(batch.producer, clock).and_then(|it| it.known).is_some_and(|it| {
            (it.base < began || it.via != via)
                && it.epoch == batch.epoch
                && it.next_past(batch).is_none()
        })
    }

    /// It touches no row. Each is brought up to date by its producer's next batch.
    pub fn leader_changed(&mut self, end: Offset, now: Uptime) {
        self.leader_began = Some((end, now));
        self.forget_attempts();
    }

    pub fn forget_attempts(&mut self) {
        self.round = self.round.wrapping_add(1);
    }
}
