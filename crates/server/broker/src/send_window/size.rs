//! How many bytes the window holds: a few packets, and what was acknowledged in the last [`QUEUE`].
//!
//! No number of bytes suits both 20 MB/s and 2 GB/s, but one time does. By Little's law, these bytes wait for
//! `QUEUE` on a full link. Wherever they are acknowledged sooner, the window grows.

use std::time::{Duration, Instant};

use super::fading::Fading;

/// An acknowledgement passes three links, and a broker that adds 25 ms is found to limp.
pub(super) const QUEUE: Duration = Duration::from_millis(10);
const LEAST_BYTES: u64 = 32 << 10;
/// A link may hold less than `QUEUE`, and then drops replication's packets too. So much loss halves the time.
const HALVING_LOSS: f64 = 0.0025;
const LOSSES_COUNT_FOR: Duration = Duration::from_secs(2);
/// The loss may be on some reader's own path, so it takes no more of `QUEUE` than this leaves.
const LEAST_PART: f64 = 0.25;

pub(super) struct Size {
    /// What the last sender needed for a prompt acknowledgement. The window always holds two of these.
    pub least_grant: u64,
    just_acknowledged: Fading,
    acknowledged: Fading,
    lost: Fading,
    /// Of `QUEUE`.
    part: f64,
}

impl Default for Size {
    fn default() -> Self {
        let [just_acknowledged, acknowledged, lost] =
            [QUEUE, LOSSES_COUNT_FOR, LOSSES_COUNT_FOR].map(Fading::over);
        Self { least_grant: 0, just_acknowledged, acknowledged, lost, part: 1.0 }
    }
}

impl Size {
    /// For what has become of one connection's bytes in the time that it `took`.
    pub fn note(&mut self, now: Instant, took: Duration, acknowledged: u64, lost: u64) {
        let just_now = QUEUE.div_duration_f64(took.max(QUEUE));
        self.just_acknowledged.add(now, acknowledged as f64 * just_now);
        self.acknowledged.add(now, acknowledged as f64);
        self.lost.add(now, lost as f64);
        let loss = self.lost.at(now) / self.acknowledged.at(now).max(1.0);
        self.part = LEAST_PART.max(1.0 / (1.0 + loss / HALVING_LOSS));
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        LEAST_BYTES.max(2 * self.least_grant) + (self.just_acknowledged.at(now) * self.part) as u64
    }

    /// What it adds to the delay of a full link.
    pub fn queue(&self) -> Duration {
        QUEUE.mul_f64(self.part)
    }

    /// In bytes a second, just now.
    pub fn rate(&self, now: Instant) -> f64 {
        self.just_acknowledged.at(now) / QUEUE.as_secs_f64()
    }
}
