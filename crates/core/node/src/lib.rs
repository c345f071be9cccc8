//! One whole broker, with no I/O, as a few state machines that speak only by messages.
//!
//! The [`Node`] follows the catalog, and knows the other brokers. Each shard is a `ShardMachine`.
//! A [`Router`] sends each client's request to the one that answers it. Events go into a [`Machine`],
//! and an [`Outbox`] of things to do comes out. The broker runs them on its threads, between real
//! sockets and disks. The simulator runs the very same code between fake ones.
//!
//! The shard's machine is in [`weir_shard_machine`], and what the machines share is in [`weir_machine`].
//! A driver needs only this crate.
//!
//! | module | what it holds |
//! |---|---|
//! | `router` | a client thread's requests, until every shard has answered its part |
//! | `node` | all that it does once, with the modules below |
//! | `catalog_copy` | this broker's copy of the catalog, and what it asks of it |
//! | `peer_table` | who is up, and who leads |
//! | `returns` | who is back, but may still be shunned by clients |
//! | `health` | who limps, and who is fit to lead |
//! | `clocks` | the time of day, by every broker's clock |
//! | `planner` | where the catalog's leader wants everything to be |
//! | `gathering` | whether this broker offers to lead more than its share |
//! | `bucket_check` | whether this broker's bucket is the cluster's |
//! | `lockstep` | all the machines on one thread, for tests |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod archive_witness;
mod bucket_check;
mod catalog_copy;
mod clean_stop;
mod clocks;
mod gathering;
mod health;
mod lockstep;
mod node;
mod peer_table;
mod planner;
mod returns;
mod router;
mod scrubber;
mod version_6;

pub use catalog_copy::{apply_to_catalog, first_changes};
pub use lockstep::{Lockstep, Round};
pub use node::Node;
pub use router::{Claim, RequestKey, Requests, Router};
pub use weir_group::ExpiryRules;
pub use weir_health::{Condition, Symptom};
pub use weir_machine::duties::CatalogContact;
pub use weir_machine::interface::message::Relayed;
pub use weir_machine::interface::message::{Body, Proposal};
pub use weir_machine::interface::query::WORK_IN_A_TURN;
pub use weir_machine::interface::request::LARGEST_COPIED_PRODUCE;
pub use weir_machine::links::Links;
pub use weir_machine::{
    AccessRules, Address, Advice, Answers, AnyMachine, BlockingJob, BrokerReport, BucketJob,
    BucketReport, BucketStanding, Candidate, ClusterTime, CopyEnd, Displaced, Done, Envelope,
    Event, Fetch, FetchPace, FetchPartition, Fetched, Flush, FlushId, Found, GroupRoom, Health,
    Holding, Isolation, Leader, LedShard, LogReport, Lookup, Machine, MalformedPlan, NoProof,
    NodeConfig, NodeMetrics, Outbox, OwnState, PeerMessage, PlanRefusal, PlanRules,
    ProducerTableSize, Proofs, QuietPartition, Remedy, Reply, Request, RevivalPlan, RouterId,
    Sample, ShardEvent, ShardMemory, ShardNews, Stakes, Subscription, Traffic, TransactionReport,
    Transfer, TrialReport, View, WriteTimes, job, moves,
};
pub use weir_raft::{Lane, Timing, TransferReason};
pub use weir_shard::{
    Appended, Excuses, RETRY_WINDOW, Records, Refusal, RefusedBatch, SealRules, Slices, precedes,
};
