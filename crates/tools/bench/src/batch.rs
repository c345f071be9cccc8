//! Kafka's record batch, format 2: written from stamps, and read back without allocating.

use std::io;

use crate::clock::Time;
use crate::compression::Compression;
use crate::data::KEY_BYTES;
use crate::primitives::{Input, put_frame, put_zigzag, zigzag_bytes};
use crate::record::{Payloads, Stamp};

pub const HEADER_BYTES: u32 = 61;
/// About what a record takes beyond its key and value.
pub const RECORD_OVERHEAD_BYTES: u32 = 9;

const MAGIC: u8 = 2;
const CODEC_MASK: i16 = 0b111;
const LOG_APPEND_TIME: i16 = 0b1000;

/// What lets a broker recognise a batch that it is sent twice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Idempotence {
    pub producer_id: i64,
    pub epoch: i16,
    pub sequence: i32,
}

pub struct Writer {
    payloads: Payloads,
    plain: Vec<u8>,
}

impl Writer {
    pub fn new(payloads: Payloads) -> Writer {
        Writer { payloads, plain: Vec::new() }
    }

    /// Appends a batch of records that differ from `like` only in when they were due.
    pub fn write(
        &mut self,
        out: &mut Vec<u8>,
        like: Stamp,
        dues: impl DoubleEndedIterator<Item = Time> + ExactSizeIterator + Clone,
        idempotence: Idempotence,
        compression: Compression,
    ) -> io::Result<()> {
        let count = dues.len() as i32;
        let first = dues.clone().next().unwrap_or_default().millis();
        let last = dues.clone().next_back().unwrap_or_default().millis();
        out.extend_from_slice(&0i64.to_be_bytes()); // The broker sets the base offset...
        put_frame(out, |out| {
            out.extend_from_slice(&(-1i32).to_be_bytes()); // ...and the leader's epoch.
            out.extend_from_slice(&[MAGIC, 0, 0, 0, 0]);
            let summed = out.len();
            out.extend_from_slice(&(compression as i16).to_be_bytes());
            out.extend_from_slice(&(count - 1).to_be_bytes());
            out.extend_from_slice(&first.to_be_bytes());
            out.extend_from_slice(&last.to_be_bytes());
            out.extend_from_slice(&idempotence.producer_id.to_be_bytes());
            out.extend_from_slice(&idempotence.epoch.to_be_bytes());
            out.extend_from_slice(&idempotence.sequence.to_be_bytes());
            out.extend_from_slice(&count.to_be_bytes());

            if compression == Compression::None {
                write_records(out, self.payloads, like, dues, first);
            } else {
                self.plain.clear();
                write_records(&mut self.plain, self.payloads, like, dues, first);
                compression.pack(&self.plain, out)?;
            }
            let crc = crc_fast::crc32_iscsi(&out[summed..]);
            out[summed - 4..summed].copy_from_slice(&crc.to_be_bytes());
            Ok(())
        })
    }
}

fn write_records(
    out: &mut Vec<u8>,
    payloads: Payloads,
    like: Stamp,
    dues: impl Iterator<Item = Time>,
    first_millis: i64,
) {
    for (index, due) in (0..).zip(dues) {
        let stamp = &Stamp { due, ..like };
        let delay = (stamp.due.millis() - first_millis) as u64;
        payloads.write_value(stamp, out, |out, value_bytes| {
            let (key_bytes, value_bytes) = (KEY_BYTES as u64, value_bytes as u64);
            let varints = [delay, index, key_bytes, value_bytes].map(zigzag_bytes);
            put_zigzag(out, 2 + varints.iter().sum::<u64>() + key_bytes + value_bytes);
            out.push(0); // No attributes.
            put_zigzag(out, delay);
            put_zigzag(out, index);
            put_zigzag(out, key_bytes);
            out.extend_from_slice(&stamp.key());
            put_zigzag(out, value_bytes);
        });
        out.push(0); // No headers.
    }
}

/// A batch whose checksum holds.
pub struct Batch<'a> {
    pub count: u32,
    /// `None` if the broker's time replaces the producer's.
    first_millis: Option<i64>,
    records: Input<'a>,
}

pub struct Record<'a> {
    /// Its place in the batch.
    pub index: i64,
    /// The producer's timestamp, if the topic keeps it.
    pub millis: Option<i64>,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// Takes the next batch's base offset and body. A fetch may end in part of one, which is left.
#[inline]
pub fn split<'a>(fetched: &mut Input<'a>) -> Option<(i64, &'a [u8])> {
    Some((fetched.i64()?, fetched.frame()?))
}

impl<'a> Batch<'a> {
    #[inline]
    pub fn open(body: &'a [u8], scratch: &'a mut Vec<u8>) -> Option<Batch<'a>> {
        let mut input = Input(body);
        let (_leader_epoch, magic, crc) = (input.i32()?, input.bytes(1)?, input.i32()?);
        if magic != [MAGIC] || crc as u32 != crc_fast::crc32_iscsi(input.0) {
            return None;
        }
        let (attributes, last_index, first_millis) = (input.i16()?, input.i32()?, input.i64()?);
        input.bytes(8 + 8 + 2 + 4)?; // The last timestamp, and the idempotence.
        let count = input.i32()?.try_into().ok()?;
        let compression = Compression::ALL.get((attributes & CODEC_MASK) as usize)?;
        (i64::from(last_index) + 1 == i64::from(count)).then_some(Batch {
            count,
            first_millis: (attributes & LOG_APPEND_TIME == 0).then_some(first_millis),
            records: Input(compression.unpack(input.0, scratch).ok()?),
        })
    }

    #[inline]
    pub fn next_record(&mut self) -> Option<Record<'a>> {
        let mut input = Input(self.records.sized()?);
        let (_attributes, delay, index) = (input.bytes(1)?, input.zigzag()?, input.zigzag()?);
        let (key, value) = (input.sized()?, input.sized()?);
        let millis = self.first_millis.map(|first| first.wrapping_add(delay));
        (input.0 == [0]).then_some(Record { index, millis, key, value })
    }
}
