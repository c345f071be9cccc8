//! All that a shard's ledger holds of transactions, and how that bears on its groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_group::{Charge, Committed, GroupOutcome, Groups, LowerCommits};
use weir_types::{
    Aborted, Decision, LogEnd, MarkerTag, Offset, PartitionId, ProducerEpoch, ProducerId,
    Timestamp, TopicId,
};

use crate::{
    Change, Fallbacks, Marker, Outcome, Part, Participant, Parts, Readers, TransactionKey,
    TransactionalIds, limits,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transactions {
    pub ids: TransactionalIds,
    pub parts: Parts,
    pub fallbacks: Fallbacks,
    pub readers: Readers,
}

/// What the rest of the ledger says of partitions.
pub trait Partitions {
    /// No other shard can have it.
    fn is_here(&self, partition: PartitionId) -> bool;

    /// Whether a group may keep an offset in it.
    fn may_exist(&self, partition: PartitionId) -> bool;

    /// The topic may be brought back, and its offsets wait for that.
    fn is_deleted(&self, topic: TopicId) -> bool;

    /// False only until the log's first assignment. Until then every build judges ids as cluster version 5 did.
    fn is_assigned(&self) -> bool;

    fn is_at_version_7(&self) -> bool;

    fn is_at_version_8(&self) -> bool;
}

impl Transactions {
    /// Only a coordinator's change has an outcome.
    pub fn apply(
        &mut self,
        change: &Change,
        (now, limit): (Timestamp, usize),
        groups: &mut Groups,
        partitions: &dyn Partitions,
    ) -> Option<Outcome> {
        match change {
            Change::Begin(key, participants) => {
                let is_here = |participant: &&Participant| match participant {
                    Participant::Partition(id) => partitions.is_here(*id),
                    Participant::Group(name) => groups.split().holds(name),
                };
                participants.iter().filter(is_here).for_each(|it| self.parts.begin(it, key));
            }
            Change::Mark(marker) => {
                if let Some(proof) = &marker.proof {
                    self.fallbacks.note_run(&marker.key, proof.run_from);
                }
                self.mark_groups(marker, groups, partitions)
            }
            Change::Lose(ends) => {
                if self.ids.outlive(ends) {
                    // Spring drops what it has polled when its producer is fenced.
                    doubt_all_members(groups);
                    if !partitions.is_at_version_7() {
                        groups.hold_all_trims();
                    }
                    self.doubt_what_is_pending(groups);
                    let torn = self.fallbacks.take_unless(|it| !it.are_lost(ends));
                    let set_back = torn.offsets().into_keys().map(|(group, _)| group);
                    let set_back = set_back.chain(self.parts.groups()).map(String::from);
                    let set_back = BTreeSet::from_iter(set_back);
                    self.fall_back(&torn, groups);
                    self.keep_places(groups, partitions);
                    if partitions.is_at_version_8() {
                        set_back.iter().for_each(|name| groups.note_taken_back(name));
                    }
                }
            }
            Change::Locate(outputs) => self.fallbacks.locate(outputs, limit),
            Change::Settle => self.fallbacks.settle(),
            Change::NoteReaders(more) => self.readers.note(more),
            Change::ForgetReaders(listed) => self.readers.forget(listed),
            _ => {
                if partitions.is_assigned() {
                    self.note_if_it_completes_a_commit(change);
                }
                return Some(self.ids.apply(
                    change,
                    now,
                    limit,
                    groups.split(),
                    partitions.is_assigned(),
                    partitions.is_at_version_7(),
                ));
            }
        }
        None
    }

    /// Only now has every shard its marker, so it is from now that they must seal.
    fn note_if_it_completes_a_commit(&mut self, change: &Change) {
        let Change::Complete { id, number, .. } = change else { return };
        let Some(state) = self.ids.get(id) else { return };
        for key in state.transactions().filter(|it| it.number == *number).map(|it| it.key(id)) {
            state.run_from(&key).into_iter().for_each(|from| self.fallbacks.note_run(&key, from));
        }
    }

    pub fn id_of(&self, producer: ProducerId) -> Option<&str> {
        let coordinated = self.ids.after(None).map(|(id, it)| (id, it.instance));
        let mut all =
            self.parts.all().map(|(_, it)| (&it.key.id, it.key.instance)).chain(coordinated);
        all.find(|(id, it)| it.producer == producer && !id.is_empty()).map(|(id, _)| &**id)
    }

    pub fn knows_commit(&self, key: &TransactionKey) -> bool {
        self.ids.get(&key.id).is_some_and(|it| it.run_from(key).is_some())
            || self.fallbacks.has_commit(key)
    }

    /// For a restore, in which only a checkpoint that is not restored may know of it.
    pub fn recall_commit(&mut self, key: &TransactionKey) {
        self.fallbacks.note_run(key, key.number);
    }

    /// For a restore that lacks older output than the fallbacks reach: [`Self::start_again`] takes the group back
    /// at least so far. `None` stands for the log start.
    pub fn recall_fallback(&mut self, group: &str, partition: PartitionId, to: Option<Offset>) {
        let to = to.map(|offset| Committed { offset, ..Committed::default() });
        self.fallbacks.note_lowest(&group.into(), partition, to.as_ref());
        self.fallbacks.forget_outputs([group].into_iter());
    }

    /// How many of the catalog's ends of logs have had their effect.
    pub fn ends_seen(&self) -> usize {
        self.ids.ends_seen
    }

    pub fn may_fall_back_for(&self, ends: &[LogEnd]) -> bool {
        self.ends_seen() < ends.len() && !self.fallbacks.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.count() == 0 && self.parts.is_empty() && self.fallbacks.is_empty()
    }

    /// A commit of offsets within a transaction. One that is below the group's own is refused, unless
    /// `lower` ones are taken.
    pub fn hold_offsets(
        &mut self,
        (group, instance): (&str, ProducerEpoch),
        charge: &Charge,
        lower: LowerCommits,
        offsets: &[(PartitionId, Committed)],
        groups: &Groups,
    ) -> GroupOutcome {
        let rules = self.parts.rules();
        let lent = groups.room_for_replacements(charge.limit);
        let limit = charge.limit.saturating_add(lent * limits::PENDING_SHARE);
        let held =
            groups.screen_pending(rules, group, charge, lower, offsets).and_then(|results| {
                let passed = offsets.iter().zip(&results).filter(|(_, result)| result.is_ok());
                self.parts.hold_offsets(
                    (group, instance),
                    &Charge { limit, ..charge.clone() },
                    // Otherwise a transaction that ends late would take its group back behind a later one.
                    lower == LowerCommits::Taken && groups.is_above_any(group, offsets),
                    passed.map(|(it, _)| it),
                )?;
                Ok(results)
            });
        held.map_or_else(GroupOutcome::Refused, GroupOutcome::Each)
    }

    /// The topics in which a disaster could take a group back, or drop a pending offset. Some come twice.
    pub fn inputs(&self) -> impl Iterator<Item = TopicId> {
        let pending = self.parts.all().flat_map(|(_, part)| part.offsets.keys().copied());
        let committed = self.fallbacks.offsets().into_keys().map(|(_, partition)| partition);
        pending.chain(committed).map(|it| it.topic)
    }

    /// The names that a split must keep on this shard.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.ids.names().chain(self.parts.groups())
    }

    /// Ends the part that this marker is for. If it had records, returns where they begin, and the marker must go to `end`.
    pub fn mark(
        &mut self,
        id: PartitionId,
        by: ProducerId,
        tag: MarkerTag,
        end: Offset,
    ) -> Option<Offset> {
        let part = self.parts.end(&Participant::Partition(id), by, |key| tag.is_for(key.number));
        let Some(Part { key, first: Some(first), .. }) = part else { return None };
        match tag.decision() {
            Decision::Abort => {
                self.parts.note_abort(id, Aborted { marker: end, first, producer: by })
            }
            Decision::Commit => self.fallbacks.note_commit(&key.id),
        }
        Some(first)
    }

    /// Those with a transaction here of which another shard may not have sealed its share. Some come twice.
    pub fn ids_in_doubt(&self) -> impl Iterator<Item = &str> {
        let committed = self.fallbacks.older_ids.iter().chain(&self.fallbacks.newer_ids);
        committed.chain(self.parts.all().map(|(_, part)| &part.key.id)).map(|id| &**id)
    }

    /// Each offset that such a transaction has raised, and what it was before.
    pub fn safe_offsets(
        &self,
        groups: &Groups,
        ends: &[LogEnd],
    ) -> Vec<(String, PartitionId, Option<Offset>)> {
        let mut fallbacks = self.fallbacks.clone();
        fallbacks.forget_outputs(overtaken(&self.parts, groups));
        let in_doubt = fallbacks.take_unless(|it| it.are_safe(ends));
        let all = in_doubt.offsets().into_iter();
        let all = all.map(|((group, id), was)| (group, id, was.as_ref().map(|it| it.offset)));
        let mut deleted = BTreeMap::new();
        let raised = all.filter(|&(group, id, was)| {
            let deleted = deleted.entry(group).or_insert_with(|| groups.deleted_offsets(group));
            groups.committed(group, id).map(|it| it.offset).max(deleted.get(&id).copied()) > was
        });
        raised.map(|(group, id, was)| (group.into(), id, was)).collect()
    }

    /// The log goes on from an earlier point than it had reached. There are no `ends` before cluster version 6.
    pub fn start_again(&mut self, ends: &[LogEnd], is_a_restore: bool, groups: &mut Groups) {
        if ends.is_empty() {
            self.ids.lose_track();
            self.ids.ends_seen = 0;
            if is_a_restore {
                let all = std::mem::take(&mut self.fallbacks);
                self.fall_back(&all, groups);
                // Even if these were committed, their records may be lost.
                self.parts.retain(|it| it.partition().is_some());
            }
            return;
        }
        // A catalog from a copy may be older than the one that they wait for.
        self.readers = Readers::default();
        self.ids.forget_what_is_open();
        self.ids.lose_track();
        // A stand-in's donor may be newer than the catalog.
        if is_a_restore {
            self.ids.ends_seen = 0;
            (self.fallbacks.older_ids, self.fallbacks.newer_ids) = Default::default();
        }
        self.ids.outlive(ends);
        // The end that is lost may have had transactions of any group.
        doubt_all_members(groups);
        self.doubt_what_is_pending(groups);
        let torn = self.fallbacks.take_unless(|it| match is_a_restore {
            true => it.are_safe(ends),
            false => !it.are_lost(ends),
        });
        self.fall_back(&torn, groups);
    }

    /// After a disaster, which may drop any pending offset. Its group must not be left to `auto.offset.reset`.
    pub fn keep_places(&self, groups: &mut Groups, partitions: &dyn Partitions) {
        for (group, part) in self.parts.all() {
            let is_first = |id: &&PartitionId| {
                partitions.may_exist(**id) && groups.position(group.name(), **id).is_none()
            };
            let firsts = part.offsets.keys().filter(is_first);
            let starts = Vec::from_iter(firsts.map(|&id| (id, Committed::log_start())));
            if !starts.is_empty() {
                groups.publish(group.name(), &part.user, LowerCommits::Refused, &starts);
                groups.set_topics_aside_in(group.name(), |topic| partitions.is_deleted(topic));
            }
        }
    }

    /// A disaster may drop any pending offset, with its transaction's output. No other may take the group past it.
    fn doubt_what_is_pending(&mut self, groups: &mut Groups) {
        self.fallbacks.forget_outputs(overtaken(&self.parts, groups));
        for name in Vec::from_iter(self.parts.groups().map(Arc::<str>::from)) {
            groups.doubt_members(&name);
            let (group, mut lowest) = (Participant::Group(name), BTreeMap::new());
            for (&id, pending) in self.parts.of(&group).flat_map(|it| &it.offsets) {
                let so_far = lowest.entry(id).or_insert(pending.offset);
                *so_far = pending.offset.min(*so_far);
            }
            for mut part in Vec::from_iter(self.parts.of(&group).cloned()) {
                part.offsets.retain(|id, it| it.offset == lowest[id]);
                self.parts.insert(group.clone(), part);
            }
        }
    }

    fn fall_back(&mut self, to: &Fallbacks, groups: &mut Groups) {
        let safe = to.offsets();
        for (&(group, partition), was) in &safe {
            groups.fall_back(group, partition, was.as_ref());
        }
        let names = BTreeSet::from_iter(safe.keys().map(|it| it.0));
        for &group in &names {
            groups.doubt_members(group);
            groups.fall_back_deleted(group, |id| (*safe.get(&(group, id))?).clone());
        }
        // A pending offset would take its group past the lost output again.
        self.parts.retain(|it| it.partition().is_some() || !names.contains(it.name()));
    }

    fn mark_groups(&mut self, marker: &Marker, groups: &mut Groups, partitions: &dyn Partitions) {
        for participant in &marker.participants {
            let Participant::Group(group) = participant else { continue };
            let part =
                self.parts.end(participant, marker.key.instance.producer, |it| *it == marker.key);
            let Some(part) = part.filter(|_| marker.decision == Decision::Commit) else { continue };
            let offsets = part.offsets.into_iter().filter(|(id, _)| partitions.may_exist(*id));
            let offsets = Vec::from_iter(offsets);
            if !offsets.is_empty() {
                self.fallbacks.note_outputs(group, marker.proof.as_ref().map(|it| &it.outputs));
            }
            for &(partition, Committed { offset, .. }) in &offsets {
                let position = groups.position(group, partition);
                // If a later transaction has overtaken it, its input lies before that one's.
                let is_overtaken = position.is_some_and(|it| it.offset > offset);
                let earlier =
                    self.fallbacks.older_one(group, partition).filter(|_| is_overtaken).cloned();
                // If it takes the group back, nobody knows where its input began.
                let is_a_rewind = is_overtaken && part.may_rewind;
                let was = earlier.as_ref().or(position).filter(|_| !is_a_rewind);
                self.fallbacks.note_lowest(group, partition, was);
            }
            self.fallbacks.note_commit(&marker.key.id);
            let lower = if part.may_rewind { LowerCommits::Taken } else { LowerCommits::Refused };
            groups.publish(group, &part.user, lower, &offsets);
            if offsets.iter().any(|(it, _)| partitions.is_deleted(it.topic)) {
                groups.set_topics_aside_in(group, |topic| partitions.is_deleted(topic));
            }
        }
    }
}

fn doubt_all_members(groups: &mut Groups) {
    for name in Vec::from_iter(groups.names().map(String::from)) {
        groups.doubt_members(&name);
    }
}

/// The groups that are past an offset which is still pending. They do not know yet where its transaction wrote.
fn overtaken<'a>(parts: &'a Parts, groups: &'a Groups) -> impl Iterator<Item = &'a str> {
    parts.all().map(|(group, part)| (group.name(), part)).filter_map(|(name, part)| {
        let position = |id| groups.position(name, id).map(|it| it.offset);
        part.offsets.iter().any(|(&id, it)| position(id) > Some(it.offset)).then_some(name)
    })
}
