//! How far a cursor fetches ahead of its consumer: its *window*, which follows how fast it is read.

use std::time::Duration;

use tokio::time::Instant;
use weir_types::Offset;

/// A cursor reads ahead by what it takes in this long: several times a slow GET.
const AHEAD_BY: Duration = Duration::from_millis(500);
/// With less, a consumer that fetches rarely gets one tiny extent each time, and never catches up.
const LEAST_WINDOW: u64 = 32 << 10;
const LARGEST_WINDOW: u64 = 64 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAhead {
    /// When and from where the cursor was last served.
    last: Option<(Instant, Offset)>,
    /// The bytes served, each fading over `AHEAD_BY`.
    recent: f64,
    window: u64,
}

impl ReadAhead {
    /// The bytes just served count only from the next time on. One fetch shows no speed, and a
    /// consumer that comes back after seconds is not worth an extent of memory all that while.
    pub fn note(&mut self, now: Instant, from: Offset, bytes: u64) {
        if let Some((then, _)) = self.last {
            self.recent *= (-(now - then).div_duration_f64(AHEAD_BY)).exp();
            self.window = (self.recent as u64).clamp(LEAST_WINDOW, LARGEST_WINDOW);
        }
        self.recent += bytes as f64;
        self.last = Some((now, from));
    }

    /// In bytes. Zero until the cursor has been served twice.
    pub fn window(&self) -> u64 {
        self.window
    }

    /// Where the last read that was served began.
    pub fn last_offset(&self) -> Option<Offset> {
        self.last.map(|(_, offset)| offset)
    }
}
