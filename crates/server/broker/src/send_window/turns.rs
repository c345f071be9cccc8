//! Lets the lagging readers of one class begin their fetches, as fast as the window sends their answers.
//!
//! Every other turn goes to the reader that has gone longest without records. The rest go to the one that moves
//! most slowly through history, since a busy partition needs more turns than a quiet one to catch up at all.
//!
//! Invariant: whatever times the records have, each reader gets at least half of an equal number of turns.
//! An answer waits for the window for about [`ANSWERS_AHEAD`] others, and [`SENT_WITHIN`].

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
    goes_by_pace: bool,
}

struct Waiter {
    served_at: Instant,
    progress: Duration,
    turn: oneshot::Sender<()>,
}

impl Waiter {
    /// The seconds of history for each second, if it went now.
    fn pace(&self, now: Instant) -> f64 {
        self.progress.div_duration_f64((now - self.served_at).max(Duration::from_nanos(1)))
    }
}

impl Default for Turns {
    fn default() -> Self {
        let (waiting, building) = Default::default();
        Self { waiting, building, answers_sent: Fading::over(SENT_WITHIN), goes_by_pace: false }
    }
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A reader leaves the line by dropping the receiver.
    pub fn join(
        &mut self,
        id: RawFd,
        served_at: Instant,
        progress: Duration,
    ) -> oneshot::Receiver<()> {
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
        let most = ANSWERS_AHEAD + self.answers_sent.at(now) as usize;
        while in_line + self.building.len() < most
            && let Some(id) = self.next(now)
        {
            let Waiter { turn, .. } = self.waiting.remove(&id).expect("it is waiting");
            if turn.send(()).is_ok() {
                self.building.insert(id, now);
                self.goes_by_pace = !self.goes_by_pace;
            }
        }
    }

    fn next(&self, now: Instant) -> Option<RawFd> {
        let rank = |it: &Waiter| (if self.goes_by_pace { it.pace(now) } else { 0.0 }, it.served_at);
        let ranks = self.waiting.iter().map(|(&id, it)| (rank(it), id));
        ranks.min_by(|(a, _), (b, _)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))).map(|(_, id)| id)
    }
}
