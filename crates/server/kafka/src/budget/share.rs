//! One connection's part of a budget: what it may read, and when it has sat on memory for too long.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use super::ledger::{Need, Ticket};
use super::{ALLOWANCE, Account, Tab};

pub struct Share {
    pub account: Account,
    patience: Duration,
    held: usize,
    in_flight: usize,
    last_read: usize,
    overdraft: Overdraft,
    /// Of the frame that has had to wait for room.
    ticket: Option<Ticket>,
    /// Runs while the client sits on memory.
    timer: Option<Pin<Box<Sleep>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Overdraft {
    None,
    Reading,
    /// The frame is whole. The next connection may overdraw when it has been answered.
    Answering,
}

impl Share {
    pub fn new(account: Account, patience: Duration) -> Self {
        Self {
            account,
            patience,
            held: 0,
            in_flight: 0,
            last_read: 0,
            overdraft: Overdraft::None,
            ticket: None,
            timer: None,
        }
    }

    /// Reports the bytes of requests that have not yet begun, and of those that have.
    #[inline]
    pub fn hold(&mut self, unread: usize, in_flight: usize) {
        let (tab, held) = (&*self.account.tab, unread + in_flight);
        let (before, after) = (self.held.saturating_sub(ALLOWANCE), held.saturating_sub(ALLOWANCE));
        (self.held, self.in_flight) = (held, in_flight);
        if before != after {
            tab.ledger().change(&tab.user, before, after);
        }
        if self.overdraft == Overdraft::Answering && in_flight == 0 {
            self.overdraft = Overdraft::None;
            tab.ledger().withdraw(&tab.user, tab.connection, Need::Frame);
        }
    }

    /// What a request was charged is given back. Call it once its response is held instead.
    pub fn end_work(&self) {
        self.account.tab.end_work();
    }

    pub fn frame_is_whole(&mut self) {
        self.ticket = None;
        if self.overdraft == Overdraft::Reading {
            self.overdraft = Overdraft::Answering;
        }
    }

    /// The client has finished a frame, or has read enough to be given another response.
    pub fn client_moved(&mut self) {
        self.timer = None;
    }

    pub fn has_read(&mut self, bytes: usize) {
        self.last_read = bytes;
    }

    /// How much may be read now. `missing` is what has yet to come of the frame that has begun.
    pub fn poll_room(&mut self, cx: &mut Context, missing: usize) -> Poll<usize> {
        // A client whose requests fit well into its allowance needs no look at the budget.
        if self.held + missing.max(self.last_read) < ALLOWANCE / 4 * 3 {
            return Poll::Ready(ALLOWANCE - self.held);
        }
        let Tab { user, connection, .. } = &*self.account.tab;
        let mut ledger = self.account.tab.ledger();
        // An answer of its own may be about to make room.
        let may_overdraw = self.overdraft == Overdraft::Reading || self.in_flight == 0;
        if ledger.has_room(user) {
            Poll::Ready(usize::MAX)
        } else if self.held < ALLOWANCE {
            Poll::Ready(ALLOWANCE - self.held)
        } else if may_overdraw && ledger.overdraw(*connection, Need::Frame) {
            self.overdraft = Overdraft::Reading;
            Poll::Ready(missing.max(1))
        } else {
            ledger.wait(user, (*connection, Need::Frame), &mut self.ticket, cx.waker());
            Poll::Pending
        }
    }

    /// Ready when the connection must be closed to free its memory.
    ///
    /// A half-read frame counts against its client even while it is we who do not read: a stalled
    /// client looks no different then, and any of them may be the one that filled the share.
    pub fn poll_patience(&mut self, cx: &mut Context, is_sitting: bool) -> Poll<()> {
        let tab = &*self.account.tab;
        if is_sitting {
            tab.waker.register(cx.waker());
        }
        let holds_little = || {
            self.held <= ALLOWANCE
                && self.overdraft == Overdraft::None
                && tab.work.load(Relaxed) == 0
        };
        if !is_sitting || holds_little() {
            self.timer = None;
            return Poll::Pending;
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(self.patience)));
        loop {
            ready!(timer.as_mut().poll(cx));
            // Not if its frame is padded, or much else waits behind it.
            let was_let_wait =
                tab.was_let_wait.load(Relaxed) && self.held <= tab.work.load(Relaxed);
            if tab.ledger().must_give_back(&tab.user, tab.connection, was_let_wait) {
                return Poll::Ready(());
            }
            timer.as_mut().reset(Instant::now() + self.patience);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.hold(0, 0);
        let tab = &*self.account.tab;
        tab.ledger().withdraw(&tab.user, tab.connection, Need::Frame);
    }
}
