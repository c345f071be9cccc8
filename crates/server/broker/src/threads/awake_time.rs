//! How long a thread has been awake, which says how busy it is.
//!
//! Time that it spent waiting for a processor counts too: it could have served nobody else meanwhile.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// The total apart from now, and since when it is awake.
#[derive(Default)]
pub(crate) struct AwakeTime(Mutex<(Duration, Option<Instant>)>);

impl AwakeTime {
    pub fn wakes(&self) {
        self.lock().1 = Some(Instant::now());
    }

    pub fn falls_asleep(&self) {
        let (total, since) = &mut *self.lock();
        *total += since.take().map_or(Duration::ZERO, |since| since.elapsed());
    }

    pub fn total(&self) -> Duration {
        let (total, since) = *self.lock();
        total + since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn since_last_sleep(&self) -> Duration {
        self.lock().1.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn lock(&self) -> MutexGuard<'_, (Duration, Option<Instant>)> {
        self.0.lock().expect("a panic ends the process")
    }
}
