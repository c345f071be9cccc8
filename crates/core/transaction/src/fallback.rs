//! The offsets that groups fall back to in a disaster, so that none skips input whose output is lost.
//!
//! A restore takes each shard to its own last seal. A group's shard may then have an offset that a
//! transaction committed, while another shard has lost that transaction's records. So the ledger keeps
//! what each offset was before, until every shard has sealed all that it had by then.
//! For as long it keeps where those transactions wrote, and which transactions were committed.
//!
//! Invariant: every transaction that committed an offset below its fallback is wholly in the bucket.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_group::{Committed, Groups};
use weir_types::{Incarnation, LogIndex, Moment, PartitionId, ShardId, Term, TransactionNumber};

use crate::proof::Runs;
use crate::{Change, Note, Outbox, Outputs, QuestionId, Routes, TransactionKey, limits};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Nobody's share pays for a fallback, so it keeps no longer metadata than this. Kafka Streams' fits.
const METADATA_BYTES: usize = 24;

/// By group. `None` where it had no offset.
pub(crate) type Offsets = BTreeMap<Arc<str>, BTreeMap<PartitionId, Option<Committed>>>;

/// A part of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fallbacks {
    /// What transactions replaced before the last [`Change::Settle`], and since.
    pub(crate) older: Offsets,
    pub(crate) newer: Offsets,
    /// Likewise the ids that have committed a transaction here, for the report of a disaster.
    pub(crate) older_ids: BTreeSet<Arc<str>>,
    pub(crate) newer_ids: BTreeSet<Arc<str>>,
    /// Likewise the commits that this shard has learned of.
    pub(crate) older_runs: Runs,
    pub(crate) newer_runs: Runs,
    /// Likewise where each group's transactions have written. A group is left out if that is not known of all.
    pub(crate) older_outputs: BTreeMap<Arc<str>, Outputs>,
    pub(crate) newer_outputs: BTreeMap<Arc<str>, Outputs>,
}

impl Fallbacks {
    pub fn is_empty(&self) -> bool {
        !self.has_older()
            && self.newer.is_empty()
            && self.newer_ids.is_empty()
            && self.newer_runs.0.is_empty()
    }

    fn has_older(&self) -> bool {
        !(self.older.is_empty() && self.older_ids.is_empty() && self.older_runs.0.is_empty())
    }

    pub fn note_commit(&mut self, id: &Arc<str>) {
        if !self.newer_ids.contains(id) {
            self.newer_ids.insert(id.clone());
        }
    }

    pub(crate) fn note_run(&mut self, key: &TransactionKey, from: TransactionNumber) {
        self.newer_runs.note(key, from);
    }

    pub(crate) fn has_commit(&self, key: &TransactionKey) -> bool {
        self.newer_runs.has(key) || self.older_runs.has(key)
    }

    /// Whether the id must wait for seals before it begins more. Only its own aborts can bring that about.
    pub fn has_too_many_runs(&self, id: &str, limit: usize) -> bool {
        let Self { older_runs: older, newer_runs: newer, .. } = self;
        older.count_of(id) + newer.count_of(id) > limits::RUNS_OF_COMMITS
            && (older.count() + newer.count()) * limits::RUN_BYTES > limit
    }

    /// Call before the offsets of that transaction are noted.
    pub(crate) fn note_outputs(&mut self, group: &Arc<str>, outputs: Option<&Outputs>) {
        let so_far = self.newer_outputs.remove(group);
        let so_far = if self.newer.contains_key(group) { so_far } else { Some(Outputs::default()) };
        if let Some((mut all, more)) = so_far.zip(outputs) {
            more.0.iter().for_each(|(&shard, &through)| all.add(shard, through));
            self.newer_outputs.insert(group.clone(), all);
        }
    }

    pub(crate) fn lack_outputs(&self) -> bool {
        self.older_outputs.len() + self.newer_outputs.len() < self.older.len() + self.newer.len()
    }

    /// Gives these to the groups that lack any, as far as `limit` has room.
    pub(crate) fn locate(&mut self, outputs: &Outputs, limit: usize) {
        let most = limit / (limits::OUTPUT_OVERHEAD * outputs.0.len().max(1));
        for (groups, known) in
            [(&self.older, &mut self.older_outputs), (&self.newer, &mut self.newer_outputs)]
        {
            for group in groups.keys().take(most) {
                known.entry(group.clone()).or_insert_with(|| outputs.clone());
            }
        }
    }

