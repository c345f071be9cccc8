//! Claims a file's space ahead of its writes, so that none of them fails for want of it.

#![expect(clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use memmap2::MmapMut;
use rustix::io::Errno;

/// Many disks that offer 512-byte sectors rewrite 4 KiB to change one, and a power cut could then
/// take acknowledged neighbours with it.
pub(super) const BLOCK: usize = 4096;

pub(super) fn reserve(file: &File, size: u64) -> io::Result<()> {
    match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, size) {
        Err(Errno::OPNOTSUPP) => fill_with_zeros(file, size),
        outcome => Ok(outcome?),
    }
}

/// A file that is merely lengthened owns no space. What it holds already stays as it is.
fn fill_with_zeros(file: &File, size: u64) -> io::Result<()> {
    // Each is synced, and a write to the log may wait behind one.
    const PIECE: u64 = 1 << 20;
    let len = file.metadata()?.len();
    // A direct write needs whole blocks, and memory that is aligned.
    let zeros = MmapMut::map_anon(PIECE as usize)?;
    for at in (len.next_multiple_of(BLOCK as u64)..size).step_by(PIECE as usize) {
        file.write_all_at(&zeros[..PIECE.min(size - at) as usize], at)?;
    }
    file.set_len(size.max(len))
}
