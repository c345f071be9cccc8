//! Keeps watch over a connection that the broker has stopped reading, as it does for a quota or a full log.
//!
//! Its client may give up meanwhile, and the end of the stream then lies behind requests that are unread.
//!
//! Invariant: until the socket is found empty, every request counts as having waited since reading stopped.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Backlog {
    since: Instant,
    next_look: Option<Pin<Box<Sleep>>>,
}

impl Backlog {
    pub fn begin() -> Self {
        Self { since: Instant::now(), next_look: None }
    }

    pub fn age(&self) -> Duration {
        self.since.elapsed()
    }

    /// A hang-up wakes nobody who is not reading.
    pub fn wake_to_look_again(&mut self, cx: &mut Context) {
        let timer = self.next_look.get_or_insert_with(|| Box::pin(sleep(LOOK_EVERY)));
        while timer.as_mut().poll(cx).is_ready() {
            timer.as_mut().reset(Instant::now() + LOOK_EVERY);
        }
    }
}
