//! A copy of what only the node knows, for another thread to make figures from.
//!
//! Taking one holds up acknowledgements, so it does no sums: groups are shared, not copied.

use weir_catalog::Catalog;
use weir_group::Groups;
use weir_log::Space;
use weir_shard::Room;
use weir_types::{Offset, PartitionId, ShardId};

use crate::NodeMetrics;
use crate::replica_manager::ShardReplicas;

pub struct Sample {
    pub metrics: NodeMetrics,
    pub space: Space,
    pub led: Vec<LedShard>,
    /// The high watermark of each partition that this broker leads.
    pub ends: Vec<(PartitionId, Offset)>,
}

pub struct LedShard {
    pub id: ShardId,
    /// The bytes of records that its log would still take.
    pub room: u64,
    pub groups: Groups,
}

impl Sample {
    pub(crate) fn take(
        metrics: &NodeMetrics,
        space: Space,
        catalog: &Catalog,
        replicas: &mut ShardReplicas,
    ) -> Self {
        let (mut led, mut ends) = (Vec::new(), Vec::new());
        for (&id, replica) in replicas {
            let room =
                Room::Records.bytes_left(replica.raft.fullness(), replica.raft.smallest_quota());
            let Some((shard, _)) = replica.led() else { continue };
            for topic in catalog.topics() {
                for (index, _) in (0..).zip(&topic.shards).filter(|&(_, &on)| on == id) {
                    let partition = PartitionId::new(topic.id, index);
                    if let Some(bounds) = shard.bounds(partition) {
                        ends.push((partition, bounds.end));
                    }
                }
            }
            led.push(LedShard { id, room, groups: shard.groups().clone() });
        }
        Self { metrics: metrics.clone(), space, led, ends }
    }
}
