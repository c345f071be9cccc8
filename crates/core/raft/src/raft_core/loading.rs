//! Entries on their way out of the log: to a peer, or to the state machine.
//!
//! Invariant: the state machine is given each committed entry once, in order, after its checkpoint.

use std::ops::RangeInclusive;

use weir_log::{Entry, Membership};
use weir_types::{LogIndex, Moment};

use super::{RaftCore, ReadFor, store};
use crate::{Effect, RaftEvent, ReadId};

/// The most that is applied at one go. After a restart there are hundreds of MB.
const APPLIED_AT_ONCE: u64 = 4 << 20;

impl RaftCore {
    /// The next piece of the log if it is in memory. Otherwise `Replica::read_done` will bring it.
    pub fn load(
        &mut self,
        reader: ReadFor,
        wanted: RangeInclusive<LogIndex>,
        max_bytes: u64,
    ) -> Option<Vec<Entry>> {
        let (from, through) = wanted.into_inner();
        let max_bytes = max_bytes.min(self.config.piece_bytes());
        if let Some(entries) = self.store().cache.piece(from, through, max_bytes) {
            return Some(entries);
        }
        let through = through.min(self.writes.persisted());
        let is_damaged = self.store().damage.run_at(from).is_some() || self.is_repairing();
        if from <= through
            && (!is_damaged || matches!(reader, ReadFor::Repair(_)))
            && let Some(id) = self.reads.start(self.now, reader)
        {
            self.effects.push(Effect::Read { id, from, through, max_bytes: max_bytes as usize });
        }
        None
    }

    /// Whom the read was for, unless it was abandoned.
    pub fn finish_read(&mut self, id: ReadId) -> Option<ReadFor> {
        self.reads.finish(id)
    }

    /// After a read that found nothing, so that a disk at odds with us is not asked in a spin.
    pub fn pause_reads(&mut self, now: Moment) {
        self.reads.pause_until(now + self.config.timing.round_trip());
    }

    /// Forgets entries that the disk holds, first those that nobody is waiting for.
    pub fn shrink_cache(&mut self, replicated: LogIndex) {
        let persisted = self.writes.persisted();
        let cache = &mut self.raft_rs.store_mut().cache;
        cache.shrink(self.config.idle_cache_bytes(), replicated.min(self.applied).min(persisted));
        let left = self.config.memory.entries.saturating_sub(self.orders.lent_memory);
        cache.shrink(left, self.applied.min(persisted));
        cache.shrink(self.config.memory.entries, persisted);
    }

    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    pub fn applied_membership(&self) -> &Membership {
        &self.applied_membership
    }

    /// As after a restart. If it were elected now, it could serve nobody until it had finished.
    pub fn is_applying_from_disk(&self) -> bool {
        let is_on_disk = || self.store().cache.get(self.applied.next()).is_none();
        self.is_restoring
            || self.applied < self.store().commit && (self.has_more_to_apply || is_on_disk())
    }

    pub fn cached_entry(&self, index: LogIndex) -> Option<&Entry> {
        self.store().cache.get(index)
    }

    /// Starts the state machine again from the checkpoint.
    pub fn restore(&mut self) {
        let checkpoint = self.store().checkpoint.clone();
        self.applied = checkpoint.position.index;
        self.applied_membership = checkpoint.membership.clone();
        self.effects.push(Effect::Restore(checkpoint));
    }

    /// A committed entry is durable on a majority, so this does not wait for the local disk.
    pub fn apply_committed(&mut self) {
        let mut bytes = 0;
        self.has_more_to_apply = false;
        while self.applied < self.store().commit
            && !self.store().damage.checkpoint
            && !self.is_restoring
        {
            if bytes >= APPLIED_AT_ONCE {
                self.has_more_to_apply = true;
                return;
            }
            let next = self.applied.next();
            let Some(entry) = self.store().cache.get(next).cloned() else {
                self.load(ReadFor::StateMachine, next..=self.store().commit, u64::MAX);
                return;
            };
            bytes += entry.footprint();
            self.apply_if_next(entry);
        }
    }

    pub fn apply_if_next(&mut self, entry: Entry) {
        let index = entry.position.index;
        if index == self.applied.next() && index <= self.store().commit {
            self.applied = index;
            if let Some(membership) = store::membership_in(&entry) {
                self.tell(RaftEvent::MembershipChanged(membership.clone()));
                self.applied_membership = membership;
            }
            self.effects.push(Effect::Apply(entry));
        }
    }
}
