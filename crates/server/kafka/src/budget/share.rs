//! One connection's part of a budget: it books what the connection's machine claims, and keeps it waiting.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use super::ledger::{Need, Ticket};
use super::{ALLOWANCE, Account, Tab};

pub struct Share {
    pub account: Account,
    patience: Duration,
    booked: Claim,
    /// Of the frame that has had to wait for room.
    ticket: Option<Ticket>,
    /// Runs while the client sits on memory.
    timer: Option<Pin<Box<Sleep>>>,
}

/// What a connection holds, with its allowance.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub held: usize,
    pub overdraws: bool,
}

/// What a connection could do, if its user has no room for it to read on.
#[derive(Clone, Copy)]
pub struct Wish {
    pub has_allowance_left: bool,
    pub may_overdraw: bool,
}

pub enum Grant {
    Plenty,
    Allowance,
    Overdraft,
}

impl Share {
    pub fn new(account: Account, patience: Duration) -> Self {
        Self { account, patience, booked: Claim::default(), ticket: None, timer: None }
    }

    #[inline]
    pub fn book(&mut self, claim: Claim) {
        let (tab, booked) = (&*self.account.tab, std::mem::replace(&mut self.booked, claim));
        let before = booked.held.saturating_sub(ALLOWANCE);
        let after = claim.held.saturating_sub(ALLOWANCE);
        if before != after {
            tab.ledger().change(&tab.user, before, after);
        }
        if booked.overdraws && !claim.overdraws {
            tab.ledger().withdraw(&tab.user, tab.connection, Need::Frame);
        }
    }

    /// What a request was charged is given back. Call it once its response is held instead.
    pub fn end_work(&self) {
        self.account.tab.end_work();
    }

    pub fn frame_is_whole(&mut self) {
        self.ticket = None;
    }

    /// The client has finished a frame, or has read enough to be given another response.
    pub fn client_moved(&mut self) {
        self.timer = None;
    }

    /// `None` if the connection must wait, and will be woken.
    pub fn ask(&mut self, waker: &Waker, wish: Wish) -> Option<Grant> {
        let Tab { user, connection, .. } = &*self.account.tab;
        let mut ledger = self.account.tab.ledger();
        if ledger.has_room(user) {
            Some(Grant::Plenty)
        } else if wish.has_allowance_left {
            Some(Grant::Allowance)
        } else if wish.may_overdraw && ledger.overdraw(*connection, Need::Frame) {
            self.booked.overdraws = true;
            Some(Grant::Overdraft)
        } else {
            ledger.wait(user, (*connection, Need::Frame), &mut self.ticket, waker);
            None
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
            self.booked.held <= ALLOWANCE && !self.booked.overdraws && tab.work.load(Relaxed) == 0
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
                tab.was_let_wait.load(Relaxed) && self.booked.held <= tab.work.load(Relaxed);
            if tab.ledger().must_give_back(&tab.user, tab.connection, was_let_wait) {
                return Poll::Ready(());
            }
            timer.as_mut().reset(Instant::now() + self.patience);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.book(Claim::default());
        let tab = &*self.account.tab;
        tab.ledger().withdraw(&tab.user, tab.connection, Need::Frame);
    }
}
