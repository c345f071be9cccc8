//! What a replica does when it hears that a disk has been superseded: a peer's, or its own.
//!
//! Invariant (I12): from then on nothing that the superseded disk has said counts here.

use weir_types::BrokerId;
use weir_wal::Standing;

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
        self.goal = self.as_leader().map(|_| self.local.store().last.index);
    }

    pub(super) fn on_new_disks(&mut self, brokers: &[BrokerId]) {
        let local = &mut self.local;
        if brokers.contains(&local.config.me) && local.disks.is_superseded() {
            return self.stand_down();
        }
        match &mut self.role {
            Role::Mute(rejoin) => rejoin.on_registry_changed(local),
            Role::Leader(leader) => brokers.iter().for_each(|&it| leader.on_new_life(local, it)),
            // It may have counted the vote of an old disk.
            _ if local.library.is_candidate() => local.library.step_down(),
            _ => {}
        }
    }

    /// Two learners can have had one id. Nobody would ever heed the one that was not promoted.
    pub(super) fn stand_down_if_another_was_promoted(&mut self) {
        let local = &self.local;
        if local.standing == Standing::Current && !local.disks.is_registered() && local.is_voter() {
            self.stand_down();
        }
    }

    /// Its broker may have acknowledged entries with the other disk, so this one is a lost disk.
    pub(super) fn stand_down(&mut self) {
        if self.local.store().exists() {
            self.local.tell(RaftEvent::Mute(MuteReason::Superseded));
            self.was_superseded = true;
        }
        if !self.is_mute() {
            self.step_down(StepDownReason::Superseded);
            self.local.begin_new_life();
            self.copiers = Copiers::default();
            self.goal = None;
            self.role = Role::Mute(Rejoin::new(&self.local));
        }
        self.local.doubt();
        if let Role::Mute(rejoin) = &mut self.role {
            rejoin.on_superseded(&self.local);
        }
    }
}
