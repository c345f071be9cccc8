//! How a mute replica copies the best log, a piece at a time, and how a peer serves it.
//!
//! Invariant: every piece comes from a log that holds the target position, so the pieces are of one
//! log however the source changes between them. The copier drops only entries that conflict with
//! that log, so a copy that is cut short has lost nothing that was committed.

use serde::{Deserialize, Serialize};
use weir_log::{Checkpoint, Entry};
use weir_records::{BrokerId, LogIndex, Moment, Position};

use crate::config::FOLLOWER_BACKLOG_BYTES;
use crate::message::{Body, Stretch};
use crate::reads::Reader;
use crate::rejoin::Nonce;
use crate::{Replica, Trouble};

/// A copier's request for the next piece.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NextPiece {
    nonce: Nonce,
    target: Position,
    /// The index of the copier's checkpoint, if it has a log.
    base: Option<LogIndex>,
    pub after: Position,
}

pub(crate) struct Copying {
    source: BrokerId,
    target: Position,
    /// The two logs are known to agree this far.
    reached: Position,
    ask_at: Moment,
    heard_at: Moment,
}

impl Copying {
    pub fn new(source: BrokerId, target: Position, reached: Position, now: Moment) -> Self {
        Self { source, target, reached, ask_at: now, heard_at: now }
    }

    pub fn trouble(&self) -> Trouble {
        Trouble::Copying { from: self.source, at: self.reached.index, end: self.target.index }
    }

    fn reach(&mut self, position: Position, now: Moment) {
        self.heard_at = now;
        if position.index >= self.reached.index {
            self.reached = position;
            self.ask_at = now;
        }
    }
}

impl Replica {
    /// Asks for the next piece if that is due. Returns whether the log is now as good as the target.
    pub(crate) fn run_copy(&mut self) -> bool {
        let (store, timing, now) = (self.raft.store(), self.config.timing, self.now);
        let Some(rejoin) = &mut self.rejoin else { return false };
        let Some(conditions) = &mut rejoin.conditions else { return false };
        let Copying { source, target, reached, ask_at, heard_at } = conditions.copying;
        if store.exists() && (store.last >= target || store.base() >= target.index) {
            return true;
        }
        if now - heard_at > timing.election_max * 4 {
            self.begin_round();
        } else if now >= ask_at && self.writes.backlog < FOLLOWER_BACKLOG_BYTES {
            conditions.copying.ask_at = now + timing.election_min;
            let base = store.exists().then(|| store.base());
            let after = if reached.index < store.commit { store.committed() } else { reached };
            conditions.copying.reached = after;
            let asked = NextPiece { nonce: rejoin.nonce, target, base, after };
            self.send(source, Body::NextPiece(asked));
        }
        false
    }

    fn copying(&mut self, nonce: Nonce) -> Option<&mut Copying> {
        let rejoin = self.rejoin.as_mut().filter(|rejoin| rejoin.nonce == nonce)?;
        Some(&mut rejoin.conditions.as_mut()?.copying)
    }

    pub(crate) fn on_copied_checkpoint(&mut self, nonce: Nonce, checkpoint: Checkpoint) {
        if !self.is_advanced_by(&checkpoint) {
            return;
        }
        let now = self.now;
        let Some(copying) = self.copying(nonce) else { return };
        *copying = Copying::new(copying.source, copying.target, checkpoint.position, now);
        self.take_checkpoint(checkpoint);
    }

    pub(crate) fn on_copied_entries(
        &mut self,
        nonce: Nonce,
        commit: LogIndex,
        mut stretch: Stretch,
    ) {
        let (store, now) = (self.store(), self.now);
        if !store.exists() || !store.holds(stretch.after) || stretch.after.index < store.commit {
            return;
        }
        let (held, fitting) = store.fit(&stretch.entries, store.space.reserve() / 2);
        let Some(copying) = self.copying(nonce).filter(|copying| copying.reached == stretch.after)
        else {
            return;
        };
        let is_full = fitting < stretch.entries.len();
        stretch.entries.truncate(fitting);
        let last = stretch.last();
        if fitting > 0 {
            copying.reach(last, now);
        }
        self.is_full = is_full;
        self.append(stretch.entries.split_off(held));
        let store = self.store_mut();
        store.commit = store.commit.max(commit.min(last.index));
        self.realign_library();
    }

    pub(crate) fn on_next_piece(&mut self, from: BrokerId, asked: NextPiece) {
        let store = self.store();
        if store.exists() && asked.base.is_none_or(|theirs| theirs < store.base()) {
            let checkpoint = store.checkpoint.clone().into();
            self.send(from, Body::CopiedCheckpoint(asked.nonce, checkpoint));
        } else if self.can_serve(&asked) {
            self.copiers.insert(from, asked);
            let wanted = asked.after.index.next()..=asked.target.index;
            if let Some(entries) = self.load(Reader::Copier(from), wanted, u64::MAX) {
                self.serve_entries(from, entries);
            }
        } else {
            self.send(from, Body::CopyGone(asked.nonce));
        }
    }

    pub(crate) fn serve_entries(&mut self, to: BrokerId, mut entries: Vec<Entry>) {
        let Some(asked) = self.copiers.remove(&to) else { return };
        entries.retain(|entry| entry.position.index <= asked.target.index);
        let is_next = |first: &Entry| first.position.index == asked.after.index.next();
        if self.can_serve(&asked) && entries.first().is_some_and(is_next) {
            let stretch = Stretch { after: asked.after, entries };
            let commit = self.store().commit;
            self.send(to, Body::CopiedEntries { nonce: asked.nonce, commit, stretch });
        }
    }

    fn can_serve(&self, asked: &NextPiece) -> bool {
        let store = self.store();
        store.holds(asked.target)
            && store.holds(asked.after)
            && asked.after.index < asked.target.index
    }
}
