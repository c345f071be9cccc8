//! Notices that a leader has gone silent and been replaced, which its clients cannot learn from it.
//!
//! Invariant: it says so only once this broker's Metadata leaves that one out and names its successors. One whose
//! sockets closed has told its clients itself, and one that only this broker cannot hear has no successor.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch::Receiver;
use tokio::time::{Instant, sleep};
use weir_types::{BrokerId, ShardId, timing};

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A silent leader is replaced some time before it counts as down.
const REMEMBERED_FOR: Duration = timing::BROKER_DOWN_AFTER.saturating_mul(3);
/// A client that lost all its other connections at once could only ask the silent broker who leads.
const SPREAD_OVER: Duration = Duration::from_millis(300);

/// Ends at another moment for each connection.
pub(crate) async fn next_replacement(mut replaced: Receiver<()>) {
    replaced.changed().await.expect("the node outlives the other threads");
    sleep(SPREAD_OVER.mul_f64(rand::random())).await;
}

pub(crate) async fn watch(node: NodeHandle) {
    let mut views = node.views.clone();
    let mut led_at = BTreeMap::<BrokerId, BTreeMap<ShardId, Instant>>::new();
    while views.changed().await.is_ok() {
        let (view, now) = (node.view(), Instant::now());
        for &shard in view.catalog.shards().keys() {
            if let Some(leader) = view.leader(shard) {
                led_at.entry(leader.broker).or_default().insert(shard, now);
            }
        }
        led_at.retain(|broker, shards| {
            shards.retain(|_, at| now - *at < REMEMBERED_FOR);
            !shards.is_empty() && !view.lingering.contains(broker)
        });
        let replaced = led_at.extract_if(.., |&broker, shards| {
            !view.is_up(broker) && shards.keys().all(|&it| view.leader(it).is_some())
        });
        if replaced.count() > 0 {
            node.silent_leader_replaced.send_replace(());
        }
        sleep(LOOK_EVERY).await;
    }
}
