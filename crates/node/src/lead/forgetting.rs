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
/// A checkpoint takes 30 to 50 bytes for each, and the log has room for a 24th of the quota.
const QUOTA_PER_PRODUCER: u64 = 2048;

#[derive(Default)]
pub(super) struct Forgetting {
    /// How many to keep, from the proposal until it is applied.
    proposed: Option<usize>,
    /// How many more than that the last one left. A producer that wrote to many partitions at once
    /// is kept in all of them or in none, so asking again would only fill the log.
    spared: usize,
}

impl Forgetting {
    pub fn poll(&mut self, shard: &Shard, replica: &mut Replica) {
        let room = replica.smallest_wanted_quota() / QUOTA_PER_PRODUCER;
        let most = room.clamp(LEAST_PRODUCERS, MOST_PRODUCERS) as usize;
        if self.proposed.is_none() && shard.producer_count() > most + self.spared {
            // Forgetting looks at every producer, so it makes room for many newcomers at once.
            let keep = most - most / 16;
            let command = Command::KeepOnlyProducers(keep);
            self.proposed = replica.propose(command.encode()).is_ok().then_some(keep);
        }
    }

    pub fn applied(&mut self, shard: &Shard) {
        if let Some(keep) = self.proposed.take() {
            self.spared = shard.producer_count().saturating_sub(keep);
        }
    }
}
