//! Weir's `catalog` crate.
