//! Tells an object that never reached a copy of the bucket from one whose deletion did.
//!
//! A deletion may arrive before the segment that released its records. To take that object for late
//! would give up all that every topic has sealed since it was written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, Uncached, find_time, locate, read_index, retry};
use weir_catalog::{ArchiveError, Catalog, Command};
use weir_index::{BucketError, Extent, ObjectKey, ReadFailure, Root, RootName, Seal};
use weir_types::PartitionId;

use crate::stand_ins::archive_error;

const PARALLEL_READS: usize = 32;
/// How much longer the lost cluster may have run than the copy shows.
const REPLICATION_LAG: Duration = Duration::from_secs(15 * 60);

pub(crate) struct LateObjects<'a> {
    bucket: &'a dyn Bucket,
    /// The lost cluster's last catalog, as near as can be told. Only its log starts are used.
    pub latest: Catalog,
    pub shortened: BTreeSet<PartitionId>,
    seen_roots: BTreeSet<RootName>,
    seen: BTreeSet<ObjectKey>,
}

impl<'a> LateObjects<'a> {
    /// Those that `start` names are not looked for.
    pub fn new(bucket: &'a dyn Bucket, start: &Catalog, latest: Catalog) -> Self {
        let (shortened, seen_roots, seen) = Default::default();
        let mut this = Self { bucket, latest, shortened, seen_roots, seen };
        this.look_again_after(start);
        this
    }

    /// From now on only those that this catalog names count as seen.
    pub fn look_again_after(&mut self, catalog: &Catalog) {
        self.seen_roots = roots(catalog).map(|root| root.name).collect();
        self.seen = roots(catalog).flat_map(|root| root.table.objects()).map(|it| it.key).collect();
    }

    /// Takes over what a look from an earlier snapshot has passed over.
    pub fn shorten_as(&mut self, earlier: &Catalog, shortened: &BTreeSet<PartitionId>) {
        let starts = shortened.iter().filter_map(|&id| Some((id, earlier.start(id)?)));
        let _ = self.latest.apply(Command::RaiseStart(starts.collect()));
        self.shortened.extend(shortened);
    }

    /// Fails if the step from `before` to `next` names one.
    pub async fn check_none(
        &mut self,
        before: &Catalog,
        next: &Catalog,
    ) -> Result<(), ArchiveError> {
        let (objects, bucket) = (self.new_objects(next).await?, self.bucket);
        let missing = missing(bucket, objects.keys().copied()).await?;
        let mut extents = Vec::from_iter(missing.iter().flat_map(|key| &objects[key]));
        extents.sort_by_key(|it| (it.is_pointer(), it.base));
        // Nothing is released for a step that is not taken.
        let (mut latest, mut shortened) = (self.latest.clone(), Vec::new());
        for extent in extents {
            // An index object that is missing cannot say what it pointed at.
            let catalog = if extent.is_pointer() { before } else { next };
            if !is_deleted(bucket, extent, catalog, &mut latest).await? {
                return Err(ArchiveError::Missing { key: extent.object.to_string() });
            }
            shortened.push(extent.partition);
        }
        self.latest = latest;
        self.shortened.extend(shortened);
        Ok(())
    }

    /// Records as much of the seal as has arrived. Returns whether the catalog took it.
    pub async fn record_the_rest(
        &self,
        catalog: &mut Catalog,
        seal: Seal,
    ) -> Result<bool, ArchiveError> {
        let missing = missing(self.bucket, seal.objects().iter().map(|it| it.key)).await?;
        let usable = |it: &Extent| !missing.contains(&it.object) || is_released(it, &self.latest);
        Ok(catalog.record_part_of(seal, usable))
    }

