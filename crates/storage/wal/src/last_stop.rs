//! A file beside the segments that says how far the log reached when it was last closed.
//!
//! A reboot takes the mark, and without one a garbled end of the log passes for a torn write.
//!
//! Invariant: the file names only a write that was durable, so a log that ends before it has lost
//! something. It proves nothing else, since an old copy of the disk has an old copy of the file.

use std::io;

use memmap2::MmapMut;
use weir_types::ClusterVersion;

use crate::format::envelope;
use crate::format::identity::DiskIdentity;
use crate::format::mark::Mark;
use crate::{Disk, LogError, disk};

const FILE: &str = "last-stop";

pub fn note(disk: &dyn Disk, version: ClusterVersion, mark: &Mark) -> io::Result<()> {
    let bytes = envelope::wrap(version, mark);
    let mut blocks = MmapMut::map_anon(bytes.len().next_multiple_of(disk.block_size()))?;
    blocks[..bytes.len()].copy_from_slice(&bytes);
    disk.allocate(FILE, blocks.len() as u64)?.write_at(0, &blocks)
}

/// `None` if the file is missing or damaged, or is from an earlier log in this folder.
pub fn read(disk: &dyn Disk, identity: &DiskIdentity) -> Result<Option<Mark>, LogError> {
    let failed = |source| LogError::io("read the file `last-stop`", disk.location(), source);
    if !disk.list().map_err(failed)?.iter().any(|name| name == FILE) {
        return Ok(None);
    }
    let file = disk.open(FILE).map_err(failed)?;
    let size = (file.size().map_err(failed)? as usize).min(disk::SMALL_READ);
    let bytes = disk::read(&*file, disk.block_size(), 0..size).map_err(failed)?;
    Ok(envelope::unwrap::<Mark>(&bytes).ok().filter(|mark| mark.disk == identity.secret))
}
