//! Keeps a shard's producers within a bound (I5), by having its replicas evict the least recent.
//!
//! The leader decides, and puts the numbers in the log. So brokers that disagree about the bound
//! still agree about every batch (I1).

use weir_raft::Replica;
use weir_shard::{Shard, ShardCommand};

use crate::memory;
use crate::shard::turn::Turn;

const LEAST_PRODUCERS: u64 = 10_000;
/// A checkpoint takes 15 to 65 bytes for each, and twice that just after a change of leader. That
/// is a 16th of the quota at worst.
const QUOTA_PER_PRODUCER: u64 = 2048;
/// With the default bound, a retry is then known for five minutes at 9,000 new pairs a second.
const EVICTED_PER_KNOWN: u64 = 5;

/// How many a shard with this quota remembers, unless its settings allow fewer.
pub(super) fn producers_within(quota: u64) -> u64 {
    (quota / QUOTA_PER_PRODUCER).max(LEAST_PRODUCERS)
}

#[derive(Default)]
pub(super) struct Eviction {
    /// From the proposal until it is applied.
    is_proposed: bool,
    /// Each partition keeps a few rows, whatever the bound. While those exceed it, so many need no plan.
    tolerated: usize,
}

impl Eviction {
    pub fn poll(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        let quota = replica.smallest_wanted_quota();
        let room = quota / QUOTA_PER_PRODUCER;
        let most = (producers_within(quota) as usize).min(turn.config.max_producers);
        let rows = shard.producer_rows().least_bound();
        if rows <= most {
            self.tolerated = 0;
        } else if rows > self.tolerated && !self.is_proposed && replica.takes_proposals() {
            // The room is for two rows a producer. Evicted ones get what the bound leaves of that,
            // rounded up.
            let spare = (2 * room).div_ceil(most as u64).saturating_sub(2);
            let affordable = memory::most_evicted_rows(replica.memory()) / most as u64;
            let evicted_per_known = spare.min(affordable).min(EVICTED_PER_KNOWN) as u8;
            let plan = shard.plan_eviction(most);
            if plan.is_empty() {
                self.tolerated = rows + most / 16;
                return;
            }
            let command = ShardCommand::EvictProducers { plan, evicted_per_known };
            self.is_proposed = replica.propose(command.encode()).is_ok();
        }
    }

    pub fn applied(&mut self) {
        self.is_proposed = false;
    }
}
