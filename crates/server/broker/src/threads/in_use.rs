//! How many of the producers' threads, or of the consumers', have connections.
//!
//! A thread pays for each wake-up, whether it finds one request or fifty. So a small load is kept on one
//! thread, and more are used as they are needed. A connection that is on the wrong one moves before
//! its next request.
//!
//! Invariant: which thread serves a connection changes only how fast it is served.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use weir_kafka::ConnectionId;

use crate::threads::awake_time::AwakeTime;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Shares of a thread's time. They are low because a request waits for the rest of its thread's turn.
const SPREAD_ABOVE: f64 = 0.65;
const GATHER_BELOW: f64 = 0.5;
/// Each further thread shortens the turns less, and costs as many wake-ups. So [`Limits`] apply from these on.
const FEW_THREADS: usize = 2;
/// Fewer threads must have been enough at this many looks in a row.
const CALM_LOOKS: u32 = 4;
/// A thread that has not slept for this long has met a burst, which cannot wait for the next look.
const SWAMPED_AFTER: Duration = Duration::from_millis(8);

/// When a few threads are too few.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// A share of a thread's time. One limit serves both ways, since fewer threads do the same work in less time.
    full: f64,
    /// The share that a thread takes for its wake-ups alone, and that no other takes over from it.
    overhead: f64,
    swamped_after: Duration,
}

impl Limits {
    /// A produce waits for its shard's tick anyway, and each thread wakes several times in each. A busy one is often awake
    /// for a dozen ticks after a short wait for a processor (journal/fewer-producers-threads.md).
    pub const PRODUCERS: Self =
        Self { full: 0.9, overhead: 0.2, swamped_after: Duration::from_millis(48) };
    /// Each wait for the thread lowers the rate of a reader that is at its limit.
    pub const READERS: Self = Self { full: 0.8, overhead: 0.0, swamped_after: SWAMPED_AFTER };
}

pub(crate) struct ThreadsInUse {
    limits: Limits,
    /// The first so many are.
    count: AtomicUsize,
    pub awake: Vec<Arc<AwakeTime>>,
}

impl ThreadsInUse {
    pub fn new(threads: usize, limits: Limits) -> Self {
        Self { limits, count: 1.into(), awake: (0..threads).map(|_| Arc::default()).collect() }
    }

    /// One that `goes_apart` gets the last thread, as long as the others leave that free. It then waits
    /// neither for a heavy user's turn nor for a busy thread's nap.
    pub fn choose(&self, connection: ConnectionId, goes_apart: bool) -> usize {
        let last = self.awake.len() - 1;
        if goes_apart && self.count.load(Relaxed) <= last {
            last
        } else {
            self.thread_for(connection)
        }
    }

    fn thread_for(&self, connection: ConnectionId) -> usize {
        connection.0 as usize % self.count.load(Relaxed)
    }

    /// For the thread of this number to call before each request.
    pub fn spread_if_swamped(&self, thread: usize) {
        let (all, count) = (self.awake.len(), self.count.load(Relaxed));
        let limit = if count < FEW_THREADS { SWAMPED_AFTER } else { self.limits.swamped_after };
        if count < all && self.awake[thread].since_last_sleep() > limit {
            self.count.store(all, Relaxed);
        }
    }

    /// Follows the load for as long as the process runs.
    pub async fn adjust(&self) {
        let (mut totals, mut looked_at) = (vec![Duration::ZERO; self.awake.len()], Instant::now());
        let mut calm_looks = 0;
        while self.awake.len() > 1 {
            let count = self.count.load(Relaxed);
            tokio::time::sleep(LOOK_EVERY).await;
            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            let share = |(awake, total): (&Arc<AwakeTime>, &mut Duration)| {
                let before = std::mem::replace(total, awake.total());
                total.saturating_sub(before).div_duration_f64(elapsed)
            };
            let shares = Vec::from_iter(self.awake.iter().zip(&mut totals).map(share));
            let next = next_count(self.limits, count, &shares, &mut calm_looks);
            // A burst that came meanwhile counts for more than this average.
            if self.count.compare_exchange(count, next, Relaxed, Relaxed).is_err() {
                calm_looks = 0;
            }
        }
    }
}

