//! Streams part of a file as the body of a GET, a chunk at a time, so that memory stays bounded.

use std::fs::File;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use s3s::dto::StreamingBlob;

const CHUNK_BYTES: u64 = 512 << 10;

pub struct Download {
    pub file: File,
    pub unsent: Range<u64>,
    /// Where in the file to flip a bit on the way out.
    pub corrupt_at: Option<u64>,
}

impl Download {
    pub fn into_body(self) -> StreamingBlob {
        StreamingBlob::wrap(futures::stream::try_unfold(self, |mut download| async move {
            if download.unsent.is_empty() {
                return Ok(None);
            }
            let read = move || download.next_chunk().map(|chunk| Some((chunk, download)));
            tokio::task::spawn_blocking(read).await?
        }))
    }

    fn next_chunk(&mut self) -> io::Result<Bytes> {
        let Range { start, end } = self.unsent;
        let wanted = (end - start).min(CHUNK_BYTES) as usize;
        let mut chunk = Vec::with_capacity(wanted);
        rustix::io::pread(&self.file, rustix::buffer::spare_capacity(&mut chunk), start)?;
        chunk.truncate(wanted);
        if chunk.is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.unsent.start += chunk.len() as u64;
        if let Some(at) = self.corrupt_at.filter(|at| (start..self.unsent.start).contains(at)) {
            chunk[(at - start) as usize] ^= 1;
        }
        Ok(chunk.into())
    }
}
