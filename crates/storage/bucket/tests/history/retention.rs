//! Where retention puts the log start.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_bucket::*;
use weir_index::*;
use weir_types::*;

use crate::world::*;

/// What a test knows of a record, by its offset.
struct Sent {
    time: Timestamp,
    /// Of all the batches before its own, and of those with its own.
    bytes: std::ops::Range<u64>,
}

/// Twelve extents of four batches of three records. Time goes back by up to `disorder` at a step.
async fn fill(world: &mut World, rng: &mut StdRng, disorder: i64) -> Vec<Sent> {
    let mut sent: Vec<Sent> = Vec::new();
    for _ in 0..12 {
        let mut chunks = Vec::new();
        for _ in 0..4 {
            let base = Offset(sent.len() as u64);
            let times = [0, 1, 2].map(|n| base.0 as i64 + n + rng.random_range(0..=disorder));
            let (times, value) = (times.map(Timestamp), vec![0; rng.random_range(0..100)]);
            let batch = times.iter().fold(BatchBuilder::default(), |b, &t| b.record(t, &value));
            let mut bytes = batch.build().bytes().to_vec();
            stamp(&mut bytes, base, LeaderEpoch(1));
            let before = sent.last().map_or(0, |last| last.bytes.end);
            sent.extend(
                times.map(|time| Sent { time, bytes: before..before + bytes.len() as u64 }),
            );
            let max_timestamp = times.into_iter().max().unwrap();
            chunks.push(Chunk {
                bytes: bytes.into(),
                base,
                end: base + 3,
                max_timestamp,
                arrival: None,
            });
        }
        seal(world, chunks).await;
    }
    sent
}

/// Seals one range, and folds the index as far as it will go.
async fn seal(world: &mut World, chunks: Vec<Chunk>) {
    let runs = vec![FinishedRun {
        partition: partition(1),
        retention_class: Default::default(),
        chunks,
        aborted: Vec::new(),
    }];
    let (range, attempt) = (world.next_range(SHARD), world.attempt());
    let seal = upload(&world.bucket, range, attempt, Layout::new(runs, None), Bytes::new()).await;
    world.record(seal.unwrap()).unwrap();
    while let Some(fold) = world.next_fold(SHARD).await {
        world.history.fold(fold).unwrap();
    }
}

#[tokio::test]
async fn the_start_is_the_first_batch_that_both_time_and_size_would_keep() {
    for seed in 0..40 {
        let (mut world, rng) = (World::new(seed), &mut StdRng::seed_from_u64(seed));
        let sent = fill(&mut world, rng, seed as i64 % 2 * 30).await;
        let all_bytes = sent.last().unwrap().bytes.end;
        for _ in 0..200 {
            let from = rng.random_range(0..=sent.len()) * rng.random_range(0..2);
            let since = rng.random_bool(0.7).then(|| Timestamp(rng.random_range(0..180)));
            let bytes = rng.random_bool(0.7).then(|| rng.random_range(0..all_bytes + 500));
            let is_kept = |record: &Sent| {
                since.is_none_or(|since| record.time >= since)
                    && bytes.is_none_or(|bytes| all_bytes - record.bytes.end < bytes)
            };
            let expected = (from..sent.len()).find(|&at| is_kept(&sent[at]));
            let kept_for = expected.unwrap_or(sent.len());
            let expected = Offset(from.max(kept_for - kept_for % 3) as u64);

            // A second look is needed only when the first has used up its extent.
            let (index, keep) = (Uncached(&world.bucket), Keep { since, bytes });
            let mut start = Offset(from as u64);
            for _ in 0..2 {
                let rough =
                    find_front(&world.history, &index, partition(1), start, keep).await.unwrap();
                let exact = rough.exact(&world.bucket).await.unwrap();
                assert!(start <= rough.start && rough.start <= exact.start);
                start = exact.start;
                if let Some(oldest) = exact.oldest {
                    assert_eq!(
                        (exact.kept_for.0 as usize, oldest),
                        (kept_for, sent[kept_for].time)
                    );
                    break;
                }
            }
            assert_eq!(start, expected, "seed {seed}, from {from}, {keep:?}");
        }
    }
}