    /// Takes out the fallbacks of each group from the first generation on whose outputs are not `whole`.
    pub(crate) fn take_unless(&mut self, is_whole: impl Fn(&Outputs) -> bool) -> Self {
        let is_torn =
            |all: &BTreeMap<_, _>, group: &Arc<str>| !all.get(group).is_some_and(&is_whole);
        let older = self.older.extract_if(.., |group, _| is_torn(&self.older_outputs, group));
        let mut older = Offsets::from_iter(older);
        let newer = self.newer.extract_if(.., |group, _| is_torn(&self.newer_outputs, group));
        let mut newer = Offsets::from_iter(newer);
        newer.extend(self.newer.extract_if(.., |group, _| older.contains_key(group)));
        // Version 5 noted no offset there, which would leave the group to `auto.offset.reset`.
        for was in older.values_mut().chain(newer.values_mut()).flat_map(BTreeMap::values_mut) {
            was.get_or_insert_with(Committed::log_start);
        }
        self.drop_spare_outputs();
        Self { older, newer, ..Self::default() }
    }

    /// Any disaster then takes these groups back.
    pub(crate) fn forget_outputs<'a>(&mut self, groups: impl Iterator<Item = &'a str>) {
        for group in groups {
            self.older_outputs.remove(group);
            self.newer_outputs.remove(group);
        }
    }

    pub(crate) fn older_one(&self, group: &str, partition: PartitionId) -> Option<&Committed> {
        self.older.get(group)?.get(&partition)?.as_ref()
    }

    fn drop_spare_outputs(&mut self) {
        self.older_outputs.retain(|group, _| self.older.contains_key(group));
        self.newer_outputs.retain(|group, _| self.newer.contains_key(group));
    }

    /// A transaction is about to replace this offset.
    pub fn note(&mut self, group: &Arc<str>, partition: PartitionId, was: Option<&Committed>) {
        let offsets = self.newer.entry(group.clone()).or_default();
        offsets.entry(partition).or_insert_with(|| was.cloned());
    }

    pub fn settle(&mut self) {
        self.older = std::mem::take(&mut self.newer);
        self.older_ids = std::mem::take(&mut self.newer_ids);
        self.older_runs = std::mem::take(&mut self.newer_runs);
        self.older_outputs = std::mem::take(&mut self.newer_outputs);
    }

    /// From version 6, in place of [`Self::note`]. A group that had no offset must not be left to
    /// `auto.offset.reset`, and one that was rewound must not keep a higher fallback.
    pub fn note_lowest(
        &mut self,
        group: &Arc<str>,
        partition: PartitionId,
        was: Option<&Committed>,
    ) {
        let was = match was {
            Some(it) if it.metadata.len() <= METADATA_BYTES => it.clone(),
            Some(it) => Committed { metadata: String::new(), ..*it },
            None => Committed::log_start(),
        };
        self.note(group, partition, Some(&was));
        for all in [&mut self.older, &mut self.newer] {
            if let Some(Some(noted)) = all.get_mut(group).and_then(|it| it.get_mut(&partition))
                && noted.offset > was.offset
            {
                noted.clone_from(&was);
            }
        }
    }

    /// Forgets those of offsets that are gone, so that these never outnumber the offsets.  
    pub fn retain(&mut self, groups: &Groups) {
        for all in [&mut self.older, &mut self.newer] {
            all.retain(|group, offsets| {
                let deleted = LazyCell::new(|| groups.deleted_offsets(group));
                offsets.retain(|id, _| {
                    groups.committed(group, *id).is_some() || deleted.contains_key(id)
                });
                !offsets.is_empty()
            });
        }
        self.drop_spare_outputs();
    }

    /// What each offset was before the oldest transaction that may not be wholly sealed.
    pub(crate) fn offsets(&self) -> BTreeMap<(&str, PartitionId), &Option<Committed>> {
        let all = self.newer.iter().chain(&self.older);
        let all = all.flat_map(|(group, offsets)| {
            offsets.iter().map(move |(id, was)| ((&**group, *id), was))
        });
        let mut oldest = BTreeMap::new();
        oldest.extend(all);
        oldest
    }
}

/// The leader's part: learns when every shard has sealed what it had at the last [`Change::Settle`].
pub struct Settler {
    /// Asked after that change was applied.
    question: QuestionId,
    /// How far each shard that has answered must seal.
    goals: BTreeMap<ShardId, (Incarnation, LogIndex)>,
    /// `NEVER` while the change is on its way through the log.
    look_at: Moment,
}

impl Settler {
    pub fn new(now: Moment, term: Term) -> Self {
        Self { question: QuestionId { term, serial: 0 }, goals: BTreeMap::new(), look_at: now }
    }

    pub fn answered(&mut self, from: ShardId, question: QuestionId, goal: (Incarnation, LogIndex)) {
        if question == self.question {
            self.goals.entry(from).or_insert(goal);
        }
    }

    /// The change has been applied, or else refused.
    pub fn concluded(&mut self, now: Moment) {
        self.ask_again();
        self.look_at = now + LOOK_EVERY;
    }

    pub fn ask_again(&mut self) {
        self.question.serial += 1;
        self.goals.clear();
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
