//! What the leader's clock had reached at least, at a moment of this broker's. A transaction's write needs
//! that, since the leader compares its times with those of aborts.
//!
//! Invariant: it never says too much, however either clock runs. It says only what the leader had said by then.

use weir_types::Moment;

/// Then they are thinned to a third or less.
const MOST_READINGS: usize = 512;
/// A reading is kept if the one before it is older by this share of its age.
const SPACING: u32 = 8;

/// When each was heard, and what it said. The oldest comes first.
#[derive(Default)]
pub(super) struct LeaderClock(Vec<(Moment, Moment)>);

impl LeaderClock {
    pub fn hear(&mut self, now: Moment, said: Moment) {
        if self.0.len() >= MOST_READINGS {
            self.0.dedup_by(|later, kept| later.0 - kept.0 <= (now - later.0) / SPACING);
        }
        self.0.push((now, said));
    }

    pub fn at(&self, moment: Moment) -> Moment {
        let heard = &self.0[..self.0.partition_point(|it| it.0 < moment)];
        heard.last().map_or(Moment::START, |it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_leaders_clock_is_never_overstated_and_is_known_best_for_recent_moments() {
        let at = |ms| Moment::START + Duration::from_millis(ms);
        let mut clock = LeaderClock::default();
        (1000..=100_000).for_each(|ms| clock.hear(at(ms), at(ms + 50_000)));
        assert!(clock.0.len() <= MOST_READINGS);
        assert_eq!(clock.at(at(1000)), Moment::START);
        for age in [0, 10, 1000, 60_000] {
            let truly = 150_000 - age;
            assert!(
                (at(truly - age / 2 - 1)..at(truly)).contains(&clock.at(at(100_000 - age))),
                "{age}"
            );
        }
    }
}
