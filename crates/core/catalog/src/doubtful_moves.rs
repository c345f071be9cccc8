//! The moves that a revived catalog finds unfinished. The lost one may have handed the partition over.
//!
//! ```text
//! InDoubt ── the target has opened it ──► Opened ── the target has sealed that ──► handed over
//!  either ── the target has not ────────────────────────────► Returning ── archived ──► cancelled
//!  either ── the target is revived ──► TargetLost ── the source's word ──┘
//! ```
//!
//! Invariant (P1, P3): the source keeps the partition, with its producers and its open transactions, until the
//! target has sealed them. It goes on only once the archive says that the target never will, and past a hole
//! if nobody can say that the target never did. `weir_models::moving` tries every order.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_index::Seal;
use weir_types::{CatalogVersion, Incarnation, PartitionId, ShardId};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Catalog, Command, MoveFinding, MoveId, Opening, Outcome, PlacementEpoch, Rejection};

impl Catalog {
    /// The shard that may have taken a partition from this one, and must answer or be revived before it.
    pub fn awaited_target(&self, source: ShardId) -> Option<ShardId> {
        let mut moves = self.moves.values();
        moves.find(|it| it.from == source && it.opening.awaits_the_target()).map(|it| it.to)
    }

    /// The hand-overs that the target has acted on, and this catalog lacks. `opened` gives the stay of each
    /// partition that its ledger takes records for, as of the assignment that it has `adopted`.
    pub fn lost_hand_overs(
        &self,
        target: ShardId,
        adopted: CatalogVersion,
        opened: impl Fn(PartitionId) -> Option<PlacementEpoch>,
    ) -> impl Iterator<Item = (PartitionId, MoveId, PlacementEpoch)> {
        self.moves.iter().filter_map(move |(&partition, it)| {
            if it.to != target || !it.opening.awaits_the_target() || adopted < it.id.0 {
                return None;
            }
            let (stay, before) = (opened(partition)?, self.placement_epoch(partition)?);
            (stay.moves > before.moves).then_some((partition, it.id, stay))
        })
    }

    /// The command that tells of one of those, unless this catalog has heard.
    pub fn news_of_hand_over(
        &self,
        (partition, id, stay): (PartitionId, MoveId, PlacementEpoch),
    ) -> Option<Command> {
        let finding = MoveFinding::Opened(stay);
        (self.moves.get(&partition)?.opening == Opening::InDoubt).then_some(Command::SettleMove {
            partition,
            id,
            finding,
        })
    }

    /// A source is revived after its target, so the moves that may fall into doubt must form no ring.
    pub(crate) fn opening_of_a_move(&self, from: ShardId, to: ShardId) -> Opening {
        let (mut reached, mut next) = (BTreeSet::new(), vec![to]);
        while let Some(shard) = next.pop() {
            if reached.insert(shard) {
                let onward = self.moves.values().filter(|it| {
                    it.from == shard
                        && it.producers.is_none()
                        && it.opening != Opening::OnceArchived
                });
                next.extend(onward.map(|it| it.to));
            }
        }
        match self.cluster_version.opens_moved_partitions_at_once() && !reached.contains(&from) {
            true => Opening::AtOnce,
            false => Opening::OnceArchived,
        }
    }

    /// At the catalog's revival.
    pub(crate) fn doubt_moves(&mut self) {
        Arc::make_mut(&mut self.moves).retain(|_, it| {
            if it.producers.is_none() && it.opening == Opening::AtOnce {
                (it.opening, it.chunks) = (Opening::InDoubt, Arc::default());
            }
            it.producers.is_some() || it.opening != Opening::OnceArchived
        });
    }

    /// What a shard has found stays true, so it does not matter how late it comes.
    pub(crate) fn settle_move(
        &mut self,
        partition: PartitionId,
        id: MoveId,
        finding: MoveFinding,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let (from, opening) = self.leaving(partition, id).map(|it| (it.from, it.opening))?;
        let before = self.placement_epoch(partition).ok_or(Rejection::NotLeaving(partition))?;
        let opening = match (opening, finding) {
            (Opening::InDoubt, MoveFinding::Opened(stay))
                if stay.from == self.sealed_end_past_holes(partition) =>
            {
                Opening::Opened(stay)
            }
            (Opening::InDoubt | Opening::Opened(_), MoveFinding::NeverOpened)
            | (Opening::TargetLost, MoveFinding::NeverReleased) => Opening::Returning(version),
            (Opening::TargetLost, MoveFinding::Released) => {
                // The lost log may have used the next offsets, and higher leader epochs.
                let stay = before.raised_by(Incarnation::TERMS);
                Arc::make_mut(&mut self.topics).transfer(partition, from, stay);
                self.make_holes(|it, _| it == partition, 1, version);
                self.end_epochs_at_holes(version);
                Opening::Returning(version)
            }
            _ => return Ok(Accepted::Unchanged),
        };
        Arc::make_mut(&mut self.moves).get_mut(&partition).expect("it is leaving").opening =
            opening;
        Ok(Accepted::Changed(Outcome::Done, Reveals::Moves))
    }

    /// A target's seal with records of a partition that it has opened completes that hand-over.
    pub(crate) fn hand_overs_sealed_by(
        &self,
        seal: &Seal,
    ) -> Result<Vec<(PartitionId, PlacementEpoch)>, Rejection> {
        let sealed = self.moves.iter().filter(|&(&partition, it)| {
            it.to == seal.range.shard
                && it.opening.awaits_the_target()
                && seal.extents().any(|extent| extent.partition == partition)
        });
        let stays = sealed.map(|(&partition, it)| match it.opening {
            Opening::Opened(stay) => Ok((partition, stay)),
            _ => Err(Rejection::AwaitsShards),
        });
        stays.collect()
    }

    /// The producers are in the target's sealed checkpoint, so the catalog carries none.
    pub(crate) fn recover_hand_overs(
        &mut self,
        stays: impl IntoIterator<Item = (PartitionId, PlacementEpoch)>,
        version: CatalogVersion,
    ) {
        for (partition, stay) in stays {
            self.give_to_the_target(partition, stay, Bytes::new(), version);
        }
    }

    /// At that shard's revival.
    pub(crate) fn lose_target(&mut self, target: ShardId) {
        for it in Arc::make_mut(&mut self.moves).values_mut() {
            if it.to == target && it.opening.awaits_the_target() {
                it.opening = Opening::TargetLost;
            }
        }
    }
}
