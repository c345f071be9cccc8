//! The replica: how it starts, and how it goes from one role to the next.
//!
//! Its methods are the crate's interface. What happens to it is in `events`, what the node wants of
//! it in `requests`, and what the node can ask in `status`.

mod damage;
mod events;
mod remains;
mod requests;
mod status;
mod superseding;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use weir_log::{Checkpoint, Recovered, Standing, Vote};
use weir_types::{LogIndex, Moment, Position, Term};

pub use self::damage::DamageNews;
pub use self::remains::Remains;

use self::damage::DamageCount;
use crate::election::{Election, OusterStep};
use crate::follower_reads::FollowerReads;
use crate::leader::LeaderState;
use crate::raft_core::{LogStore, RaftCore};
use crate::raft_event::{MuteReason, StepDownReason};
use crate::rejoin::{self, Copiers, Probation, Rejoin};
use crate::repair::{Donor, Repairer};
use crate::snapshot::Snapshots;
use crate::{Effect, RaftEvent, ReplicaConfig, TransferReason};

/// One member of one Raft log. Call `poll` after every batch of other calls, and at `next_wake`.
pub struct Replica {
    raft: RaftCore,
    role: Role,
    election: Election,
    follower_reads: FollowerReads,
    copiers: Copiers,
    repair: Repairer,
    donor: Donor,
    snapshots: Snapshots,
    damage_count: DamageCount,
    /// How far it must apply to have caught up (P9), once that is known.
    goal: Option<LogIndex>,
    /// The last word from a leader was that it is no member.
    is_non_member: bool,
    postponed_truncation: Option<(Position, Bytes)>,
    /// It has heard that it was superseded, and the node has yet to ask.
    was_superseded: bool,
    least_fullness: f64,

    /// Something has happened since the last poll.
    is_stirred: bool,
    wake: Moment,
    overslept: bool,
    polls_without_applying: u8,
}

enum Role {
    Mute(Rejoin),
    OnProbation(Probation),
    /// Or a candidate, which only raft-rs tells apart.
    Follower,
    Leader(LeaderState),
}

impl Replica {
    /// Starts from what the disk holds, or from an empty disk. Mute unless the disk is current.
    pub fn open(config: ReplicaConfig, recovered: Option<Recovered>, now: Moment) -> Self {
        let Some(recovered) = recovered else {
            let mut raft =
                RaftCore::new(config, LogStore::empty(config.quota), Vote::default(), now);
            raft.standing = Standing::Incomplete;
            return Self::new(raft);
        };
        let Recovered { standing, vote, dismissed_at, own_disk, clean_stop, .. } = recovered;
        let registry = recovered.registry.clone();
        let mut raft = RaftCore::new(config, LogStore::recover(config.quota, recovered), vote, now);
        raft.standing = standing;
        raft.dismissed_at = dismissed_at;
        raft.clean_stop = clean_stop;
        raft.recover_disks(own_disk, registry);
        if !raft.store().damage.checkpoint {
            raft.restore();
        }
        let mut replica = Self::new(raft);
        if replica.raft.disks.is_superseded() {
            replica.go_mute();
        }
        replica
    }

    /// Starts without a log, on a broker that dropped its log when it was dismissed.
    pub fn after_dismissal(config: ReplicaConfig, dismissed_at: Position, now: Moment) -> Self {
        let mut replica = Self::open(config, None, now);
        replica.raft.dismissed_at = dismissed_at;
        if let Role::Mute(rejoin) = &mut replica.role {
            rejoin.begin_round(&replica.raft);
        }
        replica
    }

    /// Starts a brand-new log. The caller guarantees that this replica has never existed.
    pub fn seed(config: ReplicaConfig, checkpoint: Checkpoint, now: Moment) -> Self {
        let vote = Vote { term: checkpoint.position.term.max(Term(1)), voted_for: None };
        let mut raft = RaftCore::new(config, LogStore::empty(config.quota), vote, now);
        raft.take_checkpoint(checkpoint);
        raft.resume_in(vote);
        raft.prove();
        Self::new(raft)
    }

    fn new(mut raft: RaftCore) -> Self {
        match raft.standing {
            Standing::Current => {}
            _ if !raft.store().exists() => raft.tell(RaftEvent::Mute(MuteReason::NoLog)),
            Standing::Unproven => raft.tell(RaftEvent::Mute(MuteReason::Unproven)),
            Standing::Incomplete => raft.tell(RaftEvent::Mute(MuteReason::Incomplete)),
        }
        let is_current = raft.standing == Standing::Current;
        Self {
            role: if is_current { Role::Follower } else { Role::Mute(Rejoin::new(&raft)) },
            election: Election::new(&raft.config, raft.now),
            follower_reads: FollowerReads::default(),
            copiers: Copiers::default(),
            repair: Repairer::default(),
            donor: Donor::default(),
            snapshots: Snapshots::default(),
            damage_count: DamageCount::of(&raft.store().damage),
            goal: is_current.then_some(raft.store().commit),
            is_non_member: false,
            postponed_truncation: None,
            was_superseded: false,
            least_fullness: 0.0,
            is_stirred: true,
            wake: raft.now,
            overslept: false,
            polls_without_applying: 0,
            raft,
        }
    }

