//! Sealed history as values: the objects in the bucket, and the index over them.
//!
//! A range's runs get a [`Layout`], and go up in an [`Upload`], which yields a [`Seal`]. The
//! catalog records that in its [`History`], whose oldest roots a [`Fold`] moves into index objects.
//! Readers find [`Extent`]s there. Every request to the bucket is made by `weir-bucket`.
//!
//! | subject | modules |
//! |---|---|
//! | what is in the bucket | `key`, `place`, `object`, `extent`, `packed_extent`, `format` |
//! | writing a range | `layout`, `seal` |
//! | the index | `table`, `history`, `fold`, `page`, `erasure`, `regrouping`, `prefix`, `compaction` |
//! | what can go wrong | `error` |
//!
//! Invariant: every byte taken from the bucket is checked against a checksum that was reached from
//! the catalog, so neither damage nor a wrong object can pass for data (I7, I9).

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod aborts;
mod compaction;
mod erasure;
mod error;
mod extent;
mod fold;
mod format;
mod history;
mod key;
mod layout;
mod object;
mod packed_extent;
mod page;
mod place;
mod prefix;
mod regrouping;
mod seal;
mod spans;
mod table;
mod trim;

pub use erasure::{ErasureStep, ObjectTrim, Revised, revise_data, revise_index};
pub use error::{BucketError, ReadFailure};
pub use extent::{Aborts, Extent};
pub use fold::{FANOUT, Fanout, fold_roots, next_fold, unfold};
pub use format::columns::{pack_partitions, rows_in, unpack_partitions};
pub use history::{Fold, History, HistoryRejection, Holding, Root, RootName, Swept};
pub use key::{
    Attempt, Kind, OBJECTS, ObjectKey, PREFIXES, PrefixName, RangeName, Revision, SPREAD,
};
pub use layout::{Chunk, ExtentDraft, Filling, FinishedRun, Layout, RetentionClass};
pub use object::{Child, Closed, Draft, IndexContents, ObjectRef, Parts};
pub use packed_extent::pack_sparse;
pub use page::{Page, live_children, open_index, open_page, open_page_apart};
pub use place::Place;
pub use prefix::{Prefix, block_of};
pub use regrouping::{Policy, Regrouping, TopicObject};
pub use seal::{Fate, Pace, Progress, Seal, Upload, UploadListing};
pub use spans::{Erasure, Spans};
pub use table::Table;
