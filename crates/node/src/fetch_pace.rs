//! How long a fetch that would get only a few records waits for a few more.
//!
//! A fetch costs about the same whatever it carries, so a thousand consumers that keep up would take
//! all of a broker's processors, and delay its producers. The pace therefore stretches with their
//! number. Invariant: it stays between the configured pace and [`LONGEST`] times that.

use std::time::Duration;

use weir_records::Moment;

/// About half a core's worth.
const FETCHES_PER_S: u32 = 25_000;
/// With the default pace, this keeps a record's whole way to its consumer under 50 ms.
const LONGEST: u32 = 3;
const WINDOW: Duration = Duration::from_millis(100);

pub(crate) struct FetchPace {
    shortest: Duration,
    pace: Duration,
    since: Moment,
    held: u32,
}

impl FetchPace {
    pub fn new(shortest: Duration) -> Self {
        Self { shortest, pace: shortest, since: Moment::START, held: 0 }
    }

    pub fn get(&self) -> Duration {
        self.pace
    }

    /// Counts a fetch that was made to wait. Pacing would not make the others any fewer.
    pub fn held(&mut self, now: Moment) {
        self.held += 1;
        let window = now - self.since;
        if window >= WINDOW {
            let excess = f64::from(self.held) / window.as_secs_f64() / f64::from(FETCHES_PER_S);
            self.pace = self.pace.mul_f64(excess).clamp(self.shortest, self.shortest * LONGEST);
            (self.since, self.held) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_follows_the_number_of_consumers_within_its_bounds() {
        let (mut pace, mut now) = (FetchPace::new(Duration::from_millis(6)), Moment::START);
        for (consumers, millis) in [(40, 6), (300, 12), (5000, 18), (40, 6)] {
            let until = now + Duration::from_secs(2);
            while now < until {
                now = now + pace.get() / consumers;
                pace.held(now);
            }
            assert_eq!((pace.get().as_secs_f64() * 1000.0).round(), f64::from(millis));
        }
    }
}
