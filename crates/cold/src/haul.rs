//! Grows one GET over the neighbouring extents that the same reader also wants.
//!
//! An object is sorted by partition, as a reader's streams are. So whatever lies beside one
//! stream's extent is wanted, if at all, by the streams beside it.
//!
//! Invariant: a haul's extents lie end to end in one object, and none of them is in the cache.

use weir_tier::Extent;

use crate::cache::{Cache, weight};
use crate::share::{Cursor, Share};
use crate::stream::{Need, Stream, USUAL_PLAN};

/// How many streams to either side are asked whether they want a GET's neighbours. Partitions of
/// other shards lie in between.
const NEIGHBOURS: usize = 32;
/// About what could be downloaded for the processor time of one more GET.
const LARGEST_RIDER: u64 = 256 << 10;

/// What one GET fetches, and for whom.
pub(crate) struct Haul {
    /// In the object's order.
    pub extents: Vec<Extent>,
    /// A stream is named once for each extent that it is to claim.
    pub claimants: Vec<Cursor>,
}

/// What a haul may weigh.
#[derive(Clone, Copy)]
pub(crate) struct HaulLimits {
    pub any: u64,
    /// Beyond this, it takes only extents that a reader is waiting for.
    pub reading_ahead: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Joins {
    No,
    Claimed,
    /// Its stream wants it only later, and may lose it to eviction meanwhile. Each stream reads
    /// ahead by its own amount, so small neighbours would otherwise cost a GET each.
    AsRider,
}

struct Growing<'a> {
    haul: Haul,
    cache: &'a Cache,
    limits: HaulLimits,
}

impl Haul {
    /// Starts from `first`, which the stream at `cursor` wants next.
    pub fn around(
        share: &Share,
        cursor: Cursor,
        first: Extent,
        cache: &Cache,
        limits: HaulLimits,
    ) -> Self {
        let haul = Self { extents: vec![first], claimants: vec![cursor] };
        let mut growing = Growing { haul, cache, limits };
        for (&at, stream) in share.streams_from(cursor).take(NEIGHBOURS) {
            growing.append(at, stream, (at == cursor).then_some(&first));
        }
        for (&at, stream) in share.streams_before(cursor).take(NEIGHBOURS) {
            growing.prepend(at, stream);
        }
        growing.haul
    }
}

impl Growing<'_> {
    /// Takes the stream's extents that follow on. `taken` is its first, if that is in already.
    fn append(&mut self, at: Cursor, stream: &Stream, taken: Option<&Extent>) {
        let mut claiming = Some(taken.map_or(0, |extent| extent.bytes));
        for extent in stream.unclaimed().skip(usize::from(taken.is_some())).take(USUAL_PLAN) {
            let follows = self.haul.extents.last().is_some_and(|last| last.adjoins(extent));
            let joins = if follows { self.joins(stream, claiming, extent) } else { Joins::No };
            if joins != Joins::No {
                self.haul.extents.push(*extent);
            }
            if joins == Joins::Claimed {
                self.haul.claimants.push(at);
                claiming = claiming.map(|bytes| bytes + extent.bytes);
            } else {
                // A stream's claims have no gaps, so its later extents can only ride.
                claiming = None;
            }
        }
    }

    /// Takes the stream's extent that lies just before the haul, if it has one.
    fn prepend(&mut self, at: Cursor, stream: &Stream) {
        let mut wanted = stream.unclaimed().take(USUAL_PLAN).enumerate();
        let found = wanted.find(|(_, extent)| extent.adjoins(&self.haul.extents[0]));
        let Some((position, extent)) = found else { return };
        let claiming = (position == 0).then_some(0);
        let joins = self.joins(stream, claiming, extent);
        if joins != Joins::No {
            self.haul.extents.insert(0, *extent);
        }
        if joins == Joins::Claimed {
            self.haul.claimants.push(at);
        }
    }

    /// `claiming` is the bytes that the stream claims of the haul so far, or `None` if this extent
    /// is not the next that it could claim.
    fn joins(&self, stream: &Stream, claiming: Option<u64>, extent: &Extent) -> Joins {
        let grown = weight(&self.haul.extents) + weight(&[*extent]);
        if grown > self.limits.any || self.cache.has(extent) {
            Joins::No
        } else if claiming == Some(0) && stream.need() == Some(Need::Now) {
            Joins::Claimed
        } else if grown > self.limits.reading_ahead {
            Joins::No
        } else if claiming.is_some_and(|bytes| stream.would_join(bytes)) {
            Joins::Claimed
        } else if extent.bytes <= LARGEST_RIDER {
            Joins::AsRider
        } else {
            Joins::No
        }
    }
}
