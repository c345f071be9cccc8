//! Moves a partition to another shard. Its history stays where it is, in the bucket.
//!
//! | command | from | then |
//! |---|---|---|
//! | `Move` | the operator or the planner | once it is archived, the source freezes and seals |
//! | `CarryProducers` | the source, if the partition has many | the catalog keeps them for the target |
//! | `HandOver` | the source | the target opens at the sealed end, with the source's producers |
//! | `Arrived` | the target, once its arrival is sealed | the catalog forgets those producers |
//!
//! Invariant (P3): `HandOver` is the one step at which the partition changes shards, and it is
//! accepted only at exactly the sealed end. So the two shards never hand out the same offset, and a
//! restore or a revival, which skips on from the sealed end, need not know how far a move had come.
//!
//! A revival of the catalog may lose a hand-over that the target has acted on. See `doubted_moves`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use weir_types::{CatalogVersion, Incarnation, PartitionId, ShardId};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Catalog, Outcome, Rejection};
use crate::{EpochShift, HandOver, MAX_MOVES, Move, MoveId, Opening, PlacementEpoch};

/// A broker that has not yet heard of a hand-over goes on showing clients the source's epoch, and
/// clients never go back to a lower one. This many elections would have to pass that broker by.
const EPOCH_GAP: u64 = 1 << 10;

impl Catalog {
    pub fn moves(&self) -> &BTreeMap<PartitionId, Move> {
        &self.moves
    }

    pub fn placement_epoch(&self, partition: PartitionId) -> Option<PlacementEpoch> {
        self.topics.get(partition.topic)?.placement_epochs.get(partition.index as usize).copied()
    }

    pub(crate) fn begin_moves(
        &mut self,
        mut partitions: Vec<PartitionId>,
        to: ShardId,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.shards.get(&to).ok_or(Rejection::UnknownShard(to))?;
        if !self.is_writable() {
            return Err(Rejection::ReadOnly);
        }
        partitions.retain(|partition| self.moves.get(partition).is_none_or(|it| it.to != to));
        let mut begun = BTreeMap::new();
        for partition in partitions {
            let from = self.shard_of(partition).ok_or(Rejection::UnknownPartition(partition))?;
            if self.moves.contains_key(&partition) {
                return Err(Rejection::AlreadyMoving(partition));
            }
            if from != to {
                begun.insert(
                    partition,
                    Move {
                        id: MoveId(version),
                        from,
                        to,
                        chunks: Arc::default(),
                        producers: None,
                        left: None,
                        opening: self.opening_between(from, to),
                    },
                );
            }
        }
        if begun.is_empty() {
            return Ok(Accepted::Unchanged);
        }
        if self.moves.len() + begun.len() > MAX_MOVES {
            return Err(Rejection::TooManyMoves);
        }
        Arc::make_mut(&mut self.moves).append(&mut begun);
        Ok(Accepted::Changed(Outcome::Done, Reveals::Moves))
    }

    /// Begins the moves that no longer form a chain, oldest first, as if they were ordered at `version`.
    pub(crate) fn begin_queued_moves(&mut self, version: CatalogVersion) {
        let queued = self.moves.iter().filter(|(_, it)| it.opening == Opening::Queued);
        let queued = BTreeSet::from_iter(queued.map(|(&partition, it)| (it.id, partition)));
        for (_, partition) in queued {
            let Move { from, to, .. } = self.moves[&partition];
            if self.opening_between(from, to) == Opening::AtOnce {
                let moving = Arc::make_mut(&mut self.moves).entry(partition);
                moving.and_modify(|it| (it.id, it.opening) = (MoveId(version), Opening::AtOnce));
            }
        }
    }

    pub(crate) fn cancel_move(
        &mut self,
        partition: PartitionId,
        id: MoveId,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if self.moves.get(&partition).is_some_and(|it| it.doubted_since().is_some()) {
            return Err(Rejection::AwaitsShards);
        }
        let from = self.leaving(partition, id)?.from;
        Arc::make_mut(&mut self.moves).remove(&partition);
        self.rebrief(from, version);
        Ok(Accepted::DONE)
    }

    pub(crate) fn carry_producers(
        &mut self,
        partition: PartitionId,
        id: MoveId,
        after: u32,
        chunks: Vec<Bytes>,
    ) -> Result<Accepted, Rejection> {
        if self.leaving(partition, id)?.chunks.len() != after as usize {
            return Ok(Accepted::Unchanged);
        }
        let moving = Arc::make_mut(&mut self.moves).get_mut(&partition).expect("it is leaving");
        Arc::make_mut(&mut moving.chunks).extend(chunks);
        Ok(Accepted::DONE)
    }

