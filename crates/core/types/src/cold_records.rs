//! What one read of a partition's sealed records gives.

use std::ops::Range;

use bytes::Bytes;

use crate::{BatchView, Offset, batches};

#[derive(Clone, Debug, Default)]
pub struct ColdRecords {
    /// Each has whole batches of one extent.
    pub pieces: Vec<Bytes>,
    /// One for each piece of a compacted prefix, from where the read had come to the piece's first batch. The reader
    /// vouches that no record is left there, nor between that piece's batches.
    pub gaps: Vec<Range<Offset>>,
    /// One for each other piece.
    pub spans: Vec<Span>,
}

/// What is known of batches that follow each other without a gap.
///
/// Each header says where the next is, so a walk over small batches waits for memory at every step. It costs more
/// than sending them does. So an extent is walked once, while its download has it in the processor's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub base: Offset,
    pub end: Offset,
    pub bytes: usize,
    /// These two may be of a whole extent, of which the batches are a part.
    pub largest_batch: usize,
    pub has_transactions: bool,
}

impl Span {
    /// `None` unless these are whole batches, the first of which begins at `base` and each other where the last ends.
    pub fn of(piece: &[u8], base: Offset) -> Option<Self> {
        let mut span =
            Self { base, end: base, bytes: 0, largest_batch: 0, has_transactions: false };
        for batch in batches(piece) {
            if batch.base_offset() != span.end {
                return None;
            }
            span.end = batch.end_offset();
            span.bytes += batch.bytes().len();
            span.largest_batch = span.largest_batch.max(batch.bytes().len());
            span.has_transactions |= batch.is_transactional();
        }
        (span.bytes == piece.len()).then_some(span)
    }

    /// Whether it is about this piece of its partition, or a copy. It is not about one that has since been cut.
    #[inline]
    pub fn describes(&self, piece: &[u8]) -> bool {
        self.bytes == piece.len()
            && BatchView::first_of(piece).is_some_and(|it| it.base_offset() == self.base)
    }
}

impl ColdRecords {
    /// Whether it begins with a compacted batch that has records from before the offset that was asked for.
    pub fn begins_with_an_overlap(&self) -> bool {
        self.gaps.first().is_some_and(|gap| gap.end < gap.start)
    }
}
