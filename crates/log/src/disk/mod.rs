//! All that the log needs of a disk, so that it runs unchanged on a simulated one.

mod file;
mod memory;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use weir_records::BrokerId;

pub use self::file::FileDisk;
pub use self::memory::{DiskImage, MemoryDisk};

/// One data directory, and the mark that is kept for it somewhere else.
pub trait Disk: Send + Sync {
    /// How errors name this disk to the operator.
    fn location(&self) -> &str;
    /// Reads and writes are whole blocks, at addresses in memory that are aligned to one.
    fn block_size(&self) -> usize;
    fn list(&self) -> io::Result<Vec<String>>;
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Creates the file or lengthens it, durably, so that no write within `size` lacks space.
    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>>;
    /// A hint that the next `allocate` will be for this new file, which another thread may begin.
    fn foresee(&self, _name: &str, _size: u64) {}
    fn remove(&self, name: &str) -> io::Result<()>;
    /// What was last stored, perhaps followed by older bytes. Empty if there is no mark.
    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>>;
    /// The mark outlives the process, but not the machine.
    fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()>;
}

pub trait DiskFile: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Whatever lies past the end of the file reads as zeros.
    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The bytes are durable on return.
    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes durable whatever an earlier process left half written.
    fn sync(&self) -> io::Result<()>;
}

/// Reads any range of a file, by way of the whole blocks that cover it.
pub fn read(file: &dyn DiskFile, block: usize, range: Range<usize>) -> io::Result<Bytes> {
    let start = range.start - range.start % block;
    let len = range.end.next_multiple_of(block) - start;
    let mut memory = vec![0; len + block];
    let aligned = memory.as_ptr().align_offset(block);
    // A write that arrives meanwhile waits behind one part at most.
    let parts = memory[aligned..aligned + len].chunks_mut(LARGEST_READ);
    for (at, part) in (start..).step_by(LARGEST_READ).zip(parts) {
        file.read_at(at as u64, part)?;
    }
    let first = aligned + range.start - start;
    Ok(Bytes::from(memory).slice(first..first + range.len()))
}

pub const LARGEST_READ: usize = 1 << 20;
