//! The offsets that groups fall back to in a restore, so that none skips input whose output is lost.
//!
//! A restore takes each shard to its own last seal. A group's shard may then have an offset that a
//! transaction committed, while another shard has lost that transaction's records. So the ledger keeps
//! what each offset was before, until every shard has sealed all that it had by then.
//!
//! Invariant: every transaction that committed an offset below its fallback is wholly in the bucket.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_group::Committed;
use weir_types::{Incarnation, LogIndex, Moment, PartitionId, ShardId, Term};

use crate::limits::LONGEST_DOUBT;
use crate::note::Serial;
use crate::{Change, Note, Outbox, QuestionId, Routes, TransactionKey};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// By group. `None` where it had no offset.
pub(crate) type Offsets = BTreeMap<Arc<str>, BTreeMap<PartitionId, Option<Committed>>>;

/// Each id's last two commits, the later one last.
pub(crate) type RecentCommits = BTreeMap<Arc<str>, [Serial; 2]>;

/// A part of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fallbacks {
    /// What transactions replaced before the last [`Change::Settle`], and since.
    pub(crate) older: Offsets,
    pub(crate) newer: Offsets,
    /// Likewise the ids that have committed a transaction here, for the report of a disaster, and for
    /// parts whose coordinator has lost its decision.
    pub(crate) older_ids: RecentCommits,
    pub(crate) newer_ids: RecentCommits,
}

impl Fallbacks {
    pub fn is_empty(&self) -> bool {
        !self.has_older() && self.newer.is_empty() && self.newer_ids.is_empty()
    }

    fn has_older(&self) -> bool {
        !(self.older.is_empty() && self.older_ids.is_empty())
    }

    pub fn note_commit(&mut self, key: &TransactionKey) {
        match self.newer_ids.get_mut(&key.id) {
            Some(both) if both.contains(&key.serial()) => {}
            // Markers can overtake each other, but never by more than one transaction.
            Some([earlier, later]) if key.number.next() == later.1 => *earlier = key.serial(),
            Some(both) => *both = [both[1], key.serial()],
            None => _ = self.newer_ids.insert(key.id.clone(), [key.serial(); 2]),
        }
    }

    pub fn has_commit(&self, key: &TransactionKey) -> bool {
        self.commits_of(&key.id).any(|it| *it == key.serial())
    }

    pub(crate) fn commits_of(&self, id: &str) -> impl Iterator<Item = &Serial> {
        self.older_ids.get(id).into_iter().chain(self.newer_ids.get(id)).flatten()
    }

    /// A transaction is about to replace this offset.
    pub fn note(&mut self, group: &Arc<str>, partition: PartitionId, was: Option<&Committed>) {
        let offsets = self.newer.entry(group.clone()).or_default();
        if offsets.get(&partition).is_none_or(|noted| is_below(was, noted)) {
            offsets.insert(partition, was.cloned());
        }
    }

    /// Returns the commits that are now wholly in the bucket.
    pub(crate) fn settle(&mut self) -> RecentCommits {
        self.older = std::mem::take(&mut self.newer);
        std::mem::replace(&mut self.older_ids, std::mem::take(&mut self.newer_ids))
    }

    /// Forgets those of offsets that have been deleted, so that these never outweigh the groups.
    pub fn retain(&mut self, exists: impl Fn(&str, PartitionId) -> bool) {
        for all in [&mut self.older, &mut self.newer] {
            all.retain(|group, offsets| {
                offsets.retain(|&partition, _| exists(group, partition));
                !offsets.is_empty()
            });
        }
    }

    /// The lowest that each offset was before a transaction that may not be wholly sealed. That is
    /// before the oldest of them, unless the group has been rewound since.
    pub(crate) fn offsets(&self) -> BTreeMap<(&str, PartitionId), &Option<Committed>> {
        let all = self.newer.iter().chain(&self.older);
        let all = all.flat_map(|(group, offsets)| {
            offsets.iter().map(move |(id, was)| ((&**group, *id), was))
        });
        let mut lowest = BTreeMap::<_, &Option<Committed>>::new();
        for (place, was) in all {
            if lowest.get(&place).is_none_or(|newer| !is_below(newer.as_ref(), was)) {
                lowest.insert(place, was);
            }
        }
        lowest
    }
}

fn is_below(one: Option<&Committed>, other: &Option<Committed>) -> bool {
    one.map(|it| it.offset) < other.as_ref().map(|it| it.offset)
}

/// The leader's part: learns when every shard has sealed what it had at the last [`Change::Settle`].
pub struct Settler {
    /// Asked after that change was applied.
    question: QuestionId,
    /// How far each shard that has answered must seal.
    goals: BTreeMap<ShardId, (Incarnation, LogIndex)>,
    /// `NEVER` while the change is on its way through the log.
    look_at: Moment,
    /// The cluster's, as of the last look.
    losses: u64,
}

impl Settler {
    /// `losses` is what the ledger has heard of.
    pub fn new(now: Moment, term: Term, losses: u64) -> Self {
        Self {
            question: QuestionId { term, serial: 0 },
            goals: BTreeMap::new(),
            look_at: now,
            losses,
        }
    }

    pub fn answered(&mut self, from: ShardId, question: QuestionId, goal: (Incarnation, LogIndex)) {
        if question == self.question {
            self.goals.entry(from).or_insert(goal);
        }
    }

    /// The change has been applied, or else refused.
    pub fn concluded(&mut self, now: Moment) {
        self.question.serial += 1;
        self.goals.clear();
        self.look_at = now + LOOK_EVERY;
    }

    pub fn poll(
        &mut self,
        now: Moment,
        fallbacks: &Fallbacks,
        routes: &dyn Routes,
        out: &mut Outbox,
    ) -> Option<Change> {
        if now < self.next_wake(fallbacks) {
            return None;
        }
        // Other shards may be about to ask for the commits that a lost coordinator had decided.
        if routes.losses() > self.losses {
            (self.losses, self.look_at) = (routes.losses(), now + LONGEST_DOUBT);
            return None;
        }
        self.look_at = now + LOOK_EVERY;
        self.goals.retain(|&shard, (incarnation, _)| routes.sealed(shard, *incarnation).is_some());
        let mut is_settled = true;
        for shard in routes.shards().into_iter().filter(|_| fallbacks.has_older()) {
            let goal = self.goals.get(&shard);
            is_settled &= goal.is_some_and(|&(of, goal)| routes.sealed(shard, of) >= Some(goal));
            out.notes.extend(goal.is_none().then_some((shard, Note::AskSealGoal(self.question))));
        }
        is_settled.then(|| {
            self.look_at = Moment::NEVER;
            Change::Settle
        })
    }

    pub fn next_wake(&self, fallbacks: &Fallbacks) -> Moment {
        if fallbacks.is_empty() { Moment::NEVER } else { self.look_at }
    }
}

#[cfg(test)]
mod tests {
    use weir_types::Offset;

    use super::*;

    #[test]
    fn a_group_that_was_rewound_between_two_transactions_falls_back_to_the_rewind() {
        let (group, partition) = (Arc::from("billing"), PartitionId::default());
        let at = |offset| Some(Committed { offset: Offset(offset), ..Committed::default() });
        for is_settled_between in [false, true] {
            let mut fallbacks = Fallbacks::default();
            fallbacks.note(&group, partition, at(100).as_ref());
            if is_settled_between {
                fallbacks.settle();
            }
            fallbacks.note(&group, partition, at(10).as_ref());
            fallbacks.note(&group, partition, at(50).as_ref());
            assert_eq!(*fallbacks.offsets()[&("billing", partition)], at(10));
        }
    }
}
