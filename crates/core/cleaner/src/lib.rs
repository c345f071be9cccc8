//! Decides which records of a compacted topic stay, and rewrites their batches.
//!
//! A partition has a *prefix* that is compacted already, and *dirty* records after it. One *round* moves
//! the prefix's end forward, in three passes. The caller feeds each with the batches of whole extents, in order.
//!
//! 1. The [`Survey`] reads dirty records, and notes each key's latest offset until its memory is full.
//! 2. The [`Filter`] reads the prefix and the surveyed records, and writes the new prefix.
//! 3. The [`Check`] reads the new prefix back, and gives an [`Outcome`] only if nothing is missing.
//!
//! Invariant: a committed record is left out only for a later committed one with its key that the new
//! prefix itself holds, or because it is a tombstone that has had its time in earlier prefixes. The new
//! prefix ends before the first undecided transaction, has no aborted record, and has a marker only at its last offset.
//!
//! Nothing here panics. A round passes from broker to broker, so one partition would end them all in turn.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(test), deny(clippy::expect_used, clippy::unwrap_used, clippy::panic))]

mod check;
mod clean_extent;
mod filter;
mod key_map;
mod policy;
mod round;
mod survey;

pub use check::{Check, Outcome};
pub use clean_extent::CleanExtent;
pub use filter::Filter;
pub use policy::{Backlog, DirtyRatio, Policy, Tombstones};
pub use round::{CleanError, Round};
pub use survey::Survey;
