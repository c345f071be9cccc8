//! Reads the source's batches, and writes those that Weir takes from a link.
//!
//! Invariant: a record keeps its offset, time, key, value, headers and codec. A batch that is written names no
//! producer, and has a record at its last offset.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use weir_client::compression::Compression;
use weir_client::primitives::{Input, put_varint, put_zigzag};

/// The most offsets that Weir lets one batch span.
pub const WIDEST: i64 = 1 << 30;
/// In place of a leader epoch, it tells Weir that a batch is a link's.
const LINKS_EPOCH: i32 = -119;
pub const NO_TIME: i64 = -1;

/// Where each field of the header starts.
mod at {
    pub const LENGTH: usize = 8;
    pub const LEADER_EPOCH: usize = 12;
    pub const MAGIC: usize = 16;
    pub const CRC: usize = 17;
    pub const ATTRIBUTES: usize = 21;
    pub const LAST_OFFSET_DELTA: usize = 23;
    pub const BASE_TIMESTAMP: usize = 27;
    pub const MAX_TIMESTAMP: usize = 35;
    pub const PRODUCER_ID: usize = 43;
    pub const RECORD_COUNT: usize = 57;
    pub const RECORDS: usize = 61;
}

const CODEC: u16 = 0b111;
const LOG_APPEND_TIME: u16 = 1 << 3;
const TRANSACTIONAL: u16 = 1 << 4;
const CONTROL: u16 = 1 << 5;
/// The base timestamp is then the cleaner's, and no record's.
const DELETE_HORIZON: u16 = 1 << 6;

/// One whole batch, whose checksum holds.
#[derive(Clone, Copy)]
pub struct Batch<'a>(&'a [u8]);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: i64,
    pub time: i64,
    /// Its key, value and headers, as they are encoded.
    pub body: Bytes,
}

impl Record {
    pub fn key(&self) -> Option<&[u8]> {
        Input(&self.body).sized()
    }

    pub fn is_a_tombstone(&self) -> bool {
        let mut body = Input(&self.body);
        body.sized().is_some() && body.zigzag() == Some(-1)
    }
}

/// The whole batches of a fetch, which may end with a part of one.
pub fn batches(mut bytes: &[u8]) -> impl Iterator<Item = Result<Batch<'_>>> {
    std::iter::from_fn(move || {
        let mut header = Input(bytes);
        let (offset, length) = (header.i64()?, header.i32()?);
        let whole = bytes.split_off(..at::LEADER_EPOCH + length.max(0) as usize)?;
        Some(Batch::check(whole).with_context(|| format!("the batch at offset {offset}")))
    })
}

impl<'a> Batch<'a> {
    fn check(bytes: &'a [u8]) -> Result<Self> {
        let is_old = matches!(bytes.get(at::MAGIC), Some(0 | 1));
        ensure!(!is_old, "it has the format of Kafka before 0.11, which Weir does not take");
        let batch = Self(bytes);
        let is_sound = bytes.len() >= at::RECORDS
            && batch.field(at::CRC)
                == crc_fast::crc32_iscsi(&bytes[at::ATTRIBUTES..]).to_be_bytes();
        ensure!(is_sound, "it does not match its checksum");
        Ok(batch)
    }

    pub fn offsets(self) -> Range<i64> {
        let (base, last) = (self.field(0), self.field(at::LAST_OFFSET_DELTA));
        let base = i64::from_be_bytes(base);
        base..base.saturating_add(i64::from(i32::from_be_bytes(last)) + 1)
    }

    pub fn leader_epoch(self) -> i32 {
        i32::from_be_bytes(self.field(at::LEADER_EPOCH))
    }

    pub fn max_timestamp(self) -> i64 {
        i64::from_be_bytes(self.field(at::MAX_TIMESTAMP))
    }

    pub fn is_control(self) -> bool {
        self.attributes() & CONTROL != 0
    }

    /// Not one that a Weir has put in the place of compacted records.
    pub fn is_a_true_marker(self) -> bool {
        self.is_control() && self.transactor() != Some(i64::MAX)
    }

    /// The producer, if the batch is a transaction's.
    pub fn transactor(self) -> Option<i64> {
        (self.attributes() & TRANSACTIONAL != 0)
            .then(|| i64::from_be_bytes(self.field(at::PRODUCER_ID)))
    }

    pub fn is_an_abort(self) -> Result<bool> {
        let says_so = |it: &Record| it.key().is_some_and(|key| key == [0; 4]);
        Ok(self.is_control() && self.records()?.first().is_some_and(says_so))
    }

    /// The batch for Weir, if it has a record at every offset and so needs no unpacking.
    pub fn as_it_is(self) -> Option<Bytes> {
        (self.is_dense() && self.attributes() & DELETE_HORIZON == 0).then(|| {
            let mut bytes = self.0.to_vec();
            put(&mut bytes, at::ATTRIBUTES, self.kept_attributes().to_be_bytes());
            finish(bytes)
        })
    }

    pub fn is_dense(self) -> bool {
        let Range { start, end } = self.offsets();
        i64::from(self.count()) == end - start
    }

    pub fn size(self) -> usize {
        self.0.len()
    }

    /// Some of its records, in a batch that begins at `base`.
    pub fn rewritten(self, base: i64, records: &[Record]) -> Result<Bytes> {
        write(self.kept_attributes(), base, records)
    }

