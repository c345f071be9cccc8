//! Keeps a busy client thread from being woken for each request.
//!
//! Waking a sleeping thread costs more than serving a small produce, and whoever sent the packet
//! pays for it too. So a busy thread takes a short sleep, which no client interrupts, before it looks
//! at its sockets again, and then finds dozens of requests. Network cards do the same with their
//! interrupts. A quiet thread never does this, so a lone producer does not wait. A shard's answers
//! do end the sleep, since they come dozens at a time anyway.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_node::Answers;

use crate::awake_time::AwakeTime;
use crate::mailbox::Mailbox;

/// A sleep must gather this many requests, on average, to be worth its delay.
const WORTHWHILE: f32 = 1.0;
/// The rate of requests is averaged over about this many sleeps.
const AVERAGED_OVER: f32 = 16.0;

thread_local! {
    static REQUESTS: Cell<f32> = const { Cell::new(0.0) };
    static WOKE_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Clone)]
pub(crate) struct PollCoalescing {
    pub nap: Duration,
    pub answers: Arc<Mailbox<Answers>>,
    pub awake: Arc<AwakeTime>,
}

pub(crate) fn count_request() {
    REQUESTS.set(REQUESTS.get() + 1.0);
}

impl PollCoalescing {
    /// Call when the thread has nothing left to do, before it waits for its sockets.
    pub fn sleep(&self) {
        self.awake.falls_asleep();
        if REQUESTS.get() >= WORTHWHILE * AVERAGED_OVER {
            self.answers.nap(self.nap.saturating_sub(WOKE_AT.get().elapsed()));
        }
    }

    /// Call when that wait ends.
    pub fn wake(&self) {
        self.awake.wakes();
        let now = Instant::now();
        let sleeps =
            (now - WOKE_AT.replace(now)).div_duration_f32(self.nap.max(Duration::from_nanos(1)));
        REQUESTS.set(REQUESTS.get() / (1.0 + sleeps / AVERAGED_OVER));
    }
}
