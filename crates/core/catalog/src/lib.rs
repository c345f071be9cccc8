//! The catalog: brokers, topics, placement and the roots of the index; and its archive.
//!
//! [`Catalog`] is a state machine with no I/O, which every broker applies from one Raft log.
//! `weir-archive` copies it into the bucket, and rebuilds it from there.
//!
//! Start with `command`, then `apply`, which hands each command to the module for its subject,
//! with the version that it will give the catalog.
//!
//! | subject | its types | its commands |
//! |---|---|---|
//! | brokers | `broker` | `apply::brokers`, `size`, `apply::upgrade` |
//! | shards | `shards` | `apply::shards`, `placement`, `apply::group_splits` |
//! | topics | `topics`, `settings` | `apply::topics`, `apply::undelete`, `reused_names` |
//! | partitions that move | `moves` | `apply::moves` |
//! | what a link may change | | `apply::links` |
//! | commands that come late | `recent_changes` | `apply::requested` |
//! | users and ACLs | those of `weir-access`, `revocations` | `apply::access` |
//! | client quotas | `client_quotas` | `apply::quotas` |
//! | groups' settings | `group_settings` | `apply::groups` |
//! | what is sealed | those of `weir-index` | `apply::history`, `apply::compaction` |
//! | the way to the bucket | `backlog`, `segment_number` | `archive` |
//! | the way back | `unarchived`, `holds` | `disaster` |
//!
//! `assignment` is what a shard is told, `amendment` how that is kept short, and `format` is what is stored and sent.
//!
//! Invariant: whatever lets data be dropped, or an offset be skipped, waits for the archive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod amendment;
mod apply;
mod archive;
mod assignment;
mod backlog;
mod broker;
mod catalog;
mod client_quotas;
mod command;
mod disaster;
mod format;
mod group_settings;
mod holds;
mod known_topics;
mod limits;
mod moves;
mod placement;
mod read_stamp;
mod recent_changes;
mod rejection;
mod reused_names;
mod revocations;
mod segment_number;
mod settings;
mod shards;
mod size;
mod topics;
mod unarchived;

pub use amendment::AmendmentBase;
pub use apply::shards::REPLICAS;
pub use archive::{ArchiveError, ArchiveSegment, Body, Claim, check_is_known};
pub use assignment::{Amendment, MoveRole, PartitionAssignment, ShardAssignment};
pub use backlog::Applied;
pub use broker::{Address, BrokerInfo};
pub use catalog::{ArchiveEnd, Catalog, Founding};
pub use client_quotas::{
    ClientQuotas, EntityName, QuotaEntity, QuotaKey, QuotaKind, is_quota_rate,
};
pub use command::{Command, Compaction, FinalSeals, Outcome};
pub use disaster::doubted_moves::{LoggedArrivals, UnarchivedArrival, UnarchivedArrivals};
pub use disaster::era::Era;
pub use disaster::{ANSWER_ROLL_CALL_EVERY, HEARTBEAT_EVERY};
pub use format::{CatalogHeader, Notice, pack_unarchived_topics, unpack_unarchived_topics};
pub use group_settings::EVERY_GROUP;
pub use holds::{FirstCommit, FirstCommitId};
pub use limits::{MAX_MOVES, MAX_UNANSWERED, check_shard_count};
pub use moves::{Arrival, EpochShift, HandOver, Move, MoveId, Opening, Place, PlacementEpoch};
pub use read_stamp::ReadStamp;
pub use recent_changes::Subject;
pub use rejection::Rejection;
pub use revocations::Revocations;
pub use segment_number::ArchiveSegmentNumber;
pub use settings::{
    BadSetting, FORMER_LINK, LINK_SOURCE, LINK_WHOLE, REPLICATION_FACTOR, Setting, SettingKind,
    TimestampType, TopicSettings, is_hidden as is_hidden_setting, items as list_items,
};
pub use shards::{Closure, Seed, ShardInfo};
pub use size::check_broker_count;
pub use topics::lifecycle::{Lifecycle, TopicDeletion};
pub use topics::retention::Retention;
pub use topics::{Topic, check_topic_name};
pub use unarchived::{TopicOutline, UnarchivedTopics};
