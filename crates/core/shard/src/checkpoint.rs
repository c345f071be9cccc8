//! A shard's ledger as it was at a cut, on its way to becoming that cut's checkpoint.
//!
//! A ledger that knows half a million producers takes tens of milliseconds to encode, and all the
//! replicas of a shard reach a cut together. So a cut only copies the ledger, which shares its
//! tables of producers. A job encodes and frees the copy, and the bytes come back as an event.
//!
//! Invariant: the shard itself never encodes. An upload, a read-back or a truncation that needs a
//! checkpoint waits for that event.

use bytes::Bytes;
use weir_catalog::ShardAssignment;
use weir_types::format::{self, Undecodable};
use weir_types::{CatalogVersion, Offset, PartitionId};

use crate::ledger::Ledger;

pub struct LedgerCopy(pub(crate) Box<Ledger>);

impl LedgerCopy {
    pub fn encode(self) -> Bytes {
        format::encode(&*self.0)
    }
}

/// For a restored shard whose checkpoint is lost. The catalog knows where each partition ends, and
/// `donor`, which is another checkpoint of the shard, has its groups. The producers are forgotten.
pub fn stand_in_checkpoint(
    mut assignment: ShardAssignment,
    shards: usize,
    is_kept_before: impl Fn(&str) -> bool,
    sealed_end: impl Fn(PartitionId) -> Offset,
    donor: Option<&[u8]>,
) -> Result<Bytes, Undecodable> {
    let mut ledger = Ledger::default();
    if let Some(donor) = donor {
        Ledger { groups: ledger.groups, topics: ledger.topics, .. } = format::decode(donor)?;
        ledger.groups.forget_split_beyond(shards, is_kept_before);
    }
    for partition in &mut assignment.partitions {
        partition.floor = partition.floor.max(sealed_end(partition.id));
    }
    ledger.adopt(assignment);
    // Its first leader proposes an assignment, as after any restore.
    (ledger.adopted, ledger.writable) = (CatalogVersion(0), false);
    Ok(format::encode(&ledger))
}
