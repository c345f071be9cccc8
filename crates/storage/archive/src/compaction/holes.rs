//! Decides the transactions that a hole interrupts.
//!
//! Their markers may have been in the hole. Then none comes, or the producer's next is a later transaction's.
//!
//! Invariant: it goes by what a reader at `read_committed` does, which is the last stable offset and the lists of aborts.

use std::collections::BTreeSet;

use weir_bucket::{Bucket, Uncached, download_checkpoint, find_aborts, read_aborts};
use weir_catalog::Catalog;
use weir_cleaner::Survey;
use weir_index::ReadFailure;
use weir_shard::Shard;
use weir_types::{Offset, PartitionId};

use super::context::Trouble;

/// For a survey that has read up to `at`. Says whether it may go on.
pub(super) async fn pass_any_hole(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
    at: Offset,
    survey: &mut Survey,
) -> Result<bool, Trouble> {
    if survey.undecided().next().is_none() || catalog.past_holes(partition, at) == at {
        return Ok(true);
    }
    let (edge, mut aborted) = (at..at, BTreeSet::new());
    for extent in find_aborts(catalog.history(), &Uncached(bucket), partition, &edge).await? {
        let list = read_aborts(bucket, &extent).await?;
        aborted.extend(list.iter().filter(|it| it.touches(&edge)).map(|it| it.producer));
    }
    let all_are_aborted = survey.undecided().all(|it| aborted.contains(&it));
    let have_ended = all_are_aborted || is_stable(bucket, catalog, partition, at).await?;
    if have_ended {
        survey.decide(&aborted)?;
    }
    Ok(have_ended)
}

/// Whether the last seal's checkpoint shows that no transaction is open below `end`. Their aborts are then sealed too.
async fn is_stable(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
    end: Offset,
) -> Result<bool, ReadFailure> {
    let checkpoint = catalog.shard_of(partition).and_then(|it| catalog.history().checkpoint(it));
    let Some(checkpoint) = checkpoint else { return Ok(false) };
    let state = match download_checkpoint(bucket, &checkpoint).await {
        // It may have been superseded during a long survey. The next round begins nearer to the hole.
        Err(ReadFailure::Missing(_)) => return Ok(false),
        state => state?,
    };
    let shard = Shard::restore(checkpoint.key.range.to, state)
        .map_err(|why| ReadFailure::Unreadable(checkpoint.key, why))?;
    let has_arrived = shard.awaited_chunks(partition) == Some(0);
    let bounds = shard.bounds(partition).filter(|_| has_arrived);
    Ok(bounds.is_some_and(|it| shard.open_from(partition).unwrap_or(it.end) >= end))
}
