//! Weir's `broker` crate.
