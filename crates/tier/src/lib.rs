//! History in the bucket: objects, the index over them, and the bucket's client.
//!
//! A range goes up with [`upload`], which yields a [`Seal`]. The catalog records it in its
//! [`History`], whose oldest roots [`fold`] moves into index objects. Readers find [`Extent`]s
//! through the history, and [`sweep`] and [`Judge`] say what may be deleted.
//!
//! | subject | modules |
//! |---|---|
//! | what is in the bucket | `key`, `object`, `extent` |
//! | writing a range | `layout`, `upload` |
//! | the index | `table`, `history`, `index`, `lookup` |
//! | letting go | `front`, `sweep`, `orphan` |
//! | checking it all | `audit` |
//!
//! Invariant: every byte taken from the bucket is checked against a checksum that was reached from
//! the catalog, so neither damage nor a wrong object can pass for data (I7, I9).
//!
//! Nothing here spawns a task, or reads a clock or randomness that it was not given, so that all
//! but [`S3Bucket`] runs unchanged in the simulator.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod bucket;
mod extent;
mod front;
mod history;
mod index;
mod key;
mod layout;
mod lookup;
#[cfg(test)]
mod ninety_days;
mod object;
mod orphan;
mod sweep;
mod table;
mod upload;

pub use audit::{Audit, Problem, audit};
pub use bucket::{
    Bucket, BucketConfig, BucketCounts, BucketError, Faults, KEYS_PER_DELETE, LISTING_PAGE, Listed,
    MemoryBucket, Pace, S3Bucket, probe, retry,
};
pub use extent::{Extent, read_extents};
pub use front::{Front, Keep};
pub use history::{History, HistoryRejection};
pub use index::{FANOUT, Fold, IndexSource, Page, Uncached, fold, read_page};
pub use key::{Attempt, Kind, OBJECTS, ObjectKey, RangeName};
pub use layout::Layout;
pub use lookup::SizedStart;
pub use object::{ObjectRef, Place, ReadFailure};
pub use orphan::{Judge, Verdict};
pub use sweep::{Release, Starts, Sweep, sweep};
pub use upload::{Chunk, FinishedRun, Seal, download_checkpoint, upload};
