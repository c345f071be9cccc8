//! All that the log needs of a disk, so that it runs unchanged on a simulated one.

mod errands;
mod file;
mod mark_file;
mod mark_witness;
mod memory;
mod read_limit;
mod read_only;
mod read_queue;
mod reserving;

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::io::Errno;
use weir_types::{BrokerId, DAMAGE};

pub use self::file::FileDisk;
pub use self::memory::{DiskImage, MemoryDisk};
pub(crate) use self::read_only::ReadOnlyDisk;

/// One data directory, and the mark that is kept for it somewhere else.
pub trait Disk: Send + Sync {
    /// How errors name this disk to the operator.
    fn location(&self) -> &str;
    /// Reads and writes are whole blocks, at addresses in memory that are aligned to one.
    fn block_size(&self) -> usize;
    /// How many of these bytes lie before such an address. Addresses differ from run to run, so only a real disk
    /// goes by them.
    fn first_aligned(&self, bytes: &[u8]) -> usize {
        bytes.len() / 3 % self.block_size()
    }
    fn list(&self) -> io::Result<Vec<String>>;
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// The file that the name leads to now. An error if the directory itself is no longer in its place.
    fn inode_of(&self, name: &str) -> io::Result<Option<Inode>>;
    /// Creates the file or lengthens it, durably, so that no write within `size` lacks space.
    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>>;
    /// A hint that the next `allocate` will be for this new file, which another thread may begin.
    fn foresee(&self, _name: &str, _size: u64) {}
    /// What the file system says that `allocate` could still get.
    fn free_bytes(&self) -> u64;
    /// The most that it could hold, if others gave up what they have.
    fn size_bytes(&self) -> u64 {
        self.free_bytes()
    }
    /// How many segments may be open, so that files are left for the sockets that empty the log.
    fn most_segments(&self) -> usize {
        usize::MAX
    }
    /// Lets a moment pass in which space may be freed, or reads recover. False if time does not pass here.
    fn wait_for_space(&self) -> bool {
        false
    }
    fn remove(&self, name: &str) -> io::Result<()>;
    /// While reads hang, this returns before these have ended, or drops them.
    fn read_unless_hung(&self, reads: Box<dyn FnOnce() + Send>) {
        reads();
    }
    /// What was last stored, perhaps followed by older bytes. Empty if there is no mark.
    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>>;
    /// The mark outlives the process, but not the machine.
    fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()>;
}

/// Tells an open file from every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inode {
    device: u64,
    number: u64,
}

/// It keeps its bytes, and takes writes, even once it has been deleted.
pub trait DiskFile: Send + Sync {
    fn inode(&self) -> io::Result<Inode>;
    fn size(&self) -> io::Result<u64>;
    /// Whether the file system says that it has never been written. Some have been wrong.
    fn is_blank(&self) -> bool {
        false
    }
    /// Whatever lies past the end of the file reads as zeros.
    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// For reads that must not hold up a write. Each is of `SMALL_READ` at most.
    fn read_behind_writes(&self, reads: Vec<BlockRead>) -> io::Result<()> {
        reads.into_iter().try_for_each(|BlockRead { at, buffer }| self.read_at(at, buffer))
    }
    /// The bytes are durable on return.
    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()>;
    /// Likewise for pieces of whole blocks, end to end.
    fn write_pieces_at(&self, at: u64, pieces: &mut [IoSlice]) -> io::Result<()> {
        let mut joined = MmapMut::map_anon(pieces.iter().map(|it| it.len()).sum())?;
        let mut free = &mut joined[..];
        pieces.iter().try_for_each(|piece| io::Write::write_all(&mut free, piece))?;
        self.write_at(at, &joined)
    }
    /// Makes durable whatever an earlier process left half written.
    fn sync(&self) -> io::Result<()>;
    /// Has the next reads come from the disk itself, if they do not anyway.
    fn forget_cached(&self) {}
}

/// Some whole blocks of a file, and where they are to go.
pub struct BlockRead<'a> {
    pub at: u64,
    pub buffer: &'a mut [u8],
}

/// For the thread that writes, if it can do without what `reads` returns. `None` while reads hang.
pub fn unless_hung<T: Send + 'static>(
    disk: &dyn Disk,
    reads: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, outcome) = std::sync::mpsc::sync_channel(1);
    disk.read_unless_hung(Box::new(move || _ = sender.send(reads())));
    outcome.try_recv().ok()
}

