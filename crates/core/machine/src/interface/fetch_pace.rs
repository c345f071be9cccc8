//! When a fetch that would get only a few records is answered: on its *fetch tick*.
//!
//! The Kafka layer chooses each fetch's pace, by how many consumers the broker has. Fetches are answered on
//! as few of a pace's ticks as will do, so that many share each wake-up and each confirmation of a leader. Readers of
//! the same partitions have the same fetch tick, and so ask for the same bytes at the same moment.
//!
//! Invariant: no fetch is further than one pace from its next fetch tick.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use weir_types::{Moment, PartitionId};

const LONGEST_IDLE_TICK: Duration = Duration::from_millis(64);

/// A fetch is answered at most once in so many ticks. The default is at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FetchPace {
    pub tick: Duration,
    pub ticks: u32,
    /// Over how many of those the fetches are spread. None counts as one.
    pub ticks_in_use: u32,
}

impl FetchPace {
    pub fn period(self) -> Duration {
        self.tick * self.ticks
    }

    /// The first fetch tick after `now` of whoever reads these partitions. Without a pace it is `now`.
    pub fn next_tick(self, now: Moment, partitions: impl Iterator<Item = PartitionId>) -> Moment {
        if self.ticks == 0 {
            return now;
        }
        let in_use = self.ticks_in_use.clamp(1, self.ticks);
        let own = FxBuildHasher.hash_one(partitions.min()) as u32 % in_use;
        next_multiple(now, self.period(), self.tick * (own * self.ticks / in_use))
    }
}

/// When to give up on a wait that began at `since`: never early, and at most a tenth late. Waits
/// end together, because waking the threads for a fetch with no news costs more than answering it.
pub fn end_of_wait(since: Moment, wait: Duration) -> Moment {
    let ticks = std::iter::successors(Some(LONGEST_IDLE_TICK), |&tick| Some(tick / 2));
    let tick = ticks.take(7).find(|&tick| tick <= wait / 10).unwrap_or_default();
    next_multiple(since + wait, tick, Duration::ZERO)
}

/// The first moment later than `after` that is `offset` past a multiple of `period`, if that is not
/// zero.
pub fn next_multiple(after: Moment, period: Duration, offset: Duration) -> Moment {
    let since = (after + period - (Moment::START + offset)).as_nanos() as u64;
    let past = since.checked_rem(period.as_nanos() as u64).unwrap_or(0);
    after + (period - Duration::from_nanos(past))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use weir_types::TopicId;

    use super::*;

    fn of_topic(topic: u32) -> impl Iterator<Item = PartitionId> {
        [7, 3].into_iter().map(move |index| PartitionId::new(TopicId(topic), index))
    }

    fn moments() -> impl Iterator<Item = Moment> {
        (0..1000).map(|n| Moment::START + Duration::from_micros(n * 499))
    }

    #[test]
    fn a_fetch_tick_is_within_one_pace_and_topics_are_spread_over_the_ticks_in_use() {
        for (now, ticks_in_use) in moments().zip((0..=5).cycle()) {
            let pace = FetchPace { tick: Duration::from_millis(2), ticks: 4, ticks_in_use };
            let fetch_ticks: BTreeSet<_> =
                (0..40).map(|topic| pace.next_tick(now, of_topic(topic))).collect();
            assert_eq!(fetch_ticks.len() as u32, ticks_in_use.clamp(1, 4));
            assert!(fetch_ticks.iter().all(|&at| now < at && at <= now + pace.period()));
            for none in
                [FetchPace { ticks: 0, ..pace }, FetchPace { ticks: 4, ..Default::default() }]
            {
                assert_eq!(none.next_tick(now, of_topic(0)), now);
            }
        }
    }

    #[test]
    fn waits_end_together_but_never_early_and_at_most_a_tenth_late() {
        for wait in [0, 5, 10, 100, 500, 30_000].map(Duration::from_millis) {
            let mut lasts = moments().map(|since| end_of_wait(since, wait) - since);
            assert!(lasts.all(|lasts| (wait..=wait + wait / 10).contains(&lasts)));
        }
        let ends = moments().map(|since| end_of_wait(since, Duration::from_millis(500)));
        assert!(ends.collect::<BTreeSet<_>>().len() <= 17);
    }
}
