//! Starts a replica's ledger again from a checkpoint: at a start, or when a peer or the bucket has sent one.
//!
//! A million producers take a third of a second to decode, so a job does that. Meanwhile the replica votes
//! and acknowledges, and the other shards of its thread go on.
//!
//! Invariant: what the replica commits is applied in order, and nothing acts on the ledger that is being replaced.

use weir_log::{Checkpoint, Entry};
use weir_machine::interface::job::BlockingJob;
use weir_shard::{RecentEntries, Shard};
use weir_types::Position;

use super::ShardReplica;
use crate::turn::Turn;

/// So many bytes take two milliseconds.
const DECODES_AT_ONCE: u64 = 256 << 10;

pub(super) struct Restoring {
    at: Position,
    decoded: Option<Box<Shard>>,
    /// Those that Raft handed over before it was told to wait.
    pub entries: Vec<Entry>,
}

impl ShardReplica {
    pub fn is_restoring(&self) -> bool {
        self.restoring.is_some()
    }

    pub(super) fn begin_restoring(&mut self, turn: &mut Turn, checkpoint: Checkpoint) {
        let (log, Checkpoint { position: at, state, .. }) = (self.log(), checkpoint);
        self.step_down(turn);
        self.stop_following(turn);
        self.in_flight.lose_track(turn);
        self.restoring = Some(Restoring { at, decoded: None, entries: Vec::new() });
        if state.len() as u64 > (self.raft.smallest_wanted_quota() / 256).min(DECODES_AT_ONCE) {
            self.raft.set_restoring(turn.now, true);
            return turn.out.start(BlockingJob::DecodeCheckpoint { log, at, state });
        }
        let shard = Shard::restore(at.index, state)
            .unwrap_or_else(|error| panic!("the checkpoint of {log} is {error}"));
        self.checkpoint_decoded(at, Box::new(shard));
        self.finish_restoring(turn);
    }

    pub fn checkpoint_decoded(&mut self, at: Position, shard: Box<Shard>) {
        if let Some(restoring) = self.restoring.as_mut().filter(|it| it.at == at) {
            restoring.decoded = Some(shard);
        }
    }

    /// Returns the entries that have waited, if the checkpoint has been decoded.
    pub(super) fn finish_restoring(&mut self, turn: &mut Turn) -> Vec<Entry> {
        let Some(Restoring { at, decoded: Some(mut shard), entries }) =
            self.restoring.take_if(|it| it.decoded.is_some())
        else {
            return Vec::new();
        };
        std::mem::swap(&mut self.shard, &mut shard);
        // The entries that the checkpoint skips may have aborted these, and it does not say so.
        self.recent = RecentEntries::default();
        if shard.census().rows() > 0 {
            turn.out.start(BlockingJob::Free(shard));
        }
        (self.truncate_at, self.applied) = (at, at.index);
        self.raft.set_restoring(turn.now, false);
        entries
    }
}
