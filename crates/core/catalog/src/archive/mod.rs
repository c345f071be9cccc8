//! The archive: the catalog's own log and snapshots, kept in the bucket.
//!
//! The log is a row of numbered slots, each written once, create-only. Whoever fills a slot has
//! decided it, so the bucket itself settles races between leaders and between generations.
//!
//! ```text
//! archive/slots/0      the founding, which every slot repeats  never pruned
//! archive/slots/1..    commands                                pruned behind two snapshots
//! archive/slots/n      a restore's claim: begins a generation  never pruned
//! archive/slots/n      a revival's claim: begins an incarnation of the catalog; likewise
//! archive/snapshots/n  a catalog from which replay goes on at slot n
//! archive/notices/n    a restore asks the writer of slot n to give way
//! ```
//!
//! Pruning frees a slot's name, and whoever is behind could fill it again. Invariant: a slot is
//! pruned only below a snapshot, and the newest snapshot never is. So what was read from or written
//! to slot `n` is true if, afterwards, there is no snapshot beyond `n`.
//!
//! This module says what a slot holds and does. `weir-archive` reads and writes them.

mod error;
mod replay;
mod segment;

pub use error::{ArchiveError, check_is_known};
pub use segment::{ArchiveSegment, ArchiveSegmentNumber, Body};
