//! The checkpoint that a restore makes up for a shard whose own is lost.
//!
//! Invariant (I2): it knows only of batches that are restored. To take the retry of any other for a
//! duplicate would lose it for good.

use bytes::Bytes;
use weir_catalog::ShardAssignment;
use weir_group::Groups;
use weir_types::format::{self, Undecodable};
use weir_types::{CatalogVersion, Offset, PartitionId};

use crate::ledger::Ledger;

pub struct StandIn {
    ledger: Ledger,
}

impl StandIn {
    /// The catalog knows where each partition ends, and `donor`, which is another checkpoint of the
    /// shard, has its groups. Its producers are taken too, but only with the batches that are
    /// restored: no offset is used twice, so those are the very same.
    pub fn new(
        mut assignment: ShardAssignment,
        sealed_end: impl Fn(PartitionId) -> Offset,
        is_in_a_hole: impl Fn(PartitionId, Offset) -> bool,
        donor: Option<&[u8]>,
    ) -> Result<Self, Undecodable> {
        let Ledger { groups, topics, uptime, partitions, .. } =
            donor.map(format::decode).transpose()?.unwrap_or_default();
        let mut ledger = Ledger { groups, topics, uptime, ..Ledger::default() };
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
        Ok(Self { ledger })
    }

    pub fn groups_mut(&mut self) -> &mut Groups {
        &mut self.ledger.groups
    }

    pub fn encode(self) -> Bytes {
        format::encode(&self.ledger)
    }
}
