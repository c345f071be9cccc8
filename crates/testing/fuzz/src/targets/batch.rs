//! A record batch in every codec: validated, and then searched.

use weir_types::*;

use crate::Target;
use crate::sealed::batch;

struct Batches;

pub fn start(_: u64) -> Box<dyn Target> {
    Box::new(Batches)
}

impl Target for Batches {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let mut seeds = Compression::ALL.map(|codec| batch(codec, 0).bytes().to_vec()).to_vec();
        let (header, block) = seeds[Compression::Snappy as usize].split_at(61);
        let java_frame = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";
        seeds.push([header, java_frame, &(block.len() as u32).to_be_bytes(), block].concat());
        let linked = Batch::linked(Offset(10), &[13, 14, 90].map(Offset)).expect("it is sound");
        seeds.push(linked.bytes().to_vec());
        seeds
    }

    fn feed(&mut self, seed: usize, mut input: Vec<u8>) -> bool {
        if input.len() >= 21 {
            let (length, checksum) = (input.len() as u32 - 12, crc32c(&input[21..]));
            input[8..12].copy_from_slice(&length.to_be_bytes());
            input[17..21].copy_from_slice(&checksum.to_be_bytes());
        }
        let append_time = input.len().is_multiple_of(3);
        let plain_within = if input.last().is_some_and(|it| it % 2 == 0) { 1 << 10 } else { 0 };
        let rules = match seed > Compression::ALL.len() {
            true => BatchRules::LINKED,
            false => {
                BatchRules { max_bytes: 1 << 20, append_time, plain_within, ..BatchRules::LAX }
            }
        };
        let Ok(batch) = Batch::validate(input.into(), rules, Timestamp(5)) else { return false };
        let mut stored = batch.bytes().to_vec();
        stamp(&mut stored, Offset(100), LeaderEpoch(1));
        let stored = BatchView::first_of(&stored).expect("a valid batch is whole");
        assert!(stored.checksum_holds());
        let newest = stored.max_timestamp();
        assert!(newest == Timestamp(-1) || stored.find_time(Offset(0), newest).is_some());
        stored.newest_among(Offset(101)..Offset(u64::MAX));
        true
    }
}
