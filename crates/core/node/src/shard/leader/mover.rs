//! A shard leader's part in moving partitions: it sees them off, and tells the catalog of arrivals.
//!
//! A partition is frozen for as long as one range takes to seal. To keep that range small, all
//! before it is sealed first. The mover keeps nothing that matters: the shard's log and the catalog
//! say how far each move has come, so a new leader carries on from there.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{Catalog, Command as CatalogCommand, HandOver, Move, MoveId};
use weir_raft::Replica;
use weir_shard::{MoveStage, Room, Shard, ShardCommand};
use weir_types::{LogIndex, Moment, PartitionId, ShardId, Term};

use super::eviction;
use crate::interface::outbox::ReplySlot;
use crate::interface::shard_event::Purpose;
use crate::shard::reads::Reads;
use crate::shard::turn::Turn;
use crate::{Refusal, quotas};

/// If sealing takes longer than this, the producers get their partition back for a while.
const LONGEST_FREEZE: Duration = Duration::from_secs(2);
const FREEZE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A refusal waits for the move to end, so that it can name the new leader, and so that a client
/// with few retries does not spend them all on one pause.
const HOLD_REFUSALS_FOR: Duration = Duration::from_millis(700);
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The catalog's log may have no room for a hand-over, and the partition is down while it waits.
const CANCEL_HAND_OVER_AFTER: Duration = Duration::from_secs(10);
/// A hand-over is one command, which must fit in the 8 MiB that may wait for the archive.
const MOST_PRODUCERS: u64 = 45_000;
/// Of all the moves together, since the catalog keeps them until they have arrived.
const MOST_PRODUCERS_ON_THEIR_WAY: u64 = 1 << 19;

pub(crate) struct Mover {
    here: ShardId,
    term: Term,
    stage: Stage,
    /// When the catalog may be told of each partition again.
    tell_at: BTreeMap<PartitionId, Moment>,
    /// When each move whose hand-over has been proposed is given up.
    cancel_at: BTreeMap<(PartitionId, MoveId), Moment>,
    /// The partitions that have arrived, each with the index from which any cut's checkpoint has its producers.
    arrivals: BTreeMap<(PartitionId, MoveId), LogIndex>,
    held: Vec<HeldRefusal>,
}

struct HeldRefusal {
    until: Moment,
    partition: PartitionId,
    slot: ReplySlot,
}

#[derive(Clone, Copy)]
enum Stage {
    /// No move is begun before `until`.
    Idle { until: Moment },
    /// All up to `cut` is being sealed, while the partitions still take records.
    Clearing { cut: LogIndex },
    /// That is done, which shows that the bucket works.
    Cleared,
    /// The partitions take no records, and their last range, up to `cut`, is being sealed.
    Frozen { cut: LogIndex, thaw_at: Moment },
}

impl Mover {
    pub fn new(now: Moment, here: ShardId, term: Term, shard: &Shard) -> Self {
        let frozen = shard.outgoing_moves().stages().find_map(|stage| match stage {
            MoveStage::Frozen(cut) => Some(Stage::Frozen { cut, thaw_at: now + LONGEST_FREEZE }),
            MoveStage::Open | MoveStage::Final => None,
        });
        let stage = frozen.unwrap_or(Stage::Idle { until: now });
        Self {
            here,
            term,
            stage,
            tell_at: BTreeMap::new(),
            cancel_at: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            held: Vec::new(),
        }
    }

    /// The batch was refused because its partition is leaving, or has left.
    pub fn hold(&mut self, now: Moment, partition: PartitionId, slot: ReplySlot) {
        self.held.push(HeldRefusal { until: now + HOLD_REFUSALS_FOR, partition, slot });
    }

    pub fn abdicate(self) -> impl Iterator<Item = ReplySlot> {
        self.held.into_iter().map(|held| held.slot)
    }

    pub fn sealed(&mut self, through: LogIndex) {
        if matches!(self.stage, Stage::Clearing { cut } if cut <= through) {
            self.stage = Stage::Cleared;
        }
    }

    pub fn poll(
        &mut self,
        turn: &mut Turn,
        shard: &Shard,
        replica: &mut Replica,
        reads: &mut Reads,
    ) {
        self.advance(turn, shard, replica);
        self.cut_after_arrivals(turn, shard, replica);
        self.tell_the_catalog(turn, shard, reads);
        self.send_held_refusals(turn, shard);
    }

