//! An extent with its batches' headers stripped and its records compressed together.
//!
//! ```text
//! tag | count of batches | size of each column | table | checksums | records
//! ```
//!
//! The table has a column for each field of a header, in which each batch is a varint. The table and
//! the records are each a *block*: its stored size and its bytes, which are compressed if they are
//! fewer than they stand for. The producers' checksums are kept, so that a consumer still proves
//! for itself that it has what was sent. `tier.proto` describes every byte.
//!
//! A *sparse* extent, which compaction or a link leaves, has another tag and two more columns, for its gaps.
//!
//! Invariants: [`unpack`] gives back the very bytes that [`pack`] was given (P4). It never makes
//! more than the index says that the extent holds, nor more than [`LARGEST`].

use std::borrow::Cow;

use bytes::Bytes;
use weir_types::format::Decoded;
use weir_types::format::Undecodable::{Malformed, OtherFormat};
use weir_types::varint::{self, put_signed, take_signed};
use weir_types::{
    BatchView, HEADER_BYTES, Header, LeaderEpoch, Offset, Timestamp, batches, codec, prefetch,
};

const TAG: u8 = 1;
const SPARSE_TAG: u8 = 2;
const COLUMNS: usize = 9;
const SPARSE_COLUMNS: usize = COLUMNS + 2;
const CHECKSUM_BYTES: usize = 4;

/// An extent is 1 MiB or one batch, and a batch is 8 MiB at most.
const LARGEST: usize = 9 << 20;
/// So much of an extent's records is compressed first, to see whether the rest is worth it.
const SAMPLE_BYTES: usize = 8 << 10;
/// A sample speaks for this many times its size, so that small extents are not mostly sample.
const SAMPLE_REACH: usize = 64;
/// Unless its records compress, an extent is copied only if its headers are one part in so many.
const LEAST_HEADERS: usize = 32;
/// How far beyond a batch the processor is asked to fetch.
const READ_AHEAD: usize = 1 << 10;

/// Whether one topic's records compress, going by the last sample of them.
#[derive(Default)]
pub(crate) struct Guess {
    compresses: bool,
    /// Another sample is taken after so many more bytes.
    holds_for: usize,
}

impl Guess {
    fn about(&mut self, bytes: usize, sample: impl FnOnce() -> Vec<u8>) -> bool {
        if self.holds_for < bytes {
            let sample = sample();
            self.compresses = codec::compress(&sample).is_some();
            self.holds_for = sample.len() * SAMPLE_REACH;
        }
        self.holds_for = self.holds_for.saturating_sub(bytes);
        self.compresses
    }
}

/// `None` if the extent is better left as it is. The chunks hold whole batches from `base` on.
/// It comes in two pieces, of which the second is the records.
pub(crate) fn pack(chunks: &[Bytes], base: Offset, guess: &mut Guess) -> Option<[Vec<u8>; 2]> {
    let all = || chunks.iter().flat_map(|chunk| batches(chunk));
    let size: usize = chunks.iter().map(Bytes::len).sum();
    if size > LARGEST {
        return None;
    }
    let compresses = guess.about(size, || records_of(all(), SAMPLE_BYTES));
    let enough_batches = (size / LEAST_HEADERS).div_ceil(HEADER_BYTES);
    if !compresses && all().take(enough_batches).count() < enough_batches {
        return None;
    }

    // The chunks have long left the processor's caches, so they are read only once.
    let (mut table, mut records, mut end) =
        (TableWriter::default(), Vec::with_capacity(size), base);
    for (at, chunk) in chunks.iter().enumerate() {
        chunks.get(at + 1).inspect(|next| prefetch(next));
        let mut ahead = &chunk[..];
        for batch in batches(chunk) {
            assert_eq!(batch.base_offset(), end, "an extent's offsets are dense");
            let stripped = batch.strip();
            ahead = &ahead[batch.bytes().len()..];
            ahead.get(READ_AHEAD..).inspect(|it| prefetch(it));
            table.push(&stripped.header, batch.leader_epoch());
            if stripped.header.gaps > 0 || table.is_sparse() {
                table.push_gaps(batch, end);
            }
            records.extend_from_slice(stripped.records);
            end = batch.end_offset();
        }
    }
    assert_eq!(table.batch_bytes, size, "a chunk holds whole batches");

    let packed = table.finish(records, compresses);
    debug_assert!(unpack(&packed.concat(), base, size) == Ok(chunks.concat()));
    (packed[0].len() + packed[1].len() < size).then_some(packed)
}

