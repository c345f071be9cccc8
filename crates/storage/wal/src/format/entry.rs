//! How entries lie in a stream: a header, then the data.
//!
//! The checksums are made once, when the entry is appended, and travel with it through every
//! relocation. A header names its entry, and its own checksum covers a secret of this log. So the
//! entries behind a damaged header can be found by looking for theirs, and no record that a client
//! sent passes for one.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_log::{Entry, EntryKind};
use weir_types::{LogIndex, Position, Term};

use crate::format::envelope;
use crate::format::frame::StreamId;
use crate::format::live_range::{LiveRange, SparseIndexEntry};

pub const HEADER: usize = 23;
/// Of an index, a header stores enough to tell it from those of the 16 million entries before it.
const INDEX_BYTES: usize = 3;

#[derive(Clone, Copy)]
pub struct EntryHeader {
    pub position: Position,
    pub kind: EntryKind,
    pub len: u32,
    pub data_checksum: u32,
}

pub fn header(secret: u64, stream: StreamId, entry: &Entry) -> [u8; HEADER] {
    debug_assert_eq!(entry.checksum, weir_types::crc32c(&entry.data), "no entry's data changes");
    let len = u32::try_from(entry.data.len()).expect("no entry comes near 4 GiB");
    EntryHeader { position: entry.position, kind: entry.kind, len, data_checksum: entry.checksum }
        .encode(secret, stream)
}

/// For a checkpoint, whose checksum is worked out as it is written.
pub fn header_of_state(
    secret: u64,
    stream: StreamId,
    position: Position,
    len: u64,
    data_checksum: u32,
) -> [u8; HEADER] {
    let len = u32::try_from(len).expect("the largest catalog is half of 4 GiB");
    EntryHeader { position, kind: EntryKind::Command, len, data_checksum }.encode(secret, stream)
}

impl EntryHeader {
    /// The secret, the stream and the whole index are not stored, but the checksum covers them.
    fn encode(self, secret: u64, stream: StreamId) -> [u8; HEADER] {
        let Position { term, index } = self.position;
        let mut covered = [0; HEADER - 4 + 24];
        let mut out = &mut covered[..];
        out.put_uint_le(index.0, INDEX_BYTES);
        out.put_u64_le(term.0 << 1 | u64::from(self.kind == EntryKind::Membership));
        out.put_u32_le(self.len);
        out.put_u32_le(self.data_checksum);
        out.put_u64_le(index.0);
        out.put_u64_le(secret);
        out.put_u64_le(stream.bits());
        envelope::checked_header(&covered)
    }

    /// Of an entry that is not before `least`.
    fn unchecked(mut fields: &[u8], least: LogIndex) -> Self {
        let ahead =
            fields.get_uint_le(INDEX_BYTES).wrapping_sub(least.0) % (1 << (8 * INDEX_BYTES));
        let term_and_kind = fields.get_u64_le();
        Self {
            position: Position { index: least + ahead, term: Term(term_and_kind >> 1) },
            kind: if term_and_kind & 1 == 0 { EntryKind::Command } else { EntryKind::Membership },
            len: fields.get_u32_le(),
            data_checksum: fields.get_u32_le(),
        }
    }
}

/// What comes next in a stream.
pub enum ParserInput {
    Bytes(Bytes),
    /// So many bytes are on no segment.
    Missing(u64),
}

pub enum Parsed {
    Intact(Entry),
    Damaged(DamagedRun),
}

/// One entry whose data is damaged, or several in a row whose headers are.
pub struct DamagedRun {
    pub first: LogIndex,
    pub last: LogIndex,
    pub offsets: Range<u64>,
}

/// Turns a live range's bytes back into entries, however they were cut up. It allocates only for
/// bytes that it has been given.
pub struct Parser {
    secret: u64,
    live_range: LiveRange,
    /// Entries before this one are stepped over, and their data is not checked.
    wanted: LogIndex,
    next: SparseIndexEntry,
    header: Option<EntryHeader>,
    chunks: VecDeque<Bytes>,
    buffered: usize,
    fed: u64,
}

impl Parser {
    pub fn new(
        secret: u64,
        live_range: &LiveRange,
        start: SparseIndexEntry,
        wanted: LogIndex,
    ) -> Self {
        Self {
            secret,
            live_range: live_range.clone(),
            wanted,
            next: start,
            header: None,
            chunks: VecDeque::new(),
            buffered: 0,
            fed: start.offset,
        }
    }

