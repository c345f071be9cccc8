//! What the entries of a shard's log say, and how they are laid out.
//!
//! An entry is empty, or a tag and a body. Nearly all hold batches, as `packing` lays them out.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::ShardAssignment;
use weir_group::GroupChange;
use weir_transaction::Changes;
use weir_types::format::Undecodable;
use weir_types::{PartitionId, Timestamp, format};

use crate::Clock;
use crate::packing::{BATCHES, Body, COMPRESSED_FINGERPRINTED};

/// The other tags are `packing`'s.
const COMMAND: u8 = 1;

/// Everything that a shard's leader proposes, other than batches.
#[derive(Debug)]
pub enum ShardCommand {
    /// Ends the open range, which has been open for `age`.
    Cut {
        age: Duration,
        /// The time of day at which that began, if it is known. Since cluster version 6.
        first_at: Option<Timestamp>,
    },
    /// Brings the catalog's facts into the log, so that all replicas learn them at the same index.
    Adopt(ShardAssignment),
    Group(GroupChange),
    /// Since cluster version 5.
    Transactions(Changes),
    /// Stops the partitions that are leaving  , and ends the open range.
    Freeze,
    /// Lets those go on that are not yet sealed.
    Thaw,
    /// Moves the clock of the producers' table on, and its horizon.
    SetClock(Clock),
    /// Brings rows of a partition that has arrived, if it has moved so often and `awaited` so many chunks.
    /// With no chunks, it ends the wait.
    TakeChunks {
        partition: PartitionId,
        moves: u32,
        awaited: u32,
        chunks: Vec<Bytes>,
    },
}

impl ShardCommand {
    pub fn encode(&self) -> Bytes {
        [&[COMMAND][..], &format::encode(self)].concat().into()
    }
}

#[expect(clippy::large_enum_variant, reason = "it lives only while its entry is applied")]
pub(crate) enum Decoded<'a> {
    NewLeader,
    Batches(Body<'a>),
    Command(ShardCommand),
}

pub(crate) fn decode(data: &[u8]) -> Result<Decoded<'_>, Undecodable> {
    match data.split_first() {
        None => Ok(Decoded::NewLeader),
        Some((&tag @ BATCHES..=COMPRESSED_FINGERPRINTED, body)) => {
            Body::parse(tag, body).map(Decoded::Batches)
        }
        Some((&COMMAND, body)) => format::decode(body).map(Decoded::Command),
        Some((0, _)) => Err(Undecodable::Malformed),
        Some((&tag, _)) => Err(Undecodable::OtherFormat(tag)),
    }
}