/// Like `pack`, for batches from `base` on that may have gaps between and within them. `None` too if they are
/// not whole and in order.
pub fn pack_sparse(plain: &[u8], base: Offset) -> Option<Vec<u8>> {
    if plain.len() > LARGEST {
        return None;
    }
    let (mut table, mut records, mut end) =
        (TableWriter::default(), Vec::with_capacity(plain.len()), base);
    for batch in batches(plain) {
        if batch.base_offset() < end {
            return None;
        }
        let stripped = batch.strip();
        table.push(&stripped.header, batch.leader_epoch());
        table.push_gaps(batch, end);
        records.extend_from_slice(stripped.records);
        end = batch.end_offset();
    }
    if table.batch_bytes != plain.len() {
        return None;
    }
    let packed = table.finish(records, true).concat();
    debug_assert!(unpack(&packed, base, plain.len()).as_deref() == Ok(plain));
    (packed.len() < plain.len()).then_some(packed)
}

/// The batches of an extent that begins at `base` and holds `size` bytes of them.
pub(crate) fn unpack(mut packed: &[u8], mut base: Offset, size: usize) -> Decoded<Vec<u8>> {
    let column_count = match *packed.split_off_first().ok_or(Malformed)? {
        TAG if size <= LARGEST => COLUMNS,
        SPARSE_TAG if size <= LARGEST => SPARSE_COLUMNS,
        TAG | SPARSE_TAG | 0 => return Err(Malformed),
        later => return Err(OtherFormat(later)),
    };
    let count = take_size(&mut packed, size / HEADER_BYTES)?;
    let mut column_sizes = [0; SPARSE_COLUMNS];
    for column in &mut column_sizes[..column_count] {
        *column = take_size(&mut packed, count * varint::LONGEST)?;
    }
    let columns = take_block(&mut packed, column_sizes.iter().sum())?;
    let checksums = packed.split_off(..count * CHECKSUM_BYTES).ok_or(Malformed)?;

    // Each byte of the result is written once, since the processor has none of that memory in its cache.
    let records = take_block(&mut packed, size - count * HEADER_BYTES)?;
    let (mut unpacked, mut records) = (Vec::with_capacity(size), &records[..]);
    let mut table = TableReader::new(&columns, column_sizes);
    for &checksum in checksums.as_chunks().0 {
        let (mut header, epoch) = table.next(checksum).ok_or(Malformed)?;
        let own = records.split_off(..header.records_bytes as usize).ok_or(Malformed)?;
        if column_count == SPARSE_COLUMNS {
            let before;
            (before, header.gaps) = table.next_gaps(&header).ok_or(Malformed)?;
            base = Offset(base.0.wrapping_add(before));
        }
        unpacked.extend_from_slice(&header.stamped(base, epoch));
        unpacked.extend_from_slice(own);
        base = Offset(base.0.wrapping_add(header.offsets().into()));
    }
    (records.is_empty() && packed.is_empty()).then_some(unpacked).ok_or(Malformed)
}

/// The first `bytes` of these batches' records, end to end.
fn records_of<'a>(batches: impl Iterator<Item = BatchView<'a>>, bytes: usize) -> Vec<u8> {
    let mut gathered = Vec::with_capacity(bytes);
    for records in batches.map(|batch| batch.strip().records) {
        gathered.extend_from_slice(&records[..records.len().min(bytes - gathered.len())]);
        if gathered.len() == bytes {
            break;
        }
    }
    gathered
}

fn put_block(out: &mut Vec<u8>, plain: &[u8]) {
    let compressed = codec::compress(plain);
    let stored = compressed.as_deref().unwrap_or(plain);
    varint::put(out, stored.len() as u64);
    out.reserve_exact(stored.len());
    out.extend_from_slice(stored);
}

fn take_block<'a>(packed: &mut &'a [u8], plain_size: usize) -> Decoded<Cow<'a, [u8]>> {
    let size = take_size(packed, plain_size)?;
    let stored = packed.split_off(..size).ok_or(Malformed)?;
    if size == plain_size {
        return Ok(Cow::Borrowed(stored));
    }
    let mut plain = vec![0; plain_size];
    codec::inflate(stored, &mut plain)?;
    Ok(Cow::Owned(plain))
}

fn take_size(packed: &mut &[u8], most: usize) -> Decoded<usize> {
    let size = varint::take(packed).filter(|&size| size <= most as u64);
    size.map(|size| size as usize).ok_or(Malformed)
}

/// What the rows so far lead one to expect of the next. A column holds the difference from that,
/// which is mostly zero and compresses to nothing.
struct Expected {
    time: Timestamp,
    /// Each producer's next sequence number, by the lowest byte of its id.
    sequences: [i32; 256],
}

impl Default for Expected {
    fn default() -> Self {
        Self { time: Timestamp(0), sequences: [0; _] }
    }
}

impl Expected {
    fn sequence_of(&mut self, producer: i64) -> &mut i32 {
        &mut self.sequences[usize::from(producer as u8)]
    }

