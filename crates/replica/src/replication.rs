//! The leader's side of keeping each follower's log up with its own.
//!
//! Invariant: what a follower acknowledged counts only while that life of it lasts (I12).

use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::MessageType;
use weir_log::Entry;
use weir_records::{BrokerId, LogIndex, Moment, Position, Term};

use crate::cache::cost;
use crate::library::message;
use crate::message::{Append, Body, Stretch};
use crate::reads::Reader;
use crate::window::Window;
use crate::{Lane, Replica, Round};

/// What a leader knows of one life of one follower, beside the library's `Progress`.
pub(crate) struct Follower {
    pub heard_at: Option<Moment>,
    pub kept_up_at: Option<Moment>,
    /// The latest round of confirmation that it has answered.
    pub round: Round,
    pub quota: u64,
    pub room: u64,
    pub may_vote: bool,
    pub disk_lag: Duration,
    pub is_leaving: bool,
    pub is_applying_from_disk: bool,
    /// The highest commit index that it has been sent.
    pub told_commit: LogIndex,
    /// The earliest that it may be sent the checkpoint again.
    pub install_at: Moment,
    pub window: Window,
}

impl Follower {
    fn new(now: Moment) -> Self {
        Self {
            heard_at: None,
            kept_up_at: None,
            round: Round::default(),
            quota: u64::MAX,
            room: 0,
            may_vote: false,
            disk_lag: Duration::ZERO,
            is_leaving: false,
            is_applying_from_disk: false,
            told_commit: LogIndex(0),
            install_at: now,
            window: Window::new(now),
        }
    }

    pub fn heard(&mut self, now: Moment, keeps_up: bool) {
        self.heard_at = Some(now);
        if keeps_up && !self.is_applying_from_disk {
            self.kept_up_at = Some(now);
        }
    }
}

