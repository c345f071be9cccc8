//! Sees that what the log has dropped is written over within a stated time, however little is written.
//!
//! It goes in *rounds*. A round begins by noting the segments that hold dropped bytes, and has the writer
//! use those next. A busy log thereby writes over them for nothing. Only if too many are left in the
//! round's second half does it move what is live out of them, and write filler.
//!
//! New entries land among that filler, so the same segments would be due in every round. Those that the
//! log no longer needs, as after a backlog, are therefore zeroed and given back instead.
//!
//! Invariant: a segment that stays is written over only by ordinary writes, in its turn, so recovery finds
//! nothing that it does not find in a busy log. The exception is the end of a segment, which no write reached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use memmap2::MmapMut;
use weir_types::{LogId, LogIndex};

use super::Log;
use super::relocation::SHRINK_FROM;
use crate::disk::unless_hung;
use crate::format::frame::{SegmentId, StreamId};
use crate::{DiskFile, LogError};

/// One step holds up the next write by one of this size.
const FILLER_PER_STEP: usize = 256 << 10;
/// As parts of a round. Until the first nothing is forced, and by the second all is to be done.
const FORCED: (f64, f64) = (0.5, 0.9);

#[derive(Default)]
pub(super) struct Overwriting {
    began: Duration,
    /// The replicas whose first live range may begin before their checkpoint.
    untrimmed: Vec<LogId>,
    must_note_segments: bool,
    /// Where the live ranges began at the last round. While that stays, no entry has been dropped.
    /// `None` before the first, which cannot tell what earlier starts left.
    last_fronts: Option<Vec<(StreamId, LogIndex)>>,
    /// The segments to be written over, each with its count of reuses when it was noted.
    due: BTreeMap<SegmentId, u64>,
    bytes_due_at_first: usize,
    /// Those whose ends have yet to be zeroed.
    ends_due: Vec<SegmentId>,
    /// The segment that is being given back, its count of reuses, and how much of it has yet to be zeroed.
    zeroing: Option<(SegmentId, u64, usize)>,
    /// How many segments are not given back.
    pub needed: usize,
}

impl Log {
    /// A small step toward writing over each dropped entry `within` this time of its dropping. Call it a few
    /// times a second, when `tidy` has nothing to do, with the time since the log was opened. True if it
    /// should be called again at once.
    pub fn overwrite_dropped(&mut self, now: Duration, within: Duration) -> Result<bool, LogError> {
        // What is dropped during one round goes in the next.
        let round = within / 2;
        self.unless_failed(|log| {
            if now >= log.overwriting.began + round {
                log.overwriting.began = now;
                log.overwriting.untrimmed = log.writer.replicas().keys().copied().collect();
                log.overwriting.must_note_segments = true;
            }
            if let Some(replica) = log.overwriting.untrimmed.pop() {
                return log.trim_to_checkpoint(replica).map(|()| true);
            }
            if std::mem::take(&mut log.overwriting.must_note_segments) {
                log.note_due_segments();
            }
            let bytes_due = log.follow_the_writer();
            if bytes_due == 0 {
                return log.zero_an_end();
            }
            let (from, until) = FORCED;
            let elapsed = (now - log.overwriting.began).div_duration_f64(round);
            let time_left = (until - elapsed) / (until - from);
            let is_behind = elapsed > from
                && bytes_due as f64 > time_left * log.overwriting.bytes_due_at_first as f64;
            Ok(is_behind && log.force_a_step()?)
        })
    }

    /// A truncation keeps the entries back to the last one in the sparse index, to spare itself a read.
    fn trim_to_checkpoint(&mut self, log: LogId) -> Result<(), LogError> {
        self.writer.flush()?;
        let Some(metadata) = self.writer.replicas().get(&log) else { return Ok(()) };
        let first = metadata.base.index.next();
        let Some(range) = metadata.live_ranges.first().filter(|it| it.first < first).cloned()
        else {
            return Ok(());
        };
        let (reader, stream) = (self.reader(), range.stream);
        // Damage hides the place until it is repaired, and the next round tries again.
        let found = unless_hung(&*self.writer.disk, move || reader.locate(&range, first));
        let Some(Ok(offset)) = found else { return Ok(()) };
        self.relocation.make_room(&mut self.writer)?;
        self.writer.prepare()?;
        let range = &mut self.writer.metadata(log).live_ranges[0];
        (range.first, range.offsets.start) = (first, offset);
        self.writer.keep_only(stream, offset..u64::MAX);
        self.writer.flush()
    }

    fn note_due_segments(&mut self) {
        let ranges = self.writer.replicas().values().flat_map(|it| it.all_live_ranges());
        let fronts = Vec::from_iter(ranges.map(|range| (range.stream, range.first)));
        let is_first = self.overwriting.last_fronts.is_none();
        if self.overwriting.last_fronts.replace(fronts.clone()) != Some(fronts) {
            let segment_map = self.writer.volume.segment_map();
            for (id, segment) in segment_map.segments() {
                let is_inherited = || segment.file.as_ref().is_some_and(|file| !file.is_blank());
                // The rest of the active one has what an earlier use left.
                let is_active = Some(id) == self.writer.active();
                if segment.has_dropped_bytes || is_active || (is_first && is_inherited()) {
                    self.overwriting.due.insert(id, segment.reuses);
                }
            }
            self.overwriting.ends_due = segment_map.segments().map(|(id, _)| id).collect();
        }
        self.overwriting.bytes_due_at_first = self.follow_the_writer();
    }

