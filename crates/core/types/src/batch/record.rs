//! The records inside a batch. Weir opens a batch only to validate it, to search it by time, to compact it, and to trim it in a revival.

use std::borrow::Cow;
use std::ops::Range;

use crate::batch::reading::Reading;
use crate::batch::{at, attribute, put, put_framing, renew_checksum};
use crate::{
    ArrivalTime, BadBatch, BatchView, Compression, Effort, Fingerprint, LeaderEpoch, Offset,
    Timestamp, varint,
};

/// The answer to a search by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordTime {
    pub offset: Offset,
    pub timestamp: Timestamp,
    /// That of its batch.
    pub epoch: LeaderEpoch,
}

/// One record of a stored batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub offset: Offset,
    /// As its producer wrote it. [`BatchView::time_of_record`] gives the one that counts.
    pub written_time: Timestamp,
    pub key: Option<&'a [u8]>,
    /// `None` in a tombstone.
    pub value: Option<&'a [u8]>,
    /// Its key, value and headers, as they are encoded.
    pub body: &'a [u8],
}

impl<'a> BatchView<'a> {
    /// Shows `visit` the records of a stored batch, in order. It may see some before a failure.
    #[inline]
    pub fn for_each_record(self, visit: impl FnMut(Record)) -> Result<(), BadBatch> {
        self.walk(Effort::FULL, Reading::Lenient, visit).map(drop)
    }

    /// The first record at or after offset `from` whose timestamp is at least `time`.
    ///
    /// One that has no timestamp is found only if the broker has dated its whole batch, as it did
    /// before cluster version 6. A search counts on finding what a header tells of.
    pub fn find_time(self, from: Offset, time: Timestamp) -> Option<RecordTime> {
        if self.max_timestamp() < time || self.end_offset() <= from {
            return None;
        }
        self.choose(|it, found| found.is_none() && it.offset >= from && it.timestamp >= time)
    }

    /// Likewise for retention, to which a record with no timestamp is as young as its batch.
    pub fn find_young(self, from: Offset, time: Timestamp) -> Option<RecordTime> {
        if self.max_timestamp() < time || self.end_offset() <= from {
            return None;
        }
        let mut found = None;
        self.for_each_record(|Record { offset, written_time, .. }| {
            let timestamp = self.time_of_record(written_time);
            if found.is_none() && offset >= from && timestamp >= time {
                found = Some(RecordTime { offset, timestamp, epoch: self.leader_epoch() });
            }
        })
        .ok()?;
        found
    }

    /// The first record at or after offset `from` that ages from its arrival.
    pub fn find_aging_from_arrival(self, from: Offset) -> Option<Offset> {
        if self.append_time().is_some() || self.end_offset() <= from {
            return None;
        }
        let mut found = None;
        self.for_each_record(|Record { offset, written_time, .. }| {
            if offset >= from && written_time < ArrivalTime::COUNTS_BEFORE {
                found.get_or_insert(offset);
            }
        })
        .ok()?;
        found
    }

    /// The first record among `offsets` that has their highest timestamp.
    pub fn newest_among(self, offsets: Range<Offset>) -> Option<RecordTime> {
        self.choose(|it, newest| {
            offsets.contains(&it.offset)
                && newest.is_none_or(|newest| it.timestamp > newest.timestamp)
        })
    }

    /// The last record that `replaces` the choice so far. If any has a timestamp, those without are left out.
    fn choose(
        self,
        replaces: impl Fn(RecordTime, Option<RecordTime>) -> bool,
    ) -> Option<RecordTime> {
        let (mut dated, mut undated, mut has_dates) = (None, None, false);
        self.for_each_record(|Record { offset, written_time: written, .. }| {
            let timestamp = self.time_of_record(written);
            let record = RecordTime { offset, timestamp, epoch: self.leader_epoch() };
            let is_dated = written > Timestamp::UNSET || self.append_time().is_some();
            has_dates |= is_dated;
            let choice = if is_dated { &mut dated } else { &mut undated };
            if timestamp != Timestamp::UNSET && replaces(record, *choice) {
                *choice = Some(record);
            }
        })
        .ok()?;
        if has_dates { dated } else { undated }
    }

