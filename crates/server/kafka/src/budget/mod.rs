//! Bounds the memory that one thread's connections hold, and shares it out among their users.
//!
//! A user may take more only while it holds less than seven times what is left. So one user alone gets
//! seven eighths, and there is always room for one who holds little. These are Choudhury and Hahne's
//! dynamic thresholds, by which a switch shares its buffers. A user at its share is not read from,
//! starts no large request, and is given no more than a few records.
//!
//! Three rules keep that from stopping anybody for good:
//! - Every connection has a small allowance, so small requests always get through.
//! - One connection at a time may overdraw to finish a frame, and one to answer a request. Otherwise
//!   requests could fill a share and wait for each other for ever.
//! - The connections on which the user who holds most sits on memory are cut off.
//!
//! Invariant: whichever thread works on a request charges it to the thread of its connection.

mod ledger;
mod loan;
mod share;
mod tables;

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use futures::task::AtomicWaker;

pub use loan::Loan;
pub use share::{Claim, Grant, Share, Wish};
pub use tables::{Charge, Tables, hash_table_bytes};

use crate::ConnectionId;
use ledger::{Ledger, Need};

/// What a connection may hold, and a request may take to answer, without being charged.
pub const ALLOWANCE: usize = 16 << 10;
const LEAST_RESPONSE: usize = 64 << 10;
/// A response that waits is copied, and on a producers' thread that must not take long.
const LARGEST_FORWARDED_RESPONSE: usize = 4 << 20;

pub struct Budget(Arc<Mutex<Ledger>>);

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(Ledger::new(limit))))
    }

    pub fn account(&self, user: &str, connection: ConnectionId) -> Account {
        let (ledger, user) = (self.0.clone(), user.into());
        let (work, was_let_wait, waker) = Default::default();
        let tab = Arc::new(Tab { ledger, user, connection, work, was_let_wait, waker });
        Account { tab, is_forwarded: false }
    }
}

/// One connection's way to the budget, from any thread.
#[derive(Clone)]
pub struct Account {
    tab: Arc<Tab>,
    is_forwarded: bool,
}

struct Tab {
    ledger: Arc<Mutex<Ledger>>,
    user: Arc<str>,
    connection: ConnectionId,
    /// What the request that is being answered has taken, besides its frame.
    work: AtomicUsize,
    /// That request is a fetch which had room to wait.
    was_let_wait: AtomicBool,
    /// Of the connection, which must notice what another thread charges to it.
    waker: AtomicWaker,
}

impl Account {
    pub fn for_another_thread(self) -> Self {
        Self { is_forwarded: true, ..self }
    }

    /// Whether its user holds less than its share.
    pub fn has_room(&self) -> bool {
        self.tab.ledger().has_room(&self.tab.user)
    }

    /// Likewise, once the answer has taken the place of what its request is charged.
    pub fn has_room_for_the_answer(&self) -> bool {
        self.tab.ledger().has_room_without(&self.tab.user, self.tab.work.load(Relaxed))
    }

    /// Whether its user is far enough from its share to hold memory for a request that waits.
    pub fn ask_to_wait(&self) -> bool {
        let (mut ledger, Tab { user, connection, .. }) = (self.tab.ledger(), &*self.tab);
        let has_room = ledger.has_room_to_wait(user);
        if has_room {
            // If its frame overdrew, it no longer does, and the next must not wait for its answer.
            ledger.withdraw(user, *connection, Need::Frame);
        }
        self.tab.was_let_wait.store(has_room, Relaxed);
        has_room
    }

    /// The most that one response should take now. Responses shrink long before the share is used up,
    /// so that a user's hungry readers leave about half of the budget to producers.
    pub fn for_response(&self) -> usize {
        let largest = if self.is_forwarded { LARGEST_FORWARDED_RESPONSE } else { usize::MAX };
        (self.tab.ledger().left_beyond_what_is_held_by(&self.tab.user) / 16)
            .clamp(LEAST_RESPONSE, largest)
    }

    /// Waits until its user has room, or its request may overdraw.
    pub async fn room(&self) {
        let Tab { user, connection, .. } = &*self.tab;
        let mut ticket = None;
        poll_fn(|cx| {
            let mut ledger = self.tab.ledger();
            if ledger.has_room(user) || ledger.overdraw(*connection, Need::Work) {
                return Poll::Ready(());
            }
            ledger.wait(user, (*connection, Need::Work), &mut ticket, cx.waker());
            Poll::Pending
        })
        .await;
    }

    /// Charges for a large answer before it is built, as soon as there is room.
    pub async fn reserve(&self, bytes: usize) {
        if bytes > ALLOWANCE {
            self.room().await;
            self.charge(bytes);
        }
    }

    /// Counts `bytes` against its user until the request has been answered.
    pub fn charge(&self, bytes: usize) {
        if bytes > ALLOWANCE {
            self.tab.ledger().change(&self.tab.user, 0, bytes);
            self.tab.work.fetch_add(bytes, Relaxed);
            if self.is_forwarded {
                self.tab.waker.wake();
            }
        }
    }
}

impl Tab {
    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("nothing panics while it is locked")
    }

    fn end_work(&self) {
        self.was_let_wait.store(false, Relaxed);
        let mut ledger = self.ledger();
        ledger.change(&self.user, self.work.swap(0, Relaxed), 0);
        ledger.withdraw(&self.user, self.connection, Need::Work);
    }
}

/// Another thread may still have been at work when the connection ended.
impl Drop for Tab {
    fn drop(&mut self) {
        self.end_work();
    }
}
