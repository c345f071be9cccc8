//! How bytes lie in a segment: frames, each a header and some bytes of one stream.
//!
//! A header's checksum covers its own place on disk and a secret of this log. So headers can be
//! found again after damage by looking for them, and no record that a client sent passes for one.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::format::envelope;

pub const HEADER: usize = 40;
pub const ALIGNMENT: usize = 8;
/// The last bytes of a manifest's frame are a checksum of its whole write.
pub const CHECKSUM: usize = 4;
const MAGIC: [u8; 4] = *b"Weir";

/// A segment's place among the files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId(pub u16);

impl SegmentId {
    pub fn file_name(self) -> String {
        format!("segment-{:05}", self.0)
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let id = Self(name.strip_prefix("segment-")?.parse().ok()?);
        (id.file_name() == name).then_some(id)
    }

    pub fn place(self) -> usize {
        self.0.into()
    }
}

/// Which start of the log made the stream, and how many that start had made by then. So it is never
/// used twice on one disk. Zero stands for the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    pub start: u32,
    pub count: u32,
}

impl StreamId {
    pub const MANIFEST: Self = Self { start: 0, count: 0 };

    pub fn bits(self) -> u64 {
        u64::from(self.start) << 32 | u64::from(self.count)
    }
}

/// Orders writes. Each start counts afresh, so what a torn write left is older than all that
/// follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber {
    /// How many times the log has been opened.
    pub start: u32,
    pub count: u64,
}

impl WriteNumber {
    pub fn next(self) -> Self {
        Self { count: self.count.wrapping_add(1), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Where its header is in the segment.
    pub at: usize,
    pub write: WriteNumber,
    pub stream: StreamId,
    /// Where its bytes belong in the stream. For a manifest: where in the segment its write began.
    pub offset: u64,
    pub len: u32,
}

impl Frame {
    pub fn payload(&self) -> Range<usize> {
        self.at + HEADER..self.at + HEADER + self.len as usize
    }

    pub fn offsets(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len.into())
    }
}

/// What it takes to write or recognise the headers of one segment.
#[derive(Clone, Copy)]
pub struct Framing {
    pub secret: u64,
    pub block: usize,
    pub segment: SegmentId,
}

impl Framing {
    pub fn header(self, frame: &Frame) -> [u8; HEADER] {
        let mut covered = [0; HEADER - 4 + 18];
        let mut out = &mut covered[..];
        out.put_slice(&MAGIC);
        out.put_u32_le(frame.write.start);
        out.put_u64_le(frame.write.count);
        out.put_u32_le(frame.stream.start);
        out.put_u32_le(frame.stream.count);
        out.put_u64_le(frame.offset);
        out.put_u32_le(frame.len);
        out.put_u64_le(self.secret);
        out.put_u16_le(self.segment.0);
        out.put_u64_le(frame.at as u64);
        envelope::checked_header(&covered)
    }

    /// The frame whose header opens `bytes`, which were read from `at`.
    pub fn parse(self, bytes: &[u8], at: usize) -> Option<Frame> {
        let header = bytes.first_chunk::<HEADER>()?;
        let mut fields = header.strip_prefix(&MAGIC)?;
        let frame = Frame {
            at,
            write: WriteNumber { start: fields.get_u32_le(), count: fields.get_u64_le() },
            stream: StreamId { start: fields.get_u32_le(), count: fields.get_u32_le() },
            offset: fields.get_u64_le(),
            len: fields.get_u32_le(),
        };
        (self.header(&frame) == *header).then_some(frame)
    }

    /// The frames that lie wholly within `bytes`, which were read from `base`. Steps over damage,
    /// and over what earlier uses of the segment left behind.
    pub fn frames(self, bytes: &[u8], base: usize) -> impl Iterator<Item = Frame> {
        let (mut at, mut newest) = (base, WriteNumber::default());
        std::iter::from_fn(move || {
            loop {
                match self.parse(bytes.get(at - base..)?, at) {
                    Some(frame)
                        if frame.write >= newest && frame.payload().end <= base + bytes.len() =>
                    {
                        let ends_write = frame.stream == StreamId::MANIFEST;
                        let alignment = if ends_write { self.block } else { ALIGNMENT };
                        at = frame.payload().end.next_multiple_of(alignment);
                        newest = frame.write;
                        return Some(frame);
                    }
                    _ => at += ALIGNMENT,
                }
            }
        })
    }
}
