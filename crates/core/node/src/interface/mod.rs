//! All that a driver sees of a broker's machines.
//!
//! | | modules |
//! |---|---|
//! | how one is run | `machine` |
//! | what goes in | `config` once, and then each `event` of the node's, or `shard_event` |
//! | what comes out | the `outbox`, and in the node's now and then a new `view`, which also picks `read_replicas` |
//! | what travels in both | a client's `request`, a peer's `message`, and a slow `job` |

pub(crate) mod config;
pub(crate) mod event;
pub mod job;
pub(crate) mod machine;
pub(crate) mod message;
pub(crate) mod outbox;
mod read_replicas;
pub(crate) mod request;
pub(crate) mod shard_event;
pub(crate) mod view;
