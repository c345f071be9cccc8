//! The log as it will be once every write that was asked for is durable: its checkpoint, the term
//! of every entry, its memberships and its newest entries.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_log::{Checkpoint, Damage, Entry, EntryKind, Membership, Recovered};
use weir_types::{BrokerId, LogIndex, Position, Term, format};

use super::cache::EntryCache;
use super::space::QuotaUse;

pub(crate) struct LogStore {
    pub checkpoint: Checkpoint,
    pub last: Position,
    /// Between the checkpoint and `last`.
    pub commit: LogIndex,
    /// What is neither on the disk nor sure to be in memory. A damaged checkpoint has no state.
    pub damage: Damage,
    /// The first entry of each term, in order. The first may precede the checkpoint.
    term_starts: Vec<Position>,
    /// The membership entries after the checkpoint.
    memberships: Vec<(LogIndex, Membership)>,
    pub(super) cache: EntryCache,
    pub space: QuotaUse,
    /// The last entry that raft-rs may put in an append right now, if any.
    pub(super) on_offer: Option<LogIndex>,
}

/// A learner's promotion that is not known to be committed.
pub(crate) struct Promotion<'a> {
    pub at: LogIndex,
    pub old_voters: &'a BTreeSet<BrokerId>,
}

/// How far some consecutive entries go into a log. Both count from the first of them.
pub(crate) struct Fit {
    /// The log holds this many already.
    pub held: usize,
    /// With those that it has room for, it would hold this many.
    pub fitting: usize,
}

impl LogStore {
    pub fn empty(quota: u64) -> Self {
        let position = Position::default();
        Self {
            checkpoint: Checkpoint {
                position,
                membership: Membership::default(),
                state: Bytes::new(),
            },
            last: position,
            commit: position.index,
            damage: Damage::default(),
            term_starts: Vec::new(),
            memberships: Vec::new(),
            cache: EntryCache::default(),
            space: QuotaUse::new(quota, Vec::new()),
            on_offer: None,
        }
    }

    pub fn recover(quota: u64, recovered: Recovered) -> Self {
        let memberships = recovered.membership_entries.iter();
        let mut cache = EntryCache::default();
        if let Some(newest) = recovered.newest_entries.last() {
            assert_eq!(newest.position, recovered.last, "the cache ends where the log does");
        }
        recovered.newest_entries.into_iter().for_each(|entry| cache.push(entry));
        Self {
            last: recovered.last,
            commit: recovered
                .commit
                .min(recovered.last.index)
                .max(recovered.checkpoint.position.index),
            checkpoint: recovered.checkpoint,
            damage: recovered.damage,
            term_starts: recovered.term_starts,
            memberships: memberships
                .filter_map(|entry| Some((entry.position.index, membership_in(entry)?)))
                .collect(),
            cache,
            space: QuotaUse::new(quota, recovered.footprints),
            on_offer: None,
        }
    }

    /// False while the replica has no log at all.
    pub fn exists(&self) -> bool {
        !self.checkpoint.membership.voters.is_empty()
    }

    /// The index of the checkpoint.
    pub fn base(&self) -> LogIndex {
        self.checkpoint.position.index
    }

    pub fn term_at(&self, index: LogIndex) -> Option<Term> {
        (self.base()..=self.last.index).contains(&index).then(|| {
            let started = self.term_starts.partition_point(|start| start.index <= index);
            self.term_starts[..started].last().unwrap_or(&self.checkpoint.position).term
        })
    }

    pub fn position_at(&self, index: LogIndex) -> Option<Position> {
        self.term_at(index).map(|term| Position { term, index })
    }

    pub fn holds(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    pub fn committed(&self) -> Position {
        let term = self.term_at(self.commit).expect("the commit index is within the log");
        Position { term, index: self.commit }
    }

    pub fn membership_at(&self, index: LogIndex) -> &Membership {
        let latest = self.memberships.iter().rfind(|(at, _)| *at <= index);
        latest.map_or(&self.checkpoint.membership, |(_, membership)| membership)
    }

    /// The membership in force: the last one in the log, committed or not.
    pub fn membership(&self) -> &Membership {
        self.membership_at(self.last.index)
    }

    pub fn voters(&self) -> &BTreeSet<BrokerId> {
        &self.membership().voters
    }

    /// Where the membership in force is, unless it is known to be committed.
    pub fn pending_membership(&self) -> Option<LogIndex> {
        self.memberships.last().map(|(index, _)| *index).filter(|&index| index > self.commit)
    }

    pub fn promotion_of(&self, broker: BrokerId) -> Option<Promotion<'_>> {
        let at = self.pending_membership()?;
        let old_voters = &self.membership_at(LogIndex(at.0 - 1)).voters;
        let is_promoted = self.voters().contains(&broker) && !old_voters.contains(&broker);
        is_promoted.then_some(Promotion { at, old_voters })
    }

