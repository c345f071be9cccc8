//! The index at full size: 90 days of 300 MB/s, in 4,000 partitions on 10 shards.
//!
//! That is billions of extents, so its depth and its width are built apart, both by the real
//! `record` and `fold`, over seals that name no real data. To see the figures, run
//! `cargo test -p weir-bucket --release ninety_days -- --nocapture`.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use weir_index::*;
use weir_types::format::{decode, encode};
use weir_types::*;

use crate::*;

const RANGE_MILLIS: u64 = 8_900;
const NEWEST: ClusterVersion = ClusterVersion::NEWEST;
const RANGES: u64 = 90 * 86_400_000 / RANGE_MILLIS;
const ENTRIES_PER_RANGE: u64 = 50_000;
const RECORDS_PER_RANGE: u64 = 4_400;
const BYTES_PER_RANGE: u64 = 671_000;
const NOW: Generation = Generation(0);

fn partition(shard: ShardId, number: u32) -> PartitionId {
    PartitionId::new(TopicId(number), shard.0.into())
}

fn time_at(range: u64) -> Timestamp {
    Timestamp((1_800_000_000_000 + range * RANGE_MILLIS) as i64)
}

/// The shard's next `ranges` ranges as one, with two extents for each partition.
fn next_seal(history: &History, shard: ShardId, partitions: u32, ranges: u64) -> Seal {
    let from = history.recorded_end(shard);
    let to = from + ranges * ENTRIES_PER_RANGE;
    let range = RangeName {
        cluster: ClusterId(u64::MAX),
        generation: NOW,
        shard,
        incarnation: Incarnation(0),
        from,
        to,
    };
    let place = Place { position: 30_000_000, length: 335_000, checksum: u32::MAX };
    let key = |kind| ObjectKey::new(range, Attempt(u64::MAX - from.0), kind);
    let object = |kind| ObjectRef { key: key(kind), contents: place };
    let records = ranges * RECORDS_PER_RANGE / 2;
    let extents = (0..partitions * 2).map(|row| {
        let partition = partition(shard, row / 2);
        let base = history.sealed_end(partition) + u64::from(row % 2) * records;
        Extent {
            partition,
            base,
            end: base + records,
            first_timestamp: time_at(from.0 / ENTRIES_PER_RANGE),
            max_timestamp: time_at(to.0 / ENTRIES_PER_RANGE - 1),
            bytes: ranges * BYTES_PER_RANGE / 2,
            object: key(Kind::Data(row / 18)),
            place,
            arrival: None,
            aborts: None,
        }
    });
    let objects = (0..45).map(|number| object(Kind::Data(number))).collect();
    let table = Arc::new(Table::new(objects, extents.collect()).unwrap());
    Seal {
        base: None,
        retries_after: None,
        cut_at: None,
        range,
        last_term: Default::default(),
        log_digest: None,
        checkpoint: object(Kind::Checkpoint),
        table,
    }
}

/// Every range of the 90 days, for one partition. Others would only add pages that it never reads.
#[tokio::test]
async fn any_offset_or_time_is_three_index_reads_away() {
    let (bucket, mut history, shard) = (MemoryBucket::new(0), History::default(), ShardId(0));
    for range in 1..=RANGES {
        history.record(next_seal(&history, shard, 1, 1), |_, end| Some(end)).unwrap();
        while range.is_multiple_of(FANOUT as u64)
            && let Some(fold) =
                fold(&bucket, &history, shard, FANOUT, NEWEST, NOW, Attempt(u64::MAX))
                    .await
                    .unwrap()
        {
            history.fold(fold).unwrap();
        }
    }
    let (index, partition) = (Uncached(&bucket), partition(shard, 0));
    let mut most = (0, 0);
    let mut seen = bucket.counts();
    let mut count_reads = || {
        let now = bucket.counts();
        most = (most.0.max(now.gets - seen.gets), most.1.max(now.get_bytes - seen.get_bytes));
        seen = now;
    };
    for range in (0..RANGES).step_by(997).chain([RANGES - 1]) {
        let base = Offset(range * RECORDS_PER_RANGE);
        assert_eq!(locate(&history, &index, partition, base + 7).await.unwrap()[0].base, base);
        count_reads();
        let found =
            find_time(&history, &index, partition, Offset(0), Since::Dated(time_at(range))).await;
        assert_eq!(found.unwrap().unwrap().base, base);
        count_reads();
        let keep = (RANGES - range) * BYTES_PER_RANGE;
        let found = start_for_size(&history, &index, partition, Offset(0), keep).await;
        assert_eq!(found, Ok(SizedStart { start: base, surplus: 0 }));
        count_reads();
    }
    let (roots, index_bytes) = (history.roots(shard).len(), bucket.stored_bytes());
    println!("{RANGES} ranges: {roots} roots, {index_bytes} bytes of index objects");
    println!("a lookup takes at most {} reads and {} bytes", most.0, most.1);
    assert_eq!(most.0, 3);
}