    pub fn records(self) -> Result<Vec<Record>> {
        let (base, mut scratch) = (self.offsets().start, Vec::new());
        let unreadable = || format!("the records at offset {base} cannot be read");
        if self.count() == 0 {
            return Ok(Vec::new());
        }
        let plain = codec(self.attributes())?.unpack(&self.0[at::RECORDS..], &mut scratch);
        let plain = Bytes::copy_from_slice(plain.with_context(unreadable)?);
        let base_time = i64::from_be_bytes(self.field(at::BASE_TIMESTAMP));
        let append_time = (self.attributes() & LOG_APPEND_TIME != 0).then(|| self.max_timestamp());
        let (mut input, mut next) = (Input(&plain), base);
        let mut read = || {
            let mut record = Input(input.sized()?);
            record.bytes(1)?;
            let time = base_time.wrapping_add(record.zigzag()?);
            let offset = base.checked_add(record.zigzag()?)?;
            next = (next..self.offsets().end).contains(&offset).then(|| offset + 1)?;
            Some(Record {
                offset,
                time: append_time.unwrap_or(time),
                body: plain.slice_ref(record.0),
            })
        };
        (0..self.count()).map(|_| read()).collect::<Option<_>>().with_context(unreadable)
    }

    fn count(self) -> i32 {
        i32::from_be_bytes(self.field(at::RECORD_COUNT))
    }

    fn attributes(self) -> u16 {
        u16::from_be_bytes(self.field(at::ATTRIBUTES))
    }

    fn kept_attributes(self) -> u16 {
        self.attributes() & (CODEC | LOG_APPEND_TIME)
    }

    fn field<const N: usize>(self, at: usize) -> [u8; N] {
        self.0[at..at + N].try_into().expect("the slice has N bytes")
    }
}

/// A commit marker of no transaction, which takes a reader past offsets that have no record.
pub fn gap(offsets: Range<i64>, time: Option<i64>) -> Bytes {
    // A key of 4 bytes, which are a version and "commit"; a value of 6; and no headers.
    let body = Bytes::from_static(&[8, 0, 0, 0, 1, 12, 0, 0, 0, 0, 0, 0, 0]);
    let marker = Record { offset: offsets.end - 1, time: time.unwrap_or(NO_TIME), body };
    write(CONTROL, offsets.start, &[marker]).expect("it is not compressed")
}

fn write(attributes: u16, base: i64, records: &[Record]) -> Result<Bytes> {
    let (first, last) = (&records[0], &records[records.len() - 1]);
    let (mut plain, mut deltas) = (Vec::new(), Vec::new());
    for record in records {
        deltas.clear();
        deltas.push(0);
        let later_by = record.time.wrapping_sub(first.time);
        put_varint(&mut deltas, ((later_by << 1) ^ (later_by >> 63)).cast_unsigned());
        put_zigzag(&mut deltas, (record.offset - base).cast_unsigned());
        put_zigzag(&mut plain, (deltas.len() + record.body.len()) as u64);
        plain.extend_from_slice(&deltas);
        plain.extend_from_slice(&record.body);
    }
    let mut bytes = vec![0; at::RECORDS];
    codec(attributes)?.pack(&plain, &mut bytes)?;
    let length = (bytes.len() - at::LEADER_EPOCH) as u32;
    let newest = records.iter().map(|it| it.time).fold(first.time, i64::max);
    put(&mut bytes, 0, base.to_be_bytes());
    put(&mut bytes, at::LENGTH, length.to_be_bytes());
    put(&mut bytes, at::MAGIC, [2]);
    put(&mut bytes, at::ATTRIBUTES, attributes.to_be_bytes());
    put(&mut bytes, at::LAST_OFFSET_DELTA, i32::try_from(last.offset - base)?.to_be_bytes());
    put(&mut bytes, at::BASE_TIMESTAMP, first.time.to_be_bytes());
    put(&mut bytes, at::MAX_TIMESTAMP, newest.to_be_bytes());
    put(&mut bytes, at::RECORD_COUNT, (records.len() as u32).to_be_bytes());
    Ok(finish(bytes))
}

/// The source's producer ids could meet Weir's own, so the id, the epoch and the sequence all become -1.
fn finish(mut bytes: Vec<u8>) -> Bytes {
    put(&mut bytes, at::LEADER_EPOCH, LINKS_EPOCH.to_be_bytes());
    bytes[at::PRODUCER_ID..at::RECORD_COUNT].fill(0xff);
    let checksum = crc_fast::crc32_iscsi(&bytes[at::ATTRIBUTES..]);
    put(&mut bytes, at::CRC, checksum.to_be_bytes());
    bytes.into()
}

fn codec(attributes: u16) -> Result<Compression> {
    Compression::ALL.get(usize::from(attributes & CODEC)).copied().context("its codec is unknown")
}

fn put<const N: usize>(batch: &mut [u8], at: usize, field: [u8; N]) {
    batch[at..at + N].copy_from_slice(&field);
}

/// As a source would have it.
#[cfg(test)]
pub fn of_source(
    offsets: Range<i64>,
    records: &[Record],
    codec: Compression,
    (transactor, is_control): (Option<i64>, bool),
) -> Vec<u8> {
    let attributes =
        codec as u16 | transactor.map_or(0, |_| TRANSACTIONAL) | (u16::from(is_control) * CONTROL);
    let mut bytes = write(attributes, offsets.start, records).unwrap().to_vec();
    put(&mut bytes, at::LEADER_EPOCH, 0i32.to_be_bytes());
    put(
        &mut bytes,
        at::LAST_OFFSET_DELTA,
        ((offsets.end - offsets.start - 1) as i32).to_be_bytes(),
    );
    put(&mut bytes, at::PRODUCER_ID, transactor.unwrap_or(77).to_be_bytes());
    let checksum = crc_fast::crc32_iscsi(&bytes[at::ATTRIBUTES..]);
    put(&mut bytes, at::CRC, checksum.to_be_bytes());
    bytes
}
