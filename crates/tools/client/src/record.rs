//! A record, and Kafka's batch of them in format 2.
//!
//! `kafka-protocol` has a codec for these, but it keeps one header of each name, ignores the
//! broker's time, and hides where an empty batch ends.

use std::collections::BTreeSet;
use std::io;

use crate::compression::Compression;
use crate::primitives::{Input, put_frame, put_varint};

const MAGIC: u8 = 2;
const CODEC: i16 = 0b111;
const LOG_APPEND_TIME: i16 = 1 << 3;
const TRANSACTIONAL: i16 = 1 << 4;
const CONTROL: i16 = 1 << 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// Milliseconds since 1970.
    pub timestamp: i64,
    pub key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
    pub headers: Vec<(String, Option<Vec<u8>>)>,
}

/// What lets a broker know a batch that it is sent twice.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sequence {
    pub producer: i64,
    pub epoch: i16,
    pub next: i32,
}

pub(crate) struct Batch {
    /// With their offsets.
    pub records: Vec<(i64, Record)>,
    pub base: i64,
    /// Where to go on. That may be far beyond the last record, as at a hole.
    pub end: i64,
    /// How many offsets it fills, also with a marker or aborted records.
    pub count: i64,
    producer: i64,
    is_transactional: bool,
    is_marker: bool,
}

impl Record {
    /// About what it takes in a batch, and no less.
    pub fn size(&self) -> usize {
        let size = |field: &Option<Vec<u8>>| 5 + field.as_ref().map_or(0, Vec::len);
        let headers = self.headers.iter().map(|(name, value)| 5 + name.len() + size(value));
        20 + size(&self.key) + size(&self.value) + headers.sum::<usize>()
    }
}

pub(crate) fn encode(
    records: &[&Record],
    sequence: Sequence,
    compression: Compression,
    is_transactional: bool,
) -> io::Result<Vec<u8>> {
    let first = records[0].timestamp;
    let newest = records.iter().map(|record| record.timestamp).fold(first, i64::max);
    let (mut plain, mut one) = (Vec::new(), Vec::new());
    for (index, record) in (0..).zip(records) {
        one.clear();
        one.push(0); // No attributes.
        put_signed(&mut one, record.timestamp.wrapping_sub(first));
        put_signed(&mut one, index);
        put_field(&mut one, record.key.as_deref());
        put_field(&mut one, record.value.as_deref());
        put_signed(&mut one, record.headers.len() as i64);
        for (name, value) in &record.headers {
            put_field(&mut one, Some(name.as_bytes()));
            put_field(&mut one, value.as_deref());
        }
        put_field(&mut plain, Some(&one));
    }
    let count = records.len() as i32;
    let mut summed = [
        &(compression as i16 | if is_transactional { TRANSACTIONAL } else { 0 }).to_be_bytes()[..],
        &(count - 1).to_be_bytes(),
        &first.to_be_bytes(),
        &newest.to_be_bytes(),
        &sequence.producer.to_be_bytes(),
        &sequence.epoch.to_be_bytes(),
        &sequence.next.to_be_bytes(),
        &count.to_be_bytes(),
    ]
    .concat();
    compression.pack(&plain, &mut summed)?;
    // The broker sets the base offset and the leader's epoch.
    let (mut batch, epoch) = (vec![0; 8], (-1i32).to_be_bytes());
    let crc = crc_fast::crc32_iscsi(&summed).to_be_bytes();
    put_frame(&mut batch, |out| out.extend([&epoch[..], &[MAGIC], &crc, &summed].concat()));
    Ok(batch)
}

/// `None` if one is damaged. A fetch may end in part of a batch, which is left out.
pub(crate) fn decode(fetched: &[u8]) -> Option<Vec<Batch>> {
    let mut input = Input(fetched);
    let whole = std::iter::from_fn(|| Some((input.i64()?, input.frame()?)));
    whole.map(|(base, body)| decode_batch(base, Input(body))).collect()
}

/// The records of these batches, with their offsets. `None` if a batch is damaged.
pub fn records_in(batches: &[u8]) -> Option<Vec<(i64, Record)>> {
    Some(decode(batches)?.into_iter().flat_map(|batch| batch.records).collect())
}

