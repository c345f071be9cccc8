//! Leading: taking proposals, sending heartbeats, and giving the lead up when it is time.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::MessageType;
use weir_log::{EntryKind, footprint};
use weir_records::{BrokerId, LogIndex, Moment, Position};

use crate::config::LEADER_BACKLOG_BYTES;
use crate::library::message;
use crate::message::{Alive, Body, Heartbeat};
use crate::replication::Follower;
use crate::{Replica, Round};

/// The entry was not taken, and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica does not lead its log, or cannot take an entry just now")]
pub struct NotLeader;

/// What a replica knows only as leader. It is made afresh each term.
pub(crate) struct Leadership {
    since: Moment,
    /// The index of this term's first entry.
    pub first: LogIndex,
    /// Every other member, voter or learner.
    pub followers: BTreeMap<BrokerId, Follower>,
    heartbeat_at: Moment,
    /// What was committed at the last heartbeat. A follower that holds this much is keeping up.
    pub recent_commit: LogIndex,
    /// The end of the log as of the last poll, and when it last grew.
    last_index: LogIndex,
    grew_at: Moment,
    /// When to tell followers of a commit, unless an append has done so by then.
    tell_commit_at: Moment,
    successor: Option<Successor>,
    /// Non-voters that wait to hear so, and the round that must be confirmed first.
    pub petitions: BTreeMap<BrokerId, Round>,
}

struct Successor {
    broker: BrokerId,
    call_at: Moment,
    deadline: Moment,
}

impl Replica {
    /// Adds one entry. Its fate is known from the position that is later applied at its index.
    ///
    /// Also refused during a hand-over, and rather than exceed the quota or swamp the disk.
    pub fn propose(&mut self, data: Bytes) -> Result<Position, NotLeader> {
        self.propose_as(EntryKind::Command, data)
    }

