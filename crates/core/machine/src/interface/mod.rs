//! All that a driver sees of a broker's machines.
//!
//! | | modules |
//! |---|---|
//! | how one is run | `machine` |
//! | what goes in | `config` once, and then each `event` of the node's, or `shard_event` |
//! | what comes out | the `outbox`, and in the node's now and then a new `view`, which also picks `read_replicas` |
//! | what travels in both | a client's `request`, a shard's part of it as a `query`, a peer's `message`, and a slow `job` |
//! | parts of those | `shard_status`, `health`, `traffic`, `bucket_check`, `proofs` |

pub mod bucket_check;
pub(crate) mod cluster_time;
pub mod config;
pub mod event;
pub mod fetch_pace;
pub mod health;
pub mod job;
pub mod machine;
pub mod message;
pub mod outbox;
pub mod proofs;
pub mod proxy;
pub mod query;
mod read_replicas;
pub mod request;
pub mod shard_event;
pub mod shard_status;
pub mod subscription;
pub mod traffic;
pub mod view;
