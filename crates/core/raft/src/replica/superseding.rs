//! What a replica does when it hears that a disk has been superseded: a peer's, or its own.
//!
//! Invariant (I12): from then on nothing that the superseded disk has said counts here.

use weir_log::Standing;
use weir_types::BrokerId;

use super::{Replica, Role};
use crate::RaftEvent;
use crate::raft_event::{MuteReason, StepDownReason};
use crate::rejoin::{Copiers, Rejoin};

impl Replica {
    /// Whether it has heard, since the last call, that another disk has taken its place.
    pub fn take_superseded(&mut self) -> bool {
        std::mem::take(&mut self.was_superseded)
    }

    /// It has not caught up again until a leader has said how far the log is committed.
    pub fn catch_up_again(&mut self) {
        self.goal = self.as_leader().map(|_| self.raft.store().last.index);
    }

    pub(super) fn on_new_disks(&mut self, brokers: &[BrokerId]) {
        let raft = &mut self.raft;
        if brokers.contains(&raft.config.me) && raft.disks.is_superseded() {
            return self.go_mute();
        }
        match &mut self.role {
            Role::Mute(rejoin) => rejoin.on_registry_changed(raft),
            Role::Leader(leader) => brokers.iter().for_each(|&it| leader.on_new_boot(raft, it)),
            // It may have counted the vote of an old disk.
            _ if raft.raft_rs.is_candidate() => raft.raft_rs.step_down(),
            _ => {}
        }
    }

    /// Two learners can have had one id. Nobody would ever heed the one that was not promoted.
    pub(super) fn go_mute_if_another_was_promoted(&mut self) {
        let raft = &self.raft;
        if raft.standing == Standing::Current && !raft.disks.is_registered() && raft.is_voter() {
            self.go_mute();
        }
    }

    /// Its broker may have acknowledged entries with the other disk, so this one is a lost disk.
    pub(super) fn go_mute(&mut self) {
        if self.raft.store().exists() {
            self.raft.tell(RaftEvent::Mute(MuteReason::Superseded));
            self.was_superseded = true;
        }
        if !self.is_mute() {
            self.step_down(StepDownReason::Superseded);
            self.raft.begin_new_boot();
            self.copiers = Copiers::default();
            self.goal = None;
            self.role = Role::Mute(Rejoin::new(&self.raft));
        }
        self.raft.doubt();
        if let Role::Mute(rejoin) = &mut self.role {
            rejoin.on_superseded(&self.raft);
        }
    }
}
