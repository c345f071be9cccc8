//! Limits how many objects a broker uploads at once, as TCP's congestion window limits packets:
//! each SlowDown narrows the window, and each object that lands widens it. A PUT that times out halves
//! it, since too many may be sharing a narrow link. While the bucket is down
//! only a few objects try it, and the first to land lets all the others go.
//!
//! Invariant: the oldest upload goes first, and the window never closes. So under any throttle
//! whole ranges are finished one after another, and the requests that do get through are not spread
//! over many ranges of which none can be sealed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_index::{BucketError, Upload};

use super::silence::SHORTEST_SILENCE;

/// Each PUT takes a descriptor, and every shard that has a backlog would start a thousand.
const WIDEST: f64 = 512.0;
/// The two balance when one PUT in five is refused. Halving, as TCP does, would leave a quarter of
/// the bucket's allowance unused, and a backlog drains only by what the load leaves of that.
const NARROWS_BY: f64 = 0.5;
const WIDENS_BY: f64 = 0.125;
/// After timeouts, for each PUT that is quick. They may have been an outage, and no narrow link.
const RECOVERS_BY: f64 = 0.5;
const QUICK: Duration = Duration::from_secs(5);
/// How long after a SlowDown the bucket is said to be throttling.
const THROTTLED_FOR: Duration = Duration::from_secs(10);
/// So many failures in a row are an outage, and no longer bad luck.
const DOWN_AFTER: u32 = 32;
/// More than one, so that a request that hangs does not hide the outage's end.
const WIDTH_WHILE_DOWN: usize = 4;

/// Clones are handles on the same window.
#[derive(Clone, Debug, Default)]
pub struct UploadWindow(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// As many as the bucket takes requests for.
    width: f64,
    /// As many as the link carries without their timing out.
    link_width: f64,
    in_flight: usize,
    /// By rank, and then in the order of arrival.
    waiting: BTreeMap<(Rank, u64), oneshot::Sender<Permit>>,
    /// Numbers both ranks and arrivals.
    count: u64,
    throttled_at: Option<Instant>,
    /// Since the bucket last answered: how many tries have failed, and why the last did.
    failures: Option<(u32, BucketError)>,
}

/// An upload's place in the queue, which it keeps through its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(pub u64);

/// Leave for one PUT, until it is dropped.
#[derive(Debug)]
pub(crate) struct Permit(UploadWindow);

impl Default for State {
    fn default() -> Self {
        let (waiting, throttled_at, failures) = Default::default();
        Self {
            width: WIDEST,
            link_width: WIDEST,
            in_flight: 0,
            waiting,
            count: 0,
            throttled_at,
            failures,
        }
    }
}

impl State {
    fn outage(&self) -> Option<&BucketError> {
        self.failures.as_ref().filter(|(count, _)| *count >= DOWN_AFTER).map(|(_, why)| why)
    }

    fn width(&self) -> usize {
        let width = self.width.min(self.link_width) as usize;
        if self.outage().is_some() { width.min(WIDTH_WHILE_DOWN) } else { width }
    }
}

impl UploadWindow {
    /// How many objects may be on their way at once.
    pub fn width(&self) -> usize {
        self.state().width()
    }

    pub(crate) fn is_down(&self) -> bool {
        self.state().outage().is_some()
    }

    /// Why objects have to wait, if the bucket is to blame.
    pub(crate) fn refusal(&self) -> Option<BucketError> {
        let state = self.state();
        let is_throttled = state.throttled_at.is_some_and(|at| at.elapsed() < THROTTLED_FOR);
        state.outage().cloned().or(is_throttled.then_some(BucketError::Throttled))
    }

    /// Gives an upload its place behind all earlier ones, unless it has one.
    pub fn enqueue(&self, upload: &mut Upload) {
        upload.rank.get_or_insert_with(|| self.next_rank().0);
    }

    fn next_rank(&self) -> Rank {
        let mut state = self.state();
        state.count += 1;
        Rank(state.count)
    }

    pub(crate) async fn enter(&self, rank: Rank) -> Permit {
        let ((sender, permit), Rank(arrival)) = (oneshot::channel(), self.next_rank());
        self.state().waiting.insert((rank, arrival), sender);
        self.admit();
        permit.await.expect("a waiter is dropped only once it has given up")
    }

    fn admit(&self) {
        loop {
            let mut state = self.state();
            if state.in_flight >= state.width() {
                return;
            }
            let Some((_, waiter)) = state.waiting.pop_first() else { return };
            if !waiter.is_closed() {
                state.in_flight += 1;
                // A permit that is not taken after all is dropped, which needs the lock.
                drop(state);
                drop(waiter.send(Permit(self.clone())));
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Permit {
    /// Only a SlowDown says how many requests the bucket takes, so an outage leaves that width as it was.
    pub fn report(&self, outcome: &Result<(), BucketError>, took: Duration) {
        let mut state = self.0.state();
        state.link_width = match outcome {
            Ok(()) => state.link_width + if took < QUICK { RECOVERS_BY } else { WIDENS_BY },
            Err(_) if took >= SHORTEST_SILENCE => {
                state.link_width.min(state.in_flight as f64) / 2.0
            }
            Err(_) => state.link_width,
        }
        .clamp(1.0, WIDEST);
        let failures = state.failures.take().map_or(0, |(count, _)| count);
        match outcome {
            Ok(()) => state.width = (state.width + WIDENS_BY).min(WIDEST),
            Err(BucketError::Throttled) => {
                // A window that is wider than what is in flight would narrow to no effect.
                state.width = (state.width.min(state.in_flight as f64) - NARROWS_BY).max(1.0);
                state.throttled_at = Some(Instant::now());
            }
            Err(error) if error.is_an_answer() => {}
            Err(error) => state.failures = Some((failures.saturating_add(1), error.clone())),
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.state().in_flight -= 1;
        self.0.admit();
    }
}
