//! How rows leave a shard's table: by age, and in no other way.
//!
//! The *horizon* is a time in the log. A row that last changed before it is forgotten at that entry, on
//! every replica. Each replica then *sweeps* such rows out of its memory, a few pages at a time.
//!
//! Invariant (I2): the horizon stays more than the retry window behind the clock.

use super::{PRODUCER_LIFETIME, RETRIES_LAST, Uptime};

/// Rows that are a day old leave together once in so many seconds, since each sweep visits every page.
const EXPIRY_STEP: u32 = 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    pub now: Uptime,
    pub horizon: Uptime,
    /// For so many seconds after its batch, a producer may retry it.
    pub retry_window: u32,
}

impl Default for Clock {
    fn default() -> Self {
        Self { now: Uptime(0), horizon: Uptime(0), retry_window: RETRIES_LAST }
    }
}

impl Clock {
    /// The latest horizon that keeps every row for its window. Times are rounded down, so it takes a
    /// second more.
    pub fn latest_horizon(self) -> Uptime {
        self.now.less(self.retry_window.saturating_add(1))
    }

    pub(crate) fn advance(&mut self, to: Uptime) {
        // No sweep could take a row of the very last second.
        self.now = self.now.max(to).min(Uptime(u32::MAX / 2));
        let expired = self.now.less(PRODUCER_LIFETIME).0;
        self.forget_before(Uptime(expired - expired % EXPIRY_STEP));
    }

    pub(crate) fn set(&mut self, told: Self) {
        self.retry_window = told.retry_window;
        self.advance(told.now);
        self.forget_before(told.horizon);
    }

    fn forget_before(&mut self, horizon: Uptime) {
        self.horizon = self.horizon.max(horizon.min(self.latest_horizon()));
    }

    /// A known producer's batches under earlier leaders are kept from this time on.
    #[inline]
    pub(super) fn earliest_retry(self) -> Uptime {
        self.now.less(self.retry_window)
    }
}
