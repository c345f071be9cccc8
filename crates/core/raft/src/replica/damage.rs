//! What a replica does about damage on its disk, whatever its role, and what it tells the node.

use std::time::Duration;

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_log::{Checkpoint, Damage, Standing};
use weir_types::{LogIndex, Moment, Position};

use super::{Replica, Role};
use crate::raft_event::{MuteReason, StepDownReason, TransferReason};
use crate::rejoin::{Copiers, Rejoin};
use crate::{RaftEvent, Trouble};

/// An entry counts as one part, and so does a checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DamageNews {
    pub found: u64,
    /// Put back, or no longer in the log.
    pub repaired: u64,
}

/// How many parts have been found damaged, and what the node has been told.
#[derive(Default)]
pub(super) struct DamageCount {
    found: u64,
    told: DamageNews,
}

impl DamageCount {
    pub fn of(damage: &Damage) -> Self {
        Self { found: damage.parts(), ..Self::default() }
    }
}

impl Replica {
    /// A read of the disk has found this. The replica will repair it.
    pub fn report_damage(&mut self, now: Moment, damage: Damage) {
        self.stir(now);
        self.damage_count.found += self.raft.note_damage(damage);
        if self.raft.is_disk_unreadable() {
            // If no other voter will have it, it keeps the lead, and asks again at the next failed read.
            self.transfer_leadership(None, TransferReason::DiskUnreadable);
        }
    }

    /// A disk whose reads hang leads no more than one whose reads fail.
    pub fn set_reads_hang_for(&mut self, so_long: Option<Duration>) {
        self.raft.orders.reads_hang_for = so_long;
    }

    /// What is known to be damaged, and has not been repaired.
    pub fn damage(&self) -> &Damage {
        &self.raft.store().damage
    }

    /// Its log is known to lack something, so nobody can vouch for it.
    pub fn is_damaged(&self) -> bool {
        !self.damage().is_empty() || self.raft.standing == Standing::Incomplete
    }

    /// The last entry before any damage. `None` without a log, or if its checkpoint is damaged.
    pub fn intact_through(&self) -> Option<Position> {
        let store = self.raft.store();
        let before = store.damage.first_entry().map(|first| LogIndex(first.0 - 1));
        let through = store.position_at(before.unwrap_or(store.last.index));
        through.filter(|_| store.exists() && !store.damage.checkpoint)
    }

    /// Whether a state that has been found elsewhere, as of this committed entry, would take the
    /// place of something damaged: its checkpoint, or an entry up to there. Or else it would spare
    /// reading entries from the disk only to apply them.
    pub fn may_replace_checkpoint(&self, position: Position) -> bool {
        let store = self.raft.store();
        let covers_an_entry = store.damage.first_entry().is_some_and(|it| it <= position.index);
        // A leader's state machine must not be replaced under it.
        let is_free = self.as_leader().is_none() || position.index <= self.applied();
        let to_apply = self.applied().next()..=store.commit;
        let skips_entries = store.damage.is_empty()
            && self.is_applying_from_disk()
            && to_apply.contains(&position.index);
        (store.damage.checkpoint || ((covers_an_entry || skips_entries) && is_free))
            && store.holds(position)
    }

    /// Nothing happens if a peer was quicker.
    pub fn replace_checkpoint(&mut self, position: Position, state: Bytes) {
        if self.may_replace_checkpoint(position) {
            let membership = self.raft.store().membership_at(position.index).clone();
            self.raft.take_checkpoint(Checkpoint { position, membership, state });
            self.is_stirred = true;
        }
    }

    /// A peer has lost its checkpoint at this entry, which has been applied here. It can be repaired
    /// once this log is truncated there, or further on.
    pub fn take_checkpoint_wanted(&mut self) -> Option<LogIndex> {
        let (base, applied) = (self.raft.store().base(), self.applied());
        self.donor.checkpoint_wanted.take_if(|it| *it <= applied).filter(|&it| it > base)
    }

    /// A damaged entry of which no good copy is found, but which was applied in time. So the state
    /// machine still has what it held, and a checkpoint beyond it would end the damage.
    pub fn damage_to_outlive(&self) -> Option<LogIndex> {
        self.repair.stuck_at(&self.raft).filter(|&index| index <= self.applied())
    }

    /// The first damaged entry, if every replica has answered that it has no good copy.
    pub fn lost_entry(&self) -> Option<LogIndex> {
        let index = self.repair.stuck_at(&self.raft)?;
        matches!(self.repair.trouble(&self.raft)?, Trouble::NoGoodCopy { .. }).then_some(index)
    }

    /// The state machine cannot outlive the lost entry. A damaged replica does not campaign, so the
    /// log has no leader until a good copy turns up.
    pub fn step_down_for_damage(&mut self) {
        self.step_down(StepDownReason::Damage);
        self.is_stirred = true;
    }

    /// What has happened since the last call, if anything.
    pub fn take_damage_news(&mut self) -> Option<DamageNews> {
        let DamageCount { found, told } = &mut self.damage_count;
        if told.repaired == *found {
            return None;
        }
        let all = DamageNews { found: *found, repaired: *found - self.raft.store().damage.parts() };
        let told = std::mem::replace(told, all);
        (told != all).then(|| DamageNews {
            found: all.found - told.found,
            repaired: all.repaired - told.repaired,
        })
    }

    /// Returns when to look again.
    pub(super) fn run_repair(&mut self) -> Moment {
        if let Some(index) = self.repair.stuck_at(&self.raft) {
            self.get_out_of_the_way(index);
        }
        loop {
            let others = match &self.role {
                Role::Mute(rejoin) if !self.damage().is_empty() => rejoin.voters(),
                _ => BTreeSet::new(),
            };
            let wake = self.repair.run(&mut self.raft, &others);
            let Some(body) = self.raft.take_kept() else { return wake };
            self.on_body(self.raft.config.me, body);
        }
    }

    /// An entry that only this replica ever had has no good copy, but must not stop the log.
    ///
    /// Another leader would overwrite it. But mute peers elect nobody until they have copied the
    /// best log, which is this one. So then it gives the entry up, and rejoins as a disk that has
    /// lost writes does. That is safe even if a peer gets the entry after saying that it had none.
    fn get_out_of_the_way(&mut self, index: LogIndex) {
        if self.as_leader().is_some() && index > self.applied() {
            self.step_down(StepDownReason::Damage);
            self.repair = Default::default();
        } else if self.leader().is_none() && self.repair.is_uncommitted(&self.raft) {
            self.step_down(StepDownReason::Damage);
            self.raft.tell(RaftEvent::Mute(MuteReason::GaveUpEntries(index)));
            self.raft.begin_new_boot();
            self.raft.give_up_from(index);
            self.copiers = Copiers::default();
            self.goal = None;
            self.role = Role::Mute(Rejoin::new(&self.raft));
        }
    }
}
