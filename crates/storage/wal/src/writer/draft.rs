//! The next write, built in the memory from which the disk will take it.

use std::io;
use std::ops::Range;

use memmap2::MmapMut;
use weir_types::Crc32c;

use crate::format::frame::{ALIGNMENT, CHECKSUM, Frame, Framing, HEADER, StreamId, WriteNumber};

/// What a frame can cost beyond its bytes.
pub const FRAME_OVERHEAD: usize = HEADER + ALIGNMENT;

pub struct WriteDraft {
    memory: MmapMut,
    len: usize,
    /// Until the draft is closed, their places count from its own start.
    frames: Vec<Frame>,
    /// The parts whose checksums are known, in order.
    known: Vec<(Range<usize>, u32)>,
}

impl WriteDraft {
    pub fn new(capacity: usize) -> io::Result<Self> {
        let memory = MmapMut::map_anon(capacity)?;
        // A disk takes only so many separate pages in one request. This is a hint, and may fail.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        Ok(Self { memory, len: 0, frames: Vec::new(), known: Vec::new() })
    }

    pub fn capacity(&self) -> usize {
        self.memory.len()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// There must be room for the bytes and [`FRAME_OVERHEAD`].
    pub fn push(&mut self, stream: StreamId, offset: u64, bytes: &[u8]) {
        match self.frames.last_mut() {
            Some(last) if last.stream == stream && last.offsets().end == offset => {
                last.len += bytes.len() as u32;
            }
            _ => {
                self.pad_to(ALIGNMENT);
                // It gets its write's number when the draft is closed.
                let write = WriteNumber::default();
                self.frames.push(Frame {
                    at: self.len,
                    write,
                    stream,
                    offset,
                    len: bytes.len() as u32,
                });
                self.len += HEADER;
            }
        }
        self.memory[self.len..self.len + bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    /// The last bytes that were pushed are these, and have this checksum.
    pub fn note_checksum(&mut self, bytes: &[u8], checksum: u32) {
        if Crc32c::skips(bytes) {
            self.known.push((self.len - bytes.len()..self.len, checksum));
        }
    }

    /// Ends the write, which will go at `at`, with its manifest and a checksum of the whole.
    /// Returns the blocks to write and that checksum.
    pub fn close(
        &mut self,
        framing: Framing,
        at: usize,
        write: WriteNumber,
        manifest: &[u8],
    ) -> (&[u8], u32) {
        self.push(StreamId::MANIFEST, at as u64, manifest);
        self.push(StreamId::MANIFEST, (at + manifest.len()) as u64, &[0; CHECKSUM]);
        for frame in &mut self.frames {
            let place = frame.at..frame.at + HEADER;
            frame.at += at;
            frame.write = write;
            self.memory[place].copy_from_slice(&framing.header(frame));
        }
        let (covered, rest) = self.memory[..self.len].split_at_mut(self.len - CHECKSUM);
        let (mut so_far, mut done) = (Crc32c::default(), 0);
        for (part, checksum) in self.known.drain(..) {
            so_far = so_far.followed_by(&covered[done..part.start]);
            done = part.end;
            so_far = so_far.followed_by_known(&covered[part], checksum);
        }
        let Crc32c(checksum) = so_far.followed_by(&covered[done..]);
        rest.copy_from_slice(&checksum.to_le_bytes());
        self.pad_to(framing.block);
        (&self.memory[..self.len], checksum)
    }

    /// Empties a closed draft, and tells where its frames went.
    pub fn drain(&mut self) -> impl Iterator<Item = Frame> {
        self.len = 0;
        self.frames.drain(..).filter(|frame| frame.stream != StreamId::MANIFEST)
    }

    fn pad_to(&mut self, alignment: usize) {
        let end = self.len.next_multiple_of(alignment);
        self.memory[self.len..end].fill(0);
        self.len = end;
    }
}
