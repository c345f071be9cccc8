//! A batch's way into a shard's log: it waits in the proposal queue, and is then proposed or refused.
//!
//! Invariant (I2): a batch that is refused while it is still in the proposal queue was never
//! proposed.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_machine::Refusal;
use weir_machine::duties::{Duty, Hindrance};
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::metrics::totals::Proposed;
use weir_shard::{EntryFormat, Framing, Packed};
use weir_types::timing::clients;
use weir_types::{Batch, Flow, Moment, PartitionId, Ticket, assert_ascending, timing};

use super::ShardReplica;
use super::in_flight::OwnEntry;
use crate::leader::sealing::lost_entry;
use crate::turn::Turn;

/// Some clients retry only three times, 100 ms apart, so an instant refusal would exhaust them.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(3);
/// Shorter, because this broker may be the one that is cut off, and the client should look around.
pub(super) const WAIT_FOR_A_LEADER: Duration = Duration::from_millis(700);
assert_ascending!(
    clients::FEWEST_RETRIES_LAST,
    WAIT_FOR_A_LEADER,
    WAIT_FOR_ROOM,
    clients::REQUEST_TIMEOUT
);
assert_ascending!(timing::ELECTION_MAX, WAIT_FOR_A_LEADER);
/// How long a deposed leader watches the log for the fate of what it had proposed.
const WAIT_FOR_FATE: Duration = Duration::from_millis(200);
/// Beyond either of these the bucket is behind, and compression makes the log last longer.
const USUAL_UNSEALED_RANGES: usize = 3;
const USUAL_FULLNESS: f64 = 0.25;
/// An entry this large takes its leader over 0.1 ms to compress. A smaller one is better compressed whole.
const FRAMED_FROM: u64 = 48 << 10;
const FRAMED_FOR: Duration = Duration::from_millis(20);
/// A log that has kept a batch waiting for so long, and committed none, takes no writes.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// A sweep of the producers' table then takes a tenth of the thread at most.
const SWEEP_EVERY: Duration = Duration::from_millis(2);

impl ShardReplica {
    /// Gives the reply slot back if the batch is refused at once.
    #[inline]
    pub fn produce(
        &mut self,
        now: Moment,
        to: PartitionId,
        mut batch: Batch,
        slot: ReplySlot,
        framing: Framing,
    ) -> Result<(), (ReplySlot, Refusal)> {
        self.proposal_queue.release(to, &batch, &self.shard);
        if self.leader.is_some() && self.proposal_queue.turns_away(now, to, &batch) {
            return Err((slot, Refusal::LogFull));
        }
        if self.leader.is_some() && self.proposal_queue.is_uncontended(&batch) {
            batch.set_flow(Flow::LIGHT);
        }
        let pushed = self.proposal_queue.push_framed(now, to, batch, slot, framing);
        pushed.map_err(|slot| (slot, Refusal::QueueFull))
    }

    /// Nobody hears the refusals, but each request needs its reply.
    pub fn withdraw(&mut self, turn: &mut Turn, requests: &BTreeSet<Ticket>) {
        let is_abandoned = |slot: &ReplySlot| requests.contains(&slot.request());
        turn.out.refuse(self.proposal_queue.withdraw(turn.now, is_abandoned), Refusal::QueueFull);
        self.standing_in.withdraw(turn, requests);
        for write in self.leader.iter_mut().flat_map(|it| it.transactions.withdraw(is_abandoned)) {
            write.refuse(turn.out, Err(Refusal::QueueFull));
        }
    }

    /// Whether the routers should compress its records, as `weir_shard::Framer` does.
    pub fn wants_frames(&self, now: Moment) -> bool {
        now < self.wants_frames_until && self.shard.is_at_version_7()
    }

    pub(super) fn note_packed(&mut self, now: Moment, plain_bytes: u64, packed_bytes: usize) {
        if plain_bytes >= FRAMED_FROM && (packed_bytes as u64) < plain_bytes {
            self.wants_frames_until = now + FRAMED_FOR;
        }
    }

    /// See [`ShardEvent::Tick`](weir_machine::ShardEvent::Tick).
    pub fn tick(&mut self, now: Moment, pace: Duration) {
        self.pace.tick(now, pace, &mut self.next_entry_at);
    }

    /// A follower does so too. Leads move when sealing is behind, and the next leader needs the rate at once.
    pub(super) fn measure_sealing(&mut self, now: Moment) {
        let (fullness, quota) = (self.raft.fullness(), self.raft.smallest_quota());
        self.proposal_queue.note_fullness(now, fullness, quota);
    }

