//! Replays over a bucket that takes seconds. The time is simulated, and every record is checked.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use weir_bucket::Faults;
use weir_cold::ColdConfig;
use weir_index::FANOUT;
use weir_types::PartitionId;

use crate::sealed::partition;
use crate::stage::*;

const TWO_SECONDS: Duration = Duration::from_secs(2);

/// Each partition has a consumer that reads as fast as it can. Returns the MB/s of all, `from` some seconds
/// after the start `to` some more.
async fn rate(stage: &Stage, partitions: &[(PartitionId, u64)], from: u64, to: u64) -> f64 {
    let replay = |(id, &(partition, _))| stage.replay(id, partition, MIB);
    let (replays, before) = (join_all((0..).zip(partitions).map(replay)), Cell::new(0));
    let note = async {
        sleep(Duration::from_secs(from)).await;
        before.set(stage.cold.stats().served_bytes);
    };
    let ended = timeout(Duration::from_secs(to), futures::future::join(replays, note)).await;
    assert!(ended.is_err(), "the history is too short for this rate");
    let rate = (stage.cold.stats().served_bytes - before.get()) as f64 / 1e6 / (to - from) as f64;
    println!("{rate:.2} MB/s, {:?}", stage.cold.stats());
    rate
}

/// With 100,000 partitions each has 24 kB in a range. The half minute begins with nothing cached.
#[tokio::test(start_paused = true)]
async fn a_quiet_partition_is_replayed_at_5_mb_a_second_though_every_get_takes_two() {
    let sizes = [(SCANS, 24_000)];
    let stage = Stage::folded_by(FANOUT, 10_000, &sizes, ColdConfig::default()).await;
    stage.bucket.set_faults(Faults {
        latency_p50: TWO_SECONDS,
        latency_p99: TWO_SECONDS,
        ..slow()
    });
    assert!(rate(&stage, &sizes, 0, 30).await > 5.0);
}

/// With 2,500 topics each has 107 kB in a range. Extents and a broker's memory are a tenth of their size here.
#[tokio::test(start_paused = true)]
async fn many_small_topics_are_replayed_quickly_though_one_get_in_a_hundred_takes_two_seconds() {
    let sizes = Vec::from_iter((0..200).map(|topic| (partition(topic, 0), 10_700)));
    let stage = Stage::folded_by(FANOUT, 250, &sizes, memory(50 * MIB)).await;
    stage.bucket.set_faults(Faults { latency_p99: TWO_SECONDS, ..slow() });
    assert!(rate(&stage, &sizes, 2, 5).await > 70.0);
}