    /// Of a stored batch: what [`Batch::fingerprint`](crate::Batch::fingerprint) gives for its retry.
    pub fn fingerprint(self) -> Option<Fingerprint> {
        let records = self.walk(Effort::FULL, Reading::Lenient, |_| {}).ok()?;
        Some(Fingerprint::of(undated(&records)))
    }

    /// The batch without its first `count` offsets, which must leave a record. `None` if it is malformed.
    pub fn without_first(self, count: u32) -> Option<Vec<u8>> {
        let (base, mut all) = (self.base_offset() + count.into(), Vec::new());
        let note = |it: Record| all.push((it.offset, it.written_time));
        let records = self.walk(Effort::FULL, Reading::Lenient, note).ok()?;
        let (gone, kept) = all.split_at(all.partition_point(|it| it.0 < base));
        let (first, newest) = (kept.first()?.1, kept.iter().map(|it| it.1).max()?);
        let mut plain = Vec::new();
        for ((offset, time), mut rest) in kept.iter().zip(undated(&records).skip(gone.len())) {
            let delta = (offset.0 - base.0).cast_signed();
            let _old_delta = varint::take_signed(&mut rest)?;
            let mut record = vec![0];
            varint::put_signed(&mut record, time.0.wrapping_sub(first.0));
            varint::put_signed(&mut record, delta);
            varint::put_signed(&mut plain, (record.len() + rest.len()) as i64);
            plain.extend(record.iter().chain(rest));
        }
        let compression = Compression::ALL[usize::from(self.attributes() & attribute::COMPRESSION)];
        let mut batch = [&self.bytes()[..at::RECORDS], &compression.deflate(&plain).ok()?].concat();
        let (size, left) = (batch.len(), kept.len() as u32);
        put_framing(&mut batch, size);
        put(&mut batch, at::BASE_OFFSET, base.0.to_be_bytes());
        put(
            &mut batch,
            at::LAST_OFFSET_DELTA,
            ((self.end_offset().0 - base.0 - 1) as u32).to_be_bytes(),
        );
        put(&mut batch, at::BASE_TIMESTAMP, first.0.to_be_bytes());
        put(&mut batch, at::MAX_TIMESTAMP, self.time_of_record(newest).0.to_be_bytes());
        put(&mut batch, at::RECORD_COUNT, left.to_be_bytes());
        if let Some(sequence) = self.sequence() {
            let first = sequence.first.wrapping_add_unsigned(count) & i32::MAX;
            put(&mut batch, at::BASE_SEQUENCE, first.to_be_bytes());
        }
        renew_checksum(&mut batch);
        Some(batch)
    }

    /// Shows `visit` each record, and returns them all, inflated. Fails unless the batch holds exactly the
    /// well-formed records that its header counts, at rising offsets up to its last. So they are dense if
    /// the header says that they are.
    pub(crate) fn walk(
        self,
        effort: Effort,
        reading: Reading,
        mut visit: impl FnMut(Record),
    ) -> Result<Cow<'a, [u8]>, BadBatch> {
        let codec = usize::from(self.attributes() & attribute::COMPRESSION);
        let compression = Compression::ALL.get(codec).ok_or(BadBatch::UnknownCompression)?;
        let records = compression.inflate(&self.bytes()[at::RECORDS..], effort, reading)?;
        let base_time = i64::from_be_bytes(self.field(at::BASE_TIMESTAMP));
        let last_delta = u32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA)).into();

        let (mut fields, mut next_delta) = (Fields(&records), 0);
        for _ in 0..self.record_count() {
            let in_order = |it: &Record| (next_delta..=last_delta).contains(&it.offset.0);
            let deltas =
                fields.record(reading).filter(in_order).ok_or(BadBatch::LiesAboutRecords)?;
            next_delta = deltas.offset.0 + 1;
            visit(Record {
                offset: Offset(self.base_offset().0.wrapping_add(deltas.offset.0)),
                written_time: Timestamp(base_time.wrapping_add(deltas.written_time.0)),
                ..deltas
            });
        }
        if fields.0.is_empty() { Ok(records) } else { Err(BadBatch::LiesAboutRecords) }
    }
}

