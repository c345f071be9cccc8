//! Grows one GET over the neighbouring extents that the same consumer also wants.
//!
//! An object is sorted by partition, as a consumer's cursors are. So whatever lies beside one
//! cursor's extent is wanted, if at all, by the cursors beside it.
//!
//! Invariant: a coalesced GET's extents lie end to end in one object, and none of them is in the
//! cache.

use weir_index::Extent;

use crate::cache::{Cache, weight};
use crate::consumer::{Consumer, CursorKey};
use crate::cursor::{Cursor, Need, USUAL_PLAN};

/// How many cursors to either side are asked whether they want a GET's neighbours. Partitions of
/// other shards lie in between.
const NEIGHBOURS: usize = 32;
/// About what could be downloaded for the processor time of one more GET.
const LARGEST_PREFETCH: u64 = 256 << 10;

/// What one GET fetches, and for whom.
pub(crate) struct CoalescedGet {
    /// In the object's order.
    pub extents: Vec<Extent>,
    /// A cursor is named once for each extent that it is to claim.
    pub claimants: Vec<CursorKey>,
}

/// What a GET may weigh.
#[derive(Clone, Copy)]
pub(crate) struct GetLimits {
    pub any: u64,
    /// Beyond this, it takes only extents that a consumer is waiting for.
    pub reading_ahead: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Joins {
    No,
    Claimed,
    /// Its cursor wants it only later, and may lose it to eviction meanwhile. Each cursor reads
    /// ahead by its own amount, so small neighbours would otherwise cost a GET each.
    AsPrefetch,
}

struct Growing<'a> {
    get: CoalescedGet,
    cache: &'a Cache,
    limits: GetLimits,
}

impl CoalescedGet {
    /// Starts from `first`, which the cursor at `key` wants next.
    pub fn around(
        consumer: &Consumer,
        key: CursorKey,
        first: Extent,
        cache: &Cache,
        limits: GetLimits,
    ) -> Self {
        let get = Self { extents: vec![first], claimants: vec![key] };
        let mut growing = Growing { get, cache, limits };
        for (&at, cursor) in consumer.cursors_from(key).take(NEIGHBOURS) {
            growing.append(at, cursor, (at == key).then_some(&first));
        }
        for (&at, cursor) in consumer.cursors_before(key).take(NEIGHBOURS) {
            growing.prepend(at, cursor);
        }
        growing.get
    }
}

impl Growing<'_> {
    /// Takes the cursor's extents that follow on. `taken` is its first, if that is in already.
    fn append(&mut self, at: CursorKey, cursor: &Cursor, taken: Option<&Extent>) {
        let mut claiming = Some(taken.map_or(0, |extent| extent.bytes));
        for extent in cursor.unclaimed().skip(usize::from(taken.is_some())).take(USUAL_PLAN) {
            let follows = self.get.extents.last().is_some_and(|last| last.adjoins(extent));
            let joins = if follows { self.joins(cursor, claiming, extent) } else { Joins::No };
            if joins != Joins::No {
                self.get.extents.push(*extent);
            }
            if joins == Joins::Claimed {
                self.get.claimants.push(at);
                claiming = claiming.map(|bytes| bytes + extent.bytes);
            } else {
                // A cursor's claims have no gaps, so its later extents can only ride.
                claiming = None;
            }
        }
    }

    /// Takes the cursor's extent that lies just before the GET, if it has one.
    fn prepend(&mut self, at: CursorKey, cursor: &Cursor) {
        let mut wanted = cursor.unclaimed().take(USUAL_PLAN).enumerate();
        let found = wanted.find(|(_, extent)| extent.adjoins(&self.get.extents[0]));
        let Some((position, extent)) = found else { return };
        let claiming = (position == 0).then_some(0);
        let joins = self.joins(cursor, claiming, extent);
        if joins != Joins::No {
            self.get.extents.insert(0, *extent);
        }
        if joins == Joins::Claimed {
            self.get.claimants.push(at);
        }
    }

    /// `claiming` is the bytes that the cursor claims of the GET so far, or `None` if this extent
    /// is not the next that it could claim.
    fn joins(&self, cursor: &Cursor, claiming: Option<u64>, extent: &Extent) -> Joins {
        let grown = weight(&self.get.extents) + weight(&[*extent]);
        if grown > self.limits.any || self.cache.has(extent) {
            Joins::No
        } else if claiming == Some(0) && cursor.need() == Some(Need::Now) {
            Joins::Claimed
        } else if grown > self.limits.reading_ahead {
            Joins::No
        } else if claiming.is_some_and(|bytes| cursor.would_join(bytes)) {
            Joins::Claimed
        } else if extent.bytes <= LARGEST_PREFETCH {
            Joins::AsPrefetch
        } else {
            Joins::No
        }
    }
}
