//! How far a cursor fetches ahead of its consumer: its *window*, which follows how fast it would be
//! read if it never had to wait.

use std::time::Duration;

use tokio::time::Instant;
use weir_types::Offset;

/// A cursor reads ahead by what it takes in so many times its longest wait for the bucket,
const WAITS_AHEAD: u32 = 3;
/// but within these bounds.
const LEAST_AHEAD: Duration = Duration::from_millis(500);
const MOST_AHEAD: Duration = Duration::from_secs(6);
/// With less, a consumer that fetches rarely gets one tiny extent each time, and never catches up.
const LEAST_WINDOW: u64 = 32 << 10;
const LARGEST_WINDOW: u64 = 64 << 20;
/// For a consumer that does nothing but wait. Each round trip to the bucket widens its window by this much.
const MOST_WIDENING: f64 = 16.0;

#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAhead {
    /// When and from where the cursor was last served.
    last: Option<(Instant, Offset)>,
    /// The bytes served, each fading over the time by which it reads ahead.
    recent: f64,
    /// The seconds that have passed, and those in which the bucket held the consumer up. They fade likewise.
    passed: f64,
    held_up: f64,
    longest_wait: Duration,
    window: u64,
    /// What a fetch has said that it will take, and has not been served yet.
    pub demanded: u64,
}

/// From when a read first asked for its offset.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    /// Until it was served.
    pub in_all: Duration,
    /// Until its extent arrived. The consumer may have come back much later.
    pub for_the_bucket: Duration,
}

impl ReadAhead {
    /// The bytes just served count only from the next time on. One fetch shows no speed, and a
    /// consumer that comes back after seconds is not worth an extent of memory all that while.
    /// But they count at once after a long wait for the bucket, since the next would be as long.
    pub fn note(&mut self, now: Instant, from: Offset, bytes: u64, wait: Wait) {
        self.longest_wait = self.longest_wait.max(wait.in_all);
        self.demanded = self.demanded.saturating_sub(bytes);
        let ahead_by = (WAITS_AHEAD * self.longest_wait).clamp(LEAST_AHEAD, MOST_AHEAD);
        let passed = self.last.map_or(wait.in_all, |(then, _)| now - then);
        let fading = (-passed.div_duration_f64(ahead_by)).exp();
        self.passed = self.passed * fading + passed.as_secs_f64();
        self.held_up = self.held_up * fading + wait.for_the_bucket.as_secs_f64();
        let earlier = self.recent * fading;
        self.recent = earlier + bytes as f64;
        let was_long = wait.for_the_bucket >= LEAST_AHEAD;
        if was_long || self.last.is_some() {
            let free_share = 1.0 - self.held_up / self.passed.max(f64::MIN_POSITIVE);
            let taken = if was_long { self.recent } else { earlier };
            let wanted = taken / free_share.max(1.0 / MOST_WIDENING);
            self.window = (wanted as u64).clamp(LEAST_WINDOW, LARGEST_WINDOW);
        }
        self.last = Some((now, from));
    }

    /// In bytes. Zero until the cursor has been served twice or has waited long, unless more is demanded.
    pub fn window(&self) -> u64 {
        self.window.max(self.demanded)
    }

    /// Where the last read that was served began.
    pub fn last_offset(&self) -> Option<Offset> {
        self.last.map(|(_, offset)| offset)
    }
}
