//! P7: a group's committed offset never moves backward, and is one that somebody committed.
//!
//! A disaster takes it back to the last seal, and no further. No reply says that a commit is sealed,
//! but it must be once a record is that came after it in the same shard's log.

use std::collections::{BTreeMap, BTreeSet};

use weir_records::{Offset, PartitionId};

use super::records::stretch;

pub type Floors = BTreeMap<PartitionId, Offset>;

#[derive(Default)]
pub struct Offsets {
    groups: BTreeMap<String, BTreeMap<PartitionId, Committed>>,
    awaiting_seal: Vec<(Stay, Offset, String, Floors)>,
}

/// A partition's time on one shard, named by how often it has moved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stay(pub PartitionId, pub u32);

#[derive(Default)]
struct Committed {
    /// The highest that was acknowledged or fetched.
    floor: Option<Offset>,
    /// The highest that must outlive even a disaster.
    sealed: Option<Offset>,
    /// Sent and not definitely refused. No offset is sent twice.
    possible: BTreeSet<Offset>,
}

impl Offsets {
    /// False if this offset has been sent before.
    pub fn commit(&mut self, group: &str, partition: PartitionId, offset: Offset) -> bool {
        self.of(group, partition).possible.insert(offset)
    }

    pub fn refused(&mut self, group: &str, partition: PartitionId, offset: Offset) {
        let committed = self.of(group, partition);
        committed.possible.remove(&offset);
        assert_ne!(committed.floor, Some(offset), "I2: {group} has a commit that was refused");
    }

    pub fn acknowledged(&mut self, group: &str, partition: PartitionId, offset: Offset) {
        let committed = self.of(group, partition);
        committed.floor = committed.floor.max(Some(offset));
    }

    /// What a fetch that begins now must at least find.
    pub fn floors(&self, group: &str) -> Floors {
        let partitions = self.groups.get(group).into_iter().flatten();
        partitions.filter_map(|(&id, committed)| Some((id, committed.floor?))).collect()
    }

    pub fn fetched(&mut self, group: &str, floors: &Floors, found: &BTreeMap<PartitionId, Offset>) {
        for (id, floor) in floors {
            let found = found.get(id);
            assert!(found >= Some(floor), "P7: {group} had {floor} for {id}, and now {found:?}");
        }
        for (&id, &offset) in found {
            let is_possible = self.of(group, id).possible.contains(&offset);
            assert!(is_possible, "I2: {group} has {offset} for {id}, which was never committed");
            self.acknowledged(group, id, offset);
        }
    }

    /// The group had `floors` before a partition of its own shard was seen to end at `end`.
    pub fn came_before(&mut self, group: &str, floors: Floors, stay: Stay, end: Offset) {
        self.awaiting_seal.push((stay, end, group.into(), floors));
    }

    pub fn sealed(&mut self, stay: Stay, sealed_end: Offset) {
        // Passing a hole seals nothing.
        let is_passed = |end| end < sealed_end && stretch(end) == stretch(sealed_end);
        let passed = self.awaiting_seal.extract_if(.., |it| it.0 == stay && is_passed(it.1));
        for (_, _, group, floors) in Vec::from_iter(passed) {
            for (partition, floor) in floors {
                let committed = self.of(&group, partition);
                committed.sealed = committed.sealed.max(Some(floor));
            }
        }
    }

    pub(super) fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
        self.awaiting_seal.clear();
        for (_, partitions) in self.groups.iter_mut().filter(|(group, _)| is_lost(group)) {
            partitions.values_mut().for_each(|committed| committed.floor = committed.sealed);
        }
    }

    fn of(&mut self, group: &str, partition: PartitionId) -> &mut Committed {
        self.groups.entry(group.into()).or_default().entry(partition).or_default()
    }
}