/// What follows the timestamp in each of these well-formed records.
pub(crate) fn undated(inflated: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut fields = Fields(inflated);
    std::iter::from_fn(move || {
        let size = fields.int()?;
        let mut after_attributes = fields.take(size)?.get(1..)?;
        varint::take_signed(&mut after_attributes)?;
        Some(after_attributes)
    })
}

/// The bytes that are left to read. Every method gives `None` for malformed input.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    /// Reads a whole record. Its offset and time are counted from those of its batch.
    #[inline(always)]
    fn record(&mut self, reading: Reading) -> Option<Record<'a>> {
        let start = self.0;
        let size = self.int()?;
        // sarama fails on a size that takes more bytes than it needs. Only that can end in a zero.
        if reading == Reading::Strict && start[start.len() - self.0.len() - 1] == 0 {
            return None;
        }
        let mut record = Fields(self.take(size)?);
        let attributes = record.take(1)?[0];
        let before = record.0;
        let time_delta = varint::take_signed(&mut record.0)?;
        // Go's clients fail on bits beyond the 64th, and kafka-python reads the attributes as a varint.
        let overflows =
            before.len() - record.0.len() == varint::LONGEST && before[varint::LONGEST - 1] > 1;
        if reading == Reading::Strict && (overflows || attributes >= 0x80) {
            return None;
        }
        let offset = Offset(record.int()?.try_into().ok()?);
        let body = record.0;
        let key = record.nullable()?;
        let value = record.nullable()?;
        let headers = u32::try_from(record.int()?).ok()?;
        for _ in 0..headers {
            let name_size = record.int()?;
            let name = record.take(name_size)?;
            // Python's clients stop at a name that is not text.
            if reading == Reading::Strict && !name.is_ascii() && str::from_utf8(name).is_err() {
                return None;
            }
            let _value = record.nullable()?;
        }
        let written_time = Timestamp(time_delta);
        record.0.is_empty().then_some(Record { offset, written_time, key, value, body })
    }

    #[inline(always)]
    fn nullable(&mut self) -> Option<Option<&'a [u8]>> {
        match self.int()? {
            -1 => Some(None),
            size => self.take(size).map(Some),
        }
    }

    #[inline(always)]
    fn take(&mut self, size: i32) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(size).ok()?)
    }

    /// Java consumers throw on a 32-bit varint of more than five bytes, whatever its value.
    #[inline(always)]
    fn int(&mut self) -> Option<i32> {
        let before = self.0.len();
        let value = varint::take_signed(&mut self.0)?;
        value.try_into().ok().filter(|_| before - self.0.len() <= 5)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchBuilder, ProducerId, Sequence};

    #[test]
    fn a_trimmed_zstd_batch_states_its_size_and_keeps_what_distant_records_have_in_common() {
        let value = crate::sample::noise(1, 3 << 20);
        let add = |it: BatchBuilder, _| it.record(Timestamp(5), &value);
        let batch =
            (0..4).fold(BatchBuilder::default().compression(Compression::Zstd), add).build();
        let trimmed = batch.view().without_first(1).unwrap();
        let stated = zstd::zstd_safe::get_frame_content_size(&trimmed[at::RECORDS..]).unwrap();
        assert!(stated > Some(9 << 20) && trimmed.len() < 4 << 20, "{stated:?}, {}", trimmed.len());
    }

    #[test]
    fn a_trimmed_batch_is_the_one_that_its_last_records_would_have_made() {
        for compression in Compression::ALL {
            let batch = |first, times: &[i64]| {
                let sequence = Sequence { producer: ProducerId(7), epoch: 1, first };
                let empty = BatchBuilder::default().compression(compression).sequence(sequence);
                let add =
                    |it: BatchBuilder, &time: &i64| it.record(Timestamp(time), &time.to_be_bytes());
                times.iter().fold(empty.transactional(), add).build()
            };
            let trimmed =
                batch(i32::MAX, &[900, 9000, 500, 700, 600]).view().without_first(2).unwrap();
            assert_eq!(trimmed[at::LENGTH..], batch(1, &[500, 700, 600]).bytes()[at::LENGTH..]);
            assert_eq!(BatchView::first_of(&trimmed).unwrap().base_offset(), Offset(2));
        }
    }
}
