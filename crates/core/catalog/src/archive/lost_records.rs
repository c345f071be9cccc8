//! What a restore does to a catalog that names records which its bucket lacks.
//!
//! Their offsets become holes, which readers step over as they do a disaster's. Where they are a
//! partition's last, it ends before them instead, so its latest offset still says where its records end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use weir_index::{Extent, Root, Seal};
use weir_types::{Offset, PartitionId, ShardId, UNSEALED_OFFSET_LIMIT};

use crate::Catalog;
use crate::topics::numbering::Hole;

impl Catalog {
    /// Gives these shards roots that have the same live records in other revisions of their objects.
    pub fn take_other_revisions(&mut self, mended: BTreeMap<ShardId, Vec<Root>>) {
        for (shard, roots) in mended {
            let history = Arc::make_mut(&mut self.history);
            history.replace_roots(shard, roots, |_| None);
            // An earlier revision has what was erased since.
            history.plan_erasure_everywhere(shard);
        }
    }

    /// Gives these shards other roots, which have all their live extents but the `lost` ones.
    /// The checkpoints of those extents' shards, and of their partitions', then need stand-ins.
    pub fn lose_extents(&mut self, kept: BTreeMap<ShardId, Vec<Root>>, mut lost: Vec<Extent>) {
        assert!(self.is_archived(), "a hole is shown only once it is archived");
        let before = self.clone();
        for (shard, roots) in kept {
            let start = |partition| before.uncompacted_start(partition);
            Arc::make_mut(&mut self.history).replace_roots(shard, roots, start);
        }
        // The producers that are on their way would take a retry of a lost batch for stored.
        let partitions = BTreeSet::from_iter(lost.iter().map(|it| it.partition));
        self.forget_moves(|_, partition| partitions.contains(&partition));

        lost.retain(|it| it.end <= self.goes_on_to(it.partition));
        lost.sort_by_key(|it| (it.partition, it.base));
        for Extent { partition, base, end, .. } in lost {
            self.skip_offsets(partition, base..end);
        }
    }

    /// The offsets of records that a restore from a copy did not find, if others follow them and they
    /// have not been released since. No disaster leaves so narrow a hole.
    pub fn skipped_records(&self) -> impl Iterator<Item = (PartitionId, Range<Offset>)> {
        let partitions =
            self.stored_topics().flat_map(|topic| topic.partitions().zip(&topic.numberings));
        partitions.flat_map(|(partition, numbering)| {
            let holes = numbering.holes.iter().filter(|it| is_narrow(it.from..it.to));
            let holes = holes.filter(|it| it.to > numbering.start);
            holes.map(move |it| (partition, it.from.max(numbering.start)..it.to))
        })
    }

    /// Each of the seal's extents must begin where some [skipped records](Self::skipped_records) do.
    pub fn fill_start_of_gap(&mut self, seal: &Seal) {
        for Extent { partition, base, end, .. } in seal.table.extents() {
            let topic =
                Arc::make_mut(&mut self.topics).get_mut(partition.topic).expect("it has a gap");
            let holes = &mut topic.numberings[partition.index as usize].holes;
            holes.iter_mut().find(|it| it.from == base).expect("a gap begins there").from = end;
            holes.retain(|it| it.from < it.to);
        }
        Arc::make_mut(&mut self.history).add_to_range(seal);
    }

    /// A partition cannot end before a record that is kept, a hole, or its arrival on its shard.
    fn goes_on_to(&self, partition: PartitionId) -> Offset {
        let floor = self.numbering(partition).map(|it| it.floor(self.version));
        let arrival = self.placement_epoch(partition).map(|it| it.from);
        self.history.sealed_end(partition).max(floor.max(arrival).unwrap_or_default())
    }

    fn skip_offsets(&mut self, partition: PartitionId, offsets: Range<Offset>) {
        let topic = Arc::make_mut(&mut self.topics).get_mut(partition.topic);
        let topic = topic.expect("a deleted topic has no live extent");
        let holes = &mut topic.numberings[partition.index as usize].holes;
        let at = holes.partition_point(|it| it.from < offsets.start);
        match holes[..at].last_mut() {
            Some(last) if last.to == offsets.start && is_narrow(last.from..offsets.end) => {
                last.to = offsets.end;
            }
            _ => {
                let hole = Hole::new(offsets.start, offsets.end, self.version);
                holes.insert(at, hole);
            }
        }
    }
}

fn is_narrow(offsets: Range<Offset>) -> bool {
    offsets.end < offsets.start + UNSEALED_OFFSET_LIMIT
}
