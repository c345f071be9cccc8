//! Extents, and checking what was read of them.
//!
//! A batch's own checksum leaves out its base offset, length and leader epoch, and says nothing of
//! its partition. An extent's covers every byte, and is kept in the index beside the partition and
//! offsets that it vouches for.

use std::ops::Range;

use bytes::Bytes;
use weir_types::{ArrivalTime, BatchView, Offset, PartitionId, Timestamp};

use crate::packed_extent::unpack;
use crate::{ObjectKey, Place, ReadFailure};

/// An extent is read and checked whole, so this bounds what a reader fetches in vain.
pub(crate) const EXTENT_BYTES: usize = 1 << 20;

/// Some of one partition's offsets, and where to go for them: to whole batches in a data object
/// or, as a *pointer*, to a page of smaller extents in an index object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extent {
    pub partition: PartitionId,
    pub base: Offset,
    /// One past the last offset.
    pub end: Offset,
    /// Of its first record. Until that expires, retention need not look inside.
    pub first_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    /// The latest among those of its records that age from their arrival.
    pub arrival: Option<ArrivalTime>,
    /// The size of its batches, as a fetch returns them, however they are stored.
    pub bytes: u64,
    pub object: ObjectKey,
    pub place: Place,
    pub aborts: Option<Aborts>,
}

/// What an extent or a pointer says of the aborts under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Aborts {
    /// The lowest offset that any of them takes back.
    pub from: Offset,
    /// Of the list, in the extent's own object. A pointer has none, and says zeros.
    pub place: Place,
}

impl Extent {
    /// Where it lies in its object.
    pub fn range(&self) -> Range<u64> {
        self.place.range()
    }

    /// Its parts of its object: the batches, and any list of aborts.
    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        [self.place].into_iter().chain(self.aborts.map(|it| it.place))
    }

    /// The same records in another object, once `copy` has put each of its [`places`](Self::places) there.
    pub(crate) fn moved<E>(
        &self,
        object: ObjectKey,
        mut copy: impl FnMut(Place) -> Result<Place, E>,
    ) -> Result<Self, E> {
        let place = copy(self.place)?;
        Self { object, place, ..*self }.with_aborts_moved(copy)
    }

    pub(crate) fn with_aborts_moved<E>(
        self,
        copy: impl FnOnce(Place) -> Result<Place, E>,
    ) -> Result<Self, E> {
        let aborts = self.aborts.map(|it| copy(it.place).map(|place| Aborts { place, ..it }));
        Ok(Self { aborts: aborts.transpose()?, ..self })
    }

    /// Whether it may have been sealed in one range with the partition's `next`. A regrouped object's key
    /// no longer says, but a range would have made one extent of two small ones.
    pub fn may_share_a_range_with(&self, next: &Self) -> bool {
        let (own, other) = (self.object.range, next.object.range);
        match self.object.is_regrouped() || next.object.is_regrouped() {
            true => other.from < own.to && self.bytes + next.bytes > EXTENT_BYTES as u64,
            false => own == other,
        }
    }

    /// Whether one GET can fetch this extent and `next` with no waste.
    pub fn adjoins(&self, next: &Self) -> bool {
        self.object == next.object && self.range().end == next.range().start
    }

    /// This extent's batches, checked, out of the bytes that were fetched from `start` on. Those of
    /// a packed extent take [`bytes`](Self::bytes) of new memory, and a millisecond for each MB.
    pub fn batches_in(&self, fetched: &Bytes, start: u64) -> Result<Bytes, ReadFailure> {
        let stored = self.place.slice(fetched, start);
        if !self.place.holds(&stored) {
            return Err(ReadFailure::Corrupt(self.object));
        }
        if self.is_packed() {
            let batches = unpack(&stored, self.base, self.bytes.try_into().unwrap_or(usize::MAX));
            return batches
                .map(Bytes::from)
                .map_err(|why| ReadFailure::Unreadable(self.object, why));
        }
        let base = BatchView::first_of(&stored).map(BatchView::base_offset);
        let fits = base == Some(self.base) || self.is_compacted() && base > Some(self.base);
        if fits { Ok(stored) } else { Err(ReadFailure::Corrupt(self.object)) }
    }

    /// An extent is packed only if that makes it smaller, so the index needs no flag.
    pub fn is_packed(&self) -> bool {
        !self.is_pointer() && self.bytes != u64::from(self.place.length)
    }

    /// Whether it is a part of a compacted prefix, in which not every offset has a record.
    pub fn is_compacted(&self) -> bool {
        self.object.prefix_name().is_some()
    }

    pub fn is_pointer(&self) -> bool {
        self.object.kind.level() > 0
    }
}
