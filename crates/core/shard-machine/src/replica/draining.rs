//! Empties a log that can commit nothing, because a replica that its majority needs has no room.
//!
//! Invariant (I11): a shard with a majority and a bucket drains. Nothing on the way from a closed
//! range to a truncated log needs another entry in that log:
//!
//! 1. The range's cut is committed, so any replica that has applied it may seal it. Usually the
//!    shard's `ShardLeader` does. There is none until a leader has committed its first entry, and then a
//!    replica that waits for room does it, here.
//! 2. Each replica drops the range once its own copy of the catalog says that it is sealed.
//! 3. One that never had the range gets the leader's checkpoint.

use std::time::Duration;

use weir_machine::interface::job::{BlockingJob, ForTail, TailOwner, UploadOwner};
use weir_machine::memory;
use weir_shard::{Applied, RecentEntries, Shard, Tail};
use weir_types::{Moment, Position, assert_ascending, timing};

use super::ShardReplica;
use crate::leader::sealing::Sealing;
use crate::turn::Turn;

/// Longer than an election, after which the new leader would upload the same ranges.
const WAIT_FOR_A_LEADER: Duration = Duration::from_secs(2);
assert_ascending!(timing::ELECTION_MAX, WAIT_FOR_A_LEADER);

pub(super) enum Draining {
    NotNeeded,
    NeededSince(Moment),
    UnderWay(Box<Drain>),
}

pub(super) struct Drain {
    /// Tells its jobs from those of an earlier drain.
    began: Moment,
    tail: Tail,
    sealing: Sealing,
}

impl ShardReplica {
    pub(super) fn drop_sealed_ranges(&mut self, turn: &mut Turn) {
        let Some(sealed) = turn.catalog.sealed_through(self.id, self.incarnation) else { return };
        let released = self.shard.release(sealed);
        if let Applied::Sealed(range) = &released {
            if let Draining::UnderWay(drain) = &mut self.draining {
                drain.sealing.sealer.sealed(range.to.index);
            }
            self.keep_checkpoints(turn, &released);
            if let Some(leader) = &mut self.leader {
                leader.applied(turn.now, &self.shard, released);
            }
        }
    }

    pub(super) fn seal_if_nobody_leads(&mut self, turn: &mut Turn) {
        let (log, shard) = (self.log(), &self.shard);
        let is_needed = self.leader.is_none()
            && !self.has_diverged
            && (self.raft.is_full() || self.raft.leading().is_some())
            && turn.view.leader_of(log).is_none()
            && turn
                .catalog
                .shards()
                .get(&self.id)
                .is_some_and(|it| it.incarnation == self.incarnation);
        match &mut self.draining {
            _ if !is_needed => {
                if let Some(sealing) = self.draining.sealing() {
                    self.uploader.forget(sealing.owner);
                }
                self.draining = Draining::NotNeeded;
            }
            Draining::NotNeeded => self.draining = Draining::NeededSince(turn.now),
            Draining::NeededSince(since) if turn.now - *since < WAIT_FOR_A_LEADER => {}
            Draining::NeededSince(_) => {
                tracing::warn!(%log, "the log waits for room, so this replica seals what it holds");
                self.draining = Draining::UnderWay(Box::new(Drain::new(
                    turn,
                    shard,
                    memory::for_the_tail(self.raft.memory(), shard),
                )));
            }
            Draining::UnderWay(drain) => {
                let Drain { began, tail, sealing } = &mut **drain;
                sealing.upload_and_record(turn, self.id, shard, tail, &mut self.uploader);
                if let Some(range) = tail.poll(turn.now, shard, self.raft.persisted()) {
                    turn.out.start(BlockingJob::ReadBack {
                        log,
                        owner: TailOwner::Drain(*began),
                        range,
                    });
                }
            }
        }
    }
}

impl Drain {
    fn new(turn: &Turn, shard: &Shard, memory: u64) -> Self {
        Self {
            began: turn.now,
            tail: Tail::new(memory, turn.config.seal.size, RecentEntries::default()),
            sealing: Sealing::new(turn, UploadOwner::Drain(turn.now), shard),
        }
    }
}

impl Draining {
    pub fn awaited_checkpoint(&self) -> Option<Position> {
        let Self::UnderWay(drain) = self else { return None };
        drain.sealing.sealer.awaited_checkpoint
    }

    pub fn sealing(&mut self) -> Option<&mut Sealing> {
        let Self::UnderWay(drain) = self else { return None };
        Some(&mut drain.sealing)
    }

    pub fn finished(&mut self, now: Moment, began: Moment, finished: ForTail) {
        if let (Self::UnderWay(drain), ForTail::ReadBack { to, contents }) = (self, finished)
            && drain.began == began
        {
            drain.tail.read_back(now, to, contents.ok().flatten());
        }
    }
}
