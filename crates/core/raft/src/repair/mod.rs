//! How a replica gets good copies of what is damaged on its disk (I14). This is protocol-aware
//! recovery (Alagappan et al., FAST '18), but between any two replicas, so it needs no leader.
//!
//! A damaged replica still knows its vote and the position of every entry. So it goes on voting and
//! following, and only does not campaign. Two entries with one position are the same
//! entry (Raft §5.3), which is all the proof that a copy needs, whoever sends it.
//!
//! Invariant: a damaged entry is never skipped. It leaves the log only as any entry does, or if too
//! few voters hold it for it to have been committed.
//!
//! | case | what happens |
//! |---|---|
//! | The checkpoint is damaged. | A running replica writes it again. After a restart it comes from a peer, or a shard's from the bucket. |
//! | The entry is sealed, but not yet dropped here. | The bucket's checkpoint takes its place, unless a peer is quicker. |
//! | No majority ever had the entry. | The next leader overwrites it. If none can be elected, the replica drops it and rejoins. |
//! | No disk has a good copy, but a replica has applied it. | A shard's leader seals at once, and takes no write until then. The catalog takes a checkpoint. |
//! | No disk or memory has it. | The log stops there, and says so. |

mod donor;
mod search;

use std::collections::BTreeSet;

use weir_log::{Checkpoint, Entry};
use weir_types::{BrokerId, LogIndex, Moment};

pub(crate) use self::donor::Donor;

use self::search::RepairSearch;
use crate::message::{NoCopy, Rpc, WantedCopy};
use crate::raft_core::{LogStore, RaftCore, RaftInput};
use crate::raft_event::StepDownReason;
use crate::{RaftEvent, Trouble};

#[derive(Default)]
pub(crate) struct Repairer {
    search: Option<RepairSearch>,
    /// The last search for the first of the damage, if it found nothing, and since when none has.
    failed: Option<(RepairSearch, Moment)>,
    /// The next search is for damage from here on. So one part that has no good copy within reach
    /// does not keep the rest from being repaired.
    cursor: LogIndex,
    search_at: Moment,
    /// It is asked first, so that a peer that is down costs one timeout and not one for each part.
    last_donor: Option<BrokerId>,
}

impl Repairer {
    /// Asks whomever is due, the members and `others`. Returns when to look again.
    pub fn run(&mut self, raft: &mut RaftCore, others: &BTreeSet<BrokerId>) -> Moment {
        let store = raft.store();
        if store.damage.is_empty() {
            *self = Self::default();
            return Moment::NEVER;
        }
        self.search.take_if(|search| !is_damaged(store, search.wanted));
        self.failed.take_if(|(search, _)| !is_damaged(store, search.wanted));
        if let Some(over) = self.search.take_if(|search| search.is_over(raft.now)) {
            self.give_up_for_now(raft, over);
        }
        // One piece at a time, so that repairs cannot swamp the disk.
        if self.search.is_none() && raft.now >= self.search_at && !raft.is_repairing() {
            let wanted = wanted_from(store, self.cursor).or(wanted_from(store, LogIndex(0)));
            self.search = wanted.map(|it| RepairSearch::new(raft, it, self.last_donor, others));
            // On a disk that reads nothing, each repair's own reads find the next damage.
            let rest = raft.config.timing.heartbeat * 2;
            if raft.has_relapsed_within(2 * rest) {
                self.search_at = raft.now + rest;
            }
        }
        match &mut self.search {
            Some(search) => search.ask_if_due(raft),
            None if raft.now < self.search_at => self.search_at,
            None => Moment::NEVER,
        }
    }

    fn give_up_for_now(&mut self, raft: &RaftCore, over: RepairSearch) {
        self.cursor = match over.wanted {
            WantedCopy::Checkpoint(_) => raft.store().base().next(),
            WantedCopy::Entries { last, .. } => last.next(),
        };
        if wanted_from(raft.store(), self.cursor).is_none() {
            self.cursor = LogIndex(0);
            self.search_at = raft.now + raft.config.timing.heartbeat * 2;
        }
        if wanted_from(raft.store(), LogIndex(0))
            .is_some_and(|it| it.start() == over.wanted.start())
        {
            let before =
                self.failed.take().filter(|(it, _)| it.wanted.start() == over.wanted.start());
            self.failed = Some((over, before.map_or(raft.now, |(_, since)| since)));
        }
    }

