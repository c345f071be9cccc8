//! Shares a broker's memory among those that would otherwise read the log (I5).
//!
//! Every replica of a shard gets the same, so any of them can lead at once, and none has to ask. A follower
//! uses little of its share, and a leader uses all of it only behind a backlog.

use weir_raft::Memory;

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
