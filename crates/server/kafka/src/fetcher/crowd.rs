//! Chooses each fetch's pace, by how many busy consumers the broker has and whose they are.
//!
//! A fetch costs about the same whatever it carries, so a thousand consumers that keep up would take all of
//! a broker's processors. A few cost little, and are answered at once. By Little's law, fetches come at the
//! rate of those that wait divided by their pace. So a pace in proportion to their number bounds that rate.
//!
//! Each user has an equal share of the rate, so a user with few consumers is not paced for another's many.
//!
//! Invariant: a pace is at most [`LONGEST`] times the configured one.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use weir_node::FetchPace;
use weir_types::{KeyedMap, UserKey};

/// How many ticks the configured pace has. With fewer, each would keep the shards from their produces for longer.
const TICKS: usize = 4;
/// With the default pace, this keeps a record's whole way to its consumer under 50 ms.
const LONGEST: usize = 4;
/// Up to the configured pace. With the default, that is 4,000 fetches a second.
const CONSUMERS_FOR_A_TICK: usize = 8;
/// Beyond it. That is 25,000 a second, which take about half a core.
const CONSUMERS_FOR_A_FURTHER_TICK: usize = 50;
/// To look at so many partitions costs as much as one more fetch.
const PARTITIONS_FOR_A_CONSUMER: usize = 32;

/// One for all the threads of a broker.
#[derive(Debug)]
pub struct Crowd {
    tick: Duration,
    waiting: Mutex<Waiting>,
}

/// The fetches of busy consumers that have yet to be answered.
#[derive(Debug, Default)]
struct Waiting {
    all: usize,
    /// Only of the users who have any.
    by_user: KeyedMap<u32, usize>,
}

/// A fetch counts until this is dropped.
pub struct InCrowd<'a> {
    crowd: &'a Crowd,
    user: UserKey,
}

impl Crowd {
    /// `pace` is that of a few dozen consumers.
    pub fn new(pace: Duration) -> Self {
        Self { tick: pace / TICKS as u32, waiting: Mutex::default() }
    }

    /// A consumer is busy if it had to wait no longer than this for its last records.
    pub fn busy_within(&self) -> Duration {
        self.tick * (2 * TICKS * LONGEST) as u32
    }

    /// The pace of a fetch of so many partitions, which is counted if its consumer `is_busy`.
    pub fn join(
        &self,
        user: UserKey,
        partitions: usize,
        is_busy: bool,
    ) -> (FetchPace, Option<InCrowd<'_>>) {
        let mut waiting = self.lock();
        let own = if is_busy {
            waiting.all += 1;
            *waiting.by_user.entry(user.bits()).and_modify(|own| *own += 1).or_insert(1)
        } else {
            waiting.by_user.get(&user.bits()).copied().unwrap_or(0)
        };
        // As many as there would be if every user had as many as this one.
        let consumers = waiting.all.min(own * waiting.by_user.len());
        drop(waiting);

        let load = consumers + partitions / PARTITIONS_FOR_A_CONSUMER;
        let ticks = rounded(load, CONSUMERS_FOR_A_TICK).min(TICKS);
        let stretched = rounded(consumers, CONSUMERS_FOR_A_FURTHER_TICK).min(TICKS * LONGEST);
        let pace = FetchPace { tick: self.tick, ticks: ticks.max(stretched) as u32 };
        (pace, is_busy.then(|| InCrowd { crowd: self, user }))
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("nothing panics while it is locked")
    }
}

impl Drop for InCrowd<'_> {
    fn drop(&mut self) {
        let (mut waiting, user) = (self.crowd.lock(), self.user.bits());
        waiting.all -= 1;
        let own = waiting.by_user.get_mut(&user).expect("it was counted");
        *own -= 1;
        if *own == 0 {
            waiting.by_user.remove(&user);
        }
    }
}

fn rounded(dividend: usize, divisor: usize) -> usize {
    (dividend + divisor / 2) / divisor
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(8);

    fn waiting(crowd: &Crowd, users: impl Iterator<Item = u32>) -> Vec<InCrowd<'_>> {
        users.filter_map(|user| crowd.join(UserKey::from_bits(user), 1, true).1).collect()
    }

    fn pace_ms(crowd: &Crowd, user: u32, partitions: usize) -> u128 {
        crowd.join(UserKey::from_bits(user), partitions, true).0.period().as_millis()
    }

    #[test]
    fn the_pace_follows_the_number_of_consumers_within_its_bounds() {
        let crowd = Crowd::new(PACE);
        for (consumers, millis) in [(1, 0), (3, 0), (8, 2), (40, 8), (300, 12), (5000, 32), (1, 0)]
        {
            let of_one_user = waiting(&crowd, (1..consumers).map(|_| 0));
            assert_eq!(pace_ms(&crowd, 0, 1), millis);
            drop(of_one_user);
            let _of_as_many_users = waiting(&crowd, 1..consumers);
            assert_eq!(pace_ms(&crowd, 0, 1), millis);
        }
        assert!(crowd.lock().by_user.is_empty());
    }

    #[test]
    fn a_user_with_one_consumer_is_not_paced_for_another_users_thousands() {
        let crowd = Crowd::new(PACE);
        let _others = waiting(&crowd, (0..5000).map(|_| 1));
        assert_eq!((pace_ms(&crowd, 0, 1), pace_ms(&crowd, 1, 1)), (0, 32));
    }

    #[test]
    fn a_lone_consumer_of_many_partitions_is_paced_but_never_beyond_the_configured_pace() {
        let paces = [10, 100, 1000, 60_000].map(|it| pace_ms(&Crowd::new(PACE), 0, it));
        assert_eq!(paces, [0, 2, 8, 8]);
    }
}
