//! A partition on its way to another shard, and its time on the one that it has.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::{
    CatalogVersion, Incarnation, LeaderEpoch, Offset, PartitionId, ShardId, Term,
    UNSEALED_OFFSET_LIMIT,
};

/// The catalog's version when the move began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MoveId(pub CatalogVersion);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub id: MoveId,
    pub from: ShardId,
    pub to: ShardId,
    /// Those of its producers that go ahead of the hand-over.
    pub chunks: Arc<Vec<Bytes>>,
    /// `Some` once the partition has been handed over. Only shards can read it.
    pub producers: Option<Bytes>,
    /// Likewise: the version that handed it over, and the placement epoch that this ended.
    pub(crate) left: Option<(CatalogVersion, PlacementEpoch)>,
    pub opening: Opening,
}

/// When a move's target may take records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    OnceArchived,
    /// As soon as the hand-over is committed. Since cluster version 6.
    AtOnce,
    /// The move would form a chain with another, so it has yet to begin. Since cluster version 7.
    Queued,
    /// Perhaps it has already, by a hand-over that was lost in the catalog's revival of this version.
    InDoubt(CatalogVersion),
    /// Likewise, but its log is lost too. The source has been asked since this version.
    PastAHole(CatalogVersion),
}

impl Move {
    /// Whether it has begun to take its partition from that shard, and has not handed it over.
    pub fn is_leaving(&self, shard: ShardId) -> bool {
        self.from == shard && self.producers.is_none() && self.opening != Opening::Queued
    }

    /// A shard's word on the move counts only once it has logged an assignment of this version.
    pub fn doubted_since(&self) -> Option<CatalogVersion> {
        match self.opening {
            Opening::InDoubt(since) | Opening::PastAHole(since) => Some(since),
            Opening::OnceArchived | Opening::AtOnce | Opening::Queued => None,
        }
    }

    /// What commands must call it. A doubt voids those that are on their way, since the source may
    /// have gone on after a cancellation that is lost.
    pub fn name(&self) -> MoveId {
        self.doubted_since().map_or(self.id, MoveId)
    }
}

/// Where the catalog has a partition.
pub struct Place {
    pub shard: ShardId,
    pub epoch: PlacementEpoch,
    /// See [`Catalog::lowest_end`](crate::Catalog::lowest_end).
    pub lowest_end: Offset,
}

/// A partition's time on its present shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlacementEpoch {
    /// How many times the partition has moved.
    pub moves: u32,
    /// The offset at which it arrived.
    pub from: Offset,
    pub shift: EpochShift,
}

impl PlacementEpoch {
    /// Of a new partition that begins at `first`. Where that is not 0, a lost log may have had the same
    /// partition, and its epochs are skipped with its offsets: an incarnation's worth for each hole.
    /// So the outline that a shard gives back says what they were.
    pub(crate) fn first(first: Offset) -> Self {
        let holes = first.0 / UNSEALED_OFFSET_LIMIT;
        Self { shift: EpochShift((holes * Incarnation::TERMS).cast_signed()), ..Self::default() }
    }

    pub(crate) fn raised_by(self, epochs: u64) -> Self {
        Self { shift: EpochShift(self.shift.0.saturating_add_unsigned(epochs)), ..self }
    }
}

/// Makes a partition's leader epoch of its shard's term, so that it rises across a move to a shard
/// whose term is lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EpochShift(pub(crate) i64);

impl EpochShift {
    #[inline]
    pub fn epoch(self, term: Term) -> LeaderEpoch {
        LeaderEpoch(term.0.saturating_add_signed(self.0))
    }
}

/// The source's word that it has sealed the partition up to `end`, and will take no more of it.
#[derive(Clone, Debug)]
pub struct HandOver {
    pub partition: PartitionId,
    pub id: MoveId,
    pub end: Offset,
    /// The source's.
    pub term: Term,
    pub producers: Bytes,
}

/// A hand-over, as its target has logged it.
#[derive(Clone, Debug)]
pub struct Arrival {
    pub placement_epoch: PlacementEpoch,
    pub producers: Bytes,
}
