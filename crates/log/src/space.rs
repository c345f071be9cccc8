//! How the log's capacity is divided.

/// What one entry counts against its replica's quota.
pub fn footprint(data_len: usize) -> u64 {
    data_len as u64 + 64
}

/// While all replicas' footprints together stay under this, the log fits in `capacity`.
pub fn quota_pool(capacity: u64) -> u64 {
    capacity / 4 * 3
}
