//! All that a driver sees of a broker's machines.
//!
//! | | modules |
//! |---|---|
//! | how one is run | `machine` |
//! | what goes in | `config` once, and then each `event` of the node's, or `shard_event` |
//! | what comes out | the `outbox`, and in the node's now and then a new `view`, which also picks `read_replicas` |
//! | what travels in both | a client's `request`, a shard's part of it as a `query`, a peer's `message`, and a slow `job` |
//! | parts of those | `shard_status`, `health`, `traffic`, `bucket_check`, `proofs` |

pub(crate) mod bucket_check;
pub(crate) mod cluster_time;
pub(crate) mod config;
pub(crate) mod event;
pub(crate) mod health;
pub mod job;
pub(crate) mod machine;
pub(crate) mod message;
pub(crate) mod outbox;
pub(crate) mod proofs;
pub(crate) mod query;
mod read_replicas;
pub(crate) mod request;
pub(crate) mod shard_event;
pub(crate) mod shard_status;
pub(crate) mod traffic;
pub(crate) mod view;
