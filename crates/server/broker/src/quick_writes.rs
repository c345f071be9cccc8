//! Whether the first shard thread should write the log itself (journal/writing-without-a-hand-off.md).
//!
//! It hears nobody while it writes. So it does that only while it has time to spare, and while slow
//! writes are so rare that they cannot show in a p99.
//!
//! Invariant: this changes only how fast a write is.

use std::time::{Duration, Instant};

/// A third of the usual pace. A leader's followers seldom answer sooner.
const QUICK: Duration = Duration::from_micros(300);
/// After a slower write, the log's thread makes the writes for this many times as long as that one took.
const REST_FOR: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(5);
/// A share of the thread's time. Above it, work would queue behind the writes.
const BUSY_ABOVE: f64 = 0.7;
const AVERAGED_OVER: Duration = Duration::from_millis(20);

pub(crate) struct QuickWrites {
    allowed_from: Instant,
    is_busy: bool,
    /// When the load was last worked out, and how long the thread had been awake by then.
    measured: (Instant, Duration),
}

impl QuickWrites {
    pub fn new(now: Instant) -> Self {
        Self { allowed_from: now, is_busy: false, measured: (now, Duration::ZERO) }
    }

    pub fn are_allowed(&self, now: Instant) -> bool {
        now >= self.allowed_from && !self.is_busy
    }

    /// Whichever thread made it. One that never slept was short of a processor, and a hand-off would
    /// only have had to wait for two more.
    pub fn note_write(&mut self, began: Instant, ended: Instant, has_slept: impl FnOnce() -> bool) {
        let took = ended - began;
        if took > QUICK && has_slept() {
            self.allowed_from = self.allowed_from.max(ended + LONGEST_REST.min(took * REST_FOR));
        }
    }

    /// `awake` says for how long the first shard thread has been awake in all.
    pub fn note_load(&mut self, now: Instant, awake: impl FnOnce() -> Duration) {
        let (then, before) = self.measured;
        if now >= then + AVERAGED_OVER {
            self.measured = (now, awake());
            self.is_busy =
                self.measured.1.saturating_sub(before) > (now - then).mul_f64(BUSY_ABOVE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn slow_writes_take_under_a_hundredth_of_the_shard_threads_time() {
        for one_in in [1, 10, 100, 1000, 10_000] {
            let start = Instant::now();
            let (mut rule, mut now, mut deaf) = (QuickWrites::new(start), start, Duration::ZERO);
            let mut own_writes = 0;
            for count in 1..=100_000 {
                let is_slow = count % one_in == 0;
                let (took, is_own) =
                    (if is_slow { 3 * MS } else { MS / 20 }, rule.are_allowed(now));
                own_writes += u32::from(is_own);
                deaf += took * u32::from(is_own && is_slow);
                rule.note_write(now, now + took, || true);
                now += took.max(MS);
            }
            assert!(deaf < (now - start) / 100, "{deaf:?} with one slow write in {one_in}");
            assert!(one_in < 10_000 || own_writes > 90_000, "only {own_writes} on a good disk");
        }
    }

    #[test]
    fn a_busy_shard_thread_leaves_the_writes_to_the_logs_thread() {
        let start = Instant::now();
        let mut rule = QuickWrites::new(start);
        for (at, awake, is_allowed) in [(100, 30, true), (200, 120, false), (300, 140, true)] {
            rule.note_load(start + at * MS, || awake * MS);
            assert_eq!(rule.are_allowed(start + at * MS), is_allowed);
        }
    }
}
