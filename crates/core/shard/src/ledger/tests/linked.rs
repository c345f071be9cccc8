use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_types::{Batch, MOST_LINKED_OFFSETS};

use super::*;
use crate::command::{self, Decoded};
use crate::packing::Packer;

const PARTITIONS: u32 = 4;

fn with_partitions() -> (Ledger, ShardAssignment) {
    let (start, floor, placement_epoch) = Default::default();
    let partitions = (0..PARTITIONS).map(|index| {
        let id = PartitionId::new(TopicId(0), index);
        PartitionAssignment { id, start, floor, placement_epoch }
    });
    let told =
        ShardAssignment { writable: true, partitions: partitions.collect(), ..assignment(1, &[0]) };
    let mut ledger = Ledger::default();
    ledger.adopt(told.clone());
    (ledger, told)
}

/// By way of an entry, as every replica gets it.
fn offer(ledger: &mut Ledger, id: PartitionId, batch: &Batch) -> AppendOutcome {
    let mut packer = Packer::with_fingerprints(0, false);
    packer.push(id, batch);
    let entry = packer.finish();
    let Ok(Decoded::Batches(body)) = command::decode(&entry) else { panic!("it holds a batch") };
    ledger.append_row(&body.rows().next().unwrap(), Guess::default())
}

#[test]
fn racing_links_append_each_offset_once_and_no_partition_outruns_a_disasters_hole() {
    for seed in 0..200 {
        let (mut dice, (mut ledger, mut told)) = (StdRng::seed_from_u64(seed), with_partitions());
        let (mut ends, mut sealed) = ([0; PARTITIONS as usize], [0; PARTITIONS as usize]);
        let mut cuts = VecDeque::new();
        for step in 1..300 {
            if dice.random_ratio(1, 12) {
                ledger.cut(LogIndex(step), Duration::ZERO);
                ledger = read_back(&ledger);
                cuts.push_back((LogIndex(step), ends));
            }
            if dice.random_ratio(1, 16) && !cuts.is_empty() {
                (told.sealed, sealed) = cuts.pop_front().unwrap();
                told.version = CatalogVersion(step + 1);
                ledger.adopt(told.clone());
            }
            let index = dice.random_range(0..PARTITIONS);
            let (id, end) = (PartitionId::new(TopicId(0), index), &mut ends[index as usize]);
            let at = (*end + dice.random_range(0..3u64)).saturating_sub(dice.random_range(0..3));
            let span = [1, 9, 1 << 20, MOST_LINKED_OFFSETS.into()][dice.random_range(0..4)];
            let batch = Batch::linked(Offset(at), &[Offset(at + span - 1)]).unwrap();
            match offer(&mut ledger, id, &batch) {
                AppendOutcome::Appended(appended, _) => {
                    assert_eq!((appended.base.0, at), (*end, *end), "seed {seed}");
                    *end += span;
                }
                AppendOutcome::Refused(Refusal::OutOfRange) => assert_ne!(at, *end),
                outcome => assert_eq!(outcome, AppendOutcome::Refused(Refusal::LogFull)),
            }
            assert_eq!(ledger.bounds(id).unwrap().end.0, *end);
            assert!(*end - sealed[index as usize] <= UNSEALED_OFFSET_LIMIT, "seed {seed}");
            assert!(ledger.allowance.covers(1 << 28, 0), "others may still write, seed {seed}");
        }
    }
}

#[test]
fn all_partitions_cross_a_wide_gap_within_one_range() {
    let (mut ledger, _) = with_partitions();
    for step in 0..3 {
        let at = Offset(step * u64::from(MOST_LINKED_OFFSETS));
        let gap = Batch::linked(at, &[at + u64::from(MOST_LINKED_OFFSETS - 1)]).unwrap();
        for index in 0..PARTITIONS {
            let outcome = offer(&mut ledger, PartitionId::new(TopicId(0), index), &gap);
            assert!(matches!(outcome, AppendOutcome::Appended(..)));
        }
    }
}
