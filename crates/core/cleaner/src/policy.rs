//! When a partition is compacted, and when its tombstones go.

use std::time::Duration;

use weir_types::{Offset, Timestamp};

const NO_DEADLINE: Duration = Duration::from_millis(i64::MAX as u64);

/// A topic's settings for compaction, which mean what they do in Kafka.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    pub min_lag: Duration,
    pub max_lag: Duration,
    pub delete_retention: Duration,
    pub min_dirty_ratio: DirtyRatio,
    pub segment_time: Duration,
    pub segment_bytes: u64,
    /// How far ahead a producer may date a record.
    pub max_lead: Duration,
    /// `retention.bytes` applies. It would count what is spared, and delete other keys' only values for it.
    pub is_bounded_by_size: bool,
}

/// The share of a partition's bytes that is not yet compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DirtyRatio {
    millionths: u32,
}

impl DirtyRatio {
    /// `None` unless it is from 0 to 1.
    pub fn new(share: f64) -> Option<Self> {
        (0.0..=1.0).contains(&share).then(|| Self { millionths: (share * 1e6).round() as u32 })
    }
}

/// What the index says of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The size of its prefix.
    pub clean_bytes: u64,
    /// The size of the sealed records after that which are [old enough](Policy::is_old_enough).
    pub cleanable_bytes: u64,
    pub oldest_cleanable: Option<Timestamp>,
}

impl Backlog {
    pub fn dirty_ratio(&self) -> DirtyRatio {
        let (clean, dirty) = (self.clean_bytes as f64, self.cleanable_bytes as f64);
        DirtyRatio::new(dirty / (clean + dirty)).unwrap_or_default()
    }
}

impl Policy {
    /// Whether records that are dated up to `newest` may be compacted.
    pub fn is_old_enough(&self, newest: Timestamp, now: Timestamp) -> bool {
        // Without a lag, a record from the future must not hold up those behind it.
        self.min_lag.is_zero() || newest + self.min_lag <= now
    }

    /// Whether records may wait for a reader at all. Only their dates then say when their deadline is,
    /// so it must be well beyond what a producer's clock can add to those.
    pub fn may_spare(&self) -> bool {
        !self.is_bounded_by_size
            && (self.max_lag >= NO_DEADLINE || self.max_lag / 2 > self.max_lead)
    }

    /// For the deadline of a record with this date, which earlier rounds may have spared.
    pub fn earliest_arrival(&self, date: Timestamp) -> Timestamp {
        if self.may_spare() && self.max_lag < NO_DEADLINE { date - self.max_lead } else { date }
    }

    /// Whether the deadline leaves time to spare records with these dates. One that is further ahead than is now
    /// allowed says nothing of its arrival.
    pub fn can_wait(&self, (oldest, newest): (Timestamp, Timestamp), now: Timestamp) -> bool {
        self.max_lag >= NO_DEADLINE
            || (newest <= now + self.max_lead && now < self.earliest_arrival(oldest) + self.max_lag)
    }

    /// Whether Kafka's active segment could hold these records, which would then supersede nothing.
    /// As there, their dates' span counts and not their age, so that a replay of old records is spared too.
    pub fn fits_a_segment(&self, bytes: u64, (oldest, newest): (Timestamp, Timestamp)) -> bool {
        bytes < self.segment_bytes && newest < oldest + self.segment_time
    }

    pub fn is_due(&self, backlog: &Backlog, tombstones: &Tombstones, now: Timestamp) -> bool {
        (backlog.cleanable_bytes > 0 && backlog.dirty_ratio() >= self.min_dirty_ratio)
            || backlog.oldest_cleanable.is_some_and(|oldest| oldest + self.max_lag <= now)
            || tombstones.expired_below(self) > Offset(0)
    }
}

/// For how long a prefix has held its tombstones: those below each offset for at least that time.
/// The offsets rise, and the ages fall.
///
/// `delete.retention.ms` counts from a tombstone's first compaction, and not from its timestamp. Until then a
/// reader could still be given the value that it deletes, and must get the time to reach it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tombstones(pub Vec<(Offset, Duration)>);

impl Tombstones {
    const MOST_MARKS: usize = 8;

    pub fn expired_below(&self, policy: &Policy) -> Offset {
        let expired = self.0.iter().take_while(|(_, age)| *age >= policy.delete_retention);
        expired.last().map_or(Offset(0), |(below, _)| *below)
    }

    pub fn age_by(&mut self, time: Duration) {
        self.0.iter_mut().for_each(|(_, age)| *age = age.saturating_add(time));
    }

    /// Notes a round. Its new tombstones must not be aged until its prefix is served.
    pub fn advance(&mut self, expired_below: Offset, new_below: Option<Offset>) {
        let marks = &mut self.0;
        marks.retain(|(below, _)| *below > expired_below);
        marks.extend(new_below.map(|below| (below, Duration::ZERO)));
        if marks.len() > Self::MOST_MARKS {
            // A dropped mark's tombstones wait for the next. The first is never dropped, so each gets its turn.
            let span = |&at: &usize| marks[at + 1].1.abs_diff(marks[at - 1].1);
            (1..marks.len() - 1).min_by_key(span).map(|at| marks.remove(at));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn policy() -> Policy {
        Policy {
            min_lag: SECOND,
            max_lag: 10 * SECOND,
            delete_retention: 100 * SECOND,
            min_dirty_ratio: DirtyRatio::new(0.5).unwrap(),
            ..Policy::default()
        }
    }

    #[test]
    fn a_partition_is_due_by_its_ratio_or_its_lag_or_an_expired_tombstone() {
        let is_due = |cleanable_bytes, marks: &[_], now| {
            let oldest_cleanable = (cleanable_bytes > 0).then_some(Timestamp(0));
            let backlog = Backlog { clean_bytes: 100, cleanable_bytes, oldest_cleanable };
            policy().is_due(&backlog, &Tombstones(marks.to_vec()), Timestamp(now))
        };
        assert_eq!([99, 100].map(|bytes| is_due(bytes, &[], 5000)), [false, true]);
        assert_eq!([9999, 10_000].map(|now| is_due(1, &[], now)), [false, true]);
        let marks = |ms| [(Offset(7), Duration::from_millis(ms))];
        assert_eq!([99_999, 100_000].map(|ms| is_due(0, &marks(ms), 0)), [false, true]);
    }

    #[test]
    fn a_clean_partition_is_not_due_even_at_a_ratio_of_zero() {
        let backlog = Backlog { clean_bytes: 100, ..Backlog::default() };
        assert!(!Policy::default().is_due(&backlog, &Tombstones::default(), Timestamp(1 << 50)));
    }

    #[test]
    fn frequent_rounds_never_expire_a_tombstone_early_nor_much_too_late() {
        // Each second brings a round with one tombstone, whose offset is that second.
        let (mut tombstones, mut expired_below) = (Tombstones::default(), Offset(0));
        for second in 0..2000 {
            tombstones.age_by(SECOND);
            expired_below = expired_below.max(tombstones.expired_below(&policy()));
            let oldest_age = second - expired_below.0 as i64;
            assert!((second.min(99)..135).contains(&oldest_age), "{oldest_age} at {second}");
            tombstones.advance(expired_below, Some(Offset(second as u64 + 1)));
            assert!(tombstones.0.len() <= Tombstones::MOST_MARKS);
        }
    }
}
