//! Keeping each follower's log up with the leader's.
//!
//! Invariant: what a follower acknowledged counts only while that life of it lasts (I12).

use raft::ProgressState;
use weir_types::{BrokerId, LogIndex, Position};
use weir_wal::{Entry, EntryKind};

use super::follower::Follower;
use super::followers::{Followers, is_quorum};
use crate::local::{Input, Local, Promotion, Reader, Shipment};
use crate::message::{Alive, Append, Body, Heartbeat, Mismatch, Piece};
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
    pub(super) fn new(local: &Local) -> Self {
        let mut followers = Followers::default();
        followers.enrol(local);
        Self { followers, first: local.store().last.index, recent_commit: local.store().commit }
    }

    pub(super) fn followers(&self) -> &Followers {
        &self.followers
    }

    /// The leader has committed both an entry of its own term and the latest membership.
    pub(super) fn is_settled(&self, local: &Local) -> bool {
        local.store().commit >= self.first && local.store().pending_membership().is_none()
    }

    pub(super) fn holds_recent(&self, local: &Local, peer: BrokerId) -> bool {
        local.library.matched(peer) >= self.recent_commit
    }

    /// The leader has added an entry of this kind and footprint to its log.
    pub(super) fn on_proposal(&mut self, local: &mut Local, kind: EntryKind, bytes: u64) {
        self.followers.all_mut().for_each(|follower| follower.window.log_grew(bytes));
        if kind == EntryKind::Membership {
            self.followers.enrol(local);
        }
        self.ship(local);
    }

    /// Sends every live follower as much as its window allows.
    pub(super) fn replicate(&mut self, local: &mut Local) {
        let last = local.store().last.index;
        for peer in self.followers.ids() {
            while let Some(next) = self.next_to_send(local, peer).filter(|&next| next <= last) {
                // Those entries are gone, so the library will send the checkpoint.
                if next <= local.store().base() {
                    self.offer(local, peer, Vec::new());
                    break;
                }
                let lane = self.lane_for(next);
                let most = self.followers.get(peer).map_or(0, |it| it.window.piece_bytes_on(lane));
                let Some(entries) = local.load(Reader::Follower(peer), next..=last, most) else {
                    break;
                };
                self.offer(local, peer, entries);
            }
        }
    }

    /// These were read from the disk for the peer, which may have moved on meanwhile.
    pub fn on_read(&mut self, local: &mut Local, peer: BrokerId, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        if self.next_to_send(local, peer) == Some(first) {
            self.offer(local, peer, entries);
        }
    }

    fn next_to_send(&self, local: &Local, peer: BrokerId) -> Option<LogIndex> {
        let (window, progress) = (&self.followers.get(peer)?.window, local.library.progress(peer)?);
        let next = LogIndex(progress.next_idx);
        let has_room = match progress.state {
            ProgressState::Replicate => window.has_room_on(self.lane_for(next)),
            // The library would repeat its probe, entries and all, at every answer to a heartbeat.
            ProgressState::Probe | ProgressState::Snapshot => window.is_empty(),
        };
        let is_open = has_room && !progress.is_paused();
        (is_open && self.followers.is_live(local, peer) && !self.is_withheld(local, peer))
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
    fn is_withheld(&self, local: &Local, peer: BrokerId) -> bool {
        local.store().promotion_of(peer).is_some_and(|Promotion { at, old_voters }| {
            // As with any commit, only an entry of this term makes sure that they will keep it.
            let owed = at.max(self.first);
            let holders = old_voters.iter().filter(|&&voter| local.library.matched(voter) >= owed);
            holders.count() <= old_voters.len() / 2
        })
    }

    fn offer(&mut self, local: &mut Local, peer: BrokerId, entries: Vec<Entry>) {
        local.offer(peer, entries);
        self.ship(local);
    }

    /// Sends what the library has decided to.
    pub fn ship(&mut self, local: &mut Local) {
        while let Some((peer, shipment)) = local.next_shipment() {
            match shipment {
                Shipment::Entries(piece) => self.send_piece(local, peer, piece),
                Shipment::Checkpoint => {
                    let Some(follower) = self.followers.get_mut(peer) else { continue };
                    follower.window.write_off();
                    follower.install_at = local.now + local.config.timing.election_max * 2;
                    send_checkpoint(local, peer, SnapshotReason::EntriesGone);
                }
            }
        }
    }

    /// A piece for a withheld follower is booked and then dropped, as if it had been lost.
    fn send_piece(&mut self, local: &mut Local, peer: BrokerId, piece: Piece) {
        let (base, commit, last) = (local.store().base(), local.store().commit, piece.last().index);
        let lane = self.lane_for(piece.after.index.next());
        let Some(follower) = self.followers.get_mut(peer) else { return };
        follower.told_commit = follower.told_commit.max(last.min(commit));
        if !piece.entries.is_empty() {
            let bytes = piece.entries.iter().map(Entry::footprint).sum();
            follower.window.book(local.now, lane, last, bytes);
        }
        let is_late = follower.window.lane() == Lane::Bulk;
        if !self.is_withheld(local, peer) {
            let append = Append { term: local.term(), base, commit, piece, is_late };
            local.send(peer, Body::Append(append));
        }
    }

    /// All that is done once in each heartbeat.
    pub(super) fn send_heartbeats(&mut self, local: &mut Local) {
        self.recent_commit = local.store().commit;
        for peer in self.followers.ids() {
            self.send_heartbeat(local, peer);
            self.query_if_stuck(local, peer);
        }
        self.hurry_needed_laggards(local);
    }

    pub(super) fn send_heartbeat(&mut self, local: &mut Local, peer: BrokerId) {
        let (term, committed) = (local.term(), local.store().committed());
        let commit = committed.index.min(local.library.matched(peer));
        let goal = (committed.term == term).then_some(committed.index);
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.told_commit = follower.told_commit.max(commit);
        }
        let round = local.confirmation.started();
        local.send(peer, Body::Heartbeat(Heartbeat { term, commit, goal, round }));
    }

    /// To those who hold all that is committed, and do not know that it is.
    pub(super) fn tell_commit(&mut self, local: &mut Local) {
        let commit = local.store().commit;
        for peer in self.followers.ids() {
            let is_unaware = self.followers.get(peer).is_some_and(|it| it.told_commit < commit);
            if is_unaware && local.library.matched(peer) >= commit {
                self.send_heartbeat(local, peer);
            }
        }
    }

    /// A lost append usually shows as a mismatch at the next. When no next can go, an empty one
    /// follows the others down their lane, and asks whether the last of them has arrived.
    fn query_if_stuck(&mut self, local: &mut Local, peer: BrokerId) {
        if !self.followers.is_live(local, peer) {
            return;
        }
        let Some(follower) = self.followers.get_mut(peer) else { return };
        let state = local.library.progress(peer).map(|progress| progress.state);
        if state == Some(ProgressState::Snapshot) && local.now >= follower.install_at {
            return self.resend(local, peer);
        }
        let patience = local.config.timing.heartbeat;
        let Some(index) = follower.window.query(local.now, patience) else { return };
        let Some(term) = local.store().term_at(index) else {
            // They have been sealed meanwhile, so the checkpoint takes their place.
            return self.resend(local, peer);
        };
        self.send_piece(
            local,
            peer,
            Piece { after: Position { term, index }, entries: Vec::new() },
        );
    }

    /// When no majority can do without a laggard, pacing it would only keep the producers waiting.
    fn hurry_needed_laggards(&mut self, local: &Local) {
        let timing = local.config.timing;
        let is_prompt = |it: &Follower| {
            it.was_heard_within(timing.heartbeat * 2, local.now)
                && it.window.lane() == Lane::Data
                && it.report.disk_lag < timing.stall
        };
        let live = || self.followers.live_voters(local);
        if is_quorum(local, live().filter(|(_, it)| is_prompt(it)).count()) {
            return;
        }
        let laggards: Vec<_> = live().filter(|(_, it)| !is_prompt(it)).map(|(id, _)| id).collect();
        for laggard in laggards {
            if let Some(follower) = self.followers.get_mut(laggard) {
                follower.window.hurry();
            }
        }
    }

    /// Takes whatever is on its way to the peer for lost.
    pub fn resend(&mut self, local: &mut Local, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.window.write_off();
            local.library.probe(peer);
        }
    }

    /// Takes it that the peer holds nothing, until it says otherwise.
    pub(super) fn start_over_with(&mut self, local: &mut Local, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            follower.window.write_off();
            local.library.reset_progress(peer);
        }
    }

    /// Its disk may hold less than its last life acknowledged.
    pub(super) fn on_new_life(&mut self, local: &mut Local, peer: BrokerId) {
        if let Some(follower) = self.followers.get_mut(peer) {
            *follower = Follower::new(local.now);
            local.library.reset_progress(peer);
            self.send_heartbeat(local, peer);
        }
    }
}