    /// Those whose partition has left or thawed, or that have waited for long enough.
    fn send_held_refusals(&mut self, turn: &mut Turn, shard: &Shard) {
        let (now, catalog) = (turn.now, turn.catalog);
        let is_over = |held: &mut HeldRefusal| {
            let is_here = catalog.shard_of(held.partition) == Some(self.here);
            now >= held.until || !is_here || shard.takes_records_of(held.partition)
        };
        let slots = self.held.extract_if(.., is_over).map(|held| held.slot);
        turn.out.refuse(slots, Refusal::NotLeader);
    }

    fn advance(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        let now = turn.now;
        // A log that is filling has a slow bucket, and no room for cuts that it does not need.
        let may_go = shard.outgoing_moves().stages().any(|stage| stage == MoveStage::Open)
            && replica.fullness() < Room::SLOW_FROM;
        let is_any_frozen =
            shard.outgoing_moves().stages().any(|it| matches!(it, MoveStage::Frozen(_)));
        let mut propose =
            |command: ShardCommand| Some(replica.propose(command.encode()).ok()?.index);
        let next = match self.stage {
            Stage::Idle { until } if may_go && now >= until => {
                propose(ShardCommand::Cut { age: Duration::ZERO })
                    .map(|cut| Stage::Clearing { cut })
            }
            Stage::Cleared if may_go => {
                propose(ShardCommand::Freeze { most_producers: most_producers(turn) })
                    .map(|cut| Stage::Frozen { cut, thaw_at: now + LONGEST_FREEZE })
            }
            Stage::Cleared => Some(Stage::Idle { until: now }),
            // Only an assignment ends a freeze, and it may come well after the range was dropped.
            Stage::Frozen { cut, .. } if shard.last_cut() >= cut && !is_any_frozen => {
                Some(Stage::Idle { until: now })
            }
            Stage::Frozen { thaw_at, .. } if now >= thaw_at => {
                propose(ShardCommand::Thaw).map(|_| Stage::Idle { until: now + FREEZE_AGAIN_AFTER })
            }
            Stage::Idle { .. } | Stage::Clearing { .. } | Stage::Frozen { .. } => None,
        };
        self.stage = next.unwrap_or(self.stage);
    }

    /// The catalog forgets a partition's producers when it hears of the arrival. By then they must be in
    /// a sealed checkpoint, or a disaster would turn their retries into duplicates (P3).
    fn cut_after_arrivals(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        let catalog = turn.catalog;
        self.arrivals.retain(|(partition, id), _| {
            catalog.moves().get(partition).is_some_and(|it| it.id == *id)
        });
        let arrived = catalog.moves().iter().filter(|&(&partition, it)| {
            it.to == self.here
                && it.producers.is_some()
                && shard.placement_epoch(partition) == catalog.placement_epoch(partition)
        });
        let arrived = arrived.map(|(&partition, it)| (partition, it.id));
        let new = Vec::from_iter(arrived.filter(|it| !self.arrivals.contains_key(it)));
        if new.is_empty() {
            return;
        }
        // A log that is filling has no room for cuts that it does not need, so this one waits. But with
        // no range before it, nothing else would drop the producers' entry, which may be what fills it.
        let may_cut = replica.fullness() < Room::SLOW_FROM || shard.unsealed().is_empty();
        let cut = ShardCommand::Cut { age: Duration::ZERO };
        if may_cut && replica.propose(cut.encode()).is_ok() {
            self.arrivals.extend(new.into_iter().map(|it| (it, shard.last_cut().next())));
        }
    }

    fn is_arrival_sealed(&self, shard: &Shard, arrival: (PartitionId, MoveId)) -> bool {
        self.arrivals.get(&arrival).is_some_and(|&cut| cut <= shard.sealed_through())
    }

