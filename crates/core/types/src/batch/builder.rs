//! Writes batches as a producer would, for markers, tests and the simulator.

use crate::batch::record::undated;
use crate::batch::{at, attribute, put, put_framing, renew_checksum};
use crate::varint::put_signed;
use crate::{Batch, Compression, Fingerprint, Flow, Sequence, Timestamp, UserKey};

#[derive(Clone, Debug, Default)]
pub struct BatchBuilder {
    compression: Compression,
    sequence: Option<Sequence>,
    attributes: u16,
    times: Vec<Timestamp>,
    records: Vec<u8>,
    /// The offsets so far that have no record.
    gaps: u32,
}

impl BatchBuilder {
    pub fn compression(self, compression: Compression) -> Self {
        Self { compression, ..self }
    }

    pub fn sequence(self, sequence: Sequence) -> Self {
        Self { sequence: Some(sequence), ..self }
    }

    pub fn transactional(self) -> Self {
        Self { attributes: attribute::TRANSACTIONAL, ..self }
    }

    /// Leaves so many offsets empty before the next record, as only a link may.
    pub fn gap(self, offsets: u32) -> Self {
        Self { gaps: self.gaps + offsets, ..self }
    }

    /// Adds a record with no key and no headers.
    pub fn record(self, time: Timestamp, value: &[u8]) -> Self {
        self.keyed_record(time, None, Some(value), &[])
    }

    pub fn keyed_record(
        mut self,
        time: Timestamp,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[(&str, &[u8])],
    ) -> Self {
        let put_nullable = |record: &mut Vec<u8>, field: Option<&[u8]>| {
            put_signed(record, field.map_or(-1, |it| it.len() as i64));
            record.extend(field.unwrap_or_default());
        };
        let time_delta = time.0 - self.times.first().unwrap_or(&time).0;
        let (no_attributes, offset_delta) = (0, self.times.len() as i64 + i64::from(self.gaps));
        let mut record = vec![no_attributes];
        put_signed(&mut record, time_delta);
        put_signed(&mut record, offset_delta);
        put_nullable(&mut record, key);
        put_nullable(&mut record, value);
        put_signed(&mut record, headers.len() as i64);
        for (name, value) in headers {
            put_nullable(&mut record, Some(name.as_bytes()));
            put_nullable(&mut record, Some(value));
        }

        put_signed(&mut self.records, record.len() as i64);
        self.records.extend(record);
        self.times.push(time);
        self
    }

    /// Panics if no record was added.
    pub fn build(self) -> Batch {
        let newest = self.times.iter().max().expect("a batch has at least one record");
        let count = self.times.len() as u32;
        let (producer, epoch, first) =
            self.sequence.map_or((-1, -1, -1), |s| (s.producer.0 as i64, s.epoch, s.first));

        let mut batch = vec![0; at::RECORDS];
        batch.extend(self.compression.deflate(&self.records).expect("writing to memory"));
        let size = batch.len();
        put_framing(&mut batch, size);
        put(&mut batch, at::ATTRIBUTES, (self.compression as u16 | self.attributes).to_be_bytes());
        put(&mut batch, at::LAST_OFFSET_DELTA, (count + self.gaps - 1).to_be_bytes());
        put(&mut batch, at::BASE_TIMESTAMP, self.times[0].0.to_be_bytes());
        put(&mut batch, at::MAX_TIMESTAMP, newest.0.to_be_bytes());
        put(&mut batch, at::PRODUCER_ID, producer.to_be_bytes());
        put(&mut batch, at::PRODUCER_EPOCH, epoch.to_be_bytes());
        put(&mut batch, at::BASE_SEQUENCE, first.to_be_bytes());
        put(&mut batch, at::RECORD_COUNT, count.to_be_bytes());
        renew_checksum(&mut batch);
        let fingerprint = self.sequence.map(|_| Fingerprint::of(undated(&self.records)));
        Batch {
            bytes: batch.into(),
            fingerprint,
            user: UserKey::default(),
            flow: Flow::LIGHT,
            arrival: None,
            is_first_attempt: false,
            is_linked: false,
            may_be_proxied: false,
            via: crate::Via::default(),
        }
    }
}
