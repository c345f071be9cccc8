//! Runs the jobs that a node hands out, against a log and a bucket.
//!
//! The broker and the simulator both use this, so they differ only in which thread or task a job
//! is given to. Nothing here spawns one, and nothing decides: a job's result goes back to the node.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod blocking;
mod bucket;
mod bucket_check;
mod clean_stop;
mod growth;
mod read_out;

pub use blocking::run_blocking;
pub use bucket::{AdmittedJob, BucketJobs};
pub use clean_stop::publish_proof;
pub use growth::{GrowthError, grow};
pub use read_out::{BatchFate, DiskReader};