    fn tell_the_catalog(&mut self, turn: &mut Turn, shard: &Shard, reads: &mut Reads) {
        let (now, catalog, here, term) = (turn.now, turn.catalog, self.here, self.term);
        self.tell_at.retain(|partition, at| now < *at && catalog.moves().contains_key(partition));
        self.cancel_at.retain(|(partition, id), _| {
            catalog.moves().get(partition).is_some_and(|it| it.id == *id)
        });
        for (&partition, &Move { id, from, to, ref producers, .. }) in catalog.moves() {
            let is_handed_over = producers.is_some();
            if from == here && is_handed_over {
                // Whoever waits here for its records should look for them elsewhere.
                reads.wake_watchers(partition);
                continue;
            }
            if (from != here && to != here) || self.tell_at.contains_key(&partition) {
                continue;
            }
            let outgoing = shard.outgoing_moves().get(partition).filter(|&(known, _)| known == id);
            let command = match outgoing {
                Some((_, MoveStage::Final)) => {
                    if let Some((end, producers)) = shard.to_hand_over(partition) {
                        self.hand_over(
                            turn,
                            shard,
                            to,
                            HandOver { partition, id, end, term, producers },
                        );
                    }
                    None
                }
                Some((_, MoveStage::Open))
                    if !shard.can_move(partition, None)
                        && !shard.can_move(partition, most_producers(turn)) =>
                {
                    tracing::warn!(%partition, "cannot move a partition with so many producers");
                    Some(CatalogCommand::CancelMove { partition, id })
                }
                None if is_handed_over
                    && shard.placement_epoch(partition) == catalog.placement_epoch(partition)
                    && self.is_arrival_sealed(shard, (partition, id)) =>
                {
                    Some(CatalogCommand::Arrived { partition, id })
                }
                Some(_) | None => None,
            };
            if let Some(command) = command {
                self.tell_at.insert(partition, now + TELL_AGAIN_AFTER);
                turn.out.propose(command, Purpose::Unwatched);
            }
        }
    }

    /// Or cancels the move. The catalog takes whichever comes first, and rejects the other.
    fn hand_over(&mut self, turn: &mut Turn, shard: &Shard, to: ShardId, hand_over: HandOver) {
        let (now, partition, id) = (turn.now, hand_over.partition, hand_over.id);
        let bytes = hand_over.producers.len() as u64;
        // As many as any move may carry are tried, however many move at once.
        let in_catalog =
            room_in_the_catalog(turn.catalog).filter(|_| !shard.can_move(partition, None));
        let fits = room_to_arrive(turn, to).into_iter().chain(in_catalog).all(|room| bytes <= room);
        let cancel_at =
            *self.cancel_at.entry((partition, id)).or_insert(now + CANCEL_HAND_OVER_AFTER);
        self.tell_at.insert(partition, now + TELL_AGAIN_AFTER);
        // It goes first even when it is overdue, so a catalog that was merely away still takes it.
        if fits {
            turn.out.propose(CatalogCommand::HandOver(hand_over), Purpose::Unwatched);
        }
        if !fits || now >= cancel_at {
            let why = if fits { "the catalog has not taken them" } else { "a log is too small" };
            tracing::warn!(%partition, bytes, "cannot move a partition with its producers: {why}");
            turn.out.propose(CatalogCommand::CancelMove { partition, id }, Purpose::Unwatched);
        }
    }
}

/// For one partition's producers. All that arrive are in one entry of the target's log, and by then
/// no move can be cancelled.
fn room_to_arrive(turn: &Turn, to: ShardId) -> Option<u64> {
    let arriving = turn.catalog.moves().values().filter(|it| it.to == to).count();
    Some(turn.view.shard(to)?.quota? / 2 / arriving.max(1) as u64)
}

/// Likewise in the catalog, whose log and checkpoint both hold them.
fn room_in_the_catalog(catalog: &Catalog) -> Option<u64> {
    let capacities = catalog.brokers().values().map(|it| it.log_capacity).filter(|&it| it > 0);
    Some(capacities.map(quotas::for_catalog).min()? / 4 / catalog.moves().len().max(1) as u64)
}

/// How many producers each moving partition may take along: between them, all that a shard remembers.
/// Whether their bytes fit is known only once they are frozen.
fn most_producers(turn: &Turn) -> Option<u32> {
    let quota = quotas::for_shard_by_broker(turn.catalog).into_values().min()?;
    let together = eviction::producers_within(quota).min(MOST_PRODUCERS_ON_THEIR_WAY);
    let share = together / turn.catalog.moves().len().max(1) as u64;
    Some(share.min(MOST_PRODUCERS) as u32)
}