impl Replica {
    pub(crate) fn followers(&self) -> Vec<BrokerId> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        leadership.followers.keys().copied().collect()
    }

    pub(crate) fn follower(&self, peer: BrokerId) -> Option<&Follower> {
        self.leadership.as_ref()?.followers.get(&peer)
    }

    pub(crate) fn follower_mut(&mut self, peer: BrokerId) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.get_mut(&peer)
    }

    /// How far the peer's disk is known to hold our log.
    pub(crate) fn matched(&self, peer: BrokerId) -> LogIndex {
        LogIndex(self.progress(peer).map_or(0, |progress| progress.matched))
    }

    pub(crate) fn is_live(&self, peer: BrokerId) -> bool {
        let heard_at = self.follower(peer).and_then(|follower| follower.heard_at);
        heard_at.is_some_and(|at| self.now - at < self.config.timing.election_max)
    }

    pub(crate) fn keeps_up(&self, peer: BrokerId) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| self.matched(peer) >= leadership.recent_commit)
    }

    /// How far every live follower has the log.
    pub(crate) fn replicated_everywhere(&self) -> LogIndex {
        let last = self.store().last.index;
        let Some(leadership) = &self.leadership else { return last };
        let live = leadership.followers.keys().filter(|&&peer| self.is_live(peer));
        live.map(|&peer| self.matched(peer)).min().unwrap_or(last)
    }

    pub(crate) fn enrol_followers(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let members = self.raft.store().membership();
        let followers = &mut leadership.followers;
        followers.retain(|&peer, _| members.includes(peer));
        for &peer in members.voters.union(&members.learners).filter(|&&m| m != self.config.me) {
            followers.entry(peer).or_insert_with(|| Follower::new(self.now));
        }
    }

    /// The peer has a new life, whose disk may hold less than the last one acknowledged.
    pub(crate) fn forget_progress(&mut self, peer: BrokerId) {
        let now = self.now;
        if let Some(leadership) = &mut self.leadership {
            leadership.petitions.remove(&peer);
        }
        let Some(follower) = self.follower_mut(peer) else { return };
        *follower = Follower::new(now);
        self.reset_progress(peer);
        self.send_heartbeat(peer);
    }

    /// Takes it that the peer holds nothing, until it says otherwise.
    pub(crate) fn start_over_with(&mut self, peer: BrokerId) {
        self.reset_progress(peer);
        if let Some(follower) = self.follower_mut(peer) {
            follower.window.write_off();
        }
    }

    /// Sends every live follower as much as its window allows.
    pub(crate) fn replicate(&mut self) {
        let last = self.store().last.index;
        for peer in self.followers() {
            while let Some(next) = self.next_to_send(peer).filter(|&next| next <= last) {
                // Those entries are gone, so the library will send the checkpoint.
                if next <= self.store().base() {
                    self.offer(peer, Vec::new());
                    break;
                }
                let lane = self.lane_for(next);
                let most = self.follower(peer).map_or(0, |it| it.window.piece_bytes_on(lane));
                let Some(entries) = self.load(Reader::Follower(peer), next..=last, most) else {
                    break;
                };
                self.offer(peer, entries);
            }
        }
    }

    /// These were read from the disk for the peer, which may have moved on meanwhile.
    pub(crate) fn send_entries(&mut self, peer: BrokerId, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        if self.next_to_send(peer) == Some(first) {
            self.offer(peer, entries);
        }
    }

    fn next_to_send(&self, peer: BrokerId) -> Option<LogIndex> {
        let (window, progress) = (&self.follower(peer)?.window, self.progress(peer)?);
        let next = LogIndex(progress.next_idx);
        let has_room = match progress.state {
            ProgressState::Replicate => window.has_room_on(self.lane_for(next)),
            // The library would repeat its probe, entries and all, at every answer to a heartbeat.
            ProgressState::Probe | ProgressState::Snapshot => window.is_empty(),
        };
        let is_open = has_room && !progress.is_paused();
        (is_open && self.is_live(peer) && !self.is_withheld(peer)).then_some(next)
    }

    /// When no majority can do without a laggard, pacing it would only keep the producers waiting.
    pub(crate) fn hurry_needed_laggards(&mut self) {
        let timing = self.config.timing;
        let is_prompt = |it: &Follower| {
            let is_heard = it.heard_at.is_some_and(|at| self.now - at < timing.heartbeat * 2);
            is_heard && it.window.lane() == Lane::Data && it.disk_lag < timing.stall
        };
        let (prompt, others): (Vec<_>, Vec<_>) =
            self.live_voters().partition(|&voter| self.follower(voter).is_some_and(is_prompt));
        if prompt.len() < self.store().membership().voters.len() / 2 {
            for voter in others {
                if let Some(follower) = self.follower_mut(voter) {
                    follower.window.hurry();
                }
            }
        }
    }

    /// No producer waits for an entry that was committed a heartbeat ago.
    fn lane_for(&self, index: LogIndex) -> Lane {
        let is_late =
            self.leadership.as_ref().is_some_and(|leadership| index <= leadership.recent_commit);
        if is_late { Lane::Bulk } else { Lane::Data }
    }

    pub(crate) fn append_of(&self, term: Term, stretch: Stretch) -> Body {
        let (base, commit) = (self.store().base(), self.store().commit);
        Body::Append(Append { term, base, commit, stretch, is_late: false })
    }

    /// A message for a withheld follower is dropped, as if it had been lost.
    pub(crate) fn book_and_send(&mut self, peer: BrokerId, mut body: Body) {
        let (now, timing) = (self.now, self.config.timing);
        match &mut body {
            Body::Append(Append { commit, stretch, is_late, .. }) => {
                let last = stretch.last().index;
                let lane = self.lane_for(stretch.after.index.next());
                let Some(follower) = self.follower_mut(peer) else { return };
                follower.told_commit = follower.told_commit.max(last.min(*commit));
                if !stretch.entries.is_empty() {
                    follower.window.book(now, lane, last, stretch.entries.iter().map(cost).sum());
                }
                *is_late = follower.window.lane() == Lane::Bulk;
                if self.is_withheld(peer) {
                    return;
                }
            }
            Body::Install { .. } => {
                let Some(follower) = self.follower_mut(peer) else { return };
                follower.window.write_off();
                follower.install_at = now + timing.election_max * 2;
            }
            _ => {}
        }
        self.send(peer, body);
    }

    pub(crate) fn on_appended(&mut self, from: BrokerId, term: Term, through: LogIndex) {
        if term == self.term() && (through > self.store().last.index || self.is_withheld(from)) {
            return;
        }
        let mut appended = message(MessageType::MsgAppendResponse, from, term);
        appended.index = through.0;
        self.step(appended, Vec::new());
        self.note_progress(from, term);
    }

    pub(crate) fn on_mismatch(
        &mut self,
        from: BrokerId,
        term: Term,
        after: LogIndex,
        hint: Position,
    ) {
        let start = self.store().checkpoint.position;
        // The library would search for such a term below index 0.
        if start.index == LogIndex(0) && hint.term < start.term {
            return;
        }
        let mut mismatch = message(MessageType::MsgAppendResponse, from, term);
        mismatch.reject = true;
        mismatch.index = after.0;
        mismatch.log_term = hint.term.0;
        mismatch.reject_hint = hint.index.0;
        let before = self.progress(from).map(|progress| (progress.state, progress.next_idx));
        self.step(mismatch, Vec::new());
        let has_gone_back = before != self.progress(from).map(|it| (it.state, it.next_idx));
        if self.leading() == Some(term)
            && let Some(Follower { window, .. }) = self.follower_mut(from)
            && (has_gone_back || window.is_lost_without(after))
        {
            window.write_off();
        }
        self.note_progress(from, term);
    }

    fn note_progress(&mut self, peer: BrokerId, term: Term) {
        if self.leading() != Some(term) {
            return;
        }
        let (now, matched, keeps_up) = (self.now, self.matched(peer), self.keeps_up(peer));
        let Some(progress) = self.progress_mut(peer) else { return };
        // A delayed mismatch can send the library back over what has been acknowledged since.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        let Some(follower) = self.follower_mut(peer) else { return };
        follower.heard(now, keeps_up);
        follower.window.land(now, matched);
    }

    /// A lost append usually shows as a mismatch at the next. When no next can go, an empty one
    /// follows the others down their lane, and asks whether the last of them has arrived.
    pub(crate) fn query_if_stuck(&mut self, peer: BrokerId) {
        let (now, patience) = (self.now, self.config.timing.heartbeat);
        let is_installing = self.state_of(peer) == Some(ProgressState::Snapshot);
        if !self.is_live(peer) {
            return;
        }
        let Some(follower) = self.follower_mut(peer) else { return };
        if is_installing && now >= follower.install_at {
            return self.resend(peer);
        }
        let Some(index) = follower.window.query(now, patience) else { return };
        let Some(term) = self.store().term_at(index) else {
            // They have been sealed meanwhile, so the checkpoint takes their place.
            return self.resend(peer);
        };
        let stretch = Stretch { after: Position { term, index }, entries: Vec::new() };
        self.book_and_send(peer, self.append_of(self.term(), stretch));
    }

    /// Takes whatever is on its way to the peer for lost.
    pub(crate) fn resend(&mut self, peer: BrokerId) {
        let Some(follower) = self.follower_mut(peer) else { return };
        follower.window.write_off();
        if let Some(progress) = self.progress_mut(peer)
            && progress.state != ProgressState::Probe
        {
            progress.become_probe();
        }
    }

    fn state_of(&self, peer: BrokerId) -> Option<ProgressState> {
        self.progress(peer).map(|progress| progress.state)
    }
}