    /// Runs the timers that are due, and moves the effects to `out`.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<Effect>) {
        if !self.is_stirred && now < self.wake {
            return;
        }
        self.stir(now);
        self.excuse_oversleeping();
        self.snapshots.run(&mut self.raft);
        self.raft.close_idle_offers();
        // Each role may end in the next, which then runs in the same poll.
        let mut wake = self.run_repair().min(self.run_rejoin());
        self.end_probation();
        self.go_mute_if_another_was_promoted();
        self.run_ouster();
        wake = wake.min(self.run_election());
        // The leader waits for a follower's write and its answer, and nobody for its applying. So that
        // comes a poll later than either.
        let is_put_off = matches!(self.role, Role::Follower)
            && self.raft.applied() < self.raft.store().commit
            && self.raft.has_urgent_effects()
            && self.polls_without_applying < 2;
        self.polls_without_applying = if is_put_off { self.polls_without_applying + 1 } else { 0 };
        if !is_put_off {
            self.raft.apply_committed();
        }
        wake = wake.min(self.run_leader()).min(self.raft.hint_if_due());
        let is_follower = matches!(self.role, Role::Follower);
        wake = wake.min(self.follower_reads.run(&mut self.raft, is_follower));
        let replicated = self.as_leader().and_then(|it| it.replicated_everywhere(&self.raft));
        self.raft.shrink_cache(replicated.unwrap_or(self.raft.store().last.index));
        self.wake = wake.min(self.raft.now.next_tick(self.raft.config.timing.heartbeat));
        self.is_stirred = self.raft.has_more_to_apply || is_put_off;
        self.raft.take_effects(out);
    }

    /// While the state machine decodes its checkpoint, it is given no further entries.
    pub fn set_restoring(&mut self, now: Moment, is_restoring: bool) {
        self.stir(now);
        self.raft.is_restoring = is_restoring;
    }

    pub fn next_wake(&self) -> Moment {
        if self.is_stirred { self.raft.now } else { self.wake }
    }

    fn stir(&mut self, now: Moment) {
        self.raft.now = self.raft.now.max(now);
        self.is_stirred = true;
    }

    /// After a pause, what the peers said meanwhile is still in the sockets, so their silence
    /// proves nothing. Not twice running, or a loop that is always late would never time out.
    fn excuse_oversleeping(&mut self) {
        let (now, heartbeat) = (self.raft.now, self.raft.config.timing.heartbeat);
        self.election.timer.note_turn(now, self.wake);
        self.overslept = !self.overslept && now - self.wake > heartbeat;
        if self.overslept {
            self.election.timer.be_patient_until(now + heartbeat);
        }
    }

    /// Like the other `run`s, it returns when to look again.
    fn run_rejoin(&mut self) -> Moment {
        let Role::Mute(rejoin) = &mut self.role else { return Moment::NEVER };
        let Some(probation) = rejoin.run(&mut self.raft) else { return rejoin.next_wake() };
        self.role = Role::OnProbation(probation);
        self.election.timer.wait(self.raft.now);
        Moment::NEVER
    }

    fn end_probation(&mut self) {
        if let Role::OnProbation(Probation(until)) = self.role
            && until <= self.raft.store().commit
        {
            self.role = Role::Follower;
            self.raft.prove();
            self.raft.tell(RaftEvent::Rejoined { last: self.raft.store().last.index });
        }
    }

    fn run_ouster(&mut self) {
        match self.election.ouster.run(&self.raft) {
            Some(OusterStep::Transfer) => self.transfer_leadership(None, TransferReason::Limping),
            Some(OusterStep::Shun(leader)) => self.election.campaign_in_turn(&self.raft, leader),
            None => {}
        }
    }

    fn run_election(&mut self) -> Moment {
        if matches!(self.role, Role::Mute(_) | Role::Leader(_)) || self.raft.orders.is_silenced {
            return Moment::NEVER;
        }
        self.election.greet_voters(&mut self.raft);
        if self.election.is_due(&self.raft) {
            let has_campaigned = self.election.time_out(&mut self.raft);
            self.follow_raft_rs();
            // If it was removed, the leader may be none of the voters that it remembers.
            let wanted = &self.raft.orders.wanted.voters;
            let is_unwanted = !wanted.is_empty() && !wanted.contains(&self.raft.config.me);
            if !has_campaigned || is_unwanted {
                rejoin::query_membership(&mut self.raft);
            }
        }
        self.election.timer.due()
    }

    fn run_leader(&mut self) -> Moment {
        let Role::Leader(leader) = &mut self.role else { return Moment::NEVER };
        let timer = &self.election.timer;
        if leader.has_lost_quorum(&self.raft, timer.quorum_timeout(), timer.patient_until()) {
            let silent = leader.silent_voters(&self.raft);
            self.step_down(StepDownReason::LostQuorum { silent });
            return self.raft.now;
        }
        if leader.is_stalled(&self.raft) {
            self.step_down(StepDownReason::CommitStalled);
            return self.raft.now;
        }
        leader.run(&mut self.raft)
    }

    fn step_down(&mut self, why: StepDownReason) {
        if self.raft.raft_rs.is_leader() {
            self.raft.tell(RaftEvent::SteppedDown(why));
        }
        self.raft.raft_rs.step_down();
        self.follow_raft_rs();
    }

    /// After anything that raft-rs may have heard of: it may have won or lost the lead, and as
    /// leader it may have something to ship.
    fn follow_raft_rs(&mut self) {
        let raft = &mut self.raft;
        match (&self.role, raft.raft_rs.is_leader()) {
            (Role::Follower, true) => {
                self.role = Role::Leader(LeaderState::new(raft));
                self.goal.get_or_insert(raft.store().last.index);
                self.is_non_member = false;
            }
            (Role::Leader(_), false) => {
                self.role = Role::Follower;
                self.election.timer.heard_from_leader(raft.now, raft.config.me);
            }
            (Role::Mute(_) | Role::OnProbation(_), true) => {
                unreachable!("a replica that has not rejoined never campaigns (I12)")
            }
            (Role::Leader(_), true) | (_, false) => {}
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.replication.ship(raft);
        }
    }

    fn as_leader(&self) -> Option<&LeaderState> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            _ => None,
        }
    }
}
