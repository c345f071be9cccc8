//! Acts on a full link: a host spreads its leads, and uploads give way.
//!
//! Invariant: uploads give way only while most of every log that this broker leads is free.

use std::time::Duration;

use tokio::time::sleep;
use weir_bucket::Uplink;
use weir_node::Event;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(8);
/// While nothing would be done about a full link.
const REST: Duration = Duration::from_millis(100);
/// Of a log's quota. The rest is kept for an outage of the bucket.
const UPLOADS_GIVE_WAY_BELOW: f32 = 0.4;

pub(crate) async fn watch(node: NodeHandle, uplink: Uplink) {
    loop {
        let gathers = node.view().brokers.get(&node.me).is_some_and(|it| !it.gathers.is_empty());
        let matters = gathers || uplink.is_in_use();
        sleep(if matters { LOOK_EVERY } else { REST }).await;
        if matters && node.congestion.is_link_full() {
            node.tell(Event::LinkFull);
            if uplink.is_in_use() && node.view().fullest_log(node.me) < UPLOADS_GIVE_WAY_BELOW {
                uplink.give_way();
            }
        }
    }
}
