//! `weir bench`: offers a workload to any Kafka-compatible cluster, checks every answer, and
//! reports what it took.
//!
//! Invariant: this crate shares no code for records or the protocol with the broker, so that the
//! two cannot agree on a mistake.
//!
//! A `workload` file becomes a `layout`: who writes where, how fast, and who reads it. `run` starts
//! the threads that `produce` and `consume`; both hand what they saw to `check`, and their timings
//! to `report`. A `record` is a function of who sent it and when, so no payload is ever stored.
//!
//! | subject | modules |
//! |---|---|
//! | what to run | `args`, `workload`, `layout`, `part`, `topic_names` |
//! | running it | `run`, `produce`, `consume`, `client`, `clock` |
//! | the bytes | `record`, `event`, `batch` |
//! | what came of it | `check`, `tally`, `observe`, `report` |
//! | the floor to measure against | [`null_broker`] |

mod args;
mod batch;
mod check;
mod client;
mod clock;
mod consume;
mod event;
mod layout;
pub mod null_broker;
mod observe;
mod part;
mod produce;
mod record;
mod report;
mod run;
mod tally;
mod topic_names;
mod workload;

use weir_client::{compression, primitives};

pub use args::{Args, run};
