//! Remembers a sum over the whole catalog, which for an old one of many partitions takes a good part of a second.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const REST_PER_WORK: u32 = 50;
const LEAST_REST: Duration = Duration::from_millis(500);

/// The latest sum, and until when it is good.
#[derive(Default)]
pub(crate) struct CostlySum<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T: Default> CostlySum<T> {
    pub fn get(&self, sum_up: impl FnOnce() -> T) -> Arc<T> {
        let mut latest = self.0.lock().expect("a panic ends the process");
        let began = Instant::now();
        let (until, sum) = latest.get_or_insert_with(|| (began, Arc::default()));
        if began >= *until {
            *sum = Arc::new(sum_up());
            *until = began + LEAST_REST.max(began.elapsed() * REST_PER_WORK);
        }
        sum.clone()
    }
}
