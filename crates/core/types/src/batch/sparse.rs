//! Writes the records that compaction keeps into new batches, whose offsets may have gaps.
//!
//! A new batch begins and ends with a record, so a fetch at any offset within it gets one. It names no
//! producer and no transaction, since its records are committed and their sequence numbers have gaps.
//!
//! Invariants:
//! - A record keeps its offset, time, key, value, headers, codec and leader epoch.
//! - Records that were sent in one batch stay in one. A codec gains by what they have in common, so apart they
//!   could take many times the room.

use crate::batch::{at, attribute, put, renew_checksum};
use crate::varint::put_signed;
use crate::{BatchView, Compression, Header, LeaderEpoch, Offset, Record, Timestamp};

/// Batches are joined while their records take no more than this before compression.
const LARGEST_JOINED: usize = 64 << 10;
/// Retention takes a batch as a whole, so only those that would expire together are joined.
const MOST_MILLIS_APART: u64 = 10_000;

/// What is left of one batch, or of several that have been joined.
pub struct SparseBatch {
    attributes: u16,
    epoch: LeaderEpoch,
    /// The highest timestamp of the batch that the first record came from.
    source_time: Timestamp,
    /// The highest of the records' own times.
    newest: Timestamp,
    has_undated: bool,
    /// Each record's offset, its own time and the size of its body.
    records: Vec<(Offset, Timestamp, usize)>,
    bodies: Vec<u8>,
}

impl SparseBatch {
    /// As yet it has none of the records of `source`.
    pub fn of(source: BatchView) -> Self {
        Self {
            attributes: source.attributes() & (attribute::COMPRESSION | attribute::LOG_APPEND_TIME),
            epoch: source.leader_epoch(),
            source_time: source.max_timestamp(),
            newest: Timestamp::MIN,
            has_undated: false,
            records: Vec::new(),
            bodies: Vec::new(),
        }
    }

    /// Adds the next of its source's records that stays.
    pub fn push(&mut self, record: Record) {
        self.newest = self.newest.max(record.written_time);
        self.has_undated |= record.written_time == Timestamp::UNSET;
        self.records.push((record.offset, record.written_time, record.body.len()));
        self.bodies.extend_from_slice(record.body);
    }

    pub fn record_count(&self) -> u32 {
        self.records.len() as u32
    }

    /// Takes on all of the records of `next`, if they belong with its own, and says whether it has.
    #[must_use]
    pub fn join(&mut self, next: &Self) -> bool {
        let Some(&(base, base_time, _)) = self.records.first() else { return false };
        let can_be_written = |&(offset, time, _): &(Offset, Timestamp, usize)| {
            offset.0.checked_sub(base.0).is_some_and(|delta| delta < i32::MAX as u64)
                && time.0.checked_sub(base_time.0).is_some()
        };
        let belongs = (self.attributes, self.epoch) == (next.attributes, next.epoch)
            && self.shared_time() == next.shared_time()
            && self.bodies.len() + next.bodies.len() <= LARGEST_JOINED
            && self.source_time.0.abs_diff(next.source_time.0) <= MOST_MILLIS_APART
            && next.records.iter().all(can_be_written);
        if belongs {
            self.newest = self.newest.max(next.newest);
            self.records.extend_from_slice(&next.records);
            self.bodies.extend_from_slice(&next.bodies);
        }
        belongs
    }

    /// The batch. `None` if it has no record, or cannot be compressed.
    pub fn finish(self) -> Option<Vec<u8>> {
        let (&(base, base_time, _), &(last, ..)) = (self.records.first()?, self.records.last()?);
        let (max_timestamp, record_count) = (self.max_timestamp(), self.record_count());
        let codec = Compression::ALL.get(usize::from(self.attributes & attribute::COMPRESSION))?;
        let (mut plain, mut deltas, mut bodies) = (Vec::new(), Vec::new(), &self.bodies[..]);
        for (offset, time, size) in self.records {
            let no_attributes = 0;
            deltas.clear();
            deltas.push(no_attributes);
            put_signed(&mut deltas, time.0.wrapping_sub(base_time.0));
            put_signed(&mut deltas, offset.0.checked_sub(base.0)?.cast_signed());
            put_signed(&mut plain, (deltas.len() + size) as i64);
            plain.extend_from_slice(&deltas);
            plain.extend_from_slice(bodies.split_off(..size)?);
        }
        drop(self.bodies);
        let records = codec.deflate(&plain).ok()?;
        let header = Header {
            records_bytes: records.len() as u32,
            checksum: [0; _],
            attributes: self.attributes,
            record_count,
            gaps: ((last.0 - base.0 + 1) as u32).checked_sub(record_count)?,
            max_timestamp,
            time_spread: max_timestamp.0.wrapping_sub(base_time.0),
            producer: -1,
            producer_epoch: -1,
            base_sequence: -1,
            arrival: None,
            is_first_attempt: false,
        };
        let mut batch = [&header.stamped(base, self.epoch), &records[..]].concat();
        renew_checksum(&mut batch);
        Some(batch)
    }

    fn has_append_time(&self) -> bool {
        self.attributes & attribute::LOG_APPEND_TIME != 0
    }

    /// As in a trimmed batch, it is some record's own if any has one, since a search counts on finding that record.
    fn max_timestamp(&self) -> Timestamp {
        let is_dated = !self.has_append_time() && self.newest != Timestamp::UNSET;
        if is_dated { self.newest } else { self.source_time }
    }

    /// The time of those records that go by their batch's, if there are any.
    fn shared_time(&self) -> Option<Timestamp> {
        (self.has_append_time() || self.has_undated).then(|| self.max_timestamp())
    }
}

impl BatchView<'_> {
    /// The very same records, under a header that names no producer and no transaction.
    pub fn outside_its_transaction(self) -> Vec<u8> {
        let mut batch = self.bytes().to_vec();
        let attributes = self.attributes() & !attribute::TRANSACTIONAL;
        put(&mut batch, at::ATTRIBUTES, attributes.to_be_bytes());
        put(&mut batch, at::PRODUCER_ID, (-1i64).to_be_bytes());
        put(&mut batch, at::PRODUCER_EPOCH, (-1i16).to_be_bytes());
        put(&mut batch, at::BASE_SEQUENCE, (-1i32).to_be_bytes());
        renew_checksum(&mut batch);
        batch
    }
}
