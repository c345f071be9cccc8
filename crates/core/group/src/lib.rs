//! Consumer groups: Kafka's two protocols for them, and the offsets that they commit.
//!
//! [`Groups`] is the part that every replica of a shard holds: offsets and group metadata, changed
//! only by entries in the shard's log. [`Coordinator`] is the part that only the leader holds: who is
//! alive, who is waiting, and how far each rebalance has come. Neither does I/O or reads a clock.
//!
//! A `request` reaches the `coordinator`, which lets the group act on it: a `classic` one, or a
//! `consumer` group of KIP-848, for which an `assignor` runs as a job. What must last leaves through
//! the `outbox` as a `change`. Once `groups` has applied that, the coordinator hears the outcome, and
//! only then sends the `reply`.
//!
//! What groups may take is in `limits`, and `shares` divides that among users. A costly request waits
//! in the `coordinator::queue`, and a costly metadata write for its `metadata_pace`. `expiry` gives back what
//! idle groups no longer need, and `split` says which shard holds a group. A deletion stays among the
//! `unanswered` until its client is known not to repeat it, and what it took among the `deleted_offsets`,
//! for `groups::undelete`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod assignor;
mod change;
mod classic;
mod commit;
mod consumer;
mod consumer_heartbeat;
mod coordinator;
mod delay;
mod deleted_offsets;
mod expiry;
mod format;
mod group_metadata;
mod groups;
mod inspection;
pub mod limits;
mod live;
mod metadata_pace;
mod outbox;
mod partition_set;
mod reply;
mod request;
mod rules;
mod shares;
mod split;
mod stored_consumers;
mod subscription;
mod topic_id_fence;
mod unanswered;
mod version_6;

pub use assignor::{AssignmentJob, Targets};
pub use change::{
    Absences, ChangeCount, ChangeId, Charge, Delays, GroupChange, GroupOutcome, LowerCommits,
};
pub use commit::{Commit, End, Reset};
pub use consumer_heartbeat::*;
pub use coordinator::{Coordinator, Unrest};
pub use deleted_offsets::{DeletedOffsets, DeletionId};
pub use expiry::ExpiryRules;
pub use format::offsets::{from_proto as unpack_offsets, to_proto as pack_offsets};
pub use group_metadata::GroupMetadata;
pub use groups::Groups;
pub use outbox::GroupEffect;
pub use partition_set::{PartitionSet, Run};
pub use reply::*;
pub use request::*;
pub use rules::{Reserved, Rules};
pub use shares::Shares;
pub use split::{Split, shard_of};
pub use stored_consumers::{Consumer, ConsumersChange, Subscription};
pub use topic_id_fence::KnownTopics;
pub use unanswered::correlation_ids::CorrelationIds;
pub use unanswered::{
    ANSWERED_AT_ONCE, Deleter, Deletion, NotNow, REPEATS_WITHIN, Unanswered, UnansweredSweep,
};

/// An ordered map whose clone shares all with it. A change copies only the nodes on its way.
type PersistentMap<K, V> = immutable_chunkmap::map::Map<K, V, 32>;
