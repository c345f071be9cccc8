//! The extents that searches by time wait for.
//!
//! A search wants one extent once. So it has no cursor and no claim: it is handed the bytes when they
//! arrive, and leaves nothing behind if its client gives up.
//!
//! Invariant: searches never hold all the memory, however slowly their batches are opened.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::sync::Mutex;
use tokio::sync::oneshot::Receiver;
use weir_index::Extent;

use super::Schedule;
use crate::UserId;
use crate::budget::{Budget, Reservation};
use crate::cache::Outcome;
use crate::waiting_list::WaitingList;

pub(crate) struct Searches {
    pub waiting: WaitingList<Delivery>,
    /// The part of the blocks' memory that searches may hold.
    pub share: Arc<Budget>,
    openers: BTreeMap<UserId, Weak<Mutex<()>>>,
}

#[derive(Clone)]
pub(crate) struct Delivery {
    pub batches: Outcome,
    /// Given back when the last search has finished with the block.
    pub _share: Option<Arc<Reservation>>,
}

impl Searches {
    pub fn new(share: Arc<Budget>) -> Self {
        Self { waiting: WaitingList::default(), share, openers: BTreeMap::new() }
    }

    /// A search holds this while it opens batches. That can be slow, and a user with thousands of
    /// searches would otherwise be thousands of places ahead of the next.
    pub fn opener(&mut self, user: UserId) -> Arc<Mutex<()>> {
        let known = self.openers.entry(user).or_default();
        let opener = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&opener);
        opener
    }

    pub fn forget_the_gone(&mut self) {
        self.waiting.forget_the_gone();
        self.openers.retain(|_, opener| opener.strong_count() > 0);
    }
}

impl Schedule {
    /// The extent's batches: from the cache, from a GET that is under way, or from one to come.
    pub fn load(&mut self, user: UserId, extent: Extent) -> Receiver<Delivery> {
        let waiting = &mut self.searches.waiting;
        if !self.cache.has(&extent) {
            return waiting.wait(user, extent);
        }
        let delivery = waiting.wait_for_arrival(extent);
        if let Some(batches) = self.cache.peek(&extent) {
            waiting.answer(&extent, || Delivery { batches: batches.clone(), _share: None });
        }
        delivery
    }
}
