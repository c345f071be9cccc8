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
//! | what to run | `args`, `workload`, `layout`, `part` |
//! | running it | `command`, `neighbours`, `transactions`, `counts`, `run`, `bench`, `produce`, `consume`, `admin`, `client`, `clock` |
//! | the bytes | `data`, `record`, `event`, `batch` |
//! | what came of it | `check`, `tally`, `observe`, `outcome`, `report` |
//! | the floor to measure against | [`null_broker`] |

mod admin;
mod args;
mod batch;
mod bench;
mod check;
mod client;
mod clock;
mod command;
mod consume;
mod counts;
mod data;
mod event;
mod layout;
mod neighbours;
pub mod null_broker;
mod observe;
mod outcome;
mod part;
mod produce;
mod record;
mod report;
mod run;
mod small_client;
mod tally;
mod transactions;
mod workload;

use weir_client::{compression, primitives};

pub use args::Args;
pub use command::run;
