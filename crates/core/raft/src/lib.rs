//! One member of one Raft log, with rejoining. Events go in and effects come out: there is no I/O,
//! clock or randomness here, so the same inputs always give the same outputs.
//!
//! raft-rs decides terms, votes, log matching and commitment, and sees only positions. The rest is
//! here, in three layers. Calls only go down.
//!
//! ```text
//! replica     holds one role at a time, and takes each event to the part that it is for
//!    │
//!    ├─ leader          proposals, replication, leadership transfer and changes of membership
//!    ├─ following       what is done with a leader's messages
//!    ├─ follower_reads  asks the leader how far a reader must be shown the log (I4)
//!    ├─ snapshot        downloads a large checkpoint, for whichever part is to have it
//!    ├─ election        when to campaign, and when to vote
//!    ├─ repair          how damaged entries are fetched again from any peer (I14)
//!    └─ rejoin          how a mute replica earns its voice (I12)
//!         │
//! raft_core   what every role works with: the log, its disk, raft-rs and the way to the peers
//! ```
//!
//! "Raft" in a citation is the extended paper (Ongaro and Ousterhout, 2014), and "thesis" is
//! Ongaro's.
//!
//! Each part keeps its own state to itself, and no role calls another. An entry goes from `leader`
//! into `raft_core`, through `leader/replication` to a peer's `following`, and out as an
//! `Effect::Apply`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod config;
mod effect;
mod election;
mod follower_reads;
mod following;
mod format;
mod leader;
mod message;
mod raft_core;
mod raft_event;
mod random;
mod rejoin;
mod repair;
mod replica;
mod snapshot;
mod trouble;

pub use config::{Memory, Quota, ReplicaConfig, Timing, Usage};
pub use effect::{Effect, ReadId, WriteId};
pub use leader::NotLeader;
pub use message::{Lane, Message, ReadRound};
pub use raft_core::PromptRead;
pub use raft_event::{RaftEvent, TransferReason};
pub use replica::{DamageNews, Remains, Replica};
pub use trouble::{DISK_STALLED, DamagedPart, Trouble};
