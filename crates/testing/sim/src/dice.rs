//! The one source of chance in a run.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

pub struct Dice(RefCell<StdRng>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed).into())
    }

    pub fn number(&self) -> u64 {
        self.0.borrow_mut().random()
    }

    pub fn within<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.borrow_mut().random_range(range)
    }

    pub fn chance(&self, of: f64) -> bool {
        of > 0.0 && self.0.borrow_mut().random_bool(of)
    }

    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }

    /// Up to `most` milliseconds, and as likely to be in one order of magnitude as in another.
    pub fn millis_of_any_scale(&self, most: u64) -> Duration {
        let scale = most >> self.within(0..8);
        self.millis(scale / 2..=scale)
    }

    /// `choices` must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    pub fn shuffled<T>(&self, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut choices: Vec<_> = choices.into_iter().collect();
        choices.shuffle(&mut *self.0.borrow_mut());
        choices
    }
}
