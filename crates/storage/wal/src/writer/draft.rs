//! The next write, built in the memory from which the disk will take it.
//!
//! The whole blocks of a large entry are only *lent* to it, and go to the disk from where they lie. Each must
//! go to a whole block of the file, so they begin a new frame, after as many zeros as that takes.

use std::io::{self, IoSlice};
use std::ops::Range;

use bytes::Bytes;
use memmap2::MmapMut;
use weir_log::Entry;
use weir_types::{Crc32c, crc32c};

use crate::DiskFile;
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
    /// The bytes that `memory` lacks, each with its place, in order.
    lent: Vec<(usize, Bytes)>,
}

impl WriteDraft {
    pub fn new(capacity: usize) -> io::Result<Self> {
        let memory = MmapMut::map_anon(capacity)?;
        // A disk takes only so many separate pages in one request. This is a hint, and may fail.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        Ok(Self { memory, len: 0, frames: Vec::new(), known: Vec::new(), lent: Vec::new() })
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
            _ => self.begin_frame(stream, offset, bytes.len(), ALIGNMENT),
        }
        self.memory[self.len..self.len + bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    /// Like `push`, but it copies no whole block from `aligned` on. There must be room for a block and
    /// a frame more.
    pub fn lend(
        &mut self,
        (stream, offset): (StreamId, u64),
        entry: &Entry,
        aligned: usize,
        block: usize,
    ) {
        // Some bytes always go first, so that no write begins with zeros.
        let (head, rest) = entry.data.split_at(if aligned == 0 { block } else { aligned });
        let (blocks, tail) = rest.split_at(rest.len() / block * block);
        assert!(Crc32c::skips(rest), "what `memory` lacks is never read from it");
        self.push(stream, offset, head);
        let offset = offset + head.len() as u64;
        self.begin_frame(stream, offset, blocks.len(), block);
        self.lent.push((self.len, entry.data.slice_ref(blocks)));
        self.len += blocks.len();
        self.push(stream, offset + blocks.len() as u64, tail);
        // Checksums are joined by an exclusive or, so to join the head's once more takes it out.
        let Crc32c(checksum) = Crc32c(crc32c(head)).followed_by_known(rest, entry.checksum);
        self.note_checksum(rest, checksum);
    }

    /// Its bytes will begin at a multiple of `alignment`.
    fn begin_frame(&mut self, stream: StreamId, offset: u64, len: usize, alignment: usize) {
        let at = (self.len + HEADER).next_multiple_of(alignment) - HEADER;
        self.memory[self.len..at].fill(0);
        // It gets its write's number when the draft is closed.
        let write = WriteNumber::default();
        self.frames.push(Frame { at, write, stream, offset, len: len as u32 });
        self.len = at + HEADER;
    }

    /// The last bytes that were pushed are these, and have this checksum.
    pub fn note_checksum(&mut self, bytes: &[u8], checksum: u32) {
        if Crc32c::skips(bytes) {
            self.known.push((self.len - bytes.len()..self.len, checksum));
        }
    }

    /// Ends the write, which will go at `at`, with its manifest and a checksum of the whole.
    /// Returns that checksum.
    pub fn close(
        &mut self,
        framing: Framing,
        at: usize,
        write: WriteNumber,
        manifest: &[u8],
    ) -> u32 {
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
        let end = self.len.next_multiple_of(framing.block);
        self.memory[self.len..end].fill(0);
        self.len = end;
        checksum
    }

    /// It must be closed. It is one write, however much was lent.
    pub fn write_to(&self, file: &dyn DiskFile, at: u64) -> io::Result<()> {
        if self.lent.is_empty() {
            return file.write_at(at, &self.memory[..self.len]);
        }
        let (mut pieces, mut done) = (Vec::new(), 0);
        for (place, blocks) in &self.lent {
            pieces.extend([IoSlice::new(&self.memory[done..*place]), IoSlice::new(blocks)]);
            done = place + blocks.len();
        }
        pieces.push(IoSlice::new(&self.memory[done..self.len]));
        file.write_pieces_at(at, &mut pieces)
    }

    /// Empties a closed draft, and tells where its frames went.
    pub fn drain(&mut self) -> impl Iterator<Item = Frame> {
        self.len = 0;
        self.lent.clear();
        self.frames.drain(..).filter(|frame| frame.stream != StreamId::MANIFEST)
    }
}
