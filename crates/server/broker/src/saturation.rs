//! Tells the node when something that a leader needs is nearly used up, so that it spreads the leads
//! that it has gathered. These are the limits that the waits of its producers' batches do not show.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_cold::{ColdConfig, ColdReader};
use weir_kafka::Role;
use weir_node::Event;

use crate::client_threads::Dealer;
use crate::connection_counts::ConnectionCounts;
use crate::link_watch::LinkWatch;
use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A busy thread does more in each turn, so it keeps up until it no longer sleeps at all. One that
/// keeps up is often awake for 0.3 s on end: see journal/gathering-leads.md.
const LONGEST_AWAKE: Duration = Duration::from_millis(500);
/// A replay that turns the cold reader's memory over faster than this is better off with more brokers'.
const QUICKEST_TURNOVER: Duration = Duration::from_secs(16);
/// A burst of downloads may use so many seconds of that rate.
const BURST_SECONDS: f64 = 8.0;
/// Of a log's quota. Sealing keeps a log well below this for as long as it keeps up.
const FULLEST_LOG: f32 = 0.6;

pub(crate) struct Gauges {
    pub node: NodeHandle,
    pub threads: Arc<Dealer>,
    pub cold: ColdReader,
    pub cold_config: ColdConfig,
    pub connections: ConnectionCounts,
    pub link: LinkWatch,
}

impl Gauges {
    pub async fn report(self) {
        tokio::join!(self.report_limits(), self.link.run());
    }

    async fn report_limits(&self) {
        let (mut downloaded, mut looked_at, mut last) = (0, Instant::now(), None);
        let mut replay = Replay::new(self.cold_config.memory, self.cold_config.bytes_per_s);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            let before = std::mem::replace(&mut downloaded, self.cold.stats().get_bytes);
            let saturated = self.saturated(replay.is_large(downloaded - before, elapsed));
            if std::mem::replace(&mut last, saturated) != saturated {
                self.node.tell(Event::Saturated(saturated));
            }
        }
    }

    fn saturated(&self, is_replaying: bool) -> Option<&'static str> {
        let is_full = |role| self.threads.longest_awake(role) > LONGEST_AWAKE;
        let (view, connections) = (self.node.view(), self.connections.totals());
        // While the bucket is down, no other leader could seal either.
        let has_bucket = view.brokers.get(&self.node.me).is_some_and(|it| it.bucket.is_in_reach);
        let signs = [
            (self.link.is_thin.load(Relaxed), "its link is thin"),
            (is_full(Role::Producer), "a producers' thread is full"),
            (is_full(Role::Consumer), "a consumers' thread is full"),
            (is_replaying, "history is being replayed"),
            (has_bucket && view.fullest_log(self.node.me) > FULLEST_LOG, "sealing is behind"),
            (connections.serving > connections.limit / 2, "half of its connections are taken"),
        ];
        signs.into_iter().find_map(|(holds, sign)| holds.then_some(sign))
    }
}

/// Tells a replay from consumers that have fallen behind the log for a moment. It is a leaky bucket.
struct Replay {
    /// Bytes in a second.
    allowed: f64,
    /// What has been downloaded beyond that.
    excess: f64,
}

impl Replay {
    fn new(memory: u64, bandwidth: Option<u64>) -> Self {
        let allowed = (memory / QUICKEST_TURNOVER.as_secs()).min(bandwidth.unwrap_or(!0) / 2);
        Self { allowed: allowed as f64, excess: 0.0 }
    }

    fn is_large(&mut self, downloaded: u64, elapsed: Duration) -> bool {
        let most = self.allowed * BURST_SECONDS;
        let excess = self.excess + downloaded as f64 - self.allowed * elapsed.as_secs_f64();
        self.excess = excess.clamp(0.0, most);
        excess > most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consumers_that_catch_up_from_the_bucket_are_no_replay() {
        let large_after = |mb_in_each_second: &[u64]| {
            let mut replay = Replay::new(1600 << 20, None);
            let mut seconds = mb_in_each_second.iter().cycle().take(1000);
            seconds.position(|mb| replay.is_large(mb << 20, Duration::from_secs(1)))
        };
        assert_eq!(large_after(&[&[450; 2][..], &[0; 20]].concat()), None);
        assert_eq!(large_after(&[90]), None);
        assert_eq!(large_after(&[600]), Some(1));
    }
}
