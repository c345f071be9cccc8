//! The pauses between the tries of one request: each about twice the last, with jitter.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_index::BucketError;
use weir_types::crc32c;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Short, because after an outage a backlog waits this long for nothing.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const TRIES: u32 = 10;

/// Repeats a request through transient errors for about ten seconds, then gives up so that the
/// caller can raise an alarm.
pub async fn retry<T, F>(mut request: impl FnMut() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    let mut backoff = Backoff::new("");
    for _ in 1..TRIES {
        match request().await {
            Err(error) if error.is_transient() => backoff.pause().await,
            outcome => return outcome,
        }
    }
    request().await
}

pub struct Backoff {
    began: Instant,
    salt: u32,
    pause: Duration,
}

impl Backoff {
    /// Requests with different keys pause for different times, even if they fail in one instant.
    pub fn new(key: &str) -> Self {
        Self::salted(crc32c(key.as_bytes()))
    }

    /// For requests that share a key.
    pub fn salted(salt: u32) -> Self {
        Self { began: Instant::now(), salt, pause: FIRST_PAUSE }
    }

    /// For a request that is known to be hopeless for now, though it has not failed often itself.
    pub fn skip_the_short_pauses(&mut self) {
        self.pause = LONGEST_PAUSE;
    }

    /// From half the nominal pause to one and a half. The jitter is drawn from the nanoseconds that
    /// the tries have taken, which are noise on a real clock and repeat in the simulator.
    pub async fn pause(&mut self) {
        let noise = self.salt ^ self.began.elapsed().subsec_nanos();
        self.salt = crc32c(&noise.to_le_bytes()).wrapping_mul(0x9E37_79B1);
        sleep(self.pause.mul_f64(0.5 + f64::from(self.salt) / f64::from(u32::MAX))).await;
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_that_fail_together_do_not_come_back_together() {
        let began = Instant::now();
        let second_try = async |key: u32| {
            Backoff::new(&key.to_string()).pause().await;
            began.elapsed().as_millis()
        };
        let times = BTreeSet::from_iter(futures::future::join_all((0..100).map(second_try)).await);
        assert!(times.len() > 30 && times.iter().all(|ms| (25..=76).contains(ms)), "{times:?}");
    }
}
