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
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use weir_log::Entry;
use weir_node::PeerMessage;
use weir_types::Crc32c;

use super::receipts::Receipts;

const HEADER: usize = 8;
/// The largest message is the catalog's checkpoint.
const LARGEST: usize = 512 << 20;
const READ_SIZES: std::ops::RangeInclusive<usize> = (4 << 10)..=(1 << 20);
/// A frame keeps at most so many times its own size alive. A quiet log holds its entries for long, and
/// they arrive in buffers that a busy log has made large.
const MOST_KEPT_ALIVE: usize = 16;

/// An empty frame that announces nothing, and only asks for a receipt.
pub(super) const PING: [u8; 2 * HEADER] = [0; 2 * HEADER];

/// The frame of a message, in parts. None is empty, and no entry's data is copied.
pub(super) fn of(message: &PeerMessage) -> Vec<Bytes> {
    let mut parts = Vec::with_capacity(3 + message.entries().len());
    message.encode(&mut parts);
    let size = parts.iter().map(Bytes::len).sum();
    let header = header(size, checksum(&parts, message.entries()));
    parts.insert(0, Bytes::copy_from_slice(&header));
    parts
}

/// What comes before a message of this size and checksum.
fn header(size: usize, checksum: u32) -> [u8; 2 * HEADER] {
    let words = [0, size as u32, size as u32, checksum].map(u32::to_le_bytes);
    words.as_flattened().try_into().expect("four words")
}

/// Of a message in these `parts`, which end with the data of these `entries`. That is not read again.
fn checksum(parts: &[Bytes], entries: &[Entry]) -> u32 {
    let size = parts.iter().map(Bytes::len).sum::<usize>();
    let mut head = size - entries.iter().map(|entry| entry.data.len()).sum::<usize>();
    let mut so_far = Crc32c::default();
    for part in parts {
        let len = part.len().min(head);
        if len > 0 {
            (so_far, head) = (so_far.followed_by(&part[..len]), head - len);
        }
    }
    entries.iter().fold(so_far, |it, entry| it.followed_by_known(&entry.data, entry.checksum)).0
}

/// A message as it has arrived. Nothing may be done with what it says before it is checked.
pub(super) struct Frame {
    pub bytes: Bytes,
    checksum: u32,
}

impl Frame {
    /// `entries` are those that it seems to end with, if any.
    pub fn checked(self, entries: &[Entry]) -> io::Result<Bytes> {
        let is_whole = checksum(std::slice::from_ref(&self.bytes), entries) == self.checksum;
        if is_whole { Ok(self.bytes) } else { Err(corrupted()) }
    }
}

pub(super) struct FrameReader {
    buffer: BytesMut,
    /// Of the whole allocation, of which `buffer` is the rest.
    allocated: usize,
    last_size: usize,
    receipts: Receipts,
}

impl FrameReader {
    pub fn new() -> Self {
        Self { buffer: BytesMut::new(), allocated: 0, last_size: 0, receipts: Receipts::new() }
    }

    /// The size that the next frame has announced, if that has been read already.
    pub fn arriving(&self) -> Option<usize> {
        let mut header = self.buffer.get(..HEADER)?;
        let (size, announced) = (header.get_u32_le(), header.get_u32_le());
        (size == 0 && announced > 0).then_some(announced as usize)
    }

    pub async fn next(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Frame> {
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
        let mut bytes = self.buffer.split_to(size).freeze();
        if size * MOST_KEPT_ALIVE < self.allocated {
            bytes = Bytes::copy_from_slice(&bytes);
        }
        Ok(Frame { bytes, checksum })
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
                (self.allocated, self.buffer) = (larger.capacity(), larger);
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
pub(super) fn header_of(parts: &[Bytes]) -> Bytes {
    Bytes::copy_from_slice(&header(parts.iter().map(Bytes::len).sum(), checksum(parts, &[])))
}

/// Without the announcement, as the previous release sends it until it has heard of a cluster.
#[cfg(test)]
pub(super) fn bare_header_of(parts: &[Bytes]) -> Bytes {
    header_of(parts).slice(HEADER..)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::peers::receipts::watch;

    #[tokio::test]
    async fn a_small_frame_does_not_keep_the_buffer_of_large_ones_alive() {
        let (mut near, mut far) = tokio::io::duplex(1 << 20);
        let (mut reader, mut last) = (FrameReader::new(), Bytes::new());
        for size in [900_000, 900_000, 9000] {
            let body = [Bytes::from(vec![7; size])];
            far.write_all(&[header_of(&body), body[0].clone()].concat()).await.unwrap();
            last = reader.next(&mut near).await.unwrap().checked(&[]).unwrap();
        }
        assert!(last.try_into_mut().is_ok_and(|it| it.capacity() == 9000));
    }

    #[test]
    fn a_frame_has_the_same_checksum_whether_or_not_its_entries_are_read_again() {
        let entry = |len| {
            let data = Bytes::from_iter((0..len).map(|it: usize| (it * it / 7) as u8));
            Entry::new(Default::default(), weir_log::EntryKind::Command, data)
        };
        let entries = [30, 0, 70_000, 9000].map(entry);
        let mut parts = vec![Bytes::from("a head"), Bytes::from("in two parts")];
        parts.extend(entries.iter().map(|entry| entry.data.clone()));
        let (bytes, sent) = (Bytes::from(parts.concat()), checksum(&parts, &entries));
        assert_eq!(sent, weir_types::crc32c(&bytes));

        let arrives_with = |entries: &[Entry]| {
            Frame { bytes: bytes.clone(), checksum: sent }.checked(entries).is_ok()
        };
        let mut damaged = entries.clone();
        let flipped = Bytes::from_iter(entries[2].data.iter().map(|byte| byte ^ 1));
        damaged[2] = Entry::new(entries[2].position, entries[2].kind, flipped);
        assert_eq!([&entries[..], &[], &damaged].map(arrives_with), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flipped_bit_in_a_header_ends_a_busy_connection_or_does_no_harm() {
        let body = [Bytes::from_static(&[7; 30])];
        for header in [header_of(&body), bare_header_of(&body), bare_header_of(&[])] {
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
                        let next = [header_of(&body), body[0].clone()].concat();
                        writer.write_all(&next).await.unwrap();
                    }
                };
                let mut frames = FrameReader::new();
                let outcome = async {
                    tokio::select! {
                        _ = write => {}
                        _ = watch(reader,  || ()) => {}
                        read = frames.next(&mut receiver) => {
                            let read = read.and_then(|frame| frame.checked(&[]));
                            assert!(read.ok().is_none_or(|frame| frame == body[0]));
                        }
                    }
                };
                timeout(Duration::from_secs(15), outcome).await.expect("it is still waiting");
            }
        }
    }
}
