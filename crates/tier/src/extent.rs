//! Extents, and reading them.
//!
//! A batch's own checksum leaves out its base offset, length and leader epoch, and says nothing of
//! its partition. An extent's covers every byte, and is kept in the index beside the partition and
//! offsets that it vouches for.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_records::{BatchView, Offset, PartitionId, Timestamp};

use crate::{Bucket, ObjectKey, Place, ReadFailure};

/// Some of one partition's offsets, and where to go for them: to whole batches in a data object
/// or, as a *pointer*, to a page of smaller extents in an index object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub partition: PartitionId,
    pub base: Offset,
    /// One past the last offset.
    pub end: Offset,
    /// Of its first record. Until that expires, retention need not look inside.
    pub first_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    /// The size of its batches, however many pages lie in between.
    pub bytes: u64,
    pub object: ObjectKey,
    pub place: Place,
}

impl Extent {
    pub fn range(&self) -> Range<u64> {
        self.place.range()
    }

    /// Whether one GET can fetch this extent and `next` with no waste.
    pub fn adjoins(&self, next: &Self) -> bool {
        self.object == next.object && self.range().end == next.range().start
    }

    /// Checks that these are exactly this extent's batches.
    pub fn check(&self, bytes: &[u8]) -> Result<(), ReadFailure> {
        let base = BatchView::first_of(bytes).map(BatchView::base_offset);
        if self.place.holds(bytes) && base == Some(self.base) {
            Ok(())
        } else {
            Err(ReadFailure::Corrupt(self.object))
        }
    }

    pub(crate) fn is_pointer(&self) -> bool {
        self.object.kind.level() > 0
    }
}

/// Fetches and checks extents of one object with a single GET, which takes in any gaps between
/// them. It tries once. This is the plain way to read, for tests: `weir-cold` makes its own GETs.
pub async fn read_extents(
    bucket: &dyn Bucket,
    extents: &[Extent],
) -> Result<Vec<Bytes>, ReadFailure> {
    let hull = |a: Range<u64>, b: Range<u64>| a.start.min(b.start)..a.end.max(b.end);
    let Some(range) = extents.iter().map(Extent::range).reduce(hull) else { return Ok(Vec::new()) };
    let object = extents[0].object;
    let fetched = bucket.get(&object.to_string(), Some(range.clone())).await;
    let fetched = fetched.map_err(|error| ReadFailure::of(object, error))?;
    let checked = |extent: &Extent| {
        let bytes = extent.place.slice(&fetched, range.start);
        extent.check(&bytes).map(|()| bytes)
    };
    extents.iter().map(checked).collect()
}
