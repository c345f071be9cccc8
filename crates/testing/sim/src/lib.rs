//! A whole Weir cluster, its clients and its bad luck, on one thread and from one seed.
//!
//! The node, the log, maintenance, the uploads and the cold reader are the broker's own. Only the
//! network, the disks, the clocks and the bucket are fake. A seed draws a [`Plan`]: a cluster's
//! shape and the kinds of fault that it meets. Clients tell an oracle all that they send and get
//! back, and it holds that against the promises. When the faults stop, the cluster must recover.
//!
//! Each module uses only those below it:
//!
//! | module | what it holds |
//! |---|---|
//! | `transcripts` | scripts of commands, and an account in words of what each brought about |
//! | `run` | a runtime for each run, whose clock moves only when nothing else can |
//! | `scenarios` | the acts of a run, what each demands of the cluster, and the final audit |
//! | `faults` | what can be done to a machine, a disk, the network or the bucket |
//! | `clients` | producers, consumers, groups and the operator |
//! | `world` | the fake machines, network and bucket, with real brokers on them |
//! | `oracle` | what clients have been told, and so what they may be told next |
//! | `plan` | what a seed decides before its run begins |
//! | `dice` | the one source of chance |
//!
//! Invariant: one seed gives one run, on any machine. A broken promise is a panic, and so ends the
//! run just as a panic in Weir's own code does.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod clients;
mod dice;
mod faults;
mod oracle;
mod plan;
mod run;
mod scenarios;
mod transcripts;
mod world;

pub use plan::{Act, Fate, Fault, Illness, Limp, Links, Plan, Twist};
pub use run::{Run, run, run_many};
pub use transcripts::Transcriber;
pub use world::Counts;
