//! Shares a broker's memory among those that would otherwise read the log (I5).
//!
//! Every replica of a shard gets the same, so any of them can lead at once, and none has to ask. A follower
//! uses little of its share, and a leader uses all of it only behind a backlog. Over a slow bucket its tail
//! needs up to a third more, which it borrows from its entries.

use weir_raft::Memory;
use weir_shard::{Room, Shard};

/// However small a replica's share is, it can have some hundreds of unsealed ranges.
const LEAST_FOR_A_BACKLOG: u64 = 256 << 10;

/// What the shards' replicas may have together, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct ShardMemory(pub u64);

impl ShardMemory {
    /// A quarter, which is about two ranges: as much as a log holds while the bucket keeps up.
    pub fn for_entries(self) -> u64 {
        self.0 / 4
    }

    pub fn share(self, replicas: usize) -> Memory {
        let (entries, replicas) = (self.for_entries(), replicas.max(1) as u64);
        Memory { entries: entries / replicas, applied: (self.0 - entries) / replicas }
    }
}

/// The most of a replica's share that the checkpoints of its unsealed ranges may take from its tail.
pub fn for_checkpoints(share: Memory) -> u64 {
    share.applied / 8
}

/// The most of a replica's share that its producers' table may take from its tail.
pub fn for_producers(share: Memory) -> u64 {
    share.applied / 2
}

/// Likewise for what it keeps of each unsealed range, to find the records in it.
fn for_a_backlog(share: Memory) -> u64 {
    share.applied / 8
}

/// What all those leave for its records.
pub fn for_the_tail(share: Memory, shard: &Shard) -> u64 {
    share.applied
        - shard.checkpoints.memory().min(for_checkpoints(share))
        - shard.census().bytes().min(for_producers(share))
        - shard.backlog_memory().min(for_a_backlog(share))
}

/// How full its log counts as for the memory that its backlog takes. That stops records, and nothing else.
pub fn fullness(share: Memory, shard: &Shard) -> f64 {
    let room = for_a_backlog(share).max(LEAST_FOR_A_BACKLOG);
    (shard.backlog_memory() as f64 / room as f64).min(Room::Records.limit())
}
