//! One whole broker, with no I/O: events go in, and an [`Outbox`] of things to do comes out.
//!
//! A node follows the catalog, hosts the shard replicas that the catalog places on it, and answers
//! for the shards that it leads. The broker runs it on one thread between real sockets and disks.
//! The simulator runs the very same code between fake ones.
//!
//! Start with `node`, which routes each [`Event`] and polls the parts. A produce then runs through
//! `produces`, `host::proposing`, `in_flight` and `host::applying`, in that order.
//!
//! | subject | modules |
//! |---|---|
//! | what goes in and out | `config`, `event`, `request`, `message`, `outbox`, `job` |
//! | one shard's replica | `host`, `context` |
//! | a produce | `produces`, `in_flight`, `takeover`, `producer_ids` |
//! | a fetch or a lookup | `reads`, `confirmations`, `query`, `fetch_pace` |
//! | what only a shard's leader does | `lead`, `coordination`, `mover`, `traffic` |
//! | which replicas run here | `hosting`, `seeds`, `tombstones` |
//! | the catalog | `catalog_copy`, `proposals`, `planner` |
//! | who is up, and who leads | `directory`, `view` |
//! | figures for the operator | `meters`, `sample` |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod catalog_copy;
mod config;
mod confirmations;
mod context;
mod coordination;
mod directory;
mod event;
mod fetch_pace;
mod host;
mod hosting;
mod in_flight;
mod job;
mod lead;
mod message;
mod meters;
mod mover;
mod node;
mod outbox;
mod planner;
mod producer_ids;
mod produces;
mod proposals;
mod query;
mod reads;
mod request;
mod sample;
mod seeds;
mod takeover;
mod tombstones;
mod traffic;
mod view;

pub use catalog_copy::first_changes;
pub use config::NodeConfig;
pub use event::Event;
pub use job::{BlockingJob, BucketJob, Done};
pub use message::PeerMessage;
pub use meters::{Histogram, Meters};
pub use node::Node;
pub use outbox::{Flush, FlushId, Outbox};
pub use planner::PlanRules;
pub use request::{Fetch, FetchPartition, Fetched, Found, Lookup, Reply, Request};
pub use sample::{LedShard, Sample};
pub use traffic::Traffic;
pub use view::{BrokerReport, Leader, LogReport, View};
pub use weir_replica::{Lane, Timing};
pub use weir_shard::{Appended, Records, Refusal, SealRules, Slices};
