//! The second pass, which writes the records that stay.
//!
//! A batch that loses nothing, and is no transaction's, stays as its producer sent it. But a link's batch spans the
//! gap before its records, and is written anew if the partition's start lies in that gap.
//!
//! The prefix's last offset always keeps its record or marker. Clients count nothing else toward their position,
//! and those that restore a table wait until that is the partition's end.

use weir_types::{ArrivalTime, BatchView, Offset, Record};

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
    /// Whether each record of the current batch stays.
    verdicts: Vec<bool>,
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
            outcome: Outcome { end, records_read: 0, records_kept: 0, new_tombstones_below: None },
            verdicts: Vec::new(),
        }
    }

    /// Where the new prefix ends. No extent lies across it, unless it is the partition's start.
    pub fn end(&self) -> Offset {
        self.outcome.end
    }

    /// Reads the next extent, of the old prefix or after it. Returns the new extents that are now full.
    pub fn clean(
        &mut self,
        batches: &[u8],
        arrival: Option<ArrivalTime>,
    ) -> Result<Vec<CleanExtent>, CleanError> {
        for batch in checked_batches(batches, self.seen)? {
            let end = batch.end_offset();
            if end <= self.seen {
                continue;
            }
            if end > self.end() {
                break;
            }
            self.outcome.records_read += u64::from(batch.record_count());
            if !batch.is_marker() && self.aborted.binary_search(&end).is_err() {
                self.clean_batch(batch, arrival)?;
            } else if end == self.end() {
                self.keep_a_marker_for(batch, arrival)?;
            }
            self.seen = end;
        }
        Ok(self.writer.take_full())
    }

    /// The last extents, and the check that all must pass before they are used.
    pub fn finish(self) -> Result<(Vec<CleanExtent>, Check), CleanError> {
        require(self.seen >= self.end(), "the input ended early")?;
        let extents = self.writer.finish(self.outcome.end)?;
        Ok((extents, Check::new(self.round.start, self.keys, self.kept, self.outcome)))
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
        let mut ages_from_arrival = false;
        self.verdicts.clear();
        for_each_record(batch, |record| {
            let stays = self.stays(record);
            self.verdicts.push(stays);
            if stays {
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

        if !self.verdicts.contains(&true) {
            Ok(())
        } else if !self.verdicts.contains(&false)
            && !batch.is_transactional()
            && batch.base_offset() >= self.seen
        {
            self.writer.copy(batch.bytes(), arrival)
        } else {
            let (mut verdicts, mut result) = (self.verdicts.iter(), Ok(()));
            for_each_record(batch, |record| {
                if verdicts.next() == Some(&true) && result.is_ok() {
                    result = self.writer.rewrite(batch, record, arrival);
                }
            })?;
            result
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
