//! A whole Weir cluster, its clients and its bad luck, on one thread and from one seed.
//!
//! The node, the log, maintenance, the uploads and the cold reader are the broker's own. Only the
//! network, the disks, the clocks and the bucket are fake. A seed draws a [`Plan`]: a cluster's
//! shape and the kinds of fault that it meets. Clients tell an oracle all that they send and get
//! back, and it holds that against the promises. When the faults stop, the cluster must recover.
//!
//! Invariant: one seed gives one run, on any machine. A broken promise is a panic, and so ends the
//! run just as a panic in Weir's own code does.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod bucket;
mod clients;
mod cluster;
mod dice;
mod disaster;
mod faults;
mod full_disks;
mod harm;
mod identity;
mod lasting;
mod limping;
mod lost_majority;
mod machine;
mod maintenance;
mod network;
mod node_client;
mod operator;
mod oracle;
mod plan;
mod process;
mod reshaping;
mod returning_readers;
mod rot;
mod run;
mod storm;
mod turns;
mod world;
mod wrong_bucket;

pub use faults::Fault;
pub use lasting::Illness;
pub use limping::Limp;
pub use lost_majority::Fate;
pub use plan::{Act, Plan};
pub use run::{Run, run, run_many};
pub use world::Counts;
