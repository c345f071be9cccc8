//! A slow commit costs latency, and not rate.

use std::time::Duration;

use weir_node::*;
use weir_types::*;

use crate::broker::*;

/// Of a megabyte, from a heavy user.
fn produce(count: usize) -> Request {
    let mut batch = BatchBuilder::default().record(Timestamp(1), &[0; 1_000_000]).build();
    batch.set_flow(Flow::heavy(UserKey::of(b"backfill"), true));
    Request::Produce(vec![(SCANS, batch); count])
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_commits_come_to_take_200_ms_still_takes_60_mb_a_second() {
    let mut broker = Broker::found_with(1 << 30).await;
    broker.produce().await.unwrap();
    broker.flushes_take = Duration::from_millis(200);
    let began = broker.now;
    broker.turns_to_answer(produce(100)).await;
    let mb_per_s = 100.0 / (broker.now - began).as_secs_f64();
    assert!(mb_per_s >= 60.0, "{mb_per_s} MB/s");
    assert_eq!(broker.produce().await, Ok(Offset(101)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_waited_only_for_commits_is_not_told_that_the_log_is_full() {
    let mut broker = Broker::found_with(1 << 30).await;
    broker.flushes_take = Duration::from_secs(2);
    let Reply::Produced(results) = broker.ask(produce(40)).await else { unreachable!() };
    assert!(results[0].is_ok());
    assert_eq!(results[39], Err(Refusal::QueueFull));
}
