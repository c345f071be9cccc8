//! Finds how far a partition's transactions are over, for a survey that may wait for a marker in vain.
//!
//! A restore or a revival can lose a marker. It then lies in a hole, or in a gap that made-up markers have filled.
//!
//! Invariant: it goes by the last stable offset, as a reader at `read_committed` does.

use weir_bucket::{Bucket, download_checkpoint};
use weir_catalog::Catalog;
use weir_index::ReadFailure;
use weir_shard::Shard;
use weir_types::{Offset, PartitionId};

/// The last seal's checkpoint shows no open transaction below this, so their aborts are sealed too.
pub(super) async fn stable_end(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
) -> Result<Offset, ReadFailure> {
    let checkpoint = catalog.shard_of(partition).and_then(|it| catalog.history().checkpoint(it));
    let Some(checkpoint) = checkpoint else { return Ok(Offset(0)) };
    let state = match download_checkpoint(bucket, &checkpoint).await {
        // It may have been superseded during a long survey. The next round begins nearer to the loss.
        Err(ReadFailure::Missing(_)) => return Ok(Offset(0)),
        state => state?,
    };
    let shard = Shard::restore(checkpoint.key.range.to, state)
        .map_err(|why| ReadFailure::Unreadable(checkpoint.key, why))?;
    let has_arrived = shard.awaited_chunks(partition) == Some(0);
    let bounds = shard.bounds(partition).filter(|_| has_arrived);
    Ok(bounds.map_or(Offset(0), |it| shard.open_from(partition).unwrap_or(it.end)))
}