    /// A copy is as good if it comes late, or from a peer that was not asked.
    pub fn on_entries(&mut self, raft: &mut RaftCore, from: BrokerId, mut entries: Vec<Entry>) {
        let store = raft.store();
        let is_wanted = |entry: &Entry| {
            store.holds(entry.position) && store.damage.run_at(entry.position.index).is_some()
        };
        entries.truncate(entries.iter().take_while(|entry| is_wanted(entry)).count());
        if !entries.is_empty() {
            self.last_donor = Some(from);
            raft.repair(entries);
        }
    }

    /// It takes the place of a damaged one, or of damaged entries that the peer has dropped.
    pub fn on_checkpoint(&mut self, raft: &mut RaftCore, from: BrokerId, checkpoint: Checkpoint) {
        let (store, position) = (raft.store(), checkpoint.position);
        let first = wanted_from(store, LogIndex(0)).map(WantedCopy::start);
        if first.is_none_or(|first| first.index > position.index)
            || !store.is_advanced_by(&checkpoint)
            || !raft.has_room_for(&checkpoint)
        {
            return;
        }
        // A leader's state machine must not be replaced under it.
        if position.index > raft.applied() && raft.raft_rs.is_leader() {
            raft.tell(RaftEvent::SteppedDown(StepDownReason::Damage));
            raft.raft_rs.step_down();
        }
        // No log may hold a term that its replica has not reached.
        if position.term > raft.term() {
            raft.step(from, position.term, RaftInput::HeartbeatResponse);
        }
        self.last_donor = Some(from);
        raft.tell(RaftEvent::InstalledSnapshot { from, through: position.index });
        raft.take_checkpoint(checkpoint);
    }

    pub fn on_repair_refused(&mut self, from: BrokerId, wanted: WantedCopy, why: NoCopy) {
        if let Some(search) = self.search.as_mut().filter(|search| search.wanted == wanted) {
            search.on_repair_refused(from, why);
        }
    }

    /// A request to a stranger was not sent, and one to an earlier boot was lost.
    pub fn on_new_boot(&self, raft: &mut RaftCore, peer: BrokerId) {
        if let Some(search) = self.search.as_ref().filter(|search| search.awaits(peer)) {
            raft.send(peer, Rpc::RepairRequest(search.wanted));
        }
    }

    /// The first damaged entry, if no good copy of it has been found for a while.
    pub fn stuck_at(&self, raft: &RaftCore) -> Option<LogIndex> {
        let (search, since) = self.failed.as_ref()?;
        let WantedCopy::Entries { first, .. } = search.wanted else { return None };
        (has_waited(raft, *since) && is_damaged(raft.store(), search.wanted)).then_some(first.index)
    }

    /// Whether the entry that it is stuck at was never committed, as far as the voters know.
    pub fn is_uncommitted(&self, raft: &RaftCore) -> bool {
        self.failed.as_ref().is_some_and(|(search, _)| search.shows_it_uncommitted(raft))
    }

    pub fn trouble(&self, raft: &RaftCore) -> Option<Trouble> {
        let store = raft.store();
        let first = wanted_from(store, LogIndex(0))?;
        let failed = self.failed.as_ref().filter(|(it, _)| is_damaged(store, it.wanted));
        Some(match failed {
            Some((search, since)) => search.trouble(raft, has_waited(raft, *since)),
            None => Trouble::Damaged { part: first.into(), silent: Vec::new() },
        })
    }
}

/// Long enough for the others to elect a leader, or to repair themselves.
fn has_waited(raft: &RaftCore, since: Moment) -> bool {
    raft.now - since >= raft.config.timing.election_max * 2
}

/// The first damage at or after this index. The checkpoint comes before every entry.
fn wanted_from(store: &LogStore, from: LogIndex) -> Option<WantedCopy> {
    if store.damage.checkpoint && from == LogIndex(0) {
        return Some(WantedCopy::Checkpoint(store.checkpoint.position));
    }
    let run = store.damage.entries.iter().find(|run| *run.start() >= from)?;
    let first = store.position_at(*run.start()).expect("damage lies within the log");
    Some(WantedCopy::Entries { first, last: *run.end() })
}

fn is_damaged(store: &LogStore, wanted: WantedCopy) -> bool {
    match wanted {
        WantedCopy::Checkpoint(_) => store.damage.checkpoint,
        WantedCopy::Entries { first, .. } => {
            store.holds(first) && store.damage.run_at(first.index).is_some()
        }
    }
}
