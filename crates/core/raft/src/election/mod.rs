//! Campaigning and voting (Raft §5.2).
//!
//! Elections use pre-vote and leader stickiness (thesis §9.6, §4.2.3): a replica that has heard
//! from its leader lately ignores candidates. So one member's bad link cannot depose a healthy
//! leader.
//!
//! Invariant (I12): only a replica whose disk is current campaigns or votes.

mod ouster;
mod starvation;
mod timer;

use weir_log::{Standing, footprint};
use weir_types::{BrokerId, Moment, Term};

pub(crate) use self::ouster::{Ouster, OusterStep};
use self::timer::Timer;
use crate::message::{Campaign, VoteRequest, VoteResponse};
use crate::raft_core::{RaftCore, RaftInput};
use crate::raft_event::{CampaignReason, VoteRefusal};
use crate::{RaftEvent, ReplicaConfig};

/// More turns than a log has voters.
const LATE_TURNS: u32 = 10;

pub(crate) struct Election {
    pub timer: Timer,
    pub ouster: Ouster,
    greet_at: Moment,
}

impl Election {
    pub fn new(config: &ReplicaConfig, now: Moment) -> Self {
        Self { timer: Timer::new(config, now), ouster: Ouster::default(), greet_at: now }
    }

    /// Voters get to know each other's boot ids ahead of need, so that no election waits for that.
    pub fn greet_voters(&mut self, raft: &mut RaftCore) {
        if raft.now >= self.greet_at && raft.is_voter() {
            for voter in raft.store().voters().clone() {
                if voter != raft.config.me {
                    raft.greet_if_stranger(voter);
                }
            }
            self.greet_at = raft.now + raft.config.timing.heartbeat * 2;
        }
    }

    /// A sole voter has nobody to wait for.
    pub fn is_due(&self, raft: &RaftCore) -> bool {
        raft.now >= self.timer.due() || (raft.store().voters().len() == 1 && may_campaign(raft))
    }

    /// Gives up on the leader. Returns whether this replica could campaign in its place.
    pub fn time_out(&mut self, raft: &mut RaftCore) -> bool {
        let why = match (self.timer.suspected(), raft.raft_rs.leader()) {
            (_, Some(leader)) if self.ouster.shuns(raft, leader) => {
                CampaignReason::LeaderLimps(leader)
            }
            (Some(leader), Some(_)) => CampaignReason::SocketClosed(leader),
            (None, Some(leader)) => CampaignReason::LeaderSilent(leader),
            (_, None) => CampaignReason::NoLeader,
        };
        self.timer.restart(raft.now);
        // If it never campaigned, a log would stay without a leader when no other is as long as its
        // own.
        let lets_others_lead = raft.avoids_leading()
            && raft.store().voters().len() > 1
            && !self.timer.has_long_heard_no_leader(raft.now);
        let campaigns = may_campaign(raft) && !lets_others_lead;
        if campaigns {
            raft.tell(RaftEvent::PreVoting(why));
            raft.step(raft.config.me, Term(0), RaftInput::TimedOut);
        } else {
            raft.raft_rs.forget_leader();
        }
        campaigns
    }

    /// If the peer leads, asks it for a sign of life and prepares to campaign without one. Voters
    /// take turns in the order of their ids, so that they do not split the vote.
    pub fn suspect(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        let me = raft.config.me;
        if raft.raft_rs.leader() != Some(peer) || peer == me || self.timer.has_suspicion() {
            return;
        }
        if !raft.is_voter() {
            return self.timer.wait(raft.now);
        }
        self.campaign_in_turn(raft, peer);
        raft.challenge(peer);
    }

    /// Prepares to replace the leader, after the voters with lower ids have tried.
    pub fn campaign_in_turn(&mut self, raft: &RaftCore, leader: BrokerId) {
        let me = raft.config.me;
        let ahead = raft.store().voters().range(..me).filter(|&&voter| voter != leader).count();
        // One that could not serve at once lets all the others go first.
        let delay = if raft.is_applying_from_disk() { LATE_TURNS } else { 0 };
        let delay = delay + if raft.orders.quarantined.contains(&me) { LATE_TURNS / 2 } else { 0 };
        self.timer.suspect(raft.now, leader, ahead as u32 + delay);
    }

    /// The peer has a new boot id, so if it led, it no longer does. Nor does its vote count (I12): it
    /// may rejoin without hearing of this term, if this replica loses its disk too.
    pub fn on_restart_of(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if raft.raft_rs.has_vote_of(peer) {
            raft.raft_rs.step_down();
        }
        if raft.raft_rs.leader() == Some(peer) {
            self.suspect(raft, peer);
            self.timer.close_suspicion();
            raft.raft_rs.forget_leader();
        }
    }

    /// A peer has just become reachable, and may have missed the vote request.
    pub fn request_votes_again(&mut self, raft: &RaftCore) {
        if raft.raft_rs.is_pre_candidate() {
            self.timer.retry_if_eager(raft.now);
        }
    }

