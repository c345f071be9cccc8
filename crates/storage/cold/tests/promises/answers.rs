//! A consumer gets the sealed records or an error, and never anything else (P4, I9).

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use weir_bucket::{Faults, MemoryBucket};
use weir_cold::{ColdConfig, ColdError, ConsumerId, UserId};
use weir_index::ReadFailure;
use weir_types::{Demand, LeaderEpoch, Offset, RecordTime, Since, Span, Timestamp};

use crate::sealed::{Sealed, partition, time_of};
use crate::stage::*;

#[tokio::test(start_paused = true)]
async fn any_offset_gives_whole_batches_within_the_limit_and_at_least_one() {
    let stage = Stage::new(31, &[(SCANS, 5000)], ColdConfig::default()).await;
    let (mut rng, end) = (StdRng::seed_from_u64(1), stage.history.sealed_end(SCANS).0);
    let mut next = 0;
    for _ in 0..1000 {
        let offset = if next < end && rng.random() { next } else { rng.random_range(0..end) };
        let max_bytes = [0, 1000, 6000, 50_000][rng.random_range(0..4)];
        let served = stage.read(0, SCANS, offset, max_bytes).await.unwrap();
        next = check(SCANS, offset, &served);
        assert!(served.iter().map(Bytes::len).sum::<usize>() <= max_bytes || next <= offset + 2);
    }
    assert_eq!(stage.read(0, SCANS, end, MIB).await, Err(ColdError::NotSealed(SCANS, Offset(end))));
}