/// `shares` says how busy each thread has been, in use or not.
fn next_count(limits: Limits, count: usize, shares: &[f64], calm_looks: &mut u32) -> usize {
    let Limits { full, overhead, .. } = limits;
    let limit = if count < FEW_THREADS { SPREAD_ABOVE } else { full };
    if shares.iter().any(|&share| share > limit) {
        *calm_looks = 0;
        return shares.len().min(count + 1);
    }
    let sum: f64 = shares.iter().sum();
    let needed = |work: f64, each: f64| (work / each) as usize + 1;
    let unless_full = needed(sum - overhead * count as f64, full - overhead);
    let enough = needed(sum, GATHER_BELOW).min(FEW_THREADS).max(unless_full);
    *calm_looks = if enough < count { *calm_looks + 1 } else { 0 };
    if *calm_looks >= CALM_LOOKS { enough } else { count }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts<const N: usize>(count: usize, looks: [[f64; 3]; N]) -> [usize; N] {
        counts_within(Limits::READERS, count, looks)
    }

    fn counts_within<const N: usize>(
        limits: Limits,
        mut count: usize,
        looks: [[f64; 3]; N],
    ) -> [usize; N] {
        let mut calm_looks = 0;
        looks.map(|shares| {
            count = next_count(limits, count, &shares, &mut calm_looks);
            count
        })
    }

    #[test]
    fn a_busy_thread_gets_help_at_once_for_as_long_as_there_is_any() {
        let looks = [[0.6, 0.0, 0.0], [0.7, 0.0, 0.0], [0.1, 0.75, 0.0], [0.1, 0.9, 0.0]];
        assert_eq!(counts(1, looks), [1, 2, 2, 3]);
        assert_eq!(counts(3, [[0.5; 3]; 4]), [3, 3, 3, 2]);
        assert_eq!(counts(3, [[0.9, 0.0, 0.0]; 5]), [3; 5]);
    }

    #[test]
    fn a_small_load_gathers_once_it_has_stayed_small() {
        let (small, large) = ([0.1; 3], [0.6; 3]);
        let looks = [small, small, small, large, small, small, small, small];
        assert_eq!(counts(3, looks), [3, 3, 3, 3, 3, 3, 3, 1]);
    }

    #[test]
    fn a_third_producers_thread_is_given_up_again_if_two_can_carry_the_load() {
        let (on_two, too_much, on_three) = ([0.82, 0.82, 0.0], [0.95, 0.9, 0.0], [0.63; 3]);
        let looks = [on_two, too_much, on_three, on_three, on_three, on_three, on_two];
        assert_eq!(counts_within(Limits::PRODUCERS, 2, looks), [2, 3, 3, 3, 3, 2, 2]);
        assert_eq!(counts_within(Limits::PRODUCERS, 3, [[0.7; 3]; 5]), [3; 5]);
    }

    #[test]
    fn a_light_connection_has_the_last_thread_until_the_others_need_it() {
        let threads = ThreadsInUse::new(4, Limits::PRODUCERS);
        for (count, light, heavy) in [(1, 3, 0), (3, 3, 2), (4, 1, 1)] {
            threads.count.store(count, Relaxed);
            assert_eq!([true, false].map(|it| threads.choose(ConnectionId(5), it)), [light, heavy]);
        }
    }

    #[test]
    fn a_thread_that_cannot_sleep_calls_for_all_the_others() {
        let threads = ThreadsInUse::new(4, Limits::PRODUCERS);
        threads.spread_if_swamped(0);
        assert_eq!(threads.thread_for(ConnectionId(7)), 0);
        threads.awake[0].wakes();
        std::thread::sleep(2 * SWAMPED_AFTER);
        threads.spread_if_swamped(0);
        assert_eq!(threads.thread_for(ConnectionId(7)), 3);
    }
}
