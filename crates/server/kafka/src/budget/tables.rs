//! Charges its user for the tables that a connection keeps between requests, to cope with its client.
//!
//! Some of them guard against lost records, so they are never trimmed to make room. The connection is
//! closed instead, which each guard has to survive anyway.
//!
//! They have a budget of their own. They last, and would otherwise leave their user's requests no room,
//! and a burst of requests would cost it idle connections.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use super::{ALLOWANCE, Account};

/// About what a hash table of `T` takes, with its spare slots and their control bytes.
pub fn hash_table_bytes<T>(capacity: usize) -> usize {
    capacity * 8 / 7 * (size_of::<T>() + 1)
}

/// Counts against its user until it is dropped.
pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Charge {
    /// `None` if it would have to be given back at once.
    pub fn new(account: Account, bytes: usize) -> Option<Self> {
        let mut charge = Self { account, bytes: 0 };
        (!charge.must_be_given_back()).then(|| {
            charge.set(bytes);
            charge
        })
    }

    /// Its holder must ask now and then, since another user may come to need the room.
    pub fn must_be_given_back(&self) -> bool {
        let tab = &*self.account.tab;
        tab.ledger().holds_too_much(&tab.user)
    }

    fn set(&mut self, bytes: usize) {
        let (tab, before) = (&*self.account.tab, std::mem::replace(&mut self.bytes, bytes));
        if before != bytes {
            tab.ledger().change(&tab.user, before, bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

pub struct Tables {
    charge: Charge,
    patience: Duration,
    /// Since its answers had last all been sent.
    has_grown: bool,
    /// Runs while anything is charged, since another user may come to need the room.
    timer: Option<Pin<Box<Sleep>>>,
}

impl Tables {
    pub fn new(account: Account, patience: Duration) -> Self {
        Self { charge: Charge { account, bytes: 0 }, patience, has_grown: false, timer: None }
    }

    pub fn set(&mut self, bytes: usize) {
        self.has_grown |= bytes.saturating_sub(ALLOWANCE) > self.charge.bytes;
        self.charge.set(bytes.saturating_sub(ALLOWANCE));
    }

    /// Ready when the connection must be closed to free them.
    ///
    /// The answer that made them grow is sent first, as long as patience lasts. Otherwise its client
    /// would ask the same on one new connection after another, and never hear it.
    #[inline]
    pub fn poll(&mut self, cx: &mut Context, is_all_sent: bool) -> Poll<()> {
        if self.charge.bytes == 0 {
            self.timer = None;
            return Poll::Pending;
        }
        if is_all_sent && std::mem::take(&mut self.has_grown) && self.charge.must_be_given_back() {
            return Poll::Ready(());
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(self.patience)));
        loop {
            ready!(timer.as_mut().poll(cx));
            if self.charge.must_be_given_back() {
                return Poll::Ready(());
            }
            timer.as_mut().reset(Instant::now() + self.patience);
        }
    }
}
