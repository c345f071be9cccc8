//! Bounds the memory that one thread's connections hold, by not reading from them.
//!
//! Three rules keep a full budget from stopping those who did not fill it:
//! - Every connection has a small allowance, so small requests always get through.
//! - One connection at a time may overdraw, to finish one frame. Otherwise half-read frames could
//!   fill the budget and wait for each other for ever.
//! - A client that sits on memory while others need it is cut off.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use crate::ConnectionId;

const ALLOWANCE: usize = 16 << 10;
const LEAST_RESPONSE: usize = 64 << 10;
/// A response that waits is copied, and on a producers' thread that must not take long.
const LARGEST_FORWARDED_RESPONSE: usize = 4 << 20;

pub struct Budget {
    room: Headroom,
    overdrawn: Cell<bool>,
    waiting: RefCell<BTreeMap<ConnectionId, Waker>>,
}

/// What is left of a budget. Other threads may look, and only its own changes it.
#[derive(Clone)]
pub struct Headroom {
    limit: usize,
    /// Beyond the allowances.
    used: Arc<AtomicUsize>,
    largest_response: usize,
}

impl Headroom {
    /// The most that one response should take now. Responses shrink long before the budget is full,
    /// so that hungry readers leave about half of it to producers.
    pub fn for_response(&self) -> usize {
        (self.left().saturating_sub(self.limit / 2) / 8)
            .clamp(LEAST_RESPONSE, self.largest_response)
    }

    pub fn for_another_thread(&self) -> Self {
        Self { largest_response: LARGEST_FORWARDED_RESPONSE, ..self.clone() }
    }

    fn left(&self) -> usize {
        self.limit.saturating_sub(self.used.load(Relaxed))
    }
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        let room = Headroom { limit, used: Arc::default(), largest_response: usize::MAX };
        Self { room, overdrawn: Cell::new(false), waiting: RefCell::default() }
    }

    pub fn room(&self) -> &Headroom {
        &self.room
    }

    pub fn share(&self, connection: ConnectionId, patience: Duration) -> Share<'_> {
        let overdraft = Overdraft::None;
        Share { budget: self, connection, patience, held: 0, in_flight: 0, overdraft, timer: None }
    }

    fn wake_all(&self) {
        self.waiting.take().into_values().for_each(Waker::wake);
    }
}

/// One connection's part of the budget.
pub struct Share<'a> {
    budget: &'a Budget,
    connection: ConnectionId,
    patience: Duration,
    held: usize,
    in_flight: usize,
    overdraft: Overdraft,
    /// Runs while memory is held up by the client.
    timer: Option<Pin<Box<Sleep>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Overdraft {
    None,
    Reading,
    /// The frame is whole. The next connection may overdraw when it has been answered.
    Answering,
}

impl Share<'_> {
    /// Reports the bytes of requests that have not yet begun, and of those that have.
    pub fn hold(&mut self, unread: usize, in_flight: usize) {
        let budget = self.budget;
        let held = unread + in_flight;
        let was_full = budget.room.left() == 0;
        let others = budget.room.used.load(Relaxed) - self.held.saturating_sub(ALLOWANCE);
        budget.room.used.store(others + held.saturating_sub(ALLOWANCE), Relaxed);
        self.held = held;
        self.in_flight = in_flight;

        let repaid = self.overdraft == Overdraft::Answering && in_flight == 0;
        if repaid {
            self.overdraft = Overdraft::None;
            budget.overdrawn.set(false);
        }
        if repaid || (was_full && budget.room.left() > 0) {
            budget.wake_all();
        }
    }

    /// The client has finished a frame, or has read enough to be given another response.
    pub fn client_moved(&mut self) {
        self.timer = None;
        if self.overdraft == Overdraft::Reading {
            self.overdraft = Overdraft::Answering;
        }
    }

    /// How much may be read now.
    pub fn poll_room(&mut self, cx: &mut Context) -> Poll<usize> {
        let budget = self.budget;
        if budget.room.left() > 0 {
            Poll::Ready(usize::MAX)
        } else if self.held < ALLOWANCE {
            Poll::Ready(ALLOWANCE - self.held)
        } else if self.may_overdraw() {
            budget.overdrawn.set(true);
            self.overdraft = Overdraft::Reading;
            Poll::Ready(usize::MAX)
        } else {
            budget.waiting.borrow_mut().insert(self.connection, cx.waker().clone());
            Poll::Pending
        }
    }

    /// It is overdrawing already, or nobody is and no answer of its own is going to make room.
    fn may_overdraw(&self) -> bool {
        self.overdraft == Overdraft::Reading
            || (self.in_flight == 0 && !self.budget.overdrawn.get())
    }

    /// Ready when the connection must be closed to free its memory.
    ///
    /// A half-read frame counts against its client even while it is we who do not read: a stalled
    /// client looks no different then, and any of them may be the one that filled the budget.
    pub fn poll_patience(&mut self, cx: &mut Context, waits_for_client: bool) -> Poll<()> {
        let holds_little = self.held <= ALLOWANCE && self.overdraft == Overdraft::None;
        if !waits_for_client || holds_little {
            self.timer = None;
            return Poll::Pending;
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(self.patience)));
        loop {
            ready!(timer.as_mut().poll(cx));
            if self.budget.room.left() == 0 {
                return Poll::Ready(());
            }
            timer.as_mut().reset(Instant::now() + self.patience);
        }
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.budget.waiting.borrow_mut().remove(&self.connection);
        self.client_moved();
        self.hold(0, 0);
    }
}