    /// RequestVote (Raft §5.2), with pre-vote and leader stickiness (thesis §9.6, §4.2.3).
    pub fn on_vote_request(&mut self, raft: &mut RaftCore, from: BrokerId, request: VoteRequest) {
        let VoteRequest { term, campaign, last } = request;
        if campaign == Campaign::PreVote
            && let Some(leader) = self.ouster.join(raft)
        {
            self.campaign_in_turn(raft, leader);
        }
        let has_live_leader =
            raft.raft_rs.is_leader() || self.timer.heard_leader_recently(raft.now);
        if let Some(why) = reason_to_refuse(raft, from, request, has_live_leader) {
            let is_pre_vote = campaign == Campaign::PreVote;
            raft.tell(RaftEvent::RefusedVote { candidate: from, is_pre_vote, why });
        }
        if raft.standing != Standing::Current {
            return;
        }
        let vote_before = raft.raft_rs.vote();
        raft.step(from, term, RaftInput::VoteRequest { campaign, last, has_live_leader });

        let vote = raft.raft_rs.vote();
        let may_win_pre_vote =
            campaign == Campaign::PreVote && last >= raft.store().last && term > vote.term;
        if vote != vote_before && vote.voted_for == Some(from) {
            assert!(
                last >= raft.store().last,
                "no vote goes to a log that is behind (Raft §5.4.1)"
            );
            raft.tell(RaftEvent::Voted { candidate: from });
            self.timer.wait(raft.now);
        } else if may_win_pre_vote && from < raft.config.me {
            // Of two that campaign at once, the one with the higher id gives way.
            let withdraws = raft.raft_rs.is_pre_candidate();
            if withdraws {
                raft.raft_rs.step_down();
            }
            self.timer.give_way(raft.now, withdraws);
        } else if campaign == Campaign::PreVote
            && last < raft.store().last
            && !has_live_leader
            && raft.raft_rs.leader().is_some()
        {
            // Both miss the leader, and only this one can win.
            self.timer.campaign_now(raft.now);
        }
    }

    pub fn on_vote_response(
        &mut self,
        raft: &mut RaftCore,
        from: BrokerId,
        response: VoteResponse,
    ) {
        let VoteResponse { term, campaign, granted } = response;
        if granted && (!raft.raft_rs.is_log_durable() || is_premature(raft, from)) {
            return;
        }
        let was_pre_candidate = raft.raft_rs.is_pre_candidate();
        raft.step(from, term, RaftInput::VoteResponse { campaign, granted });
        if was_pre_candidate && raft.raft_rs.is_candidate() {
            raft.tell(RaftEvent::Campaigning(CampaignReason::WonPreVote));
            // An election takes two fsyncs, and campaigning again would only void it.
            self.timer.wait(raft.now);
        }
    }

    /// TimeoutNow (thesis §3.10): the leader has chosen this replica, so it skips the pre-vote.
    pub fn on_timeout_now(&mut self, raft: &mut RaftCore, from: BrokerId, term: Term) {
        if may_campaign(raft) && term == raft.term() {
            raft.step(from, term, RaftInput::TimeoutNow);
            if raft.raft_rs.is_candidate() {
                raft.tell(RaftEvent::Campaigning(CampaignReason::Transfer(from)));
            }
            self.timer.wait(raft.now);
        }
    }
}

/// For the broker's log. raft-rs decides, and does not say why.
fn reason_to_refuse(
    raft: &RaftCore,
    candidate: BrokerId,
    VoteRequest { term, campaign, last }: VoteRequest,
    has_live_leader: bool,
) -> Option<VoteRefusal> {
    let (vote, ours) = (raft.raft_rs.vote(), raft.store().last);
    let has_leader = has_live_leader && raft.raft_rs.leader().is_some();
    if raft.standing != Standing::Current {
        Some(VoteRefusal::DiskUnproven)
    } else if term < vote.term {
        Some(VoteRefusal::OldTerm(term))
    } else if has_leader && campaign != Campaign::Transfer {
        Some(VoteRefusal::HasLeader)
    } else if last < ours {
        Some(VoteRefusal::ShorterLog { theirs: last, ours })
    } else {
        let other = vote.voted_for.filter(|&other| term == vote.term && other != candidate);
        other.map(VoteRefusal::VotedFor)
    }
}

/// raft-rs insists that a new leader's log is durable, and its first entry needs room.
fn may_campaign(raft: &RaftCore) -> bool {
    raft.standing == Standing::Current
        && !raft.orders.is_leaving
        && raft.store().damage.is_empty()
        && raft.is_voter()
        && raft.raft_rs.is_log_durable()
        && raft.writes.is_vote_durable()
        && raft.store().space.room() >= footprint(0)
}

/// While a learner is being promoted, a term must not be won without a majority of the old voters
/// (`leader/replication` says why). If they are odd in number, every majority of the new ones
/// includes one. If not, the learner's vote must not count yet.
fn is_premature(raft: &RaftCore, voter: BrokerId) -> bool {
    raft.store().promotion_of(voter).is_some_and(|it| it.old_voters.len().is_multiple_of(2))
}
