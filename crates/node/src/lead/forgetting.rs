//! Keeps a shard's producers within a bound (I5), by having its replicas forget the least recent.
//!
//! The leader decides, and puts the number in the log. So brokers that disagree about the bound
//! still agree about every batch (I1).

use weir_replica::Replica;
use weir_shard::{Command, Shard};

/// Producers are counted once for each partition that they write to, and with keys each writes to
/// all. This is enough for 300 of them and 4,000 partitions on three shards, and takes about 50 MB.
const MOST_PRODUCERS: u64 = 500_000;
const LEAST_PRODUCERS: u64 = 10_000;
/// A checkpoint takes about 30 bytes for each, and the log has room for a 24th of the quota.
const QUOTA_PER_PRODUCER: u64 = 1024;

#[derive(Default)]
pub(super) struct Forgetting {
    is_proposed: bool,
}

impl Forgetting {
    pub fn poll(&mut self, shard: &Shard, replica: &mut Replica) {
        let room = replica.smallest_quota() / QUOTA_PER_PRODUCER;
        let most = room.clamp(LEAST_PRODUCERS, MOST_PRODUCERS) as usize;
        if !self.is_proposed && shard.producer_count() > most {
            // Forgetting looks at every producer, so it makes room for many newcomers at once.
            let command = Command::KeepOnlyProducers(most - most / 8);
            self.is_proposed = replica.propose(command.encode()).is_ok();
        }
    }

    pub fn applied(&mut self) {
        self.is_proposed = false;
    }
}