fn decode_batch(base: i64, mut input: Input) -> Option<Batch> {
    let (_epoch, magic, crc) = (input.i32()?, input.bytes(1)?, input.i32()? as u32);
    (magic == [MAGIC] && crc == crc_fast::crc32_iscsi(input.0)).then_some(())?;
    let (attributes, last) = (input.i16()?, input.i32()?);
    let (first, newest) = (input.i64()?, input.i64()?);
    let (producer, _sequence, count) = (input.i64()?, input.bytes(2 + 4)?, input.i32()?);
    let (compression, mut scratch) = (Compression::ALL.get((attributes & CODEC) as usize)?, vec![]);
    let mut plain = Input(compression.unpack(input.0, &mut scratch).ok()?);
    let mut next = || {
        let mut input = Input(plain.sized()?);
        let (_attributes, delay, index) = (input.bytes(1)?, input.zigzag()?, input.zigzag()?);
        let is_own_time = attributes & LOG_APPEND_TIME == 0;
        let timestamp = if is_own_time { first.wrapping_add(delay) } else { newest };
        let (key, value, count) = (field(&mut input)?, field(&mut input)?, input.zigzag()?);
        let header = |_| Some((String::from_utf8_lossy(input.sized()?).into(), field(&mut input)?));
        let headers = (0..count).map(header).collect::<Option<_>>()?;
        Some((base.checked_add(index)?, Record { timestamp, key, value, headers }))
    };
    let is_marker = attributes & CONTROL != 0;
    let records = (0..if is_marker { 0 } else { count }).map(|_| next()).collect::<Option<_>>()?;
    let (end, is_transactional) =
        (base.checked_add(i64::from(last) + 1)?, attributes & TRANSACTIONAL != 0);
    Some(Batch { records, base, end, count: count.into(), producer, is_transactional, is_marker })
}

/// Empties the batches of aborted transactions. Each of those is given by its first offset and its
/// producer, and lasts until that producer's next marker.
pub(crate) fn drop_aborted(batches: &mut [Batch], mut aborted: Vec<(i64, i64)>) {
    aborted.sort_unstable();
    let (mut upcoming, mut aborting) = (aborted.into_iter().peekable(), BTreeSet::new());
    for batch in batches {
        while let Some((_, producer)) = upcoming.next_if(|it| it.0 < batch.end) {
            aborting.insert(producer);
        }
        if batch.is_marker {
            aborting.remove(&batch.producer);
        } else if batch.is_transactional && aborting.contains(&batch.producer) {
            batch.records.clear();
        }
    }
}

fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_varint(out, ((value << 1) ^ (value >> 63)) as u64);
}

fn put_field(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    put_signed(out, bytes.map_or(-1, |bytes| bytes.len() as i64));
    out.extend_from_slice(bytes.unwrap_or_default());
}

/// The outer `None` is for bytes that run out, and the inner for a null.
fn field(input: &mut Input) -> Option<Option<Vec<u8>>> {
    match input.zigzag()?.try_into() {
        Ok(length) => Some(Some(input.bytes(length)?.to_vec())),
        Err(_) => Some(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abort_takes_no_plain_batch_of_its_producer() {
        let mut batches = [true, false].map(|is_transactional| {
            let (record, sequence) = (Record::default(), Sequence::default());
            let bytes = encode(&[&record], sequence, Compression::ALL[0], is_transactional);
            decode(&bytes.unwrap()).unwrap().remove(0)
        });
        let aborted = vec![(0, batches[0].producer)];
        drop_aborted(&mut batches, aborted);
        assert_eq!(batches.map(|it| it.records.len()), [0, 1]);
    }

    #[test]
    fn records_come_back_as_they_were_and_a_damaged_batch_never_does() {
        let headers = vec![("hop".into(), Some(b"1".to_vec())), ("hop".into(), None)];
        let records = [
            Record { timestamp: 9, key: Some(vec![]), value: None, headers },
            Record { timestamp: 2, value: Some(vec![0xff; 300]), ..Record::default() },
        ];
        for compression in Compression::ALL {
            let mut bytes =
                encode(&records.each_ref(), Sequence::default(), compression, false).unwrap();
            let and_a_part = [&bytes[..], &bytes[..40]].concat();
            let [batch] = &decode(&and_a_part).unwrap()[..] else { panic!("not one batch") };
            assert_eq!(batch.records, Vec::from_iter((0..).zip(records.clone())));
            assert_eq!(batch.end, 2);
            bytes[70] ^= 1;
            assert!(decode(&bytes).is_none());
        }
    }
}