    pub(crate) fn hand_over(
        &mut self,
        HandOver { partition, id, end, term, producers }: HandOver,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let &Move { to, opening, ref chunks, .. } = self.leaving(partition, id)?;
        let before = self.placement_epoch(partition).ok_or(Rejection::NotLeaving(partition))?;
        if opening == Opening::Queued || end != self.sealed_end_past_holes(partition) {
            return Err(Rejection::NotLeaving(partition));
        }

        let is_past_a_hole = matches!(opening, Opening::PastAHole(_));
        let lost_epochs = if is_past_a_hole { Incarnation::TERMS } else { 0 };
        let first_epoch = before.shift.epoch(term) + EPOCH_GAP + lost_epochs;
        let first_term = self.progress(to).incarnation.first_term();
        let shift = EpochShift(first_epoch.0.wrapping_sub(first_term.0).cast_signed());
        let placement_epoch =
            PlacementEpoch { moves: before.moves.saturating_add(1), from: end, shift };
        // A target gives back only the last chunk, so the others must be in the archive first (P3).
        let awaits_archive = is_past_a_hole || !chunks.is_empty();
        let opening = if awaits_archive { Opening::OnceArchived } else { opening };
        self.transfer(partition, placement_epoch, producers, opening, version);
        if is_past_a_hole {
            self.make_holes(|it, _| it == partition, 1, version);
            self.end_epochs_at_holes(version);
        }
        Ok(Accepted::Changed(Outcome::Done, Reveals::Moves))
    }

    pub(crate) fn transfer(
        &mut self,
        partition: PartitionId,
        placement_epoch: PlacementEpoch,
        producers: Bytes,
        opening: Opening,
        version: CatalogVersion,
    ) {
        let left = self.placement_epoch(partition).map(|before| (version, before));
        let moving = Arc::make_mut(&mut self.moves).get_mut(&partition).expect("it is leaving");
        (moving.producers, moving.left, moving.opening) = (Some(producers), left, opening);
        let to = moving.to;
        Arc::make_mut(&mut self.topics).transfer(partition, to, placement_epoch);
        if opening == Opening::AtOnce {
            self.rebrief(to, version);
        }
    }

    /// The shard and the placement epoch that a partition had before a hand-over that is not archived.
    /// The source keeps it meanwhile, since a catalog that lost the hand-over may give it back.
    pub(crate) fn unarchived_hand_over(
        &self,
        partition: PartitionId,
    ) -> Option<(ShardId, PlacementEpoch)> {
        let moving = self.moves.get(&partition)?;
        let (at, placement_epoch) = moving.left?;
        (at > self.archive.through).then_some((moving.from, placement_epoch))
    }

    pub(crate) fn arrived(&mut self, partition: PartitionId, id: MoveId) -> Accepted {
        if !self.moves.get(&partition).is_some_and(|it| it.id == id && it.producers.is_some()) {
            return Accepted::Unchanged;
        }
        Arc::make_mut(&mut self.moves).remove(&partition);
        Accepted::DONE
    }

    /// For partitions whose log is lost. One that was handed over has its producers nowhere else, so
    /// it arrives again in the log that follows (P3).
    pub(crate) fn forget_lost_moves(&mut self, is_lost: impl Fn(&Self, PartitionId) -> bool) {
        self.forget_moves(|catalog, partition| {
            let arrives_again = catalog.moves[&partition].producers.is_some();
            is_lost(catalog, partition) && !arrives_again
        });
    }

    pub(crate) fn forget_moves(&mut self, gone: impl Fn(&Self, PartitionId) -> bool) {
        let mut moves = (*self.moves).clone();
        moves.retain(|&partition, _| !gone(self, partition));
        self.moves = Arc::new(moves);
    }

    /// Tells the shards that moves, or hand-overs, are archived. A source does not freeze before that,
    /// so a bucket that is down stops no partition, and no epoch runs far ahead of the archive.
    pub(crate) fn reveal_moves(&mut self, version: CatalogVersion) {
        for moving in self.moves.clone().values() {
            self.rebrief(moving.from, version);
            if moving.producers.is_some() {
                self.rebrief(moving.to, version);
            }
        }
    }

    fn leaving(&self, partition: PartitionId, id: MoveId) -> Result<&Move, Rejection> {
        let leaving = self.moves.get(&partition).filter(|it| {
            it.name() == id && it.producers.is_none() && !matches!(it.opening, Opening::InDoubt(_))
        });
        leaving.ok_or(Rejection::NotLeaving(partition))
    }
}
