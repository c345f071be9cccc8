//! What lets a move's target take records before the hand-over, or the source's last seal, is archived.
//!
//! A revived catalog may have lost both. So it puts every such move *in doubt*, until a shard settles it:
//!
//! | who | finds in its log | then |
//! |---|---|---|
//! | the target, or its survivor | the partition, with all its producers | It gives the seals and the hand-over back. |
//! | the target | the revived catalog's assignment, without the partition | The move is cancelled. |
//! | the source | that assignment, and a stage that is not final | Likewise. |
//! | the target's survivor | nothing of it | A source that is final hands over again, past a hole. |
//!
//! Invariant (P1, P3): while a move is in doubt, a source that is final stays so, and is not revived.
//! `weir_models::moving` shows that each rule is needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use weir_index::Seal;
use weir_types::{CatalogVersion, LogIndex, PartitionId, ShardId, format};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Arrival, Catalog, Command, Move, MoveId, Opening, Outcome, Rejection};

/// Of one source's seals, in a target's assignment. A source that has more waits for the archive.
const MOST_CARRIED_BYTES: usize = 256 << 10;

/// The hand-overs to a shard that are not archived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnarchivedArrivals {
    pub partitions: BTreeMap<PartitionId, UnarchivedArrival>,
    /// The commands that sealed those partitions' last records, as far as they are not archived either.
    pub seals: Vec<Bytes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnarchivedArrival {
    /// An assignment leaves these to its move roles.
    pub producers: Bytes,
    /// How many of its records the unarchived seals have.
    pub records: u64,
}

/// What a shard's log has of the unarchived hand-overs after which it may have taken records.
#[derive(Clone, Debug, Default)]
pub struct LoggedArrivals {
    pub arrivals: BTreeMap<PartitionId, Arrival>,
    pub seals: Vec<Bytes>,
}

impl Catalog {
    /// The next command that gives back a hand-over which `shard` has logged, and this catalog lost.
    pub fn lost_hand_over(&self, shard: ShardId, logged: &LoggedArrivals) -> Option<Command> {
        let (&partition, arrival) = logged.arrivals.iter().find(|&(&partition, arrival)| {
            let moves = self.placement_epoch(partition).map(|it| it.moves);
            self.may_have_arrived(partition, shard) && moves < Some(arrival.placement_epoch.moves)
        })?;
        let moving = &self.moves[&partition];
        let is_next = |seal: &Seal| {
            (seal.range.shard, seal.range.from) == (moving.from, self.recorded_end(moving.from))
                && self.sealed_end_past_holes(partition) < arrival.placement_epoch.from
        };
        Some(match logged.seals.iter().filter_map(seal_in).find(is_next) {
            Some(seal) => Command::Seal(seal),
            None => {
                Command::SettleMove { partition, id: moving.name(), arrival: Some(arrival.clone()) }
            }
        })
    }

    /// Whether that shard has yet to say if it took the partition from a catalog that is lost.
    pub fn may_have_arrived(&self, partition: PartitionId, shard: ShardId) -> bool {
        let moving = self.moves.get(&partition);
        moving.is_some_and(|it| it.to == shard && matches!(it.opening, Opening::InDoubt(_)))
    }

    /// No shard is both a source and a target of moves that may fall into doubt. Its revival would wait for
    /// its target to give back its seal, which would wait for that revival to settle the other move.
    ///
    /// A move that is handed over does not count, since that is archived before this one's source is told.
    pub(crate) fn opening_between(&self, from: ShardId, to: ShardId) -> Opening {
        let is_chained = self.moves.values().any(|it| {
            let may_be_doubted = it.is_leaving(it.from) && it.opening != Opening::OnceArchived;
            may_be_doubted && (it.to == from || it.from == to)
        });
        match is_chained {
            false => Opening::AtOnce,
            true if self.cluster_version.queues_chained_moves() => Opening::Queued,
            true => Opening::OnceArchived,
        }
    }

    /// For the catalog's revival, which cancels the moves whose targets cannot have opened.
    pub(crate) fn doubt_moves(&mut self, version: CatalogVersion) {
        Arc::make_mut(&mut self.moves).retain(|_, moving| {
            match moving.opening {
                _ if moving.producers.is_some() => {}
                Opening::OnceArchived | Opening::Queued => return false,
                Opening::AtOnce | Opening::InDoubt(_) => moving.opening = Opening::InDoubt(version),
                Opening::PastAHole(_) => ask_the_source(moving, version),
            }
            true
        });
    }

    /// The shards that must say whether they took a partition from this one, before it can be revived.
    pub fn awaited_targets(&self, source: ShardId) -> impl Iterator<Item = ShardId> {
        let in_doubt = self.moves.values().filter(|it| matches!(it.opening, Opening::InDoubt(_)));
        in_doubt.filter(move |it| it.from == source).map(|it| it.to)
    }

