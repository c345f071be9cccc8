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

use bytes::Bytes;
use weir_types::{LogIndex, Moment, Position, Term};
use weir_wal::{Checkpoint, Recovered, Standing, Vote};

pub use self::damage::DamageNews;
pub use self::remains::Remains;

use self::damage::DamageCount;
use crate::election::Election;
use crate::leader::Leader;
use crate::local::{Local, Store};
use crate::raft_event::{MuteReason, StepDownReason};
use crate::rejoin::{self, Copiers, Probation, Rejoin};
use crate::repair::{Donor, Repair};
use crate::snapshot::Snapshots;
use crate::{Effect, RaftEvent, ReplicaConfig};

/// One member of one Raft log. Call `poll` after every batch of other calls, and at `next_wake`.
pub struct Replica {
    local: Local,
    role: Role,
    election: Election,
    copiers: Copiers,
    repair: Repair,
    donor: Donor,
    snapshots: Snapshots,
    damage_count: DamageCount,
    /// How far it must apply to have caught up (P9), once that is known.
    goal: Option<LogIndex>,
    /// The last word from a leader was that it is no member.
    is_ruled_out: bool,
    postponed_truncation: Option<(Position, Bytes)>,
    /// It has heard that it was superseded, and the node has yet to ask.
    was_superseded: bool,

    /// Something has happened since the last poll.
    is_stirred: bool,
    wake: Moment,
    overslept: bool,
}

enum Role {
    Mute(Rejoin),
    OnProbation(Probation),
    /// Or a candidate, which only the library tells apart.
    Follower,
    Leader(Leader),
}

impl Replica {
    /// Starts from what the disk holds, or from an empty disk. Mute unless the disk is current.
    pub fn open(config: ReplicaConfig, recovered: Option<Recovered>, now: Moment) -> Self {
        let Some(recovered) = recovered else {
            let mut local = Local::new(config, Store::empty(config.quota), Vote::default(), now);
            local.standing = Standing::Incomplete;
            return Self::new(local);
        };
        let Recovered { standing, vote, dismissed_at, own_disk, clean_stop, .. } = recovered;
        let registry = recovered.registry.clone();
        let mut local = Local::new(config, Store::recover(config.quota, recovered), vote, now);
        local.standing = standing;
        local.dismissed_at = dismissed_at;
        local.clean_stop = clean_stop;
        local.recover_disks(own_disk, registry);
        if !local.store().damage.checkpoint {
            local.restore();
        }
        let mut replica = Self::new(local);
        if replica.local.disks.is_superseded() {
            replica.stand_down();
        }
        replica
    }

    /// Starts without a log, on a broker that dropped its log when it was dismissed.
    pub fn after_dismissal(config: ReplicaConfig, dismissed_at: Position, now: Moment) -> Self {
        let mut replica = Self::open(config, None, now);
        replica.local.dismissed_at = dismissed_at;
        if let Role::Mute(rejoin) = &mut replica.role {
            rejoin.begin_round(&replica.local);
        }
        replica
    }

    /// Starts a brand-new log. The caller guarantees that this replica has never existed.
    pub fn seed(config: ReplicaConfig, checkpoint: Checkpoint, now: Moment) -> Self {
        let vote = Vote { term: checkpoint.position.term.max(Term(1)), voted_for: None };
        let mut local = Local::new(config, Store::empty(config.quota), vote, now);
        local.take_checkpoint(checkpoint);
        local.resume_in(vote);
        local.prove();
        Self::new(local)
    }

    fn new(mut local: Local) -> Self {
        match local.standing {
            Standing::Current => {}
            _ if !local.store().exists() => local.tell(RaftEvent::Mute(MuteReason::NoLog)),
            Standing::Unproven => local.tell(RaftEvent::Mute(MuteReason::Unproven)),
            Standing::Incomplete => local.tell(RaftEvent::Mute(MuteReason::Incomplete)),
        }
        let is_current = local.standing == Standing::Current;
        Self {
            role: if is_current { Role::Follower } else { Role::Mute(Rejoin::new(&local)) },
            election: Election::new(&local.config, local.now),
            copiers: Copiers::default(),
            repair: Repair::default(),
            donor: Donor::default(),
            snapshots: Snapshots::default(),
            damage_count: DamageCount::of(&local.store().damage),
            goal: is_current.then_some(local.store().commit),
            is_ruled_out: false,
            postponed_truncation: None,
            was_superseded: false,
            is_stirred: true,
            wake: local.now,
            overslept: false,
            local,
        }
    }

