//! A batch taken apart, for the log and the bucket: its header as plain numbers, and its records.
//!
//! Small batches are the common case, and their 61-byte headers are a fifth of all bytes. Most of
//! those bytes are zero or follow from the rest, so as varints a header takes about 18.
//!
//! Invariant: [`Stripped::write`] gives back the very bytes that were stripped, but for the stamp.

use bytes::BytesMut;

use crate::batch::{at, attribute, put, put_framing};
use crate::varint::{self, put_signed, take_signed};
use crate::{
    ArrivalTime, Batch, BatchView, Fingerprint, Flow, LeaderEpoch, Offset, ProducerId, Sequence,
    Timestamp, UserKey, stamp,
};

/// The size of a batch's header as Kafka has it.
pub const HEADER_BYTES: usize = at::RECORDS;
/// A bit above those of the attributes, where they are encoded: the time of arrival ends the header.
const HAS_ARRIVAL: u64 = 1 << u16::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripped<'a> {
    pub header: Header,
    pub records: &'a [u8],
}

/// The fields of a batch's header that do not follow from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub records_bytes: u32,
    pub checksum: [u8; 4],
    pub attributes: u16,
    pub record_count: u32,
    /// How many of its offsets have no record. It is not encoded here, since few batches have any.
    pub gaps: u32,
    pub max_timestamp: Timestamp,
    /// From the first record's timestamp to `max_timestamp`.
    pub time_spread: i64,
    /// Negative unless the producer is idempotent.
    pub producer: i64,
    pub producer_epoch: i16,
    pub base_sequence: i32,
    /// Only if some record ages from it. Kafka's header has no such field.
    pub arrival: Option<ArrivalTime>,
    /// See [`Batch::is_first_attempt`]. It is not encoded here, since only a log's entry keeps it.
    pub is_first_attempt: bool,
}

impl Header {
    /// The timestamp is counted from `near`, such as that of the batch before.
    #[inline]
    pub fn encode(&self, near: Timestamp, out: &mut Vec<u8>) {
        varint::put(out, self.records_bytes.into());
        out.extend_from_slice(&self.checksum);
        varint::put(out, u64::from(self.attributes) | self.arrival.map_or(0, |_| HAS_ARRIVAL));
        varint::put(out, self.record_count.into());
        put_signed(out, self.max_timestamp.0.wrapping_sub(near.0));
        put_signed(out, self.time_spread);
        put_signed(out, self.producer);
        put_signed(out, self.producer_epoch.into());
        put_signed(out, self.base_sequence.into());
        if let Some(arrival) = self.arrival {
            varint::put(out, arrival.0.get().into());
        }
    }

    #[inline(always)]
    pub fn decode(near: Timestamp, bytes: &mut &[u8]) -> Option<Self> {
        let records_bytes = varint::take(bytes)?.try_into().ok()?;
        let checksum = bytes.split_off(..4)?.try_into().ok()?;
        let attributes = varint::take(bytes)?;
        Some(Self {
            records_bytes,
            checksum,
            attributes: (attributes & !HAS_ARRIVAL).try_into().ok()?,
            record_count: varint::take(bytes)?.try_into().ok().filter(|&count| count > 0)?,
            gaps: 0,
            max_timestamp: Timestamp(near.0.wrapping_add(take_signed(bytes)?)),
            time_spread: take_signed(bytes)?,
            producer: take_signed(bytes)?,
            producer_epoch: take_signed(bytes)?.try_into().ok()?,
            base_sequence: take_signed(bytes)?.try_into().ok()?,
            arrival: match attributes & HAS_ARRIVAL {
                0 => None,
                _ => Some(ArrivalTime::from_seconds(varint::take(bytes)?.try_into().ok()?)?),
            },
            is_first_attempt: false,
        })
    }

    /// How many offsets the batch spans.
    #[inline]
    pub fn offsets(&self) -> u32 {
        self.record_count.wrapping_add(self.gaps)
    }

