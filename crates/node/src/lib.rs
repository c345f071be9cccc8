//! Weir's `node` crate.
