//! The lists that a produce needs, which a thread passes on from one request to the next.
//!
//! The allocator gives out memory that has long left the processor's cache. These were just in use.

use std::cell::{Cell, RefCell};

use weir_node::{Appended, Refusal};
use weir_types::{Batch, PartitionId};

use super::Part;

/// A wider request has enough other work for its allocations not to matter.
const MOST_PARTS_KEPT: usize = 64;
const MOST_NAME_BYTES_KEPT: usize = 2 << 10;
/// With the limits above, about 10 MB.
const MOST_KEPT: usize = 1024;

/// What is kept of a request until it is answered.
#[derive(Default)]
pub(super) struct Lists {
    pub parts: Vec<Part>,
    /// The topics' names or ids, end to end.
    pub topics: Vec<u8>,
    pub results: Vec<Result<Appended, Refusal>>,
}

/// One for each thread. Every list in it is empty.
#[derive(Default)]
pub struct SpareLists {
    lists: RefCell<Vec<Lists>>,
    /// The node empties it at once, so one is enough.
    pub(super) batches: Cell<Vec<(PartitionId, Batch)>>,
}

impl SpareLists {
    #[inline]
    pub(super) fn take(&self) -> Lists {
        self.lists.borrow_mut().pop().unwrap_or_default()
    }

    #[inline]
    pub(super) fn give_back(&self, mut lists: Lists) {
        let mut spare = self.lists.borrow_mut();
        if spare.len() < MOST_KEPT
            && lists.parts.capacity() <= MOST_PARTS_KEPT
            && lists.topics.capacity() <= MOST_NAME_BYTES_KEPT
        {
            lists.parts.clear();
            lists.topics.clear();
            lists.results.clear();
            spare.push(lists);
        }
    }
}
