//! Reads a partition's extents in order, some of them ahead.
//!
//! Invariant: it leaves out no offset but those in a hole. What compaction did not read, it would erase.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use weir_bucket::{find_aborts, locate, read_aborts, read_extent};
use weir_catalog::Catalog;
use weir_index::{Extent, History, ReadFailure};
use weir_types::{Aborted, Offset, PartitionId};

use super::context::{Context, Trouble};

const MOST_READS: usize = 32;
const MOST_BYTES_AHEAD: u64 = 16 << 20;

pub(super) struct Reader<'a> {
    context: &'a Context<'a>,
    catalog: &'a Catalog,
    history: &'a History,
    partition: PartitionId,
    /// What no read has been begun for.
    unread: Range<Offset>,
    located: VecDeque<Extent>,
    reads: FuturesOrdered<BoxFuture<'a, Result<Read, ReadFailure>>>,
    bytes_ahead: u64,
    reads_aborts: bool,
}

pub(super) struct Read {
    pub extent: Extent,
    pub batches: Bytes,
    /// Those that touch it, if the reader was asked for them.
    pub aborts: Vec<Aborted>,
}

impl<'a> Reader<'a> {
    /// `history` is the catalog's, or what the job would make of that.
    pub fn new(
        context: &'a Context<'a>,
        (catalog, history): (&'a Catalog, &'a History),
        partition: PartitionId,
        unread: Range<Offset>,
    ) -> Self {
        let (located, reads, bytes_ahead, reads_aborts) = Default::default();
        Self {
            context,
            catalog,
            history,
            partition,
            unread,
            located,
            reads,
            bytes_ahead,
            reads_aborts,
        }
    }

    /// For extents that have not been compacted.
    pub fn with_aborts(self) -> Self {
        Self { reads_aborts: true, ..self }
    }

    pub async fn next(&mut self) -> Result<Option<Read>, Trouble> {
        let Context { broker, config, .. } = self.context;
        while broker.is_sealing_behind() {
            sleep(config.interval / 10).await;
        }
        if self.context.is_outdated(self.catalog, self.partition) {
            return Err("it has changed meanwhile".into());
        }
        let most_bytes = MOST_BYTES_AHEAD.min(config.memory_bytes as u64 / 16);
        while !self.unread.is_empty()
            && self.reads.len() < MOST_READS
            && self.bytes_ahead <= most_bytes
        {
            let (from, extent) = (self.unread.start, self.locate_next().await?);
            self.bytes_ahead += extent.bytes;
            let aborts = self.reads_aborts.then_some(from..extent.end);
            self.reads.push_back(read(self.context, self.history, extent, aborts).boxed());
        }
        let next = self.reads.next().await.transpose()?;
        if let Some(Read { extent, .. }) = &next {
            self.bytes_ahead -= extent.bytes;
            self.context.stats().read_bytes += u64::from(extent.place.length);
        }
        Ok(next)
    }

    async fn locate_next(&mut self) -> Result<Extent, Trouble> {
        let (from, index) = (self.unread.start, &self.context.pages);
        if self.located.is_empty() {
            self.located = locate(self.history, index, self.partition, from).await?.into();
        }
        let extent = check_follows(self.catalog, from, self.located.pop_front().as_ref())?;
        self.unread.start = extent.end;
        Ok(extent)
    }
}

async fn read(
    context: &Context<'_>,
    history: &History,
    extent: Extent,
    aborts_of: Option<Range<Offset>>,
) -> Result<Read, ReadFailure> {
    // All at once, since over a slow bucket each read in a row makes every round seconds longer.
    let aborts = async {
        let Some(offsets) = &aborts_of else { return Ok(Vec::new()) };
        let lists = find_aborts(history, &context.pages, extent.partition, offsets).await?;
        let reads = Vec::from_iter(lists.iter().map(|it| read_aborts(context.bucket, it)));
        let listed = try_join_all(reads).await?.into_iter().flatten();
        Ok(listed.filter(|it| it.touches(offsets)).collect())
    };
    let (batches, aborts) = try_join(read_extent(context.bucket, &extent), aborts).await?;
    Ok(Read { extent, batches, aborts })
}

/// Fails unless the extent is the one that has the first offset from `from` on.
pub(super) fn check_follows(
    catalog: &Catalog,
    from: Offset,
    next: Option<&Extent>,
) -> Result<Extent, Trouble> {
    let follows = |it: &&Extent| it.base <= catalog.past_holes(it.partition, from) && from < it.end;
    Ok(*next
        .filter(follows)
        .ok_or_else(|| format!("the index lacks offset {from}; run `weir verify`"))?)
}
