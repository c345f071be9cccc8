//! A fetch is answered with what it has once a FindCoordinator is queued behind it.
//!
//! When a commit fails at its coordinator, librdkafka drops that, asks for the next, and queues the commit
//! again after 100 ms. If the answer comes later than that, the client fails the queued commit as it connects,
//! and so drops the new coordinator too. By then its next fetch is waiting, ahead of its next question.
//! It would go on like that, with no commit or heartbeat, until its session had ended.
//!
//! librdkafka also asks as it starts. So that this does not release less than its `fetch.min.bytes`, it
//! hears nothing of those records, but only for as long as one fetch may wait.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use tokio::time::Instant;

use crate::api::Api;

/// Of one connection.
#[derive(Default)]
pub struct AwaitedCoordinators {
    /// The FindCoordinator requests that have been read and not answered.
    count: Cell<usize>,
    /// Likewise the heartbeats. They end only a quota's hold.
    heartbeats: Cell<usize>,
    /// When the records that were withheld are due.
    due: Cell<Option<Instant>>,
}

impl AwaitedCoordinators {
    pub fn note_queued(&self, api: Api) {
        self.count.update(|it| it + usize::from(api == Api::FindCoordinator));
        self.heartbeats.update(|it| it + usize::from(api == Api::Heartbeat));
    }

    pub fn note_answered(&self, api: Api) {
        self.count.update(|it| it - usize::from(api == Api::FindCoordinator));
        self.heartbeats.update(|it| it - usize::from(api == Api::Heartbeat));
    }

    pub fn any(&self) -> bool {
        self.count.get() > 0
    }

    /// It needs no waker: a connection polls its first request whenever it has queued another.
    pub async fn until_any(&self) {
        poll_fn(|_| if self.any() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    /// Likewise.
    pub async fn until_a_heartbeat(&self) {
        poll_fn(|_| if self.heartbeats.get() > 0 { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    /// Whether a fetch that has too few records, and could have waited until `deadline`, gives none.
    pub fn withholds(&self, deadline: Instant) -> bool {
        self.due.update(|due| due.or(Some(deadline)).filter(|&due| Instant::now() < due));
        self.due.get().is_some()
    }
}
