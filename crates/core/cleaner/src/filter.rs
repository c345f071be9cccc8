//! The second pass, which writes the records that stay.
//!
//! A batch that loses nothing stays as its producer sent it, and a transaction's only gets a new header. But a link's
//! batch spans the gap before its records, and is written anew if the partition's start lies in that gap.
//!
//! The prefix's last offset always keeps its record or marker. Clients count nothing else toward their position,
//! and those that restore a table wait until that is the partition's end.

use weir_types::{ArrivalTime, BatchView, Offset, Record, SparseBatch};

use crate::check::Contents;
use crate::clean_extent::ExtentWriter;
use crate::key_map::KeyMap;
use crate::round::{checked_batches, for_each_record, require};
use crate::{Check, CleanError, CleanExtent, Outcome, Round};

pub struct Filter {
    round: Round,
    keys: KeyMap,
    /// Where each aborted batch ends, in order.
    aborted: Vec<Offset>,
    /// The end of the last batch that was read.
    seen: Offset,
    writer: ExtentWriter,
    kept: Contents,
    outcome: Outcome,
}

impl Filter {
    pub(crate) fn new(round: Round, end: Offset, keys: KeyMap, aborted: Vec<Offset>) -> Self {
        Self {
            round,
            keys,
            aborted,
            seen: round.start,
            writer: ExtentWriter::new(round.start),
            kept: Contents::default(),
            outcome: Outcome { end, ..Outcome::default() },
        }
    }

    /// Where the new prefix ends. No extent lies across it, unless it is the partition's start.
    pub fn end(&self) -> Offset {
        self.outcome.end
    }

    /// Reads the next extent, of the old prefix or after it, and gives each new extent as soon as it is full. Only
    /// one batch is inflated at a time, and nothing is read until the result is.
    pub fn clean(
        &mut self,
        batches: &[u8],
        arrival: Option<ArrivalTime>,
    ) -> Result<impl Iterator<Item = Result<CleanExtent, CleanError>>, CleanError> {
        let mut batches = checked_batches(batches, self.seen)?.into_iter();
        Ok(std::iter::from_fn(move || {
            loop {
                if let Some(full) = self.writer.next_full() {
                    return Some(Ok(full));
                }
                if let Err(error) = self.read(batches.next()?, arrival) {
                    return Some(Err(error));
                }
            }
        }))
    }

    /// The last extents, and the check that all must pass before they are used.
    pub fn finish(self) -> Result<(Vec<CleanExtent>, Check), CleanError> {
        require(self.seen >= self.end(), "the input ended early")?;
        let extents = self.writer.finish(self.outcome.end)?;
        Ok((extents, Check::new(self.round.start, self.keys, self.kept, self.outcome)))
    }

    fn read(&mut self, batch: BatchView, arrival: Option<ArrivalTime>) -> Result<(), CleanError> {
        let end = batch.end_offset();
        if end <= self.seen || end > self.end() {
            return Ok(());
        }
        self.outcome.records_read += u64::from(batch.record_count());
        match end <= self.round.dirty_from {
            true => self.outcome.clean_bytes_read += batch.bytes().len() as u64,
            false => self.outcome.dirty_bytes_read += batch.bytes().len() as u64,
        }
        if !batch.is_marker() && self.aborted.binary_search(&end).is_err() {
            self.clean_batch(batch, arrival)?;
        } else if end == self.end() {
            self.keep_a_marker_for(batch, arrival)?;
        }
        self.seen = end;
        Ok(())
    }

    /// An aborted batch's own marker comes after the prefix, where more of its transaction may lie. A link's
    /// marker spans its gap, in which the partition may start.
    fn keep_a_marker_for(
        &mut self,
        last: BatchView,
        arrival: Option<ArrivalTime>,
    ) -> Result<(), CleanError> {
        let may_stay = last.is_marker() && last.base_offset() >= self.seen;
        let bytes = if may_stay { last.bytes().into() } else { last.marker_in_its_place() };
        let marker = BatchView::first_of(&bytes).ok_or(CleanError::Damaged(self.seen))?;
        self.outcome.records_kept += 1;
        self.writer.copy(&bytes, arrival)?;
        for_each_record(marker, |record| self.kept.add(marker, record))
    }

    fn clean_batch(
        &mut self,
        batch: BatchView,
        arrival: Option<ArrivalTime>,
    ) -> Result<(), CleanError> {
        let (mut left, mut ages_from_arrival) = (SparseBatch::of(batch), false);
        for_each_record(batch, |record| {
            if self.stays(record) {
                left.push(record);
                self.kept.add(batch, record);
                self.outcome.records_kept += 1;
                ages_from_arrival |= record.written_time < ArrivalTime::COUNTS_BEFORE;
                // A tombstone begins to age once it is no longer the last, so the last never expires.
                let after = record.offset + 1;
                if is_tombstone(record) && (self.round.dirty_from..self.end()).contains(&after) {
                    self.outcome.new_tombstones_below = Some(after);
                }
            }
        })?;
        let arrival = arrival.filter(|_| ages_from_arrival);

        if left.record_count() == 0 {
            Ok(())
        } else if left.record_count() < batch.record_count() || batch.base_offset() < self.seen {
            self.writer.rewrite(left, arrival)
        } else if batch.is_transactional() {
            self.writer.copy(&batch.outside_its_transaction(), arrival)
        } else {
            self.writer.copy(batch.bytes(), arrival)
        }
    }

    fn stays(&self, record: Record) -> bool {
        let has_expired = is_tombstone(record) && record.offset < self.round.expired_below;
        let latest = record.key.and_then(|key| self.keys.latest(key));
        record.offset >= self.seen && !has_expired && latest <= Some(record.offset)
    }
}

/// A record without a key is from before its topic was compacted. It deletes nothing, and always stays.
fn is_tombstone(record: Record) -> bool {
    record.key.is_some() && record.value.is_none()
}