/// Like [`read`] for each of the ranges, but it gives way to writes.
pub fn read_behind_writes(
    file: &dyn DiskFile,
    block: usize,
    ranges: &[Range<usize>],
) -> io::Result<Vec<Bytes>> {
    let blocks =
        |range: &Range<usize>| range.start / block * block..range.end.next_multiple_of(block);
    let len = ranges.iter().map(|range| blocks(range).len()).sum::<usize>();
    let mut memory = vec![0; len + block];
    let aligned = memory.as_ptr().align_offset(block);
    let (mut free, mut reads) = (&mut memory[aligned..], Vec::new());
    for blocks in ranges.iter().map(blocks) {
        let parts =
            free.split_off_mut(..blocks.len()).expect("just counted").chunks_mut(SMALL_READ);
        let places = (blocks.start as u64..).step_by(SMALL_READ);
        reads.extend(places.zip(parts).map(|(at, buffer)| BlockRead { at, buffer }));
    }
    match file.read_behind_writes(reads) {
        Err(error) if is_bad_sector(&error) => {
            return ranges.iter().map(|range| read(file, block, range.clone())).collect();
        }
        outcome => outcome?,
    }
    let mut memory = Bytes::from(memory).slice(aligned..);
    let wanted = |range: &Range<usize>| {
        memory.split_to(blocks(range).len()).slice(range.start % block..).split_to(range.len())
    };
    Ok(ranges.iter().map(wanted).collect())
}

/// Reads any range of a file, by way of the whole blocks that cover it. A block that the disk
/// cannot read comes as zeros, so it is damage to just what lies in it.
pub fn read(file: &dyn DiskFile, block: usize, range: Range<usize>) -> io::Result<Bytes> {
    Ok(read_and_list_bad_blocks(file, block, range)?.0)
}

/// Like [`read`], and also says where each block begins that came as zeros.
pub fn read_and_list_bad_blocks(
    file: &dyn DiskFile,
    block: usize,
    range: Range<usize>,
) -> io::Result<(Bytes, Vec<usize>)> {
    let mut bad = Vec::new();
    let start = range.start - range.start % block;
    let len = range.end.next_multiple_of(block) - start;
    let mut memory = vec![0; len + block];
    let aligned = memory.as_ptr().align_offset(block);
    // A write that arrives meanwhile waits behind one part at most.
    let parts = memory[aligned..aligned + len].chunks_mut(LARGEST_READ);
    for (at, part) in (start..).step_by(LARGEST_READ).zip(parts) {
        match file.read_at(at as u64, part) {
            Err(error) if is_bad_sector(&error) => {
                bad.extend(read_around_bad_sectors(file, block, at, part)?)
            }
            outcome => outcome?,
        }
    }
    let first = aligned + range.start - start;
    Ok((Bytes::from(memory).slice(first..first + range.len()), bad))
}

fn read_around_bad_sectors(
    file: &dyn DiskFile,
    block: usize,
    at: usize,
    part: &mut [u8],
) -> io::Result<Vec<usize>> {
    let mut bad = Vec::new();
    for (at, one) in (at..).step_by(block).zip(part.chunks_mut(block)) {
        match file.read_at(at as u64, one) {
            // If nothing at all can be read, the disk has gone away, and may yet come back whole.
            Err(error) if is_bad_sector(&error) && (bad.len() + 1) * block < LARGEST_READ => {
                one.fill(0);
                bad.push(at);
            }
            outcome => outcome?,
        }
    }
    if !bad.is_empty() {
        tracing::warn!(
            target: DAMAGE,
            bytes = bad.len() * block,
            "the disk under the log has sectors that cannot be read"
        );
    }
    Ok(bad)
}

/// Whether the block at this place is a bad sector.
pub fn is_unreadable(file: &dyn DiskFile, block: usize, at: usize) -> bool {
    let read = MmapMut::map_anon(block).and_then(|mut memory| file.read_at(at as u64, &mut memory));
    read.is_err_and(|error| is_bad_sector(&error))
}

/// How disks and file systems say that the bytes at one place are lost.
pub fn is_bad_sector(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA)
    )
}

pub const LARGEST_READ: usize = 1 << 20;
pub const SMALL_READ: usize = 64 << 10;
