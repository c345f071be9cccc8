//! How far the brokers' clocks have stepped back.
//!
//! Nobody can tell a correction from a mistake. If it was a mistake, what is dated meanwhile will seem that
//! much too old. So retention and purges are late by the largest step, for good.
//!
//! Invariant: it never shrinks.

use std::time::Duration;

use crate::Catalog;
use crate::command::Accepted;

impl Catalog {
    /// The furthest that most clocks have been behind the highest time that they had reached, or behind the bucket's.
    pub fn clock_step_back(&self) -> Duration {
        self.clock_step_back
    }

    pub(crate) fn note_clock_step_back(&mut self, step: Duration) -> Accepted {
        if step <= self.clock_step_back {
            return Accepted::Unchanged;
        }
        self.clock_step_back = step;
        Accepted::DONE
    }
}
