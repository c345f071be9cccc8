//! What the passes of one round share.

use weir_types::{BatchView, Offset, Record, Timestamp};

use crate::Policy;

#[derive(Clone, Copy)]
pub struct Round {
    /// The partition's first offset. Records before it are left out.
    pub start: Offset,
    /// The end of the old prefix.
    pub dirty_from: Offset,
    /// The new prefix ends here at the latest. Only markers are read beyond it.
    pub limit: Offset,
    /// From [`Tombstones::expired_below`](crate::Tombstones::expired_below).
    pub expired_below: Offset,
    pub policy: Policy,
    pub now: Timestamp,
    /// For the keys, at 30 bytes each. A round takes at least one extent, which may have 4 million.
    pub memory_bytes: usize,
    /// Random, and never shown to a client, so that nobody can make two keys collide.
    pub secret: [u8; 16],
}

/// The round is given up, and the partition stays as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CleanError {
    #[error("the batch at or after offset {0} is damaged; run `weir verify`")]
    Damaged(Offset),
    #[error("the compacted records do not cover their input, so they were discarded: {0}")]
    NotCovered(&'static str),
    #[error(
        "the batches at offset {0} have more records than compaction has memory for; raise `memory`, \
         or trim them with `weir topic trim`"
    )]
    TooManyRecords(Offset),
}

/// The batches of one extent, each checked, so that no new checksum can hide damage.
/// A failure in the first is reported at `near`.
pub(crate) fn checked_batches(
    mut bytes: &[u8],
    near: Offset,
) -> Result<Vec<BatchView<'_>>, CleanError> {
    let (mut all, mut end) = (Vec::new(), None);
    while !bytes.is_empty() {
        let is_sound = |it: &BatchView| {
            let offsets = i32::try_from(it.end_offset().0 - it.base_offset().0);
            it.checksum_holds() && offsets.is_ok() && Some(it.base_offset()) >= end
        };
        let batch = BatchView::first_of(bytes).filter(is_sound);
        let batch = batch.ok_or(CleanError::Damaged(end.unwrap_or(near)))?;
        (bytes, end) = (&bytes[batch.bytes().len()..], Some(batch.end_offset()));
        all.push(batch);
    }
    Ok(all)
}

pub(crate) fn for_each_record(
    batch: BatchView,
    visit: impl FnMut(Record),
) -> Result<(), CleanError> {
    batch.for_each_record(visit).map_err(|_| CleanError::Damaged(batch.base_offset()))
}

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), CleanError> {
    holds.then_some(()).ok_or(CleanError::NotCovered(otherwise))
}
