//! At cluster version 4, keeps a shard's producers within a bound (I5), by having its replicas evict the least recent.
//!
//! The leader decides, and puts the numbers in the log. So brokers that disagree about the bound
//! still agree about every batch (I1).

use weir_machine::quotas;
use weir_raft::{Memory, Replica};
use weir_shard::{Shard, ShardCommand};
use weir_types::PartitionId;

use crate::turn::Turn;

const MOST_PRODUCERS: usize = 500_000;
const LEAST_PRODUCERS: u64 = 10_000;
/// A checkpoint takes 15 to 65 bytes for each, and twice that just after a change of leader. That
/// is a 16th of the quota at worst.
const QUOTA_PER_PRODUCER: u64 = 2048;
/// With the default bound, a retry is then known for five minutes at 9,000 new pairs a second.
const EVICTED_PER_KNOWN: u64 = 5;
/// A hand-over is one command, which must fit in the 8 MiB that may wait for the archive.
const MOST_MOVED: u64 = 45_000;
/// Of all the moves together, since the catalog keeps them until they have arrived.
const MOST_PRODUCERS_ON_THEIR_WAY: u64 = 1 << 19;

/// How many a shard with this quota remembers, unless its settings allow fewer.
pub(crate) fn producers_within(quota: u64) -> u64 {
    (quota / QUOTA_PER_PRODUCER).max(LEAST_PRODUCERS)
}

#[derive(Default)]
pub(crate) struct Eviction {
    /// From the proposal until it is applied.
    is_proposed: bool,
    /// Each partition keeps a few rows, whatever the bound. While those exceed it, so many need no plan.
    tolerated: usize,
}

impl Eviction {
    pub fn poll(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        let quota = replica.smallest_wanted_quota();
        let room = quota / QUOTA_PER_PRODUCER;
        let most = (producers_within(quota) as usize)
            .min(turn.config.max_producers.unwrap_or(MOST_PRODUCERS));
        let rows = shard.producer_rows().least_bound();
        if rows <= most {
            self.tolerated = 0;
        } else if rows > self.tolerated && !self.is_proposed && replica.takes_proposals() {
            // The room is for two rows a producer. Evicted ones get what the bound leaves of that,
            // rounded up.
            let spare = (2 * room).div_ceil(most as u64).saturating_sub(2);
            let affordable = most_evicted_rows(replica.memory()) / most as u64;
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

/// With its part of a table that may be half empty.
const EVICTED_ROW_BYTES: u64 = 160;

/// How many evicted producers a replica may keep. They take a quarter of what its tail would have.
/// Each checkpoint has them too, and a read-back decodes them all again.
fn most_evicted_rows(share: Memory) -> u64 {
    share.applied / 4 / EVICTED_ROW_BYTES
}

/// What they take from the tail. An earlier leader with more memory may have allowed more.
pub(crate) fn for_evicted_rows(share: Memory, rows: usize) -> u64 {
    most_evicted_rows(share).min(rows as u64) * EVICTED_ROW_BYTES
}

/// How many producers each moving partition may take along: between them, all that a shard remembers.
/// Whether their bytes fit is known only once they are frozen.
pub(crate) fn most_moved(turn: &Turn) -> Option<u32> {
    let quota = quotas::for_shard_by_broker(turn.catalog).into_values().min()?;
    let together = producers_within(quota).min(MOST_PRODUCERS_ON_THEIR_WAY);
    let share = together / turn.catalog.moves().len().max(1) as u64;
    Some(share.min(MOST_MOVED) as u32)
}

/// Whether so many bytes of producers are within their part of the room in the target and in the catalog.
/// All that arrive are in one entry. As many as any move may carry are tried, however many move at once.
pub(crate) fn may_hand_over(
    turn: &Turn,
    shard: &Shard,
    partition: PartitionId,
    bytes: u64,
    (in_target, in_catalog): (u64, u64),
) -> bool {
    let moves = turn.catalog.moves();
    let arriving = moves.values().filter(|it| it.to == moves[&partition].to).count();
    bytes <= in_target / arriving as u64
        && (shard.can_move(partition, None) || bytes <= in_catalog / moves.len() as u64)
}
