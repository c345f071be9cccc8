//! One whole broker, with no I/O, as a few state machines that speak only by messages.
//!
//! The [`Node`] follows the catalog, and knows the other brokers. Each shard is a `ShardMachine`.
//! A [`Router`] sends each client's request to the one that answers it. Events go into a [`Machine`],
//! and an [`Outbox`] of things to do comes out. The broker runs them on its threads, between real
//! sockets and disks. The simulator runs the very same code between fake ones.
//!
//! A produce runs through `router`, `shard`, `shard::replica::proposing` and
//! `shard::replica::applying`, in that order.
//!
//! | module | what it holds |
//! |---|---|
//! | `interface` | what goes in and out |
//! | `router` | a client thread's requests, until every shard has answered its part |
//! | `shard` | all that this broker does for one shard |
//! | `node` | all that it does once, with the modules below |
//! | `disk_standing` | whether this disk is current |
//! | `duties` | whether this broker may serve, lead, append and seal |
//! | `catalog_copy` | this broker's copy of the catalog, and what it asks of it |
//! | `peer_table` | who is up, and who leads |
//! | `health` | who limps, and who is fit to lead |
//! | `clocks` | the time of day, by every broker's clock |
//! | `quotas` | the replicas' shares of the disk |
//! | `planner` | where the catalog's leader wants everything to be |
//! | `voters` | what a log may do while it has fewer than three |
//! | `advice` | what to do about a log that has lost its majority |
//! | `bucket_check` | whether this broker's bucket is the cluster's |
//! | `output`, `format`, `metrics` | a machine's outbox, its messages as bytes, and what it counts |
//! | `lockstep` | all the machines on one thread, for tests |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod advice;
mod archive_witness;
mod bucket_check;
mod catalog_copy;
mod clean_stop;
mod clocks;
mod disk_standing;
mod duties;
mod format;
mod health;
mod interface;
mod links;
mod lockstep;
mod memory;
mod metrics;
mod node;
mod output;
mod peer_table;
mod planner;
mod quotas;
mod revival_plan;
mod router;
mod scrubber;
mod shard;
mod version_4;
mod voters;

pub use advice::{Advice, Remedy};
pub use catalog_copy::{apply_to_catalog, first_changes};
pub use interface::bucket_check::{BucketReport, BucketStanding, TrialReport};
pub use interface::cluster_time::ClusterTime;
pub use interface::config::{NodeConfig, PlanRules};
pub use interface::event::Event;
pub use interface::health::Health;
pub use interface::job::{self, BlockingJob, BucketJob, Done};
pub use interface::machine::{Address, AnyMachine, Envelope, Machine};
pub use interface::message::PeerMessage;
pub use interface::outbox::{Answers, Flush, FlushId, Outbox, RouterId, Transfer};
pub use interface::proofs::{NoProof, Proofs};
pub use interface::request::{Fetch, FetchPartition, Fetched, Found, Lookup, Reply, Request};
pub use interface::shard_event::{ShardEvent, ShardNews};
pub use interface::traffic::Traffic;
pub use interface::view::{
    AccessRules, BrokerReport, GroupRoom, Holding, Leader, LogReport, OwnState, View,
};
pub use lockstep::{Lockstep, Round};
pub use memory::ShardMemory;
pub use metrics::sample::{LedShard, ProducerTableSize, Sample};
pub use metrics::totals::NodeMetrics;
pub use node::Node;
pub use revival_plan::{Candidate, CopyEnd, MalformedPlan, PlanRefusal, RevivalPlan, Stakes};
pub use router::{RequestKey, Router};
pub use weir_group::ExpiryRules;
pub use weir_health::{Condition, Symptom};
pub use weir_raft::{Lane, Timing, TransferReason};
pub use weir_shard::{Appended, RETRY_WINDOW, Records, Refusal, SealRules, Slices};
