//! When a connection's client last showed that it still reads the answers.
//!
//! A classic producer may give up a connection with writes on it, abort, and begin again. Those writes then look like
//! the next transaction's. So a leader refuses, retriably, whatever may have been sent before the producer's last abort.
//! A client that has left never hears that. One that is still there sends the write again, and so shows it.
//!
//! A copy that was already waiting shows nothing. And a client that keeps its connection after a timeout may have sent
//! any copy before the refusal, so it must show that it is there by connecting again.
//!
//! Invariant: every request that has yet to be read was sent after [`LastHeard::at`].

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use tokio::time::Instant;

/// So many refused writes are remembered at most (I5). To see any one of them again is enough.
const MOST_REFUSED: usize = 128;
/// They then make way for others.
const RETRIED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct LastHeard {
    /// At first, when it connected. Clients wait for the answer to ApiVersions before they write.
    at: Cell<Instant>,
    /// When each was refused, and how many requests other than produces had been read by then.
    refused: RefCell<HashMap<u64, (Instant, u64)>>,
}

impl Default for LastHeard {
    fn default() -> Self {
        Self { at: Instant::now().into(), refused: RefCell::default() }
    }
}

impl LastHeard {
    /// For a batch. Produces are submitted as they are read, so a copy that is behind it has arrived already.
    pub fn note_refused(&self, write: impl Hash) {
        self.note_refused_request(write, 0);
    }

    pub fn note_arrived(&self, write: impl Hash) {
        self.note_request(write, u64::MAX);
    }

    pub fn note_refused_request(&self, write: impl Hash, requests_read: u64) {
        let (refused, now) = (&mut *self.refused.borrow_mut(), Instant::now());
        if refused.len() >= MOST_REFUSED {
            refused.retain(|_, (at, _)| now - *at < RETRIED_WITHIN);
        }
        if refused.len() < MOST_REFUSED {
            refused.insert(refused.hasher().hash_one(write), (now, requests_read));
        }
    }

    pub fn note_request(&self, write: impl Hash, number: u64) {
        let refused = &mut *self.refused.borrow_mut();
        if !refused.is_empty()
            && let Some((at, read)) = refused.remove(&refused.hasher().hash_one(write))
            && number > read
        {
            self.at.update(|it| it.max(at));
        }
    }

    pub fn at(&self) -> Instant {
        self.at.get()
    }
}
