//! What a broker's replicas keep on its disk.

mod change;
mod error;
mod space;

pub use change::{Change, Checkpoint, Entry, EntryKind, Membership, Recovered, Standing, Vote};
pub use error::ReadError;
pub use space::{footprint, quota_pool};
