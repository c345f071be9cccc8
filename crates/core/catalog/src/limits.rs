//! How much a catalog may hold. Every broker keeps all of it in memory.

pub(crate) const MAX_TOPICS: usize = 10_000;

pub(crate) const MAX_PARTITIONS_PER_TOPIC: u32 = 10_000;

pub(crate) const MAX_PARTITIONS: u32 = 200_000;

pub(crate) const MAX_NAME_LENGTH: usize = 249;

pub(crate) const MAX_SHARDS: u16 = 1024;

/// Each may carry a partition's producers through the catalog.
pub const MAX_MOVES: usize = 32;
