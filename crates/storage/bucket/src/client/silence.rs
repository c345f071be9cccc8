//! Gives up a PUT for standing still, and never for being long.
//!
//! A limit on the whole request would be too long for a small one that is never answered, and too
//! short for large ones that share a narrow link: they would all fail, and all begin again.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use weir_index::BucketError;

/// For a request that has no body to speak of.
pub(super) const SHORTEST_SILENCE: Duration = Duration::from_secs(30);
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(150);
/// Megabytes can wait in the sockets' buffers, where their progress is not seen.
const SLOWEST_BYTES_PER_S: u64 = 50_000;

/// When the latest piece of a body left, or else when its request began. Clones share it.
#[derive(Clone)]
pub(super) struct SentAt(Arc<Mutex<Instant>>);

impl SentAt {
    pub fn now() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    pub fn get(&self) -> Instant {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn renew(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
    }

    /// Returns once nothing has left for this long.
    pub async fn silent_for(&self, time: Duration) {
        while self.get().elapsed() < time {
            sleep_until(self.get() + time).await;
        }
    }
}

/// `None` if the request was given up.
pub(super) async fn unless_silent<T>(
    size: u64,
    sent_at: &SentAt,
    request: impl Future<Output = T>,
) -> Option<T> {
    let patience = SHORTEST_SILENCE + Duration::from_secs(size / SLOWEST_BYTES_PER_S);
    tokio::select! {
        biased;
        outcome = request => Some(outcome),
        () = sent_at.silent_for(patience.min(LONGEST_SILENCE)) => None,
    }
}

pub(super) fn no_answer() -> BucketError {
    BucketError::Unavailable("no answer in time".into())
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// After how many seconds it is given up, if a piece leaves every 10 s and then no answer comes.
    async fn given_up_after(size: u64, pieces: u32) -> u64 {
        let began = Instant::now();
        let sent_at = SentAt::now();
        let request = async {
            for _ in 0..pieces {
                sleep(Duration::from_secs(10)).await;
                sent_at.renew();
            }
            std::future::pending::<()>().await
        };
        assert_eq!(unless_silent(size, &sent_at, request).await, None);
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_put_is_given_up_only_once_it_has_stood_still() {
        assert_eq!(given_up_after(1000, 0).await, 30);
        assert_eq!(given_up_after(28_000_000, 100).await, 1000 + 150);
    }
}
