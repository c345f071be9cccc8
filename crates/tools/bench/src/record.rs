//! The bytes of a record, made from its stamp, so that neither side needs to keep them.
//!
//! Invariant: no two records of a run have the same stamp, and every byte after the stamp depends
//! on all of it and on the run. The key is the producer and the partition; the value opens with
//! the time at which the record was due to be sent. Those 16 bytes count as data like the rest.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::clock::Time;
use crate::data::{Data, EVENT_RECORD_BYTES, KEY_BYTES, STAMP_BYTES};
use crate::event::{Event, mix};
use crate::layout::{Partition, ProducerNo};

/// What fills the share of a value that is not random.
const REPEATED: u64 = u64::from_le_bytes(*b"parcel, ");

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp {
    pub producer: ProducerNo,
    pub partition: Partition,
    /// Rises strictly from each of a producer's records to the next.
    pub due: Time,
    /// Of key and value together. For an event, the mean.
    pub bytes: u32,
}

impl Stamp {
    pub fn key(&self) -> [u8; KEY_BYTES] {
        (u64::from(self.producer.0) << 32 | u64::from(self.partition.0)).to_be_bytes()
    }

    pub fn fingerprint(&self) -> u64 {
        mix(mix(self.due.0 ^ u64::from(self.bytes) << 40) ^ u64::from_be_bytes(self.key()))
    }
}

/// Writes and recognises the records of one run.
#[derive(Clone, Copy)]
pub struct Payloads {
    salt: u64,
    data: Data,
    random_share: f64,
}

impl Payloads {
    pub fn new(run_id: &str, data: Data, random_share: f64) -> Payloads {
        let salt = BuildHasherDefault::<DefaultHasher>::new().hash_one(run_id);
        Payloads { salt, data, random_share }
    }

    /// `introduce` is told the value's length, and writes what must come before it.
    #[inline]
    pub fn write_value(
        &self,
        stamp: &Stamp,
        out: &mut Vec<u8>,
        introduce: impl FnOnce(&mut Vec<u8>, usize),
    ) {
        let event = (self.data == Data::Events).then(|| self.event(stamp));
        let bytes =
            event.as_ref().map_or(stamp.bytes as usize - STAMP_BYTES, |it| it.bytes().len());
        introduce(out, STAMP_BYTES - KEY_BYTES + bytes);
        out.extend_from_slice(&stamp.due.0.to_be_bytes());
        if let Some(event) = &event {
            return out.extend_from_slice(event.bytes());
        }
        let start = out.len();
        out.resize(start + bytes.next_multiple_of(8), 0);
        let mut next = self.filler(stamp);
        out[start..].as_chunks_mut().0.iter_mut().for_each(|word| *word = next().to_le_bytes());
        out.truncate(start + bytes);
    }

    /// The record's stamp, if every byte is as this run would have written it.
    #[inline]
    pub fn recognise(&self, key: &[u8], value: &[u8]) -> Option<Stamp> {
        let key = u64::from_be_bytes(key.try_into().ok()?);
        let (due, filler) = value.split_first_chunk()?;
        let stamp = Stamp {
            producer: ProducerNo((key >> 32) as u32),
            partition: Partition(key as u32),
            due: Time(u64::from_be_bytes(*due)),
            bytes: (KEY_BYTES + value.len()) as u32,
        };
        if self.data == Data::Events {
            let stamp = Stamp { bytes: EVENT_RECORD_BYTES, ..stamp };
            return (self.event(&stamp).bytes() == filler).then_some(stamp);
        }
        let mut next = self.filler(&stamp);
        let (words, rest) = filler.as_chunks::<8>();
        let wrong = words.iter().fold(0, |wrong, word| wrong | u64::from_le_bytes(*word) ^ next());
        let mut last = rest.iter().zip(next().to_le_bytes());
        (wrong == 0 && last.all(|(&is, ought)| is == ought)).then_some(stamp)
    }

    fn event(&self, stamp: &Stamp) -> Event {
        Event::new(stamp.fingerprint() ^ self.salt, stamp.due.millis() as u64)
    }

    /// One multiplication for eight bytes: replay checks 3 GB of these a second.
    fn filler(&self, stamp: &Stamp) -> impl FnMut() -> u64 + use<> {
        let words = (stamp.bytes as usize - STAMP_BYTES).div_ceil(8);
        let random = (words as f64 * self.random_share) as u64;
        let (seed, mut word) = (stamp.fingerprint() ^ self.salt, 0u64);
        move || {
            word += 1;
            if word > random {
                return REPEATED;
            }
            mix(seed.wrapping_add(word.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
        }
    }
}
