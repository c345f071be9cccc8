//! Acts on a full link: a host spreads its leads, and uploads give way.
//!
//! A load that outgrows a host's link makes its clients wait until the leads have spread. So a host
//! first tries its link with padding, and gathers nothing if that fills it.
//!
//! Invariant: a trial stops at the first sign of a queue, and trials grow ever rarer.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::time::sleep;
use weir_bucket::Uplink;
use weir_node::{Event, View};
use weir_process::sockets::Sending;
use weir_types::BrokerId;

use crate::node_handle::NodeHandle;
use crate::peers::Links;

const LOOK_EVERY: Duration = Duration::from_millis(8);
/// While nothing would be done about a full link.
const REST: Duration = Duration::from_millis(100);
/// To each of two peers. The last needs about 170 MB/s, so a gigabit link is thin.
const BURSTS_KIB: [usize; 6] = [64, 128, 256, 512, 1024, 2048];
const BURST_MAY_TAKE: Duration = Duration::from_millis(22);
/// TCP may hold so many back on any link, to pace them.
const PACED_BYTES: u64 = 64 << 10;
const MOST_TRIALS: u32 = 8;
const SHORTEST_WAIT: Duration = Duration::from_secs(2);
/// Of a log's quota. The rest is kept for an outage of the bucket.
const UPLOADS_GIVE_WAY_BELOW: f32 = 0.4;

pub(crate) struct LinkWatch {
    pub node: NodeHandle,
    pub links: Links,
    pub uplink: Uplink,
    /// The wait after the first trial.
    pub try_again_after: Duration,
    pub is_thin: AtomicBool,
}

#[derive(PartialEq)]
enum Width {
    Thin,
    Wide,
}

impl LinkWatch {
    pub async fn run(&self) {
        let Self { node, uplink, .. } = self;
        let (mut tried_at, mut wait) = (Instant::now(), Duration::ZERO);
        loop {
            let view = node.view();
            let is_trial_due = view.is_host && tried_at.elapsed() >= wait;
            if is_trial_due && let Some(peers) = fellow_replicas(&view, node.me) {
                let was_thin = self.is_thin.load(Relaxed);
                let is_thin = self.judge(peers).await.map_or(was_thin, |it| it == Width::Thin);
                self.is_thin.store(is_thin, Relaxed);
                if is_thin && !was_thin {
                    tracing::info!("gathers no leads, since its link has too little to spare");
                    node.tell(Event::LinkFull);
                }
                wait = wait.saturating_mul(2).max(self.try_again_after).max(SHORTEST_WAIT);
                tried_at = Instant::now();
            }
            let gathers = view.brokers.get(&node.me).is_some_and(|it| !it.gathers.is_empty());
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

    /// A wide link may lose a packet, but a thin one cannot be quick by chance.
    async fn judge(&self, peers: [BrokerId; 2]) -> Option<Width> {
        let mut has_seemed_thin = false;
        for _ in 0..MOST_TRIALS {
            match self.trial(peers).await {
                None => {}
                Some(Width::Thin) if !has_seemed_thin => has_seemed_thin = true,
                verdict => return verdict,
            }
        }
        None
    }

    /// Sends ever larger bursts, until one has not left in time. `None` if either end was too busy to tell.
    async fn trial(&self, peers: [BrokerId; 2]) -> Option<Width> {
        let look = async || {
            sleep(BURST_MAY_TAKE / 2).await;
            self.node.congestion.figures()
        };
        // Meanwhile the lanes are dialled, or the last trial's queue goes.
        peers.iter().for_each(|&peer| self.links.pad(peer, 1));
        sleep(REST).await;
        let mut sent_at = Instant::now();
        for kib in BURSTS_KIB {
            sent_at = Instant::now();
            peers.iter().for_each(|&peer| self.links.pad(peer, kib << 10));
            let (halfway, end) = (look().await, look().await);
            let mut pairs = end.iter().filter_map(|(fd, end)| Some((halfway.get(fd)?, end)));
            if pairs.any(|(halfway, end)| waited_for_the_network(halfway, end)) {
                return Some(Width::Thin);
            }
            let unwritten = peers.map(|peer| self.links.unwritten_bytes(peer));
            if end.values().map(|it| it.unsent).chain(unwritten).any(|it| it > PACED_BYTES) {
                return None;
            }
        }
        (sent_at.elapsed() < BURST_MAY_TAKE * 4 / 3).then_some(Width::Wide)
    }
}

fn waited_for_the_network(halfway: &Sending, end: &Sending) -> bool {
    let for_receiver = end.waited_for_receiver.saturating_sub(halfway.waited_for_receiver);
    let has_moved = end.acknowledged > halfway.acknowledged;
    has_moved && halfway.unsent.min(end.unsent) > PACED_BYTES && for_receiver < BURST_MAY_TAKE / 4
}

/// Brokers that are up, and have a replica of some shard that `me` has.
fn fellow_replicas(view: &View, me: BrokerId) -> Option<[BrokerId; 2]> {
    let shared = view.catalog.shards().values().filter(|it| it.replicas.contains(&me));
    let mut fellows = BTreeSet::from_iter(shared.flat_map(|it| it.replicas.iter().copied()));
    fellows.retain(|it| *it != me && view.brokers.contains_key(it));
    Vec::from_iter(fellows).first_chunk().copied()
}