/// The followers' answers, if they are of this term.
impl Replication {
    pub fn on_alive(&mut self, local: &mut Local, from: BrokerId, alive: Alive) {
        self.step(local, from, Input::Alive);
        let holds_recent = self.holds_recent(local, from);
        let Some(follower) = self.followers.get_mut(from) else { return };
        follower.report = alive.report;
        follower.round = follower.round.max(alive.round);
        follower.heard(local.now, holds_recent);
        // The entry that would let a full follower truncate may be one that it has no room for.
        let is_stuck = alive.report.full_since.is_some_and(|base| base < local.store().base());
        if is_stuck && local.now >= follower.install_at {
            follower.install_at = local.now + local.config.timing.election_max;
            send_checkpoint(local, from, SnapshotReason::FollowerFull);
        }
    }

    pub fn on_appended(&mut self, local: &mut Local, from: BrokerId, through: LogIndex) {
        if through <= local.store().last.index && !self.is_withheld(local, from) {
            self.step(local, from, Input::Appended { through });
            self.note_progress(local, from);
        }
    }

    pub fn on_mismatch(&mut self, local: &mut Local, from: BrokerId, mismatch: Mismatch) {
        let Mismatch { after, guess, .. } = mismatch;
        let start = local.store().checkpoint.position;
        // The library would search for such a term below index 0.
        if start.index == LogIndex(0) && guess.term < start.term {
            return;
        }
        let aim = |local: &Local| local.library.progress(from).map(|it| (it.state, it.next_idx));
        let aim_before = aim(local);
        self.step(local, from, Input::Mismatch { after, guess });
        let has_gone_back = aim(local) != aim_before;
        if let Some(Follower { window, .. }) = self.followers.get_mut(from)
            && (has_gone_back || window.is_lost_without(after))
        {
            window.write_off();
        }
        self.note_progress(local, from);
    }

    fn step(&mut self, local: &mut Local, from: BrokerId, input: Input) {
        local.step(from, local.term(), input);
        self.ship(local);
    }

    fn note_progress(&mut self, local: &mut Local, peer: BrokerId) {
        local.library.skip_acknowledged(peer);
        let holds_recent = self.holds_recent(local, peer);
        let Some(follower) = self.followers.get_mut(peer) else { return };
        follower.heard(local.now, holds_recent);
        follower.window.land(local.now, local.library.matched(peer));
    }
}

fn send_checkpoint(local: &mut Local, peer: BrokerId, why: SnapshotReason) {
    local.tell(RaftEvent::SentSnapshot { to: peer, through: local.store().base(), why });
    let checkpoint = local.checkpoint_for(peer);
    local.send(peer, Body::Install { term: local.term(), checkpoint });
}
