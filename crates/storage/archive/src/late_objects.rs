//! Takes out of a restored catalog the recent objects that a copy of the bucket lacks.
//!
//! Such an object may be late, or its deletion may have overtaken the segment that released it. The
//! two copies can be alike to the byte, so nothing here asks which it is.
//!
//! Invariant (P2): every recent record that the catalog names and the copy has is kept, and the
//! catalog names no other. A shard's time goes back to before the first that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, read_index, retry};
use weir_catalog::{ArchiveError, ArchiveSegment, Catalog, Command};
use weir_index::{
    BucketError, Extent, ObjectKey, ObjectRef, RangeName, ReadFailure, Root, RootName, Seal, Table,
    unfold,
};
use weir_types::{Offset, PartitionId, ShardId, Timestamp};

use crate::stand_ins::archive_error;

const PARALLEL_READS: usize = 32;

/// What has been sealed and folded since a snapshot whose folded objects are not looked for.
pub(crate) struct Recent<'a> {
    since: &'a Catalog,
    /// A snapshot of an earlier era from which it looks instead, and the seals after that one.
    earlier: Option<(&'a Catalog, Vec<Seal>)>,
    older: BTreeSet<RootName>,
    seals: Vec<Seal>,
    roots: BTreeMap<RootName, Root>,
    /// What each index object was made from.
    inputs: BTreeMap<RootName, Vec<RootName>>,
}

/// A shard's roots in order, each recent index object followed by what it was made from.
#[derive(Default)]
struct Unfolded {
    /// Each with whether it is a leaf. The others are recent index objects.
    nodes: Vec<(Root, bool)>,
    lost_indexes: Vec<RootName>,
}

impl Unfolded {
    /// The roots as they would be with no recent fold.
    fn leaves(&self) -> Vec<Root> {
        self.nodes.iter().filter(|it| it.1).map(|it| it.0.clone()).collect()
    }

    /// Without the extents that are lost. What is whole stays folded, since hours of ranges would make a large catalog.
    fn roots_without(&self, lost: &[Extent], is_lost: impl Fn(&Extent) -> bool) -> Vec<Root> {
        let mut damage = BTreeSet::from_iter(lost.iter().map(|it| (0, it.object.range)));
        damage.extend(self.lost_indexes.iter().map(|it| (it.level, it.range)));
        let (mut roots, mut end) = (Vec::new(), None);
        for (root, is_leaf) in &self.nodes {
            let RootName { range, level, .. } = root.name;
            let is_above = |it: &(u8, RangeName)| {
                it.0 <= level && it.1.from < range.to && range.from < it.1.to
            };
            if Some(range.to) <= end {
                continue;
            } else if !damage.iter().any(is_above) {
                roots.push(root.clone());
                end = Some(range.to);
            } else if *is_leaf {
                roots.extend(without(root, &is_lost));
            }
        }
        roots
    }
}

/// What has been taken out of a catalog.
#[derive(Default)]
pub(crate) struct LateObjects {
    pub keys: BTreeSet<ObjectKey>,
    pub extents: Vec<Extent>,
    /// The shards whose checkpoint may count records that are gone, each with one from before those.
    pub unfit: BTreeMap<ShardId, Option<ObjectKey>>,
}

impl<'a> Recent<'a> {
    pub fn new(
        since: &'a Catalog,
        newest: &Catalog,
        segments: impl Iterator<Item = &'a ArchiveSegment>,
    ) -> Self {
        let (mut seals, mut known, mut inputs) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for command in segments.flat_map(ArchiveSegment::commands) {
            match command {
                Command::Seal(seal) => seals.push(seal),
                Command::Revive { salvage, .. } => {
                    seals.extend(salvage.committed.into_iter().chain(salvage.uncertain));
                }
                Command::Fold(fold) => {
                    inputs.insert(fold.root().name, fold.inputs().to_vec());
                    known.insert(fold.root().name, fold.root().clone());
                }
                Command::Erase(step) => known.extend(step.replaces.map(|(_, it)| (it.name, it))),
                _ => {}
            }
        }
        for seal in &seals {
            let name = seal.checkpoint.key.into();
            known.insert(name, Root { name, table: seal.table.clone() });
        }
        // A snapshot's come last, since an earlier restore may have taken extents out of those.
        known.extend(roots(since).chain(roots(newest)).map(|root| (root.name, root.clone())));
        let older = roots(since).map(|root| root.name).filter(|name| name.level > 0).collect();
        Self { since, earlier: None, older, seals, roots: known, inputs }
    }

