//! Decides which gaps of a partition a link may cross. Its topic's policy of today does not say what made them.
//!
//! A gap does not say what it held. If it held a tombstone for a value that Weir has, the key would live on.
//!
//! Invariant: a gap is crossed only if no such tombstone can have expired in it. A tombstone stays for
//! `delete.retention.ms` after it was written, and for as long after its key's value could last be read.

use std::ops::Range;
use std::time::{Duration, SystemTime};

/// What was known at one time of the source's partition, from some offset on.
pub struct Assurance {
    /// By the clock that also counts the time for which the machine sleeps.
    since: SystemTime,
    /// The topic's `delete.retention.ms` at that time.
    retention: Duration,
    /// Its gaps at that time had cost the copy no deletion.
    compared: Range<i64>,
    /// Those that it had among these offsets, in order. Any of them may have been about to expire.
    tombstones: Vec<i64>,
}

impl Assurance {
    /// The copy was empty, or the source had nothing from this offset on.
    pub fn of_nothing_owed(from: i64, since: SystemTime, retention: Duration) -> Self {
        Self::of_comparison(from..from, Vec::new(), since, retention)
    }

    pub fn of_comparison(
        compared: Range<i64>,
        tombstones: Vec<i64>,
        since: SystemTime,
        retention: Duration,
    ) -> Self {
        assert!(tombstones.is_sorted());
        Self { since, retention, compared, tombstones }
    }

    pub fn covers(&self, gap: Range<i64>, now: SystemTime, retention: Duration) -> bool {
        // The other half allows for the source's clock, and for what another link has read a moment earlier.
        let lasts = self.retention.min(retention) / 2;
        let is_recent = now.duration_since(self.since).is_ok_and(|age| age < lasts);
        let next_tombstone =
            self.tombstones.get(self.tombstones.partition_point(|&it| it < gap.start));
        gap.start >= self.compared.start
            && (is_recent || gap.end <= self.compared.end)
            && next_tombstone.is_none_or(|it| !gap.contains(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const THEN: SystemTime = SystemTime::UNIX_EPOCH;

    #[test]
    fn a_link_that_was_caught_up_crosses_later_gaps_until_a_tombstone_may_have_expired() {
        let it = Assurance::of_nothing_owed(10, THEN, 24 * HOUR);
        assert!(it.covers(10..20, THEN + 11 * HOUR, 24 * HOUR));
        assert!(!it.covers(9..20, THEN, 24 * HOUR));
        assert!(!it.covers(10..20, THEN + 12 * HOUR, 48 * HOUR));
        assert!(!it.covers(10..20, THEN + HOUR, HOUR));
        assert!(!it.covers(10..20, THEN - HOUR, 24 * HOUR));
    }

    #[test]
    fn a_comparison_covers_its_offsets_for_good_but_for_a_tombstone_that_has_gone_since() {
        let it = Assurance::of_comparison(10..50, vec![20, 30], THEN, 24 * HOUR);
        let covers = |hours: u32| {
            [10..20, 21..30, 31..50, 15..21, 30..31, 45..51]
                .map(|gap| it.covers(gap, THEN + hours * HOUR, 24 * HOUR))
        };
        assert_eq!(covers(0), [true, true, true, false, false, true]);
        assert_eq!(covers(100), [true, true, true, false, false, false]);
    }
}
