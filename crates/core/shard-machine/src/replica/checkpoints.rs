//! Sees that a replica has the checkpoints that an upload or a truncation needs, within its memory.
//!
//! Each cut's is encoded by a job. One that was not kept is rebuilt from the log when it is needed, one
//! at a time.

use std::time::Duration;

use bytes::Bytes;
use weir_log::{Damage, ReadError};
use weir_machine::interface::job::{BlockingJob, ReadBackError};
use weir_machine::memory;
use weir_shard::{Applied, CheckpointRebuild};
use weir_types::{Moment, Position};

use super::ShardReplica;
use crate::turn::Turn;

const REBUILD_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A truncation writes the whole checkpoint, while the entries already hold what has changed. So with many
/// producers it waits until it frees this many times what it writes.
const FREES_AT_LEAST: u64 = 4;
const LONGEST_PUT_OFF: Duration = Duration::from_secs(600);
const PUT_OFF_BELOW_FULLNESS: f64 = 0.2;

impl ShardReplica {
    /// On every replica, a cut's checkpoint is encoded, and replaces its range once that is sealed.
    pub(super) fn keep_checkpoints(&mut self, turn: &mut Turn, applied: &Applied) {
        match applied {
            Applied::Cut(to) => {
                self.shard.checkpoints.budget = memory::for_checkpoints(self.raft.memory());
                if self.shard.checkpoints.begin_encoding(*to) {
                    let (log, at) =
                        (self.log(), self.shard.range(*to).expect("it was just cut").to);
                    let ledger = self.shard.copy_ledger();
                    turn.out.start(BlockingJob::EncodeCheckpoint { log, at, ledger });
                }
            }
            Applied::Sealed(range) => {
                if self.may_put_off_truncation(turn)
                    && let Some(state) = self.shard.checkpoints.get(range.to.index)
                    && self.raft.usage().used < FREES_AT_LEAST * state.len() as u64
                {
                    self.shard.checkpoints.forget_before(range.to.index);
                    self.put_off_truncation = Some((
                        range.to,
                        self.put_off_truncation.map_or(turn.now, |(_, since)| since),
                    ));
                } else {
                    self.truncate(range.to);
                }
                self.has_news |= self.leader.is_some() && self.unsealed_bytes() == 0;
            }
            Applied::Group(_) | Applied::Transactions(_) | Applied::Nothing => {}
        }
    }

    fn may_put_off_truncation(&self, turn: &Turn) -> bool {
        self.shard.has_many_producers(turn.config.seal.size)
            && self.put_off_truncation.is_none_or(|(_, since)| turn.now - since < LONGEST_PUT_OFF)
            && self.raft.fullness() < PUT_OFF_BELOW_FULLNESS
            && self.raft.usage().lacks == 0
            && !self.raft.is_full()
            && self.raft.damage().is_empty()
    }

    pub(super) fn truncate_if_overdue(&mut self, turn: &Turn) {
        if let Some((at, _)) =
            self.put_off_truncation.filter(|_| !self.may_put_off_truncation(turn))
        {
            self.truncate(at);
        }
    }

    pub fn checkpoint_encoded(&mut self, at: Position, state: Bytes) {
        if self.is_restoring() {
            return;
        }
        let dropped = self.shard.checkpoint_encoded(at.index, &state);
        if let Some(leader) = &mut self.leader {
            dropped.into_iter().for_each(|(cut, state)| leader.tail.keep_checkpoint(cut, state));
        }
        self.raft.expect_checkpoint(state.len());
        if at.index <= self.truncate_at.index {
            self.truncate(at);
        }
    }

    /// Drops the log through a cut that is sealed, as soon as its checkpoint is at hand. Those before it
    /// are forgotten, so no earlier cut can displace a truncation that waits for room.
    pub(super) fn truncate(&mut self, at: Position) {
        self.put_off_truncation.take_if(|(put_off, _)| put_off.index <= at.index);
        if at.index > self.truncate_at.index {
            self.truncate_at = at;
        }
        if let Some(state) = self.shard.checkpoints.get(at.index) {
            self.shard.checkpoints.forget_before(at.index);
            self.raft.truncate(at, state);
        }
    }

    /// A checkpoint from a peer or the bucket truncates the log too, and restores nothing if the replica
    /// has applied more.
    pub(super) fn follow_the_logs_start(&mut self) {
        if let Some(start) = self.raft.checkpoint()
            && start.position.index <= self.shard.last_cut()
        {
            self.shard.checkpoints.begin_at(start.position.index, &start.state);
        }
    }

    pub(super) fn rebuild_a_checkpoint_if_needed(&mut self, turn: &mut Turn) {
        if turn.now < self.rebuild_at {
            return;
        }
        let for_upload = match &self.leader {
            Some(leader) => leader.awaited_checkpoint(),
            None => self.draining.awaited_checkpoint(),
        };
        // Beyond what is persisted, the disk may still have entries that were replaced.
        let needed = [self.truncate_at].into_iter().chain(for_upload);
        let next = needed
            .filter(|at| at.index <= self.raft.persisted())
            .find_map(|at| Some((at, CheckpointRebuild::of(&self.shard, at.index)?)));
        if let Some((at, rebuild)) = next {
            self.rebuild_at = Moment::NEVER;
            turn.out.start(BlockingJob::RebuildCheckpoint { log: self.log(), at, rebuild });
        }
    }

    pub fn checkpoint_rebuilt(
        &mut self,
        now: Moment,
        at: Position,
        state: Result<Bytes, ReadBackError>,
    ) {
        self.rebuild_at = if state.is_ok() { now } else { now + REBUILD_AGAIN_AFTER };
        match state {
            Ok(state) => self.checkpoint_encoded(at, state),
            Err(ReadBackError::Log(ReadError::Damaged { first, last })) => {
                self.raft.report_damage(now, Damage::of_entries(first, last));
            }
            Err(_) => {}
        }
    }
}