    /// That era may have gone on beyond what was restored of it, so its seals name no checkpoint.
    pub fn reach_back_to(&mut self, earlier: &'a Catalog, segments: &[ArchiveSegment]) {
        let mut then = Recent::new(earlier, self.since, segments.iter());
        then.roots.append(&mut self.roots);
        self.inputs.append(&mut then.inputs);
        (self.earlier, self.older, self.roots) =
            (Some((earlier, then.seals)), then.older, then.roots);
    }

    pub fn seals(&self) -> &[Seal] {
        &self.seals
    }

    /// Whether it had been folded by the time of that snapshot. Erasure may have renamed it since.
    pub fn is_older(&self, RootName { range, level, .. }: RootName) -> bool {
        let covers = |it: RangeName| {
            it.shard == range.shard
                && it.generation >= range.generation
                && (it.from <= range.from && range.to <= it.to)
        };
        level > 0 && self.older.iter().any(|it| it.level >= level && covers(it.range))
    }

    /// Whether erasure made it after that snapshot.
    pub fn has_revised(&self, ObjectKey { range, revision, .. }: ObjectKey) -> bool {
        let then = (self.since.generation(), self.since.history().erasure(range.shard).steps);
        (revision.generation, revision.step) > then
    }

    /// It also takes out the recent extents that begin where `given_up` says.
    /// Fails if an index object is missing, and so is a segment that says what was under it.
    pub async fn take_out_missing(
        &self,
        bucket: &dyn Bucket,
        catalog: &mut Catalog,
        given_up: &BTreeSet<(PartitionId, Offset)>,
    ) -> Result<LateObjects, ArchiveError> {
        let (mut late, mut kept, mut lost) = (LateObjects::default(), BTreeMap::new(), Vec::new());
        for shard in Vec::from_iter(catalog.history().shards()) {
            let unfolded = self.unfold(bucket, catalog, shard).await?;
            let roots = unfolded.leaves();
            let recent = roots.iter().filter(|root| !self.is_older(root.name));
            let extents = recent.flat_map(|root| root.table.extents());
            let extents = Vec::from_iter(extents.filter(|it| !is_released(it, catalog)));
            let missing = missing(bucket, objects_of(&roots, &extents)).await?;
            let is_lost = |it: &Extent| {
                missing.contains(&it.object) || given_up.contains(&(it.partition, it.base))
            };
            let extents = Vec::from_iter(extents.into_iter().filter(is_lost));
            let first_lost = extents.iter().map(|it| it.object.range).min_by_key(|it| it.from);
            if let Some(first) = first_lost {
                let (checkpoint, until) = self.before(first);
                late.unfit.insert(shard, checkpoint);
                catalog.set_time_back(shard, until);
            }
            if first_lost.is_some() || !unfolded.lost_indexes.is_empty() {
                kept.insert(shard, unfolded.roots_without(&extents, is_lost));
            }
            lost.extend(extents);
            late.keys.extend(missing);
        }
        // A partition that has moved since took its producers along.
        for shard in lost.iter().filter_map(|it| catalog.stored_shard_of(it.partition)) {
            late.unfit.entry(shard).or_default();
        }
        catalog.lose_extents(kept, lost.clone());
        Ok(LateObjects { extents: lost, ..late })
    }