    pub(crate) fn check_no_target_is_awaited(&self, source: ShardId) -> Result<(), Rejection> {
        self.awaited_targets(source).next().map_or(Ok(()), |it| Err(Rejection::AwaitsTarget(it)))
    }

    /// For a shard's revival. Its survivor has given back what it had, but the lost log may have had more.
    pub(crate) fn give_up_on_target(&mut self, shard: ShardId, version: CatalogVersion) {
        for (&partition, moving) in self.moves.clone().iter() {
            if self.may_have_arrived(partition, shard) {
                let moves = Arc::make_mut(&mut self.moves);
                moves.entry(partition).and_modify(|it| ask_the_source(it, version));
                self.rebrief(moving.from, version);
            }
        }
    }

    pub(crate) fn settle_move(
        &mut self,
        partition: PartitionId,
        id: MoveId,
        arrival: Option<Arrival>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let moving = self.moves.get(&partition).filter(|it| it.doubted_since() == Some(id.0));
        let Some(&Move { from, to, .. }) = moving else { return Ok(Accepted::Unchanged) };
        let Some(Arrival { placement_epoch, producers }) = arrival else {
            Arc::make_mut(&mut self.moves).remove(&partition);
            self.rebrief(from, version);
            return Ok(Accepted::DONE);
        };
        if !self.may_have_arrived(partition, to)
            || placement_epoch.from != self.sealed_end_past_holes(partition)
        {
            return Err(Rejection::NotLeaving(partition));
        }
        self.transfer(partition, placement_epoch, producers, Opening::AtOnce, version);
        Ok(Accepted::Changed(Outcome::Done, Reveals::Moves))
    }

    pub(crate) fn tell_source_of_seal(&mut self, shard: ShardId, version: CatalogVersion) {
        if self.hands_over_at_once(shard) {
            self.rebrief(shard, version);
        }
    }

    /// Whether partitions are leaving the shard, and none of them need wait for the archive.
    fn hands_over_at_once(&self, shard: ShardId) -> bool {
        let leaving = || self.moves.values().filter(|it| it.is_leaving(shard));
        leaving().next().is_some() && leaving().all(|it| it.opening == Opening::AtOnce)
    }

    /// How far the shard's log is recorded, by seals that its targets would carry.
    pub(crate) fn recorded_for_moves(&self, shard: ShardId) -> LogIndex {
        if !self.hands_over_at_once(shard) {
            return LogIndex(0);
        }
        let mut bytes = 0;
        let carried = self.unarchived_seals_of(shard).take_while(|(_, command)| {
            bytes += command.len();
            bytes <= MOST_CARRIED_BYTES
        });
        carried.last().map_or(LogIndex(0), |(through, _)| through)
    }

    pub(crate) fn unarchived_arrivals(&self, shard: ShardId) -> UnarchivedArrivals {
        let mut all = UnarchivedArrivals::default();
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (&partition, moving) in self.moves.iter() {
            if self.opens_at_once(partition, shard)
                && self.unarchived_hand_over(partition).is_some()
            {
                all.partitions.insert(partition, UnarchivedArrival::default());
                by_source.entry(moving.from).or_default().push(partition);
            }
        }
        for (source, partitions) in by_source {
            let mut needed = all.seals.len();
            for (_, command) in self.unarchived_seals_of(source) {
                let Some(seal) = seal_in(command) else { break };
                all.seals.push(command.clone());
                for extent in partitions.iter().flat_map(|&it| seal.table.extents_of(it)) {
                    all.partitions.entry(extent.partition).or_default().records +=
                        extent.end.0 - extent.base.0;
                    needed = all.seals.len();
                }
            }
            all.seals.truncate(needed);
        }
        all
    }

    pub(crate) fn opens_at_once(&self, partition: PartitionId, shard: ShardId) -> bool {
        self.moves.get(&partition).is_some_and(|it| it.to == shard && it.opening == Opening::AtOnce)
    }

    fn unarchived_seals_of(&self, shard: ShardId) -> impl Iterator<Item = (LogIndex, &Bytes)> {
        self.backlog.entries().filter_map(move |it| match it.reveals {
            Reveals::Sealed(of, through) if of == shard => Some((through, &it.applied.command)),
            _ => None,
        })
    }
}

/// It may have taken records since it sent those chunks.
fn ask_the_source(moving: &mut Move, version: CatalogVersion) {
    (moving.opening, moving.chunks) = (Opening::PastAHole(version), Arc::default());
}

fn seal_in(command: &Bytes) -> Option<Seal> {
    match format::decode(command) {
        Ok(Command::Seal(seal)) => Some(seal),
        _ => None,
    }
}