#[tokio::test]
async fn a_record_with_no_timestamp_is_kept_for_as_long_as_one_of_the_time_that_it_arrived() {
    let arrived = Timestamp(5000);
    let sent = BatchBuilder::default().record(Timestamp(-1), b"scan").build();
    let batch = Batch::validate(sent.bytes().clone(), BatchRules::LAX, arrived).unwrap();
    let Header { max_timestamp, arrival, .. } = batch.strip().header;
    let (base, end) = (Offset(0), Offset(1));
    let chunk = Chunk { bytes: batch.bytes().clone(), base, end, max_timestamp, arrival };

    // Before cluster version 6 no arrival was stored, and the batch's header had that time.
    let mut dated = sent.bytes().to_vec();
    dated[35..43].copy_from_slice(&arrived.0.to_be_bytes());
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &dated[21..]) as u32;
    dated[17..21].copy_from_slice(&checksum.to_be_bytes());
    let older = Chunk { bytes: dated.into(), base, end, max_timestamp: arrived, arrival: None };

    for chunk in [chunk, older] {
        let mut world = World::new(0);
        seal(&mut world, vec![chunk]).await;
        for (since, start) in [(arrived, 0), (Timestamp(arrived.0 + 1), 1)] {
            let (index, keep) = (Uncached(&world.bucket), Keep { since: Some(since), bytes: None });
            let front =
                find_front(&world.history, &index, partition(1), Offset(0), keep).await.unwrap();
            assert_eq!(front.exact(&world.bucket).await.unwrap().start, Offset(start));
        }
    }
}

#[tokio::test]
async fn a_record_dated_before_2011_ages_from_its_arrival_under_a_folded_index() {
    let (old, arrived) = (ArrivalTime::COUNTS_BEFORE, Timestamp(1_800_000_000_000));
    let mut world = World::new(0);
    for base in (0..24).step_by(2).map(Offset) {
        let second = if base == Offset(4) { Timestamp(old.0 - 1) } else { old };
        let sent = BatchBuilder::default().record(old, b"a").record(second, b"b").build();
        let batch = Batch::validate(sent.bytes().clone(), BatchRules::LAX, arrived).unwrap();
        assert_eq!(batch.bytes(), sent.bytes());
        let (Header { max_timestamp, arrival, .. }, mut bytes) =
            (batch.strip().header, sent.bytes().to_vec());
        stamp(&mut bytes, base, LeaderEpoch(1));
        seal(
            &mut world,
            vec![Chunk { bytes: bytes.into(), base, end: base + 2, max_timestamp, arrival }],
        )
        .await;
    }
    for (since, start) in [(arrived, 4), (Timestamp(arrived.0 + 1), 24)] {
        let (index, keep) = (Uncached(&world.bucket), Keep { since: Some(since), bytes: None });
        let front =
            find_front(&world.history, &index, partition(1), Offset(0), keep).await.unwrap();
        assert_eq!(front.exact(&world.bucket).await.unwrap().start, Offset(start));
    }
}

#[tokio::test]
async fn an_extent_is_read_only_if_the_start_may_fall_inside_and_is_believed_only_if_sound() {
    let mut world = World::new(0);
    fill(&mut world, &mut StdRng::seed_from_u64(0), 0).await;
    let index = Uncached(&world.bucket);
    let front = |since| {
        let keep = Keep { since: Some(Timestamp(since)), bytes: None };
        find_front(&world.history, &index, partition(1), Offset(0), keep)
    };
    assert_eq!(front(12).await.unwrap().unread_bytes(), None);

    let (inside, edge) = (front(13).await.unwrap(), world.sealed[1]);
    assert_eq!((inside.start, inside.unread_bytes()), (Offset(12), Some(edge.bytes)));
    world.bucket.replace(&edge.object.to_string(), Some(vec![0; 10_000].into()));
    assert_eq!(inside.exact(&world.bucket).await, Err(ReadFailure::Corrupt(edge.object)));
}
