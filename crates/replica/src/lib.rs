//! One member of one Raft log, with rejoining. Events go in and effects come out: there is no I/O,
//! clock or randomness here, so the same inputs always give the same outputs.
//!
//! raft-rs decides terms, votes, log matching and commitment, and sees only positions. The rest is
//! here, one file each:
//!
//! | | |
//! |---|---|
//! | `replica`, `effect`, `config`, `trouble` | what the node sees |
//! | `message`, `lives` | what peers see, and the fence between their lives |
//! | `store`, `cache`, `space`, `writes`, `reads` | the log: its outline, its cache, its quota, its disk |
//! | `library` | the border with raft-rs |
//! | `election`, `follower`, `leader`, `replication` | the roles |
//! | `confirmation`, `membership` | I4, and changing the members |
//! | `rejoin`, `census`, `copy` | coming back (I12) |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod cache;
mod census;
mod config;
mod confirmation;
mod copy;
mod effect;
mod election;
mod follower;
mod leader;
mod library;
mod lives;
mod membership;
mod message;
mod reads;
mod rejoin;
mod replica;
mod replication;
mod space;
mod store;
mod trouble;
mod window;
mod writes;

pub use config::{ReplicaConfig, Timing};
pub use confirmation::Round;
pub use effect::{Effect, ReadId, WriteId};
pub use leader::NotLeader;
pub use message::{Lane, Message};
pub use replica::Replica;
pub use trouble::Trouble;
