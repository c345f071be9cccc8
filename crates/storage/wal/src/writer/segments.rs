//! The writer's supply of segments: which one comes next, and when one is made or given up.
//!
//! Invariant: a segment is written over only when the segment map finds nothing live in it.

use std::sync::Arc;

use super::SegmentWriter;
use crate::error::{is_out_of_files, is_out_of_space};
use crate::format::frame::SegmentId;
use crate::space::Segments;
use crate::{DiskFile, LogError};

impl SegmentWriter {
    pub fn active(&self) -> Option<SegmentId> {
        self.active
    }

    pub fn left_of_active(&self) -> usize {
        self.volume.segment_size() - self.at
    }

    pub(super) fn segment_count(&self) -> usize {
        self.volume.segment_map().segment_count()
    }

    /// What can be written before another segment is made or emptied.
    pub fn free_bytes(&self) -> usize {
        let (segment_map, size) = (self.volume.segment_map(), self.volume.segment_size());
        let active_is_empty =
            self.active.is_some_and(|active| segment_map.empty().contains(&active));
        let free_segments = segment_map.empty().len() - usize::from(active_is_empty);
        (free_segments + 1) * size - self.at - self.draft.len()
    }

    pub fn segments(&self) -> Segments {
        let out_of_use = self.volume.segment_map().out_of_use();
        Segments {
            out_of_use,
            size: self.volume.segment_size() as u64,
            write_overhead: (self.manifest_bytes + self.volume.block / 2) as u64,
            owned: self.segment_count(),
            limit: self.segment_limit,
            disk_free: if self.is_disk_full { 0 } else { self.disk_free },
        }
    }

    /// What the segments that have yet to be made would hold.
    pub fn unmade_bytes(&self) -> usize {
        let segments = self.segments();
        segments.attainable().saturating_sub(segments.owned) * self.volume.segment_size()
    }

    pub fn look_at_disk(&mut self) -> Result<(), LogError> {
        self.look_for_deleted_files()?;
        self.volume.segment_map().count_a_look();
        self.disk_free = self.disk.free_bytes();
        // Only a segment that is granted shows that a refusal is over.
        if self.is_disk_full && self.disk_free >= self.volume.segment_size() as u64 {
            self.is_disk_full = false;
            self.grow()?;
        }
        Ok(())
    }

    /// The last resort, for a log that was given more than it had room for. False if it is no use.
    pub fn wait_to_grow(&mut self) -> Result<bool, LogError> {
        let owned = self.segment_count();
        while self.segment_count() == owned && !self.grow()? {
            if owned >= self.segment_limit || !self.waits_for_space || !self.disk.wait_for_space() {
                return Ok(false);
            }
            self.look_at_disk()?;
        }
        Ok(true)
    }

    /// For a log that lacks room because it cannot move what it cannot read. False if it is no use.
    pub fn wait_for_reads(&mut self, waits: &mut u32) -> Result<bool, LogError> {
        // About a minute. Sectors that are bad for good need a repair, which needs a new start.
        const MOST_WAITS: u32 = 300;
        *waits += 1;
        let is_stuck = self.volume.segment_map().out_of_use() > 0;
        if !is_stuck || *waits > MOST_WAITS || !self.disk.wait_for_space() {
            return Ok(false);
        }
        self.look_at_disk().map(|()| true)
    }

    pub(super) fn next_segment(&mut self) -> Result<(), LogError> {
        assert!(self.draft.is_empty(), "a write lies in one segment");
        self.choose_spare();
        if self.manifest.spare.is_none() && self.wait_to_grow()? {
            self.choose_spare();
        }
        let next = self.manifest.spare.take().ok_or_else(|| self.out_of_space())?;
        assert_ne!(Some(next), self.active, "the newest manifest is not written over");
        self.active.inspect(|&left| self.volume.segment_map().leave(left, self.left_of_active()));
        self.volume.segment_map().reuse(next);
        self.previous = self.active.replace(next);
        self.at = 0;
        Ok(())
    }

    /// Brings up to date what the manifest says of the segments.
    pub(super) fn describe_segments(&mut self, active: SegmentId) {
        self.manifest.spare = self.next_spare.take().or(self.manifest.spare);
        self.manifest.spare.take_if(|spare| spare.place() >= self.segments_kept);
        self.choose_spare();
        let segment_map = self.volume.segment_map();
        let in_use = segment_map.empty().bitmap_of_the_others(segment_map.segment_count(), active);
        self.manifest.in_use = in_use.into();
    }

    /// The lowest, so that the same few segments go round, and the highest can be given up.
    fn choose_spare(&mut self) {
        let segment_map = self.volume.segment_map();
        let free = |id: &SegmentId| Some(*id) != self.active && segment_map.empty().contains(id);
        self.manifest.spare =
            self.manifest.spare.filter(free).or_else(|| segment_map.empty().iter().find(free));
    }