    /// Strikes off the segments that it has written over, and tells it the next. Returns how many bytes
    /// it must still write.
    fn follow_the_writer(&mut self) -> usize {
        let (writer, due) = (&mut self.writer, &mut self.overwriting.due);
        let (active, size) = (writer.active(), writer.volume.segment_size());
        let segment_map = writer.volume.segment_map();
        let (mut bytes, mut next) = (0, None);
        due.retain(|&id, reuses| {
            let Some(segment) = segment_map.segment(id) else { return false };
            let (is_reused, is_active) = (segment.reuses != *reuses, Some(id) == active);
            bytes += if is_reused { 0 } else { size };
            bytes += if is_active { writer.left_of_active().max(1) } else { 0 };
            let is_free = segment_map.empty().contains(&id) && id.place() < writer.segments_kept;
            next = next.or((is_free && !is_reused && !is_active).then_some(id));
            !is_reused || is_active
        });
        self.overwriting.zeroing.take_if(|it| segment_map.segment(it.0).is_none());
        drop(segment_map);
        writer.next_spare = next;
        writer.is_filling &= next.is_some();
        bytes
    }

    /// False if nothing can be done for now.
    fn force_a_step(&mut self) -> Result<bool, LogError> {
        if !self.relocation.make_room(&mut self.writer)? {
            return Ok(false);
        }
        let (due, active) = (&self.overwriting.due, self.writer.active());
        // Or the log would grow again at once.
        let has_spare = self.writer.free_bytes() >= SHRINK_FROM * self.writer.volume.segment_size();
        let segment_map = self.writer.volume.segment_map();
        let awaits_reuse = |id: &SegmentId| {
            segment_map.segment(*id).is_some_and(|it| due.get(id) == Some(&it.reuses))
        };
        let can_be_emptied = |&id: &SegmentId| {
            segment_map.segment(id).is_some_and(|it| it.live > 0) && segment_map.may_empty(id)
        };
        let mut awaiting = due.keys().copied().filter(awaits_reuse);
        let last = SegmentId((segment_map.segment_count() - 1) as u16);
        let gives_back = has_spare
            && awaiting.clone().any(|id| id.place() >= self.overwriting.needed)
            && self.writer.is_out_of_line(last);
        if gives_back && segment_map.empty().contains(&last) {
            drop(segment_map);
            return self.give_back_a_step(last);
        } else if gives_back && awaits_reuse(&last) && can_be_emptied(&last) {
            drop(segment_map);
            return Ok(self.relocation.begin_to_empty(&self.writer, last));
        }
        let pinned = awaiting.find(can_be_emptied);
        // What is moved into a segment that awaits its turn would have to be moved again.
        let must_move_on =
            self.writer.next_spare.is_some() || active.as_ref().is_some_and(awaits_reuse);
        drop(segment_map);
        match pinned {
            Some(id) if !must_move_on => Ok(self.relocation.begin_to_empty(&self.writer, id)),
            _ if must_move_on || active.is_some_and(|it| due.contains_key(&it)) => {
                self.writer.is_filling = self.writer.next_spare.is_some();
                self.writer.write_filler(self.step_bytes()).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    fn step_bytes(&self) -> usize {
        FILLER_PER_STEP.min(self.writer.volume.segment_size() / 4)
    }

    /// Zeroes a part of the last segment, which is free, or removes it once that is done. It goes from the end,
    /// since a start has to read all of a segment whose first block says nothing.
    fn give_back_a_step(&mut self, last: SegmentId) -> Result<bool, LogError> {
        let mut segment_map = self.writer.volume.segment_map();
        let segment = segment_map.segment(last).expect("it is the last");
        let (file, mut reuses) = (segment.file.clone(), segment.reuses);
        let left = match self.overwriting.zeroing {
            Some((id, at, left)) if (id, at) == (last, reuses) => left,
            _ => {
                // Readers must know. It stays due, in case the log comes to need it meanwhile.
                segment_map.reuse(last);
                reuses += 1;
                self.overwriting.due.insert(last, reuses);
                self.writer.volume.segment_size()
            }
        };
        drop(segment_map);
        let Some(file) = file.filter(|_| left > 0) else {
            self.overwriting.zeroing = None;
            self.overwriting.due.remove(&last);
            return self.writer.give_up_if_last_and_free(last);
        };
        let at = left.saturating_sub(self.step_bytes().next_multiple_of(self.writer.volume.block));
        let is_written = self.write_zeros(&*file, at..left)?;
        self.overwriting.zeroing = Some((last, reuses, if is_written { at } else { left }));
        Ok(is_written)
    }

    /// The writer leaves a segment when the next manifest would not fit, which can be a few blocks early.
    fn zero_an_end(&mut self) -> Result<bool, LogError> {
        let Some(id) = self.overwriting.ends_due.pop() else { return Ok(false) };
        let segment_map = self.writer.volume.segment_map();
        let Some(segment) = segment_map.segment(id) else { return Ok(true) };
        let (file, mut bytes) = (segment.file.clone(), segment.unwritten_end);
        drop(segment_map);
        if Some(id) == self.writer.active() {
            bytes = bytes.min(self.writer.left_of_active());
        }
        if let Some(file) = file.filter(|_| bytes > 0) {
            let size = self.writer.volume.segment_size();
            if !self.write_zeros(&*file, size - bytes..size)? {
                self.overwriting.ends_due.push(id);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// False if the disk has no room for that.
    fn write_zeros(&self, file: &dyn DiskFile, place: Range<usize>) -> Result<bool, LogError> {
        let zeros = MmapMut::map_anon(place.len());
        match zeros.and_then(|zeros| file.write_at(place.start as u64, &zeros)) {
            Err(error) if crate::error::is_out_of_space(&error) => Ok(false),
            written => written.map(|()| true).map_err(|source| {
                let broker = self.writer.volume.identity.broker;
                crate::mark::sync_failed(&*self.writer.disk, broker, source)
            }),
        }
    }
}
