//! Works out where retention puts a partition's log start.
//!
//! The index says which extent the start falls in. To find the very batch, that extent must be
//! read, which costs far more. So these are two steps, and the second may come late or never.
//!
//! Invariant: after either step, every record that is to be kept lies at or after the start.

use bytes::Bytes;
use weir_index::{Extent, History, ReadFailure};
use weir_types::{Offset, PartitionId, Since, Timestamp, batches};

use crate::{Bucket, IndexSource, SizedStart, find_time, read_extent, start_for_size};

/// Records go from the front of a partition for as long as either rule lets them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keep {
    /// Everything from the first batch that has a record of this time or later. For a record that is
    /// dated before 2011, the time of its arrival counts.
    pub since: Option<Timestamp>,
    /// The fewest batches that make up this many of the newest sealed bytes.
    pub bytes: Option<u64>,
}

/// The oldest of a partition's records that are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Front {
    pub start: Offset,
    /// The record for whose sake the batch at the start is kept.
    pub kept_for: Offset,
    /// The time from which that record ages, if it is known: nothing more expires before it does.
    pub oldest: Option<Timestamp>,
    edge: Option<Edge>,
}

/// An extent of which only a part is to be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Edge {
    extent: Extent,
    since: Timestamp,
    /// Batches that lie within this many of its first bytes may go.
    surplus: u64,
}

/// The first step, which moves `start` past whole extents.
pub async fn find_front(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    start: Offset,
    keep: Keep,
) -> Result<Front, ReadFailure> {
    let SizedStart { start, surplus } = match keep.bytes {
        Some(bytes) => start_for_size(history, index, partition, start, bytes).await?,
        None => SizedStart { start, surplus: 0 },
    };
    let since = keep.since.unwrap_or(Timestamp::MIN);
    let Some(extent) = find_time(history, index, partition, start, Since::Aging(since)).await?
    else {
        let start = start.max(history.sealed_end(partition));
        return Ok(Front { start, kept_for: start, oldest: None, edge: None });
    };
    // The rule of time may have moved the start on, past the extent in which the surplus lay.
    let surplus = if extent.base <= start { surplus } else { 0 };
    let oldest = (extent.base >= start).then_some(extent.first_timestamp);
    let may_have_expired = oldest.unwrap_or(Timestamp::MIN) < since;
    let edge = (may_have_expired || surplus > 0).then_some(Edge { extent, since, surplus });
    let start = start.max(extent.base);
    Ok(Front { start, kept_for: start, oldest, edge })
}

impl Front {
    /// What the second step would have to read. `None` if the start is exact already.
    pub fn unread_bytes(&self) -> Option<u64> {
        self.edge.map(|edge| edge.extent.bytes)
    }

    /// The second step, which moves the start within its extent.
    pub async fn exact(self, bucket: &dyn Bucket) -> Result<Self, ReadFailure> {
        Ok(self.download(bucket).await?.open())
    }

    /// The second step's first half, for a caller that does the other on another thread.
    pub async fn download(self, bucket: &dyn Bucket) -> Result<DownloadedFront, ReadFailure> {
        let bytes = match self.edge {
            Some(edge) => read_extent(bucket, &edge.extent).await?,
            None => Bytes::new(),
        };
        Ok(DownloadedFront { front: self, bytes })
    }
}

/// A front, with the extent that its start falls in.
pub struct DownloadedFront {
    front: Front,
    bytes: Bytes,
}

impl DownloadedFront {
    /// This may inflate batches, of up to 64 MiB each.
    pub fn open(self) -> Front {
        let Self { front, bytes } = self;
        let Some(Edge { extent, since, surplus }) = front.edge else { return front };
        let mut bytes_so_far = 0;
        let mut wanted = batches(&bytes).skip_while(|batch| {
            bytes_so_far += batch.bytes().len() as u64;
            bytes_so_far <= surplus
        });
        let kept = wanted.find_map(|batch| {
            let dated = batch.find_young(front.start, since).map(|it| (it.timestamp, it.offset));
            let (oldest, kept_for) = dated.or_else(|| {
                Some((
                    Since::Aging(since).young_arrival(extent.arrival)?,
                    batch.find_aging_from_arrival(front.start)?,
                ))
            })?;
            let start = front.start.max(batch.base_offset());
            Some(Front { start, kept_for, oldest: Some(oldest), edge: None })
        });
        kept.unwrap_or(Front { start: extent.end, kept_for: extent.end, oldest: None, edge: None })
    }
}
