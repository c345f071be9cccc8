//! Builds one shard's history in memory with tiny records, and counts what it costs to regroup it, and to purge a
//! topic before and after.
//!
//! usage: `regrouped_history RANGES TOPICS PARTITIONS_OF_EACH`

use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_bucket::{
    Bucket, BucketCounts, Found, IndexSource, MemoryBucket, SharedErasure, Uncached, audit, erase,
    find_unit, fold, make_objects, store, sweep, top_extents, upload,
};
use weir_index::{
    Attempt, Chunk, FANOUT, Filling, FinishedRun, History, Layout, Policy, RangeName,
};
use weir_types::{
    BatchBuilder, ClusterVersion, Generation, LeaderEpoch, LogIndex, Offset, PartitionId, ShardId,
    Timestamp, TopicId, stamp,
};

const SHARD: ShardId = ShardId(0);
const GENERATION: Generation = Generation(0);
/// As if each had 107 kB in a range, like one of 2,500 in 256 MiB.
const TOPICS_IN_AN_OBJECT: usize = 78;
/// Likewise, with the default memory.
const TOPICS_IN_A_SLICE: usize = 13;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments = std::env::args().skip(1).map(|it| it.parse::<u32>().ok());
    let Some(&[ranges, topics, partitions]) = arguments.collect::<Option<Vec<_>>>().as_deref()
    else {
        return eprintln!("usage: regrouped_history RANGES TOPICS PARTITIONS_OF_EACH");
    };
    let (bucket, mut history) = (MemoryBucket::new(0), History::default());
    for number in 0..ranges.into() {
        seal(&bucket, &mut history, number, topics, partitions).await;
    }
    let levels = Vec::from_iter(history.roots(SHARD).iter().map(|it| it.name.level));
    let levels = Vec::from_iter(levels.chunk_by(u8::eq).map(|it| (it[0], it.len())));
    println!("roots by level: {levels:?}");

    let [first, second] = [topics / 3, topics / 2].map(TopicId);
    purge(&bucket, &mut history, &[first], partitions, "as sealed").await;
    regroup(&bucket, &mut history).await;
    purge(&bucket, &mut history, &[first, second], partitions, "regrouped").await;

    let starts = |it: PartitionId| (![first, second].contains(&it.topic)).then_some(Offset(0));
    let findings = audit(&bucket, &history, &starts, &|_, offset| offset).await;
    let records = u64::from(ranges) * u64::from((topics - 2) * partitions);
    assert_eq!((findings.problems.len(), findings.checked.counts.records), (0, records));
    println!("all {records} other records are sound");
}

async fn seal(
    bucket: &MemoryBucket,
    history: &mut History,
    number: u64,
    topics: u32,
    partitions: u32,
) {
    let (base, max_timestamp) =
        (Offset(number), Timestamp(1_800_000_000_000 + 2400 * number as i64));
    let batch = BatchBuilder::default().keyed_record(max_timestamp, None, Some(&[0; 30]), &[]);
    let mut bytes = batch.build().bytes().to_vec();
    stamp(&mut bytes, base, LeaderEpoch(1));
    let chunk = Chunk { bytes: bytes.into(), base, end: base + 1, max_timestamp, arrival: None };
    let run = |at| FinishedRun {
        partition: PartitionId::new(TopicId(at / partitions), at % partitions),
        retention_class: Default::default(),
        chunks: vec![chunk.clone()],
        aborted: Vec::new(),
    };
    let runs = Vec::from_iter((0..topics * partitions).map(run));
    let quickly = Some(Filling { age: Duration::ZERO, interval: Duration::MAX });
    let sharing = runs.chunks(TOPICS_IN_AN_OBJECT * partitions as usize);
    let objects = sharing.flat_map(|it| Layout::shared(it.to_vec(), quickly).objects).collect();

    let (cluster, incarnation) = Default::default();
    let (from, to) = (LogIndex(number), LogIndex(number + 1));
    let range = RangeName { cluster, generation: GENERATION, shard: SHARD, incarnation, from, to };
    let attempt = Attempt(number);
    let seal = upload(bucket, range, attempt, Layout { objects }, Bytes::new()).await.unwrap();
    history.checkpoint(SHARD).inspect(|it| bucket.replace(&it.key.to_string(), None));
    history.record(seal, |_, end| Some(end)).unwrap();
    let version = ClusterVersion::NEWEST;
    while let Some(due) =
        fold(bucket, history, SHARD, FANOUT, version, GENERATION, attempt).await.unwrap()
    {
        history.fold(due).unwrap();
    }
}