    /// Runs the timers that are due, and moves the effects to `out`.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<Effect>) {
        if !self.is_stirred && now < self.wake {
            return;
        }
        self.stir(now);
        self.excuse_oversleeping();
        self.snapshots.run(&mut self.local);
        self.local.close_idle_offers();
        // Each role may end in the next, which then runs in the same poll.
        let mut wake = self.run_repair().min(self.run_rejoin());
        self.end_probation();
        self.stand_down_if_another_was_promoted();
        wake = wake.min(self.run_election());
        self.local.apply_committed();
        wake = wake.min(self.run_leader()).min(self.local.hint_if_idle());
        let replicated = self.as_leader().and_then(|it| it.replicated_everywhere(&self.local));
        self.local.shrink_cache(replicated.unwrap_or(self.local.store().last.index));
        self.wake = wake.min(self.local.now + self.local.config.timing.heartbeat);
        self.is_stirred = false;
        self.local.take_effects(out);
    }

    pub fn next_wake(&self) -> Moment {
        if self.is_stirred { self.local.now } else { self.wake }
    }

    fn stir(&mut self, now: Moment) {
        self.local.now = self.local.now.max(now);
        self.is_stirred = true;
    }

    /// After a pause, what the peers said meanwhile is still in the sockets, so their silence
    /// proves nothing. Not twice running, or a loop that is always late would never time out.
    fn excuse_oversleeping(&mut self) {
        let (now, heartbeat) = (self.local.now, self.local.config.timing.heartbeat);
        self.overslept = !self.overslept && now - self.wake > heartbeat;
        if self.overslept {
            self.election.timer.be_patient_until(now + heartbeat);
        }
    }

    /// Like the other `run`s, it returns when to look again.
    fn run_rejoin(&mut self) -> Moment {
        let Role::Mute(rejoin) = &mut self.role else { return Moment::NEVER };
        let Some(probation) = rejoin.run(&mut self.local) else { return rejoin.next_wake() };
        self.role = Role::OnProbation(probation);
        self.election.timer.wait(self.local.now);
        Moment::NEVER
    }

    fn end_probation(&mut self) {
        if let Role::OnProbation(Probation(until)) = self.role
            && until <= self.local.store().commit
        {
            self.role = Role::Follower;
            self.local.prove();
            self.local.tell(RaftEvent::Rejoined { last: self.local.store().last.index });
        }
    }

    fn run_election(&mut self) -> Moment {
        if matches!(self.role, Role::Mute(_) | Role::Leader(_)) {
            return Moment::NEVER;
        }
        self.election.greet_voters(&mut self.local);
        if self.election.is_due(&self.local) {
            let has_stood = self.election.time_out(&mut self.local);
            self.follow_library();
            // If it was removed, the leader may be none of the voters that it remembers.
            let wanted = &self.local.orders.wanted.voters;
            let is_unwanted = !wanted.is_empty() && !wanted.contains(&self.local.config.me);
            if !has_stood || is_unwanted {
                rejoin::petition(&mut self.local);
            }
        }
        self.election.timer.due()
    }

    fn run_leader(&mut self) -> Moment {
        let Role::Leader(leader) = &mut self.role else { return Moment::NEVER };
        if leader.has_lost_quorum(&self.local, self.election.timer.patient_until()) {
            let silent = leader.silent_voters(&self.local);
            self.step_down(StepDownReason::LostQuorum { silent });
            return self.local.now;
        }
        if leader.is_stalled(&self.local) {
            self.step_down(StepDownReason::CommitStalled);
            return self.local.now;
        }
        leader.run(&mut self.local)
    }

    fn step_down(&mut self, why: StepDownReason) {
        if self.local.library.is_leader() {
            self.local.tell(RaftEvent::SteppedDown(why));
        }
        self.local.library.step_down();
        self.follow_library();
    }

    /// After anything that the library may have heard of: it may have won or lost the lead, and as
    /// leader it may have something to ship.
    fn follow_library(&mut self) {
        let local = &mut self.local;
        match (&self.role, local.library.is_leader()) {
            (Role::Follower, true) => {
                self.role = Role::Leader(Leader::new(local));
                self.goal.get_or_insert(local.store().last.index);
                self.is_ruled_out = false;
            }
            (Role::Leader(_), false) => {
                self.role = Role::Follower;
                self.election.timer.heard_from_leader(local.now, local.config.me);
            }
            (Role::Mute(_) | Role::OnProbation(_), true) => {
                unreachable!("a replica that has not rejoined never campaigns (I12)")
            }
            (Role::Leader(_), true) | (_, false) => {}
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.replication.ship(local);
        }
    }

    fn as_leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            _ => None,
        }
    }
}
