//! Sees that what the log has dropped is written over within a stated time, however little is written.
//!
//! It goes in *rounds*. A round begins by noting the segments that hold dropped bytes, and has the writer
//! use those next. A busy log thereby writes over them for nothing. Only if too many are left in the
//! round's second half does it move what is live out of them, and write filler.
//!
//! Invariant: a segment is written over only by ordinary writes, in its turn, so recovery finds nothing
//! that it does not find in a busy log. The exception is the end of a segment, which no write reached.

use std::collections::BTreeMap;
use std::time::Duration;

use memmap2::MmapMut;
use weir_types::{LogId, LogIndex};

use super::Log;
use crate::LogError;
use crate::disk::unless_hung;
use crate::format::frame::{SegmentId, StreamId};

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
        drop(segment_map);
        writer.next_spare = next;
        bytes
    }

    /// False if nothing can be done for now.
    fn force_a_step(&mut self) -> Result<bool, LogError> {
        if !self.relocation.make_room(&mut self.writer)? {
            return Ok(false);
        }
        let (due, active) = (&self.overwriting.due, self.writer.active());
        let segment_map = self.writer.volume.segment_map();
        let awaits_reuse = |id: &SegmentId| {
            segment_map.segment(*id).is_some_and(|it| due.get(id) == Some(&it.reuses))
        };
        let can_be_emptied = |&id: &SegmentId| {
            segment_map.segment(id).is_some_and(|it| it.live > 0) && segment_map.may_empty(id)
        };
        let pinned = due.keys().copied().filter(awaits_reuse).find(can_be_emptied);
        // What is moved into a segment that awaits its turn would have to be moved again.
        let must_move_on =
            self.writer.next_spare.is_some() || active.as_ref().is_some_and(awaits_reuse);
        drop(segment_map);
        match pinned {
            Some(id) if !must_move_on => Ok(self.relocation.begin_to_empty(&self.writer, id)),
            _ if must_move_on || active.is_some_and(|it| due.contains_key(&it)) => {
                let bytes = FILLER_PER_STEP.min(self.writer.volume.segment_size() / 4);
                self.writer.write_filler(bytes).map(|()| true)
            }
            _ => Ok(false),
        }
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
            let at = (self.writer.volume.segment_size() - bytes) as u64;
            match MmapMut::map_anon(bytes).and_then(|zeros| file.write_at(at, &zeros)) {
                Err(error) if crate::error::is_out_of_space(&error) => {
                    self.overwriting.ends_due.push(id);
                    return Ok(false);
                }
                written => written.map_err(|source| {
                    let broker = self.writer.volume.identity.broker;
                    crate::mark::sync_failed(&*self.writer.disk, broker, source)
                })?,
            }
        }
        Ok(true)
    }
}
