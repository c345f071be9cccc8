//! Packed extents, beside the plain ones that a cluster wrote before its upgrade.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use weir_bucket::MemoryBucket;
use weir_types::{Offset, PartitionId, Since};

use crate::sealed::{Sealed, partition, time_of};
use crate::stage::{MIB, SCANS, Stage, check, memory};

/// One plain range, and then five packed ones. These records shrink to a twentieth.
async fn upgraded(sizes: &[(PartitionId, u64)], memory_bytes: usize) -> Stage {
    let bucket = MemoryBucket::new(1);
    let mut sealed = Sealed::new(Arc::new(bucket.clone()), 3);
    for _ in 0..6 {
        sealed.seal(sizes, 0).await;
        sealed.packs = true;
    }
    Stage::over(bucket, sealed, memory(memory_bytes))
}

#[tokio::test(start_paused = true)]
async fn a_fetch_gets_the_same_bytes_and_its_limit_counts_those() {
    let stage = upgraded(&[(SCANS, 100_000)], 64 * MIB).await;
    for offset in (0..stage.history.sealed_end(SCANS).0).step_by(97) {
        let served = stage.read(1, SCANS, offset, 20_000).await.unwrap();
        check(SCANS, offset, &served);
        assert!(served.concat().len() <= 20_000);
    }
    assert!(stage.cold.stats().get_bytes < 200_000);
}

#[tokio::test(start_paused = true)]
async fn a_search_by_time_sees_to_the_end_of_a_packed_extent() {
    let stage = upgraded(&[(SCANS, 100_000)], 64 * MIB).await;
    let end = stage.history.sealed_end(SCANS);
    let time = time_of(Offset(end.0 - 1));
    let found = stage
        .cold
        .find_time(
            stage.history.clone(),
            Default::default(),
            SCANS,
            Offset(0)..end,
            Since::Dated(time),
        )
        .await;
    let first = (0..end.0).map(Offset).find(|&offset| time_of(offset) >= time);
    assert_eq!(found.unwrap().map(|found| found.offset), first);
}

#[tokio::test(start_paused = true)]
async fn what_is_inflated_counts_against_memory() {
    let sizes = Vec::from_iter((0..20).map(|index| (partition(1, index), 500_000)));
    let stage = upgraded(&sizes, 8 * MIB).await;
    let last_range = stage.history.sealed_end(SCANS).0 / 6 * 5;
    let mut held = Vec::new();
    for (consumer, &(partition, _)) in (0..).zip(&sizes) {
        let read = stage.read(consumer, partition, last_range, MIB);
        held.extend(tokio::time::timeout(Duration::from_secs(2), read).await.map(Result::unwrap));
    }
    let held_bytes: usize = held.iter().flatten().map(|bytes| bytes.len()).sum();
    assert!((4 * MIB..8 * MIB).contains(&held_bytes), "{held_bytes}");

    drop(held);
    let replays = (0..).zip(&sizes).map(|(id, &(partition, _))| stage.replay(id, partition, MIB));
    let mut replays = join_all(replays);
    while (&mut replays).now_or_never().is_none() {
        assert!(stage.cold.stats().memory_bytes <= 8 * MIB as u64);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
