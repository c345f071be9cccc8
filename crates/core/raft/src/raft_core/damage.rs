//! What damage does to the log, and a repair.
//!
//! Invariant: the store's damage lies within its log, and is never read for the state machine or
//! for a follower.

use std::time::Duration;

use weir_log::{Change, Damage, Entry};
use weir_types::{BrokerId, LogIndex};

use super::RaftCore;
use crate::message::Rpc;

impl RaftCore {
    /// Takes note of what a read has found, which may be old news. Returns how many parts are new.
    pub fn note_damage(&mut self, found: Damage) -> u64 {
        if !self.store().exists() || self.is_repairing() {
            return 0;
        }
        let store = self.raft_rs.store_mut();
        let before = store.damage.entry_count();
        for run in &found.entries {
            let (first, last) = (*run.start(), *run.end());
            store.damage.add(first.max(store.base().next()), last.min(store.last.index));
        }
        let mut parts = store.damage.entry_count() - before;
        if parts > 0 {
            self.relapses.found(self.now, &found.entries);
        }
        // The one in memory is good.
        if found.checkpoint && !store.damage.checkpoint {
            let checkpoint = store.checkpoint.clone();
            self.write(Change::Truncate(checkpoint));
            parts += 1;
        }
        parts
    }

    /// The entries are consecutive, and the log holds their positions.
    pub fn repair(&mut self, entries: Vec<Entry>) {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        assert!(self.store().holds(last.position), "a repair puts back only what the log holds");
        self.raft_rs.store_mut().damage.remove(first.position.index, last.position.index);
        self.relapses.repaired(first.position.index, last.position.index);
        self.write(Change::Repair(entries));
    }

    /// Lately, damage has come back after each repair.
    pub fn is_disk_unreadable(&self) -> bool {
        self.relapses.is_unreadable(self.now)
    }

    pub fn has_relapsed_within(&self, time: Duration) -> bool {
        self.relapses.is_back_within(self.now, time)
    }

    /// The disk has yet to take a repair, so a read could still find the damage.
    pub fn is_repairing(&self) -> bool {
        !self.writes.is_repair_durable()
    }

    /// Drops the entries from this one on. They may have been acknowledged, so from now on the log
    /// is known to lack something.
    pub fn give_up_from(&mut self, index: LogIndex) {
        assert!(index > self.store().commit, "entry {index} is committed");
        self.doubt();
        self.cut_after(LogIndex(index.0 - 1));
        self.raft_rs.realign(self.writes.persisted());
        self.write(Change::Discard(index));
    }

    /// Like `send`, but what is for this replica itself waits in `take_kept`.
    pub fn send_or_keep(&mut self, to: BrokerId, body: Rpc) {
        if to == self.config.me { self.kept.push_back(body) } else { self.send(to, body) }
    }

    pub fn take_kept(&mut self) -> Option<Rpc> {
        self.kept.pop_front()
    }
}
