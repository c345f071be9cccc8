//! What the log is opened with.

use weir_types::{BootId, BrokerId, ClusterVersion};

#[derive(Clone, Copy, Debug)]
pub struct LogConfig {
    pub broker: BrokerId,
    /// The most that the log may take on disk.
    pub capacity: u64,
    pub boot_id: BootId,
    /// The newest cluster version whose disks this build can read.
    pub knows: ClusterVersion,
    pub memory: LogMemory,
}

/// In bytes. With none of either, the log is only slower to read.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogMemory {
    /// For the shards' newest entries, which recovery hands over.
    pub newest_entries: u64,
    /// For knowing just where each replica's bytes lie.
    pub segment_map: u64,
}