    async fn unfold(
        &self,
        bucket: &dyn Bucket,
        catalog: &Catalog,
        shard: ShardId,
    ) -> Result<Unfolded, ArchiveError> {
        let mut unfolded = Unfolded::default();
        let mut stack = Vec::from_iter(catalog.history().roots(shard).iter().rev().cloned());
        while let Some(root) = stack.pop() {
            let is_leaf = root.name.level == 0 || self.is_older(root.name);
            unfolded.nodes.push((root.clone(), is_leaf));
            // If all under it is released, a sweep may have deleted it.
            if is_leaf || root.table.extents().all(|it| is_released(&it, catalog)) {
                continue;
            }
            let index = root.table.objects()[0];
            let inputs = match read_index(bucket, &index).await {
                Err(failure @ (ReadFailure::Missing(_) | ReadFailure::Corrupt(_))) => {
                    unfolded.lost_indexes.push(root.name);
                    self.inputs_of(root.name).ok_or_else(|| archive_error(failure))?
                }
                below => unfold(&below.map_err(archive_error)?),
            };
            stack.extend(inputs.into_iter().rev());
        }
        Ok(unfolded)
    }

    pub fn inputs_of(&self, index: RootName) -> Option<Vec<Root>> {
        self.inputs.get(&index)?.iter().map(|name| self.roots.get(name).cloned()).collect()
    }

    /// The shard's last checkpoint before that range, and its time then, as far as either is known.
    fn before(&self, range: RangeName) -> (Option<ObjectKey>, Option<Timestamp>) {
        let is_before = |it: RangeName| {
            it.shard == range.shard && it.generation <= range.generation && it.to <= range.from
        };
        let seals = || self.seals.iter().rev().filter(|it| is_before(it.range));
        let checkpoint = seals().next().map(|it| it.checkpoint);
        let checkpoint = checkpoint.or(self.since.history().checkpoint(range.shard));
        let oldest = self.since.recorded_until().find(|&(shard, _)| shard == range.shard);
        // The range is older than that snapshot if an earlier restore undid the fold over it.
        let oldest =
            oldest.filter(|_| self.since.history().recorded_end(range.shard) <= range.from);
        let until = seals().find_map(|it| it.cut_at).or(oldest.and_then(|(_, until)| until));
        let earlier = self.earlier.iter().flat_map(|(_, seals)| seals.iter().rev());
        let until = until.or(earlier.filter(|it| is_before(it.range)).find_map(|it| it.cut_at));
        (checkpoint.map(|it| it.key), until)
    }
}

fn roots(catalog: &Catalog) -> impl Iterator<Item = &Root> {
    let history = catalog.history();
    history.shards().flat_map(|shard| history.roots(shard))
}

/// `None` if nothing is left of it.
fn without(root: &Root, is_lost: impl Fn(&Extent) -> bool) -> Option<Root> {
    let extents = root.table.extents().filter(|it| !is_lost(it)).collect();
    let table = Table::new(root.table.objects().to_vec(), extents).expect("it is part of a table");
    (!table.objects().is_empty()).then(|| Root { name: root.name, table: Arc::new(table) })
}

pub(crate) fn is_released(extent: &Extent, catalog: &Catalog) -> bool {
    catalog.uncompacted_start(extent.partition).is_none_or(|start| extent.end <= start)
}

/// Those that hold these extents of these roots.
pub(crate) fn objects_of(roots: &[Root], extents: &[Extent]) -> Vec<ObjectRef> {
    let mut keys = BTreeSet::from_iter(extents.iter().map(|it| it.object));
    let all = roots.iter().flat_map(|root| root.table.objects());
    all.filter(|it| keys.remove(&it.key)).copied().collect()
}

pub(crate) async fn missing(
    bucket: &dyn Bucket,
    objects: Vec<ObjectRef>,
) -> Result<BTreeSet<ObjectKey>, ArchiveError> {
    let look = |it: ObjectRef| async move { Ok((!exists(bucket, &it).await?).then_some(it.key)) };
    let found = stream::iter(objects).map(look).buffer_unordered(PARALLEL_READS);
    found.try_filter_map(async |it| Ok(it)).try_collect().await
}

/// It asks for the last byte, since a copy that went through files may have only the beginning.
pub(crate) async fn exists(bucket: &dyn Bucket, object: &ObjectRef) -> Result<bool, ArchiveError> {
    let (key, size) = (object.key.to_string(), object.size());
    match retry(|| bucket.get(&key, Some(size - 1..size))).await {
        Err(BucketError::NotFound) => Ok(false),
        found => Ok(!found?.is_empty()),
    }
}
