//! Tells the node when replication finds this broker's link full, and what the link then carries.
//!
//! A host then spreads its leads, and the readers of the tail go through the send window too. That costs them
//! nothing if only the way to the followers is full.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_node::Event;

use crate::node_handle::NodeHandle;
use crate::send_window::SendWindow;

const LOOK_EVERY: Duration = Duration::from_millis(8);
/// While nothing would be done about a full link.
const REST: Duration = Duration::from_millis(100);
/// The rates are means over about these times.
const LATELY: Duration = Duration::from_millis(300);
const USUALLY: Duration = Duration::from_secs(4);
/// Of what it usually carries. A sound link never has so little while traffic gives way.
const SHRUNK_BELOW: f64 = 0.6;

pub(crate) async fn watch(node: NodeHandle, window: Arc<SendWindow>) {
    let (mut carried, mut sent) = (Carried::default(), 0);
    loop {
        let gathers = node.view().brokers.get(&node.me).is_some_and(|it| !it.gathers.is_empty());
        let matters = gathers || carried.is_busy();
        let began = Instant::now();
        sleep(if matters { LOOK_EVERY } else { REST }).await;
        let (look, elapsed) = (node.congestion.look(), began.elapsed());
        let before = std::mem::replace(&mut sent, window.sent_bytes());
        let rate = (look.replicated_bytes + sent - before) as f64 / elapsed.as_secs_f64();
        carried.note(elapsed, rate, look.is_full);
        if matters && look.is_full {
            let (carries, has_shrunk) = (carried.all as u64, carried.has_shrunk());
            node.tell(Event::LinkFull { carries, has_shrunk });
        }
    }
}

/// What this broker sends, in bytes a second.
#[derive(Default)]
struct Carried {
    all: f64,
    /// It does not fall while the link is full.
    usual: f64,
}

impl Carried {
    fn note(&mut self, elapsed: Duration, rate: f64, is_full: bool) {
        let follow = |mean: f64, rate: f64, over: Duration| {
            rate + (mean - rate) / elapsed.div_duration_f64(over).exp()
        };
        self.all = follow(self.all, rate, LATELY);
        if !is_full {
            self.usual = follow(self.usual, self.all, USUALLY);
        }
    }

    /// Heartbeats and probes alone are far less.
    fn is_busy(&self) -> bool {
        self.all > 1e6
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
        (0..2000).for_each(|_| carried.note(LOOK_EVERY, 30e6, false));
        (0..60_000).step_by(8).find(|_| {
            carried.note(LOOK_EVERY, mb_per_s * 1e6, true);
            carried.has_shrunk()
        })
    }

    #[test]
    fn a_link_has_shrunk_only_if_it_is_full_at_clearly_less_than_it_carried() {
        assert_eq!([60.0, 25.0, 10.0].map(shrunk_after_ms), [None, None, Some(288)]);
    }
}
