//! What a node is told at start.

use std::time::Duration;

use weir_catalog::BrokerInfo;
use weir_group::ExpiryRules;
use weir_raft::{Memory, ReplicaConfig, Timing};
use weir_shard::SealRules;
use weir_types::{BootId, BrokerId};

use crate::ShardMemory;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub me: BrokerId,
    pub info: BrokerInfo,
    /// Also the seed of everything that the node draws at random.
    pub boot_id: BootId,
    pub log_capacity: u64,
    pub memory: ShardMemory,
    /// How many bytes of the log are read each second in search of damage.
    pub scrub_rate: u64,
    /// Whether the shards that this broker leads compress their entries. `None` leaves it to each.
    pub compresses_log: Option<bool>,
    pub seal: SealRules,
    pub timing: Timing,
    /// A peer that takes no longer over a round trip and a write never limps, however quick the rest.
    pub tolerated_delay: Duration,
    pub plan: PlanRules,
    pub group_expiry: ExpiryRules,
    /// How long a deleted topic, or a group's deleted offsets, can be brought back.
    pub undelete_window: Duration,
    /// A busy shard proposes an entry at most this often. An idle one does not wait.
    pub entry_pace: Duration,
    /// The most pairs of producer and partition that a shard remembers, if its log has room for them.
    pub max_producers: Option<usize>,
    /// How long after a batch its retry is sure to be known.
    pub retry_window: Duration,
}

impl NodeConfig {
    pub fn replica(&self, boot_id: BootId, quota: u64) -> ReplicaConfig {
        ReplicaConfig {
            me: self.me,
            boot_id,
            timing: self.timing,
            quota,
            memory: Memory::small(quota),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PlanRules {
    /// How long a broker is gone, or limps, before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    pub moves_partitions: bool,
    pub gathers_leads: bool,
    /// How long a broker carries too much before partitions are moved, and has room before it gathers leads.
    pub balance_after: Duration,
    /// In bytes a second. A broker that leads no more than this never carries too much.
    pub balance_above: u64,
}

impl Default for PlanRules {
    fn default() -> Self {
        Self {
            repair_after: Duration::from_secs(5 * 60),
            moves_partitions: true,
            gathers_leads: true,
            balance_after: Duration::from_secs(5 * 60),
            balance_above: 5_000_000,
        }
    }
}
