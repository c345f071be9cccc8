//! What a shard's partitions and groups have of open transactions. A part of its ledger.
//!
//! Invariants: this is a pure function of the log (I1). A participant has at most one part of each
//! producer's, and takes a transactional write only into that. Only its own marker ends a part.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use weir_group::{Charge, Committed, GroupRefusal, Reserved, Rules, Shares};
use weir_types::{
    Aborted, Offset, PartitionId, ProducerEpoch, ProducerId, Sequence, TopicId, TransactionRefusal,
};

use crate::{Participant, TransactionKey, limits};

/// In the order of their markers.
pub type AbortedByPartition = BTreeMap<PartitionId, Vec<Aborted>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parts {
    /// None is empty.
    hosts: FxHashMap<Participant, Host>,
    count: usize,
    /// What each user's pending offsets weigh.
    pending: Shares,
    reserved: Reserved,
    /// Those whose markers are in the open range. No checkpoint has any.
    aborted: AbortedByPartition,
}

/// One participant's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Host {
    parts: BTreeMap<ProducerId, Box<Part>>,
    /// The first offset of each that has one.
    firsts: BTreeSet<Offset>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub key: TransactionKey,
    /// In a partition: where its first record went.
    pub first: Option<Offset>,
    /// In a group: its pending offsets, and who sent them.
    pub offsets: BTreeMap<PartitionId, Committed>,
    pub user: Arc<str>,
    /// One of them came below the group's own, which allowed that. So they replace even higher ones.
    pub may_rewind: bool,
}

/// The parts that a partition takes to another shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MovedParts(pub Vec<Part>);

impl Parts {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// In order.
    pub fn all(&self) -> impl Iterator<Item = (&Participant, &Part)> {
        let hosts = BTreeMap::from_iter(&self.hosts).into_iter();
        hosts.flat_map(|(participant, host)| {
            host.parts.values().map(move |part| (participant, &**part))
        })
    }

    pub fn get(&self, participant: &Participant, producer: ProducerId) -> Option<&Part> {
        self.hosts.get(participant)?.parts.get(&producer).map(|part| &**part)
    }

