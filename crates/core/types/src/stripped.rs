//! A batch taken apart, for the log: its header as plain numbers, and its records.
//!
//! Small batches are the common case, and their 61-byte headers are a fifth of all bytes. Most of
//! those bytes are zero or follow from the rest, so as varints a header takes about 18.
//!
//! Invariant: [`Stripped::write`] gives back the very bytes that were stripped, but for the stamp.

use bytes::BytesMut;

use crate::batch::{at, put, put_framing};
use crate::varint::{self, put_signed, take_signed};
use crate::{Batch, LeaderEpoch, Offset, ProducerId, Sequence, Timestamp, stamp};

#[derive(Clone, Copy, Debug)]
pub struct Stripped<'a> {
    pub header: Header,
    pub records: &'a [u8],
}

/// The fields of a batch's header that do not follow from the others.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    checksum: [u8; 4],
    attributes: u16,
    record_count: u32,
    pub max_timestamp: Timestamp,
    /// From the first record's timestamp to `max_timestamp`.
    time_spread: i64,
    producer: i64,
    epoch: i16,
    sequence: i32,
}

impl Header {
    /// The timestamp is counted from `near`, such as that of the batch before.
    #[inline]
    pub fn encode(&self, near: Timestamp, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.checksum);
        varint::put(out, self.attributes.into());
        varint::put(out, self.record_count.into());
        put_signed(out, self.max_timestamp.0.wrapping_sub(near.0));
        put_signed(out, self.time_spread);
        put_signed(out, self.producer);
        put_signed(out, self.epoch.into());
        put_signed(out, self.sequence.into());
    }

    #[inline]
    pub fn decode(near: Timestamp, bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            checksum: bytes.split_off(..4)?.try_into().ok()?,
            attributes: varint::take(bytes)?.try_into().ok()?,
            record_count: varint::take(bytes)?.try_into().ok().filter(|&count| count > 0)?,
            max_timestamp: Timestamp(near.0.wrapping_add(take_signed(bytes)?)),
            time_spread: take_signed(bytes)?,
            producer: take_signed(bytes)?,
            epoch: take_signed(bytes)?.try_into().ok()?,
            sequence: take_signed(bytes)?.try_into().ok()?,
        })
    }
}

impl Batch {
    #[inline]
    pub fn strip(&self) -> Stripped<'_> {
        let view = self.view();
        let base_timestamp = i64::from_be_bytes(view.field(at::BASE_TIMESTAMP));
        let header = Header {
            checksum: view.field(at::CRC),
            attributes: view.attributes(),
            record_count: view.record_count(),
            max_timestamp: view.max_timestamp(),
            time_spread: view.max_timestamp().0.wrapping_sub(base_timestamp),
            producer: i64::from_be_bytes(view.field(at::PRODUCER_ID)),
            epoch: i16::from_be_bytes(view.field(at::PRODUCER_EPOCH)),
            sequence: i32::from_be_bytes(view.field(at::BASE_SEQUENCE)),
        };
        Stripped { header, records: &self.0[at::RECORDS..] }
    }
}

impl Stripped<'_> {
    /// The size of the whole batch, once it is put together again.
    #[inline]
    pub fn size(&self) -> usize {
        at::RECORDS + self.records.len()
    }

    #[inline]
    pub fn record_count(&self) -> u32 {
        self.header.record_count
    }

    /// `None` unless the producer is idempotent.
    #[inline]
    pub fn sequence(&self) -> Option<Sequence> {
        let Header { producer, epoch, sequence, .. } = self.header;
        Some(Sequence { producer: ProducerId(producer.try_into().ok()?), epoch, first: sequence })
    }

    /// Appends the whole batch, stamped with its place in a partition.
    #[inline]
    pub fn write(&self, out: &mut BytesMut, base: Offset, epoch: LeaderEpoch) {
        let (header, mut bytes) = (self.header, [0; at::RECORDS]);
        let base_timestamp = header.max_timestamp.0.wrapping_sub(header.time_spread);
        stamp(&mut bytes, base, epoch);
        put_framing(&mut bytes, self.size());
        put(&mut bytes, at::CRC, header.checksum);
        put(&mut bytes, at::ATTRIBUTES, header.attributes.to_be_bytes());
        put(&mut bytes, at::LAST_OFFSET_DELTA, header.record_count.wrapping_sub(1).to_be_bytes());
        put(&mut bytes, at::BASE_TIMESTAMP, base_timestamp.to_be_bytes());
        put(&mut bytes, at::MAX_TIMESTAMP, header.max_timestamp.0.to_be_bytes());
        put(&mut bytes, at::PRODUCER_ID, header.producer.to_be_bytes());
        put(&mut bytes, at::PRODUCER_EPOCH, header.epoch.to_be_bytes());
        put(&mut bytes, at::BASE_SEQUENCE, header.sequence.to_be_bytes());
        put(&mut bytes, at::RECORD_COUNT, header.record_count.to_be_bytes());
        out.extend_from_slice(&bytes);
        out.extend_from_slice(self.records);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchBuilder, Compression};

    #[test]
    fn a_stripped_batch_is_written_back_as_it_was_sent() {
        let idempotent = Sequence { producer: ProducerId(1 << 50), epoch: 3, first: i32::MAX };
        let plain = BatchBuilder::default();
        for builder in [plain.clone(), plain.compression(Compression::Lz4).sequence(idempotent)] {
            let batch =
                builder.record(Timestamp(-1), b"a").record(Timestamp(1 << 60), b"b").build();
            let (mut written, mut stamped) = (BytesMut::new(), batch.bytes().to_vec());
            batch.strip().write(&mut written, Offset(9), LeaderEpoch(4));
            stamp(&mut stamped, Offset(9), LeaderEpoch(4));
            assert_eq!(written, stamped);
            assert_eq!(batch.strip().sequence(), batch.view().sequence());
        }
    }
}
