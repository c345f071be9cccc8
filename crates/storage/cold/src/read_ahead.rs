//! How far a cursor fetches ahead of its consumer: its *window*, which follows how fast it is read.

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

#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAhead {
    /// When and from where the cursor was last served.
    last: Option<(Instant, Offset)>,
    /// The bytes served, each fading over the time by which it reads ahead.
    recent: f64,
    longest_wait: Duration,
    window: u64,
    /// What a fetch has said that it will take, and has not been served yet.
    pub demanded: u64,
}

impl ReadAhead {
    /// The bytes just served count only from the next time on. One fetch shows no speed, and a
    /// consumer that comes back after seconds is not worth an extent of memory all that while.
    pub fn note(&mut self, now: Instant, from: Offset, bytes: u64, waited: Duration) {
        self.longest_wait = self.longest_wait.max(waited);
        self.demanded = self.demanded.saturating_sub(bytes);
        if let Some((then, _)) = self.last {
            let ahead_by = (WAITS_AHEAD * self.longest_wait).clamp(LEAST_AHEAD, MOST_AHEAD);
            self.recent *= (-(now - then).div_duration_f64(ahead_by)).exp();
            self.window = (self.recent as u64).clamp(LEAST_WINDOW, LARGEST_WINDOW);
        }
        self.recent += bytes as f64;
        self.last = Some((now, from));
    }

    /// In bytes. Zero until the cursor has been served twice, unless more is demanded.
    pub fn window(&self) -> u64 {
        self.window.max(self.demanded)
    }

    /// Where the last read that was served began.
    pub fn last_offset(&self) -> Option<Offset> {
        self.last.map(|(_, offset)| offset)
    }
}
