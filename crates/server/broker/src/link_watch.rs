//! Puts replication first on a full link. A host spreads its leads, uploads give way, and then fetches.
//!
//! Invariants: uploads give way only while most of every log that this broker leads is free. Fetches
//! give way only to a load that fills a sound link, and keep as much as replication takes, or half of
//! that while partitions are leaving.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_bucket::Uplink;
use weir_node::{Event, View};
use weir_types::BrokerId;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(8);
/// While nothing would be done about a full link.
const REST: Duration = Duration::from_millis(100);
/// Of a log's quota. The rest is kept for an outage of the bucket.
const UPLOADS_GIVE_WAY_BELOW: f32 = 0.4;
/// The rates are means over about these times.
const LATELY: Duration = Duration::from_millis(300);
const USUALLY: Duration = Duration::from_secs(4);
/// Of what it usually carries. A sound link never has so little while traffic gives way.
const SHRUNK_BELOW: f64 = 0.6;

pub(crate) async fn watch(node: NodeHandle, uploads: Uplink) {
    let (fetches, mut carried) = (&node.fetches, Carried::default());
    loop {
        let gathers = node.view().brokers.get(&node.me).is_some_and(|it| !it.gathers.is_empty());
        let matters = gathers || uploads.is_in_use() || fetches.is_in_use() || carried.is_busy();
        let began = Instant::now();
        sleep(if matters { LOOK_EVERY } else { REST }).await;
        let (look, elapsed, view) = (node.congestion.look(), began.elapsed(), node.view());
        let replicated = look.replicated_bytes as f64 / elapsed.as_secs_f64();
        carried.note(elapsed, replicated, uploads.rate() + fetches.rate(), look.is_full);
        let is_full = matters && look.is_full;
        if is_full {
            let (carries, has_shrunk) = (carried.all as u64, carried.has_shrunk());
            node.tell(Event::LinkFull { carries, has_shrunk });
        }
        if is_shedding(&view, node.me) && view.is_full(node.me) {
            // Those partitions pause until all that the shard has is sealed, and their move ends the overload.
            uploads.lift_limit();
            fetches.give_way(carried.replicated / 2.0);
        } else if is_full {
            let has_room = view.fullest_log(node.me) < UPLOADS_GIVE_WAY_BELOW;
            let have_given_way = uploads.is_in_use() && has_room && uploads.give_way(0.0);
            if !have_given_way && view.is_full(node.me) {
                fetches.give_way(carried.replicated);
            }
        }
    }
}

/// Whether a partition is leaving a shard that this broker leads.
fn is_shedding(view: &View, me: BrokerId) -> bool {
    let mut leaving = view.catalog.moves().values().filter(|it| it.is_leaving(it.from));
    leaving.any(|it| view.leader(it.from).is_some_and(|leader| leader.broker == me))
}

/// What this broker sends, in bytes a second.
#[derive(Default)]
struct Carried {
    replicated: f64,
    all: f64,
    /// It does not fall while the link is full.
    usual: f64,
}

impl Carried {
    fn note(&mut self, elapsed: Duration, replicated: f64, the_rest: f64, is_full: bool) {
        let follow = |mean: f64, rate: f64, over: Duration| {
            rate + (mean - rate) / elapsed.div_duration_f64(over).exp()
        };
        self.replicated = follow(self.replicated, replicated, LATELY);
        self.all = follow(self.all, replicated + the_rest, LATELY);
        if !is_full {
            self.usual = follow(self.usual, self.all, USUALLY);
        }
    }

    /// Heartbeats and probes alone are far less.
    fn is_busy(&self) -> bool {
        self.replicated > 1e6
    }

    fn has_shrunk(&self) -> bool {
        self.all < self.usual * SHRUNK_BELOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many milliseconds a link that carried 30 MB/s, and is now full at `mb_per_s`, has shrunk.
    fn shrunk_after_ms(mb_per_s: f64) -> Option<u32> {
        let mut carried = Carried::default();
        (0..2000).for_each(|_| carried.note(LOOK_EVERY, 10e6, 20e6, false));
        (0..60_000).step_by(8).find(|_| {
            carried.note(LOOK_EVERY, mb_per_s * 1e6, 0.0, true);
            carried.has_shrunk()
        })
    }

    #[test]
    fn a_link_has_shrunk_only_if_it_is_full_at_clearly_less_than_it_carried() {
        assert_eq!([60.0, 25.0, 10.0].map(shrunk_after_ms), [None, None, Some(288)]);
    }
}
