//! Tells the Kafka layer when the shard threads are busy, so that it answers a crowd of consumers less often.

use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_kafka::Crowd;

use crate::shard_threads::ShardThreads;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Shares of one thread's time. They are further apart than the slower pace saves.
const BUSY_ABOVE: f64 = 0.6;
const CALM_BELOW: f64 = 0.45;

pub(crate) async fn report(threads: Arc<ShardThreads>, crowd: Arc<Crowd>) {
    let (mut awake, mut looked_at) = (threads.awake_for(), Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        let before = std::mem::replace(&mut awake, threads.awake_for());
        match awake.saturating_sub(before).div_duration_f64(elapsed) {
            BUSY_ABOVE.. => crowd.set_busy_shards(true),
            ..CALM_BELOW => crowd.set_busy_shards(false),
            _ => {}
        }
    }
}
