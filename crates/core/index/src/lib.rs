//! History in the bucket: objects, the index over them, and the bucket's client.
//!
//! A range's runs get a [`Layout`], and go up in an [`Upload`], which yields a [`Seal`]. The
//! catalog records that in its [`History`], whose oldest roots [`fold()`] moves into index objects.
//! Readers find [`Extent`]s there, and [`sweep()`] and [`Judge`] say what may be deleted.
//!
//! | subject | modules |
//! |---|---|
//! | what is in the bucket | `key`, `object`, `extent`, `read`, `format` |
//! | writing a range | `layout`, `upload`, `landings` |
//! | the index | `table`, `history`, `fold`, `index`, `lookup` |
//! | letting go | `front`, `sweep`, `listing`, `orphan` |
//! | checking it all | `audit` |
//! | the way there | `bucket` |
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
mod fold;
mod format;
mod front;
mod history;
mod index;
mod key;
mod landings;
mod layout;
mod listing;
mod lookup;
#[cfg(test)]
mod ninety_days;
mod object;
mod orphan;
mod read;
mod sweep;
mod table;
mod upload;

pub use audit::{Audit, Problem, audit};
pub use bucket::{
    Bucket, BucketConfig, BucketCounts, BucketError, Faults, KEYS_PER_DELETE, LISTING_PAGE, Listed,
    MemoryBucket, Pace, S3Bucket, UploadWindow, probe, retry,
};
pub use extent::Extent;
pub use fold::{FANOUT, Fold, fold};
pub use format::columns::{pack_partitions, rows_in, unpack_partitions};
pub use front::{DownloadedFront, Front, Keep};
pub use history::{History, HistoryRejection};
pub use index::{IndexSource, Page, Uncached, read_page};
pub use key::{Attempt, Kind, OBJECTS, ObjectKey, RangeName};
pub use layout::{Chunk, FinishedRun, Layout};
pub use listing::Listing;
pub use lookup::SizedStart;
pub use object::{ObjectRef, Place};
pub use orphan::{Judge, ObjectStatus};
pub use read::{ReadFailure, read_once};
pub use sweep::{Starts, Sweep, Swept, sweep};
pub use upload::{Seal, Upload, download_checkpoint, upload};