    /// It leads, is not handing over, and its disk is not swamped.
    pub fn takes_proposals(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.successor.is_none())
            && self.writes.backlog <= LEADER_BACKLOG_BYTES
    }

    pub(crate) fn propose_as(
        &mut self,
        kind: EntryKind,
        data: Bytes,
    ) -> Result<Position, NotLeader> {
        let bytes = footprint(data.len());
        if !self.takes_proposals() || bytes > self.store().space.room_for_proposals() {
            return Err(NotLeader);
        }
        if let Some(leadership) = &mut self.leadership {
            for follower in leadership.followers.values_mut() {
                follower.window.log_grew(bytes);
            }
        }
        let position = self.originate(kind, data);
        self.confirmation.ride_on(position.index);
        self.is_stirred = true;
        Ok(position)
    }

    /// Takes no more proposals, and has the voter stand as soon as it holds every entry. `None`
    /// picks the best one. Nothing happens if the voter is not live or is leaving, nor during
    /// another hand-over.
    pub fn hand_over(&mut self, to: Option<BrokerId>) {
        let candidates = self.heirs().filter(|&voter| to.is_none_or(|to| to == voter));
        let best = candidates.max_by_key(|&voter| {
            let is_ready =
                self.follower(voter).is_some_and(|follower| !follower.is_applying_from_disk);
            (is_ready, self.wanted.voters.contains(&voter), self.matched(voter))
        });
        if let (Some(broker), Some(leadership)) = (best, &mut self.leadership) {
            let deadline = self.now + self.config.timing.election_min;
            leadership.successor.get_or_insert(Successor { broker, call_at: self.now, deadline });
            self.is_stirred = true;
        }
    }

    /// On a leader, the voters that are live and keeping up, itself included.
    pub fn in_sync(&self, now: Moment) -> Vec<BrokerId> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        let keeps_up = |follower: &Follower| {
            let lately = |at| now - at <= self.config.timing.election_max * 2;
            // An operator who restarts the brokers in turn must not be told that it is still here.
            follower.kept_up_at.is_some_and(lately) && !follower.is_leaving
        };
        let voters = self.store().membership().voters.iter().copied();
        voters.filter(|voter| leadership.followers.get(voter).is_none_or(keeps_up)).collect()
    }

    /// Whether a hand-over to this voter would be brief, and last: it is no more than a moment behind,
    /// and its disk is not much slower than ours.
    pub fn is_fit_to_lead(&self, voter: BrokerId, now: Moment) -> bool {
        let timing = self.config.timing;
        let Some(follower) = self.follower(voter) else { return false };
        self.heirs().any(|heir| heir == voter)
            && !follower.is_applying_from_disk
            && follower.kept_up_at.is_some_and(|at| now - at <= timing.heartbeat * 2)
            && follower.disk_lag < timing.quick_write() + self.writes.lag(now) * 2
    }

    pub(crate) fn start_leading(&mut self, first: LogIndex) {
        self.leadership = Some(Leadership {
            since: self.now,
            first,
            followers: BTreeMap::new(),
            heartbeat_at: self.now,
            recent_commit: self.store().commit,
            last_index: first,
            grew_at: Moment::START,
            tell_commit_at: self.now,
            successor: None,
            petitions: BTreeMap::new(),
        });
        self.enrol_followers();
        self.confirmation.begin_term(first);
        self.goal = self.goal.or(Some(first));
        self.is_dismissed = false;
        self.is_full = false;
    }

    pub(crate) fn stop_leading(&mut self) {
        if self.leadership.take().is_some() {
            self.heard_from_leader(self.config.me);
        }
    }

    pub(crate) fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.stop_leading();
    }

    /// Returns when to look again.
    pub(crate) fn run_leader(&mut self) -> Moment {
        let Some(leadership) = &self.leadership else { return Moment::NEVER };
        if self.now >= leadership.heartbeat_at {
            if self.has_lost_quorum(leadership.since) {
                self.step_down();
                return self.now;
            }
            self.run_heartbeat();
        }
        self.step_toward_wanted();
        self.replicate();
        self.apply_committed();
        self.run_confirmation();
        self.grant_releases();
        self.call_successor();
        let tell_commit_at = self.tell_commit();
        self.leadership
            .as_ref()
            .map_or(self.now, |leadership| leadership.heartbeat_at.min(tell_commit_at))
    }

    fn has_lost_quorum(&self, since: Moment) -> bool {
        let grace = (since + self.config.timing.election_max).max(self.election.patient_until);
        let voters = self.store().membership().voters.len();
        self.now >= grace && self.live_voters().count() < voters / 2
    }

    fn run_heartbeat(&mut self) {
        let commit = self.store().commit;
        let Some(leadership) = &mut self.leadership else { return };
        leadership.heartbeat_at = self.now + self.config.timing.heartbeat;
        leadership.recent_commit = commit;
        for peer in self.followers() {
            self.send_heartbeat(peer);
            self.query_if_stuck(peer);
        }
        self.hurry_needed_laggards();
        self.hand_over_if_stalled();
        self.hand_over_if_full();
    }

    fn hand_over_if_stalled(&mut self) {
        // Only to a follower whose disk is quick. When all are slow, as under overload, moving gains
        // nothing, and the new leader must read a range back through the same slow disk.
        let timing = self.config.timing;
        if self.writes.delay(self.now) >= timing.stall {
            let is_quick = |&voter: &_| {
                self.follower(voter).is_some_and(|f| f.disk_lag < timing.quick_write())
            };
            let best = self.heirs().filter(is_quick).max_by_key(|&voter| self.matched(voter));
            if best.is_some_and(|voter| self.matched(voter) > self.writes.persisted) {
                self.hand_over(best);
            }
        }
    }

    /// A follower with a small quota may fill up and then be elected. It could not propose the entry
    /// that frees it, but a voter with room can.
    fn hand_over_if_full(&mut self) {
        let scant = self.config.quota / 128;
        if self.store().space.room_for_proposals() < scant {
            let rooms = self.heirs().filter_map(|voter| Some((self.follower(voter)?.room, voter)));
            if let Some((room, voter)) = rooms.max()
                && room > scant * 2
            {
                self.hand_over(Some(voter));
            }
        }
    }

    pub(crate) fn send_heartbeat(&mut self, peer: BrokerId) {
        let committed = self.store().committed();
        let commit = committed.index.min(self.matched(peer));
        let goal = (committed.term == self.term()).then_some(committed.index);
        if let Some(follower) = self.follower_mut(peer) {
            follower.told_commit = follower.told_commit.max(commit);
        }
        let round = self.confirmation.started();
        self.send(peer, Body::Heartbeat(Heartbeat { term: self.term(), commit, goal, round }));
    }

    pub(crate) fn on_alive(&mut self, from: BrokerId, alive: Alive) {
        self.step(message(MessageType::MsgHeartbeatResponse, from, alive.term), Vec::new());
        if self.leading() != Some(alive.term) {
            return;
        }
        let (now, base) = (self.now, self.store().base());
        let install_again_at = now + self.config.timing.election_max;
        let keeps_up = self.keeps_up(from);
        let Some(follower) = self.follower_mut(from) else { return };
        follower.is_applying_from_disk = alive.is_applying_from_disk;
        follower.heard(now, keeps_up);
        follower.round = follower.round.max(alive.round);
        follower.quota = alive.quota;
        follower.room = alive.room;
        follower.may_vote = alive.may_vote;
        follower.disk_lag = alive.disk_lag;
        follower.is_leaving = alive.is_leaving;
        // The entry that would let a full follower truncate may be one that it has no room for.
        if alive.full_since.is_some_and(|theirs| theirs < base) && now >= follower.install_at {
            follower.install_at = install_again_at;
            let checkpoint = self.store().checkpoint.clone().into();
            self.send(from, Body::Install { term: alive.term, checkpoint });
        }
    }

    /// On a busy log the next append carries the commit index. On a quiet one, a heartbeat does at
    /// once. Returns when to look again.
    fn tell_commit(&mut self) -> Moment {
        let (now, lull) = (self.now, self.config.timing.round_trip());
        let (last, commit) = (self.store().last.index, self.store().commit);
        let Some(leadership) = &mut self.leadership else { return Moment::NEVER };
        if last != leadership.last_index {
            let is_busy = now - leadership.grew_at < lull;
            leadership.tell_commit_at = if is_busy { now + lull } else { now };
            leadership.last_index = last;
            leadership.grew_at = now;
        }
        if now < leadership.tell_commit_at {
            return leadership.tell_commit_at;
        }
        for peer in self.followers() {
            let holds_all = self.matched(peer) >= commit;
            if holds_all
                && self.follower_mut(peer).is_some_and(|follower| follower.told_commit < commit)
            {
                self.send_heartbeat(peer);
            }
        }
        Moment::NEVER
    }

    fn call_successor(&mut self) {
        let Some(Leadership { successor: Some(successor), .. }) = &self.leadership else { return };
        let Successor { broker, mut call_at, deadline } = *successor;
        if self.now >= call_at && self.matched(broker) == self.store().last.index {
            call_at = self.now + self.config.timing.round_trip();
            self.send(broker, Body::Stand { term: self.term() });
        }
        let may_yet_stand = self.now < deadline && !self.is_follower_leaving(broker);
        if let Some(leadership) = &mut self.leadership {
            leadership.successor = may_yet_stand.then_some(Successor { broker, call_at, deadline });
        }
    }

    /// The other voters that have answered lately.
    pub(crate) fn live_voters(&self) -> impl Iterator<Item = BrokerId> {
        self.store().membership().voters.iter().copied().filter(|&voter| self.is_live(voter))
    }

    /// The live voters that would stand if they were asked to.
    fn heirs(&self) -> impl Iterator<Item = BrokerId> {
        self.live_voters().filter(|&voter| !self.is_follower_leaving(voter))
    }

    fn is_follower_leaving(&self, broker: BrokerId) -> bool {
        self.follower(broker).is_some_and(|follower| follower.is_leaving)
    }

    /// A silent voter counts too. Entries that it has no room for may be the only way to a majority
    /// when it is back, and the entry that would free it would wait behind them for ever.
    pub fn smallest_quota(&self) -> u64 {
        let followers = self.store().membership().voters.iter().filter_map(|&v| self.follower(v));
        followers.map(|follower| follower.quota).fold(self.config.quota, u64::min)
    }
}
