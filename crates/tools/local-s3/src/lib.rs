//! The local bucket: real S3 over HTTP on a local disk, with faults that can be switched on.
//!
//! A request passes through `front` (faults, and the `/_weir/*` controls), then `s3s` (signatures
//! and XML), `operations` (what S3 means by each call) and `store` (files). A `gateway` spreads
//! the keys over several such buckets.
//!
//! Invariant: an object is visible whole or not at all, and is on disk before its PUT is answered.

mod checksums;
mod download;
mod faults;
mod front;
mod gateway;
mod listing;
mod merged_listing;
mod odd_answers;
mod operations;
mod server;
mod staging;
mod stats;
mod store;
mod trash;

pub use faults::{Faults, Latency};
pub use gateway::{Gateway, GatewayArgs, run_gateway};
pub use odd_answers::OddAnswer;
pub use server::{Args, LocalS3, run};
pub use stats::Stats;

/// The default access key.
pub const ACCESS_KEY: &str = "weir";
/// The default secret key. It is no secret: listen on loopback, or choose another.
pub const SECRET_KEY: &str = "weir-local";
/// The bucket that exists from the start.
pub const BUCKET: &str = "weir";
