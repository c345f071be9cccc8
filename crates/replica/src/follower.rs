//! What a replica does with its leader's messages.
//!
//! Invariant: it takes no entry beyond its quota (I11) or its disk's backlog (I5). The leader sends
//! those again.

use raft::eraftpb::MessageType;
use weir_log::{Checkpoint, Standing};
use weir_records::{BrokerId, LogIndex, Term};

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
        };
        self.send(from, Body::Alive(alive));
    }

    pub(crate) fn on_append(&mut self, from: BrokerId, append: Append) {
        let Append { term, base, commit, stretch: Stretch { after, mut entries }, .. } = append;
        let (store, committed) = (self.store(), self.store().committed());
        // No leader sends these, and the library would panic on them.
        if (after.index >= committed.index && after.term < committed.term && term >= self.term())
            || (after.index > store.last.index && after.term == Term(0))
        {
            return;
        }
        if term >= self.term() && store.holds(after) && !entries.is_empty() {
            // A follower may have to lead, so it keeps room for that. And it does not fill up on
            // entries that its leader has already dropped: the leader's checkpoint will free it.
            let spare =
                if store.base() < base { self.config.quota / 8 } else { store.space.reserve() / 2 };
            let (held, fitting) = store.fit(&entries, spare);
            self.is_full = fitting < entries.len();
            entries.truncate(if self.writes.backlog < FOLLOWER_BACKLOG_BYTES {
                fitting
            } else {
                held
            });
        }
        let mut append = message(MessageType::MsgAppend, from, term);
        (append.log_term, append.index, append.commit) = (after.term.0, after.index.0, commit.0);
        append.entries = entries.iter().map(|entry| stub(entry.position)).collect();
        self.step(append, entries);
        if self.follows(from, term) {
            self.heard_from_leader(from);
        }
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
