//! How a replica gets good copies of what is damaged on its disk (I14). This is protocol-aware
//! recovery (Alagappan et al., FAST '18), but between any two replicas, so it needs no leader.
//!
//! A damaged replica still knows its vote and the position of every entry. So it goes on voting and
//! following, and only does not stand for election. Two entries with one position are the same
//! entry (Raft §5.3), which is all the proof that a copy needs, whoever sends it.
//!
//! Invariant: a damaged entry is never skipped. It leaves the log only as any entry does, or if too
//! few voters hold it for it to have been committed.

mod donor;
mod search;

use std::collections::BTreeSet;

use weir_types::{BrokerId, LogIndex, Moment};
use weir_wal::{Checkpoint, Entry};

pub(crate) use self::donor::Donor;

use self::search::Search;
use crate::local::{Input, Local, Store};
use crate::message::{Body, NoCopy, Wanted};
use crate::raft_event::StepDownReason;
use crate::{RaftEvent, Trouble};

#[derive(Default)]
pub(crate) struct Repair {
    search: Option<Search>,
    /// The last search for the first of the damage, if it found nothing, and since when none has.
    failed: Option<(Search, Moment)>,
    /// The next search is for damage from here on. So one part that has no good copy within reach
    /// does not keep the rest from being repaired.
    cursor: LogIndex,
    search_at: Moment,
    /// It is asked first, so that a peer that is down costs one timeout and not one for each part.
    last_donor: Option<BrokerId>,
}

impl Repair {
    /// Asks whomever is due, the members and `others`. Returns when to look again.
    pub fn run(&mut self, local: &mut Local, others: &BTreeSet<BrokerId>) -> Moment {
        let store = local.store();
        if store.damage.is_empty() {
            *self = Self::default();
            return Moment::NEVER;
        }
        self.search.take_if(|search| !is_damaged(store, search.wanted));
        self.failed.take_if(|(search, _)| !is_damaged(store, search.wanted));
        if let Some(over) = self.search.take_if(|search| search.is_over(local.now)) {
            self.give_up_for_now(local, over);
        }
        // One piece at a time, so that repairs cannot swamp the disk.
        if self.search.is_none() && local.now >= self.search_at && !local.is_repairing() {
            let wanted = wanted_from(store, self.cursor).or(wanted_from(store, LogIndex(0)));
            self.search = wanted.map(|it| Search::new(local, it, self.last_donor, others));
        }
        match &mut self.search {
            Some(search) => search.ask_if_due(local),
            None if local.now < self.search_at => self.search_at,
            None => Moment::NEVER,
        }
    }

    fn give_up_for_now(&mut self, local: &Local, over: Search) {
        self.cursor = match over.wanted {
            Wanted::Checkpoint(_) => local.store().base().next(),
            Wanted::Entries { last, .. } => last.next(),
        };
        if wanted_from(local.store(), self.cursor).is_none() {
            self.cursor = LogIndex(0);
            self.search_at = local.now + local.config.timing.heartbeat * 2;
        }
        if wanted_from(local.store(), LogIndex(0))
            .is_some_and(|it| it.start() == over.wanted.start())
        {
            let before =
                self.failed.take().filter(|(it, _)| it.wanted.start() == over.wanted.start());
            self.failed = Some((over, before.map_or(local.now, |(_, since)| since)));
        }
    }

    /// A copy is as good if it comes late, or from a peer that was not asked.
    pub fn on_entries(&mut self, local: &mut Local, from: BrokerId, mut entries: Vec<Entry>) {
        let store = local.store();
        let is_wanted = |entry: &Entry| {
            store.holds(entry.position) && store.damage.run_at(entry.position.index).is_some()
        };
        entries.truncate(entries.iter().take_while(|entry| is_wanted(entry)).count());
        if !entries.is_empty() {
            self.last_donor = Some(from);
            local.repair(entries);
        }
    }

    /// It takes the place of a damaged one, or of damaged entries that the peer has dropped.
    pub fn on_checkpoint(&mut self, local: &mut Local, from: BrokerId, checkpoint: Checkpoint) {
        let (store, position) = (local.store(), checkpoint.position);
        let first = wanted_from(store, LogIndex(0)).map(Wanted::start);
        if first.is_none_or(|first| first.index > position.index)
            || !store.is_advanced_by(&checkpoint)
            || !local.has_room_for(&checkpoint)
        {
            return;
        }
        // A leader's state machine must not be replaced under it.
        if position.index > local.applied() && local.library.is_leader() {
            local.tell(RaftEvent::SteppedDown(StepDownReason::Damage));
            local.library.step_down();
        }
        // No log may hold a term that its replica has not reached.
        if position.term > local.term() {
            local.step(from, position.term, Input::Alive);
        }
        self.last_donor = Some(from);
        local.tell(RaftEvent::InstalledSnapshot { from, through: position.index });
        local.take_checkpoint(checkpoint);
    }

    pub fn on_no_copy(&mut self, from: BrokerId, wanted: Wanted, why: NoCopy) {
        if let Some(search) = self.search.as_mut().filter(|search| search.wanted == wanted) {
            search.on_no_copy(from, why);
        }
    }

    /// A request to a stranger was not sent, and one to an earlier life was lost.
    pub fn on_new_life(&self, local: &mut Local, peer: BrokerId) {
        if let Some(search) = self.search.as_ref().filter(|search| search.awaits(peer)) {
            local.send(peer, Body::WantCopy(search.wanted));
        }
    }

    /// The first damaged entry, if no good copy of it has been found for a while.
    pub fn stuck_at(&self, local: &Local) -> Option<LogIndex> {
        let (search, since) = self.failed.as_ref()?;
        let Wanted::Entries { first, .. } = search.wanted else { return None };
        (has_waited(local, *since) && is_damaged(local.store(), search.wanted))
            .then_some(first.index)
    }

    /// Whether the entry that it is stuck at was never committed, as far as the voters know.
    pub fn is_uncommitted(&self, local: &Local) -> bool {
        self.failed.as_ref().is_some_and(|(search, _)| search.shows_it_uncommitted(local))
    }

    pub fn trouble(&self, local: &Local) -> Option<Trouble> {
        let store = local.store();
        let first = wanted_from(store, LogIndex(0))?;
        let failed = self.failed.as_ref().filter(|(it, _)| is_damaged(store, it.wanted));
        Some(match failed {
            Some((search, since)) => search.trouble(local, has_waited(local, *since)),
            None => Trouble::Damaged { part: first.into(), silent: Vec::new() },
        })
    }
}

/// Long enough for the others to elect a leader, or to repair themselves.
fn has_waited(local: &Local, since: Moment) -> bool {
    local.now - since >= local.config.timing.election_max * 2
}

/// The first damage at or after this index. The checkpoint comes before every entry.
fn wanted_from(store: &Store, from: LogIndex) -> Option<Wanted> {
    if store.damage.checkpoint && from == LogIndex(0) {
        return Some(Wanted::Checkpoint(store.checkpoint.position));
    }
    let run = store.damage.entries.iter().find(|run| *run.start() >= from)?;
    let first = store.position_at(*run.start()).expect("damage lies within the log");
    Some(Wanted::Entries { first, last: *run.end() })
}

fn is_damaged(store: &Store, wanted: Wanted) -> bool {
    match wanted {
        Wanted::Checkpoint(_) => store.damage.checkpoint,
        Wanted::Entries { first, .. } => {
            store.holds(first) && store.damage.run_at(first.index).is_some()
        }
    }
}
