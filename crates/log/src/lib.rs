//! Weir's `log` crate.
