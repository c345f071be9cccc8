//! What a replica does with its leader's messages.
//!
//! Invariant: it takes no entry beyond its quota (I11) or its disk's backlog (I5). The leader sends
//! those again.

use raft::eraftpb::MessageType;
use weir_log::{Checkpoint, Entry, Standing};
use weir_records::{BrokerId, LogIndex, Position, Term};

use crate::Replica;
use crate::config::FOLLOWER_BACKLOG_BYTES;
use crate::library::{message, stub};
use crate::message::{Alive, Append, Body, Heartbeat, Stretch};

impl Replica {
    pub(crate) fn on_heartbeat(&mut self, from: BrokerId, heartbeat: Heartbeat) {
        let Heartbeat { term, commit, goal, round } = heartbeat;
        // The fence makes the leader forget what an earlier life held. The library would panic if
        // it had not.
        let commit = if commit <= self.store().last.index { commit } else { LogIndex(0) };
        if !self.follow(from, term, commit) {
            return;
        }
        self.goal = self.goal.or(goal);
        self.is_dismissed = false;
        let alive = Alive {
            term,
            round,
            quota: self.config.quota,
            room: self.store().space.room_for_proposals(),
            full_since: self.is_full.then(|| self.store().base()),
            may_vote: self.standing == Standing::Current,
            disk_lag: self.writes.lag(self.now),
            is_leaving: self.is_leaving,
            is_applying_from_disk: self.is_applying_from_disk(),
        };
        self.send(from, Body::Alive(alive));
    }

    pub(crate) fn on_append(&mut self, from: BrokerId, append: Append) {
        let Append { term, base, commit, stretch: Stretch { after, mut entries }, .. } = append;
        if self.is_impossible(term, after) {
            return;
        }
        if term >= self.term() && self.store().holds(after) && !entries.is_empty() {
            self.drop_what_does_not_fit(&mut entries, base);
        }
        let mut append = message(MessageType::MsgAppend, from, term);
        append.log_term = after.term.0;
        append.index = after.index.0;
        append.commit = commit.0;
        append.entries = entries.iter().map(|entry| stub(entry.position)).collect();
        self.step(append, entries);
        if self.follows(from, term) {
            self.heard_from_leader(from);
        }
    }

    /// No leader sends such an append, and the library would panic on it.
    fn is_impossible(&self, term: Term, after: Position) -> bool {
        let (store, committed) = (self.store(), self.store().committed());
        let denies_a_commit =
            term >= self.term() && after.index >= committed.index && after.term < committed.term;
        let follows_no_term = after.index > store.last.index && after.term == Term(0);
        denies_a_commit || follows_no_term
    }

    fn drop_what_does_not_fit(&mut self, entries: &mut Vec<Entry>, leaders_base: LogIndex) {
        let store = self.store();
        // A follower may have to lead, so it keeps room for that. And it does not fill up on
        // entries that its leader has already dropped: the leader's checkpoint will free it.
        let lags_in_truncating = store.base() < leaders_base;
        let spare =
            if lags_in_truncating { self.config.quota / 8 } else { store.space.reserve() / 2 };
        let (held, fitting) = store.fit(entries, spare);
        self.is_full = fitting < entries.len();
        let is_swamped = self.writes.backlog >= FOLLOWER_BACKLOG_BYTES;
        entries.truncate(if is_swamped { held } else { fitting });
    }

    /// Not left to the library, which refuses a checkpoint from before its receiver was a member,
    /// and frees no room with one that the log has already passed.
    pub(crate) fn on_install(&mut self, from: BrokerId, term: Term, checkpoint: Checkpoint) {
        if !self.follow(from, term, LogIndex(0)) {
            return;
        }
        if self.is_advanced_by(&checkpoint) {
            self.take_checkpoint(checkpoint);
        }
        self.send(from, Body::Appended { term, through: self.store().commit });
    }

    /// Whether the checkpoint is newer than ours, and agrees with what we know to be committed.
    pub(crate) fn is_advanced_by(&self, checkpoint: &Checkpoint) -> bool {
        let (store, position) = (self.store(), checkpoint.position);
        let committed = store.committed();
        let is_beyond = position.index > committed.index && position.term >= committed.term;
        !store.exists() || (position.index > store.base() && (is_beyond || store.holds(position)))
    }

    /// Follows the sender, unless its term is over.
    fn follow(&mut self, from: BrokerId, term: Term, commit: LogIndex) -> bool {
        let mut heartbeat = message(MessageType::MsgHeartbeat, from, term);
        heartbeat.commit = commit.0;
        self.step(heartbeat, Vec::new());
        let follows = self.follows(from, term);
        if follows {
            self.heard_from_leader(from);
        }
        follows
    }

    fn follows(&self, leader: BrokerId, term: Term) -> bool {
        self.leader() == Some(leader) && self.term() == term
    }
}
