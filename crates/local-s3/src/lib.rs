//! Weir's `local-s3` crate.
