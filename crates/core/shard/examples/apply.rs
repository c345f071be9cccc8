//! Times the ledger: `cargo run --release -p weir-shard --example apply`.
//!
//! Each round gives every pair of producer and partition one batch, in a scattered order. On a broker,
//! records pass through the processor's caches between two entries. So several shards take turns here.

use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_catalog::{PartitionAssignment, ShardAssignment};
use weir_log::{Entry, EntryKind};
use weir_shard::{
    Admission, AppendOutcome, EntryFormat, ProposalQueue, Shard, ShardCommand, TableLimits,
};
use weir_types::*;

const PARTITIONS: u32 = 444;
const BATCHES_IN_AN_ENTRY: usize = 200;

fn main() {
    for (producers, shards) in [(3, 10), (3, 300), (300, 8), (3000, 1)] {
        let mut shards = Vec::from_iter((0..shards).map(|_| with_partitions()));
        let batches = producers * PARTITIONS * shards.len() as u32;
        let mut rounds = (0..).map(|first| round(producers, first));
        let mut per_batch = |shards: &mut [Shard]| {
            let (entries, began) = (rounds.next().expect("they never end"), Instant::now());
            entries.iter().for_each(|entry| shards.iter_mut().for_each(|it| apply(it, entry)));
            began.elapsed() / batches
        };
        let young = (0..5).map(|_| per_batch(&mut shards)).sum::<Duration>() / 5;
        let steady = (0..10).map(|_| per_batch(&mut shards)).min().expect("there are 10");
        let usual = checkpoint(&mut shards[0]);
        shards.iter_mut().for_each(|it| apply(it, &Bytes::new()));
        let first = per_batch(&mut shards);
        let later = (0..5).map(|_| per_batch(&mut shards)).min().expect("there are 5");
        println!("{} shards of {} pairs", shards.len(), producers * PARTITIONS);
        println!(
            "  {steady:?} a batch, {young:?} in the first five; under a new leader {first:?}, then {later:?}\n  {usual}"
        );
    }
}

fn checkpoint(shard: &mut Shard) -> String {
    let (mut size, mut encoding, mut decoding) = (0, Duration::MAX, Duration::MAX);
    for _ in 0..3 {
        apply(shard, &ShardCommand::Cut { age: Duration::ZERO, first_at: None }.encode());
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
    apply(&mut shard, &ShardCommand::Adopt(assignment).encode());
    shard
}

fn partition(index: u32) -> PartitionId {
    PartitionId::new(TopicId(0), index)
}

fn round(producers: u32, first: i32) -> Vec<Bytes> {
    let (shard, pairs) = (&with_partitions(), u64::from(producers * PARTITIONS));
    let entry = |pairs: &[u64]| {
        let mut queue = ProposalQueue::default();
        for &pair in pairs {
            let producer = ProducerId((1 << 40) + pair / u64::from(PARTITIONS));
            let batch = BatchBuilder::default().sequence(Sequence { producer, epoch: 0, first });
            let (to, batch) =
                (partition(pair as u32 % PARTITIONS), batch.record(Timestamp(1), b"").build());
            queue.push(Moment::START, to, batch, ()).expect("the proposal queue has room");
        }
        let most = TableLimits { rows: usize::MAX, earlier_weight: usize::MAX };
        let mut admission = Admission::new(shard, most, 0, Default::default());
        let (format, room) = (EntryFormat::PLAIN, |_| Some(1 << 30));
        let packed = queue.pack(Moment::START, 0.0, 1 << 30, format, Some(&mut admission), room);
        packed.expect("there are batches").data
    };
    let scattered = Vec::from_iter((0..pairs).map(|n| n * 104_729 % pairs));
    scattered.chunks(BATCHES_IN_AN_ENTRY).map(entry).collect()
}

fn apply(shard: &mut Shard, data: &Bytes) {
    let entry = Entry::new(Position::default(), EntryKind::Command, data.clone());
    let check = |_, _: &Header, outcome| assert!(matches!(outcome, AppendOutcome::Appended(..)));
    shard.follow(&entry, check).expect("the entry is well formed");
}
