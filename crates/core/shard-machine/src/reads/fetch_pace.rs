//! When a fetch that would get only a few records is answered: on its *fetch tick*.
//!
//! A fetch costs about the same whatever it carries, so a thousand consumers that keep up would take
//! all of a broker's processors, and delay its producers. The pace therefore stretches with their
//! number. A pace has only a few ticks, so that many fetches share each wake-up. Readers of the same
//! partitions have the same fetch tick, and so ask for the same bytes at the same moment.
//!
//! Invariant: the pace stays between the configured one and [`LONGEST`] times that, and no fetch is
//! further than one pace from its next fetch tick.

use std::time::Duration;

use weir_machine::interface::query::FetchTick;
use weir_types::Moment;

/// The pace stretches to keep to this rate, which takes about half a core.
const FETCHES_PER_S: u32 = 25_000;
/// With the default pace, this keeps a record's whole way to its consumer under 50 ms.
const LONGEST: u32 = 4;
/// How many ticks the configured pace has. With fewer, each would keep the node from its produces
/// for longer.
const TICKS: u32 = 4;
const WINDOW: Duration = Duration::from_millis(100);
const LONGEST_IDLE_TICK: Duration = Duration::from_millis(64);

pub(crate) struct FetchPace {
    tick: Duration,
    /// The length of the pace, in ticks.
    ticks: f64,
    /// When the present window began, and how many fetches have been held in it.
    since: Moment,
    held: u32,
}

impl FetchPace {
    pub fn new(shortest: Duration) -> Self {
        Self { tick: shortest / TICKS, ticks: TICKS.into(), since: Moment::START, held: 0 }
    }

    pub fn next(&self, fetch_tick: FetchTick, after: Moment) -> Moment {
        let ticks = self.ticks.round() as u32;
        next_multiple(after, self.tick * ticks, self.tick * (fetch_tick.0 % ticks))
    }

    /// Counts a fetch that was made to wait. Pacing would not make the others any fewer.
    pub fn count_held(&mut self, now: Moment) {
        self.held += 1;
        let window = now - self.since;
        if window >= WINDOW {
            let excess = f64::from(self.held) / window.as_secs_f64() / f64::from(FETCHES_PER_S);
            self.ticks = (self.ticks * excess).clamp(TICKS.into(), (TICKS * LONGEST).into());
            self.since = now;
            self.held = 0;
        }
    }
}

/// When to give up on a wait that began at `since`: never early, and at most a tenth late. Waits
/// end together, because waking the threads for a fetch with no news costs more than answering it.
pub(crate) fn end_of_wait(since: Moment, wait: Duration) -> Moment {
    let ticks = std::iter::successors(Some(LONGEST_IDLE_TICK), |&tick| Some(tick / 2));
    let tick = ticks.take(7).find(|&tick| tick <= wait / 10).unwrap_or_default();
    next_multiple(since + wait, tick, Duration::ZERO)
}

/// The first moment later than `after` that is `offset` past a multiple of `period`, if that is not
/// zero.
fn next_multiple(after: Moment, period: Duration, offset: Duration) -> Moment {
    let since = (after + period - (Moment::START + offset)).as_nanos() as u64;
    let past = since.checked_rem(period.as_nanos() as u64).unwrap_or(0);
    after + (period - Duration::from_nanos(past))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use weir_types::PartitionId;
    use weir_types::TopicId;

    use super::*;

    const PACE: Duration = Duration::from_millis(8);

    fn fetch_tick(topic: u32) -> FetchTick {
        FetchTick::of_partitions(
            [7, 3].into_iter().map(|index| PartitionId::new(TopicId(topic), index)),
        )
    }

    fn moments() -> impl Iterator<Item = Moment> {
        (0..1000).map(|n| Moment::START + Duration::from_micros(n * 499))
    }

    #[test]
    fn the_pace_follows_the_number_of_consumers_within_its_bounds() {
        let (mut pace, mut now) = (FetchPace::new(PACE), Moment::START);
        let period = |pace: &FetchPace| {
            let first = pace.next(fetch_tick(0), Moment::START);
            pace.next(fetch_tick(0), first) - first
        };
        for (consumers, millis) in [(40, 8), (300, 12), (5000, 32), (40, 8)] {
            let until = now + Duration::from_secs(2);
            while now < until {
                now = now + period(&pace) / consumers;
                pace.count_held(now);
            }
            assert_eq!(period(&pace).as_millis(), millis);
        }
    }

    #[test]
    fn a_fetch_tick_is_within_one_pace_and_topics_are_spread_over_the_ticks() {
        let pace = FetchPace::new(PACE);
        for now in moments() {
            let fetch_ticks: BTreeSet<_> =
                (0..40).map(|topic| pace.next(fetch_tick(topic), now)).collect();
            assert_eq!(fetch_ticks.len(), TICKS as usize);
            assert!(fetch_ticks.iter().all(|&at| now < at && at <= now + PACE));
            assert_eq!(FetchPace::new(Duration::ZERO).next(fetch_tick(0), now), now);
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