    pub(super) fn propose_batches(&mut self, turn: &mut Turn) {
        // These were queued before this replica had applied that far.
        if self.shard.may_have_renamed_since(turn.catalog.version()) {
            turn.out
                .refuse(self.proposal_queue.expire(turn.now, Duration::ZERO), Refusal::NotLeader);
        }
        while self.may_propose(turn.now) && self.takes_records(turn) {
            let format = EntryFormat { may_compress: self.should_compress(turn) };
            let Some(leader) = &mut self.leader else { return };
            let (fullness, quota) = (self.raft.fullness(), self.raft.smallest_quota());
            // It would hold up every batch behind it, and its producer would send it for ever.
            if let Some(slot) =
                self.proposal_queue.drop_too_large(self.raft.smallest_wanted_quota())
            {
                turn.out.answer(slot, Err(Refusal::TooLarge));
                continue;
            }
            // This one will fit once the disks have their space back.
            if let Some(slot) = self.proposal_queue.refuse_too_large(turn.now, quota) {
                turn.out.answer(slot, Err(Refusal::LogFull));
                continue;
            }
            let promised = self.in_flight.new_rows();
            let mut admission = leader.producers.admission(turn, &self.shard, &self.raft, promised);
            let disk_room = |at_least| self.raft.room_to_propose(at_least);
            let Some(packed) = self.proposal_queue.pack(
                turn.now,
                fullness,
                quota,
                format,
                admission.as_mut(),
                disk_room,
            ) else {
                let hopeless =
                    self.proposal_queue.refuse_pipelined(turn.now, fullness, quota, WAIT_FOR_ROOM);
                turn.out.refuse(hopeless, Refusal::LogFull);
                break;
            };
            let new_rows = admission.map_or(0, |it| it.promised - promised);
            self.propose_packed(turn, packed, new_rows);
        }
        // Those for whom no entry came in time get a round of heartbeats.
        if let Some(leader) = &mut self.leader
            && leader.read_index.ask_at() <= turn.now
        {
            leader.read_index.ask(&mut self.raft);
        }
    }

    /// `new_rows` is how many the entry may add to the producers' table.
    fn propose_packed(&mut self, turn: &mut Turn, packed: Packed<ReplySlot>, new_rows: usize) {
        let Packed {
            data,
            plain_bytes: bytes,
            records,
            slots,
            behind_refusals,
            over_share,
            since,
            strains_since,
        } = packed;
        turn.out.refuse(behind_refusals, self.why_batches_wait(turn.now));
        turn.out.refuse(over_share, Refusal::TooManyProducers);
        if slots.is_empty() {
            return;
        }
        // The commit of this entry will confirm the leader to the readers who are waiting.
        self.leader.iter_mut().for_each(|it| it.read_index.ask(&mut self.raft));
        // If everything was sealed until now, the other brokers must hear that it is not.
        self.has_news |= self.unsealed_bytes() == 0;
        // A producer that waits for each acknowledgement has nobody to share an entry with.
        let is_shared = slots.len() > 1;
        let paced = self.pace.next_entry_at(turn.now, turn.config.entry_pace);
        self.next_entry_at = if is_shared { paced } else { turn.now };

        self.note_packed(turn.now, bytes, data.len());
        let proposed = Proposed { since, at: turn.now };
        match self.raft.propose(data) {
            Ok(position) => {
                self.leader.iter_mut().for_each(|it| it.producers.proposed(turn.now));
                self.in_flight.push(OwnEntry {
                    position,
                    bytes,
                    records,
                    slots,
                    new_rows,
                    proposed,
                    strains_since,
                });
            }
            Err(_) => turn.out.refuse(slots, Refusal::NotLeader),
        }
    }

    /// Time counts against a producer's retry only while this leader could take that retry.
    pub(super) fn keep_producers(&mut self, turn: &Turn) {
        // Whoever does not lead answers them as it does the rest of its queue.
        let due = if self.leader.is_some() { turn.now } else { Moment::NEVER };
        self.proposal_queue.ask_for_rows_again(turn.now, due);
        let is_open = self.takes_records(turn);
        let waits_since = self.in_flight.proposed_at().or(self.proposal_queue.waits_since());
        let is_stuck = waits_since.is_some_and(|since| turn.now - since > STUCK_AFTER);
        if let Some(leader) = &mut self.leader {
            leader.producers.poll(turn, self.id, is_open && !is_stuck, &self.shard, &mut self.raft);
        }
        if turn.now >= self.sweep_at && self.shard.has_rows_to_sweep() {
            self.sweep_at = turn.now + SWEEP_EVERY;
            self.shard.sweep_rows();
        }
    }

