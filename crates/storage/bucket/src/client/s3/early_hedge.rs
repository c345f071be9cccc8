//! Sends a PUT a second time once it has stood still for longer than nineteen in twenty do.
//!
//! A range is sealed only when the slowest of its PUTs has landed, so a bucket's rare delays would be
//! every range's. Invariant: these hedges add at most a tenth to the bytes that have landed. And there is none
//! where PUTs usually stand still, as they do on a narrow link.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::time::{Instant, sleep};
use weir_index::BucketError;

const SAMPLES: usize = 256;
const FEWEST_SAMPLES: usize = 32;
/// A shorter delay harms no seal, and a hedge is a burst on the link that acknowledgements take.
const SOONEST: Duration = Duration::from_millis(400);
const BYTES_FOR_EACH_HEDGED: u64 = 10;
const MOST_CREDIT: u64 = 64 << 20;

type Outcome = Result<(), BucketError>;

#[derive(Default)]
pub(super) struct EarlyHedges(Mutex<State>);

#[derive(Default)]
struct State {
    /// The longest standstill of each of the last PUTs.
    standstills: VecDeque<Duration>,
    /// The bytes that hedges may send.
    credit: u64,
}

impl EarlyHedges {
    /// What became of the `first` PUT, unless a hedge takes the key before that.
    pub async fn race<F: Future<Output = Outcome>>(
        &self,
        size: u64,
        first: impl Future<Output = Outcome>,
        standstill: &Standstill,
        hedge: impl FnOnce() -> F,
    ) -> Outcome {
        let second = async {
            let Some(delay) = self.delay() else { return pending().await };
            standstill.lasts(delay).await;
            if !self.spend(size) {
                return pending().await;
            }
            hedge().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = first => outcome,
            // If it finds the key taken, the first is about to say so or to succeed.
            Ok(()) = second => Ok(()),
        };
        if outcome.is_ok() {
            let mut state = self.state();
            state.credit = (state.credit + size / BYTES_FOR_EACH_HEDGED).min(MOST_CREDIT);
            state.standstills.truncate(SAMPLES - 1);
            state.standstills.push_front(standstill.longest());
        }
        outcome
    }

    fn delay(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.state().standstills.clone());
        sorted.sort_unstable();
        let at = |percent: usize| sorted[sorted.len() * percent / 100];
        (sorted.len() >= FEWEST_SAMPLES).then(|| at(95).max(2 * at(50)).max(SOONEST))
    }

    fn spend(&self, size: u64) -> bool {
        let mut state = self.state();
        state.credit.checked_sub(size).map(|left| state.credit = left).is_some()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How long a PUT has waited for the bucket to take its next piece, or to answer. Clones share it.
#[derive(Clone)]
pub(super) struct Standstill(Arc<Mutex<Waits>>);

struct Waits {
    /// `None` while the next piece waits for its pace.
    since: Option<Instant>,
    longest: Duration,
}

impl Standstill {
    pub fn begin() -> Self {
        Self(Arc::new(Waits { since: Some(Instant::now()), longest: Duration::ZERO }.into()))
    }

    /// The same pieces.
    pub fn watch<S: Stream + Send>(self, pieces: S) -> impl Stream<Item = S::Item> + Send {
        let mut pieces = Box::pin(pieces);
        stream::poll_fn(move |context| {
            let (next, longest) = (pieces.as_mut().poll_next(context), self.longest());
            let since = matches!(next, Poll::Ready(_)).then(Instant::now);
            *self.waits() = Waits { since, longest };
            next
        })
    }

    async fn lasts(&self, time: Duration) {
        while let left = time.saturating_sub(self.present())
            && !left.is_zero()
        {
            sleep(left).await;
        }
    }

    fn present(&self) -> Duration {
        self.waits().since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn longest(&self) -> Duration {
        let present = self.present();
        self.waits().longest.max(present)
    }

    fn waits(&self) -> MutexGuard<'_, Waits> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::StreamExt;

    use super::*;

    /// Sends a thousand PUTs in turn, of which the hedges take 50 ms. Returns how many were hedged, and the
    /// milliseconds that the slowest of the second half took.
    async fn send(millis_to_answer: impl Fn(u64) -> u64, millis_of_pace: u64) -> (u64, u128) {
        let (hedges, hedged, mut slowest) = (EarlyHedges::default(), Cell::new(0), 0);
        let wait = |millis| sleep(Duration::from_millis(millis));
        for number in 0..1000 {
            let (began, standstill) = (Instant::now(), Standstill::begin());
            let first = async {
                standstill.clone().watch(stream::once(wait(millis_of_pace))).count().await;
                wait(millis_to_answer(number)).await;
                Ok(())
            };
            let hedge = || async {
                hedged.update(|count| count + 1);
                wait(50).await;
                Ok(())
            };
            hedges.race(8 << 20, first, &standstill, hedge).await.unwrap();
            slowest = if number < 500 { 0 } else { began.elapsed().as_millis().max(slowest) };
        }
        (hedged.get(), slowest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_delay_is_cut_short() {
        assert_eq!(send(|number| if number % 50 == 49 { 3000 } else { 50 }, 0).await, (20, 450));
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_pace_nor_a_steady_delay_is_hedged() {
        assert_eq!(send(|_| 50, 3000).await.0, 0);
        assert_eq!(send(|number| 2000 + number % 100, 0).await.0, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_turns_slow_gets_few_hedges() {
        assert!(send(|number| if number < 500 { 50 } else { 3000 }, 0).await.0 <= 8 + 50);
    }
}
