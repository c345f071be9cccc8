//! Where a slow broker's time goes. It has no part in finding that it limps.

use std::fmt;
use std::time::Duration;

use crate::Vitals;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    #[default]
    SlowAnswers,
    SlowLargeMessages,
    SlowDisk,
    Pauses,
}

/// The parts of one peer's delay, each a mean over the last second or two.
#[derive(Default)]
pub(crate) struct Breakdown {
    small: Duration,
    large: Duration,
    write: Duration,
    pause: Duration,
}

impl Breakdown {
    /// Call once in each tick, with the round trips of each size.
    pub fn note(&mut self, small: Duration, large: Duration, vitals: Vitals) {
        let parts = [&mut self.small, &mut self.large, &mut self.write, &mut self.pause];
        for (mean, part) in parts.into_iter().zip([small, large, vitals.write, vitals.pause]) {
            *mean = (*mean * 31 + part) / 32;
        }
    }

    /// What it takes over an entry, apart from the queue of other entries.
    pub fn usual_wait(&self) -> Duration {
        self.small + self.pause + self.write
    }

    pub fn symptom(&self) -> Symptom {
        let Self { small, large, write, pause } = *self;
        let round_trip = small.max(large);
        // A pause holds up the writes and the probes too, so it comes first.
        if pause * 2 > round_trip.max(write) {
            Symptom::Pauses
        } else if write > round_trip {
            Symptom::SlowDisk
        } else if large > small * 6 {
            Symptom::SlowLargeMessages
        } else {
            Symptom::SlowAnswers
        }
    }
}

impl Symptom {
    /// Whether a client's request may be stuck on the way to such a broker.
    pub fn is_of_the_link(self) -> bool {
        matches!(self, Self::SlowAnswers | Self::SlowLargeMessages)
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::SlowAnswers => {
                "its answers are late or lost; check its link for delay, loss and congestion"
            }
            Self::SlowLargeMessages => {
                "its large messages are late or lost; check its link's bandwidth and MTU"
            }
            Self::SlowDisk => "its writes are slow; check its disk",
            Self::Pauses => "it keeps pausing; check what else takes its machine's processors",
        })
    }
}
