//! The border with raft-rs.
//!
//! The library sees positions only: its entries carry no data, and it is never ticked, so its one
//! random draw decides nothing. We drive `Raft` without `RawNode`, whose `Ready` would hold both
//! heartbeat answers and committed entries back for the local disk.
//!
//! Invariant: between two calls, the library's log is exactly the `Store`, with nothing unstable.

use bytes::Bytes;
use raft::eraftpb::{self as pb, ConfChangeType, MessageType};
use raft::{GetEntriesContext, Progress, Raft, RaftState, StateRole, Storage, StorageError};
use weir_log::{Change, Entry, EntryKind, Vote};
use weir_records::{BrokerId, LogIndex, Position, Term};

use crate::Replica;
use crate::message::{Ballot, Body, Stretch};
use crate::store::Store;

/// The window that matters is in bytes, and is kept in `window`.
const MAX_APPENDS_IN_FLIGHT: usize = 1024;

/// The library reserves id 0.
fn id_of(broker: BrokerId) -> u64 {
    u64::from(broker.0) + 1
}

pub(crate) fn broker_of(id: u64) -> Option<BrokerId> {
    Some(BrokerId(u16::try_from(id.checked_sub(1)?).ok()?))
}

pub(crate) fn start(me: BrokerId, store: Store, vote: Vote) -> Raft<Store> {
    let config = raft::Config {
        id: id_of(me),
        pre_vote: true,
        check_quorum: true,
        skip_bcast_commit: true,
        max_size_per_msg: raft::NO_LIMIT,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, store, &logger).expect("the settings above are valid");
    raft.term = vote.term.0.max(1);
    raft.vote = vote.voted_for.map_or(raft::INVALID_ID, id_of);
    raft
}

pub(crate) fn message(kind: MessageType, from: BrokerId, term: Term) -> pb::Message {
    pb::Message { msg_type: kind, from: id_of(from), term: term.0, ..pb::Message::default() }
}

pub(crate) fn stub(position: Position) -> pb::Entry {
    pb::Entry { term: position.term.0, index: position.index.0, ..pb::Entry::default() }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    /// Entries are unavailable unless they are on offer, so the library sends only what we have
    /// loaded and the window allows. It looks for membership entries here too, and finds none.
    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<pb::Entry>> {
        if !context.can_async() {
            return Ok(Vec::new());
        }
        let last = self.on_offer.ok_or(StorageError::LogTemporarilyUnavailable)?;
        let stub_at =
            |index| Ok(stub(Position { term: Term(self.term(index)?), index: LogIndex(index) }));
        (low..high.min(last.0 + 1)).map(stub_at).collect()
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.term_at(LogIndex(index)).ok_or(StorageError::Compacted)?.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index.0)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<pb::Snapshot> {
        let mut snapshot = pb::Snapshot::default();
        snapshot.mut_metadata().index = self.base().0;
        snapshot.mut_metadata().term = self.checkpoint.position.term.0;
        Ok(snapshot)
    }
}

impl Replica {
    pub(crate) fn store(&self) -> &Store {
        self.raft.store()
    }

    pub(crate) fn store_mut(&mut self) -> &mut Store {
        self.raft.mut_store()
    }

    pub(crate) fn progress(&self, peer: BrokerId) -> Option<&Progress> {
        self.raft.prs().get(id_of(peer))
    }

    pub(crate) fn progress_mut(&mut self, peer: BrokerId) -> Option<&mut Progress> {
        self.raft.mut_prs().get_mut(id_of(peer))
    }

    pub(crate) fn reset_progress(&mut self, peer: BrokerId) {
        let next = self.store().last.index.0 + 1;
        if let Some(progress) = self.progress_mut(peer) {
            *progress = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
        }
    }

    /// `entries` are the real ones behind the message's stubs.
    pub(crate) fn step(&mut self, message: pb::Message, entries: Vec<Entry>) {
        // The library looks for unapplied membership entries before it stands. It has none.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        // Its only errors are for proposals, which do not come this way.
        let _ = self.raft.step(message);
        self.obey_library(entries);
    }

    /// Has the leader add one entry to its log.
    pub(crate) fn originate(&mut self, kind: EntryKind, data: Bytes) -> Position {
        let position = Position { term: self.term(), index: self.store().last.index.next() };
        self.raft.raft_log.append(&[stub(position)]);
        self.obey_library(vec![Entry { position, kind, data }]);
        position
    }

    /// Has the leader send a follower what comes next: `entries`, its checkpoint, or a bare probe.
    pub(crate) fn offer(&mut self, peer: BrokerId, entries: Vec<Entry>) {
        self.store_mut().on_offer = entries.last().map(|entry| entry.position.index);
        self.raft.send_append(id_of(peer));
        self.store_mut().on_offer = None;
        self.dispatch(entries);
    }

    /// Starts the library again after a time of being mute.
    pub(crate) fn resume_in(&mut self, vote: Vote) {
        self.raft.become_follower(vote.term.0, raft::INVALID_ID);
        self.raft.vote = vote.voted_for.map_or(raft::INVALID_ID, id_of);
        self.write(Change::Vote(vote));
    }

