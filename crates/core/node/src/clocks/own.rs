//! This broker's own clock, and what the bucket makes of it.
//!
//! Invariant: it never votes for a time that the bucket has refused, and steps back only once the
//! bucket has accepted the earlier time.

use std::time::Duration;

use weir_machine::RunningTime;
use weir_types::{Moment, Timestamp};

/// The two clocks are not read at the same instant, so a smaller difference is no step.
pub(super) const LEAST_STEP: Duration = Duration::from_secs(1);

/// S3 refuses a request that is signed 15 minutes off, so the bucket is a witness of the time.
/// Each verdict has the moment at which its request was begun.
#[derive(Clone, Copy, Default)]
pub(crate) enum Witness {
    #[default]
    Silent,
    Accepts(Moment),
    Refuses(Moment),
}

#[derive(Clone, Copy)]
pub(super) struct OwnClock {
    pub read_at: Moment,
    pub wall: RunningTime,
    stepped_at: Moment,
    /// Of the clock as it has been since that step.
    verdict: Witness,
    last_accepted: Option<RunningTime>,
}

impl OwnClock {
    pub fn read(last: Option<Self>, now: Moment, wall: Timestamp, bucket: Witness) -> Self {
        let wall = RunningTime::new(now, wall);
        let stepped_at = last.map_or(Moment::START, |last| {
            let step = wall.ahead_of(last.wall).max(last.wall.ahead_of(wall));
            if step < LEAST_STEP { last.stepped_at } else { now }
        });
        let verdict = match bucket {
            Witness::Accepts(asked) | Witness::Refuses(asked) if asked >= stepped_at => bucket,
            _ => Witness::Silent,
        };
        let last_accepted = match verdict {
            Witness::Accepts(_) => Some(wall),
            _ => last.and_then(|it| it.last_accepted),
        };
        Self { read_at: now, wall, stepped_at, verdict, last_accepted }
    }

    pub fn is_accepted(self) -> bool {
        matches!(self.verdict, Witness::Accepts(_))
    }

    pub fn is_refused(self) -> bool {
        matches!(self.verdict, Witness::Refuses(_))
    }

    /// `before` stands for the time until the bucket has accepted any in this process.
    pub fn vote(self, before: Option<RunningTime>) -> Option<RunningTime> {
        match self.verdict {
            Witness::Accepts(_) => Some(self.wall),
            // A clock that has drifted this far has no better time to go back to.
            Witness::Refuses(_) => self.last_accepted.filter(|it| !it.is_near(self.wall)),
            Witness::Silent => Some(self.wall).max(self.last_accepted.or(before)),
        }
    }
}