async fn regroup(bucket: &MemoryBucket, history: &mut History) {
    let (lasts, class) = (&|_: &_| true, &|_| Default::default());
    let policy = Policy {
        least_topics: 2,
        object_bytes: 16 << 20,
        most_index_bytes: u64::MAX,
        lasts,
        class,
    };
    let (before, began, mut steps, mut index_bytes) = (bucket.counts(), Instant::now(), 0, 0);
    while let Some(Found { mut step, unit: Some(unit), .. }) =
        find_unit(bucket, (history, GENERATION), SHARD, LogIndex(0), &policy).await.unwrap()
    {
        for slice in unit.plan.objects.chunks(TOPICS_IN_A_SLICE) {
            for closed in make_objects(bucket, &Vec::from_iter(slice)).await.unwrap().0 {
                store(bucket, &closed).await.unwrap();
            }
        }
        steps += 1;
        let index = unit.revise_index(bucket, history, &mut step, steps).await.unwrap();
        index_bytes += index.iter().map(|it| it.size()).sum::<u64>();
        history.erase(step).unwrap();
    }
    let BucketCounts { gets, puts, .. } = bucket.counts();
    println!(
        "{steps} steps, each of {} GETs, {} PUTs, {} bytes of index and {:.1?} of a core",
        (gets - before.gets) / steps,
        (puts - before.puts) / steps,
        index_bytes / steps,
        began.elapsed() / steps as u32,
    );
}

/// Sweeps and erases the last of these topics. The others have gone before.
async fn purge(
    bucket: &MemoryBucket,
    history: &mut History,
    gone: &[TopicId],
    partitions: u32,
    name: &str,
) {
    let own = (0..partitions).map(|it| PartitionId::new(gone[gone.len() - 1], it));
    let mut extents = Vec::from_iter(own.flat_map(|it| top_extents(history, it)));
    let [mut own_records, mut own_index] = [0.0; 2];
    while let Some(extent) = extents.pop() {
        if extent.is_pointer() {
            own_index += f64::from(extent.place.length);
            extents.extend(Uncached(bucket).page(&extent).await.unwrap().iter());
        } else {
            own_records += f64::from(extent.place.length);
        }
    }

    let starts = |it: PartitionId| (!gone.contains(&it.topic)).then_some(Offset(0));
    let before = bucket.counts();
    while let Some(found) = sweep(bucket, history, SHARD, &starts, LogIndex(0), 16).await.unwrap() {
        let keys = Vec::from_iter(found.doomed.concat().iter().map(ToString::to_string));
        bucket.delete(&keys).await.unwrap();
        history.forget(&found.swept);
    }
    let (swept, shared) = (bucket.counts(), SharedErasure::default());
    while !history.erasure(SHARD).pass.is_empty() {
        let random = (GENERATION, !u64::from(history.erasure(SHARD).steps));
        let erased = erase(bucket, &shared, history, SHARD, &starts, None, random).await;
        history.erase(erased.step).unwrap();
    }
    println!(
        "{name}: the sweep reads {:.2} times the topic's {own_index} bytes of index, in {} GETs, and erasure writes {:.1} bytes for each of its own",
        (swept.get_bytes - before.get_bytes) as f64 / own_index,
        swept.gets - before.gets,
        (bucket.counts().put_bytes - swept.put_bytes) as f64 / own_records,
    );
}
