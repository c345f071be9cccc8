//! Puts back files of the log that somebody has deleted while it is open.
//!
//! Invariant (P1): no write counts unless a restart would find the file that it went into.
//!
//! A deleted file still takes writes and reads back, so only its name shows that it is gone. Ending
//! the process would destroy it for good, and whoever deleted it may have done so on every broker.
//! So it is copied back from its handle. If something else has its name, the process does end.

use std::io;

use memmap2::MmapMut;

use super::SegmentWriter;
use crate::disk::LARGEST_READ;
use crate::format::frame::SegmentId;
use crate::{DiskFile, LogError, disk, identity_files};

/// So a thousand segments are gone through in about four seconds.
const SEGMENTS_IN_A_LOOK: usize = 64;

impl SegmentWriter {
    /// Comes between a write and its acknowledgement.
    pub(super) fn make_sure_of(&self, written: SegmentId) -> Result<(), LogError> {
        if self.is_deleted(written)? || self.is_missing(identity_files::FILES[0])? {
            self.put_back_deleted_files()?;
        }
        Ok(())
    }

    pub(super) fn look_for_deleted_files(&mut self) -> Result<(), LogError> {
        let mut found = false;
        for name in identity_files::FILES {
            found |= self.is_missing(name)?;
        }
        let count = self.segment_count();
        for _ in 0..count.min(SEGMENTS_IN_A_LOOK) {
            self.last_looked_at = (self.last_looked_at + 1) % count;
            found |= self.is_deleted(SegmentId(self.last_looked_at as u16))?;
        }
        if found { self.put_back_deleted_files() } else { Ok(()) }
    }

    /// The identity goes first, since a start without it removes every segment.
    fn put_back_deleted_files(&self) -> Result<(), LogError> {
        let dir = self.disk.location();
        tracing::warn!(dir, "files of the log have been deleted, and are being put back");
        for name in identity_files::FILES {
            if self.is_missing(name)? {
                self.once_there_is_room(|| self.volume.identity.write(&*self.disk, name))?;
            }
        }
        for id in (0..self.segment_count()).map(|place| SegmentId(place as u16)) {
            if self.is_deleted(id)? {
                let deleted = self.file(id)?;
                let failed = |source| self.io_error("put back a deleted segment", source);
                self.once_there_is_room(|| self.copy_back(id, &*deleted).map_err(failed))?;
            }
        }
        Ok(())
    }

    /// A full disk is the likeliest reason for the deletion, which frees nothing while a file is open.
    fn once_there_is_room(&self, put: impl Fn() -> Result<(), LogError>) -> Result<(), LogError> {
        let mut has_warned = false;
        loop {
            match put() {
                Err(LogError::DiskFull { dir }) if self.disk.wait_for_space() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            dir,
                            "the log waits for room to put back its deleted files; free other space \
                             on this disk, since stopping the broker would destroy them"
                        );
                    }
                }
                done => return done,
            }
        }
    }

    /// The copy stays short until its last block is written. One that had its size from the outset
    /// would, after a power cut, pass for a segment whose last writes were never made.
    fn copy_back(&self, id: SegmentId, deleted: &dyn DiskFile) -> io::Result<()> {
        let name = id.file_name();
        loop {
            let copy = self.disk.allocate(&name, self.volume.block as u64)?;
            self.copy_blocks(deleted, &*copy)?;
            let whole = self.disk.allocate(&name, self.volume.segment_size() as u64)?;
            if whole.inode()? == copy.inode()? {
                self.volume.segment_map().set_file(id, whole);
                return Ok(());
            }
            // The copy was deleted too, so this is a new, blank file. It may be gone already as well.
            let _ = self.disk.remove(&name);
        }
    }

    fn copy_blocks(&self, deleted: &dyn DiskFile, copy: &dyn DiskFile) -> io::Result<()> {
        let (size, block) = (self.volume.segment_size(), self.volume.block);
        let mut aligned = MmapMut::map_anon(LARGEST_READ)?;
        let last = size - block;
        let parts = (0..last).step_by(LARGEST_READ).map(|at| at..last.min(at + LARGEST_READ));
        for range in parts.chain(std::iter::once(last..size)) {
            let (at, part) = (range.start as u64, &mut aligned[..range.len()]);
            part.copy_from_slice(&disk::read_until_sure(deleted, block, range)?.0);
            if part.iter().any(|&byte| byte != 0) {
                copy.write_at(at, part)?;
            }
        }
        Ok(())
    }

    fn is_deleted(&self, id: SegmentId) -> Result<bool, LogError> {
        let file = self.volume.segment_map().segment(id).and_then(|segment| segment.file.clone());
        let Some(file) = file else { return Ok(false) };
        let is_deleted = || match self.disk.inode_of(&id.file_name())? {
            None => Ok(true),
            Some(inode) if inode == file.inode()? => Ok(false),
            Some(_) => Err(io::Error::other("another file has taken the place of one")),
        };
        is_deleted().map_err(|source| self.moved(source))
    }

    fn is_missing(&self, name: &str) -> Result<bool, LogError> {
        Ok(self.disk.inode_of(name).map_err(|source| self.moved(source))?.is_none())
    }

    fn moved(&self, source: io::Error) -> LogError {
        LogError::Moved { dir: self.disk.location().to_owned(), source }
    }
}
