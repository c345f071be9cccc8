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
}
