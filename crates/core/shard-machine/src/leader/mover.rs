//! A shard leader's part in moving partitions: it sees them off, and tells the catalog of arrivals.
//!
//! A partition is frozen for as long as one range takes to upload. To keep that range small, all
//! before it is sealed first. The mover keeps nothing that matters: the shard's log and the catalog
//! say how far each move has come, so a new leader carries on from there.
//!
//! The target's log keeps the hand-over and the source's last seal until they are archived, in case the catalog is
//! lost. A source's revival may then wait for its target's, and such waits must not form a chain. So a move is
//! *queued* while another has yet to bring a partition to its source, or to take one from its target. At cluster
//! version 6 it waits for the archive instead. So does one with several chunks of producers, because the target
//! could give back only the last.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{Command as CatalogCommand, HandOver, Move, MoveId, Opening};
use weir_log::footprint;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::{Refusal, moves, quotas};
use weir_raft::Replica;
use weir_shard::{Departure, MoveStage, Room, Shard, ShardCommand};
use weir_types::timing::{ELECTION_MAX, clients};
use weir_types::{LogIndex, Moment, PartitionId, ShardId, Term, assert_ascending};

use crate::reads::Reads;
use crate::turn::Turn;

/// If that upload takes longer than this, the producers get their partition back for a while.
const LONGEST_FREEZE: Duration = Duration::from_secs(2);
/// After so many freezes in a row were too short, the bucket is taken to be unable to answer a PUT in that time.
const SHORT_FREEZES: u32 = 2;
/// No partition would ever move over such a bucket, unless the freezes after those could last this long.
const LONGEST_LAST_RESORT: Duration = Duration::from_secs(5);
/// Of the bucket, in a row, for a freeze that waits for the archive.
const ANSWERS_UNTIL_ARCHIVED: u32 = 4;
const FREEZE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A refusal waits for the move to end, so that it can name the new leader, and so that a client
/// with few retries does not spend them all on one pause.
const HOLD_REFUSALS_FOR: Duration = Duration::from_millis(700);
assert_ascending!(clients::FEWEST_RETRIES_LAST, HOLD_REFUSALS_FOR, clients::REQUEST_TIMEOUT);
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The catalog's log may have no room for a hand-over, and the partition is down while it waits.
const CANCEL_HAND_OVER_AFTER: Duration = Duration::from_secs(10);
/// A move is cancelled once its target has taken no writes for so long, since it holds up all others from here.
const WAIT_FOR_A_TARGET: Duration = Duration::from_secs(5);
/// Likewise, while the partition takes no records. That is time for an election.
const PAUSE_FOR_A_TARGET: Duration = Duration::from_secs(1);
assert_ascending!(ELECTION_MAX, PAUSE_FOR_A_TARGET, LONGEST_FREEZE, WAIT_FOR_A_TARGET);
/// Of chunks, in one command for the catalog or one entry. So many take a few milliseconds.
const MOST_CHUNK_BYTES: u64 = 256 << 10;
/// The catalog rejects chunks while much waits for its archive.
const CARRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Mover {
    here: ShardId,
    term: Term,
    stage: Stage,
    /// How many freezes in a row were too short.
    thaws: u32,
    /// When the catalog may be told of each partition again, unless it has more than so many chunks by then.
    tell_at: BTreeMap<PartitionId, (Moment, usize)>,
    /// Likewise, when each move whose hand-over has begun is given up.
    cancel_at: BTreeMap<(PartitionId, MoveId), (Moment, usize)>,
    /// Since when each shard that a partition is to leave for has taken no writes.
    unfit_since: BTreeMap<ShardId, Moment>,
    /// For each arriving partition, how many chunks it awaited when this leader last proposed some.
    chunks_proposed: BTreeMap<PartitionId, u32>,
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
            thaws: 0,
            tell_at: BTreeMap::new(),
            cancel_at: BTreeMap::new(),
            unfit_since: BTreeMap::new(),
            chunks_proposed: BTreeMap::new(),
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

    /// Whether it has proposed chunks that are not yet applied.
    pub fn takes_chunks(&self) -> bool {
        !self.chunks_proposed.is_empty()
    }

    pub fn sealed(&mut self, through: LogIndex) {
        if let Stage::Clearing { cut } = self.stage
            && cut <= through
        {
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
        self.watch_targets(turn);
        self.advance(turn, shard, replica);
        self.take_chunks(turn, shard, replica);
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

    fn watch_targets(&mut self, turn: &Turn) {
        let is_leaving = |it: &&Move| it.is_leaving(self.here) && it.doubted_since().is_none();
        let targets = turn.catalog.moves().values().filter(is_leaving).map(|it| it.to);
        self.unfit_since = targets
            .filter(|&to| !turn.view.takes_writes(to))
            .map(|to| (to, self.unfit_since.get(&to).copied().unwrap_or(turn.now)))
            .collect();
    }

    fn gives_up_on(&self, now: Moment, target: ShardId, stage: MoveStage) -> bool {
        let wait = if stage == MoveStage::Open { WAIT_FOR_A_TARGET } else { PAUSE_FOR_A_TARGET };
        self.unfit_since.get(&target).is_some_and(|&since| now - since >= wait)
    }

    fn advance(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        let now = turn.now;
        // A log that is filling has a slow bucket, and no room for cuts that it does not need.
        let may_go = shard.outgoing_moves().stages().any(|stage| stage == MoveStage::Open)
            && replica.fullness() < Room::SLOW_FROM
            && self.unfit_since.is_empty();
        if shard.outgoing_moves().stages().next().is_none() {
            self.thaws = 0;
        }
        let is_any_frozen =
            shard.outgoing_moves().stages().any(|it| matches!(it, MoveStage::Frozen(_)));
        let mut propose =
            |command: ShardCommand| Some(replica.propose(command.encode()).ok()?.index);
        let next = match self.stage {
            Stage::Idle { until } if may_go && now >= until => {
                propose(ShardCommand::Cut { age: Duration::ZERO, first_at: None })
                    .map(|cut| Stage::Clearing { cut })
            }
            Stage::Cleared if may_go => {
                let is_slow = |it: &Move| {
                    it.from == self.here && !matches!(it.opening, Opening::AtOnce | Opening::Queued)
                };
                let most = match turn.catalog.moves().values().any(is_slow) {
                    _ if self.thaws < SHORT_FREEZES => LONGEST_FREEZE,
                    false => LONGEST_LAST_RESORT,
                    true => LONGEST_LAST_RESORT * ANSWERS_UNTIL_ARCHIVED,
                };
                let thaw_at = now + most;
                propose(ShardCommand::Freeze).map(|cut| Stage::Frozen { cut, thaw_at })
            }
            Stage::Cleared => Some(Stage::Idle { until: now }),
            // Only an assignment ends a freeze, and it may come well after the range was dropped.
            Stage::Frozen { cut, .. } if shard.last_cut() >= cut && !is_any_frozen => {
                self.thaws = 0;
                Some(Stage::Idle { until: now })
            }
            Stage::Frozen { thaw_at, .. } if now >= thaw_at => {
                self.thaws += 1;
                propose(ShardCommand::Thaw).map(|_| Stage::Idle { until: now + FREEZE_AGAIN_AFTER })
            }
            Stage::Idle { .. } | Stage::Clearing { .. } | Stage::Frozen { .. } => None,
        };
        self.stage = next.unwrap_or(self.stage);
    }

    /// Copies the producers of arriving partitions from the catalog into the log, as far as that has room.
    fn take_chunks(&mut self, turn: &Turn, shard: &Shard, replica: &mut Replica) {
        self.chunks_proposed.retain(|&id, awaited| shard.awaited_chunks(id) == Some(*awaited));
        // A catalog that lags may have yet to hear of them.
        if turn.catalog.version() < shard.adopted() {
            return;
        }
        for (partition, moves, awaited) in shard.arriving() {
            let is_current =
                turn.catalog.placement_epoch(partition).is_some_and(|it| it.moves == moves);
            if !is_current || self.chunks_proposed.contains_key(&partition) {
                continue;
            }
            // A restore drops the chunks that may name lost batches. The partition then goes on without.
            let moving = turn.catalog.moves().get(&partition).filter(|it| it.to == self.here);
            let left = moving
                .and_then(|it| it.chunks.get(it.chunks.len().checked_sub(awaited as usize)?..));
            let room = Room::Assignments.bytes_left(replica.fullness(), replica.smallest_quota());
            let on_disk = room.min(replica.room_to_propose(0).unwrap_or(0));
            let (most, mut bytes) = (MOST_CHUNK_BYTES.min(on_disk / 4), 0);
            let fits = |chunk: &&Bytes| {
                bytes += chunk.len() as u64;
                bytes <= most.max(chunk.len() as u64)
            };
            let chunks = left.unwrap_or_default().iter().take_while(fits).cloned().collect();
            let entry = ShardCommand::TakeChunks { partition, moves, awaited, chunks }.encode();
            if footprint(entry.len()) <= room && replica.propose(entry).is_ok() {
                self.chunks_proposed.insert(partition, awaited);
            }
        }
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
                && shard.awaited_chunks(partition) == Some(0)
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
        let cut = ShardCommand::Cut { age: Duration::ZERO, first_at: None };
        if may_cut && replica.propose(cut.encode()).is_ok() {
            self.arrivals.extend(new.into_iter().map(|it| (it, shard.last_cut().next())));
        }
    }

    fn is_arrival_sealed(&self, shard: &Shard, arrival: (PartitionId, MoveId)) -> bool {
        self.arrivals.get(&arrival).is_some_and(|&cut| cut <= shard.sealed_through())
    }

    fn tell_the_catalog(&mut self, turn: &mut Turn, shard: &Shard, reads: &mut Reads) {
        let (now, catalog, here) = (turn.now, turn.catalog, self.here);
        self.tell_at.retain(|partition, (at, chunks)| {
            now < *at && catalog.moves().get(partition).is_some_and(|it| it.chunks.len() == *chunks)
        });
        self.cancel_at.retain(|(partition, id), (_, chunks)| {
            catalog
                .moves()
                .get(partition)
                .is_some_and(|it| (it.id, it.chunks.len()) == (*id, *chunks))
        });
        for (&partition, moving @ &Move { id, from, to, ref producers, .. }) in catalog.moves() {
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
            let stage = outgoing.map(|(_, stage)| stage);
            let doubt = moving.doubted_since();
            let denial = CatalogCommand::SettleMove { partition, id: moving.name(), arrival: None };
            let command = match outgoing {
                // This may be a catalog that was given up, and that the target still hears.
                _ if catalog.is_revived_by(shard.adopted()) => None,
                _ if doubt > Some(shard.adopted()) => None,
                _ if doubt.is_some() && to == here => {
                    let is_asked = catalog.may_have_arrived(partition, here);
                    (is_asked && shard.bounds(partition).is_none()).then_some(denial)
                }
                _ if doubt.is_some() && stage != Some(MoveStage::Final) => Some(denial),
                _ if doubt.is_some() => {
                    if matches!(moving.opening, Opening::PastAHole(_)) {
                        self.hand_over(turn, shard, partition, moving);
                    }
                    None
                }
                Some((_, stage)) if self.gives_up_on(now, to, stage) => {
                    tracing::warn!(%partition, "cannot move a partition: shard {to} takes no writes");
                    Some(CatalogCommand::CancelMove { partition, id })
                }
                Some((_, MoveStage::Final)) if !self.unfit_since.contains_key(&to) => {
                    self.hand_over(turn, shard, partition, moving);
                    None
                }
                Some((_, MoveStage::Open)) => {
                    let why = obstacle(turn, shard, partition, to);
                    why.inspect(|why| tracing::warn!(%partition, "cannot move a partition: {why}"))
                        .map(|_| CatalogCommand::CancelMove { partition, id })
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
                self.tell_at.insert(partition, (now + TELL_AGAIN_AFTER, moving.chunks.len()));
                turn.out.propose(command, Purpose::Unwatched);
            }
        }
    }

    /// Sends the next of the partition's producers, or hands it over with the last, or cancels the move.
    /// Of the last two, the catalog takes whichever comes first and rejects the other.
    fn hand_over(&mut self, turn: &mut Turn, shard: &Shard, partition: PartitionId, moving: &Move) {
        // Its next shard would not know to hold trims back.
        if shard.transactions().readers.has_any_of(partition.topic) {
            return;
        }
        let (now, catalog, id, sent) = (turn.now, turn.catalog, moving.name(), moving.chunks.len());
        let in_catalog = moves::room_in_catalog(catalog);
        let most = MOST_CHUNK_BYTES
            .min(in_catalog / 4)
            .min(quotas::for_catalog(turn.config.log_capacity) / 16) as usize
            / catalog.moves().len();
        let Some((departure, bounds)) =
            shard.depart(partition, &moving.chunks, most).zip(shard.bounds(partition))
        else {
            return;
        };
        let (more, again_after, command) = match departure {
            Departure::Chunks(chunks) => {
                let after = sent as u32;
                (
                    size(&chunks),
                    CARRY_AGAIN_AFTER,
                    CatalogCommand::CarryProducers { partition, id, after, chunks },
                )
            }
            Departure::Last(producers) => {
                let hand_over =
                    HandOver { partition, id, end: bounds.end, term: self.term, producers };
                (
                    hand_over.producers.len() as u64,
                    TELL_AGAIN_AFTER,
                    CatalogCommand::HandOver(hand_over),
                )
            }
        };
        // The source cannot go on where the lost target may have, so this move is never cancelled.
        if moving.doubted_since().is_some() {
            self.tell_at.insert(partition, (now + again_after, sent));
            return turn.out.propose(command, Purpose::Unwatched);
        }
        let bytes = size(&moving.chunks) + more;
        let carried = catalog.moves().values().map(|it| size(&it.chunks)).sum::<u64>() + more;
        let fits = moves::check_logs(turn.view, bytes, carried, moving.to).is_ok();
        let (cancel_at, _) =
            *self.cancel_at.entry((partition, id)).or_insert((now + CANCEL_HAND_OVER_AFTER, sent));
        let again_after = if now < cancel_at { again_after } else { TELL_AGAIN_AFTER };
        self.tell_at.insert(partition, (now + again_after, sent));
        // It goes first even when it is overdue, so a catalog that was merely away still takes it.
        if fits {
            turn.out.propose(command, Purpose::Unwatched);
        }
        if !fits || now >= cancel_at {
            let why = if fits { "the catalog has not taken them" } else { "a log is too small" };
            tracing::warn!(%partition, bytes, "cannot move a partition with its producers: {why}");
            turn.out.propose(CatalogCommand::CancelMove { partition, id }, Purpose::Unwatched);
        }
    }
}

/// It is looked for while the partition still takes records, so that no pause is spent in vain.
fn obstacle(turn: &Turn, shard: &Shard, partition: PartitionId, to: ShardId) -> Option<String> {
    Some(moves::check(turn.view, shard.producer_count(partition)?, to).err()?.to_string())
}

fn size(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}
