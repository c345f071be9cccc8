//! Finds how far groups must go back after a restore from a copy, which may lack old transactions' output.
//!
//! A checkpoint's fallbacks reach only as far as the lost cluster's own bucket needed. But each offset that a
//! transaction replaced is a fallback in its shard's next checkpoint. So the restore reads back through those,
//! to one from before anything that the copy lacks. Where a checkpoint is missing too, every commit of its
//! time in a transactional input counts as a transaction's.
//!
//! Invariant (P10): every transaction that committed an offset below a group's safe one has all its records.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{Extent, ObjectRef, Seal};
use weir_shard::Shard;
use weir_types::{LogIndex, Offset, PartitionId, ShardId, TopicId};

use crate::stand_ins::{Setback, read_checkpoint};

const PARALLEL_READS: usize = 8;

/// The recent archive of a copy.
pub(crate) struct Outputs<'a> {
    pub catalog: &'a Catalog,
    /// It is older than anything that the copy lacks.
    pub since: &'a Catalog,
    /// As near to the lost cluster's last catalog as can be told.
    pub latest: &'a Catalog,
    /// In the archive's order.
    pub seals: &'a [Seal],
    /// The extents that were taken out of the catalog.
    pub lost: &'a [Extent],
}

impl Outputs<'_> {
    /// For the shards that have any. Those with `donors` take their groups from these.
    pub async fn setbacks(
        &self,
        bucket: &dyn Bucket,
        donors: &BTreeMap<ShardId, Option<ObjectRef>>,
    ) -> Result<BTreeMap<ShardId, Setback>, ArchiveError> {
        let (history, whole, mut all) = (self.catalog.history(), self.whole(), BTreeMap::new());
        for shard in history.shards() {
            let ends = whole.iter().filter(|it| it.range.shard == shard).map(|it| it.range.to);
            let whole_to = match self.lost {
                [] => self.catalog.recorded_end(shard),
                _ => ends.fold(self.since.recorded_end(shard), Ord::max),
            };
            let restored = donors.get(&shard).copied().unwrap_or(history.checkpoint(shard));
            if let Some(restored) = restored.filter(|it| it.key.range.to > whole_to) {
                all.insert(shard, self.read_back(bucket, restored, whole_to).await?);
            }
        }
        all.retain(|_, it| !it.offsets.is_empty());
        Ok(all)
    }

    /// The seals before the first that has a lost extent.
    fn whole(&self) -> &[Seal] {
        let ranges = BTreeSet::from_iter(self.lost.iter().map(|it| it.object.range));
        let places = ranges.into_iter().map(|lost| {
            let is_before = |it: &Seal| it.range.shard == lost.shard && it.range.to <= lost.from;
            // If its own segment is missing, it may have come right after its shard's seal before.
            let earliest = || self.seals.iter().rposition(is_before).map_or(0, |at| at + 1);
            self.seals.iter().position(|it| it.range == lost).unwrap_or_else(earliest)
        });
        &self.seals[..places.min().unwrap_or(self.seals.len())]
    }

    /// From `restored` to the newest checkpoint that is there, of those which end by `whole_to`.
    async fn read_back(
        &self,
        bucket: &dyn Bucket,
        restored: ObjectRef,
        whole_to: LogIndex,
    ) -> Result<Setback, ArchiveError> {
        let (range, mut setback) = (restored.key.range, Setback::default());
        let Some(state) = read_checkpoint(bucket, restored).await? else { return Ok(setback) };
        let pending = BTreeSet::from_iter(state.transactions().inputs());
        let is_input = |topic: TopicId| {
            let lists = |it: &&Catalog| it.may_be_transactional_input(topic, range.shard);
            pending.contains(&topic) || [self.catalog, self.latest].iter().any(lists)
        };
        let positions = BTreeMap::from_iter(offsets_of(&state).filter(|it| is_input(it.0.1.topic)));
        if positions.is_empty() {
            return Ok(setback);
        }
        let mut lower = |(group, partition): (&str, PartitionId), to: Option<Offset>| {
            let to = to.filter(|&it| Some(it) > self.catalog.start(partition));
            let is_lower = positions.get(&(group, partition)).is_some_and(|&it| Some(it) > to);
            if is_lower {
                let noted = setback.offsets.entry((group.into(), partition)).or_insert(to);
                *noted = to.min(*noted);
            }
            is_lower
        };

        let oldest = self.since.history().checkpoint(range.shard);
        let named = self.seals.iter().rev().map(|it| it.checkpoint).chain(oldest);
        let named = named.filter(|it| it.key.range.shard == range.shard);
        let read = |it: ObjectRef| async move { (it, read_checkpoint(bucket, it).await) };
        let named = Vec::from_iter(named.filter(|it| it.key.range.to < range.to));
        let mut reads = stream::iter(named).map(read).buffered(PARALLEL_READS);
        // The log from this index on has been accounted for. The groups had these offsets there.
        let (mut from, mut later) = (range.from, state.groups().clone());
        while let Some((checkpoint, earlier)) = reads.next().await {
            let Some(earlier) = earlier? else { continue };
            if checkpoint.key.range.to < from {
                for &(group, id) in positions.keys() {
                    let [was, became] =
                        [earlier.groups(), &later].map(|it| Some(it.committed(group, id)?.offset));
                    if was != became && lower((group, id), was) {
                        setback.keeps_commits_of = Some(Some(checkpoint));
                    }
                }
            }
            for (group, id, was) in earlier.transactions().safe_offsets(earlier.groups(), &[]) {
                lower((&group, id), was);
            }
            if checkpoint.key.range.to <= whole_to {
                return Ok(setback);
            }
            (from, later) = (checkpoint.key.range.from, earlier.groups().clone());
        }
        // Nothing says when the offsets before that were committed, or how.
        for &(group, id) in positions.keys().filter(|_| from > LogIndex(0)) {
            if later.committed(group, id).is_some() && lower((group, id), None) {
                setback.keeps_commits_of = Some(None);
            }
        }
        Ok(setback)
    }
}

fn offsets_of(shard: &Shard) -> impl Iterator<Item = ((&str, PartitionId), Offset)> {
    let of = |group| shard.groups().offsets(group).map(move |(id, it)| ((group, id), it.offset));
    shard.groups().names().flat_map(of)
}
