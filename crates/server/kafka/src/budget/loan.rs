//! Memory for records that no request has asked for yet. It counts against its user between requests too.
//!
//! Invariant: it is lent only to a user far from its share, so it leaves room for what is asked for.

use std::sync::{Arc, Mutex, MutexGuard};

use super::Account;
use super::ledger::Ledger;

pub struct Loan {
    ledger: Arc<Mutex<Ledger>>,
    user: Arc<str>,
    bytes: usize,
}

impl Account {
    /// Of nothing, so far.
    pub fn loan(&self) -> Loan {
        Loan { ledger: self.tab.ledger.clone(), user: self.tab.user.clone(), bytes: 0 }
    }
}

impl Loan {
    pub fn try_grow(&mut self, more: usize) -> bool {
        let mut ledger = self.ledger();
        if !ledger.may_lend(&self.user, more) {
            return false;
        }
        ledger.change(&self.user, 0, more);
        drop(ledger);
        self.bytes += more;
        true
    }

    /// Whether memory has since become short.
    pub fn is_due(&self) -> bool {
        !self.ledger().has_room_to_wait(&self.user)
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("nothing panics while it is locked")
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.ledger().change(&self.user, self.bytes, 0);
    }
}
