//! A crowd of searches by time is answered, and leaves room for others.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Faults;
use weir_cold::{ColdConfig, UserId};
use weir_types::{Offset, PartitionId, Since};

use crate::sealed::{partition, time_of};
use crate::stage::*;

fn topic(partitions: u32, bytes: u64) -> Vec<(PartitionId, u64)> {
    (0..partitions).map(|index| (partition(1, index), bytes)).collect()
}

/// One request: it seeks in each partition, to the given share of its history.
async fn seek(stage: &Stage, user: &str, sizes: &[(PartitionId, u64)], share: f64) {
    let search = async |&(partition, _): &(PartitionId, u64)| {
        let (history, end) = (stage.history.clone(), stage.history.sealed_end(partition));
        let near = (end.0 as f64 * share) as u64;
        let time = time_of(Offset(near));
        let found = stage.cold.find_time(
            history,
            UserId::of(user),
            partition,
            Offset(0)..end,
            Since::Dated(time),
        );
        let first = (near.saturating_sub(50)..).map(Offset).find(|&it| time_of(it) >= time);
        assert_eq!(found.await.unwrap().map(|record| record.offset), first);
    };
    join_all(sizes.iter().map(search)).await;
}

/// 200 requests, each for another place, in an order that no cache would help with.
async fn crowd(stage: &Stage, sizes: &[(PartitionId, u64)]) {
    join_all((0..200).map(|n| seek(stage, "crowd", sizes, f64::from(n * 77 % 200) / 200.0))).await;
}

#[tokio::test(start_paused = true)]
async fn searches_that_wait_together_download_each_extent_once_though_memory_holds_a_tenth() {
    let sizes = topic(33, 100_000);
    let stage = Stage::new(10, &sizes, memory(3 * MIB)).await;
    timeout(Duration::from_secs(3), crowd(&stage, &sizes)).await.unwrap();
    let stats = stage.cold.stats();
    assert!(stats.get_bytes < 10 * 33 * 110_000, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn the_partitions_of_one_request_share_a_get_at_each_level_of_the_index() {
    let sizes = topic(33, 3300);
    let stage = Stage::new(27, &sizes, ColdConfig::default()).await;
    seek(&stage, "one", &sizes, 0.5).await;
    assert_eq!((stage.cold.stats().page_reads, stage.cold.stats().gets), (3, 1));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_in_a_deep_index_is_answered_in_a_few_rounds_of_gets() {
    let sizes = topic(33, 3300);
    let stage = Stage::folded_by(6, 216, &sizes, memory(64 * MIB)).await;
    timeout(Duration::from_secs(2), crowd(&stage, &sizes)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_crowd_holds_up_neither_another_user_nor_a_consumer() {
    let (mut sizes, other) = (topic(33, 10_000), partition(2, 0));
    sizes.push((other, 10_000));
    let capped = ColdConfig { bytes_per_s: Some(2_000_000), ..memory(2 * MIB) };
    let stage = Stage::folded_by(1000, 100, &sizes, capped).await;
    let started = Instant::now();
    let others = async {
        sleep(Duration::from_millis(100)).await;
        seek(&stage, "other", &sizes[33..], 0.5).await;
        check(other, 0, &stage.read(0, other, 0, MIB).await.unwrap());
        started.elapsed()
    };
    let ((), others) = join(crowd(&stage, &sizes[..33]), others).await;
    assert!(others < started.elapsed() / 10, "{others:?} of {:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn searches_that_were_given_up_cost_nothing_more() {
    let sizes = topic(33, 10_000);
    let stage = Stage::folded_by(1000, 100, &sizes, memory(MIB)).await;
    let latency = Duration::from_secs(2);
    stage.bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..slow() });
    assert!(timeout(Duration::from_secs(1), crowd(&stage, &sizes)).await.is_err());
    let gets = stage.cold.stats().gets;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(stage.cold.stats().gets, gets);
}
