//! The other side of a repair. Every replica gives copies, in any role, and even if it is damaged
//! elsewhere itself.
//!
//! Invariant: it denies having helped to commit an entry only if it knows of no write that it has lost.

use std::collections::BTreeMap;

use weir_log::{Entry, Standing};
use weir_types::{BrokerId, LogIndex, Position};

use crate::message::{NoCopy, Piece, Rpc, WantedCopy};
use crate::raft_core::{RaftCore, ReadFor};

#[derive(Default)]
pub(crate) struct Donor {
    /// What each peer asked for last, until that has been read.
    asked: BTreeMap<BrokerId, WantedCopy>,
    /// A peer has lost its checkpoint at this index, and this replica's own is older.
    pub checkpoint_wanted: Option<LogIndex>,
}

impl Donor {
    pub fn on_repair_request(&mut self, raft: &mut RaftCore, from: BrokerId, wanted: WantedCopy) {
        let (store, start) = (raft.store(), wanted.start());
        if store.exists() && store.base() >= start.index {
            let answer = if store.damage.checkpoint {
                Rpc::RepairRefused(wanted, NoCopy::DamagedThrough(store.base()))
            } else {
                Rpc::RepairSnapshot(raft.checkpoint_for(from))
            };
            return raft.send_or_keep(from, answer);
        }
        if !store.exists() || !store.holds(start) {
            let why = match raft.standing {
                Standing::Incomplete => NoCopy::MaybeLost,
                Standing::Current | Standing::Unproven => NoCopy::NotInLog,
            };
            return raft.send_or_keep(from, Rpc::RepairRefused(wanted, why));
        }
        match wanted {
            WantedCopy::Checkpoint(position) => self.prepare_checkpoint(raft, from, position),
            WantedCopy::Entries { first, last } => {
                self.asked.insert(from, wanted);
                let reader = ReadFor::Repair(from);
                if let Some(entries) = raft.load(reader, first.index..=last, u64::MAX) {
                    self.on_read(raft, from, entries);
                }
            }
        }
    }

    /// The entries up to a checkpoint make it again. The peer will ask once more.
    fn prepare_checkpoint(&mut self, raft: &mut RaftCore, peer: BrokerId, position: Position) {
        let damage = &raft.store().damage;
        if damage.checkpoint || damage.first_entry().is_some_and(|it| it <= position.index) {
            let why = NoCopy::DamagedThrough(position.index);
            return raft
                .send_or_keep(peer, Rpc::RepairRefused(WantedCopy::Checkpoint(position), why));
        }
        self.checkpoint_wanted = Some(position.index);
        // Only what is committed gets into a checkpoint, and there may be no leader to say so.
        if position.index > raft.store().commit && !raft.raft_rs.is_leader() {
            raft.append_copied(Vec::new(), position.index);
        }
    }

    /// The peer may have asked for something else since these were read.
    pub fn on_read(&mut self, raft: &mut RaftCore, to: BrokerId, entries: Vec<Entry>) {
        let Some(start) = self.asked.remove(&to).map(WantedCopy::start) else { return };
        if entries.first().is_some_and(|first| first.position == start)
            && let Some(after) = raft.store().position_at(LogIndex(start.index.0 - 1))
        {
            raft.send_or_keep(to, Rpc::RepairEntries(Piece { after, entries }));
        }
    }

    /// The read for this peer has found these entries damaged.
    pub fn on_damage(
        &mut self,
        raft: &mut RaftCore,
        to: BrokerId,
        first: LogIndex,
        last: LogIndex,
    ) {
        if let Some(wanted) = self.asked.remove(&to)
            && (first..=last).contains(&wanted.start().index)
        {
            let known = raft.store().damage.run_at(last).map_or(last, |run| *run.end());
            raft.send_or_keep(to, Rpc::RepairRefused(wanted, NoCopy::DamagedThrough(known)));
        }
    }
}
