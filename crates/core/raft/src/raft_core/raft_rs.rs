//! The border with raft-rs.
//!
//! raft-rs sees positions only: its entries carry no data, and it is never ticked, so its one
//! random draw decides nothing. We drive `Raft` without `RawNode`, whose `Ready` would hold both
//! heartbeat answers and committed entries back for the local disk.
//!
//! Invariant: between two calls of `RaftCore`, the log of raft-rs is exactly the `LogStore`, with
//! nothing unstable. So whatever could change it is for `RaftCore` alone to call.

use bytes::Bytes;
use raft::eraftpb::{self as pb, ConfChangeType};
use raft::{GetEntriesContext, Progress, ProgressState, Raft, StateRole, Storage, StorageError};
use weir_log::{Entry, EntryKind, Vote};
use weir_types::{BrokerId, LogIndex, Position, Term};

use super::LogStore;
use super::translation::{RaftInput, broker_of, id_of, stub};

/// The limit that matters is in bytes, and is kept in `leader/inflights`.
const MAX_APPENDS_IN_FLIGHT: usize = 1024;

pub(crate) struct RaftRs(Raft<LogStore>);

impl RaftRs {
    pub(super) fn new(me: BrokerId, store: LogStore, vote: Vote) -> Self {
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
        Self(raft)
    }

    pub fn vote(&self) -> Vote {
        Vote { term: Term(self.0.term), voted_for: broker_of(self.0.vote) }
    }

    pub fn leader(&self) -> Option<BrokerId> {
        broker_of(self.0.leader_id)
    }

    pub fn is_leader(&self) -> bool {
        self.0.state == StateRole::Leader
    }

    /// It asks for pre-votes.
    pub fn is_pre_candidate(&self) -> bool {
        self.0.state == StateRole::PreCandidate
    }

    /// It asks for votes.
    pub fn is_candidate(&self) -> bool {
        self.0.state == StateRole::Candidate
    }

    /// Whether it is a candidate, and counts a vote from that peer.
    pub fn has_vote_of(&self, peer: BrokerId) -> bool {
        self.is_candidate() && self.0.prs().votes().get(&id_of(peer)) == Some(&true)
    }

    pub fn is_log_durable(&self) -> bool {
        self.0.raft_log.persisted == self.store().last.index.0
    }

    pub fn forget_leader(&mut self) {
        self.0.leader_id = raft::INVALID_ID;
    }

    /// Stops leading or campaigning, and follows nobody.
    pub fn step_down(&mut self) {
        self.0.become_follower(self.0.term, raft::INVALID_ID);
    }

    /// On a leader: how far it has got with the peer.
    pub fn progress(&self, peer: BrokerId) -> Option<&Progress> {
        self.0.prs().get(id_of(peer))
    }

    /// On a leader: how far the peer's disk is known to hold its log.
    pub fn matched(&self, peer: BrokerId) -> LogIndex {
        LogIndex(self.progress(peer).map_or(0, |progress| progress.matched))
    }

    /// Takes it that the peer holds nothing, until it says otherwise.
    pub fn reset_progress(&mut self, peer: BrokerId) {
        let next = self.store().last.index.0 + 1;
        if let Some(progress) = self.progress_mut(peer) {
            *progress = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
        }
    }

    /// Goes back to what the peer has acknowledged, and sends one append at a time from there.
    pub fn probe(&mut self, peer: BrokerId) {
        if let Some(progress) = self.progress_mut(peer)
            && progress.state != ProgressState::Probe
        {
            progress.become_probe();
        }
    }

