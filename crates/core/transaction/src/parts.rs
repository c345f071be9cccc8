//! What a shard's partitions and groups have of open transactions. A part of its ledger.
//!
//! Invariants: this is a pure function of the log (I1). A participant has at most one part of each
//! producer's, and takes a transactional write only into that. Only its own marker ends a part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use weir_group::{Charge, Committed, GroupRefusal, Shares};
use weir_types::{Aborted, Offset, PartitionId, ProducerEpoch, ProducerId, TransactionRefusal};

use crate::{Participant, TransactionKey, limits};

/// In the order of their markers.
pub type AbortedByPartition = BTreeMap<PartitionId, Vec<Aborted>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parts {
    parts: BTreeMap<(Participant, ProducerId), Part>,
    /// The first offset of each part that has one.
    firsts: BTreeSet<(PartitionId, Offset)>,
    /// What each user's pending offsets weigh.
    pending: Shares,
    /// Those whose markers are in the open range. No checkpoint has any.
    aborted: AbortedByPartition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub key: TransactionKey,
    /// In a partition: where its first record went.
    pub first: Option<Offset>,
    /// In a group: its pending offsets, and who sent them.
    pub offsets: BTreeMap<PartitionId, Committed>,
    pub user: Arc<str>,
}

/// The parts that a partition takes to another shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MovedParts(pub Vec<Part>);

impl Parts {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn count(&self) -> usize {
        self.parts.len()
    }

    pub fn all(&self) -> impl Iterator<Item = (&Participant, &Part)> {
        self.parts.iter().map(|((participant, _), part)| (participant, part))
    }

    pub fn get(&self, participant: &Participant, producer: ProducerId) -> Option<&Part> {
        self.parts.get(&(participant.clone(), producer))
    }