    fn follow(&mut self, header: &Header) {
        self.time = header.max_timestamp;
        *self.sequence_of(header.producer) =
            header.base_sequence.wrapping_add_unsigned(header.record_count);
    }
}

#[derive(Default)]
struct TableWriter {
    columns: [Vec<u8>; SPARSE_COLUMNS],
    checksums: Vec<[u8; CHECKSUM_BYTES]>,
    expected: Expected,
    batch_bytes: usize,
}

impl TableWriter {
    fn push(&mut self, header: &Header, epoch: LeaderEpoch) {
        let row: [i64; COLUMNS] = [
            header.records_bytes.into(),
            header.record_count.into(),
            header.max_timestamp.0.wrapping_sub(self.expected.time.0),
            header.time_spread,
            header.producer,
            header.base_sequence.wrapping_sub(*self.expected.sequence_of(header.producer)).into(),
            header.producer_epoch.into(),
            header.attributes.into(),
            epoch.0.cast_signed(),
        ];
        self.columns.iter_mut().zip(row).for_each(|(column, value)| put_signed(column, value));
        self.checksums.push(header.checksum);
        self.expected.follow(header);
        self.batch_bytes += header.size();
    }

    fn is_sparse(&self) -> bool {
        !self.columns[COLUMNS].is_empty()
    }

    /// For every batch from the first that has a gap, with the end of the one before.
    fn push_gaps(&mut self, batch: BatchView, end: Offset) {
        if !self.is_sparse() {
            // A zero takes one byte.
            self.columns[COLUMNS..].fill(vec![0; self.checksums.len() - 1]);
        }
        let before = batch.base_offset().0.checked_sub(end.0).expect("an extent's offsets rise");
        let within = batch.end_offset().0 - batch.base_offset().0 - u64::from(batch.record_count());
        put_signed(&mut self.columns[COLUMNS], before.cast_signed());
        put_signed(&mut self.columns[COLUMNS + 1], within.cast_signed());
    }

    /// All of a packed extent that comes before its records, and then those.
    fn finish(self, mut records: Vec<u8>, compresses: bool) -> [Vec<u8>; 2] {
        if let Some(compressed) = compresses.then(|| codec::compress(&records)).flatten() {
            records = compressed;
            records.shrink_to_fit();
        }
        let (tag, columns) = match self.columns[COLUMNS].is_empty() {
            true => (TAG, &self.columns[..COLUMNS]),
            false => (SPARSE_TAG, &self.columns[..]),
        };
        let mut head = vec![tag];
        varint::put(&mut head, self.checksums.len() as u64);
        columns.iter().for_each(|column| varint::put(&mut head, column.len() as u64));
        put_block(&mut head, &columns.concat());
        head.extend_from_slice(self.checksums.as_flattened());
        varint::put(&mut head, records.len() as u64);
        [head, records]
    }
}

struct TableReader<'a> {
    columns: [&'a [u8]; SPARSE_COLUMNS],
    expected: Expected,
}

impl<'a> TableReader<'a> {
    fn new(mut table: &'a [u8], sizes: [usize; SPARSE_COLUMNS]) -> Self {
        let columns = sizes.map(|size| table.split_off(..size).expect("the sizes add up to it"));
        Self { columns, expected: Expected::default() }
    }

    /// How many offsets lie unused before the batch, and how many within it.
    fn next_gaps(&mut self, header: &Header) -> Option<(u64, u32)> {
        let before = take_signed(&mut self.columns[COLUMNS])?.try_into().ok()?;
        let within = take_signed(&mut self.columns[COLUMNS + 1])?.try_into().ok()?;
        header.record_count.checked_add(within).map(|_| (before, within))
    }

    #[inline]
    fn next(&mut self, checksum: [u8; CHECKSUM_BYTES]) -> Option<(Header, LeaderEpoch)> {
        let mut row = [0; COLUMNS];
        for (value, column) in row.iter_mut().zip(&mut self.columns) {
            *value = take_signed(column)?;
        }
        let [size, count, time, time_spread, producer, sequence, epoch, attributes, leader] = row;
        let header = Header {
            arrival: None,
            gaps: 0,
            checksum,
            records_bytes: size.try_into().ok()?,
            record_count: count.try_into().ok().filter(|&count| count > 0)?,
            max_timestamp: Timestamp(self.expected.time.0.wrapping_add(time)),
            time_spread,
            producer,
            base_sequence: self.expected.sequence_of(producer).wrapping_add(sequence as i32),
            producer_epoch: epoch.try_into().ok()?,
            attributes: attributes.try_into().ok()?,
            is_first_attempt: false,
        };
        self.expected.follow(&header);
        Some((header, LeaderEpoch(leader.cast_unsigned())))
    }
}

#[cfg(test)]
mod tests;
