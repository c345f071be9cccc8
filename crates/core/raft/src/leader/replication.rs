//! Keeping each follower's log up with the leader's (Raft §5.3).
//!
//! Invariant: what a follower acknowledged counts only while that boot of it lasts (I12).

use raft::ProgressState;
use weir_log::{Entry, EntryKind};
use weir_types::{BrokerId, LogIndex, Position};

use super::follower::Follower;
use super::followers::{Followers, is_quorum};
use crate::message::{
    AppendRejected, AppendRequest, HeartbeatRequest, HeartbeatResponse, Piece, Rpc,
};
use crate::raft_core::{Promotion, RaftCore, RaftInput, ReadFor, Shipment};
use crate::raft_event::SnapshotReason;
use crate::{Lane, RaftEvent};

pub(crate) struct Replication {
    followers: Followers,
    /// The index of this term's first entry.
    pub first: LogIndex,
    /// What was committed at the last heartbeat.
    recent_commit: LogIndex,
}

impl Replication {
    /// The term's first entry has just been appended.
    pub(super) fn new(raft: &RaftCore) -> Self {
        let mut followers = Followers::default();
        followers.enrol(raft);
        Self { followers, first: raft.store().last.index, recent_commit: raft.store().commit }
    }

    pub(super) fn followers(&self) -> &Followers {
        &self.followers
    }

    /// The leader has committed both an entry of its own term and the latest membership.
    pub(super) fn is_settled(&self, raft: &RaftCore) -> bool {
        raft.store().commit >= self.first && raft.store().pending_membership().is_none()
    }

    pub(super) fn holds_recent(&self, raft: &RaftCore, peer: BrokerId) -> bool {
        raft.raft_rs.matched(peer) >= self.recent_commit
    }

    pub(super) fn sends_snapshot(&self, raft: &RaftCore, peer: BrokerId) -> bool {
        raft.raft_rs.progress(peer).is_some_and(|it| it.state == ProgressState::Snapshot)
    }

    /// The leader has added an entry of this kind and footprint to its log.
    pub(super) fn on_proposal(&mut self, raft: &mut RaftCore, kind: EntryKind, bytes: u64) {
        let (now, round_trip) = (raft.now, raft.config.timing.round_trip());
        for (peer, follower) in self.followers.all_mut() {
            follower.inflights.log_grew(now, round_trip, bytes);
            if raft.orders.stood_in_for.contains(peer) && follower.has_just_fallen_behind(now) {
                follower.inflights.give_way(now, round_trip);
            }
        }
        if kind == EntryKind::Membership {
            self.followers.enrol(raft);
        }
        self.ship(raft);
    }

    /// Sends every live follower as much as its inflights allow.
    pub(super) fn replicate(&mut self, raft: &mut RaftCore) {
        let last = raft.store().last.index;
        for peer in self.followers.ids() {
            while let Some(next) = self.next_to_send(raft, peer).filter(|&next| next <= last) {
                // Those entries are gone, so raft-rs will send the checkpoint.
                if next <= raft.store().base() {
                    self.offer(raft, peer, Vec::new());
                    break;
                }
                let lane = self.lane_for(next);
                let most =
                    self.followers.get(peer).map_or(0, |it| it.inflights.piece_bytes_on(lane));
                let Some(entries) = raft.load(ReadFor::Follower(peer), next..=last, most) else {
                    break;
                };
                self.offer(raft, peer, entries);
            }
        }
    }

    /// These were read from the disk for the peer, which may have moved on meanwhile.
    pub fn on_read(&mut self, raft: &mut RaftCore, peer: BrokerId, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        if self.next_to_send(raft, peer) == Some(first) {
            self.offer(raft, peer, entries);
        }
    }

    fn next_to_send(&self, raft: &RaftCore, peer: BrokerId) -> Option<LogIndex> {
        let (inflights, progress) =
            (&self.followers.get(peer)?.inflights, raft.raft_rs.progress(peer)?);
        let next = LogIndex(progress.next_idx);
        let has_room = match progress.state {
            ProgressState::Replicate => inflights.has_room_on(self.lane_for(next)),
            // raft-rs would repeat its probe, entries and all, at every answer to a heartbeat.
            ProgressState::Probe | ProgressState::Snapshot => inflights.is_empty(),
        };
        let is_open = has_room && !progress.is_paused();
        (is_open && self.followers.is_live(raft, peer) && !self.is_withheld(raft, peer))
            .then_some(next)
    }

    /// No producer waits for an entry that was committed a heartbeat ago.
    fn lane_for(&self, index: LogIndex) -> Lane {
        if index <= self.recent_commit { Lane::Bulk } else { Lane::Data }
    }

