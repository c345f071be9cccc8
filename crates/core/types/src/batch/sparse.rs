//! Writes the records that compaction keeps into new batches, whose offsets may have gaps.
//!
//! A new batch begins and ends with a record, so a fetch at any offset within it gets one. It names no
//! producer and no transaction, since its records are committed and their sequence numbers have gaps.
//!
//! Invariant: a record keeps its offset, time, key, value, headers, codec and leader epoch.

use std::mem;

use crate::batch::{attribute, renew_checksum};
use crate::varint::put_signed;
use crate::{BatchView, Compression, Header, LeaderEpoch, Offset, Record, Timestamp};

/// Of a batch's records before compression, unless it has only one.
const LARGEST: usize = 64 << 10;
/// Retention takes a batch as a whole, so only those that would expire together are joined.
const MOST_MILLIS_APART: u64 = 10_000;

/// The batch that is being filled.
#[derive(Default)]
pub struct SparseBatch {
    head: Option<Head>,
    records: Vec<u8>,
    /// What precedes the key in the latest record. It is kept only for its memory.
    deltas: Vec<u8>,
}

struct Head {
    shared: Shared,
    base: Offset,
    base_time: Timestamp,
    /// The highest timestamp of the batch that the first record came from.
    source_time: Timestamp,
    last: Offset,
    max_timestamp: Timestamp,
    count: u32,
}

/// What a header says of all its records alike.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Shared {
    attributes: u16,
    epoch: LeaderEpoch,
    /// The time of records that go by their batch's.
    time: Option<Timestamp>,
}

impl SparseBatch {
    /// Adds a record of `source`. If it does not belong with those before it, returns their batch.
    #[must_use]
    pub fn push(&mut self, source: BatchView, record: Record) -> Option<Vec<u8>> {
        let time = source.time_of_record(record.written_time);
        let has_own_time =
            source.append_time().is_none() && record.written_time != Timestamp::UNSET;
        let shared = Shared {
            attributes: source.attributes() & (attribute::COMPRESSION | attribute::LOG_APPEND_TIME),
            epoch: source.leader_epoch(),
            time: (!has_own_time).then_some(time),
        };
        let belongs = self.head.as_ref().is_some_and(|head| {
            record.offset > head.last
                && head.shared == shared
                && self.records.len() + record.body.len() <= LARGEST
                && i32::try_from(record.offset.0 - head.base.0 + 1).is_ok()
                && record.written_time.0.checked_sub(head.base_time.0).is_some()
                && head.source_time.0.abs_diff(source.max_timestamp().0) <= MOST_MILLIS_APART
        });
        let finished = if belongs { None } else { self.take() };

        let head = self.head.get_or_insert(Head {
            shared,
            base: record.offset,
            base_time: record.written_time,
            source_time: source.max_timestamp(),
            last: record.offset,
            max_timestamp: time,
            count: 0,
        });
        (head.last, head.max_timestamp) = (record.offset, head.max_timestamp.max(time));
        head.count += 1;

        let no_attributes = 0;
        self.deltas.clear();
        self.deltas.push(no_attributes);
        put_signed(&mut self.deltas, record.written_time.0 - head.base_time.0);
        put_signed(&mut self.deltas, (record.offset.0 - head.base.0).cast_signed());
        put_signed(&mut self.records, (self.deltas.len() + record.body.len()) as i64);
        self.records.extend_from_slice(&self.deltas);
        self.records.extend_from_slice(record.body);
        finished
    }

    /// Ends the batch. `None` if it has no record.
    #[must_use]
    pub fn take(&mut self) -> Option<Vec<u8>> {
        let head = self.head.take()?;
        let codec = Compression::ALL[usize::from(head.shared.attributes & attribute::COMPRESSION)];
        let records = codec.deflate(&mem::take(&mut self.records)).expect("writing to memory");
        let header = Header {
            records_bytes: records.len() as u32,
            checksum: [0; _],
            attributes: head.shared.attributes,
            record_count: head.count,
            gaps: (head.last.0 - head.base.0 + 1) as u32 - head.count,
            max_timestamp: head.max_timestamp,
            time_spread: head.max_timestamp.0.wrapping_sub(head.base_time.0),
            producer: -1,
            producer_epoch: -1,
            base_sequence: -1,
            arrival: None,
            is_first_attempt: false,
        };
        let mut batch = [&header.stamped(head.base, head.shared.epoch), &records[..]].concat();
        renew_checksum(&mut batch);
        Some(batch)
    }
}
