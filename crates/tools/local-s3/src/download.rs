//! Streams part of a file as the body of a GET, a chunk at a time, so that memory stays bounded.
//!
//! A cached chunk is read on the spot, as waking another thread costs more than the copy.
//! Only a read that must wait for the disk leaves the network threads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use s3s::dto::StreamingBlob;

const CHUNK_BYTES: u64 = 256 << 10;

pub struct Download {
    pub file: File,
    pub unsent: Range<u64>,
    /// Where in the file to flip a bit on the way out.
    pub corrupt_at: Option<u64>,
}

impl Download {
    pub fn into_body(self) -> StreamingBlob {
        StreamingBlob::wrap(futures::stream::try_unfold(self, Self::next_chunk))
    }

    async fn next_chunk(mut self) -> io::Result<Option<(Bytes, Self)>> {
        if self.unsent.is_empty() {
            return Ok(None);
        }
        let Range { start, end } = self.unsent;
        let mut chunk = vec![0; (end - start).min(CHUNK_BYTES) as usize];
        if !read_cached(&self.file, &mut chunk, start) {
            let read = move || self.file.read_exact_at(&mut chunk, start).map(|()| (self, chunk));
            (self, chunk) = tokio::task::spawn_blocking(read).await??;
        }
        self.unsent.start += chunk.len() as u64;
        if let Some(at) = self.corrupt_at.filter(|at| (start..self.unsent.start).contains(at)) {
            chunk[(at - start) as usize] ^= 1;
        }
        Ok(Some((chunk.into(), self)))
    }
}

/// Whether `chunk` could be filled without waiting for the disk.
#[cfg(target_os = "linux")]
fn read_cached(file: &File, chunk: &mut [u8], start: u64) -> bool {
    use rustix::io::{ReadWriteFlags, preadv2};

    let wanted = chunk.len();
    preadv2(file, &mut [io::IoSliceMut::new(chunk)], start, ReadWriteFlags::NOWAIT) == Ok(wanted)
}

#[cfg(not(target_os = "linux"))]
fn read_cached(_file: &File, _chunk: &mut [u8], _start: u64) -> bool {
    false
}