    pub(crate) fn report_persisted(&mut self) {
        let index = self.writes.persisted;
        if let Some(term) = self.store().term_at(index) {
            self.raft.on_persist_entries(index.0, term.0);
            self.obey_library(Vec::new());
        }
    }

    /// After the store has changed other than by an append that the library accepted.
    pub(crate) fn realign_library(&mut self) {
        let log = &mut self.raft.raft_log;
        log.unstable.offset = log.store.last.index.0 + 1;
        log.committed = log.store.commit.0;
        log.persisted = self.writes.persisted.0;
        self.enforce_membership();
    }

    /// Makes the last membership in the log the library's.
    pub(crate) fn enforce_membership(&mut self) {
        for (node_id, change_type) in self.changes_of_membership() {
            let mut change = pb::ConfChangeV2::default();
            change.changes.push(pb::ConfChangeSingle {
                node_id,
                change_type,
                ..Default::default()
            });
            self.raft.apply_conf_change(&change).expect("a single change that leaves a voter");
        }
        self.enrol_followers();
    }

    /// New voters come first, since the library takes one change at a time and refuses to be left
    /// without any.
    fn changes_of_membership(&self) -> Vec<(u64, ConfChangeType)> {
        let wanted = self.store().membership();
        let present = self.raft.prs().conf();
        let mut changes = Vec::new();
        for id in wanted.voters.iter().copied().map(id_of) {
            if !present.voters().contains(id) {
                changes.push((id, ConfChangeType::AddNode));
            }
        }
        for id in wanted.learners.difference(&wanted.voters).copied().map(id_of) {
            if !present.learners().contains(&id) {
                changes.push((id, ConfChangeType::AddLearnerNode));
            }
        }
        for (&id, _) in self.raft.prs().iter() {
            if !broker_of(id).is_some_and(|broker| wanted.includes(broker)) {
                changes.push((id, ConfChangeType::RemoveNode));
            }
        }
        changes
    }

    /// Carries out what the library has decided: first the vote, then entries, then messages.
    fn obey_library(&mut self, mut entries: Vec<Entry>) {
        let vote = Vote { term: self.term(), voted_for: broker_of(self.raft.vote) };
        if vote != self.writes.vote && !self.is_mute() {
            self.write(Change::Vote(vote));
        }
        let is_leader = self.raft.state == StateRole::Leader;
        if !is_leader {
            self.stop_leading();
        }
        let unstable = self.raft.raft_log.unstable_entries();
        if let (Some(first), Some(last)) = (unstable.first(), unstable.last()) {
            let first = first.index;
            let last = Position { term: Term(last.term), index: LogIndex(last.index) };
            self.raft.raft_log.stable_entries(last.index.0, last.term.0);
            // It has just won, and the library has added the empty entry that opens a term.
            if is_leader && self.leadership.is_none() {
                entries =
                    vec![Entry { position: last, kind: EntryKind::Command, data: Bytes::new() }];
                self.start_leading(last.index);
            }
            entries.retain(|entry| entry.position.index.0 >= first);
            self.append(entries);
        }
        self.store_mut().commit = LogIndex(self.raft.raft_log.committed);
        self.dispatch(Vec::new());
    }

    fn dispatch(&mut self, mut offered: Vec<Entry>) {
        for message in std::mem::take(&mut self.raft.msgs) {
            if let Some(to) = broker_of(message.to)
                && let Some(body) = self.translate(&message, &mut offered)
            {
                self.book_and_send(to, body);
            }
        }
    }

    fn translate(&self, message: &pb::Message, offered: &mut Vec<Entry>) -> Option<Body> {
        let (term, index) = (Term(message.term), LogIndex(message.index));
        let position = Position { term: Term(message.log_term), index };
        let canvass = |ballot| Body::Canvass { term, ballot, last: position };
        let vote = |ballot| Body::Vote { term, ballot, granted: !message.reject };
        Some(match message.msg_type {
            MessageType::MsgRequestPreVote => canvass(Ballot::Trial),
            MessageType::MsgRequestVote if message.context.is_empty() => canvass(Ballot::Real),
            MessageType::MsgRequestVote => canvass(Ballot::HandOver),
            MessageType::MsgRequestPreVoteResponse => vote(Ballot::Trial),
            MessageType::MsgRequestVoteResponse => vote(Ballot::Real),
            MessageType::MsgAppend => {
                let entries = match message.entries.last() {
                    None => Vec::new(),
                    // A new leader's first entry, which the library sends unasked.
                    Some(last) if offered.is_empty() => {
                        self.store().cache.piece(index.next(), LogIndex(last.index), u64::MAX)?
                    }
                    Some(_) => std::mem::take(offered),
                };
                self.append_of(term, Stretch { after: position, entries })
            }
            MessageType::MsgAppendResponse if message.reject => {
                let hint = Position { index: LogIndex(message.reject_hint), ..position };
                Body::Mismatch { term, after: index, hint }
            }
            MessageType::MsgAppendResponse => Body::Appended { term, through: index },
            MessageType::MsgSnapshot => {
                Body::Install { term, checkpoint: self.store().checkpoint.clone().into() }
            }
            // Heartbeats are answered in `follower`, with more than the library would say.
            _ => return None,
        })
    }
}
