//! What a broker's state machines share: their interface, and the rules that they all follow.
//!
//! | module | what it holds |
//! |---|---|
//! | `interface` | what goes in and out |
//! | `disk_standing` | whether this disk is current |
//! | `duties` | whether this broker may serve, lead, append and seal |
//! | `quotas` | the replicas' shares of the disk |
//! | `voters` | what a log may do while it has fewer than three |
//! | `advice` | what to do about a log that has lost its majority |
//! | `output`, `format`, `metrics` | a machine's outbox, its messages as bytes, and what it counts |
//! | `revival_plan` | what an operator agrees to give up in a revival |
//! | `links` | which brokers reach each other |
//! | `memory` | the replicas' shares of memory |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod advice;
pub mod broker_set;
pub mod disk_standing;
pub mod duties;
mod format;
pub mod interface;
pub mod links;
pub mod memory;
pub mod metrics;
pub mod moves;
pub mod output;
pub mod quotas;
pub mod revival_plan;
pub mod voters;

pub use advice::{Advice, Remedy};
pub use interface::bucket_check::{BucketReport, BucketStanding, TrialReport};
pub use interface::cluster_time::{ClusterTime, RunningTime};
pub use interface::config::{NodeConfig, PlanRules};
pub use interface::event::Event;
pub use interface::fetch_pace::FetchPace;
pub use interface::health::Health;
pub use interface::job::{self, BlockingJob, BucketJob, Done};
pub use interface::machine::{Address, AnyMachine, Envelope, Machine};
pub use interface::message::PeerMessage;
pub use interface::outbox::{Answers, Flush, FlushId, Outbox, RouterId, Transfer};
pub use interface::proofs::{NoProof, Proofs};
pub use interface::request::{
    Fetch, FetchPartition, Fetched, Found, Isolation, Lookup, Reply, Request, WriteTimes,
};
pub use interface::shard_event::{ShardEvent, ShardNews};
pub use interface::subscription::{QuietPartition, Subscription};
pub use interface::traffic::Traffic;
pub use interface::view::{
    AccessRules, BrokerReport, Displaced, GroupRoom, Holding, Leader, LogReport, OwnState, View,
};
pub use memory::ShardMemory;
pub use metrics::sample::{LedShard, ProducerTableSize, Sample, TransactionReport};
pub use metrics::totals::NodeMetrics;
pub use revival_plan::{Candidate, CopyEnd, MalformedPlan, PlanRefusal, RevivalPlan, Stakes};
pub use weir_shard::{Appended, Records, Refusal};
