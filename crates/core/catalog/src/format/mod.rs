//! Converts the catalog, its commands, assignments and the archive's segments to and from their
//! messages in `catalog.proto`.
//!
//! Invariant: one value has one encoding, in every build. The backlog is bounded by the size of its
//! commands, so brokers that encoded them differently would not reject the same ones.

mod archive;
mod assignment;
mod catalog;
mod client_quotas;
mod command;
mod group_settings;
mod holds;
#[cfg(test)]
pub(crate) mod samples;
mod topics;

use weir_types::format::Decoded;
use weir_types::format::Undecodable::Malformed;
use weir_types::format_as_inner;

pub use self::archive::{CatalogHeader, Notice};
pub use self::assignment::{pack_unarchived_topics, unpack_unarchived_topics};
use crate::{ArchiveSegmentNumber, EpochShift, MoveId};

format_as_inner!(ArchiveSegmentNumber(u64), EpochShift(i64), MoveId(weir_types::CatalogVersion));

fn require(holds: bool) -> Decoded<()> {
    if holds { Ok(()) } else { Err(Malformed) }
}

/// The rows of a table of two columns.
fn rows<A, B>(left: Vec<A>, right: Vec<B>) -> Decoded<Vec<(A, B)>> {
    require(left.len() == right.len())?;
    Ok(left.into_iter().zip(right).collect())
}
