//! Measures how fast sealing frees a log that has a backlog, so that producers can be admitted as fast.
//!
//! Room comes back a whole range at a time. Whoever takes it at once leaves the producers with nothing until
//! the next, which on a narrow bucket is many seconds away.
//!
//! Invariant: there is no rate while sealing keeps up, or has stopped. So a jump in load is not held to
//! the load before it, and an outage has the whole log.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::Moment;

/// A log that is fuller has a backlog.
const BACKLOG_FROM: f64 = 0.25;
const MOST_RELEASES: usize = 64;
/// Sealing has stopped after so many times its longest pause of late, and no sooner than the next.
const PAUSES_OF_A_STOP: u32 = 3;
const LEAST_STOP: Duration = Duration::from_secs(10);
/// Until a second release has come.
const LONGEST_FIRST_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct SealingRate {
    used: f64,
    /// When room was freed, and how many bytes.
    releases: VecDeque<(Moment, f64)>,
    stopped_at: Moment,
}

impl SealingRate {
    /// `fullness` is a share of `quota`.
    pub fn note(&mut self, now: Moment, fullness: f64, quota: u64) {
        // No share of nothing is a backlog.
        if quota == 0 {
            *self = Self::default();
            return;
        }
        let (used, backlog) = (fullness * quota as f64, BACKLOG_FROM * quota as f64);
        let freed = std::mem::replace(&mut self.used, used) - used;
        if used < backlog || now >= self.stopped_at {
            self.releases.clear();
        }
        // Less is rounding, or a change of the quota.
        if used < backlog || freed < backlog / 1024.0 {
            return;
        }
        self.releases.push_back((now, freed));
        // Ranges that share a narrow bucket land together. Less than a whole quota might be one such burst.
        while self.releases.len() > MOST_RELEASES || self.freed_after(1) >= quota as f64 {
            self.releases.pop_front();
        }
        let pauses = self.releases.iter().zip(self.releases.iter().skip(1)).map(|(a, b)| b.0 - a.0);
        let patience = pauses.max().map_or(LONGEST_FIRST_PAUSE, |it| it * PAUSES_OF_A_STOP);
        self.stopped_at = now + patience.max(LEAST_STOP);
    }

    /// In bytes a second.
    pub fn get(&self) -> Option<f64> {
        let time = self.releases.back()?.0 - self.releases.front()?.0;
        (!time.is_zero()).then(|| self.freed_after(0) / time.as_secs_f64())
    }

    fn freed_after(&self, release: usize) -> f64 {
        self.releases.iter().skip(release + 1).map(|it| it.1).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_land_together_do_not_pass_for_a_quick_bucket() {
        let (mut rate, mut now) = (SealingRate::default(), Moment::START);
        for burst in 0..10 {
            now = now + Duration::from_secs(9);
            for left in (7..=13).rev() {
                now = now + Duration::from_millis(100);
                rate.note(now, f64::from(left) / 16.0, 16_000);
                // Six ranges of 1,000 bytes land in each 9.7 s.
                let measured = rate.get().unwrap_or_default();
                assert!(burst < 4 || (500.0..900.0).contains(&measured), "{measured}");
            }
        }
    }

    #[test]
    fn a_log_without_a_quota_has_no_rate() {
        let mut rate = SealingRate::default();
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        for (second, fullness) in (0..).zip([0.75, 0.625, 0.5]) {
            rate.note(at(second), fullness, 8000);
        }
        assert_eq!(rate.get(), Some(1000.0));
        rate.note(at(3), 1.0, 0);
        assert_eq!(rate.get(), None);
    }
}
