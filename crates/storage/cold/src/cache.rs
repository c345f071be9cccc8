//! Blocks: the extents of one GET each, on their way or arrived.
//!
//! Invariants: a block is evicted only when it has arrived and no cursor claims it, so nothing is
//! fetched twice for one consumer. An extent has at most one place, so consumers share a GET.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::Instant;
use weir_index::{Extent, ReadFailure};
use weir_types::Span;

use crate::budget::{Budget, Reservation};
use crate::eviction::{Eviction, Ticket};

/// The memory that it takes to keep track of an extent. It matters for tiny ones.
const EXTENT_OVERHEAD: u64 = 512;

pub(crate) type Outcome = Result<Checked, ReadFailure>;

/// An extent's batches.
#[derive(Clone)]
pub(crate) struct Checked {
    pub bytes: Bytes,
    /// `None` if it is compacted.
    pub span: Option<Span>,
}

pub(crate) struct Cache {
    budget: Arc<Budget>,
    blocks: FxHashMap<BlockId, Block>,
    /// Each extent's block, and its position there.
    places: FxHashMap<Extent, (BlockId, usize)>,
    /// The blocks that may be evicted.
    pub idle: Eviction<BlockId>,
    /// Counts up, to name blocks.
    clock: u64,
    /// The weight of all other blocks.
    pinned: u64,
    /// How often it has aged.
    seconds: u64,
    /// Something could not be reserved since this was last reset.
    pub has_run_short: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockId(u64);

/// A cursor's hold on one extent. It must go back to [`Cache::unclaim`].
#[must_use]
pub(crate) struct Claim {
    block: BlockId,
    position: usize,
}

#[derive(Default)]
struct Block {
    extents: Vec<Extent>,
    /// One for each extent, once the GET is over.
    outcomes: Vec<Outcome>,
    /// By the cache's `seconds`.
    arrived_at: u64,
    get_ended: Option<Instant>,
    watchers: Vec<Arc<Notify>>,
    /// Claims, and one for the GET while it lasts.
    holds: usize,
    /// While it has no holds.
    ticket: Ticket,
}

/// The memory that a block of these extents takes once it has arrived.
pub(crate) fn weight(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.bytes + EXTENT_OVERHEAD).sum()
}

/// The most that it ever takes: a packed extent is there in both forms while it is inflated.
pub(crate) fn peak_weight(extents: &[Extent]) -> u64 {
    let packed = extents.iter().filter(|extent| extent.is_packed());
    weight(extents) + packed.map(|extent| u64::from(extent.place.length)).sum::<u64>()
}

/// What its GET carries.
pub(crate) fn stored_bytes(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| u64::from(extent.place.length)).sum()
}

impl Cache {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            blocks: FxHashMap::default(),
            places: FxHashMap::default(),
            idle: Eviction::new(),
            clock: 0,
            pinned: 0,
            seconds: 0,
            has_run_short: false,
        }
    }

    pub fn pinned(&self) -> u64 {
        self.pinned
    }

    pub fn has(&self, extent: &Extent) -> bool {
        self.places.contains_key(extent)
    }

    /// The extent's batches, if they have arrived. They stay for as long as they are held.
    pub fn peek(&self, extent: &Extent) -> Option<&Outcome> {
        let (id, position) = self.places.get(extent)?;
        self.blocks[id].outcomes.get(*position)
    }

    /// Evicts what it must.
    pub fn reserve(&mut self, bytes: u64) -> Option<Reservation> {
        loop {
            if let Some(reservation) = self.budget.reserve(bytes) {
                return Some(reservation);
            }
            let Some(id) = self.idle.evict() else {
                self.has_run_short = true;
                return None;
            };
            self.remove(id);
        }
    }

    /// Call it every second.
    pub fn age(&mut self) {
        self.seconds += 1;
        for id in self.idle.age() {
            self.remove(id);
        }
    }

    /// Notes that a GET has started for these extents, none of which is here.
    pub fn expect(&mut self, extents: Vec<Extent>) -> BlockId {
        self.clock += 1;
        let id = BlockId(self.clock);
        self.places
            .extend(extents.iter().enumerate().map(|(position, extent)| (*extent, (id, position))));
        self.pinned += weight(&extents);
        self.blocks.insert(id, Block { extents, holds: 1, ..Block::default() });
        id
    }

    pub fn extents(&self, id: BlockId) -> &[Extent] {
        &self.blocks[&id].extents
    }

    /// A failure reaches those who claimed the extent. Whoever asks next gets a new GET.
    pub fn arrive(&mut self, now: Instant, id: BlockId, outcomes: Vec<Outcome>) {
        let block = self.blocks.get_mut(&id).expect("its GET holds it");
        for (extent, outcome) in block.extents.iter().zip(&outcomes) {
            if outcome.is_err() {
                self.places.remove(extent);
            }
        }
        (block.outcomes, block.arrived_at, block.get_ended) = (outcomes, self.seconds, Some(now));
        for watcher in std::mem::take(&mut block.watchers) {
            watcher.notify_waiters();
        }
        self.let_go(id);
    }

    /// `watcher` is notified when the extent has arrived, or at once if it has.
    pub fn claim(&mut self, extent: &Extent, watcher: &Arc<Notify>) -> Option<Claim> {
        let &(id, position) = self.places.get(extent)?;
        let block = self.blocks.get_mut(&id)?;
        if block.holds == 0 {
            self.idle.remove(block.ticket);
            self.pinned += weight(&block.extents);
        }
        block.holds += 1;
        if block.outcomes.is_empty() {
            // A watcher that nobody else holds belonged to a cursor that has been closed.
            block.watchers.retain(|watcher| Arc::strong_count(watcher) > 1);
            block.watchers.push(watcher.clone());
        } else {
            watcher.notify_waiters();
        }
        Some(Claim { block: id, position })
    }

    /// `None` while it is on its way.
    pub fn get(&self, claim: &Claim) -> Option<&Outcome> {
        self.blocks.get(&claim.block)?.outcomes.get(claim.position)
    }

    /// Of an extent that has arrived.
    pub fn seconds_here(&self, claim: &Claim) -> u64 {
        self.seconds - self.blocks[&claim.block].arrived_at
    }

    /// `None` while it is on its way.
    pub fn arrival_of(&self, claim: &Claim) -> Option<Instant> {
        self.blocks[&claim.block].get_ended
    }

    pub fn unclaim(&mut self, claim: Claim) {
        self.let_go(claim.block);
    }

    fn let_go(&mut self, id: BlockId) {
        let block = self.blocks.get_mut(&id).expect("a block outlives its holds");
        block.holds -= 1;
        if block.holds > 0 {
            return;
        }
        self.pinned -= weight(&block.extents);
        if block.outcomes.iter().all(Result::is_err) {
            self.remove(id);
        } else {
            block.ticket = self.idle.add(id, &block.extents, weight(&block.extents));
        }
    }

    fn remove(&mut self, id: BlockId) {
        let Some(block) = self.blocks.remove(&id) else { return };
        for (extent, outcome) in block.extents.iter().zip(&block.outcomes) {
            // One that failed lost its place then, and may have one in another block by now.
            if outcome.is_ok() {
                self.places.remove(extent);
            }
        }
    }
}
