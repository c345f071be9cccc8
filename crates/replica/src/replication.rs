//! The leader's side of keeping each follower's log up with its own.
//!
//! Invariant: what a follower acknowledged counts only while that life of it lasts (I12), and at
//! most a window of bytes is on its way to it (I5).

use std::collections::VecDeque;
use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::MessageType;
use weir_log::Entry;
use weir_records::{BrokerId, LogIndex, Moment, Position, Term};

use crate::cache::cost;
use crate::config::WINDOW_BYTES;
use crate::library::message;
use crate::message::{Append, Body};
use crate::reads::Reader;
use crate::{Replica, Round};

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
    /// The highest commit index that it has been sent.
    pub told: LogIndex,
    /// The earliest that it may be sent the checkpoint again.
    pub install_at: Moment,
    /// The last index and the size of each unacknowledged append.
    in_flight: VecDeque<(LogIndex, u64)>,
    in_flight_bytes: u64,
    /// Since when it has had something to acknowledge, and has not.
    owing_since: Moment,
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
            told: LogIndex(0),
            install_at: now,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            owing_since: now,
        }
    }

    fn land(&mut self, through: LogIndex, now: Moment) {
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(last, _)| *last <= through) {
            self.in_flight_bytes -= bytes;
            self.owing_since = now;
        }
    }

    fn write_off(&mut self) {
        self.in_flight.clear();
        self.in_flight_bytes = 0;
    }
}

impl Replica {
    pub(crate) fn followers(&self) -> Vec<BrokerId> {
        self.leadership.iter().flat_map(|leadership| leadership.followers.keys().copied()).collect()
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
        self.leadership.as_ref().is_some_and(|leadership| self.matched(peer) >= leadership.pace)
    }

    /// How far every live follower has the log.
    pub(crate) fn replicated_everywhere(&self) -> LogIndex {
        let followers = self.leadership.iter().flat_map(|leadership| leadership.followers.keys());
        let live = followers.filter(|&&peer| self.is_live(peer));
        live.map(|&peer| self.matched(peer)).min().unwrap_or(self.store().last.index)
    }

    pub(crate) fn enrol_followers(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let members = self.raft.store().membership();
        let followers = &mut leadership.followers;
        followers
            .retain(|peer, _| members.voters.contains(peer) || members.learners.contains(peer));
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

    /// Sends every live follower as much as its window allows.
    pub(crate) fn replicate(&mut self) {
        let last = self.store().last.index;
        for peer in self.followers() {
            while let Some(next) = self.next_to_send(peer).filter(|&next| next <= last) {
                if next <= self.store().base() {
                    self.offer(peer, Vec::new());
                    break;
                }
                let Some(entries) = self.load(Reader::Follower(peer), next, last) else { break };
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
        let (follower, progress) = (self.follower(peer)?, self.progress(peer)?);
        let next = LogIndex(progress.next_idx);
        let is_open = follower.in_flight_bytes < WINDOW_BYTES && !progress.is_paused();
        (is_open && self.is_live(peer) && !self.is_withheld(peer)).then_some(next)
    }

    /// Books a message that the library wants sent, or holds it back as if it had been lost.
    pub(crate) fn clear_for_sending(&mut self, peer: BrokerId, body: &Body) -> bool {
        let (now, timing) = (self.now, self.config.timing);
        match body {
            Body::Append(Append { commit, stretch, .. }) => {
                let last = stretch.last().index;
                let is_pipelined = self.state_of(peer) == Some(ProgressState::Replicate);
                let is_withheld = self.is_withheld(peer);
                let Some(follower) = self.follower_mut(peer) else { return false };
                follower.told = follower.told.max(last.min(*commit));
                if is_pipelined && !stretch.entries.is_empty() {
                    if follower.in_flight.is_empty() {
                        follower.owing_since = now;
                    }
                    let bytes = stretch.entries.iter().map(cost).sum();
                    follower.in_flight.push_back((last, bytes));
                    follower.in_flight_bytes += bytes;
                }
                !is_withheld
            }
            Body::Install { .. } => {
                let Some(follower) = self.follower_mut(peer) else { return false };
                follower.write_off();
                follower.install_at = now + timing.election_max * 2;
                true
            }
            _ => true,
        }
    }

    pub(crate) fn on_appended(&mut self, from: BrokerId, term: Term, through: LogIndex) {
        if term == self.term() && (through > self.store().last.index || self.is_withheld(from)) {
            return;
        }
        let mut appended = message(MessageType::MsgAppendResponse, from, term);
        appended.index = through.0;
        self.step(appended, Vec::new());
        self.take_stock(from, term);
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
        (mismatch.reject, mismatch.index) = (true, after.0);
        (mismatch.log_term, mismatch.reject_hint) = (hint.term.0, hint.index.0);
        self.step(mismatch, Vec::new());
        self.take_stock(from, term);
    }

    fn take_stock(&mut self, peer: BrokerId, term: Term) {
        if self.leading() != Some(term) {
            return;
        }
        let (now, matched, keeps_up) = (self.now, self.matched(peer), self.keeps_up(peer));
        let Some(progress) = self.progress_mut(peer) else { return };
        // A delayed mismatch can send the library back over what has been acknowledged since.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        let is_pipelined = progress.state == ProgressState::Replicate;
        let Some(follower) = self.follower_mut(peer) else { return };
        follower.heard_at = Some(now);
        follower.kept_up_at = keeps_up.then_some(now).or(follower.kept_up_at);
        follower.land(matched, now);
        if !is_pipelined {
            follower.write_off();
        }
    }

    /// A lost append usually shows as a mismatch at the next. This is for when no next can go.
    pub(crate) fn resend_if_stuck(&mut self, peer: BrokerId) {
        let Some(follower) = self.follower(peer) else { return };
        let is_stuck = match self.state_of(peer) {
            Some(ProgressState::Snapshot) => self.now >= follower.install_at,
            _ => {
                // One that is only waiting for its disk has lost nothing.
                let disk_lag = follower.disk_lag.min(self.config.timing.election_max * 2);
                let patience = self.config.timing.heartbeat * 3 + disk_lag;
                !follower.in_flight.is_empty() && self.now - follower.owing_since > patience
            }
        };
        if is_stuck {
            self.resend(peer);
        }
    }

    /// Takes whatever is on its way to the peer for lost.
    pub(crate) fn resend(&mut self, peer: BrokerId) {
        let Some(follower) = self.follower_mut(peer) else { return };
        follower.write_off();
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
