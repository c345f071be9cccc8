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
//! | brokers | `broker` | `broker_commands`, `size`, `upgrade` |
//! | shards | `shards` | `shard_commands`, `placement`, `group_splits` |
//! | topics | `topics`, `lifecycle`, `settings`, `numbering`, `used_names` | `topic_commands`, `deleted_names`, `name_floors`, `undelete` |
//! | partitions that move | `moves` | `move_commands` |
//! | commands that come late | `recent_changes` | `requested` |
//! | users and ACLs | those of `weir-access`, `revocations` | `access_commands` |
//! | client quotas | `client_quotas` | `quota_commands` |
//! | groups' settings | `group_settings` | `group_commands` |
//! | what is sealed | those of `weir-index` | `history_commands`, `compaction` |
//! | the way to the bucket | `backlog`, `segment_number` | `archive` |
//! | the way back | `unarchived`, `era` | `disaster`, `revival` |
//!
//! `assignment` is what a shard is told, `amendment` how that is kept short, and `format` is what is stored and sent.
//!
//! Invariant: whatever lets data be dropped, or an offset be skipped, waits for the archive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod access_commands;
mod amendment;
mod apply;
mod archive;
mod assignment;
mod backlog;
mod broker;
mod broker_commands;
mod catalog;
mod client_quotas;
mod clock_steps;
mod command;
mod compaction;
mod deleted_names;
mod disaster;
mod doubted_moves;
mod era;
mod first_commits;
mod format;
mod group_commands;
mod group_settings;
mod group_splits;
mod history_commands;
mod hold_commands;
mod holds;
mod known_topics;
mod lifecycle;
mod limits;
mod move_commands;
mod moves;
mod name_floors;
mod namesakes;
mod numbering;
mod placement;
mod quota_commands;
mod read_stamp;
mod recent_changes;
mod rejection;
mod requested;
mod retention;
mod revival;
mod revocations;
mod segment_number;
mod settings;
mod shard_commands;
mod shards;
mod size;
mod topic_commands;
mod topic_maps;
mod topics;
mod transactional_inputs;
mod unarchived;
mod undelete;
mod upgrade;
mod used_names;

pub use amendment::AmendmentBase;
pub use archive::{ArchiveError, ArchiveSegment, Body, Claim, check_is_known};
pub use assignment::{Amendment, MoveRole, PartitionAssignment, ShardAssignment};
pub use backlog::Applied;
pub use broker::{Address, BrokerInfo};
pub use catalog::{ArchiveEnd, Catalog, Founding};
pub use client_quotas::{
    ClientQuotas, EntityName, QuotaEntity, QuotaKey, QuotaKind, is_quota_rate,
};
pub use command::{Command, Compaction, FinalSeals, Outcome};
pub use disaster::{ANSWER_ROLL_CALL_EVERY, HEARTBEAT_EVERY};
pub use doubted_moves::{LoggedArrivals, UnarchivedArrival, UnarchivedArrivals};
pub use era::Era;
pub use format::{CatalogHeader, Notice, pack_unarchived_topics, unpack_unarchived_topics};
pub use group_settings::EVERY_GROUP;
pub use holds::{FirstCommit, FirstCommitId};
pub use lifecycle::{Lifecycle, TopicDeletion};
pub use limits::{MAX_MOVES, MAX_UNANSWERED, check_shard_count};
pub use moves::{Arrival, EpochShift, HandOver, Move, MoveId, Opening, Place, PlacementEpoch};
pub use read_stamp::ReadStamp;
pub use recent_changes::Subject;
pub use rejection::Rejection;
pub use retention::Retention;
pub use revocations::Revocations;
pub use segment_number::ArchiveSegmentNumber;
pub use settings::{
    BadSetting, LINK_SOURCE, REPLICATION_FACTOR, Setting, SettingKind, TimestampType,
    TopicSettings, items as list_items,
};
pub use shard_commands::REPLICAS;
pub use shards::{Closure, Seed, ShardInfo};
pub use size::check_broker_count;
pub use topics::{Topic, check_topic_name};
pub use unarchived::{TopicOutline, UnarchivedTopics};