    pub(super) fn file(&self, id: SegmentId) -> Result<Arc<dyn DiskFile>, LogError> {
        let file = self.volume.segment_map().segment(id).and_then(|segment| segment.file.clone());
        file.map_or_else(|| self.mend(id), Ok)
    }

    /// Gives a segment that is missing or short its size back.
    pub(super) fn mend(&self, id: SegmentId) -> Result<Arc<dyn DiskFile>, LogError> {
        let size = self.volume.segment_size() as u64;
        let file = self.volume.segment_map().segment(id).and_then(|segment| segment.file.clone());
        if let Some(file) = file.filter(|file| file.size().is_ok_and(|found| found >= size)) {
            return Ok(file);
        }
        let mut file = self.disk.allocate(&id.file_name(), size);
        while file.as_ref().is_err_and(is_out_of_files) && self.disk.wait_for_space() {
            file = self.disk.allocate(&id.file_name(), size);
        }
        let file = file.map_err(|source| self.io_error("allocate a segment", source))?;
        self.volume.segment_map().set_file(id, file.clone());
        Ok(file)
    }

    /// A repair that went into a file which was cut short would be lost too, again and again.
    pub fn mend_active(&self) -> Result<(), LogError> {
        match self.active.map(|active| self.mend(active)) {
            None | Some(Ok(_) | Err(LogError::DiskFull { .. })) => Ok(()),
            Some(Err(error)) => Err(error),
        }
    }

    /// Makes a segment, if the capacity and the disk allow it.
    pub fn grow(&mut self) -> Result<bool, LogError> {
        if self.unmade_bytes() == 0 {
            return Ok(false);
        }
        let name = SegmentId(self.segment_count() as u16).file_name();
        match self.disk.allocate(&name, self.volume.segment_size() as u64) {
            Ok(file) => {
                self.volume.segment_map().add_segment(Some(file));
                self.disk_free = self.disk.free_bytes();
                self.foresee_growth();
            }
            Err(error) if is_out_of_space(&error) => {
                // There may be no such file, and an empty one does no harm.
                let _ = self.disk.remove(&name);
                self.is_disk_full = true;
            }
            // Nothing was written, so it is asked for again as a disk that was full is.
            Err(error) if is_out_of_files(&error) => {
                tracing::warn!(%error, "the log cannot grow until more files can be opened");
                self.is_disk_full = true;
            }
            Err(source) => return Err(self.io_error("allocate a segment", source)),
        }
        Ok(!self.is_disk_full)
    }

    /// A shard's replicas fill their segments in step, so a pause to make one would stop them all.
    fn foresee_growth(&self) {
        if self.unmade_bytes() > 0 {
            let name = SegmentId(self.segment_count() as u16).file_name();
            self.disk.foresee(&name, self.volume.segment_size() as u64);
        }
    }

    /// The last segment, if it is to be given up.
    pub fn excess_segment(&self) -> Option<SegmentId> {
        let count = self.segment_count();
        (count > self.segments_kept).then(|| SegmentId((count - 1) as u16))
    }

    /// It is being written, or is next to be.
    pub fn is_in_line(&self, segment: SegmentId) -> bool {
        [self.active, self.manifest.spare].contains(&Some(segment))
    }

    /// It is not, and nor is it the one before, which shows a start that the active one has been lost.
    pub fn is_out_of_line(&self, segment: SegmentId) -> bool {
        !self.is_in_line(segment) && self.previous.is_some_and(|it| it != segment)
    }

    /// Writes filler toward the end of the active segment. Just leaving it would be quicker, but
    /// recovery takes a segment that is half empty as proof that no later one has been lost.
    pub fn write_filler(&mut self, bytes: usize) -> Result<(), LogError> {
        self.prepare()?;
        // If it were dropped as records are, its segments would be due to be written over again.
        let filler = self.dead_stream();
        self.put(filler, 0, &vec![0; bytes])?;
        self.flush()
    }

    /// Gives up the excess segment, if it is free.
    pub fn shrink(&mut self) -> Result<bool, LogError> {
        self.excess_segment().map_or(Ok(false), |last| self.give_up_if_last_and_free(last))
    }

    pub fn give_up_if_last_and_free(&mut self, last: SegmentId) -> Result<bool, LogError> {
        let is_free = !self.is_in_line(last) && self.volume.segment_map().empty().contains(&last);
        if !is_free || last.place() + 1 != self.segment_count() {
            return Ok(false);
        }
        self.volume.segment_map().drop_last_segment();
        match self.disk.remove(&last.file_name()) {
            Err(source) if source.kind() != std::io::ErrorKind::NotFound => {
                return Err(self.io_error("remove a segment", source));
            }
            _ => {}
        }
        self.disk_free = self.disk.free_bytes();
        Ok(true)
    }
}
