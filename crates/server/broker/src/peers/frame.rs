//! Messages on a peer socket: a length, a checksum and the bytes.
//!
//! TCP's own checksum lets about one corrupt packet in 65,000 through, and a follower would store
//! what it was sent. A checksum is read only after the bytes that the length asks for, so
//! an empty frame announces each length.
//!
//! Invariant: waiting for a length that was not announced earns no receipts. So a damaged one costs its
//! connection, and does not swallow the next 512 MiB.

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

/// What comes before a message.
pub(super) fn header(parts: &[Bytes]) -> Bytes {
    let bare = bare_header(parts);
    [&[0; 4], &bare[..4], &bare].concat().into()
}

/// Without the announcement, as the previous release sends it until it has heard of a cluster.
pub(super) fn bare_header(parts: &[Bytes]) -> Bytes {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    let size = parts.iter().map(Bytes::len).sum::<usize>() as u32;
    [size.to_le_bytes(), (digest.finalize() as u32).to_le_bytes()].concat().into()
}

pub(super) struct FrameReader {
    buffer: BytesMut,
    last_size: usize,
    receipts: Receipts,
}

impl FrameReader {
    pub fn new() -> Self {
        Self { buffer: BytesMut::new(), last_size: 0, receipts: Receipts::new() }
    }

    pub async fn next(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Bytes> {
        let (mut announced, mut size, mut checksum) = (0, 0, 0);
        // An empty frame has the next one's length in place of a checksum, or only asks for a receipt.
        while size == 0 {
            announced = checksum as usize;
            self.fill(stream, HEADER, true).await?;
            (size, checksum) = (self.buffer.get_u32_le() as usize, self.buffer.get_u32_le());
        }
        if size > LARGEST {
            return Err(io::ErrorKind::InvalidData.into());
        }
        if announced != 0 && announced != size {
            return Err(corrupted());
        }
        self.last_size = size;
        self.fill(stream, size, announced == size).await?;
        let frame = self.buffer.split_to(size).freeze();
        if crc32c(&frame) != checksum {
            return Err(corrupted());
        }
        Ok(frame)
    }

    async fn fill(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        size: usize,
        earns_receipts: bool,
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
            if earns_receipts {
                self.receipts.note_bytes(stream).await;
            }
        }
        Ok(())
    }
}

fn corrupted() -> io::Error {
    tracing::warn!("a message from a peer was corrupted on its way; check the network");
    io::ErrorKind::InvalidData.into()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::peers::receipts::watch;

    #[tokio::test(start_paused = true)]
    async fn a_flipped_bit_in_a_header_ends_a_busy_connection_or_does_no_harm() {
        let body = [Bytes::from_static(&[7; 30])];
        for header in [header(&body), bare_header(&body), bare_header(&[])] {
            let is_ping = header.iter().all(|&byte| byte == 0);
            for bit in 0..8 * header.len() {
                let mut first = [&header[..], if is_ping { &[] } else { &body[0] }].concat();
                first[bit / 8] ^= 1 << (bit % 8);
                let (dialler, mut receiver) = tokio::io::duplex(1024);
                let (reader, mut writer) = tokio::io::split(dialler);
                let write = async {
                    writer.write_all(&first).await.unwrap();
                    loop {
                        sleep(Duration::from_millis(500)).await;
                        let next = [super::header(&body), body[0].clone()].concat();
                        writer.write_all(&next).await.unwrap();
                    }
                };
                let mut frames = FrameReader::new();
                let outcome = async {
                    tokio::select! {
                        _ = write => {}
                        _ = watch(reader,  || ()) => {}
                        read = frames.next(&mut receiver) => {
                            assert!(read.ok().is_none_or(|frame| frame == body[0]));
                        }
                    }
                };
                timeout(Duration::from_secs(15), outcome).await.expect("it is still waiting");
            }
        }
    }
}
