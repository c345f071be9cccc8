//! Weir's `wire` crate.
