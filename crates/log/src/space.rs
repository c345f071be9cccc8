//! How the log's capacity is divided.
//!
//! Three quarters are for entries, a sixteenth for checkpoints (a replica's old one and its new one
//! overlap for a moment), and the rest is the slack that lets relocation always gain ground.

use crate::LogError;

/// What one entry counts against its replica's quota.
pub fn footprint(data_len: usize) -> u64 {
    data_len as u64 + 64
}

/// While all replicas' footprints together stay under this, the log fits in `capacity`.
pub fn quota_pool(capacity: u64) -> u64 {
    capacity / 4 * 3
}

const FEWEST_SEGMENTS: u64 = 64;
const FEWEST_BLOCKS_IN_A_SEGMENT: u64 = 16;
pub const MOST_SEGMENTS: u64 = 1 << 16;
pub const LARGEST_SEGMENT: u64 = 1 << 30;

/// The size of a new log's segments. It is kept for good, whatever the capacity becomes.
pub fn segment_size(capacity: u64, block: usize) -> Result<u32, LogError> {
    let least = FEWEST_SEGMENTS * FEWEST_BLOCKS_IN_A_SEGMENT * block as u64;
    if capacity < least {
        return Err(LogError::TooSmall { capacity, least });
    }
    // Each segment is an open file, so very large logs get larger segments and not more of them.
    let size = (capacity / FEWEST_SEGMENTS).min(64 << 20).max(capacity / 1024).min(LARGEST_SEGMENT);
    Ok((size - size % block as u64) as u32)
}

/// How many segments may exist. The room of one is left for the small files and the directory.
pub fn segment_limit(capacity: u64, segment_size: u32) -> Result<usize, LogError> {
    let least = 8 * u64::from(segment_size);
    if capacity < least {
        return Err(LogError::TooSmall { capacity, least });
    }
    Ok(((capacity / u64::from(segment_size)).min(MOST_SEGMENTS) - 1) as usize)
}

/// How many bytes of entries lie between two that the atlas can find without reading.
pub fn landmark_spacing(segment_size: usize) -> u64 {
    (segment_size as u64 / 256).clamp(128, 128 << 10)
}
