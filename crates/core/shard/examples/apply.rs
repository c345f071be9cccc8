//! Times the ledger: `cargo run --release -p weir-shard --example apply`.
//!
//! Each round gives every pair of producer and partition one batch, in a scattered order.

use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_catalog::{PartitionAssignment, ShardAssignment};
use weir_log::{Entry, EntryKind};
use weir_shard::{Admission, AppendOutcome, EntryFormat, ProposalQueue, Shard, ShardCommand};
use weir_types::*;

const PARTITIONS: u32 = 1300;

fn main() {
    for producers in [10, 300, 1000] {
        let mut shard = with_partitions();
        let mut rounds = (0..).map(|first| round(producers, first));
        let mut per_batch = |shard: &mut Shard| {
            let (entries, began) = (rounds.next().expect("they never end"), Instant::now());
            entries.into_iter().for_each(|entry| apply(shard, entry));
            began.elapsed() / (producers * PARTITIONS)
        };
        let steady = (0..30).map(|_| per_batch(&mut shard)).min().expect("there are 30");
        let usual = checkpoint(&mut shard);
        apply(&mut shard, Bytes::new());
        let first = per_batch(&mut shard);
        let later = (0..30).map(|_| per_batch(&mut shard)).min().expect("there are 30");
        println!("{:6} pairs: {steady:?} a batch; {usual}", producers * PARTITIONS);
        println!(
            "        under a new leader {first:?}, then {later:?}; {}",
            checkpoint(&mut shard)
        );
    }
}

fn checkpoint(shard: &mut Shard) -> String {
    let (mut size, mut encoding, mut decoding) = (0, Duration::MAX, Duration::MAX);
    for _ in 0..10 {
        apply(shard, ShardCommand::Cut { age: Duration::ZERO }.encode());
        let began = Instant::now();
        let bytes = shard.copy_ledger().encode();
        (size, encoding) = (bytes.len(), encoding.min(began.elapsed()));
        let began = Instant::now();
        let _restored = Shard::restore(LogIndex(0), bytes).expect("it was just encoded");
        decoding = decoding.min(began.elapsed());
    }
    format!("a checkpoint of {size} bytes takes {encoding:.1?} to encode, {decoding:.1?} to decode")
}

fn with_partitions() -> Shard {
    let (start, floor, placement_epoch) = Default::default();
    let told = |index| PartitionAssignment { id: partition(index), start, floor, placement_epoch };
    let (version, partitions) = (CatalogVersion(1), (0..PARTITIONS).map(told).collect());
    let assignment = ShardAssignment {
        version,
        writable: true,
        partitions,
        has_producer_table: true,
        ..ShardAssignment::default()
    };
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).expect("it is valid");
    apply(&mut shard, ShardCommand::Adopt(assignment).encode());
    shard
}

fn partition(index: u32) -> PartitionId {
    PartitionId::new(TopicId(0), index)
}

fn round(producers: u32, first: i32) -> Vec<Bytes> {
    let (mut queue, pairs) = (ProposalQueue::default(), u64::from(producers * PARTITIONS));
    for pair in (0..pairs).map(|n| n * 104_729 % pairs) {
        let sequence =
            Sequence { producer: ProducerId(pair / u64::from(PARTITIONS)), epoch: 0, first };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        let to = partition(pair as u32 % PARTITIONS);
        queue.push(Moment::START, to, batch, ()).expect("the proposal queue has room");
    }
    let shard = &with_partitions();
    let mut admission = Admission::new(shard, usize::MAX, 0, Default::default());
    std::iter::from_fn(|| {
        Some(
            queue
                .pack(
                    Moment::START,
                    0.0,
                    1 << 30,
                    EntryFormat::PLAIN,
                    Some(&mut admission),
                    |_| Some(1 << 30),
                )?
                .data,
        )
    })
    .collect()
}

fn apply(shard: &mut Shard, data: Bytes) {
    let entry = Entry { position: Position::default(), kind: EntryKind::Command, data };
    let check = |_, _: &Stripped, outcome| assert!(matches!(outcome, AppendOutcome::Appended(..)));
    shard.apply(&entry, check).expect("the entry is well formed");
}
