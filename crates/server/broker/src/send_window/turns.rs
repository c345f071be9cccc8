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
    /// By when they last got records.
    waiting: BTreeMap<(Instant, RawFd), oneshot::Sender<()>>,
    /// Those that have had a turn, and when.
    building: BTreeMap<RawFd, Instant>,
    answers_sent: Fading,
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
    pub fn join(&mut self, id: RawFd, served_at: Instant) -> oneshot::Receiver<()> {
        let (sender, turn) = oneshot::channel();
        self.waiting.insert((served_at, id), sender);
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
            && let Some(((_, id), turn)) = self.waiting.pop_first()
        {
            if turn.send(()).is_ok() {
                self.building.insert(id, now);
            }
        }
    }
}
