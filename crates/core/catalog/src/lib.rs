//! The catalog: brokers, topics, placement and the roots of the index; and its archive.
//!
//! [`Catalog`] is a state machine with no I/O, which every broker applies from one Raft log. On that
//! log's leader, [`maintain`] copies it into the bucket and does the bucket's housekeeping. With no
//! broker at all, [`restore`] rebuilds it from there and [`verify`] audits what it names.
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
//! | the way to the bucket | `backlog`, `maintenance`, `archive` |
//! | the way back | `restore`, `roll_call`, `heartbeat`, `disaster`, `survivor`, `revival`, `verify` |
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
mod heartbeat;
mod history_commands;
mod maintenance;
mod moves;
mod numbering;
mod placement;
mod restore;
mod revival;
mod roles;
mod roll_call;
mod settings;
mod shards;
mod survivor;
mod topic_commands;
mod topics;
mod upgrade;
mod verify;

pub use archive::{ArchiveError, ArchiveSegmentNumber, check_holds_archive};
pub use assignment::{MoveRole, PartitionAssignment, ShardAssignment};
pub use broker::{Address, BrokerInfo};
pub use catalog::{Catalog, Founding};
pub use command::{Command, Outcome, Rejection};
pub use disaster::FinalSeals;
pub use format::{pack_unarchived_topics, unpack_unarchived_topics};
pub use heartbeat::{BucketHeartbeat, HEARTBEAT_EVERY, LATELY};
pub use maintenance::{LocalBroker, MaintenanceConfig, maintain};
pub use moves::{EpochShift, HandOver, MAX_MOVES, Move, MoveId, PlacementEpoch};
pub use restore::{
    archived_catalog, check_not_lately_running, check_not_running, check_unused, claim_unused,
    rehearse_restore, restore,
};
pub use revival::{TopicOutline, UnarchivedTopics};
pub use roll_call::{ANSWER_ROLL_CALL_EVERY, ROLL_CALL_LASTS, RollCall};
pub use settings::{BadSetting, Setting, SettingKind, TimestampType, TopicSettings};
pub use shards::{Seed, ShardInfo};
pub use survivor::revive;
pub use topics::Topic;
pub use verify::{Report, verify};
