//! Where a slow broker's time goes. It is only for the operator: nothing is decided by it.

use std::fmt;
use std::time::Duration;

use crate::Vitals;
use crate::peak::Peak;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    #[default]
    SlowAnswers,
    SlowLargeMessages,
    SlowDisk,
    Pauses,
}

/// The parts of one peer's recent delays.
#[derive(Default)]
pub(crate) struct Breakdown {
    small: Peak,
    large: Peak,
    write: Peak,
    pause: Peak,
}

impl Breakdown {
    /// Call once in each tick, with the round trips of each size.
    pub fn note(&mut self, small: Duration, large: Duration, vitals: Vitals) {
        self.small.note(small);
        self.large.note(large);
        self.write.note(vitals.write);
        self.pause.note(vitals.pause);
    }

    pub fn symptom(&self) -> Symptom {
        let (small, large) = (self.small.get(), self.large.get());
        let (round_trip, write) = (small.max(large), self.write.get());
        // A pause holds up the writes and the probes too, so it comes first.
        if self.pause.get() * 3 > round_trip.max(write) {
            Symptom::Pauses
        } else if write > round_trip {
            Symptom::SlowDisk
        } else if large > small * 4 {
            Symptom::SlowLargeMessages
        } else {
            Symptom::SlowAnswers
        }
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
