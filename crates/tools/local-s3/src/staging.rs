//! Writes an upload to a file that no key names yet, without crowding the disk.
//!
//! The brokers' logs usually share this disk, and an acknowledgement waits behind whatever is
//! queued at it. Invariant: an upload has at most one piece of dirty pages, and pieces go to the
//! device `PIECES_IN_FLIGHT` at a time, or else one each `LONGEST_WAIT`. They stay cached for GETs.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::path::Path;
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tempfile::NamedTempFile;

pub const PIECE_BYTES: usize = 512 << 10;
const PIECES_IN_FLIGHT: usize = 1;
/// Behind busy logs each piece takes longer, and at a fixed number of them sealing would fall behind
/// for good. This keeps it a share of 500 MB/s.
const LONGEST_WAIT: Duration = Duration::from_millis(1);

/// First come, first served, so that a small PUT never waits for a large one to finish.
static LINE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
static IN_FLIGHT: Mutex<usize> = Mutex::new(0);
static LANDED: Condvar = Condvar::new();

/// An upload in progress. Dropping it removes its file.
pub struct Staged {
    file: NamedTempFile,
    written: u64,
}

impl Staged {
    pub fn create(directory: &Path, expected_bytes: u64) -> io::Result<Self> {
        let file = NamedTempFile::new_in(directory)?;
        reserve(file.as_file(), expected_bytes);
        Ok(Self { file, written: 0 })
    }

    /// Appends one piece, given as the chunks that it arrived in, and waits for the device.
    pub fn append(&mut self, piece: &[Bytes]) -> io::Result<()> {
        let start = self.written;
        let mut slices: Vec<_> = piece.iter().map(|chunk| IoSlice::new(chunk)).collect();
        let mut rest = slices.as_mut_slice();
        while !rest.is_empty() {
            let written = self.file.write_vectored(rest)?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.written += written as u64;
            IoSlice::advance_slices(&mut rest, written);
        }
        in_turn(|| write_back(self.file.as_file(), start))
    }

    pub fn sync(self) -> io::Result<NamedTempFile> {
        self.file.as_file().sync_all()?;
        Ok(self.file)
    }
}

fn in_turn<T>(write: impl FnOnce() -> T) -> T {
    let in_flight = || IN_FLIGHT.lock().expect("nothing panics while holding it");
    let first_in_line = futures::executor::block_on(LINE.lock());
    let waited = LANDED.wait_timeout_while(in_flight(), LONGEST_WAIT, |n| *n >= PIECES_IN_FLIGHT);
    *waited.expect("nothing panics while holding it").0 += 1;
    drop(first_in_line);

    let outcome = write();
    *in_flight() -= 1;
    LANDED.notify_one();
    outcome
}

/// Uploads that take turns would otherwise interleave on disk, a piece each.
#[cfg(target_os = "linux")]
fn reserve(file: &File, bytes: u64) {
    // Only a hint: if the disk is full, the write says so.
    let _ = rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes);
}

/// Sends the pages from `start` on to the device. Unlike `fdatasync`, it neither writes metadata
/// nor makes the device flush its cache.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps sync_file_range")]
fn write_back(file: &File, start: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    const TO_THE_END: libc::off64_t = 0;
    let start = start.try_into().map_err(io::Error::other)?;
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer, and the borrow keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), start, TO_THE_END, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn reserve(_file: &File, _bytes: u64) {}

#[cfg(not(target_os = "linux"))]
fn write_back(file: &File, _start: u64) -> io::Result<()> {
    Ok(rustix::fs::fsync(file)?)
}
