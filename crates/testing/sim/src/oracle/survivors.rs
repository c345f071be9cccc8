//! What a lost shard's surviving disks hold: no revival may lose it.

use weir_types::{Offset, PartitionId, Stripped};

use super::BatchId;

/// A batch in a survivor's log.
pub struct Held {
    pub partition: PartitionId,
    pub(super) id: BatchId,
    pub base: Offset,
    /// The survivor knows that, so the batch must stay at its offset. If not, it may go past the hole.
    pub is_committed: bool,
}

impl Held {
    pub fn new(partition: PartitionId, batch: &Stripped, base: Offset, is_committed: bool) -> Self {
        Self { partition, id: BatchId::in_records(batch.records), base, is_committed }
    }
}
