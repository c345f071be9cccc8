//! A fetch stops waiting for records once a FindCoordinator is queued behind it, unless it has asked
//! for a minimum of bytes.
//!
//! When a commit fails at its coordinator, librdkafka drops that, asks for the next, and queues the commit
//! again after 100 ms. If the answer comes later than that, the client fails the queued commit as it connects,
//! and so drops the new coordinator too. By then its next fetch is waiting, ahead of its next question.
//! It would go on like that, with no commit or heartbeat, until its session had ended.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use crate::api::Api;

/// Counts one connection's FindCoordinator requests that have been read and not answered.
#[derive(Default)]
pub struct AwaitedCoordinators(Cell<usize>);

impl AwaitedCoordinators {
    pub fn note_queued(&self, api: Api) {
        self.0.update(|it| it + usize::from(api == Api::FindCoordinator));
    }

    pub fn note_answered(&self, api: Api) {
        self.0.update(|it| it - usize::from(api == Api::FindCoordinator));
    }

    pub fn any(&self) -> bool {
        self.0.get() > 0
    }

    /// It needs no waker: a connection polls its first request whenever it has queued another.
    pub async fn until_any(&self) {
        poll_fn(|_| if self.any() { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}
