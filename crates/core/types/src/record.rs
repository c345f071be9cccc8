//! The records inside a batch. Weir opens a batch only to validate it, to search it by time, and to trim it in a revival.

use std::borrow::Cow;
use std::ops::Range;

use crate::batch::{at, attribute, put, put_framing, renew_checksum};
use crate::reading::Reading;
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

impl<'a> BatchView<'a> {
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
        self.walk(Effort::FULL, Reading::Lenient, |delta, written, _| {
            let offset = self.base_offset() + delta.into();
            let timestamp = self.time_of_record(written);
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
        self.walk(Effort::FULL, Reading::Lenient, |delta, written, _| {
            let offset = self.base_offset() + delta.into();
            if offset >= from && written < ArrivalTime::COUNTS_BEFORE {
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
        self.walk(Effort::FULL, Reading::Lenient, |delta, written, _| {
            let (offset, timestamp) =
                (self.base_offset() + delta.into(), self.time_of_record(written));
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
        let records = self.walk(Effort::FULL, Reading::Lenient, |_, _, _| {}).ok()?;
        Some(Fingerprint::of(undated(&records)))
    }

    /// A batch of all but the first `count` records, which must leave some. `None` if they are malformed.
    pub fn without_first(self, count: u32) -> Option<Vec<u8>> {
        let mut times = Vec::new();
        let records =
            self.walk(Effort::FULL, Reading::Lenient, |_, time, _| times.push(time)).ok()?;
        let times = times.get(count as usize..)?;
        let (first, newest) = (*times.first()?, *times.iter().max()?);
        let mut plain = Vec::new();
        for ((delta, time), mut rest) in
            (0..).zip(times).zip(undated(&records).skip(count as usize))
        {
            let _old_delta = varint::take_signed(&mut rest)?;
            let mut record = vec![0];
            varint::put_signed(&mut record, time.0.wrapping_sub(first.0));
            varint::put_signed(&mut record, delta);
            varint::put_signed(&mut plain, (record.len() + rest.len()) as i64);
            plain.extend(record.iter().chain(rest));
        }
        let compression = Compression::ALL[usize::from(self.attributes() & attribute::COMPRESSION)];
        let mut batch = [&self.bytes()[..at::RECORDS], &compression.deflate(&plain).ok()?].concat();
        let (size, left) = (batch.len(), times.len() as u32);
        put_framing(&mut batch, size);
        put(&mut batch, at::BASE_OFFSET, (self.base_offset() + count.into()).0.to_be_bytes());
        put(&mut batch, at::LAST_OFFSET_DELTA, (left - 1).to_be_bytes());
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

    /// Shows `visit` each record's offset delta, its written timestamp and whether it has a key.
    /// Fails unless the batch holds exactly the well-formed, densely numbered records that its header counts.
    /// Returns the records, inflated.
    pub(crate) fn walk(
        self,
        effort: Effort,
        reading: Reading,
        mut visit: impl FnMut(u32, Timestamp, bool),
    ) -> Result<Cow<'a, [u8]>, BadBatch> {
        let codec = usize::from(self.attributes() & attribute::COMPRESSION);
        let compression = Compression::ALL.get(codec).ok_or(BadBatch::UnknownCompression)?;
        let records = compression.inflate(&self.bytes()[at::RECORDS..], effort, reading)?;
        let base_time = i64::from_be_bytes(self.field(at::BASE_TIMESTAMP));

        let mut fields = Fields(&records);
        for delta in 0..self.record_count() {
            let (time_delta, has_key) =
                fields.record(delta, reading).ok_or(BadBatch::LiesAboutRecords)?;
            visit(delta, Timestamp(base_time.wrapping_add(time_delta)), has_key);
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
    /// Reads a whole record, and returns its timestamp delta and whether it has a key.
    #[inline(always)]
    fn record(&mut self, offset_delta: u32, reading: Reading) -> Option<(i64, bool)> {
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
        if i64::from(record.int()?) != i64::from(offset_delta) {
            return None;
        }
        let key = record.nullable()?;
        let _value = record.nullable()?;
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
        record.0.is_empty().then_some((time_delta, key.is_some()))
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
