//! How entries lie in a strand: a header, then the data.
//!
//! The checksums are made once, when the entry is appended, and travel with it through every
//! relocation. The header has its own, so that a reader can step over damaged data.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_records::{LogIndex, Position, Term, crc32c};

use crate::format::envelope;
use crate::format::frame::StrandId;
use crate::{Entry, EntryKind, ReadError};

pub const HEADER: usize = 21;

#[derive(Clone, Copy)]
struct Header {
    term: Term,
    kind: EntryKind,
    len: u32,
    data_checksum: u32,
}

pub fn header(strand: StrandId, entry: &Entry) -> [u8; HEADER] {
    let len = u32::try_from(entry.data.len()).expect("no entry or checkpoint comes near 4 GiB");
    Header { term: entry.position.term, kind: entry.kind, len, data_checksum: crc32c(&entry.data) }
        .encode(strand, entry.position.index)
}

impl Header {
    /// The strand and the index are not stored, but the checksum covers them.
    fn encode(self, strand: StrandId, index: LogIndex) -> [u8; HEADER] {
        let mut covered = [0; HEADER - 4 + 16];
        let mut out = &mut covered[..];
        out.put_u64_le(self.term.0);
        out.put_u8((self.kind == EntryKind::Membership).into());
        out.put_u32_le(self.len);
        out.put_u32_le(self.data_checksum);
        out.put_u64_le(strand.bits());
        out.put_u64_le(index.0);
        envelope::checked_header(&covered)
    }

    fn decode(bytes: &[u8], strand: StrandId, index: LogIndex) -> Option<Self> {
        let mut fields = bytes;
        let header = Self {
            term: Term(fields.get_u64_le()),
            kind: if fields.get_u8() == 0 { EntryKind::Command } else { EntryKind::Membership },
            len: fields.get_u32_le(),
            data_checksum: fields.get_u32_le(),
        };
        (header.encode(strand, index) == bytes).then_some(header)
    }
}

/// Where an entry begins in its strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landmark {
    pub index: LogIndex,
    pub offset: u64,
}

/// Turns a strand's bytes back into entries, however they were cut up. It allocates only for bytes
/// that it has been given.
pub struct Parser {
    strand: StrandId,
    /// Entries before this one are stepped over, and their data is not checked.
    wanted: LogIndex,
    next: Landmark,
    header: Option<Header>,
    chunks: VecDeque<Bytes>,
    buffered: usize,
    fed: u64,
}

impl Parser {
    pub fn new(strand: StrandId, start: Landmark, wanted: LogIndex) -> Self {
        let chunks = VecDeque::new();
        Self { strand, wanted, next: start, header: None, chunks, buffered: 0, fed: start.offset }
    }

    /// The first entry that has not been parsed.
    pub fn next(&self) -> Landmark {
        self.next
    }

    /// The offset at which the next bytes fed to it must begin.
    pub fn fed(&self) -> u64 {
        self.fed
    }

    /// How many more bytes it takes to get any further.
    pub fn lacks(&self) -> usize {
        self.header.map_or(HEADER, |header| header.len as usize).saturating_sub(self.buffered)
    }

    pub fn feed(&mut self, bytes: Bytes) {
        self.buffered += bytes.len();
        self.fed += bytes.len() as u64;
        self.chunks.push_back(bytes);
    }

    /// The next wanted entry, or `None` until more is fed. Do not go on after an error.
    pub fn pop(&mut self) -> Result<Option<Entry>, ReadError> {
        while self.lacks() == 0 {
            let index = self.next.index;
            let Some(Header { term, kind, len, data_checksum }) = self.header.take() else {
                let header = Header::decode(&self.take(HEADER), self.strand, index);
                self.header = Some(header.ok_or(ReadError::Damaged)?);
                continue;
            };
            let data = self.take(len as usize);
            if index >= self.wanted && crc32c(&data) != data_checksum {
                return Err(ReadError::Damaged);
            }
            self.next = Landmark { index: index.next(), offset: self.fed - self.buffered as u64 };
            if index >= self.wanted {
                return Ok(Some(Entry { position: Position { term, index }, kind, data }));
            }
        }
        Ok(None)
    }

    fn take(&mut self, len: usize) -> Bytes {
        self.buffered -= len;
        if let Some(chunk) = self.chunks.front_mut().filter(|chunk| chunk.len() > len) {
            return chunk.split_to(len);
        }
        let mut joined = BytesMut::with_capacity(len);
        while joined.len() < len
            && let Some(mut chunk) = self.chunks.pop_front()
        {
            joined.put_slice(&chunk.split_to(chunk.len().min(len - joined.len())));
            if !chunk.is_empty() {
                self.chunks.push_front(chunk);
            }
        }
        joined.freeze()
    }
}
