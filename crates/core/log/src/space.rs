//! How much a broker's log can take, and what an entry counts against that.

/// What the log can take, as of its last write. Entries count by their [`footprint`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// What all replicas' entries together could come to, if the log got the disk that is free now.
    pub pool: u64,
    /// What the segments that it owns can hold, live or not.
    pub usable: u64,
    /// How much more of entries fits in those. It leaves room for the next checkpoint.
    pub room_for_entries: u64,
    /// The largest checkpoint that fits in them. It is written before the old one is let go of.
    pub room_for_checkpoint: u64,
    /// What the replicas' checkpoints take.
    pub checkpoints: u64,
    pub largest_checkpoint: u64,
    /// The bytes that are free on the file system.
    pub disk_free: u64,
    /// The size that the log can reach, if the disk makes that less than its capacity.
    pub short_at: Option<u64>,
    /// Something else has filled the disk.
    pub is_disk_full: bool,
}

/// What one entry counts against its replica's quota.
pub fn footprint(data_len: usize) -> u64 {
    data_len as u64 + 64
}

/// What all replicas' entries together may come to, on a disk that has room for `capacity`.
pub fn quota_pool(capacity: u64) -> u64 {
    capacity / 4 * 3
}
