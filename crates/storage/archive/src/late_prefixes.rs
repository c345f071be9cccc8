//! Gives a restored catalog earlier compacted prefixes in place of those that a copy of the bucket lacks.
//!
//! That loses nothing. A prefix is missing only if it was written while the copy was being made, and all
//! that it replaced stays in the bucket for `backup.window`.
//!
//! Invariant: a partition never goes back to before extents that have been swept. If no revision is
//! both whole and late enough, the catalog's stays, and `weir verify` names what it lacks.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, read_index};
use weir_catalog::{ArchiveError, ArchiveSegment, Catalog, Command};
use weir_index::{Prefix, ReadFailure};
use weir_types::PartitionId;

use crate::late_objects::missing;
use crate::stand_ins::archive_error;

const PARALLEL_PARTITIONS: usize = 16;

/// Every prefix that the copy's stretch of the archive shows, by partition and revision.
pub(crate) struct Revisions(BTreeMap<PartitionId, Vec<Prefix>>);

impl Revisions {
    pub fn new<'a>(
        snapshots: [&Catalog; 2],
        segments: impl Iterator<Item = &'a ArchiveSegment>,
    ) -> Self {
        let held = snapshots.into_iter().flat_map(|it| it.history().prefixes()).cloned();
        let recorded = segments.flat_map(ArchiveSegment::commands).flat_map(|it| match it {
            Command::Compact(compaction) => compaction.prefixes,
            _ => Vec::new(),
        });
        let mut all = BTreeMap::<_, Vec<_>>::new();
        held.chain(recorded).for_each(|it| all.entry(it.partition).or_default().push(it));
        all.values_mut().for_each(|it| it.sort_by_key(|prefix| (prefix.end, prefix.revision)));
        Self(all)
    }

    pub async fn go_back(
        &self,
        bucket: &dyn Bucket,
        catalog: &mut Catalog,
    ) -> Result<(), ArchiveError> {
        let searches = catalog.history().prefixes().map(|it| self.stand_in(bucket, catalog, it));
        let searches = stream::iter(Vec::from_iter(searches)).buffered(PARALLEL_PARTITIONS);
        for (partition, prefix) in searches.try_collect::<Vec<_>>().await? {
            catalog.replace_prefix(partition, prefix);
        }
        Ok(())
    }

    async fn stand_in(
        &self,
        bucket: &dyn Bucket,
        catalog: &Catalog,
        named: &Prefix,
    ) -> Result<(PartitionId, Option<Prefix>), ArchiveError> {
        let partition = named.partition;
        let start = catalog.start(partition).unwrap_or_default();
        let swept = catalog.history().holdings_of(partition).iter().map(|it| it.swept).max();
        // The prefix must reach this far.
        let needed = swept.filter(|&swept| swept > start);
        let earlier = self.0.get(&partition).into_iter().flatten().rev();
        let earlier = earlier.filter(|it| it.end <= named.end && it.revision < named.revision);
        let earlier =
            Vec::from_iter(earlier.filter(|it| Some(it.end) >= needed && it.base() <= start));
        for prefix in [named].into_iter().chain(earlier) {
            if prefix.end <= start {
                return Ok((partition, Some(Prefix { table: <_>::default(), ..prefix.clone() })));
            } else if is_whole(bucket, prefix).await? {
                return Ok((partition, Some(prefix.clone())));
            }
        }
        Ok((partition, needed.map(|_| named.clone())))
    }
}

async fn is_whole(bucket: &dyn Bucket, prefix: &Prefix) -> Result<bool, ArchiveError> {
    let table = match prefix.table.objects() {
        [index] if index.key.kind.level() > 0 => match read_index(bucket, index).await {
            Err(ReadFailure::Missing(_) | ReadFailure::Corrupt(_)) => return Ok(false),
            below => below.map_err(archive_error)?,
        },
        _ => prefix.table.clone(),
    };
    Ok(missing(bucket, table.objects().iter().map(|it| it.key).collect()).await?.is_empty())
}
