//! The aborted transactions of a range, as the bucket holds them.
//!
//! A transaction may still be open when its records are sealed. So an abort is stored with its marker
//! instead, in one list for each partition and range, which the run's last extent names. That extent, and
//! every pointer above it, says how far back the list reaches, so a search opens only those that matter.
//!
//! Invariant: a list outlives the records that it is about, since none of those is later than its extent.

use std::ops::Range;

use bytes::Bytes;
use weir_types::format::{decode_versioned, encode_versioned};
use weir_types::{Aborted, ClusterVersion, Medium, Offset};

use crate::object::decode_part;
use crate::{Aborts, Extent, ReadFailure};

pub(crate) struct AbortList(pub Vec<Aborted>);

impl AbortList {
    pub fn encode(&self) -> Bytes {
        encode_versioned(ClusterVersion::FIFTH.format_of(Medium::Bucket), self)
    }
}

impl Extent {
    /// Whether it, or something under it, may name an abort that touches these offsets.
    pub fn may_abort(&self, offsets: &Range<Offset>) -> bool {
        self.end > offsets.start && self.aborts.is_some_and(|it| it.from < offsets.end)
    }

    /// Its list, checked, out of the bytes that were fetched from `start` on. It must be no pointer.
    pub fn aborts_in(&self, fetched: &Bytes, start: u64) -> Result<Vec<Aborted>, ReadFailure> {
        let Some(Aborts { from, place }) = self.aborts else { return Ok(Vec::new()) };
        let AbortList(all) =
            decode_part(self.object, place, &place.slice(fetched, start), decode_versioned)?;
        let is_as_indexed = all.iter().map(|it| it.first).min() == Some(from)
            && all.iter().all(|it| it.marker < self.end);
        if is_as_indexed { Ok(all) } else { Err(ReadFailure::Corrupt(self.object)) }
    }
}
