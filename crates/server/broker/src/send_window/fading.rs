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
        self.sum = Some((self.at(now) + amount, now));
    }

    pub fn raise_to(&mut self, now: Instant, least: f64) {
        self.sum = Some((self.at(now).max(least), now));
    }

    pub fn at(&self, now: Instant) -> f64 {
        let faded = |(sum, at)| sum / now.duration_since(at).div_duration_f64(self.over).exp();
        self.sum.map_or(0.0, faded)
    }
}
