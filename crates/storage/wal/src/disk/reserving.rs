//! Claims a file's space ahead of its writes, so that none of them fails for want of it.

#![expect(clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::File;
use std::io;

use rustix::io::Errno;

/// Many disks that offer 512-byte sectors rewrite 4 KiB to change one, and a power cut could then
/// take acknowledged neighbours with it.
pub(super) const BLOCK: usize = 4096;

pub(super) fn reserve(file: &File, size: u64) -> io::Result<()> {
    match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, size) {
        Err(Errno::OPNOTSUPP) => file.set_len(size.max(file.metadata()?.len())),
        outcome => Ok(outcome?),
    }
}
