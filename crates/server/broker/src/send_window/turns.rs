//! Lets the lagging readers of one class begin their fetches, as fast as the window sends their answers.
//!
//! Invariant: the one that has gone longest without records goes first, so none starves. An answer waits for
//! the window for about [`ANSWERS_AHEAD`] others, and [`SENT_WITHIN`].

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::fading::Fading;

/// So many keep the link busy while the next are built. More would only wait, with their clients' heartbeats
/// behind them.
const ANSWERS_AHEAD: usize = 3;
/// As many more are let in as were sent in this time.
const SENT_WITHIN: Duration = Duration::from_millis(100);
/// An answer that takes longer waits for the disk or the bucket, and the next reader may go.
const BUILT_WITHIN: Duration = Duration::from_millis(50);

pub(super) struct Turns {
    waiting: BTreeMap<RawFd, Waiter>,
    /// Those that have had a turn, and when.
    building: BTreeMap<RawFd, Instant>,
    answers_sent: Fading,
}

struct Waiter {
    served_at: Instant,
    progress: Duration,
    turn: oneshot::Sender<()>,
}

impl Waiter {
    /// The inverse of the pace that it would have if it went now.
    fn claim(&self, now: Instant) -> f64 {
        let most = weir_bucket::knobs::knob_ms("most", 4000.0);
        (now - self.served_at).div_duration_f64(self.progress.clamp(most.div_f64(weir_bucket::knobs::knob("ratio", 16.0)), most))
    }
}

impl Default for Turns {
    fn default() -> Self {
        let (waiting, building) = Default::default();
        Self { waiting, building, answers_sent: Fading::over(SENT_WITHIN) }
    }
}

impl Turns {
    pub fn counts(&self) -> (usize, usize) {
        (self.waiting.len(), self.building.len())
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A reader leaves the line by dropping the receiver.
    pub fn join(&mut self, id: RawFd, served_at: Instant, progress: Duration) -> oneshot::Receiver<()> {
        let (sender, turn) = oneshot::channel();
        self.waiting.insert(id, Waiter { served_at, progress, turn: sender });
        turn
    }

    pub fn built(&mut self, id: RawFd) {
        self.building.remove(&id);
    }

    pub fn sent(&mut self, now: Instant) {
        self.answers_sent.add(now, 1.0);
    }

    /// `in_line` answers wait for the window.
    pub fn give(&mut self, now: Instant, in_line: usize) {
        self.building.retain(|_, since| now - *since < BUILT_WITHIN);
        let most = weir_bucket::knobs::knob("ahead", ANSWERS_AHEAD as f64) as usize + self.answers_sent.at(now) as usize;
        while in_line + self.building.len() < most
            && let Some((&id, _)) = self.waiting.iter().max_by(|a, b| a.1.claim(now).total_cmp(&b.1.claim(now)))
        {
            let Waiter { turn, .. } = self.waiting.remove(&id).expect("it has just been found");
            if turn.send(()).is_ok() {
                self.building.insert(id, now);
            }
        }
    }
}
