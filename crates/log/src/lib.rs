//! What a broker's replicas keep on its disk.

mod change;

pub use change::{Change, Checkpoint, Entry, EntryKind, Membership, Recovered, Standing, Vote};