    /// Those that have not been seen, each with its extents that have not been released. New index
    /// objects are opened, since a snapshot may name a new seal's objects only through one.
    async fn new_objects(
        &mut self,
        catalog: &Catalog,
    ) -> Result<BTreeMap<ObjectKey, Vec<Extent>>, ArchiveError> {
        let roots = roots(catalog).filter(|root| self.seen_roots.insert(root.name));
        let mut named = Vec::from_iter(roots.flat_map(|root| root.table.by_object()));
        let mut objects = BTreeMap::new();
        while let Some((object, mut extents)) = named.pop() {
            extents.retain(|it| !is_released(it, &self.latest));
            if !self.seen.insert(object.key) || extents.is_empty() {
                continue;
            }
            if object.key.kind.level() > 0 {
                match read_index(self.bucket, &object).await {
                    Err(ReadFailure::Missing(_) | ReadFailure::Corrupt(_)) => {}
                    table => named.extend(table.map_err(archive_error)?.by_object()),
                }
            }
            objects.insert(object.key, extents);
        }
        Ok(objects)
    }
}

fn roots(catalog: &Catalog) -> impl Iterator<Item = &Root> {
    let history = catalog.history();
    history.shards().flat_map(|shard| history.roots(shard))
}

/// Records are deleted from a partition's start. So a missing extent was deleted if the first one is
/// missing too, or, since deletions arrive in any order, if it was about to expire.
async fn is_deleted(
    bucket: &dyn Bucket,
    extent: &Extent,
    catalog: &Catalog,
    latest: &mut Catalog,
) -> Result<bool, ArchiveError> {
    let partition = extent.partition;
    let Some(start) = latest.start(partition).filter(|&start| start < extent.end) else {
        return Ok(true);
    };
    let first = match locate(catalog.history(), &Uncached(bucket), partition, start).await {
        Err(ReadFailure::Missing(_) | ReadFailure::Released(..)) => return Ok(true),
        found => found.map_err(archive_error)?.first().copied(),
    };
    match first {
        // A reader would wait for it for ever.
        Some(first) if first == *extent => {
            let _ = latest.apply(Command::RaiseStart(vec![(partition, extent.end)]));
            Ok(true)
        }
        _ if was_about_to_expire(bucket, extent, catalog, latest).await? => Ok(true),
        Some(first) => Ok(!exists(bucket, first.object).await?),
        None => Ok(false),
    }
}

/// Retention removes only from the front, so all before it must have been about to expire too.
async fn was_about_to_expire(
    bucket: &dyn Bucket,
    extent: &Extent,
    catalog: &Catalog,
    latest: &Catalog,
) -> Result<bool, ArchiveError> {
    let partition = extent.partition;
    let now = latest.recorded_until().filter_map(|(_, until)| until).max();
    let kept_for = latest.topic_by_id(partition.topic).and_then(|topic| topic.settings.retention);
    let (Some(now), Some(kept_for), Some(start)) = (now, kept_for, latest.start(partition)) else {
        return Ok(false);
    };
    let since = now + REPLICATION_LAG - kept_for;
    if extent.max_timestamp >= since {
        return Ok(false);
    }
    match find_time(catalog.history(), &Uncached(bucket), partition, start, since).await {
        Err(ReadFailure::Missing(_) | ReadFailure::Released(..)) => Ok(true),
        kept => Ok(kept.map_err(archive_error)?.is_none_or(|kept| extent.end <= kept.base)),
    }
}

fn is_released(extent: &Extent, latest: &Catalog) -> bool {
    latest.start(extent.partition).is_none_or(|start| extent.end <= start)
}

async fn missing(
    bucket: &dyn Bucket,
    keys: impl Iterator<Item = ObjectKey>,
) -> Result<BTreeSet<ObjectKey>, ArchiveError> {
    let look = |key| async move { Ok((!exists(bucket, key).await?).then_some(key)) };
    let found = stream::iter(keys).map(look).buffered(PARALLEL_READS);
    found.try_filter_map(async |it| Ok(it)).try_collect().await
}

async fn exists(bucket: &dyn Bucket, key: ObjectKey) -> Result<bool, ArchiveError> {
    let key = key.to_string();
    match retry(|| bucket.get(&key, Some(0..1))).await {
        Err(BucketError::NotFound) => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}
