//! Weir's `records` crate.
