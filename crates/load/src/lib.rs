//! Weir's `load` crate.