    pub fn of(&self, participant: &Participant) -> impl Iterator<Item = &Part> + use<'_> {
        self.hosts
            .get(participant)
            .into_iter()
            .flat_map(|host| host.parts.values())
            .map(|part| &**part)
    }

    /// Where the partition's oldest open transaction begins.
    #[inline]
    pub fn open_from(&self, id: PartitionId) -> Option<Offset> {
        if self.is_empty() {
            return None;
        }
        self.hosts.get(&Participant::Partition(id))?.firsts.first().copied()
    }

    pub fn begin(&mut self, participant: &Participant, key: &TransactionKey) {
        if self.get(participant, key.instance.producer).is_none() {
            let (first, offsets, user, may_rewind) = Default::default();
            self.insert(
                participant.clone(),
                Part { key: key.clone(), first, offsets, user, may_rewind },
            );
        }
    }

    pub fn takes(&self, participant: &Participant, instance: ProducerEpoch) -> bool {
        self.get(participant, instance.producer).is_some_and(|it| it.key.instance == instance)
    }

    /// A batch that the part [`takes`](Self::takes) has gone to `base`.
    pub fn wrote(&mut self, id: PartitionId, producer: ProducerId, base: Offset) {
        let host = self.hosts.get_mut(&Participant::Partition(id)).expect("it took the batch");
        if let first @ None = &mut host.parts.get_mut(&producer).expect("likewise").first {
            *first = Some(base);
            host.firsts.insert(base);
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
        let host = self.hosts.get_mut(participant)?;
        let Entry::Occupied(entry) = host.parts.entry(producer) else { return None };
        let part = is_meant(&entry.get().key).then(|| *entry.remove())?;
        part.first.inspect(|first| _ = host.firsts.remove(first));
        if host.parts.is_empty() {
            self.hosts.remove(participant);
        }
        self.count -= 1;
        self.pending.replace(&part.user, part.weight(), 0);
        let reserved = part.as_a_new_group(participant);
        self.reserved.weights.replace(&part.user, reserved, 0);
        self.reserved.counts.replace(&part.user, reserved.min(1), 0);
        Some(part)
    }

    /// Keeps these offsets until the transaction ends: all of them, or none.
    pub fn hold_offsets<'a>(
        &mut self,
        (group, instance): (&str, ProducerEpoch),
        charge: &Charge,
        may_rewind: bool,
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
        part.may_rewind |= may_rewind;
        for (partition, new) in offsets {
            part.offsets.insert(*partition, new.clone());
        }
        if part.weight() > most {
            return Err(GroupRefusal::Full);
        }
        self.end(&participant, instance.producer, |_| true);
        self.insert(participant, part);
        Ok(())
    }

    pub fn rules(&self) -> Rules<'_> {
        Rules::Sparing(&self.reserved)
    }

    /// Drops the group's pending offsets in partitions where a later commit has won.
    pub fn supersede(
        &mut self,
        group: &str,
        partitions: impl Iterator<Item = PartitionId> + Clone,
    ) {
        let is_due = |part: &Part| partitions.clone().any(|it| part.offsets.contains_key(&it));
        self.edit_group(group, is_due, |part| {
            partitions.clone().for_each(|it| drop(part.offsets.remove(&it)))
        });
    }

    /// None of the offsets that are pending now will lower the group's.
    pub fn forbid_rewinds(&mut self, group: &str) {
        self.edit_group(group, |part| part.may_rewind, |part| part.may_rewind = false);
    }

    /// Each part goes out and in again, so that the sums stay those which a restart works out.
    fn edit_group(
        &mut self,
        group: &str,
        is_due: impl Fn(&Part) -> bool,
        edit: impl Fn(&mut Part),
    ) {
        if self.is_empty() {
            return;
        }
        let group = Participant::Group(group.into());
        for mut part in Vec::from_iter(self.of(&group).filter(|it| is_due(it)).cloned()) {
            edit(&mut part);
            self.insert(group.clone(), part);
        }
    }

    pub fn has_group(&self, group: &str) -> bool {
        self.hosts.contains_key(&Participant::Group(group.into()))
    }

    /// Drops the pending offsets in all other topics.
    pub fn retain_topics(&mut self, keep: impl Fn(TopicId) -> bool) {
        let due = self.all().filter(|(_, part)| !part.offsets.keys().all(|it| keep(it.topic)));
        for (group, mut part) in Vec::from_iter(due.map(|(it, part)| (it.clone(), part.clone()))) {
            part.offsets.retain(|it, _| keep(it.topic));
            self.insert(group, part);
        }
    }

    /// Those of these partitions, or without a list of all, in which the group has an offset pending.
    pub fn unstable(&self, group: &str, among: Option<&[PartitionId]>) -> Vec<PartitionId> {
        let among = among.map(BTreeSet::from_iter);
        let mut pending = BTreeSet::<PartitionId>::new();
        for Part { offsets, .. } in self.of(&Participant::Group(group.into())) {
            // It walks the shorter of the two.
            match &among {
                Some(among) if among.len() < offsets.len() => {
                    pending.extend(among.iter().copied().filter(|it| offsets.contains_key(it)))
                }
                Some(among) => pending.extend(offsets.keys().filter(|it| among.contains(it))),
                None => pending.extend(offsets.keys()),
            }
        }
        Vec::from_iter(pending)
    }

    /// The groups that have parts, in any order.
    pub fn groups(&self) -> impl Iterator<Item = &str> {
        self.hosts.keys().filter(|it| it.partition().is_none()).map(Participant::name)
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

    /// About what [`Self::depart`] would encode to, and no less.
    pub fn bytes_to_move(&self, id: PartitionId) -> u64 {
        const BESIDES_THE_ID: usize = 48;
        let parts = self.of(&Participant::Partition(id));
        parts.map(|it| (it.key.id.len() + BESIDES_THE_ID) as u64).sum()
    }

    /// These take the place of any that the partition had.
    pub fn arrive(&mut self, id: PartitionId, MovedParts(parts): MovedParts) {
        let participant = Participant::Partition(id);
        for old in self.depart(id).0 {
            self.end(&participant, old.key.instance.producer, |_| true);
        }
        parts.into_iter().for_each(|part| self.insert(participant.clone(), part));
    }

    pub fn retain(&mut self, is_here: impl Fn(&Participant) -> bool) {
        let gone = self.hosts.iter().filter(|(participant, _)| !is_here(participant));
        let gone = Vec::from_iter(
            gone.flat_map(|(it, host)| host.parts.keys().map(|id| (it.clone(), *id))),
        );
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
        self.count += 1;
        self.pending.replace(&part.user, 0, part.weight());
        let reserved = part.as_a_new_group(&participant);
        self.reserved.weights.replace(&part.user, 0, reserved);
        self.reserved.counts.replace(&part.user, 0, reserved.min(1));
        let host = self.hosts.entry(participant).or_default();
        host.firsts.extend(part.first);
        host.parts.insert(part.key.instance.producer, Box::new(part));
    }
}

impl Part {
    /// Of a transaction that is known only from a batch. No coordinator owns it, so it is aborted.
    pub fn made_up(Sequence { producer, epoch, .. }: Sequence) -> Self {
        let (id, number, first, offsets, user, may_rewind) = Default::default();
        let key = TransactionKey { id, number, instance: ProducerEpoch { producer, epoch } };
        Self { key, first, offsets, user, may_rewind }
    }

    pub fn is_made_up(&self) -> bool {
        self.key.id.is_empty()
    }

    /// What its offsets would weigh if they began their group.
    fn as_a_new_group(&self, group: &Participant) -> usize {
        let bare = weir_group::limits::GROUP_OVERHEAD + group.name().len() + self.user.len();
        if self.offsets.is_empty() { 0 } else { bare + self.weight() }
    }

    /// Its coordinator has weighed the rest.
    fn weight(&self) -> usize {
        self.offsets.values().map(Committed::weight).sum()
    }
}
