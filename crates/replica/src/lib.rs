//! One member of one Raft log, with rejoining. Events go in and effects come out: there is no I/O,
//! clock or randomness here, so the same inputs always give the same outputs.
//!
//! raft-rs decides terms, votes, log matching and commitment, and sees only positions. The rest is
//! here. Start with `replica`, whose `receive` and `poll` lead to all the others. An entry goes
//! from `leader` through `writes` and `replication` to a `follower`, and comes out through `reads`.
//!
//! | subject | modules |
//! |---|---|
//! | what the node sees | `replica`, `effect`, `config`, `trouble` |
//! | what peers see, and the fence between their lives | `message`, `lives` |
//! | the log: its outline, its cache, its quota, its disk | `store`, `cache`, `space`, `writes`, `reads` |
//! | the border with raft-rs, which the comments call "the library" | `library` |
//! | the roles | `election`, `follower`, `leader` |
//! | sending entries, and pacing a laggard | `replication`, `window` |
//! | confirming a leader for a read (I4) | `confirmation` |
//! | changing the members | `membership` |
//! | coming back (I12) | `rejoin`, `census`, `copy` |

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
