//! Puts back files of the log that somebody has deleted while it is open.
//!
//! Invariant (P1): no write counts unless a restart would find the file that it went into.
//!
//! A deleted file still takes writes and reads back, so only its name shows that it is gone. Ending
//! the process would destroy it for good, and whoever deleted it may have done so on every broker.
//! So it is copied back from its handle, which is given up only once every block has been read. If
//! something else has its name, the process does end.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use memmap2::MmapMut;

use super::SegmentWriter;
use crate::disk::LARGEST_READ;
use crate::error::is_out_of_space;
use crate::format::frame::SegmentId;
use crate::volume::Volume;
use crate::{Disk, DiskFile, LogError, disk, identity_files, mark};

/// So a thousand segments are gone through in about four seconds.
const SEGMENTS_IN_A_LOOK: usize = 64;
/// A read that has failed is repeated so often before the log begins to wait.
const ROUNDS_AT_ONCE: usize = 2;

impl SegmentWriter {
    /// Comes between a write and its acknowledgement.
    pub(super) fn make_sure_of(&self, written: SegmentId) -> Result<(), LogError> {
        // To put files back takes time, in which this one may be deleted too.
        while self.is_deleted(written)? || self.is_missing(identity_files::FILES[0])? {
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

    /// All that can be read is back before it waits for the rest, which a stop would destroy.
    fn put_back_deleted_files(&self) -> Result<(), LogError> {
        let dir = self.disk.location();
        tracing::warn!(dir, "files of the log have been deleted, and are being put back");
        // A copy may have its full size by then, and a torn last block.
        let failed = |source| match is_out_of_space(&source) {
            true => self.io_error("put back a deleted segment", source),
            false => mark::sync_failed(&*self.disk, self.volume.identity.broker, source),
        };
        let mut copies = Vec::<SegmentCopy>::new();
        // Each round looks at every file, since somebody may delete them again while it waits.
        for round in 0.. {
            // The identity goes first, since a start without it removes every segment.
            for name in identity_files::FILES {
                if self.is_missing(name)? {
                    self.once_there_is_room(|| self.volume.identity.write(&*self.disk, name))?;
                }
            }
            for id in (0..self.segment_count()).map(|place| SegmentId(place as u16)) {
                if let Some(copy) = copies.iter_mut().find(|it| it.id == id) {
                    if self.is_missing(&id.file_name())? {
                        copy.begun = None;
                    }
                } else if self.is_deleted(id)? {
                    copies.push(SegmentCopy { id, deleted: self.file(id)?, begun: None });
                }
            }
            for mut copy in std::mem::take(&mut copies) {
                let go_on = || copy.go_on(&*self.disk, &self.volume).map_err(failed);
                match self.once_there_is_room(go_on)? {
                    Some(whole) => self.volume.segment_map().set_file(copy.id, whole),
                    None => copies.push(copy),
                }
            }
            if copies.is_empty() {
                break;
            } else if round >= ROUNDS_AT_ONCE && !self.disk.wait_for_space() {
                return Err(LogError::Unreadable { dir: dir.to_owned() });
            } else if round == ROUNDS_AT_ONCE {
                tracing::warn!(
                    dir,
                    "the log waits until the rest of its deleted files can be read; if the disk \
                     does not recover, restart the broker, which gives that rest up"
                );
            }
        }
        Ok(())
    }

    /// A full disk is the likeliest reason for the deletion, which frees nothing while a file is open.
    fn once_there_is_room<T>(
        &self,
        mut put: impl FnMut() -> Result<T, LogError>,
    ) -> Result<T, LogError> {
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

/// It stays short until its last block is written. One that had its size from the outset would,
/// after a power cut, pass for a segment whose last writes were never made.
struct SegmentCopy {
    id: SegmentId,
    deleted: Arc<dyn DiskFile>,
    /// The new file, and the parts that it lacks but for its last block.
    begun: Option<(Arc<dyn DiskFile>, Parts)>,
}

type Parts = Vec<Range<usize>>;

impl SegmentCopy {
    /// Copies what can be read now. Returns the new file once it is whole.
    fn go_on(&mut self, disk: &dyn Disk, volume: &Volume) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let (name, size, block) = (self.id.file_name(), volume.segment_size(), volume.block);
        let last = size - block;
        let (copy, lacks) = match &mut self.begun {
            Some(begun) => begun,
            none => {
                let parts = (0..last).step_by(LARGEST_READ);
                let parts = parts.map(|at| at..last.min(at + LARGEST_READ)).collect();
                none.insert((disk.allocate(&name, block as u64)?, parts))
            }
        };
        let copy_part = |part| copy_blocks(&*self.deleted, &**copy, block, part);
        *lacks = lacks.iter().cloned().map(copy_part).collect::<io::Result<Vec<_>>>()?.concat();
        if !lacks.is_empty() || !copy_part(last..size)?.is_empty() {
            return Ok(None);
        }
        let whole = disk.allocate(&name, size as u64)?;
        if whole.inode()? == copy.inode()? {
            return Ok(Some(whole));
        }
        // The copy was deleted too, so this is a new, blank file. It may be gone already as well.
        let _ = disk.remove(&name);
        self.begun = None;
        Ok(None)
    }
}

/// Returns what it could not read.
fn copy_blocks(
    from: &dyn DiskFile,
    to: &dyn DiskFile,
    block: usize,
    part: Range<usize>,
) -> io::Result<Parts> {
    let (bytes, bad) = match disk::read_and_list_bad_blocks(from, block, part.clone()) {
        Err(error) if disk::is_bad_sector(&error) => return Ok(vec![part]),
        read => read?,
    };
    if bytes.iter().any(|&byte| byte != 0) {
        let mut aligned = MmapMut::map_anon(bytes.len())?;
        aligned.copy_from_slice(&bytes);
        to.write_at(part.start as u64, &aligned)?;
    }
    Ok(if bad.len() * block == part.len() {
        vec![part]
    } else {
        bad.into_iter().map(|at| at..at + block).collect()
    })
}