    /// The first entry that has not been parsed.
    pub fn next(&self) -> SparseIndexEntry {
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

    pub fn feed(&mut self, input: ParserInput) {
        let left = self.live_range.offsets.end.saturating_sub(self.fed);
        let mut bytes = match input {
            ParserInput::Bytes(bytes) => bytes,
            // They are an entry's data, which will fail its checksum.
            ParserInput::Missing(len) if self.header.is_some() => {
                vec![0; len.min(self.lacks() as u64) as usize].into()
            }
            ParserInput::Missing(len) => {
                (self.chunks, self.buffered) = (VecDeque::new(), 0);
                self.fed += len.min(left);
                return;
            }
        };
        bytes.truncate(left as usize);
        self.buffered += bytes.len();
        self.fed += bytes.len() as u64;
        self.chunks.push_back(bytes);
    }

    /// What comes next of the wanted entries. `None` until more is fed, and after the last.
    pub fn pop(&mut self) -> Option<Parsed> {
        while self.next.index <= self.live_range.last {
            let parsed = match self.header {
                Some(_) if self.lacks() > 0 => return None,
                Some(header) => self.take_data(header),
                None => self.take_header()?.map(Parsed::Damaged),
            };
            if parsed.is_some() && self.next.index > self.wanted {
                return parsed;
            }
        }
        None
    }

    /// The next entry's header, whatever has become of its data. The inner `None` if the header is damaged.
    pub fn pop_header(&mut self) -> Option<Option<EntryHeader>> {
        if self.header.is_none() && self.take_header()?.is_some_and(|run| run.last >= self.wanted) {
            return Some(None);
        }
        let header = self.header.filter(|_| self.lacks() == 0)?;
        self.take_data(header);
        Some(Some(header))
    }

    fn take_data(&mut self, header: EntryHeader) -> Option<Parsed> {
        let EntryHeader { position, kind, len, data_checksum } = header;
        let (index, data) = (position.index, self.take(len as usize));
        self.header = None;
        let run = self.advance_to(index.next(), self.parsed());
        (index >= self.wanted).then(|| {
            let entry = Entry::new(position, kind, data);
            if entry.checksum == data_checksum {
                Parsed::Intact(entry)
            } else {
                Parsed::Damaged(run)
            }
        })
    }

    /// Finds the next header. Returns the entries that it had to pass over, if any. `None` until
    /// more is fed.
    fn take_header(&mut self) -> Option<Option<DamagedRun>> {
        while self.buffered >= HEADER {
            let at = self.parsed();
            let first = self.chunks.front().map_or(0, Bytes::len);
            let mut bytes = self.take(if first >= HEADER { first } else { first + HEADER - 1 });
            let mut candidates = (at..).zip(bytes.windows(HEADER));
            let found = candidates.find_map(|(at, bytes)| Some((at, self.decode(bytes, at)?)));
            // The bytes that are left may be the start of a header.
            let used =
                found.map_or(bytes.len() - (HEADER - 1), |(it, _)| (it - at) as usize + HEADER);
            bytes.advance(used);
            self.buffered += bytes.len();
            self.chunks.push_front(bytes);
            if let Some((at, header)) = found {
                self.header = Some(header);
                let index = header.position.index;
                return Some((index > self.next.index).then(|| self.advance_to(index, at)));
            }
        }
        let (beyond, end) = (self.live_range.last.next(), self.live_range.offsets.end);
        (self.fed >= end).then(|| Some(self.advance_to(beyond, end)))
    }

    /// The header at this offset, if it is that of the next entry or a later one.
    fn decode(&self, bytes: &[u8], at: u64) -> Option<EntryHeader> {
        let header = EntryHeader::unchecked(bytes, self.next.index);
        let is_plausible = header.position.index <= self.live_range.last
            && HEADER as u64 + u64::from(header.len) <= self.live_range.offsets.end - at;
        (is_plausible && header.encode(self.secret, self.live_range.stream) == bytes)
            .then_some(header)
    }

    /// Returns all that lies on the way.
    fn advance_to(&mut self, index: LogIndex, offset: u64) -> DamagedRun {
        let from = std::mem::replace(&mut self.next, SparseIndexEntry { index, offset });
        DamagedRun { first: from.index, last: LogIndex(index.0 - 1), offsets: from.offset..offset }
    }

    fn parsed(&self) -> u64 {
        self.fed - self.buffered as u64
    }

    /// This many bytes, or all that are buffered.
    fn take(&mut self, len: usize) -> Bytes {
        let len = len.min(self.buffered);
        self.buffered -= len;
        if let Some(chunk) = self.chunks.front_mut().filter(|chunk| chunk.len() >= len) {
            let taken = chunk.split_to(len);
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
            return taken;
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
