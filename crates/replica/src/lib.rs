//! Weir's `replica` crate.
