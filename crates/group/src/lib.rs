//! Weir's `group` crate.
