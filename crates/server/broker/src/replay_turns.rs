//! Has replays give way to replication, while the link that they share is full.
//!
//! TCP shares a link by connection, so hundreds of replays would take nearly all of it. They can wait, and
//! an acknowledgement cannot. So their fetches take turns, at a rate that falls with each sign of a full link.
//!
//! Invariant: no fetch is held for longer than its client allows, and every fetch may bring records.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use weir_bucket::Uplink;
use weir_kafka::ReplayTurn;

/// A response leaves at the link's full speed, and entries wait behind it.
const BYTES_IN_TURN: usize = 1 << 20;
/// For a fetch whose turn has not come within its wait.
const BYTES_OUT_OF_TURN: usize = 64 << 10;
/// Or a client that asks for no wait would never take turns.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);
/// The fractions of its multiples lie evenly between 0 and 1.
const GOLDEN_SECTION: f64 = 0.618_034;

#[derive(Clone, Default)]
pub(crate) struct ReplayTurns {
    pub link: Uplink,
    /// Only the first in line is booked on the link, so that a new rate holds at once for all the others.
    line: Arc<Mutex<()>>,
    waits: Arc<AtomicU32>,
}

impl ReplayTurns {
    /// A fetch pays for the history that its connection has been sent since its last turn.
    pub async fn take(&self, unpaid_bytes: usize, max_wait: Duration) -> ReplayTurn {
        if !self.link.is_limited() {
            self.link.admit(unpaid_bytes).await;
            return ReplayTurn::FREE;
        }
        let turn = async {
            let _first = self.line.lock().await;
            self.link.admit(unpaid_bytes.min(2 * BYTES_IN_TURN)).await;
        };
        // Those that came together would otherwise give up together, and fill the link again.
        let number = self.waits.fetch_add(1, Relaxed);
        let share = 0.5 + (f64::from(number) * GOLDEN_SECTION).fract() / 2.0;
        match timeout(max_wait.max(SHORTEST_WAIT).mul_f64(share), turn).await {
            Ok(()) => ReplayTurn { most_bytes: BYTES_IN_TURN, unpaid_bytes: 0 },
            Err(_) => ReplayTurn { most_bytes: BYTES_OUT_OF_TURN, unpaid_bytes },
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const MAX_WAIT: Duration = Duration::from_millis(500);

    #[tokio::test(start_paused = true)]
    async fn a_storm_of_replays_keeps_to_what_the_link_can_spare_and_none_is_starved() {
        const SPARE: f64 = 200e6;
        let (turns, start) = (ReplayTurns::default(), Instant::now());
        let sent = std::cell::Cell::new(0);
        let goes_on = || start.elapsed() < Duration::from_secs(20);
        let replay = async || {
            let (mut unpaid, mut own) = (0, 0);
            while goes_on() {
                let asked = Instant::now();
                let turn = turns.take(unpaid, MAX_WAIT).await;
                assert!(asked.elapsed() <= MAX_WAIT + Duration::from_millis(1));
                let bytes = turn.most_bytes.min(BYTES_IN_TURN);
                (unpaid, own) = (turn.unpaid_bytes + bytes, own + bytes);
                sent.set(sent.get() + bytes);
                sleep(Duration::from_millis(50)).await;
            }
            own as f64
        };
        let link = async {
            let mut queue = 0.0_f64;
            while goes_on() {
                sleep(Duration::from_millis(10)).await;
                // What does not fit in the link's buffers would be held back by TCP.
                queue = (queue + sent.take() as f64 - SPARE / 100.0).clamp(0.0, SPARE / 20.0);
                if queue > SPARE / 40.0 {
                    turns.link.give_way();
                }
            }
        };
        // Unchecked, they would take 6 GB/s.
        let (each, ()) = tokio::join!(join_all((0..300).map(|_| replay())), link);
        let rate = each.iter().sum::<f64>() / 20.0;
        assert!((0.6 * SPARE..1.6 * SPARE).contains(&rate), "{rate}");
        assert!(each.iter().all(|&bytes| bytes > 2e6));

        sleep(Duration::from_secs(10)).await;
        assert_eq!(turns.take(1 << 30, MAX_WAIT).await.most_bytes, usize::MAX);
    }
}