    /// The size of the whole batch, once it is put together again.
    #[inline]
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.records_bytes as usize
    }

    /// `None` unless the producer is idempotent.
    #[inline]
    pub fn sequence(&self) -> Option<Sequence> {
        let producer = ProducerId(self.producer.try_into().ok()?);
        Some(Sequence { producer, epoch: self.producer_epoch, first: self.base_sequence })
    }

    /// It is a transaction's: its records, or its marker.
    #[inline]
    pub fn is_transactional(&self) -> bool {
        self.attributes & attribute::TRANSACTIONAL != 0
    }

    #[inline]
    pub fn is_marker(&self) -> bool {
        self.attributes & attribute::CONTROL != 0
    }

    /// The time that the broker gave it, if its topic goes by the broker's clock.
    #[inline]
    pub fn append_time(&self) -> Option<Timestamp> {
        (self.attributes & attribute::LOG_APPEND_TIME != 0).then_some(self.max_timestamp)
    }

    /// The header as Kafka has it, stamped with the batch's place in a partition.
    #[inline]
    pub fn stamped(&self, base: Offset, epoch: LeaderEpoch) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let base_timestamp = self.max_timestamp.0.wrapping_sub(self.time_spread);
        stamp(&mut bytes, base, epoch);
        put_framing(&mut bytes, self.size());
        put(&mut bytes, at::CRC, self.checksum);
        put(&mut bytes, at::ATTRIBUTES, self.attributes.to_be_bytes());
        put(&mut bytes, at::LAST_OFFSET_DELTA, self.offsets().wrapping_sub(1).to_be_bytes());
        put(&mut bytes, at::BASE_TIMESTAMP, base_timestamp.to_be_bytes());
        put(&mut bytes, at::MAX_TIMESTAMP, self.max_timestamp.0.to_be_bytes());
        put(&mut bytes, at::PRODUCER_ID, self.producer.to_be_bytes());
        put(&mut bytes, at::PRODUCER_EPOCH, self.producer_epoch.to_be_bytes());
        put(&mut bytes, at::BASE_SEQUENCE, self.base_sequence.to_be_bytes());
        put(&mut bytes, at::RECORD_COUNT, self.record_count.to_be_bytes());
        bytes
    }
}

impl Batch {
    #[inline]
    pub fn strip(&self) -> Stripped<'_> {
        let mut stripped = self.view().strip();
        stripped.header.arrival = self.arrival;
        stripped
    }
}

impl<'a> BatchView<'a> {
    #[inline]
    pub fn strip(self) -> Stripped<'a> {
        let records = &self.bytes()[HEADER_BYTES..];
        let base_timestamp = i64::from_be_bytes(self.field(at::BASE_TIMESTAMP));
        let last_delta = u32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA));
        let header = Header {
            records_bytes: records.len() as u32,
            checksum: self.field(at::CRC),
            attributes: self.attributes(),
            record_count: self.record_count(),
            gaps: last_delta.wrapping_add(1).wrapping_sub(self.record_count()),
            max_timestamp: self.max_timestamp(),
            time_spread: self.max_timestamp().0.wrapping_sub(base_timestamp),
            producer: i64::from_be_bytes(self.field(at::PRODUCER_ID)),
            producer_epoch: i16::from_be_bytes(self.field(at::PRODUCER_EPOCH)),
            base_sequence: i32::from_be_bytes(self.field(at::BASE_SEQUENCE)),
            arrival: None,
            is_first_attempt: false,
        };
        Stripped { header, records }
    }
}

impl Stripped<'_> {
    /// Appends the whole batch, stamped with its place in a partition.
    #[inline]
    pub fn write(&self, out: &mut BytesMut, base: Offset, epoch: LeaderEpoch) {
        out.extend_from_slice(&self.header.stamped(base, epoch));
        out.extend_from_slice(self.records);
    }

    /// For a batch that another broker has validated. It takes the next bytes of `memory`, which must be empty.
    #[inline]
    pub fn to_batch(
        &self,
        memory: &mut BytesMut,
        fingerprint: Option<Fingerprint>,
        linked_at: Option<Offset>,
    ) -> Batch {
        self.write(memory, linked_at.unwrap_or_default(), LeaderEpoch(0));
        Batch {
            bytes: memory.split().freeze(),
            fingerprint,
            user: UserKey::default(),
            flow: Flow::LIGHT,
            arrival: self.header.arrival,
            is_first_attempt: self.header.is_first_attempt,
            is_linked: linked_at.is_some(),
            may_be_proxied: false,
            via: crate::Via::default(),
        }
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
            assert_eq!(batch.strip().header.sequence(), batch.view().sequence());
        }
    }
}
