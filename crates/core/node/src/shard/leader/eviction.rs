//! Keeps a shard's producers within a bound (I5), by having its replicas evict the least recent.
//!
//! The leader decides, and puts the numbers in the log. So brokers that disagree about the bound
//! still agree about every batch (I1).

use weir_raft::Replica;
use weir_shard::{Shard, ShardCommand};

use crate::NodeConfig;

const LEAST_PRODUCERS: u64 = 10_000;
/// A checkpoint takes 15 to 65 bytes for each, and twice that just after a change of leader. That
/// is a 16th of the quota at worst.
const QUOTA_PER_PRODUCER: u64 = 2048;

#[derive(Default)]
pub(super) struct Eviction {
    /// From the proposal until it is applied.
    is_proposed: bool,
}

impl Eviction {
    pub fn poll(&mut self, config: &NodeConfig, shard: &Shard, replica: &mut Replica) {
        let room = replica.smallest_wanted_quota() / QUOTA_PER_PRODUCER;
        let most = (room.max(LEAST_PRODUCERS) as usize).min(config.max_producers);
        let rows = shard.producer_rows();
        if rows.known.max(rows.temporary) > most && !self.is_proposed && replica.takes_proposals() {
            let command = ShardCommand::EvictProducers(shard.plan_eviction(most));
            self.is_proposed = replica.propose(command.encode()).is_ok();
        }
    }

    pub fn applied(&mut self) {
        self.is_proposed = false;
    }
}
