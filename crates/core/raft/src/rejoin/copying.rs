//! How a mute replica copies the best log, a piece at a time.
//!
//! Invariant: it drops only entries that conflict with that log, so a copy that is cut short has
//! lost nothing that was committed.

use weir_log::Checkpoint;
use weir_types::{BrokerId, LogIndex, Moment, Position};

use crate::message::{CopyRequest, Nonce, Piece, Rpc};
use crate::raft_core::{Fit, RaftCore};
use crate::{RaftEvent, Trouble};

pub(super) struct Copying {
    pub source: BrokerId,
    target: Position,
    /// The two logs are known to agree this far.
    reached: Position,
    ask_at: Moment,
    heard_at: Moment,
}

impl Copying {
    pub fn new(raft: &RaftCore, source: BrokerId, target: Position) -> Self {
        let (reached, now) = (raft.store().committed(), raft.now);
        Self { source, target, reached, ask_at: now, heard_at: now }
    }

    /// The log is as good as the target.
    pub fn is_done(&self, raft: &RaftCore) -> bool {
        let store = raft.store();
        store.exists() && (store.last >= self.target || store.base() >= self.target.index)
    }

    pub fn is_source_lost(&self, raft: &RaftCore) -> bool {
        raft.now - self.heard_at > raft.config.timing.election_max * 4
    }

    pub fn heard_from(&mut self, peer: BrokerId, now: Moment) {
        if peer == self.source {
            self.heard_at = now;
        }
    }

    pub fn ask_if_due(&mut self, raft: &mut RaftCore, nonce: Nonce) {
        if raft.now < self.ask_at || raft.is_swamped() {
            return;
        }
        self.ask_at = raft.now + raft.config.timing.election_min;
        let store = raft.store();
        if self.reached.index < store.commit {
            self.reached = store.committed();
        }
        let base = store.exists().then(|| store.base());
        let asked = CopyRequest { nonce, target: self.target, base, after: self.reached };
        raft.send(self.source, Rpc::CopyRequest(asked));
    }

    pub fn on_checkpoint(&mut self, raft: &mut RaftCore, checkpoint: Checkpoint) {
        if raft.store().is_advanced_by(&checkpoint) && raft.has_room_for(&checkpoint) {
            self.reach(checkpoint.position, raft.now);
            let through = checkpoint.position.index;
            raft.tell(RaftEvent::InstalledSnapshot { from: self.source, through });
            raft.take_checkpoint(checkpoint);
        }
    }

    pub fn on_entries(&mut self, raft: &mut RaftCore, commit: LogIndex, mut piece: Piece) {
        let store = raft.store();
        let follows_on = store.exists() && store.holds(piece.after);
        if piece.after != self.reached || !follows_on || piece.after.index < store.commit {
            return;
        }
        let Fit { held, fitting } = raft.fit(&piece.entries, store.space.reserve() / 2);
        piece.entries.truncate(fitting);
        let last = piece.last();
        if fitting > 0 {
            self.reach(last, raft.now);
        }
        raft.append_copied(piece.entries.split_off(held), commit.min(last.index));
    }

    pub fn trouble(&self) -> Trouble {
        Trouble::Copying { from: self.source, at: self.reached.index, end: self.target.index }
    }

    fn reach(&mut self, position: Position, now: Moment) {
        self.reached = position;
        self.ask_at = now;
        self.heard_at = now;
    }
}
