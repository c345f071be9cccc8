//! A replica's log as values: its entries, vote and checkpoint, the changes that it asks of its disk,
//! and what it is told in return.
//!
//! Raft and the node speak in these types, and `weir-wal` stores them. Neither knows the other.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod change;
mod damage;
mod format;
mod provenance;
mod registry;
mod space;

pub use change::{
    Change, Checkpoint, CleanStop, Entry, EntryKind, Membership, Recovered, Standing, Vote,
};
pub use damage::{Damage, ReadError, Scrubbed};
pub use provenance::{Lineage, Provenance};
pub use registry::{DiskId, OwnDisk, Registration, Registry};
pub use space::{Space, footprint, quota_pool};
