//! How a mute replica copies the best log, a piece at a time.
//!
//! Invariant: it drops only entries that conflict with that log, so a copy that is cut short has
//! lost nothing that was committed.

use weir_types::{BrokerId, LogIndex, Moment, Position};
use weir_wal::Checkpoint;

use crate::config::FOLLOWER_BACKLOG_BYTES;
use crate::local::{Fit, Local};
use crate::message::{Body, NextPiece, Nonce, Piece};
use crate::{RaftEvent, Trouble};

pub(super) struct Copying {
    source: BrokerId,
    target: Position,
    /// The two logs are known to agree this far.
    reached: Position,
    ask_at: Moment,
    heard_at: Moment,
}

impl Copying {
    pub fn new(local: &Local, source: BrokerId, target: Position) -> Self {
        let (reached, now) = (local.store().committed(), local.now);
        Self { source, target, reached, ask_at: now, heard_at: now }
    }

    /// The log is as good as the target.
    pub fn is_done(&self, local: &Local) -> bool {
        let store = local.store();
        store.exists() && (store.last >= self.target || store.base() >= self.target.index)
    }

    pub fn is_source_lost(&self, local: &Local) -> bool {
        local.now - self.heard_at > local.config.timing.election_max * 4
    }

    pub fn heard_from(&mut self, peer: BrokerId, now: Moment) {
        if peer == self.source {
            self.heard_at = now;
        }
    }

    pub fn ask_if_due(&mut self, local: &mut Local, nonce: Nonce) {
        if local.now < self.ask_at || local.writes.backlog() >= FOLLOWER_BACKLOG_BYTES {
            return;
        }
        self.ask_at = local.now + local.config.timing.election_min;
        let store = local.store();
        if self.reached.index < store.commit {
            self.reached = store.committed();
        }
        let base = store.exists().then(|| store.base());
        let asked = NextPiece { nonce, target: self.target, base, after: self.reached };
        local.send(self.source, Body::NextPiece(asked));
    }

    pub fn on_checkpoint(&mut self, local: &mut Local, checkpoint: Checkpoint) {
        if local.store().is_advanced_by(&checkpoint) && local.has_room_for(&checkpoint) {
            self.reach(checkpoint.position, local.now);
            let through = checkpoint.position.index;
            local.tell(RaftEvent::InstalledSnapshot { from: self.source, through });
            local.take_checkpoint(checkpoint);
        }
    }

    pub fn on_entries(&mut self, local: &mut Local, commit: LogIndex, mut piece: Piece) {
        let store = local.store();
        let follows_on = store.exists() && store.holds(piece.after);
        if piece.after != self.reached || !follows_on || piece.after.index < store.commit {
            return;
        }
        let Fit { held, fitting } = local.fit(&piece.entries, store.space.reserve() / 2);
        piece.entries.truncate(fitting);
        let last = piece.last();
        if fitting > 0 {
            self.reach(last, local.now);
        }
        local.append_copied(piece.entries.split_off(held), commit.min(last.index));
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