/// Every partition, with every level one root short of a fold, which is as large as it gets before
/// day 108. A root's size does not depend on what is under it, so each is folded from one seal.
#[tokio::test]
async fn the_catalog_holds_it_in_under_100_mb() {
    let mut history = History::default();
    for shard in (0..10).map(ShardId) {
        for (level, roots) in [(3, 3), (2, FANOUT - 1), (1, FANOUT - 1), (0, FANOUT - 1)] {
            for _ in 0..roots {
                let seal = next_seal(&history, shard, 400, (FANOUT as u64).pow(level));
                history.record(seal, |_, end| Some(end)).unwrap();
                for _ in 0..level {
                    let last = std::slice::from_ref(history.roots(shard).last().unwrap());
                    let (fold, _) = fold_roots(&history, last, NOW, Attempt(u64::MAX));
                    history.fold(fold).unwrap();
                }
            }
        }
        assert!(history.recorded_end(shard).0 > RANGES * ENTRIES_PER_RANGE);
    }
    let encoded = timed("encode", || encode(&history));
    let decoded: History = timed("decode", || decode(&encoded).unwrap());
    assert!(decoded == history);

    let roots = decoded.shards().flat_map(|shard| decoded.roots(shard));
    let root_bytes = |root: &Root| size_of::<Root>() + size_of::<Table>() + root.table.heap_bytes();
    let in_memory = roots.map(root_bytes).sum::<usize>() + 4_000 * size_of::<Holding>();
    println!("{} bytes encoded, {in_memory} in memory", encoded.len());
    assert!(encoded.len() < 100_000_000 && in_memory < 100_000_000);

    let _older = timed("clone", || history.clone());
    let seal = next_seal(&history, ShardId(3), 400, 1);
    timed("record", || history.record(seal, |_, end| Some(end)).unwrap());

    let bucket = MemoryBucket::new(0);
    let fold = fold(&bucket, &history, ShardId(3), FANOUT, NEWEST, NOW, Attempt(u64::MAX)).await;
    println!("an index object of level 1 takes {} bytes", bucket.stored_bytes());
    let _older = history.clone();
    timed("record a fold", || history.fold(fold.unwrap().unwrap()).unwrap());
}

/// An eighth of one of the audit's pieces, at full width.
#[tokio::test]
async fn an_audit_of_the_index_alone_finds_nearly_a_page_of_objects_with_each_listing() {
    let (bucket, mut history, shard) = (MemoryBucket::new(0), History::default(), ShardId(0));
    let mut filler = None;
    for _ in 0..8 * FANOUT {
        let mut seal = next_seal(&history, shard, 400, 1);
        let mut checkpoint = Draft::new(seal.checkpoint.key);
        let state = checkpoint.push(["state".into()]);
        let checkpoint = checkpoint.close(Parts::Checkpoint(state));
        store::store(&bucket, &checkpoint).await.unwrap();
        seal.checkpoint = checkpoint.object;
        for object in seal.objects() {
            let filler = filler.get_or_insert_with(|| Bytes::from(vec![0; object.size() as usize]));
            bucket.replace(&object.key.to_string(), Some(filler.clone()));
        }
        history.record(seal, |_, end| Some(end)).unwrap();
        if let Some(fold) =
            fold(&bucket, &history, shard, FANOUT, NEWEST, NOW, Attempt(0)).await.unwrap()
        {
            history.fold(fold).unwrap();
        }
    }
    history
        .fold(fold(&bucket, &history, shard, 8, NEWEST, NOW, Attempt(0)).await.unwrap().unwrap())
        .unwrap();

    let audit = Audit::new(Scope { share_read: 0.0, ..Scope::default() }, Checked::default(), 1);
    let starts = |_| Some(Offset(0));
    let work = async {
        audit.plan(&bucket, &history, &starts).await;
        audit.work(&bucket, &starts).await;
    };
    timed("audit", || work.now_or_never().expect("a bucket in memory answers at once"));
    let findings = audit.finish(&history, &starts, &|_, offset| offset);
    let (found, asked) = (findings.checked.counts, bucket.counts());
    println!("{found:?}\n{asked:?}");
    assert_eq!((findings.problems, found.records), (vec![], 8 * 64 * 400 * RECORDS_PER_RANGE));
    assert_eq!(asked.gets, 1 + 1 + 8);
    assert!(asked.lists <= found.objects / 900 + u64::from(SPREAD));
}

#[expect(clippy::disallowed_methods, reason = "it only prints how long things took")]
fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    println!("{what}: {:?}", started.elapsed());
    result
}