    /// A learner that is being promoted is sent nothing, and counts for nothing, until a majority
    /// of the old voters holds the promotion. Otherwise the leader could lose its disk, and then
    /// rejoin by asking the old voters, none of whom knows of the new one that it has committed
    /// with.
    fn is_withheld(&self, raft: &RaftCore, peer: BrokerId) -> bool {
        raft.store().promotion_of(peer).is_some_and(|Promotion { at, old_voters }| {
            // As with any commit, only an entry of this term makes sure that they will keep it.
            let owed = at.max(self.first);
            let holders = old_voters.iter().filter(|&&voter| raft.raft_rs.matched(voter) >= owed);
            holders.count() <= old_voters.len() / 2
        })
    }

    fn offer(&mut self, raft: &mut RaftCore, peer: BrokerId, entries: Vec<Entry>) {
        raft.offer(peer, entries);
        self.ship(raft);
    }

    /// Sends what raft-rs has decided to.
    pub fn ship(&mut self, raft: &mut RaftCore) {
        while let Some((peer, shipment)) = raft.next_shipment() {
            match shipment {
                Shipment::Entries(piece) => self.send_piece(raft, peer, piece),
                Shipment::Checkpoint => {
                    let Some(follower) = self.followers.get_mut(peer) else { continue };
                    follower.inflights.write_off();
                    follower.snapshot_at = raft.now + raft.config.timing.election_max * 2;
                    send_checkpoint(raft, peer, SnapshotReason::EntriesGone);
                }
            }
        }
    }

    /// A piece for a withheld follower is booked and then dropped, as if it had been lost.
    fn send_piece(&mut self, raft: &mut RaftCore, peer: BrokerId, piece: Piece) {
        let (base, commit, last) = (raft.store().base(), raft.store().commit, piece.last().index);
        let lane = self.lane_for(piece.after.index.next());
        let Some(follower) = self.followers.get_mut(peer) else { return };
        follower.told_commit = follower.told_commit.max(last.min(commit));
        if !piece.entries.is_empty() {
            let bytes = piece.entries.iter().map(Entry::footprint).sum();
            follower.inflights.book(raft.now, lane, last, bytes);
        }
        let is_late = follower.inflights.lane() == Lane::Bulk;
        if !self.is_withheld(raft, peer) {
            let append = AppendRequest { term: raft.term(), base, commit, piece, is_late };
            raft.send(peer, Rpc::AppendRequest(append));
        }
    }

    /// All that is done once in each heartbeat.
    pub(super) fn send_heartbeats(&mut self, raft: &mut RaftCore) {
        self.recent_commit = raft.store().commit;
        for peer in self.followers.ids() {
            self.send_heartbeat(raft, peer);
            self.query_if_stuck(raft, peer);
        }
        self.hurry_needed_laggards(raft);
    }

    pub(super) fn send_heartbeat(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        let (term, committed) = (raft.term(), raft.store().committed());
        let commit = committed.index.min(raft.raft_rs.matched(peer));
        let goal = (committed.term == term).then_some(committed.index);
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.told_commit = follower.told_commit.max(commit);
        }
        let round = raft.read_index.started();
        raft.send(peer, Rpc::HeartbeatRequest(HeartbeatRequest { term, commit, goal, round }));
    }

    /// To those who hold all that is committed, and do not know that it is.
    pub(super) fn tell_commit(&mut self, raft: &mut RaftCore) {
        let commit = raft.store().commit;
        for peer in self.followers.ids() {
            let is_unaware = self.followers.get(peer).is_some_and(|it| it.told_commit < commit);
            if is_unaware && raft.raft_rs.matched(peer) >= commit {
                self.send_heartbeat(raft, peer);
            }
        }
    }

    /// A lost append usually shows as a mismatch at the next. When no next can go, an empty one
    /// follows the others down their lane, and asks whether the last of them has arrived.
    fn query_if_stuck(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if !self.followers.is_live(raft, peer) {
            return;
        }
        let sends_snapshot = self.sends_snapshot(raft, peer);
        let Some(follower) = self.followers.get_mut(peer) else { return };
        if sends_snapshot && raft.now >= follower.snapshot_at {
            return self.resend(raft, peer);
        }
        let patience = raft.config.timing.heartbeat;
        let Some(index) = follower.inflights.query(raft.now, patience) else { return };
        let Some(term) = raft.store().term_at(index) else {
            // They have been sealed meanwhile, so the checkpoint takes their place.
            return self.resend(raft, peer);
        };
        self.send_piece(raft, peer, Piece { after: Position { term, index }, entries: Vec::new() });
    }

    /// When no majority can do without a laggard, pacing it would only keep the producers waiting.
    fn hurry_needed_laggards(&mut self, raft: &RaftCore) {
        let timing = raft.config.timing;
        let is_prompt = |it: &Follower| {
            it.was_heard_within(timing.heartbeat * 2, raft.now)
                && it.inflights.lane() == Lane::Data
                && it.report.disk_lag < timing.stall
        };
        let live = || self.followers.live_voters(raft);
        if is_quorum(raft, live().filter(|(_, it)| is_prompt(it)).count()) {
            return;
        }
        let laggards: Vec<_> = live().filter(|(_, it)| !is_prompt(it)).map(|(id, _)| id).collect();
        for laggard in laggards {
            if let Some(follower) = self.followers.get_mut(laggard) {
                follower.inflights.hurry();
            }
        }
    }

    /// It may come back on another disk, so it is not in sync until it has answered again.
    pub fn on_closed(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        self.followers.get_mut(peer).into_iter().for_each(Follower::closed);
        self.resend(raft, peer);
    }

    /// Takes whatever is on its way to the peer for lost.
    pub fn resend(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.inflights.write_off();
            raft.raft_rs.probe(peer);
        }
    }

    /// Takes it that the peer holds nothing, until it says otherwise.
    pub(super) fn start_over_with(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.inflights.write_off();
            raft.raft_rs.reset_progress(peer);
        }
    }

    /// Its disk may hold less than its last boot acknowledged.
    pub(super) fn on_new_boot(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            *follower = Follower::new(raft.now);
            raft.raft_rs.reset_progress(peer);
            self.send_heartbeat(raft, peer);
        }
    }
}

