//! Takes the records before a partition's start out of the extent that the start lies in.
//!
//! Invariant: every record from the start on keeps its offset, time and contents, and every batch but the
//! one that the start lies in keeps its bytes.

use bytes::Bytes;
use weir_types::{BatchView, Offset, batches};

use crate::packed_extent::{Guess, pack};
use crate::{Draft, Extent, ReadFailure};

impl Extent {
    /// Whether it has offsets both before `start` and from there on.
    pub fn straddles(&self, start: Offset) -> bool {
        self.base < start && start < self.end
    }

    /// Appends to `draft` what it has from `start` on, out of all its object's bytes. Its aborts are not moved.
    pub(crate) fn append_from(
        &self,
        start: Offset,
        object: &Bytes,
        draft: &mut Draft,
    ) -> Result<Self, ReadFailure> {
        let malformed = || ReadFailure::malformed(self.object);
        let mut kept = Vec::new();
        for batch in batches(&self.batches_in(object, 0)?).filter(|it| it.end_offset() > start) {
            match start.0.saturating_sub(batch.base_offset().0) {
                0 => kept.extend_from_slice(batch.bytes()),
                count => kept.extend(batch.without_first(count as u32).ok_or_else(malformed)?),
            }
        }
        let follow = |end, it: BatchView| (it.base_offset() == end).then(|| it.end_offset());
        let is_dense = batches(&kept).try_fold(start, follow) == Some(self.end);
        let first = BatchView::first_of(&kept).filter(|_| is_dense);
        let first = first.ok_or_else(malformed)?;
        let (first_timestamp, bytes) = (first.first_timestamp(), kept.len() as u64);
        let times = batches(&kept).map(BatchView::max_timestamp);
        let max_timestamp = times.fold(first.max_timestamp(), Ord::max);
        let plain = [Bytes::from(kept)];
        let place = match pack(&plain, start, &mut Guess::default()) {
            Some(packed) => draft.push(packed.map(Bytes::from)),
            None => draft.push(plain),
        };
        let object = draft.key;
        Ok(Self { base: start, first_timestamp, max_timestamp, bytes, object, place, ..*self })
    }
}
