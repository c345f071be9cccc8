//! What a fetch may see of a partition's transactions.
//!
//! Invariant: a reader at `read_committed` gets no record from the last stable offset on, and is told
//! of every abort that touches what it gets, or else where in the bucket to look for it.

use weir_machine::{Fetch, FetchPartition, Isolation, Records};
use weir_shard::{Bounds, Shard};
use weir_types::{Offset, PartitionId, batches, batches_below};

#[inline]
pub(super) fn visible_end(shard: &Shard, id: PartitionId, bounds: Bounds, fetch: &Fetch) -> Offset {
    if fetch.committed_only { stable_end(shard, id, bounds) } else { bounds.end }
}

/// Takes out the records that the reader may not see yet.
#[inline]
pub(super) fn isolate(
    shard: &Shard,
    &FetchPartition { partition, offset, .. }: &FetchPartition,
    bounds: Bounds,
    fetch: &Fetch,
    records: &mut Records,
) -> Option<Box<Isolation>> {
    let stable = stable_end(shard, partition, bounds);
    let mut isolation = Isolation { stable, ..Isolation::default() };
    // A follower may keep records that are sealed, and so has lost track of their aborts.
    if fetch.committed_only
        && matches!(records, Records::Tail(slices) if !slices.is_empty())
        && shard.may_have_aborts_from(partition, offset)
        && offset < shard.sealed_end(partition)
    {
        *records = Records::Cold;
    }
    let served = match records {
        _ if !fetch.committed_only => None,
        Records::Tail(slices) => {
            if stable < bounds.end {
                slices.iter_mut().for_each(|it| it.truncate(batches_below(it, stable)));
                slices.retain(|it| !it.is_empty());
            }
            let last = slices.last().filter(|_| shard.may_have_aborts_from(partition, offset));
            last.and_then(|it| batches(it).last()).map(|it| offset..it.end_offset())
        }
        Records::Cold => Some(offset..shard.sealed_end(partition)),
        Records::AtLeader => None,
    };
    if let Some(served) = &served {
        isolation.sealed_end = shard.sealed_end(partition);
        isolation.aborted = shard.unsealed_aborts(partition, served);
    }
    let says_something =
        stable < bounds.end || offset < isolation.sealed_end || !isolation.aborted.is_empty();
    says_something.then(|| Box::new(isolation))
}

#[inline]
fn stable_end(shard: &Shard, id: PartitionId, bounds: Bounds) -> Offset {
    shard.open_from(id).map_or(bounds.end, |first| first.max(bounds.start))
}
