//! Weir's `tier` crate.
