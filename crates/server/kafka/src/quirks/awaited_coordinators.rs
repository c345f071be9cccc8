//! A fetch stops waiting for records once a FindCoordinator is queued behind it. If it has less than its
//! minimum of bytes by then, it is answered with no records.
//!
//! When a commit fails at its coordinator, librdkafka drops that, asks for the next, and queues the commit
//! again after 100 ms. If the answer comes later than that, the client fails the queued commit as it connects,
//! and so drops the new coordinator too. By then its next fetch is waiting, ahead of its next question.
//! It would go on like that, with no commit or heartbeat, until its session had ended.
//!
//! Invariant: records are left out only until the deadline of the first fetch that left some out since the
//! connection last gave any.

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
    /// When the records that were left out are due.
    due: Cell<Option<Instant>>,
}

impl AwaitedCoordinators {
    pub fn note_queued(&self, api: Api) {
        self.count.update(|it| it + usize::from(api == Api::FindCoordinator));
    }

    pub fn note_answered(&self, api: Api) {
        self.count.update(|it| it - usize::from(api == Api::FindCoordinator));
    }

    pub fn any(&self) -> bool {
        self.count.get() > 0
    }

    /// It needs no waker: a connection polls its first request whenever it has queued another.
    pub async fn until_any(&self) {
        poll_fn(|_| if self.any() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    /// A fetch has left out records that it would have given at `deadline`.
    pub fn suspend_wait(&self, deadline: Instant) {
        self.due.set(Some(deadline));
    }

    /// The deadline and the minimum of bytes of a later fetch. With a fresh wait each time, a client
    /// whose group has no coordinator would never get those records.
    pub fn resume_wait(&self, deadline: Instant, min_bytes: usize) -> (Instant, usize) {
        match self.due.get() {
            None => (deadline, min_bytes),
            Some(due) if Instant::now() < due => (deadline.min(due), min_bytes),
            Some(_) => (deadline, min_bytes.min(1)),
        }
    }

    /// Only records end the wait: those that were left out may take many fetches to be read again.
    pub fn note_records_given(&self) {
        self.due.set(None);
    }
}
