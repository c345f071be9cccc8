//! Messages on a peer socket: a length, a checksum and the bytes.
//!
//! TCP's own checksum lets about one corrupt packet in 65,000 through, and a follower would store
//! what it was sent.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use weir_types::crc32c;

use super::receipts::Receipts;

const HEADER: usize = 8;
/// The largest message is the catalog's checkpoint.
const LARGEST: usize = 512 << 20;
const READ_SIZES: std::ops::RangeInclusive<usize> = (4 << 10)..=(1 << 20);

pub(super) fn header(parts: &[Bytes]) -> Bytes {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    let size = parts.iter().map(Bytes::len).sum::<usize>() as u32;
    [size.to_le_bytes(), (digest.finalize() as u32).to_le_bytes()].concat().into()
}

pub(super) struct FrameReader<F> {
    buffer: BytesMut,
    last_size: usize,
    receipts: Receipts<F>,
}

impl<F: Fn() -> bool> FrameReader<F> {
    pub fn new(receipts: Receipts<F>) -> Self {
        Self { buffer: BytesMut::new(), last_size: 0, receipts }
    }

    pub async fn next(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Bytes> {
        let (mut size, mut checksum) = (0, 0);
        // An empty frame only asks for a receipt.
        while (size, checksum) == (0, 0) {
            self.fill(stream, HEADER).await?;
            (size, checksum) = (self.buffer.get_u32_le() as usize, self.buffer.get_u32_le());
        }
        if size > LARGEST {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.last_size = size;
        self.fill(stream, size).await?;
        let frame = self.buffer.split_to(size).freeze();
        if crc32c(&frame) != checksum {
            tracing::warn!("a message from a peer was corrupted on its way; check the network");
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(frame)
    }

    async fn fill(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        size: usize,
    ) -> io::Result<()> {
        while self.buffer.len() < size {
            // Room for a frame like the last lets most arrive in one read, and never be moved.
            let likely = (2 * self.last_size).clamp(*READ_SIZES.start(), *READ_SIZES.end());
            let needed = if self.buffer.is_empty() { size.max(likely) } else { size };
            if self.buffer.capacity() < needed {
                let mut larger = BytesMut::with_capacity(needed.max(4 * likely));
                larger.extend_from_slice(&self.buffer);
                self.buffer = larger;
            }
            if stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.receipts.note_bytes(stream).await;
        }
        Ok(())
    }
}
