//! Tells the node when something that a leader needs is nearly used up, so that it spreads the leads
//! that it has gathered. These are the limits that the waits of its producers' batches do not show.

use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_cold::{ColdConfig, ColdReader};
use weir_kafka::Role;
use weir_node::Event;

use crate::client_threads::Dealer;
use crate::connections::counts::ConnectionCounts;
use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A busy thread does more in each turn, so it keeps up until it no longer sleeps at all. One that
/// keeps up is often awake for 0.3 s on end: see journal/gathering-leads.md.
const LONGEST_AWAKE: Duration = Duration::from_millis(500);
/// A replay that turns the cold reader's memory over faster than this cannot read far enough ahead, and needs more
/// brokers'. A lesser one loses by a spread, as producers do: see journal/replay-beside-the-main-job.md.
const QUICKEST_TURNOVER: Duration = Duration::from_secs(1);
/// Of a log's quota. Sealing keeps a log well below this for as long as it keeps up.
const FULLEST_LOG: f32 = 0.6;

pub(crate) struct Gauges {
    pub node: NodeHandle,
    pub threads: Arc<Dealer>,
    pub cold: ColdReader,
    pub cold_config: ColdConfig,
    pub connections: ConnectionCounts,
}

impl Gauges {
    pub async fn report(self) {
        let (mut downloaded, mut looked_at, mut last) = (0, Instant::now(), None);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            let before = std::mem::replace(&mut downloaded, self.cold.stats().get_bytes);
            let saturated = self.saturated((downloaded - before) as f64 / elapsed.as_secs_f64());
            if std::mem::replace(&mut last, saturated) != saturated {
                self.node.tell(Event::Saturated(saturated));
            }
        }
    }

    fn saturated(&self, downloads_per_s: f64) -> Option<&'static str> {
        let is_full = |role| self.threads.longest_awake(role) > LONGEST_AWAKE;
        let ColdConfig { memory, bytes_per_s, .. } = self.cold_config;
        let most = (memory / QUICKEST_TURNOVER.as_secs()).min(bytes_per_s.unwrap_or(!0) / 2);
        let (view, connections) = (self.node.view(), self.connections.totals());
        // While the bucket is down, no other leader could seal either.
        let has_bucket = view.brokers.get(&self.node.me).is_some_and(|it| it.bucket.is_in_reach);
        let signs = [
            (is_full(Role::Producer), "a producers' thread is full"),
            (is_full(Role::Consumer), "a consumers' thread is full"),
            (downloads_per_s > most as f64 || is_full(Role::Replayer), "history is being replayed"),
            (has_bucket && view.fullest_log(self.node.me) > FULLEST_LOG, "sealing is behind"),
            (connections.serving > connections.limit / 2, "half of its connections are taken"),
        ];
        signs.into_iter().find_map(|(holds, sign)| holds.then_some(sign))
    }
}