    /// When the pace next lets the queue's batches go. If it already does, they wait for something
    /// else, and that will come as an event.
    pub(super) fn next_entry_wake(&self, now: Moment) -> Moment {
        let at = self.next_entry_at.max(self.proposal_queue.slowed_until());
        if self.proposal_queue.is_empty() || at <= now { Moment::NEVER } else { at }
    }

    pub fn has_enough_voters(&self, turn: &Turn) -> bool {
        weir_machine::voters::are_enough_for_writes(&self.raft, turn.catalog)
    }

    fn should_compress(&mut self, turn: &Turn) -> bool {
        turn.config.compresses_log.unwrap_or_else(|| {
            // Clouds charge for each byte between zones, and far more than it costs to compress it.
            let own_rack = turn.view.rack(turn.config.me);
            let spans_racks =
                self.raft.membership().voters.iter().any(|&it| turn.view.rack(it) != own_rack);
            let has_backlog = self.shard.unsealed().len() > USUAL_UNSEALED_RANGES
                || self.raft.fullness() > USUAL_FULLNESS;
            let waited = self.in_flight.proposed_at().map_or(Duration::ZERO, |at| turn.now - at);
            spans_racks || has_backlog || self.in_flight.compression.is_needed(turn.now, waited)
        })
    }

    fn may_propose(&self, now: Moment) -> bool {
        !self.proposal_queue.is_empty()
            && (now >= self.next_entry_at || self.proposal_queue.fills_an_entry(now))
            && self.in_flight.has_room()
    }

    /// At a leader that takes records. If the log has had room, they come faster than they commit.
    fn why_batches_wait(&self, now: Moment) -> Refusal {
        match self.proposal_queue.has_lacked_room(now, WAIT_FOR_ROOM) {
            true => Refusal::LogFull,
            false => Refusal::QueueFull,
        }
    }

    fn takes_records(&self, turn: &Turn) -> bool {
        self.shard.is_writable() && self.is_fit_for_writes(turn)
    }

    pub(super) fn is_fit_for_writes(&self, turn: &Turn) -> bool {
        !self.would_lose_writes(turn) && self.has_enough_voters(turn) && self.raft.takes_proposals()
    }

    /// This broker has evidence that nothing which is now written here could be sealed.
    pub fn would_lose_writes(&self, turn: &Turn) -> bool {
        turn.view.own.fitness.may(Duty::Append).is_err() || !self.can_keep_writes()
    }

    fn can_keep_writes(&self) -> bool {
        !self.has_diverged && lost_entry(&self.shard, &self.raft).is_none()
    }

    pub(super) fn refuse_the_overdue(&mut self, turn: &mut Turn) {
        if self.leader.is_none() && turn.now - self.stepped_down_at >= WAIT_FOR_FATE {
            self.in_flight.lose_track(turn);
        }
        if self.proposal_queue.is_empty() {
            return;
        }
        let has_successor = turn.view.leader_of(self.log()).is_some_and(|leader| {
            leader.broker != turn.config.me && leader.term >= self.raft.term()
        });
        let is_proxied = self.standing_in.has_queued() && self.may_stand_in(turn);
        let may_append = turn.view.own.fitness.may(Duty::Append);
        let (patience, refusal) = match &self.leader {
            Some(_) if may_append == Err(Hindrance::BucketMistaken) => {
                (WAIT_FOR_A_LEADER, Refusal::NotLeader)
            }
            Some(_) if may_append == Err(Hindrance::ClusterRestored) => {
                (WAIT_FOR_ROOM, Refusal::ReadOnly)
            }
            Some(_) if may_append.is_err() => (WAIT_FOR_A_LEADER, Refusal::NoMajority),
            Some(_) if !self.can_keep_writes() => (WAIT_FOR_ROOM, Refusal::NoMajority),
            Some(_) if !self.has_enough_voters(turn) => (WAIT_FOR_ROOM, Refusal::TooFewVoters),
            Some(_) if self.shard.is_writable() => (WAIT_FOR_ROOM, self.why_batches_wait(turn.now)),
            Some(_) => (WAIT_FOR_ROOM, Refusal::ReadOnly),
            None if is_proxied && self.standing_in.proxy.is_open() => {
                (WAIT_FOR_ROOM, Refusal::QueueFull)
            }
            None if has_successor && !is_proxied => (Duration::ZERO, Refusal::NotLeader),
            None => (WAIT_FOR_A_LEADER, Refusal::NoMajority),
        };
        turn.out.refuse(self.proposal_queue.expire(turn.now, patience), refusal);
    }
}
