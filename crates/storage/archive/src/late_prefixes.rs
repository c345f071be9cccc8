//! Gives a restored catalog earlier compacted prefixes in place of those that a copy of the bucket lacks.
//!
//! That loses nothing. A prefix is missing only if it was written while the copy was being made, and all
//! that it replaced stays in the bucket for `backup.window`.
//!
//! Invariant: a partition never goes back to before extents that have been swept. If no revision is
//! both whole and late enough, the catalog's stays, and `weir verify` names what it lacks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, read_index};
use weir_catalog::{ArchiveError, ArchiveSegment, Catalog, Command};
use weir_index::{Prefix, ReadFailure};
use weir_types::PartitionId;

use crate::late_objects::missing;
use crate::stand_ins::archive_error;

const PARALLEL_PARTITIONS: usize = 16;

/// Every prefix that the copy's stretch of the archive shows.
pub(crate) struct KnownPrefixes<'a> {
    since: &'a Catalog,
    by_partition: BTreeMap<PartitionId, Vec<Prefix>>,
}

impl<'a> KnownPrefixes<'a> {
    pub fn new(since: &'a Catalog, segments: impl Iterator<Item = &'a ArchiveSegment>) -> Self {
        let mut known = Self { since, by_partition: BTreeMap::new() };
        known.add(prefixes_in(since, segments));
        known
    }

    /// An earlier era may have gone on beyond what was restored of it. Its prefixes count only up to the first hole
    /// that it lacks, since they may have dropped a value for one that is lost.
    pub fn reach_back_to(&mut self, earlier: &Catalog, segments: &[ArchiveSegment]) {
        let since = self.since;
        let has_no_lost_record = |prefix: &Prefix| {
            let is_old = |hole: &_| earlier.holes(prefix.partition).any(|it| it == *hole);
            since.holes(prefix.partition).all(|hole| hole.start >= prefix.end || is_old(&hole))
                && prefix.end <= since.history().sealed_end(prefix.partition)
        };
        self.add(prefixes_in(earlier, segments.iter()).filter(has_no_lost_record));
    }

    fn add(&mut self, prefixes: impl Iterator<Item = Prefix>) {
        prefixes.for_each(|it| self.by_partition.entry(it.partition).or_default().push(it));
    }

    /// `catalog` has been replayed from the snapshot `start`.
    pub async fn go_back(
        &self,
        bucket: &dyn Bucket,
        start: &Catalog,
        catalog: &mut Catalog,
    ) -> Result<(), ArchiveError> {
        let search = |named| self.stand_in(bucket, start, catalog, named);
        let searches = catalog.history().prefixes().map(search);
        let searches = stream::iter(Vec::from_iter(searches)).buffered(PARALLEL_PARTITIONS);
        for (partition, prefix) in searches.try_collect::<Vec<_>>().await? {
            catalog.replace_prefix(partition, prefix);
        }
        Ok(())
    }

    async fn stand_in(
        &self,
        bucket: &dyn Bucket,
        snapshot: &Catalog,
        catalog: &Catalog,
        named: &Prefix,
    ) -> Result<(PartitionId, Option<Prefix>), ArchiveError> {
        let partition = named.partition;
        let start = catalog.start(partition).unwrap_or_default();
        let swept = catalog.history().holdings_of(partition).iter().map(|it| it.swept).max();
        // The prefix must reach this far.
        let needed = swept.filter(|&swept| swept > start);
        let known = self.by_partition.get(&partition).into_iter().flatten();
        let mut earlier = Vec::from_iter(known.chain(snapshot.history().prefix(partition)));
        earlier.retain(|it| it.end <= named.end && it.name() != named.name());
        earlier.retain(|it| Some(it.end) >= needed && it.base() <= start);
        earlier.sort_by_key(|it| Reverse((it.end, it.revision)));
        earlier.dedup_by_key(|it| it.name());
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

fn prefixes_in<'a>(
    snapshot: &'a Catalog,
    segments: impl Iterator<Item = &'a ArchiveSegment>,
) -> impl Iterator<Item = Prefix> {
    let recorded = segments.flat_map(ArchiveSegment::commands).flat_map(|it| match it {
        Command::Compact(compaction) => compaction.prefixes,
        _ => Vec::new(),
    });
    snapshot.history().prefixes().cloned().chain(recorded)
}

pub(crate) async fn is_whole(bucket: &dyn Bucket, prefix: &Prefix) -> Result<bool, ArchiveError> {
    let table = match prefix.table.objects() {
        [index] if index.key.kind.level() > 0 => match read_index(bucket, index).await {
            Err(ReadFailure::Missing(_) | ReadFailure::Corrupt(_)) => return Ok(false),
            below => below.map_err(archive_error)?,
        },
        _ => prefix.table.clone(),
    };
    Ok(missing(bucket, table.objects().to_vec()).await?.is_empty())
}
