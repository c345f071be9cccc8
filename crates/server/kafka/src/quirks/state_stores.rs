//! Makes Kafka Streams rebuild a state store that holds updates which a disaster or a deletion has taken from its topic.
//!
//! Streams notes the changelog's offset beside the store, and trusts the store up to there. If that offset is
//! inside a hole, the store has the effect of input that its group will read again. Led out of the hole like any
//! other consumer, it would count that input twice. Told that the offset is out of range, as Kafka would tell it
//! after a truncation, it wipes the store and reads the whole changelog.
//!
//! The offsets of a name's earlier topics are a hole too, and a recreated table begins above the last of their ends.
//!
//! A reader that has only what was kept stands at a hole's first offset, at its end, or at the log start.

use weir_catalog::Catalog;
use weir_types::{Offset, PartitionId};

use crate::frame::Frame;

/// Streams gives these to the consumers that fill its stores, standbys and global tables, whatever it is configured with.
const CLIENT_ID_SUFFIXES: [&[u8]; 2] = [b"-restore-consumer", b"-global-consumer"];

pub fn has_lost_updates(
    fetch: &Frame,
    catalog: &Catalog,
    partition: PartitionId,
    offset: Offset,
) -> bool {
    CLIENT_ID_SUFFIXES.iter().any(|it| fetch.raw_client_id().ends_with(it))
        && catalog.start(partition) != Some(offset)
        && catalog.holes(partition).any(|hole| hole.start < offset && offset < hole.end)
}
