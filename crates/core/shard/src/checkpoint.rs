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
/// `donor`, which is another checkpoint of the shard, has its groups. Its producers are taken too, but
/// only with the batches that are restored: no offset is used twice, so those are the very same.
pub fn stand_in_checkpoint(
    mut assignment: ShardAssignment,
    shards: usize,
    is_kept_before: impl Fn(&str) -> bool,
    sealed_end: impl Fn(PartitionId) -> Offset,
    is_in_a_hole: impl Fn(PartitionId, Offset) -> bool,
    donor: Option<&[u8]>,
) -> Result<Bytes, Undecodable> {
    let Ledger { groups, topics, uptime, partitions, .. } =
        donor.map(format::decode).transpose()?.unwrap_or_default();
    let mut ledger = Ledger { groups, topics, uptime, ..Ledger::default() };
    ledger.groups.forget_split_beyond(shards, is_kept_before);
    for partition in &mut assignment.partitions {
        partition.floor = partition.floor.max(sealed_end(partition.id));
    }
    ledger.adopt(assignment);
    for (id, mut donated) in partitions {
        // One that has left and come back since has brought newer producers along.
        if let Some(own) = ledger.partitions.get_mut(&id)
            && own.placement_epoch.moves == donated.placement_epoch.moves
        {
            let end = sealed_end(id);
            donated.producers.keep_batches(|base| base < end && !is_in_a_hole(id, base));
            // The hole that a resumption makes then leaves them known only for their retries.
            donated.producers.leader_changed(own.open.end);
            own.producers = donated.producers;
        }
    }
    // Its first leader proposes an assignment, as after any restore.
    (ledger.adopted, ledger.writable) = (CatalogVersion(0), false);
    Ok(format::encode(&ledger))
}