/// The followers' answers, if they are of this term.
impl Replication {
    pub fn on_heartbeat_response(
        &mut self,
        raft: &mut RaftCore,
        from: BrokerId,
        response: HeartbeatResponse,
    ) {
        self.step(raft, from, RaftInput::HeartbeatResponse);
        let holds_recent = self.holds_recent(raft, from);
        let Some(follower) = self.followers.get_mut(from) else { return };
        follower.report = response.report;
        follower.round = follower.round.max(response.round);
        follower.heard(raft.now, holds_recent);
        // The entry that would let a full follower truncate may be one that it has no room for.
        let is_stuck = response.report.full_since.is_some_and(|base| base < raft.store().base());
        if is_stuck && raft.now >= follower.snapshot_at {
            follower.snapshot_at = raft.now + raft.config.timing.election_max;
            send_checkpoint(raft, from, SnapshotReason::FollowerFull);
        }
    }

    pub fn on_append_accepted(&mut self, raft: &mut RaftCore, from: BrokerId, through: LogIndex) {
        if through <= raft.store().last.index && !self.is_withheld(raft, from) {
            let is_news = through > raft.raft_rs.matched(from);
            self.step(raft, from, RaftInput::AppendAccepted { through });
            // It has installed an earlier checkpoint than raft-rs waits for.
            if is_news && self.sends_snapshot(raft, from) {
                self.resend(raft, from);
            }
            self.note_progress(raft, from);
        }
    }

    pub fn on_append_rejected(
        &mut self,
        raft: &mut RaftCore,
        from: BrokerId,
        rejected: AppendRejected,
    ) {
        let AppendRejected { after, hint, .. } = rejected;
        let start = raft.store().checkpoint.position;
        // raft-rs would search for such a term below index 0.
        if start.index == LogIndex(0) && hint.term < start.term {
            return;
        }
        let aim = |raft: &RaftCore| raft.raft_rs.progress(from).map(|it| (it.state, it.next_idx));
        let aim_before = aim(raft);
        self.step(raft, from, RaftInput::AppendRejected { after, hint });
        let has_gone_back = aim(raft) != aim_before;
        if let Some(Follower { inflights, .. }) = self.followers.get_mut(from)
            && (has_gone_back || inflights.is_lost_without(after))
        {
            inflights.write_off();
        }
        self.note_progress(raft, from);
    }

    fn step(&mut self, raft: &mut RaftCore, from: BrokerId, input: RaftInput) {
        raft.step(from, raft.term(), input);
        self.ship(raft);
    }

    fn note_progress(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        raft.raft_rs.skip_acknowledged(peer);
        let holds_recent = self.holds_recent(raft, peer);
        let Some(follower) = self.followers.get_mut(peer) else { return };
        follower.heard(raft.now, holds_recent);
        follower.inflights.land(raft.now, raft.raft_rs.matched(peer));
    }
}

fn send_checkpoint(raft: &mut RaftCore, peer: BrokerId, why: SnapshotReason) {
    raft.tell(RaftEvent::SentSnapshot { to: peer, through: raft.store().base(), why });
    let checkpoint = raft.checkpoint_for(peer);
    raft.send(peer, Rpc::InstallSnapshot { term: raft.term(), checkpoint });
}
