//! The other side of a repair. Every replica gives copies, in any role, and even if it is damaged
//! elsewhere itself.
//!
//! Invariant: it denies having helped to commit an entry only if it knows of no write that it has lost.

use std::collections::BTreeMap;

use weir_types::{BrokerId, LogIndex, Position};
use weir_wal::{Entry, Standing};

use crate::local::{Local, Reader};
use crate::message::{Body, NoCopy, Piece, Wanted};

#[derive(Default)]
pub(crate) struct Donor {
    /// What each peer asked for last, until that has been read.
    asked: BTreeMap<BrokerId, Wanted>,
    /// A peer has lost its checkpoint at this index, and this replica's own is older.
    pub checkpoint_wanted: Option<LogIndex>,
}

impl Donor {
    pub fn on_want_copy(&mut self, local: &mut Local, from: BrokerId, wanted: Wanted) {
        let (store, start) = (local.store(), wanted.start());
        if store.exists() && store.base() >= start.index {
            let answer = if store.damage.checkpoint {
                Body::NoCopy(wanted, NoCopy::DamagedThrough(store.base()))
            } else {
                Body::GoodCheckpoint(local.checkpoint_for(from))
            };
            return local.send_or_keep(from, answer);
        }
        if !store.exists() || !store.holds(start) {
            let why = match local.standing {
                Standing::Incomplete => NoCopy::MaybeLost,
                Standing::Current | Standing::Unproven => NoCopy::NotInLog,
            };
            return local.send_or_keep(from, Body::NoCopy(wanted, why));
        }
        match wanted {
            Wanted::Checkpoint(position) => self.prepare_checkpoint(local, from, position),
            Wanted::Entries { first, last } => {
                self.asked.insert(from, wanted);
                let reader = Reader::Repair(from);
                if let Some(entries) = local.load(reader, first.index..=last, u64::MAX) {
                    self.on_read(local, from, entries);
                }
            }
        }
    }

    /// The entries up to a checkpoint make it again. The peer will ask once more.
    fn prepare_checkpoint(&mut self, local: &mut Local, peer: BrokerId, position: Position) {
        let damage = &local.store().damage;
        if damage.checkpoint || damage.first_entry().is_some_and(|it| it <= position.index) {
            let why = NoCopy::DamagedThrough(position.index);
            return local.send_or_keep(peer, Body::NoCopy(Wanted::Checkpoint(position), why));
        }
        self.checkpoint_wanted = Some(position.index);
        // Only what is committed gets into a checkpoint, and there may be no leader to say so.
        if position.index > local.store().commit && !local.library.is_leader() {
            local.append_copied(Vec::new(), position.index);
        }
    }

    /// The peer may have asked for something else since these were read.
    pub fn on_read(&mut self, local: &mut Local, to: BrokerId, entries: Vec<Entry>) {
        let Some(start) = self.asked.remove(&to).map(Wanted::start) else { return };
        if entries.first().is_some_and(|first| first.position == start)
            && let Some(after) = local.store().position_at(LogIndex(start.index.0 - 1))
        {
            local.send_or_keep(to, Body::GoodEntries(Piece { after, entries }));
        }
    }

    /// The read for this peer has found these entries damaged.
    pub fn on_damage(&mut self, local: &mut Local, to: BrokerId, first: LogIndex, last: LogIndex) {
        if let Some(wanted) = self.asked.remove(&to)
            && (first..=last).contains(&wanted.start().index)
        {
            let known = local.store().damage.run_at(last).map_or(last, |run| *run.end());
            local.send_or_keep(to, Body::NoCopy(wanted, NoCopy::DamagedThrough(known)));
        }
    }
}