    /// A delayed mismatch can send raft-rs back over what has been acknowledged since.
    pub fn skip_acknowledged(&mut self, peer: BrokerId) {
        if let Some(progress) = self.progress_mut(peer) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    fn progress_mut(&mut self, peer: BrokerId) -> Option<&mut Progress> {
        self.0.mut_prs().get_mut(id_of(peer))
    }

    pub(super) fn store(&self) -> &LogStore {
        self.0.store()
    }

    pub(super) fn store_mut(&mut self) -> &mut LogStore {
        self.0.mut_store()
    }

    /// Returns the entries that it has added to the log.
    pub(super) fn step(&mut self, from: BrokerId, term: Term, input: RaftInput) -> Vec<Entry> {
        let raft = &mut self.0;
        if let RaftInput::VoteRequest { has_live_leader, .. } = input {
            // raft-rs has no clock. It ignores a candidate if it is told that no time has
            // passed.
            raft.election_elapsed = if has_live_leader { 0 } else { raft.election_timeout() };
        }
        // It looks for unapplied membership entries before it campaigns. It has none.
        raft.raft_log.applied = raft.raft_log.committed;
        // Its only errors are for proposals, which do not come this way.
        let _ = raft.step(input.to_message(from, term));

        let unstable = raft.raft_log.unstable_entries();
        let (Some(first), Some(last)) = (unstable.first(), unstable.last()) else { return vec![] };
        let first = LogIndex(first.index);
        let last = Position { term: Term(last.term), index: LogIndex(last.index) };
        raft.raft_log.stable_entries(last.index.0, last.term.0);
        if let RaftInput::AppendRequest { mut piece, .. } = input {
            piece.entries.retain(|entry| entry.position.index >= first);
            return piece.entries;
        }
        // It has just won, and this is the empty entry that opens a term.
        vec![Entry::new(last, EntryKind::Command, Bytes::new())]
    }

    /// Has the leader add one entry to its log. Returns where.
    pub(super) fn originate(&mut self) -> Position {
        let position = Position { term: Term(self.0.term), index: self.store().last.index.next() };
        self.0.raft_log.append(&[stub(position)]);
        self.0.raft_log.stable_entries(position.index.0, position.term.0);
        position
    }

    /// Has the leader send the peer what comes next, with no entry beyond `last`.
    pub(super) fn offer(&mut self, peer: BrokerId, last: Option<LogIndex>) {
        self.store_mut().on_offer = last;
        self.0.send_append(id_of(peer));
        self.store_mut().on_offer = None;
    }

    /// Starts it again after a time of being mute.
    pub(super) fn resume_in(&mut self, vote: Vote) {
        self.0.become_follower(vote.term.0, raft::INVALID_ID);
        self.0.vote = vote.voted_for.map_or(raft::INVALID_ID, id_of);
    }

    pub(super) fn note_persisted(&mut self, position: Position) {
        self.0.on_persist_entries(position.index.0, position.term.0);
    }

    pub(super) fn committed(&self) -> LogIndex {
        LogIndex(self.0.raft_log.committed)
    }

    pub(super) fn take_messages(&mut self) -> Vec<pb::Message> {
        std::mem::take(&mut self.0.msgs)
    }

    /// After the store has changed other than by an append that raft-rs accepted.
    pub(super) fn realign(&mut self, persisted: LogIndex) {
        let log = &mut self.0.raft_log;
        log.unstable.offset = log.store.last.index.0 + 1;
        log.committed = log.store.commit.0;
        log.persisted = persisted.0;
        self.enforce_membership();
    }

    /// Gives raft-rs the last membership in the log.
    pub(super) fn enforce_membership(&mut self) {
        for (node_id, change_type) in self.changes_of_membership() {
            let single = pb::ConfChangeSingle { node_id, change_type, ..Default::default() };
            let mut change = pb::ConfChangeV2::default();
            change.changes.push(single);
            self.0.apply_conf_change(&change).expect("a single change that leaves a voter");
        }
    }

    /// New voters come first, since raft-rs takes one change at a time and refuses to be left
    /// without any.
    fn changes_of_membership(&self) -> Vec<(u64, ConfChangeType)> {
        let in_force = self.store().membership();
        let known = self.0.prs().conf();
        let mut changes = Vec::new();
        for id in in_force.voters.iter().copied().map(id_of) {
            if !known.voters().contains(id) {
                changes.push((id, ConfChangeType::AddNode));
            }
        }
        for id in in_force.learners.difference(&in_force.voters).copied().map(id_of) {
            if !known.learners().contains(&id) {
                changes.push((id, ConfChangeType::AddLearnerNode));
            }
        }
        for (&id, _) in self.0.prs().iter() {
            if !broker_of(id).is_some_and(|broker| in_force.includes(broker)) {
                changes.push((id, ConfChangeType::RemoveNode));
            }
        }
        changes
    }
}

impl Storage for LogStore {
    fn initial_state(&self) -> raft::Result<raft::RaftState> {
        Ok(raft::RaftState::default())
    }

    /// Entries are unavailable unless they are on offer, so raft-rs sends only what we have
    /// loaded and the inflights allow. It looks for membership entries here too, and finds none.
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
