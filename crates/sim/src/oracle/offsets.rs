//! P7: a group's committed offset never moves backward, and is one that somebody committed.

use std::collections::{BTreeMap, BTreeSet};

use weir_records::{Offset, PartitionId};

/// By group.
#[derive(Default)]
pub struct Offsets(BTreeMap<String, BTreeMap<PartitionId, Committed>>);

#[derive(Default)]
struct Committed {
    /// The highest that was acknowledged or fetched.
    floor: Option<Offset>,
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
    pub fn floors(&self, group: &str) -> BTreeMap<PartitionId, Offset> {
        let partitions = self.0.get(group).into_iter().flatten();
        partitions.filter_map(|(&id, committed)| Some((id, committed.floor?))).collect()
    }

    pub fn fetched(
        &mut self,
        group: &str,
        floors: &BTreeMap<PartitionId, Offset>,
        found: &BTreeMap<PartitionId, Offset>,
    ) {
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

    pub(super) fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
        for (_, partitions) in self.0.iter_mut().filter(|(group, _)| is_lost(group)) {
            partitions.values_mut().for_each(|committed| committed.floor = None);
        }
    }

    fn of(&mut self, group: &str, partition: PartitionId) -> &mut Committed {
        self.0.entry(group.into()).or_default().entry(partition).or_default()
    }
}
