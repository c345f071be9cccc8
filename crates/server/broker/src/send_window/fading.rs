//! A sum of what has happened lately.

use std::time::{Duration, Instant};

/// At a steady rate, it is what is added in the time that it fades over.
pub(super) struct Fading {
    pub over: Duration,
    sum: Option<(f64, Instant)>,
}

impl Fading {
    pub fn over(over: Duration) -> Self {
        Self { over, sum: None }
    }

    pub fn add(&mut self, now: Instant, amount: f64) {
        self.set(now, self.at(now) + amount);
    }

    pub fn set(&mut self, now: Instant, sum: f64) {
        self.sum = Some((sum, now));
    }

    pub fn at(&self, now: Instant) -> f64 {
        let faded = |(sum, at)| sum / now.duration_since(at).div_duration_f64(self.over).exp();
        self.sum.map_or(0.0, faded)
    }
}
