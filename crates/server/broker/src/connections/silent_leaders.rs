//! Notices that a leader has gone silent and been replaced, which its clients cannot learn from it.
//!
//! Invariant: it says so only once this broker's Metadata leaves that one out and names its successors. One whose
//! sockets closed has told its clients itself, and one that only this broker cannot hear has no successor.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch::Receiver;
use tokio::time::{Instant, sleep};
use weir_node::View;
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
    let (mut leaders, mut stand_ins) = (Named::default(), Named::default());
    while views.changed().await.is_ok() {
        let (view, now) = (node.view(), Instant::now());
        for &shard in view.catalog.shards().keys() {
            let Some(leader) = view.leader(shard) else { continue };
            leaders.note(leader.broker, shard, now);
            let in_sync = view.in_sync(shard).iter().filter(|&&it| view.is_up(it));
            in_sync.for_each(|&it| stand_ins.note(it, shard, now));
        }
        for (named, replaced) in
            [&mut leaders, &mut stand_ins].into_iter().zip(&node.silent_leader_replaced)
        {
            if named.take_replaced(&view, now) {
                replaced.send_replace(());
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// When Metadata could last name each broker as the leader of each shard.
#[derive(Default)]
struct Named(BTreeMap<BrokerId, BTreeMap<ShardId, Instant>>);

impl Named {
    fn note(&mut self, broker: BrokerId, shard: ShardId, now: Instant) {
        self.0.entry(broker).or_default().insert(shard, now);
    }

    fn take_replaced(&mut self, view: &View, now: Instant) -> bool {
        self.0.retain(|broker, shards| {
            shards.retain(|_, at| now - *at < REMEMBERED_FOR);
            !shards.is_empty() && !view.lingering.contains(broker)
        });
        let replaced = self.0.extract_if(.., |&broker, shards| {
            !view.is_up(broker) && shards.keys().all(|&it| view.leader(it).is_some())
        });
        replaced.count() > 0
    }
}
