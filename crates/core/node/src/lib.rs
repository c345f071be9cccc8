//! One whole broker, with no I/O: events go in, and an [`Outbox`] of things to do comes out.
//!
//! A node follows the catalog, hosts the shard replicas that the catalog places on it, and answers
//! for the shards that it leads. The broker runs it on one thread between real sockets and disks.
//! The simulator runs the very same code between fake ones.
//!
//! Start with `node`, which routes each [`Event`] and polls the parts. A produce then runs through
//! `produces`, then `proposing`, `in_flight` and `applying` in `shard_replica`, in that order.
//!
//! | module | what it holds |
//! |---|---|
//! | `interface` | what goes in and out |
//! | `node` | the whole, and `context` the part of it that a shard's code may touch |
//! | `output` | the outbox as the parts fill it |
//! | `format` | what it sends and proposes, as bytes |
//! | `produces`, `reads`, `commits` | the clients' requests that are waiting |
//! | `shard_replica` | one shard's replica, and the batches on their way through it |
//! | `shard_leader` | what only a shard's leader does |
//! | `replica_manager` | which replicas run here, and how they start and end |
//! | `quotas` | their shares of the disk |
//! | `catalog_copy` | this broker's copy of the catalog, and what it asks of it |
//! | `planner` | where the catalog's leader wants everything to be |
//! | `peer_table` | who is up, and who leads |
//! | `health` | who limps, and who is fit to lead |
//! | `advice`, `revival` | what to do about a log that has lost its majority, and doing it |
//! | `bucket_check` | whether this broker's bucket is the cluster's |
//! | `metrics` | what the operator is shown |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod advice;
mod bucket_check;
mod catalog_copy;
mod clean_stop;
mod commits;
mod context;
mod format;
mod health;
mod interface;
mod metrics;
mod node;
mod output;
mod peer_table;
mod planner;
mod produces;
mod quotas;
mod reads;
mod replica_manager;
mod revival;
mod scrubber;
mod shard_leader;
mod shard_replica;

pub use advice::{Advice, Holding, Remedy};
pub use bucket_check::{BucketReport, BucketStanding};
pub use catalog_copy::first_changes;
pub use clean_stop::{NoProof, Proofs};
pub use health::Health;
pub use interface::config::NodeConfig;
pub use interface::event::Event;
pub use interface::job::{self, BlockingJob, BucketJob, Done};
pub use interface::message::PeerMessage;
pub use interface::outbox::{Flush, FlushId, Outbox};
pub use interface::request::{Fetch, FetchPartition, Fetched, Found, Lookup, Reply, Request};
pub use interface::view::{BrokerReport, Leader, LogReport, View};
pub use metrics::sample::{LedShard, Sample};
pub use metrics::totals::{Histogram, NodeMetrics};
pub use node::Node;
pub use planner::PlanRules;
pub use shard_leader::traffic::Traffic;
pub use weir_group::ExpiryRules;
pub use weir_raft::{Lane, Timing};
pub use weir_shard::{Appended, Records, Refusal, SealRules, Slices};
