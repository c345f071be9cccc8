//! Weir's `shard` crate.
