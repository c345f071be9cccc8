//! A consumer that is mostly away keeps up and gets its turn, also while every GET takes two seconds.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Faults;
use weir_cold::{ColdConfig, ConsumerId, UserId};
use weir_index::FANOUT;
use weir_types::{Demand, Offset};

use crate::sealed::partition;
use crate::stage::*;

const LATENCY: Duration = Duration::from_secs(2);

async fn steadily_slow(ranges: usize, bytes: u64) -> Stage {
    let stage = Stage::folded_by(FANOUT, ranges, &[(SCANS, bytes)], ColdConfig::default()).await;
    stage.bucket.set_faults(Faults { latency_p50: LATENCY, latency_p99: LATENCY, ..slow() });
    stage
}

#[tokio::test(start_paused = true)]
async fn the_extents_that_fill_a_fetch_are_downloaded_side_by_side() {
    let stage = steadily_slow(15, 50_000).await;
    let consumer = ConsumerId { connection: 0, user: UserId::of("") };
    let (began, demand, mut offset) = (Instant::now(), Demand { max_bytes: MIB, fills: true }, 0);
    while offset < stage.history.sealed_end(SCANS).0 {
        let read =
            stage.cold.read_as(stage.history.clone(), consumer, SCANS, Offset(offset), demand);
        offset = check(SCANS, offset, &read.await.unwrap().pieces);
    }
    assert!(began.elapsed() < LATENCY * 3 / 2, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_slow_bucket_is_read_so_far_ahead_that_a_steady_consumer_stops_waiting() {
    let stage = steadily_slow(60, 50_000).await;
    let mut offset = 0;
    for nth in 0..60 {
        let asked = Instant::now();
        offset = check(SCANS, offset, &stage.read(0, SCANS, offset, 60_000).await.unwrap());
        assert!(nth < 30 || asked.elapsed().is_zero(), "read {nth} waited");
        sleep(LATENCY / 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_consumer_was_left_waiting_for_is_kept_for_minutes_but_not_for_ever() {
    for (absence, is_kept) in [(240, true), (360, false)] {
        let stage = steadily_slow(1, 5000).await;
        assert!(stage.read(0, SCANS, 0, MIB).now_or_never().is_none());
        sleep(Duration::from_secs(absence)).await;
        assert_eq!(stage.read(0, SCANS, 0, MIB).now_or_never().is_some(), is_kept);
    }
}

/// The line for GETs is some five seconds long.
#[tokio::test(start_paused = true)]
async fn beside_replays_a_consumer_gets_its_turn_though_it_is_never_there_when_that_comes() {
    for (reconnects, absence) in [(true, 0), (false, 12)] {
        let sizes = Vec::from_iter((0..17).map(|topic| (partition(topic, 0), 50_000)));
        let capped = ColdConfig { bytes_per_s: Some(160_000), ..ColdConfig::default() };
        let stage = Stage::folded_by(FANOUT, 30, &sizes, capped).await;
        let replays = join_all((1..17).map(|it| stage.replay(it.into(), partition(it, 0), MIB)));
        let impatient = async {
            sleep(Duration::from_secs(7)).await;
            for attempt in 0.. {
                let connection = 100 + if reconnects { attempt } else { 0 };
                let read = stage.read(connection, partition(0, 0), 0, MIB);
                if timeout(Duration::from_secs(1), read).await.is_ok() {
                    break;
                }
                sleep(Duration::from_secs(absence)).await;
            }
        };
        tokio::select! {
            _ = replays => unreachable!("they take longer"),
            served = timeout(Duration::from_secs(40), impatient) => served.expect("it starved"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_consumer_that_keeps_reconnecting_gets_its_turn_though_replays_have_pinned_the_memory() {
    for (bytes, bytes_per_s) in [(100_000, 300_000), (250_000, 300_000), (500_000, 1_000_000)] {
        let sizes = Vec::from_iter((0..17).map(|topic| (partition(topic, 0), bytes)));
        let short = ColdConfig { bytes_per_s: Some(bytes_per_s), ..memory(4 * MIB) };
        let stage = Stage::folded_by(FANOUT, 24, &sizes, short).await;
        let replays = join_all((1..17).map(|it| stage.replay(it.into(), partition(it, 0), MIB)));
        let impatient = async {
            sleep(Duration::from_secs(7)).await;
            for connection in 100.. {
                let read = stage.read(connection, partition(0, 0), 0, MIB);
                if timeout(Duration::from_secs(1), read).await.is_ok() {
                    break;
                }
            }
        };
        tokio::select! {
            _ = replays => unreachable!("they take longer"),
            served = timeout(Duration::from_secs(90), impatient) => served.expect("it starved"),
        }
    }
}
