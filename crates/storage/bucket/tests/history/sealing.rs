//! Uploading ranges, and what the history accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use weir_bucket::*;
use weir_index::*;
use weir_types::*;

use crate::world::*;

/// 256 KiB chunks that share one buffer. Upload does not look inside them.
fn large_run(topic: u32, chunks: u64) -> FinishedRun {
    let bytes = Bytes::from(vec![topic as u8; 256 << 10]);
    let chunk = |n| Chunk {
        bytes: bytes.clone(),
        base: Offset(n * 100),
        end: Offset(n * 100 + 100),
        max_timestamp: Timestamp(n as i64),
        arrival: None,
    };
    FinishedRun {
        partition: partition(topic),
        retention_class: Default::default(),
        chunks: (0..chunks).map(chunk).collect(),
        aborted: Vec::new(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_range_goes_up_in_one_wave_of_bounded_objects_and_extents() {
    let world = World::new(0);
    let latency = Duration::from_millis(200);
    world.bucket.set_faults(Faults { latency_p50: latency, ..Faults::default() });
    let runs = vec![large_run(2, 1000), large_run(1, 24)];
    let started = Instant::now();
    let seal = upload(
        &world.bucket,
        world.next_range(SHARD),
        Attempt(1),
        Layout::new(runs, None),
        Bytes::new(),
    )
    .await;
    assert!(started.elapsed() <= 2 * latency);

    let seal = seal.unwrap();
    assert_eq!(seal.objects().len(), 9);
    assert!(seal.objects().iter().all(|object| object.size() < 33 << 20));
    let extents: Vec<Extent> = seal.extents().collect();
    assert!(extents.iter().all(|extent| extent.bytes == 1 << 20));
    assert_eq!(extents.windows(2).filter(|pair| pair[0].adjoins(&pair[1])).count(), 256 - 9);
    History::default().record(seal, |_, end| Some(end)).unwrap();
}

async fn extents_of(world: &World, runs: Vec<FinishedRun>) -> Vec<Extent> {
    let seal = upload(
        &world.bucket,
        world.next_range(SHARD),
        Attempt(1),
        Layout::new(runs, None),
        Bytes::new(),
    )
    .await;
    seal.unwrap().extents().collect()
}

fn small_run(topic: u32, index: u32) -> FinishedRun {
    let partition = PartitionId::new(TopicId(topic), index);
    let chunks = vec![chunk(partition, Offset(0), 0)];
    FinishedRun {
        partition,
        retention_class: weir_index::RetentionClass {
            time: None,
            bytes: Some((topic % 2).into()),
            is_compacted: false,
        },
        chunks,
        aborted: Vec::new(),
    }
}

#[tokio::test]
async fn a_topics_small_partitions_come_in_one_get_and_a_large_one_lies_apart() {
    let world = World::new(0);
    let runs = vec![small_run(2, 2), large_run(2, 1), small_run(4, 0), small_run(2, 1)];
    let [large, first, second, other] = extents_of(&world, runs).await[..] else { panic!() };
    assert!(first.adjoins(&second));
    assert_eq!(BTreeSet::from([large.object, first.object, other.object]).len(), 3);

    let both = first.range().start..second.range().end;
    let fetched =
        read_once(&world.bucket, Default::default(), first.object, both.clone()).await.unwrap();
    for extent in [first, second] {
        let sent = chunk(extent.partition, Offset(0), 0).bytes;
        assert_eq!(extent.batches_in(&fetched, both.start), Ok(sent));
    }
}

#[tokio::test]
async fn beyond_the_64_largest_topics_share_objects_but_only_within_a_retention_class() {
    let world = World::new(0);
    let partitions = |topic| (0..if topic < 936 { 1 } else { 2 }).map(move |n| small_run(topic, n));
    let mut topics_in: BTreeMap<ObjectKey, BTreeSet<u32>> = BTreeMap::new();
    for extent in extents_of(&world, (0..1000).flat_map(partitions).collect()).await {
        topics_in.entry(extent.object).or_default().insert(extent.partition.topic.0);
    }
    let alone = (936..1000).map(|topic| BTreeSet::from([topic]));
    let classes = [0, 1].map(|first| (first..936).step_by(2).collect());
    assert_eq!(Vec::from_iter(topics_in.into_values()), Vec::from_iter(alone.chain(classes)));
}

#[tokio::test]
async fn a_range_is_recorded_once_and_only_where_history_ends() {
    let mut world = World::new(0);
    let first = world.upload(SHARD, &[(1, 0)]).await;
    let rival = world.upload(SHARD, &[(1, 0)]).await;
    world.record(first.clone()).unwrap();
    let second = world.upload(SHARD, &[]).await;

    let before = world.history.clone();
    assert_eq!(world.record(rival), Err(HistoryRejection::NotAtEnd { end: LogIndex(10) }));
    assert_eq!(world.record(first), Err(HistoryRejection::NotAtEnd { end: LogIndex(10) }));
    assert_eq!(world.history, before);
    let gap = History::default().record(second.clone(), |_, end| Some(end));
    assert_eq!(gap, Err(HistoryRejection::NotAtEnd { end: LogIndex(0) }));

    world.record(second).unwrap();
    let checkpoint = world.history.checkpoint(SHARD).unwrap();
    assert_eq!(download_checkpoint(&world.bucket, &checkpoint).await.unwrap(), "state at 20");
}

#[tokio::test]
async fn offsets_are_dense_but_for_a_declared_hole() {
    let mut world = World::new(0);
    world.fill(1, &[1]).await;
    let (scans, resumed) = (partition(1), Offset(1 << 32));
    let run = FinishedRun {
        partition: scans,
        retention_class: Default::default(),
        chunks: vec![chunk(scans, resumed, 0)],
        aborted: Vec::new(),
    };
    let range = world.next_range(SHARD);
    let seal = upload(&world.bucket, range, Attempt(9), Layout::new(vec![run], None), Bytes::new())
        .await
        .unwrap();
    let refusal =
        HistoryRejection::NotDense { partition: scans, expected: Offset(2), found: resumed };
    assert_eq!(world.record(seal.clone()), Err(refusal));

    let reusing = world.upload(SHARD, &[(1, 0)]).await;
    assert!(world.history.record(reusing, |_, _| Some(resumed)).is_err());
    world.history.record(seal, |_, _| Some(resumed)).unwrap();
    let fold = world.next_fold(SHARD).await.unwrap();
    world.history.fold(fold).unwrap();
    let found = locate(&world.history, &Uncached(&world.bucket), scans, Offset(77)).await.unwrap();
    assert_eq!(found[0].base, resumed);

    let gap = Problem::Gap { partition: scans, from: Offset(2), until: resumed };
    assert_eq!(world.audit().await.problems, [gap]);
    let past_hole = |_, offset| if offset == Offset(2) { resumed } else { offset };
    let starts = |_| Some(Offset(0));
    let audit = audit(&world.bucket, &world.history, &starts, &past_hole).await;
    assert_eq!((audit.checked.counts.records, audit.problems), (4, vec![]));
}

#[tokio::test]
async fn of_two_folds_of_the_same_roots_one_is_recorded_and_the_other_is_an_orphan() {
    let mut world = World::new(0);
    for time in 0..2 {
        let seal = world.upload(SHARD, &[(1, time)]).await;
        world.record(seal).unwrap();
    }
    let (first, second) = (world.next_fold(SHARD).await, world.next_fold(SHARD).await);
    let mut keys = world.keys();
    keys.retain(|key| key.kind == Kind::Index(1));
    keys.sort();
    assert_eq!(world.status(&keys[1]).await, Ok(ObjectStatus::Pending));

    world.history.fold(first.unwrap()).unwrap();
    assert_eq!(world.history.fold(second.unwrap()), Err(HistoryRejection::InputsChanged));
    assert_eq!(world.status(&keys[0]).await, Ok(ObjectStatus::Named));
    assert_eq!(world.status(&keys[1]).await, Ok(ObjectStatus::Orphan));
}

#[tokio::test]
async fn a_key_that_holds_something_else_fails_the_upload() {
    let world = World::new(0);
    let range = world.next_range(SHARD);
    let put = |state| {
        upload(
            &world.bucket,
            range,
            Attempt(1),
            Layout::new(vec![], None),
            Bytes::from_static(state),
        )
    };
    let seal = put(b"ours").await.unwrap();
    assert_eq!(put(b"ours").await, Ok(seal));
    assert_eq!(put(b"else").await, Err(BucketError::AlreadyExists));
}

#[tokio::test]
async fn an_index_of_six_levels_is_searched_audited_and_swept() {
    let (mut world, scans) = (World::new(1), partition(1));
    world.fill(64, &[1]).await;
    while let Some(pair) =
        world.history.roots(SHARD).windows(2).find(|it| it[0].name.level == it[1].name.level)
    {
        let (fold, closed) = fold_roots(&world.history, pair, NOW, Attempt(1));
        world.bucket.replace(&closed.object.key.to_string(), Some(closed.pieces.concat().into()));
        world.history.fold(fold).unwrap();
    }
    assert_eq!(world.history.roots(SHARD)[0].name.level, 6);
    for extent in world.live(scans) {
        let found = locate(&world.history, &Uncached(&world.bucket), scans, extent.base).await;
        assert_eq!(found.unwrap()[0], extent);
    }
    assert_eq!(world.audit().await.problems, []);
    world.deleted.insert(scans);
    world.sweep_all().await;
    assert!(world.keys().iter().all(|key| key.kind == Kind::Checkpoint));
}
