//! Bounds what one user's large answers about groups hold before they are sent.
//!
//! Fifty bytes can ask for an assignment, a description or offsets of megabytes, on each of a
//! thousand connections that never read. An answer that waited for room would hold its memory
//! meanwhile, so it is dropped, and the client is told to try again.

use std::cell::{Cell, RefCell};

use tokio::sync::OwnedSemaphorePermit;

use crate::Fairness;
use crate::response::{Response, hold_until_sent};

/// A connection may leave this much unsent anyway.
const UNCOUNTED_BYTES: usize = 64 << 10;

/// What the response that a connection is building has taken of its user's room.
#[derive(Default)]
pub struct Unsent {
    bytes: Cell<usize>,
    room: RefCell<Option<OwnedSemaphorePermit>>,
}

impl Unsent {
    /// Whether the response may grow by so much.
    pub fn try_grow(
        &self,
        more: usize,
        fairness: &Fairness,
        user: impl FnOnce() -> String,
    ) -> bool {
        let total = self.bytes.get() + more;
        let fits = total <= UNCOUNTED_BYTES
            || fairness.group_answers.try_hold(&user(), &mut self.room.borrow_mut(), total);
        if fits {
            self.bytes.set(total);
        }
        fits
    }

    /// The room is given back when the response's last byte has been sent.
    pub fn pass_to(&self, mut response: Response) -> Response {
        self.bytes.set(0);
        if let Some(room) = self.room.take() {
            hold_until_sent(&mut response, room);
        }
        response
    }
}
