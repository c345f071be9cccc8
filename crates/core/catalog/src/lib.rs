//! The catalog: brokers, topics, placement and the roots of the index; and its archive.
//!
//! [`Catalog`] is a state machine with no I/O, which every broker applies from one Raft log.
//! `weir-archive` copies it into the bucket, and rebuilds it from there.
//!
//! Start with `command`, then `apply`, which hands each command to the module for its subject,
//! with the version that it will give the catalog.
//!
//! | subject | modules |
//! |---|---|
//! | brokers and shards | `broker`, `roles`, `shards`, `placement` |
//! | topics and partitions | `topic_commands`, `topics`, `settings`, `numbering`, `moves` |
//! | what is sealed | `history_commands` |
//! | what a shard is told | `assignment` |
//! | what is stored and sent | `format` |
//! | the way to the bucket | `backlog`, `archive` |
//! | the way back | `disaster`, `revival` |
//!
//! Invariant: whatever lets data be dropped, or an offset be skipped, waits for the archive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod apply;
mod archive;
mod assignment;
mod backlog;
mod broker;
mod catalog;
mod command;
mod deleted_names;
mod disaster;
mod format;
mod group_splits;
mod history_commands;
mod known_topics;
mod moves;
mod numbering;
mod placement;
mod revival;
mod roles;
mod settings;
mod shards;
mod topic_commands;
mod topics;
mod upgrade;

pub use archive::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, check_is_known};
pub use assignment::{MoveRole, PartitionAssignment, ShardAssignment};
pub use broker::{Address, BrokerInfo};
pub use catalog::{ArchiveEnd, Catalog, Founding};
pub use command::{Command, Outcome, Rejection};
pub use disaster::{ANSWER_ROLL_CALL_EVERY, FinalSeals, HEARTBEAT_EVERY};
pub use format::{CatalogHeader, Notice, pack_unarchived_topics, unpack_unarchived_topics};
pub use moves::{EpochShift, HandOver, MAX_MOVES, Move, MoveId, PlacementEpoch};
pub use revival::{TopicOutline, UnarchivedTopics};
pub use settings::{
    BadSetting, REPLICATION_FACTOR, Setting, SettingKind, TimestampType, TopicSettings,
    items as list_items,
};
pub use shards::{Seed, ShardInfo};
pub use topics::Topic;
