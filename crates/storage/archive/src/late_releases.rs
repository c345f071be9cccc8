//! Raises a restored catalog's log starts over the old records that the lost cluster went on to delete.
//!
//! A trim, retention or a purge may lie in the segments that a restore gives up, after the seals that made
//! it safe. So it is given up with them. Its objects stay for `backup.window`, and only a copy that is
//! further behind can lack them. `late_objects` looks for the recent ones.
//!
//! Invariant (P2, P10): a start rises only as far as an object is missing that the lost cluster released.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_bucket::{Bucket, read_index};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{Extent, ReadFailure, Root, unfold};
use weir_types::{Offset, PartitionId};

use crate::late_objects::{Recent, missing, objects_of};
use crate::late_prefixes::is_whole;
use crate::stand_ins::archive_error;
use crate::verify::Skipped;

/// `latest` is as near to the lost cluster's last catalog as can be told. Returns the offsets that this gives up.
pub(crate) async fn release_what_is_deleted(
    bucket: &dyn Bucket,
    recent: &Recent<'_>,
    latest: &Catalog,
    catalog: &mut Catalog,
) -> Result<Vec<Skipped>, ArchiveError> {
    let released = catalog.released_by(latest);
    let mut gone = BTreeMap::<PartitionId, Offset>::new();
    for (&partition, offsets) in &released {
        if let Some(prefix) = catalog.history().prefix(partition)
            && prefix.end > offsets.start
            && !is_whole(bucket, prefix).await?
        {
            gone.insert(partition, prefix.end);
        }
    }
    for Extent { partition, end, .. } in missing_extents(bucket, recent, catalog, &released).await?
    {
        gone.entry(partition).and_modify(|it| *it = end.max(*it)).or_insert(end);
    }
    let starts = Vec::from_iter(gone.iter().map(|(id, end)| (*id, released[id].end.min(*end))));
    let given_up = starts.iter().map(|&(id, to)| Skipped::of(catalog, id, released[&id].start..to));
    let given_up = given_up.collect();
    catalog.release_below(starts);
    Ok(given_up)
}

/// Those with `released` offsets that are older than the copy. An index object stands for all below it.
async fn missing_extents(
    bucket: &dyn Bucket,
    recent: &Recent<'_>,
    catalog: &Catalog,
    released: &BTreeMap<PartitionId, Range<Offset>>,
) -> Result<Vec<Extent>, ArchiveError> {
    let is_wanted = |it: &Extent| {
        released.get(&it.partition).is_some_and(|offsets| it.base < offsets.end)
            && catalog.uncompacted_start(it.partition) < Some(it.end)
    };
    let wanted = |roots: &[Root]| {
        Vec::from_iter(roots.iter().flat_map(|root| root.table.extents()).filter(is_wanted))
    };
    let history = catalog.history();
    let mut stack = Vec::from_iter(history.shards().flat_map(|it| history.roots(it)).cloned());
    let mut found = Vec::new();
    while let Some(root) = stack.pop() {
        let mut extents = wanted(std::slice::from_ref(&root));
        if root.name.level == 0 || extents.is_empty() {
            continue;
        }
        let below = match read_index(bucket, &root.table.objects()[0]).await {
            Err(ReadFailure::Missing(_) | ReadFailure::Corrupt(_)) => {
                match recent.is_older(root.name) {
                    true => found.append(&mut extents),
                    false => stack.extend(recent.inputs_of(root.name).into_iter().flatten()),
                }
                continue;
            }
            below => unfold(&below.map_err(archive_error)?),
        };
        let (ranges, folds): (Vec<_>, _) = below.into_iter().partition(|it| it.name.level == 0);
        stack.extend(folds);
        if recent.is_older(root.name) {
            let extents = wanted(&ranges);
            let missing = missing(bucket, objects_of(&ranges, &extents)).await?;
            found.extend(extents.into_iter().filter(|it| missing.contains(&it.object)));
        }
    }
    Ok(found)
}
