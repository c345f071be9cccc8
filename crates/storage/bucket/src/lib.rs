//! The bucket's client, and every request that Weir makes about sealed records.
//!
//! What the objects hold, and the index over them, are `weir-index`'s.
//!
//! | subject | modules |
//! |---|---|
//! | the way there | `client` |
//! | writing | `upload`, `landings`, `fold`, `store` |
//! | reading | `lookup`, `pages`, `read` |
//! | letting go | `front`, `sweep`, `erasure`, `listing`, `orphan` |
//! | rewriting by topic | `regrouping` |
//! | checking it all | `audit` |
//!
//! Nothing here spawns a task, or reads a clock or randomness that it was not given, so that all
//! but [`S3Bucket`] runs unchanged in the simulator.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod client;
mod erasure;
mod finding;
mod fold;
mod front;
mod landings;
mod listing;
mod lookup;
#[cfg(test)]
mod ninety_days;
mod orphan;
mod pages;
mod read;
mod regrouping;
mod store;
mod sweep;
mod upload;

pub use audit::{Audit, Checked, Counts, Findings, Problem, Scope, audit};
pub use client::{
    Answer, Backoff, Bucket, BucketConfig, BucketCounts, BucketLatencies, Downlink, Faults,
    KEYS_PER_DELETE, LISTING_PAGE, Listed, ListingPage, MemoryBucket, ODD_ANSWERS, Pacer,
    PutWriter, PutWriters, Receipt, S3Bucket, Turn, UploadWindow, probe, retry,
};
pub use erasure::{Erased, SharedErasure, erase};
pub use finding::{find_upload, list_or_read};
pub use fold::fold;
pub use front::{DownloadedFront, Front, Keep, find_front};
pub use listing::Listing;
pub use lookup::{
    Backward, SizedStart, find_aborts, find_newest, find_time, locate, pointers_ahead,
    start_for_size, top_extents,
};
pub use orphan::{Judge, ObjectStatus};
pub use pages::{IndexSource, Uncached, read_index};
pub use read::{download_checkpoint, read_aborts, read_extent, read_once};
pub use regrouping::{Found, Unit, find_unit, has_landed, make_objects};
pub use store::store;
pub use sweep::{Starts, Sweep, is_needed, sweep};
pub use upload::{run_upload, upload};
