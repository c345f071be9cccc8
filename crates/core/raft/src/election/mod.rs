//! Standing for election, and voting.
//!
//! A replica that has heard from its leader lately ignores candidates (it is *loyal*), and every
//! election starts with a trial ballot, so one member's bad link cannot depose a healthy leader.
//!
//! Invariant (I12): only a replica whose disk is current stands or votes.

mod timer;

use weir_types::{BrokerId, Moment, Term};
use weir_wal::{Standing, footprint};

use self::timer::Timer;
use crate::local::{Input, Local};
use crate::message::{Ballot, Canvass, Choice};
use crate::raft_event::{CampaignReason, VoteRefusal};
use crate::{RaftEvent, ReplicaConfig};

/// More turns than a log has voters.
const LATE_TURNS: u32 = 10;

pub(crate) struct Election {
    pub timer: Timer,
    greet_at: Moment,
}

impl Election {
    pub fn new(config: &ReplicaConfig, now: Moment) -> Self {
        Self { timer: Timer::new(config, now), greet_at: now }
    }

    /// Voters get to know each other's lives ahead of need, so that no election waits for that.
    pub fn greet_voters(&mut self, local: &mut Local) {
        if local.now >= self.greet_at && local.is_voter() {
            for voter in local.store().voters().clone() {
                if voter != local.config.me {
                    local.greet_if_stranger(voter);
                }
            }
            self.greet_at = local.now + local.config.timing.heartbeat * 2;
        }
    }

    /// A sole voter has nobody to wait for.
    pub fn is_due(&self, local: &Local) -> bool {
        local.now >= self.timer.due() || (local.store().voters().len() == 1 && may_stand(local))
    }

    /// Gives up on the leader. Returns whether this replica could stand in its place.
    pub fn time_out(&mut self, local: &mut Local) -> bool {
        let why = match (self.timer.suspected(), local.library.leader()) {
            (Some(leader), Some(_)) => CampaignReason::SocketClosed(leader),
            (None, Some(leader)) => CampaignReason::LeaderSilent(leader),
            (_, None) => CampaignReason::NoLeader,
        };
        self.timer.restart(local.now);
        // If it never stood, a log would stay without a leader when no other is as long as its own.
        let lets_others_lead = local.orders.avoids_leading
            && local.store().voters().len() > 1
            && !self.timer.has_long_heard_no_leader(local.now);
        let stands = may_stand(local) && !lets_others_lead;
        if stands {
            local.tell(RaftEvent::PreVoting(why));
            local.step(local.config.me, Term(0), Input::TimedOut);
        } else {
            local.library.forget_leader();
        }
        stands
    }

    /// If the peer leads, asks it for a sign of life and prepares to stand without one. Voters take
    /// turns in the order of their ids, so that they do not split the vote.
    pub fn suspect(&mut self, local: &mut Local, peer: BrokerId) {
        let me = local.config.me;
        if local.library.leader() != Some(peer) || peer == me || self.timer.has_suspicion() {
            return;
        }
        if !local.is_voter() {
            return self.timer.wait(local.now);
        }
        let ahead = local.store().voters().range(..me).filter(|&&voter| voter != peer).count();
        // One that could not serve at once lets all the others go first.
        let delay = if local.is_applying_from_disk() { LATE_TURNS } else { 0 };
        self.timer.suspect(local.now, peer, ahead as u32 + delay);
        local.challenge(peer);
    }

    /// The peer has a new life, so if it led, it no longer does.
    pub fn on_restart_of(&mut self, local: &mut Local, peer: BrokerId) {
        if local.library.leader() == Some(peer) {
            self.suspect(local, peer);
            self.timer.close_suspicion();
            local.library.forget_leader();
        }
    }

    /// A peer has just become reachable, and may have missed the canvass.
    pub fn canvass_again(&mut self, local: &Local) {
        if local.library.is_on_trial() {
            self.timer.retry_if_eager(local.now);
        }
    }

