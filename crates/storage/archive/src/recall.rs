//! Reads the last restored batches that a stand-in's donor does not know, for their producers' retries.
//!
//! With no donor that could be ninety days of records. So it goes back only as far as a batch can lie
//! whose producer is still waiting for its answer. Since cluster version 5, the seals say how far that is.
//! Beyond that it goes by the records' times, for a bounded number of producers.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Backward, Bucket, Uncached, read_extent};
use weir_catalog::Catalog;
use weir_index::{Extent, ReadFailure};
use weir_shard::StandIn;
use weir_types::{Timestamp, batches};

const PARALLEL_READS: usize = 32;
/// As long as a shard expects a client to go on retrying.
const RETRIES_LAST: Duration = weir_shard::RETRY_WINDOW;
/// Only its records' times say how old an extent is, and producers choose those. So a partition's last
/// so many ranges are read whatever they say. They are minutes of a busy shard, and an hour of a quiet one.
const LEAST_RANGES: usize = 64;
/// And no more than these, though all its records have the same time.
const MOST_RANGES: usize = 1024;

pub(crate) async fn recall_producers(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    stand_in: &mut StandIn,
) -> Result<(), ReadFailure> {
    let walks = Vec::from_iter(stand_in.unknown_from().map(|(id, from)| {
        let from = from.max(catalog.start(id).unwrap_or_default());
        recent_extents(bucket, catalog, Backward::new(catalog.history(), id, from), RETRIES_LAST)
    }));
    let extents: Vec<_> = stream::iter(walks).buffered(PARALLEL_READS).try_concat().await?;
    let read = |extent: Extent| async move { (extent, read_extent(bucket, &extent).await) };
    let mut reads = stream::iter(extents).map(read).buffered(PARALLEL_READS);
    while let Some((extent, read)) = reads.next().await {
        if stand_in.is_crowded() && !may_be_retried(catalog, &extent) {
            continue;
        }
        for batch in batches(&unless_lost(read)?) {
            stand_in.recall(extent.partition, batch);
        }
    }
    Ok(())
}

/// Oldest first. They cover at least the `span` before the partition's last record.
pub(crate) async fn recent_extents(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    mut walk: Backward,
    span: Duration,
) -> Result<Vec<Extent>, ReadFailure> {
    let (mut found, mut ranges, mut newest) = (Vec::<Extent>::new(), 0, Timestamp::MIN);
    while let Some(extent) = unless_lost(walk.next(&Uncached(bucket)).await)? {
        ranges += usize::from(found.last().is_none_or(|it| !extent.may_share_a_range_with(it)));
        newest = newest.max(extent.max_timestamp);
        let is_old = extent.max_timestamp + span < newest;
        if ranges > if is_old { LEAST_RANGES } else { MOST_RANGES }
            && !may_be_retried(catalog, &extent)
        {
            break;
        }
        found.push(extent);
    }
    found.reverse();
    Ok(found)
}

fn may_be_retried(catalog: &Catalog, extent: &Extent) -> bool {
    let range = extent.object.range;
    catalog.history().retries_after(range.shard).is_some_and(|after| range.to > after)
}

/// An object that is lost must not stop the restore. No consumer can read its records, so it does no
/// harm to store their retries.
pub(crate) fn unless_lost<T: Default>(read: Result<T, ReadFailure>) -> Result<T, ReadFailure> {
    match read {
        Err(ReadFailure::Missing(_) | ReadFailure::Corrupt(_)) => Ok(T::default()),
        read => read,
    }
}
