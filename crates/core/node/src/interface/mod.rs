//! All that a driver sees of a node.
//!
//! | | modules |
//! |---|---|
//! | what goes in | `config` once, and then each `event` |
//! | what comes out | the `outbox`, and in it now and then a new `view` |
//! | what travels in both | a client's `request`, a peer's `message`, and a slow `job` |

pub(crate) mod config;
pub(crate) mod event;
pub mod job;
pub(crate) mod message;
pub(crate) mod outbox;
pub(crate) mod request;
pub(crate) mod view;
