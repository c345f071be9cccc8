//! The worst delay of the last second or so.

use std::time::Duration;

/// A pause of minutes must fade as soon as one of seconds.
const HIGHEST: Duration = Duration::from_secs(2);

/// It follows a rise at once, and then halves in about seven ticks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Peak(Duration);

impl Peak {
    /// Call once in each tick.
    pub fn note(&mut self, delay: Duration) {
        self.0 = delay.min(HIGHEST).max(self.0 * 9 / 10);
    }

    pub fn get(self) -> Duration {
        self.0
    }
}
