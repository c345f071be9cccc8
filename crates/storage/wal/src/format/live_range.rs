//! Which entries lie where in a stream.

use std::ops::Range;

use weir_types::LogIndex;

use crate::format::frame::StreamId;

/// The live part of a stream. It may begin with a few entries that the checkpoint covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveRange {
    pub stream: StreamId,
    pub offsets: Range<u64>,
    pub first: LogIndex,
    pub last: LogIndex,
}

impl LiveRange {
    pub fn bytes(&self) -> u64 {
        self.offsets.end - self.offsets.start
    }

    pub fn start(&self) -> SparseIndexEntry {
        SparseIndexEntry { index: self.first, offset: self.offsets.start }
    }
}

/// Where an entry begins in its stream. A few are kept, as in Kafka's offset index. After a repair,
/// some unused bytes may come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SparseIndexEntry {
    pub index: LogIndex,
    pub offset: u64,
}