/// A fetch believes the span, and does not visit the batches.
#[tokio::test(start_paused = true)]
async fn each_piece_comes_with_the_span_that_a_walk_would_find() {
    let stage = Stage::new(31, &[(SCANS, 5000)], ColdConfig::default()).await;
    let (mut rng, end) = (StdRng::seed_from_u64(1), stage.history.sealed_end(SCANS).0);
    let consumer = ConsumerId { connection: 0, user: UserId::of("") };
    for _ in 0..300 {
        let demand = Demand { max_bytes: rng.random_range(0..20_000), fills: false };
        let offset = Offset(rng.random_range(0..end));
        let read = stage.cold.read_as(stage.history.clone(), consumer, SCANS, offset, demand);
        let records = read.await.unwrap();
        assert_eq!(records.spans.len(), records.pieces.len());
        for (span, piece) in records.spans.iter().zip(&records.pieces) {
            let walked = Span::of(piece, span.base).unwrap();
            assert!(span.describes(piece) && span.end == walked.end);
            assert!(span.largest_batch >= walked.largest_batch);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_extent_whose_offsets_do_not_follow_each_other_is_corrupt_though_its_checksum_holds() {
    let bucket = MemoryBucket::new(1);
    let mut sealed = Sealed::new(Arc::new(bucket.clone()), 3);
    sealed.misnumbers = true;
    sealed.seal(&[(SCANS, 3300)], 0).await;
    let read = Stage::over(bucket, sealed, ColdConfig::default()).read(0, SCANS, 0, MIB).await;
    assert!(matches!(read, Err(ColdError::Read(ReadFailure::Corrupt(_)))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_download_outlives_its_read_and_is_then_ready_at_the_first_poll_for_all() {
    let stage = Stage::new(27, &[(SCANS, 5000)], ColdConfig::default()).await;
    assert!(stage.read(0, SCANS, 100, MIB).now_or_never().is_none());
    sleep(Duration::from_secs(2)).await;
    for consumer in [0, 0, 1] {
        check(SCANS, 100, &stage.read(consumer, SCANS, 100, MIB).now_or_never().unwrap().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_flaky_bucket_costs_only_time_and_the_same_time_in_every_run() {
    let run = || async {
        let sizes: Vec<_> = (0..4).map(|index| (partition(1, index), 20_000)).collect();
        let stage = Stage::new(30, &sizes, memory(MIB)).await;
        let started = Instant::now();
        stage.bucket.set_faults(Faults { error_rate: 0.3, corrupt_get_rate: 0.3, ..slow() });
        let replays =
            (0..12).map(|n| stage.replay(n / 4, sizes[n as usize % 4].0, 7000 << (n / 4)));
        join_all(replays).await;
        (started.elapsed(), stage.cold.stats())
    };
    let first = run().await;
    assert!(first.1.retries > 0 && first.1.failed_reads > 0, "{first:?}");
    assert_eq!(first, run().await);
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_raises_the_alarm_and_is_never_skipped() {
    let stage = Stage::new(5, &[(SCANS, 3300)], ColdConfig::default()).await;
    let key = &stage.data_objects()[2];
    let object = stage.bucket.peek(key);
    stage.bucket.replace(key, None);
    let mut offset = 0;
    let error = loop {
        match stage.read(0, SCANS, offset, MIB).await {
            Ok(served) => offset = check(SCANS, offset, &served),
            Err(error) => break error,
        }
        assert_eq!(stage.cold.failures(), []);
    };
    assert!(matches!(error, ColdError::Read(ReadFailure::Missing(_))) && offset == 40);
    assert!(stage.cold.failures()[0].to_string().contains(key));

    stage.bucket.replace(key, object);
    check(SCANS, offset, &stage.read(0, SCANS, offset, MIB).await.unwrap());
    sleep(Duration::from_secs(61)).await;
    assert_eq!(stage.cold.failures(), []);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_extent_does_not_stop_its_neighbour_in_the_same_get() {
    let next_door = partition(1, 1);
    let stage = Stage::new(1, &[(SCANS, 3300), (next_door, 3300)], ColdConfig::default()).await;
    let key = &stage.data_objects()[0];
    let mut object = stage.bucket.peek(key).unwrap().to_vec();
    object[1000] ^= 1;
    stage.bucket.replace(key, Some(object.into()));
    let (damaged, sound) =
        join(stage.read(0, SCANS, 0, MIB), stage.read(0, next_door, 0, MIB)).await;
    assert!(matches!(damaged, Err(ColdError::Read(ReadFailure::Corrupt(_)))));
    check(next_door, 0, &sound.unwrap());
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_index_fails_the_read_until_the_bucket_is_back() {
    let stage = Stage::new(9, &[(SCANS, 3300)], ColdConfig::default()).await;
    stage.bucket.set_faults(Faults { down: true, ..slow() });
    assert!(matches!(stage.read(0, SCANS, 0, MIB).await, Err(ColdError::Read(_))));
    stage.bucket.set_faults(slow());
    check(SCANS, 0, &stage.read(0, SCANS, 0, MIB).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_read_inside_a_hole_continues_at_its_end() {
    let bucket = MemoryBucket::new(1);
    let mut sealed = Sealed::new(Arc::new(bucket.clone()), 3);
    sealed.seal(&[(SCANS, 3300)], 0).await;
    sealed.seal(&[(SCANS, 3300)], 1000).await;
    let stage = Stage::over(bucket, sealed, ColdConfig::default());
    check(SCANS, 1020, &stage.read(0, SCANS, 500, MIB).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn searches_by_time_agree_with_looking_at_every_record() {
    let Stage { cold, history, .. } = Stage::new(31, &[(SCANS, 1300)], ColdConfig::default()).await;
    let (mut rng, end) = (StdRng::seed_from_u64(2), history.sealed_end(SCANS).0);
    let user = UserId::default();
    for _ in 0..2000 {
        let (start, longest) = (rng.random_range(0..=end), [3, 30, end][rng.random_range(0..3)]);
        let stop = (start + rng.random_range(0..longest)).min(end);
        let (offsets, time) = (Offset(start)..Offset(stop), Timestamp(rng.random_range(0..1500)));
        let records = (start..stop).map(Offset).map(|offset| RecordTime {
            offset,
            timestamp: time_of(offset),
            epoch: LeaderEpoch(1),
        });
        let first = records.clone().find(|record| record.timestamp >= time);
        assert_eq!(
            cold.find_time(history.clone(), user, SCANS, offsets.clone(), Since::Dated(time)).await,
            Ok(first)
        );
        let newest = records.max_by_key(|record| (record.timestamp, Reverse(record.offset)));
        assert_eq!(cold.newest(history.clone(), user, SCANS, offsets).await, Ok(newest));
    }
    let (beyond, lag) = (Offset(0)..Offset(end + 1), Err(ColdError::NotSealed(SCANS, Offset(end))));
    assert_eq!(
        cold.find_time(history.clone(), user, SCANS, beyond.clone(), Since::Dated(Timestamp(9999)))
            .await,
        lag
    );
    assert_eq!(cold.newest(history, user, SCANS, beyond).await, lag);
}
