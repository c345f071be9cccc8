//! What an audit has found sound. It stays small however much that is, so it can be saved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_index::{Extent, RangeName};
use weir_types::{Offset, PartitionId, ShardId, TopicId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub objects: u64,
    /// Of those objects.
    pub bytes: u64,
    /// The objects that were read. The others were only found in a listing, with the right size.
    pub objects_read: u64,
    pub bytes_read: u64,
    pub extents: u64,
    pub records: u64,
    /// Of the batches in the extents, as a fetch returns them.
    pub batch_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    pub counts: Counts,
    /// The parts of each shard's log whose objects need no second look. They are named so, and not
    /// by the index, because a running cluster folds that meanwhile.
    entries: BTreeMap<ShardId, Spans>,
    /// By topic and partition.
    offsets: BTreeMap<TopicId, BTreeMap<u32, Spans>>,
    /// Where a partition was found to have two records.
    pub(super) overlaps: BTreeSet<(PartitionId, Offset)>,
}

/// Sorted. Neighbours are joined, so a sound partition takes one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Spans(Vec<Range<u64>>);

impl Checked {
    pub(super) fn covers(&self, range: RangeName) -> bool {
        let spans = self.entries.get(&range.shard).map_or(&[][..], |spans| &spans.0);
        let candidate = spans.get(spans.partition_point(|span| span.end < range.to.0));
        candidate.is_some_and(|span| span.start <= range.from.0)
    }

    /// Whether an extent was checked in its own range, before it was regrouped with those of others.
    pub(super) fn had(&self, extent: &Extent) -> bool {
        let overlaps = |spans: &[Range<u64>], from: u64, to: u64| {
            spans.get(spans.partition_point(|it| it.end <= from)).is_some_and(|it| it.start < to)
        };
        let RangeName { shard, from, to, .. } = extent.object.range;
        extent.object.is_regrouped()
            && self.entries.get(&shard).is_some_and(|it| overlaps(&it.0, from.0, to.0))
            && overlaps(self.offsets_of(extent.partition), extent.base.0, extent.end.0)
    }

    pub(super) fn cover(&mut self, range: RangeName) {
        self.entries.entry(range.shard).or_default().add(range.from.0..range.to.0);
    }

    pub(super) fn offsets_of(&self, partition: PartitionId) -> &[Range<u64>] {
        let spans = self.offsets.get(&partition.topic).and_then(|it| it.get(&partition.index));
        spans.map_or(&[], |spans| &spans.0)
    }

    /// Gaps are looked for only from the end of a partition's compacted prefix on.
    pub(super) fn see_extent(&mut self, extent: &Extent) {
        if !extent.is_compacted() {
            self.see(extent.partition, extent.base.0..extent.end.0);
        }
    }

    fn see(&mut self, partition: PartitionId, offsets: Range<u64>) {
        let spans = self.offsets.entry(partition.topic).or_default().entry(partition.index);
        let twice = spans.or_default().add(offsets);
        self.overlaps.extend(twice.map(|offset| (partition, Offset(offset))));
    }

    /// Takes in the counts and offsets of other objects.
    pub(super) fn merge(&mut self, other: &Self) {
        self.counts += other.counts;
        self.overlaps.extend(&other.overlaps);
        for (&topic, partitions) in &other.offsets {
            for (&index, Spans(spans)) in partitions {
                spans
                    .iter()
                    .for_each(|span| self.see(PartitionId::new(topic, index), span.clone()));
            }
        }
    }
}

impl Spans {
    /// Returns the first number that it had already.
    fn add(&mut self, new: Range<u64>) -> Option<u64> {
        let first = self.0.partition_point(|span| span.end < new.start);
        let last = self.0.partition_point(|span| span.start <= new.end).max(first);
        let (mut joined, mut twice) = (new.clone(), None);
        for span in self.0.drain(first..last) {
            let shared = span.start.max(new.start)..span.end.min(new.end);
            twice = twice.or((!shared.is_empty()).then_some(shared.start));
            joined = span.start.min(joined.start)..span.end.max(joined.end);
        }
        self.0.insert(first, joined);
        twice
    }
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.objects += other.objects;
        self.bytes += other.bytes;
        self.objects_read += other.objects_read;
        self.bytes_read += other.bytes_read;
        self.extents += other.extents;
        self.records += other.records;
        self.batch_bytes += other.batch_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_join_in_any_order_and_tell_of_an_overlap() {
        let mut spans = Spans::default();
        for span in [8..9, 0..2, 4..6, 2..4] {
            assert_eq!(spans.add(span), None);
        }
        assert_eq!(spans.0, [0..6, 8..9]);
        assert_eq!(spans.add(6..12), Some(8));
        assert_eq!((spans.0.len(), &spans.0[0]), (1, &(0..12)));
    }
}