    /// How far the memberships are certainly committed. A leader proposes one only when the one
    /// before it is committed, so that holds for all but the last, whatever became of the hint.
    pub fn settled_through(&self) -> LogIndex {
        let previous = self.memberships.iter().rev().nth(1);
        previous.map_or(self.commit, |(index, _)| self.commit.max(*index))
    }

    /// Whether the checkpoint is newer than ours or replaces a damaged one, and agrees with what we
    /// know to be committed.
    pub fn is_advanced_by(&self, checkpoint: &Checkpoint) -> bool {
        let (position, committed) = (checkpoint.position, self.committed());
        let is_beyond = position.index > committed.index && position.term >= committed.term;
        let is_newer = position.index > self.base() || self.damage.checkpoint;
        !self.exists() || (is_newer && (is_beyond || self.holds(position)))
    }

    /// `spare` bytes are to stay free. Only a leader's first entry, which is empty, may use those.
    pub fn fit(&self, entries: &[Entry], spare: u64) -> Fit {
        let held = entries.iter().take_while(|entry| self.holds(entry.position)).count();
        let Some(first) = entries.get(held) else { return Fit { held, fitting: held } };
        let room = self.space.room_after(LogIndex(first.position.index.0 - 1));
        let mut bytes = 0;
        let fitting = entries[held..].iter().take_while(|entry| {
            bytes += entry.footprint();
            let left_free = if entry.data.is_empty() { 0 } else { spare };
            bytes + left_free <= room
        });
        Fit { held, fitting: held + fitting.count() }
    }

    pub(super) fn push(&mut self, entry: Entry) {
        let (position, last) = (entry.position, self.last);
        assert!(
            position.index == last.index.next() && position.term >= last.term,
            "entries are consecutive, and their terms only rise: {position:?} after {last:?}"
        );
        if entry.position.term != self.last.term {
            self.term_starts.push(entry.position);
        }
        self.last = entry.position;
        if let Some(membership) = membership_in(&entry) {
            self.memberships.push((self.last.index, membership));
        }
        self.space.push(self.last.index, entry.footprint());
        self.cache.push(entry);
    }

    pub(super) fn cut_after(&mut self, index: LogIndex) {
        let term = self.term_at(index).expect("a log is cut between its checkpoint and its end");
        self.last = Position { term, index };
        self.commit = self.commit.min(index);
        self.term_starts.retain(|start| start.index <= index);
        self.memberships.retain(|(at, _)| *at <= index);
        self.damage.remove(index.next(), LogIndex(u64::MAX));
        self.cache.cut_after(index);
        self.space.cut_after(index);
        self.space.drop_through(self.base());
    }

    /// Drops the entries that the checkpoint covers. The log must hold its position.
    pub(super) fn truncate(&mut self, checkpoint: Checkpoint) {
        let index = checkpoint.position.index;
        assert!(index <= self.last.index, "a checkpoint lies within its log");
        // Until the log reports again: it holds a checkpoint's bytes, and as many back for the next.
        let growth = checkpoint.state.len().saturating_sub(self.checkpoint.state.len());
        self.space.hold_back(2 * growth as u64);
        self.checkpoint = checkpoint;
        self.commit = self.commit.max(index);
        self.term_starts.retain(|start| start.index > index);
        self.memberships.retain(|(at, _)| *at > index);
        self.damage.checkpoint = false;
        self.damage.remove(LogIndex(0), index);
        self.cache.shrink(0, index);
        self.space.drop_through(index);
    }

    pub(super) fn reset(&mut self, checkpoint: Checkpoint) {
        self.cut_after(self.base());
        self.last = checkpoint.position;
        self.truncate(checkpoint);
    }
}

pub(super) fn membership_in(entry: &Entry) -> Option<Membership> {
    match entry.kind {
        EntryKind::Membership => {
            Some(format::decode(&entry.data).expect("it was checked on its way into the log"))
        }
        EntryKind::Command => None,
    }
}
