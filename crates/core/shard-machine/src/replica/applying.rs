//! A batch's way out of a shard's log: its committed entry is applied, and its producer answered.
//!
//! Invariant (P1, P5): a batch is acknowledged, and becomes visible, in the one step that applies
//! its committed entry.

use weir_log::{Entry, EntryKind};
use weir_machine::Refusal;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::output::Committed;
use weir_shard::{AppendOutcome, Applied, BatchRow, LazyRecords, Tail};
use weir_types::{PartitionId, Term};

use super::ShardReplica;
use crate::leader::ShardLeader;
use crate::turn::Turn;

impl ShardReplica {
    pub(super) fn apply_committed(&mut self, turn: &mut Turn) {
        let log = self.log();
        for entry in self.finish_restoring(turn) {
            self.apply(turn, &entry);
        }
        for committed in turn.out.poll_replica(turn.now, log, self.incarnation, &mut self.raft) {
            match (committed, &mut self.restoring) {
                (Committed::Apply(entry), None) => self.apply(turn, &entry),
                (Committed::Apply(entry), Some(restoring)) => restoring.entries.push(entry),
                (Committed::Restore(checkpoint), _) => self.begin_restoring(turn, checkpoint),
            }
        }
        if self.is_restoring() {
            return;
        }
        self.follow_the_logs_start();
        // A peer had truncated its log there, so the range is sealed, though no assignment says so
        // yet.
        if let Some(range) = self.raft.take_checkpoint_wanted().and_then(|to| self.shard.range(to))
        {
            self.truncate(range.to);
        }
        if self.leader.as_ref().is_some_and(|leader| self.raft.leading() != Some(leader.term)) {
            self.step_down(turn);
        }
    }

    fn apply(&mut self, turn: &mut Turn, entry: &Entry) {
        let (log, position) = (self.log(), entry.position);
        assert_eq!(position.index, self.applied.next(), "I1: entries are applied once, in order");
        self.applied = position.index;
        if self.leader.as_ref().is_some_and(|leader| leader.term != position.term) {
            self.step_down(turn);
        }
        let unreadable = |error| -> ! { panic!("entry {} of {log} is {error}", position.index) };
        let keeps_recent = self.leader.as_ref().is_none_or(|it| it.has_readers_in_its_rack);
        let gauge = self.leader.as_mut().map(|leader| &mut leader.gauge);
        let own = self.in_flight.committed(turn, position, gauge);
        let (slots, records) = own.map(|own| (own.slots, own.records)).unzip();
        let mut slots = slots.unwrap_or_default().into_iter();
        let records = records.or_else(|| self.follower.as_mut()?.inflating.take(position));
        let mut records = LazyRecords::new(entry, records);
        let is_own = slots.len() > 0;

        let topics = self.shard.topics().len();
        let was_sealed = self.leader.is_some() && !is_own && self.unsealed_bytes() == 0;
        let applied = self.shard.follow_in_groups(entry, &mut |rows, outcomes| {
            let judged = || rows.iter().zip(outcomes.iter().copied());
            // The tail's memory arrives while the producers are answered.
            self.leader.iter().for_each(|leader| leader.tail.warm_up(rows));
            self.follower.iter().for_each(|follower| follower.tail.warm_up(rows));
            if keeps_recent {
                self.recent.note(outcomes);
            }
            for (row, outcome) in judged().filter(|_| is_own) {
                let slot = slots.next().expect("an entry has one reply slot for each batch");
                answer(turn, self.leader.as_mut(), slot, row.partition, outcome);
            }
            if let Some(leader) = &mut self.leader {
                rows.iter().for_each(|row| leader.reads.wake_watchers(row.partition));
                for (row, outcome) in judged() {
                    let batch = records.next(&row.header).unwrap_or_else(|e| unreadable(e));
                    leader.tail.keep(row.partition, &batch, outcome, position.term);
                }
            } else if let Some(follower) = &mut self.follower {
                for (&BatchRow { partition, ref header, .. }, outcome) in judged() {
                    follower.reads.wake_watchers(partition);
                    if follower.tail.is_read(partition) {
                        let batch = records.next(header).unwrap_or_else(|e| unreadable(e));
                        follower.tail.keep(partition, &batch, outcome, position.term);
                    } else {
                        records.skip(header);
                    }
                }
            }
        });
        let applied = applied.unwrap_or_else(|e| unreadable(e));
        assert_eq!(slots.len(), 0, "an entry has one batch for each reply slot");
        // A deleted topic's name is held back until the catalog's leader hears of this.
        self.has_news |= self.leader.is_some() && self.shard.topics().len() < topics;
        self.has_news |= was_sealed && self.unsealed_bytes() > 0;

        self.recent.push(entry, turn.config.seal.size, self.raft.memory().applied);
        if let Some(follower) = &mut self.follower {
            follower.tail.applied(turn.now, &self.shard, position.index);
            follower.inflating.is_wanted =
                records.were_wanted().unwrap_or(follower.inflating.is_wanted);
        }
        self.keep_checkpoints(turn, &applied);
        self.tell_the_leader(turn, entry, applied);
    }

    /// Or becomes the leader, if the entry opens this replica's own term.
    fn tell_the_leader(&mut self, turn: &mut Turn, entry: &Entry, applied: Applied) {
        let term = entry.position.term;
        let opens_a_term = entry.kind == EntryKind::Command && entry.data.is_empty();
        // A replica that catches up applies the terms of hours in a moment.
        if opens_a_term && term == self.raft.term() {
            self.unrest.note_new_coordinator(turn.now);
        }
        if let Some(leader) = &mut self.leader {
            leader.applied(turn.now, &self.shard, applied);
        } else if opens_a_term && self.raft.leading() == Some(term) {
            self.begin_leading(turn, term);
        }
    }

    /// Only now has this broker applied all that earlier leaders committed.
    fn begin_leading(&mut self, turn: &mut Turn, term: Term) {
        tracing::info!(log = %self.log(), %term, "has applied its log, and serves clients");
        turn.out.metrics.elections += 1;
        self.proposal_queue.forget_refusals();
        let recent = std::mem::take(&mut self.recent);
        let mut tail = Tail::new(self.raft.memory().applied, turn.config.seal.size, recent);
        if let Some(warm) = self.stop_following(turn) {
            tail.inherit(turn.now, warm);
        }
        let leader = ShardLeader::new(turn, self.id, self.incarnation, term, &self.shard, tail);
        let leader = self.leader.insert(leader);
        leader.coordination.follow_quota(&self.raft);
        leader.coordination.follow_unrest(&self.unrest);
        self.has_news = true;
    }
}

/// Tells a producer what became of its batch. There is no `leader` if this broker has been deposed
/// since it proposed the batch.
#[inline]
fn answer(
    turn: &mut Turn,
    leader: Option<&mut ShardLeader>,
    slot: ReplySlot,
    partition: PartitionId,
    outcome: AppendOutcome,
) {
    match (outcome, leader) {
        (AppendOutcome::Appended(at, _) | AppendOutcome::Duplicate(at), _) => {
            turn.out.answer(slot, Ok(at))
        }
        // The ledger says this only of a partition that is moving.
        (AppendOutcome::Refused(Refusal::NotLeader), Some(leader)) => {
            leader.mover.hold(turn.now, partition, slot)
        }
        (AppendOutcome::Refused(refusal), _) => turn.out.answer(slot, Err(refusal)),
    }
}
