//! Which of the blocks that no cursor claims is evicted next. No I/O.
//!
//! A busy cache turns over in under a second, so plain LRU lets groups share a download only if they
//! run neck and neck. But cursors only go forward, so it is known which blocks will be wanted, and
//! roughly in what order. Of those the farthest goes first, as in Belady's rule.
//!
//! Invariant: blocks that a cursor approaches never take all the room. A seek's extent is wanted by a
//! cursor that does not exist yet.

use std::collections::{BTreeMap, BTreeSet};

use weir_index::Extent;
use weir_types::{Offset, PartitionId};

/// A cursor that is more extents than this behind would not get there in time.
const FARTHEST: u64 = 1024;
/// How many times as much room the approached blocks may take as the others.
const APPROACHED_SHARE: u64 = 3;
/// A block that has been approached for this many calls of `age` is not any more: its cursor has stopped.
const LONGEST_WAIT: u64 = 30;
/// After this many it goes, so that a replay's memory is given back when it is over.
const LONGEST_IDLE: u64 = 45;

/// Where a cursor stands, and a number that no other cursor has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Standpoint {
    pub partition: PartitionId,
    pub offset: Offset,
    pub cursor: u64,
}

/// A block's place in the order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticket {
    distance: Option<u64>,
    number: u64,
}

pub(crate) struct Eviction<Id> {
    pub cursors: BTreeSet<Standpoint>,
    /// By the distance of the nearest cursor, and then by number.
    approached: Blocks<(u64, u64), Id>,
    /// By number, so the longest unused comes first.
    others: Blocks<u64, Id>,
    tickets: u64,
    age: u64,
}

struct Blocks<Key, Id> {
    order: BTreeMap<Key, Idle<Id>>,
    weight: u64,
}

struct Idle<Id> {
    id: Id,
    weight: u64,
    since: u64,
}

impl<Id> Eviction<Id> {
    pub fn new() -> Self {
        let (approached, others) = (Blocks::new(), Blocks::new());
        Self { cursors: BTreeSet::new(), approached, others, tickets: 0, age: 0 }
    }

    pub fn add(&mut self, id: Id, extents: &[Extent], weight: u64) -> Ticket {
        self.tickets += 1;
        let (number, idle) = (self.tickets, Idle { id, weight, since: self.age });
        let distance = extents.iter().filter_map(|extent| self.distance_to(extent)).min();
        match distance {
            Some(distance) => self.approached.insert((distance, number), idle),
            None => self.others.insert(number, idle),
        }
        Ticket { distance, number }
    }

    pub fn remove(&mut self, Ticket { distance, number }: Ticket) {
        let approached = distance.and_then(|distance| self.approached.remove((distance, number)));
        approached.or_else(|| self.others.remove(number)).expect("a ticket is used once");
    }

    pub fn evict(&mut self) -> Option<Id> {
        let idle = if self.approached.weight > APPROACHED_SHARE * self.others.weight {
            self.approached.remove(*self.approached.order.last_key_value()?.0)
        } else {
            self.others.remove(*self.others.order.first_key_value()?.0)
        };
        idle.map(|idle| idle.id)
    }

    /// Call it every second. It evicts the blocks that have been idle for too long.
    pub fn age(&mut self) -> Vec<Id> {
        self.age += 1;
        let is_overdue = |_: &_, idle: &mut Idle<Id>| self.age - idle.since > LONGEST_WAIT;
        for ((_, number), idle) in self.approached.order.extract_if(.., is_overdue) {
            self.approached.weight -= idle.weight;
            self.others.insert(number, idle);
        }
        let mut evicted = Vec::new();
        while let Some((&number, oldest)) = self.others.order.first_key_value()
            && self.age - oldest.since > LONGEST_IDLE
        {
            evicted.extend(self.others.remove(number).map(|idle| idle.id));
        }
        evicted
    }

    /// How many extents like this one the nearest cursor has still to read before it.
    fn distance_to(&self, extent: &Extent) -> Option<u64> {
        let at = |offset| Standpoint { partition: extent.partition, offset, cursor: 0 };
        let nearest = self.cursors.range(at(Offset(0))..at(extent.end)).next_back()?;
        let records = extent.base.0.saturating_sub(nearest.offset.0);
        Some(records / (extent.end.0 - extent.base.0)).filter(|&distance| distance <= FARTHEST)
    }
}

impl<Key: Ord, Id> Blocks<Key, Id> {
    fn new() -> Self {
        Self { order: BTreeMap::new(), weight: 0 }
    }

    fn insert(&mut self, key: Key, idle: Idle<Id>) {
        self.weight += idle.weight;
        self.order.insert(key, idle);
    }

    fn remove(&mut self, key: Key) -> Option<Idle<Id>> {
        self.order.remove(&key).inspect(|idle| self.weight -= idle.weight)
    }
}