    pub fn of(&self, participant: &Participant) -> impl Iterator<Item = &Part> + use<'_> {
        self.parts.range(keys_of(participant)).map(|(_, part)| part)
    }

    /// Where the partition's oldest open transaction begins.
    #[inline]
    pub fn open_from(&self, id: PartitionId) -> Option<Offset> {
        if self.firsts.is_empty() {
            return None;
        }
        self.firsts.range((id, Offset(0))..).next().filter(|it| it.0 == id).map(|it| it.1)
    }

    pub fn begin(&mut self, participant: &Participant, key: &TransactionKey) {
        if self.get(participant, key.instance.producer).is_none() {
            let (first, offsets, user) = Default::default();
            self.insert(participant.clone(), Part { key: key.clone(), first, offsets, user });
        }
    }

    pub fn takes(&self, participant: &Participant, instance: ProducerEpoch) -> bool {
        self.get(participant, instance.producer).is_some_and(|it| it.key.instance == instance)
    }

    /// A batch that the part [`takes`](Self::takes) has gone to `base`.
    pub fn wrote(&mut self, id: PartitionId, producer: ProducerId, base: Offset) {
        let part = self.parts.get_mut(&(Participant::Partition(id), producer));
        if let first @ None = &mut part.expect("it took the batch").first {
            *first = Some(base);
            self.firsts.insert((id, base));
        }
    }

    pub(crate) fn note_abort(&mut self, id: PartitionId, aborted: Aborted) {
        self.aborted.entry(id).or_default().push(aborted);
    }

    /// Takes out the producer's part, if it is in the transaction that is meant.
    pub fn end(
        &mut self,
        participant: &Participant,
        producer: ProducerId,
        is_meant: impl Fn(&TransactionKey) -> bool,
    ) -> Option<Part> {
        self.get(participant, producer).filter(|it| is_meant(&it.key))?;
        let part = self.parts.remove(&(participant.clone(), producer))?;
        if let (Participant::Partition(id), Some(first)) = (participant, part.first) {
            self.firsts.remove(&(*id, first));
        }
        self.pending.replace(&part.user, part.weight(), 0);
        Some(part)
    }

    /// Keeps these offsets until the transaction ends: all of them, or none.
    pub fn hold_offsets<'a>(
        &mut self,
        (group, instance): (&str, ProducerEpoch),
        charge: &Charge,
        offsets: impl Iterator<Item = &'a (PartitionId, Committed)>,
    ) -> Result<(), GroupRefusal> {
        let participant = Participant::Group(group.into());
        let part =
            self.get(&participant, instance.producer).filter(|it| it.key.instance == instance);
        let mut part =
            part.ok_or(GroupRefusal::Transaction(TransactionRefusal::Unavailable))?.clone();
        if part.offsets.is_empty() {
            part.user = charge.user.as_str().into();
        }
        let room = self.pending.room(&part.user, charge.limit / limits::PENDING_SHARE);
        let most = part.weight() + room;
        for (partition, new) in offsets {
            if part.offsets.get(partition).is_none_or(|old| old.offset <= new.offset) {
                part.offsets.insert(*partition, new.clone());
            }
        }
        if part.weight() > most {
            return Err(GroupRefusal::Full);
        }
        self.end(&participant, instance.producer, |_| true);
        self.insert(participant, part);
        Ok(())
    }

    /// Those of these partitions, or without a list of all, in which the group has an offset pending.
    pub fn unstable(&self, group: &str, among: Option<&[PartitionId]>) -> Vec<PartitionId> {
        let pending = self.of(&Participant::Group(group.into())).flat_map(|it| it.offsets.keys());
        let mut pending = BTreeSet::from_iter(pending.copied());
        if let Some(among) = among {
            pending = among.iter().copied().filter(|it| pending.contains(it)).collect();
        }
        Vec::from_iter(pending)
    }

    /// The groups that have parts.
    pub fn groups(&self) -> impl Iterator<Item = &str> {
        let first = (Participant::Group("".into()), ProducerId(0));
        self.parts.range(first..).map(|((group, _), _)| group.name())
    }

    pub fn aborted_in_open_range(&self, id: PartitionId) -> &[Aborted] {
        self.aborted.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The open range ends, and takes its aborts along.
    pub fn cut(&mut self) -> AbortedByPartition {
        std::mem::take(&mut self.aborted)
    }

    pub fn depart(&self, id: PartitionId) -> MovedParts {
        MovedParts(self.of(&Participant::Partition(id)).cloned().collect())
    }

    /// These take the place of any that the partition had.
    pub fn arrive(&mut self, id: PartitionId, MovedParts(parts): MovedParts) {
        let participant = Participant::Partition(id);
        for old in self.depart(id).0 {
            self.end(&participant, old.key.instance.producer, |_| true);
        }
        parts.into_iter().for_each(|part| self.insert(participant.clone(), part));
    }

    /// For a restore that lacks the checkpoint: learns from a sealed batch that went to `base`, or without that
    /// from a marker. No coordinator owns a part that is made up so, and it is aborted.
    pub fn recall(&mut self, id: PartitionId, instance: ProducerEpoch, base: Option<Offset>) {
        let participant = Participant::Partition(id);
        let Some(base) = base else {
            self.end(&participant, instance.producer, |_| true);
            return;
        };
        let (unknown, number) = Default::default();
        self.begin(&participant, &TransactionKey { id: unknown, number, instance });
        self.wrote(id, instance.producer, base);
    }

    pub fn retain(&mut self, is_here: impl Fn(&Participant) -> bool) {
        let gone = Vec::from_iter(self.parts.keys().filter(|it| !is_here(&it.0)).cloned());
        for (participant, producer) in gone {
            self.end(&participant, producer, |_| true);
        }
    }

    /// The partition's records from that offset on now lie so much further.
    pub fn records_moved(&mut self, id: PartitionId, from: Offset, by: u64) {
        let mut parts = self.depart(id);
        let firsts = parts.0.iter_mut().flat_map(|part| &mut part.first);
        firsts.filter(|first| **first >= from).for_each(|first| *first = *first + by);
        self.arrive(id, parts);
    }

    pub(crate) fn insert(&mut self, participant: Participant, part: Part) {
        self.end(&participant, part.key.instance.producer, |_| true);
        if let (Participant::Partition(id), Some(first)) = (&participant, part.first) {
            self.firsts.insert((*id, first));
        }
        self.pending.replace(&part.user, 0, part.weight());
        self.parts.insert((participant, part.key.instance.producer), part);
    }
}

impl Part {
    /// Its coordinator has weighed the rest.
    fn weight(&self) -> usize {
        self.offsets.values().map(Committed::weight).sum()
    }
}

fn keys_of(participant: &Participant) -> RangeInclusive<(Participant, ProducerId)> {
    (participant.clone(), ProducerId(0))..=(participant.clone(), ProducerId(u64::MAX))
}