    pub fn on_canvass(&mut self, local: &mut Local, from: BrokerId, canvass: Canvass) {
        let Canvass { term, ballot, last } = canvass;
        let is_loyal = local.library.is_leader() || self.timer.is_loyal(local.now);
        if let Some(why) = reason_to_refuse(local, from, canvass, is_loyal) {
            let is_pre_vote = ballot == Ballot::Trial;
            local.tell(RaftEvent::RefusedVote { candidate: from, is_pre_vote, why });
        }
        if local.standing != Standing::Current {
            return;
        }
        let vote_before = local.library.vote();
        local.step(from, term, Input::Canvass { ballot, last, is_loyal });

        let vote = local.library.vote();
        let may_win_trial =
            ballot == Ballot::Trial && last >= local.store().last && term > vote.term;
        if vote != vote_before && vote.voted_for == Some(from) {
            assert!(
                last >= local.store().last,
                "no vote goes to a log that is behind (Raft §5.4.1)"
            );
            local.tell(RaftEvent::Voted { candidate: from });
            self.timer.wait(local.now);
        } else if may_win_trial && from < local.config.me {
            // Of two that stand at once, the one with the higher id gives way.
            let withdraws = local.library.is_on_trial();
            if withdraws {
                local.library.step_down();
            }
            self.timer.give_way(local.now, withdraws);
        }
    }

    pub fn on_vote(&mut self, local: &mut Local, from: BrokerId, choice: Choice) {
        let Choice { term, ballot, granted } = choice;
        if granted && (!local.library.is_log_durable() || is_premature(local, from)) {
            return;
        }
        let was_on_trial = local.library.is_on_trial();
        local.step(from, term, Input::Vote { ballot, granted });
        if was_on_trial && local.library.is_candidate() {
            local.tell(RaftEvent::Campaigning(CampaignReason::WonPreVote));
            // A real ballot takes two fsyncs, and standing again would only void it.
            self.timer.wait(local.now);
        }
    }

    pub fn on_stand(&mut self, local: &mut Local, from: BrokerId, term: Term) {
        if may_stand(local) && term == local.term() {
            local.step(from, term, Input::Stand);
            if local.library.is_candidate() {
                local.tell(RaftEvent::Campaigning(CampaignReason::Transfer(from)));
            }
            self.timer.wait(local.now);
        }
    }
}

/// For the broker's log. The library decides, and does not say why.
fn reason_to_refuse(
    local: &Local,
    candidate: BrokerId,
    Canvass { term, ballot, last }: Canvass,
    is_loyal: bool,
) -> Option<VoteRefusal> {
    let (vote, ours) = (local.library.vote(), local.store().last);
    let has_leader = is_loyal && local.library.leader().is_some();
    if local.standing != Standing::Current {
        Some(VoteRefusal::DiskUnproven)
    } else if term < vote.term {
        Some(VoteRefusal::OldTerm(term))
    } else if has_leader && ballot != Ballot::HandOver {
        Some(VoteRefusal::HasLeader)
    } else if last < ours {
        Some(VoteRefusal::ShorterLog { theirs: last, ours })
    } else {
        let other = vote.voted_for.filter(|&other| term == vote.term && other != candidate);
        other.map(VoteRefusal::VotedFor)
    }
}

/// The library insists that a new leader's log is durable, and its first entry needs room.
fn may_stand(local: &Local) -> bool {
    local.standing == Standing::Current
        && !local.orders.is_leaving
        && local.store().damage.is_empty()
        && local.is_voter()
        && local.library.is_log_durable()
        && local.writes.is_vote_durable()
        && local.store().space.room() >= footprint(0)
}

/// While a learner is being promoted, a term must not be won without a majority of the old voters
/// (`leader/replication` says why). If they are odd in number, every majority of the new ones
/// includes one. If not, the learner's vote must not count yet.
fn is_premature(local: &Local, voter: BrokerId) -> bool {
    local.store().promotion_of(voter).is_some_and(|it| it.old_voters.len().is_multiple_of(2))
}
