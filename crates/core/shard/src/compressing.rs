//! Compresses the records of an entry, once, at its leader. The table behind them stays as it is.
//! Since cluster version 7 the compressed records may be several `frames`, end to end.
//!
//! ```text
//! tag | plain size | compressed size | compressed records | padding | table | size of the table
//! ```
//!
//! Invariant: records inflate to at most [`MOST_RATIO`] times the room that they take. Quotas and
//! reads of the log count stored bytes, so this is what bounds the records that stand behind them.

use weir_types::varint;

use crate::frames::WholeFrames;
use crate::packing::{
    BATCHES, Body, COMPRESSED_BATCHES, COMPRESSED_FINGERPRINTED, MOST_RATIO, Stored,
};

/// A smaller entry takes one block of the disk and one packet anyway.
const SMALLEST: usize = 1 << 10;
/// While records do not compress, one entry in this many is tried.
const LONGEST_REST: u32 = 64;

/// Remembers whether compressing has lately been worth it.
#[derive(Default)]
pub(crate) struct Compressor {
    /// How many entries were to be left alone after the last try. It doubles with each that fails.
    rest: u32,
    rest_left: u32,
}

impl Compressor {
    /// `plain` is an entry that a `Packer` made. `None` if it is to go to the log as it is.
    pub fn compress(&mut self, plain: &[u8], frames: &WholeFrames) -> Option<Vec<u8>> {
        let body = Body::parse(plain[0], &plain[1..]).map(|body| body.records);
        let Ok(Stored::Plain(records)) = body else { unreachable!("it was just packed") };
        if records.len() < SMALLEST {
            return None;
        }
        if self.rest_left > 0 {
            self.rest_left -= 1;
            return None;
        }
        let Some(compressed) = frames.compress(records) else {
            self.rest = (self.rest * 2).clamp(1, LONGEST_REST);
            self.rest_left = self.rest;
            return None;
        };
        self.rest = 0;

        let table = &plain[1 + records.len()..];
        let room = compressed.len().max(records.len().div_ceil(MOST_RATIO));
        let mut entry = Vec::with_capacity(1 + 2 * varint::LONGEST + room + table.len());
        entry.push(if plain[0] == BATCHES { COMPRESSED_BATCHES } else { COMPRESSED_FINGERPRINTED });
        varint::put(&mut entry, records.len() as u64);
        varint::put(&mut entry, compressed.len() as u64);
        entry.extend_from_slice(&compressed);
        entry.resize(entry.len() + room - compressed.len(), 0);
        entry.extend_from_slice(table);
        assert!(entry.len() < plain.len(), "the log's room was reckoned by the plain entry");
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use weir_types::format::Undecodable::Malformed;
    use weir_types::sample::noise;
    use weir_types::{Batch, BatchBuilder, PartitionId, Timestamp};

    use super::*;
    use crate::EntryRecords;
    use crate::packing::Packer;

    fn batches(value: impl Fn(u64) -> Vec<u8>) -> Vec<Batch> {
        let batch = |n| BatchBuilder::default().record(Timestamp(n as i64), &value(n)).build();
        (0..50).map(batch).collect()
    }

    fn scans() -> Vec<Batch> {
        batches(|n| format!(r#"{{"parcel":"QM{}GB","event":"SORTED"}}"#, n * 7919).into())
    }

    fn packed(batches: &[Batch]) -> Vec<u8> {
        let mut packer = Packer::new(0);
        batches.iter().for_each(|batch| packer.push(PartitionId::default(), batch));
        packer.finish()
    }

    #[test]
    fn a_compressed_entry_gives_back_the_batches_that_were_packed() {
        for sent in [scans(), batches(|_| vec![0; 9000])] {
            let plain = packed(&sent);
            let entry = Bytes::from(
                Compressor::default().compress(&plain, &WholeFrames::default()).unwrap(),
            );
            let body = Body::parse(entry[0], &entry[1..]).unwrap();
            assert_eq!(body.plain_size(), plain.len());

            let (mut rows, mut records) = (body.rows(), EntryRecords::in_data(&entry).unwrap());
            for batch in &sent {
                assert_eq!(records.next(&rows.next().unwrap().header), batch.strip());
            }
            assert!(rows.is_done());
        }
    }

    #[test]
    fn an_entry_is_inflated_only_for_a_batch_that_is_wanted() {
        let sent = scans();
        let sound =
            Compressor::default().compress(&packed(&sent), &WholeFrames::default()).unwrap();
        let mut spoiled = sound.clone();
        spoiled[10..100].fill(0xff);
        for (data, fifth) in [(sound, Ok(sent[4].strip())), (spoiled, Err(Malformed))] {
            let (position, kind) = (Default::default(), weir_log::EntryKind::Command);
            let entry = weir_log::Entry::new(position, kind, data.into());
            let mut rows = Body::parse(entry.data[0], &entry.data[1..]).unwrap().rows();
            let mut records = crate::LazyRecords::new(&entry, None);
            (0..4).for_each(|_| records.skip(&rows.next().unwrap().header));
            assert_eq!(records.next(&rows.next().unwrap().header), fifth);
        }
    }

    #[test]
    fn no_entry_inflates_beyond_the_ratio_whatever_it_holds_or_claims() {
        let plain = packed(&batches(|_| vec![0; 20_000]));
        let entry = Compressor::default().compress(&plain, &WholeFrames::default()).unwrap();
        assert!((plain.len() / MOST_RATIO..plain.len() / (MOST_RATIO - 1)).contains(&entry.len()));

        let unpadded = [&entry[..5000], &entry[entry.len() - 1000..]].concat();
        assert_eq!(EntryRecords::in_data(&unpadded.into()).err(), Some(Malformed));
    }

    #[test]
    fn records_that_do_not_compress_are_seldom_tried_and_a_change_is_soon_noticed() {
        let (random, scans) = (packed(&batches(|n| noise(n, 200))), packed(&scans()));
        let (mut compressor, mut tries) = (Compressor::default(), 0);
        for _ in 0..1000 {
            tries += u32::from(compressor.rest_left == 0);
            assert_eq!(compressor.compress(&random, &WholeFrames::default()), None);
        }
        assert!(tries < 25, "{tries}");

        let is_compressed = |_| compressor.compress(&scans, &WholeFrames::default()).is_some();
        let outcomes = Vec::from_iter((0..100).map(is_compressed));
        assert!(outcomes[LONGEST_REST as usize..].iter().all(|&it| it));
    }
}
