//! What one read of a partition's sealed records gives.

use std::ops::Range;

use bytes::Bytes;

use crate::Offset;

#[derive(Clone, Debug, Default)]
pub struct ColdRecords {
    /// Each has whole batches of one extent.
    pub pieces: Vec<Bytes>,
    /// One for each piece of a compacted prefix, from where the read had come to the piece's first batch. The reader
    /// vouches that no record is left there, nor between that piece's batches.
    pub gaps: Vec<Range<Offset>>,
}

impl ColdRecords {
    /// Whether it begins with a compacted batch that has records from before the offset that was asked for.
    pub fn begins_with_an_overlap(&self) -> bool {
        self.gaps.first().is_some_and(|gap| gap.end < gap.start)
    }
}
