//! Keeps a busy client thread from being woken for each request.
//!
//! Waking a sleeping thread costs more than serving a small produce, and whoever sent the packet
//! pays for it too. So a busy thread takes a short sleep, which no client interrupts, before it looks
//! at its sockets again, and then finds dozens of requests. Network cards do the same with their
//! interrupts. A quiet thread never does this, so a lone producer does not wait. A shard's answers
//! do end the sleep, since they come dozens at a time anyway. While a shard is paced, the sleep
//! keeps to the `entry_ticks`.
//!
//! The entry of a tick waits until the producers' threads have served what they found. So one that finds much
//! also looks between ticks, if processors are idle (journal/a-leader-near-a-full-thread.md).

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_node::Answers;

use crate::mailbox::Mailbox;
use crate::node_handle::NodeHandle;
use crate::threads::awake_time::AwakeTime;
use crate::threads::entry_ticks::EntryTicks;

/// A sleep must gather this many requests, on average, to be worth its delay.
const WORTHWHILE: f32 = 1.0;
/// The rate of requests is averaged over about this many sleeps.
const AVERAGED_OVER: f32 = 16.0;
/// A thread that has lately slept for less than this share of its time is full.
const LEAST_SLEEP: f32 = 0.1;
const SLEEP_AVERAGED_OVER: Duration = Duration::from_millis(50);
/// A thread that sleeps for less than this share of its time would hold up each entry for over half a tick.
const FINDS_MUCH_BELOW: f32 = 0.55;
/// A nap ends about 0.05 ms late if a processor is idle. On a crowded machine, more naps only lengthen its queues.
const PUNCTUAL: Duration = Duration::from_micros(150);
/// One stall says little about the processors, so it counts for no more than this.
const LATEST: Duration = Duration::from_millis(2);
const LATENESS_AVERAGED_OVER: u32 = 64;

thread_local! {
    static LATENESS: Cell<Lateness> = Cell::default();
    static SLEEP_SHARE: Cell<SleepShare> = Cell::new(SleepShare { share: 1.0, at: Instant::now() });
    static REQUESTS: Cell<f32> = const { Cell::new(0.0) };
    static WOKE_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Clone)]
pub(crate) struct PollCoalescing {
    pub nap: Duration,
    pub answers: Arc<Mailbox<Answers>>,
    pub awake: Arc<AwakeTime>,
    pub ticks: Arc<EntryTicks>,
    /// The thread's number, if it is a producers' thread.
    pub among_producers: Option<usize>,
    pub node: NodeHandle,
}

pub(crate) fn count_request() {
    REQUESTS.set(REQUESTS.get() + 1.0);
}

/// Whether this thread should take on no work that another can do.
pub(crate) fn is_full() -> bool {
    SLEEP_SHARE.get().after(Instant::now(), false).share < LEAST_SLEEP
}

/// A moving average, as of `at`.
#[derive(Clone, Copy)]
struct SleepShare {
    share: f32,
    at: Instant,
}

impl SleepShare {
    fn after(self, now: Instant, has_slept: bool) -> Self {
        let kept = (-(now - self.at).div_duration_f32(SLEEP_AVERAGED_OVER)).exp();
        Self { share: self.share * kept + f32::from(has_slept) * (1.0 - kept), at: now }
    }
}

/// A moving average of how late this thread's naps have ended.
#[derive(Clone, Copy, Default)]
struct Lateness(Duration);

impl Lateness {
    fn after(self, late: Duration) -> Self {
        Self((self.0 * (LATENESS_AVERAGED_OVER - 1) + late.min(LATEST)) / LATENESS_AVERAGED_OVER)
    }

    fn allows_looks_between_ticks(self, sleep_share: f32) -> bool {
        self.0 < PUNCTUAL && sleep_share < FINDS_MUCH_BELOW
    }
}

impl PollCoalescing {
    /// Call when the thread has nothing left to do, before it waits for its sockets.
    pub fn sleep(&self) {
        self.awake.falls_asleep();
        SLEEP_SHARE.set(SLEEP_SHARE.get().after(Instant::now(), false));
        let is_busy = REQUESTS.get() >= WORTHWHILE * AVERAGED_OVER;
        let (clock, woke_at) = (self.node.clock, WOKE_AT.get());
        let (now, looked) = (clock.now(), clock.moment(woke_at));
        let next = match self.among_producers {
            Some(thread) => self.ticks.for_producers(thread, now, looked, is_busy),
            None => self.ticks.for_consumers(now, looked),
        };
        if let Some(pace) = next.tells_the_shards {
            self.node.tick_paced_shards(pace);
        }
        if is_busy {
            let until = next.looks_at.map_or(woke_at + self.nap, |at| clock.instant(at));
            let looks_between = self.among_producers.is_some()
                && next.looks_at.is_some()
                && LATENESS.get().allows_looks_between_ticks(SLEEP_SHARE.get().share);
            self.nap_until(if looks_between {
                until.min(Instant::now() + self.nap / 2)
            } else {
                until
            });
        }
    }

    fn nap_until(&self, until: Instant) {
        let Some(longest) = until.checked_duration_since(Instant::now()) else { return };
        self.answers.nap(longest);
        if let Some(late) = Instant::now().checked_duration_since(until) {
            LATENESS.set(LATENESS.get().after(late));
        }
    }

    /// Call when that wait ends.
    pub fn wake(&self) {
        self.awake.wakes();
        let now = Instant::now();
        SLEEP_SHARE.set(SLEEP_SHARE.get().after(now, true));
        let sleeps =
            (now - WOKE_AT.replace(now)).div_duration_f32(self.nap.max(Duration::from_nanos(1)));
        REQUESTS.set(REQUESTS.get() / (1.0 + sleeps / AVERAGED_OVER));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_full_only_once_it_has_hardly_slept_for_a_while() {
        let is_full_after = |millis, awake_micros| {
            let mut it = SleepShare { share: 1.0, at: Instant::now() };
            for _ in 0..millis {
                it = it.after(it.at + Duration::from_micros(awake_micros), false);
                it = it.after(it.at + Duration::from_micros(1000 - awake_micros), true);
            }
            it.share < LEAST_SLEEP
        };
        assert!(!is_full_after(1000, 850));
        assert!(!is_full_after(20, 1000));
        assert!(is_full_after(1000, 950));
    }

    #[test]
    fn a_thread_looks_between_ticks_only_while_it_finds_much_and_processors_are_idle() {
        let after = |from: Lateness, naps, micros| {
            (0..naps).fold(from, |it, _| it.after(Duration::from_micros(micros)))
        };
        let idle = after(Lateness::default(), 1000, 50);
        assert!(idle.allows_looks_between_ticks(0.4) && !idle.allows_looks_between_ticks(0.8));
        assert!(after(idle, 1, 100_000).allows_looks_between_ticks(0.4), "one stall");
        let crowded = after(idle, 100, 400);
        assert!(!crowded.allows_looks_between_ticks(0.4));
        assert!(after(crowded, 100, 50).allows_looks_between_ticks(0.4));
    }
}
