//! The archive: the catalog's own log and snapshots, kept in the bucket.
//!
//! The log is a row of numbered segments, each written once, create-only. Whoever fills a segment has
//! decided it, so the bucket itself settles races between leaders and between generations.
//!
//! ```text
//! archive/slots/0      the founding, which all of them repeat  never pruned
//! archive/slots/1..    commands                                pruned behind two snapshots
//! archive/slots/n      a restore's claim: begins a generation  never pruned
//! archive/slots/n      a revival's claim: begins an incarnation of the catalog; likewise
//! archive/snapshots/n  a catalog from which replay goes on at segment n
//! archive/notices/n    a restore asks the writer of segment n to give way
//! ```
//!
//! A restore from a copy claims a segment too, but only to stop the old cluster. Its own archive begins
//! with a snapshot at its era's first number, so no segment that reaches the copy late is ever read.
//!
//! Pruning frees a segment's name, and whoever is behind could fill it again. Invariant: a segment is
//! pruned only below a snapshot, and the newest snapshot never is. So what was read from or written
//! to segment `n` is true if, afterwards, there is no snapshot beyond `n`.
//!
//! This module says what a segment holds and does. `weir-archive` reads and writes them.

mod error;
mod gaps;
mod lost_records;
mod replay;
mod segment;

pub use error::{ArchiveError, check_is_known};
pub use segment::{ArchiveSegment, Body, Claim};
