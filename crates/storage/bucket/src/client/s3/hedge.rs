//! Sends a PUT a second time (a *hedge*) once it has stood still for a few seconds. Both are
//! create-only, so at most one stores anything.
//!
//! A PUT on a narrow link also seems to stand still, while its bytes wait in the sockets' buffers,
//! and there a hedge only takes bandwidth. Invariant: the first PUT goes on meanwhile, one hedge
//! runs at a time, and none does while PUTs that stood still are seen to go on by themselves.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use weir_index::BucketError;

use crate::client::silence::{LONGEST_SILENCE, SentAt};

const HEDGE_AFTER: Duration = Duration::from_secs(4);
/// A healthy store takes the largest object in a fraction of this.
const LONGEST_HEDGE: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(100);

type Outcome = Result<(), BucketError>;

#[derive(Default)]
pub(super) struct Hedges {
    turn: tokio::sync::Mutex<()>,
    /// When a PUT that had stood still last went on, or landed.
    seen_slow_at: Mutex<Option<Instant>>,
}

impl Hedges {
    /// What became of the `first` PUT, unless a hedge finds the key taken or takes it before that.
    pub async fn race<F: Future<Output = Outcome>>(
        &self,
        first: impl Future<Output = Outcome>,
        sent_at: &SentAt,
        hedge: impl Fn() -> F,
    ) -> Outcome {
        let mut first = std::pin::pin!(first);
        loop {
            tokio::select! {
                biased;
                outcome = &mut first => return outcome,
                () = sent_at.silent_for(HEDGE_AFTER) => {}
            }
            let stood_at = sent_at.get();
            let goes_on = async {
                while sent_at.get() == stood_at {
                    sleep(LOOK_EVERY).await;
                }
            };
            let note_slowness = || *self.seen_slow_at() = Some(Instant::now());
            tokio::select! {
                biased;
                outcome = &mut first => return outcome.inspect(|()| note_slowness()),
                () = goes_on => note_slowness(),
                outcome = self.until_one_wins(&hedge) => return outcome,
            }
        }
    }

    async fn until_one_wins<F: Future<Output = Outcome>>(&self, hedge: impl Fn() -> F) -> Outcome {
        loop {
            let _turn = self.turn.lock().await;
            let turn_ends = Instant::now() + LONGEST_HEDGE;
            // A link that stays narrow shows that again within this time.
            let is_slow = self.seen_slow_at().is_some_and(|at| at.elapsed() < LONGEST_SILENCE);
            if !is_slow
                && let Ok(won @ (Ok(()) | Err(BucketError::AlreadyExists))) =
                    timeout_at(turn_ends, hedge()).await
            {
                return won;
            }
            sleep_until(turn_ends).await;
        }
    }

    fn seen_slow_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.seen_slow_at.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn puts_that_a_short_outage_swallowed_land_soon_after_it() {
        for (outage, all_landed) in [(0, 6), (5, 14), (25, 30)] {
            let (hedges, sent_at) = (Hedges::default(), SentAt::now());
            let hedge = || async {
                if sent_at.get().elapsed().as_secs() < outage {
                    pending::<()>().await;
                }
                sleep(Duration::from_millis(100)).await;
                Ok(())
            };
            join_all((0..20).map(|_| hedges.race(pending(), &sent_at, hedge))).await;
            assert_eq!(sent_at.get().elapsed().as_secs(), all_landed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_on_which_every_put_stalls_and_goes_on_gets_one_hedge_in_all() {
        for stalls in [1, 20] {
            let (hedges, sent) = (Hedges::default(), Cell::new(0));
            let hedge = || {
                sent.update(|count| count + 1);
                pending()
            };
            let put = async |_| {
                let sent_at = SentAt::now();
                let first = async {
                    for _ in 0..stalls {
                        sent_at.renew();
                        sleep(Duration::from_secs(10)).await;
                    }
                    Ok(())
                };
                hedges.race(first, &sent_at, hedge).await.unwrap();
            };
            for _ in 0..30 {
                join_all((0..3).map(put)).await;
            }
            assert_eq!(sent.get(), 1);
        }
    }
}
