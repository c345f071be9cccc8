//! Consumer groups: Kafka's classic protocol, and the offsets that groups commit.
//!
//! [`Groups`] is the part that every replica of a shard holds: offsets and rosters, changed only
//! by entries in the shard's log. [`Coordinator`] is the part that only the leader holds: who is
//! alive, who is waiting, and how far each rebalance has come. Neither does I/O or reads a clock.
//!
//! A `request` reaches the `coordinator`, which lets the group's `membership` act on it. What must
//! last leaves through the `outbox` as a `change`. Once `groups` has applied that, the coordinator
//! hears the outcome, and only then sends the `reply`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod change;
mod coordinator;
mod groups;
mod horizon;
mod inspection;
mod limits;
mod member;
mod member_id;
mod membership;
mod outbox;
mod reply;
mod request;
mod roster;
mod subscription;

pub use change::{ChangeId, GroupChange, GroupOutcome};
pub use coordinator::Coordinator;
pub use groups::Groups;
pub use horizon::Topics;
pub use outbox::GroupEffect;
pub use reply::*;
pub use request::*;
pub use roster::Roster;
