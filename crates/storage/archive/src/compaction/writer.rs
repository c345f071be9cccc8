//! Puts the extents of new prefixes into objects, and those into the bucket.
//!
//! Invariant: a table exists only once every object under it has landed.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_bucket::{Pacer, retry, store};
use weir_cleaner::CleanExtent;
use weir_index::{
    BucketError, Closed, Draft, Extent, Kind, ObjectKey, ObjectRef, Pace, Parts, PrefixName, Table,
    pack_sparse,
};
use weir_types::PartitionId;

use super::context::{Context, Trouble};

const PUTS_WHILE_CLEANING: usize = 2;
pub(super) const MALFORMED: &str = "its new extents make no index, so they were discarded";

/// The objects of one name.
pub(super) struct Writer<'a> {
    context: &'a Context<'a>,
    name: PrefixName,
    closed: Vec<ObjectRef>,
    puts: FuturesUnordered<BoxFuture<'a, Result<(), BucketError>>>,
    extents: Vec<Extent>,
    /// The object that is being filled, and the first of its extents.
    open: Option<(Draft, usize)>,
}

impl<'a> Writer<'a> {
    pub fn new(context: &'a Context<'a>, name: PrefixName) -> Self {
        Self {
            context,
            name,
            closed: Vec::new(),
            puts: FuturesUnordered::new(),
            extents: Vec::new(),
            open: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    pub fn push(&mut self, partition: PartitionId, extent: CleanExtent) {
        let CleanExtent { base, end, first_timestamp, max_timestamp, arrival, batches } = extent;
        let (kind, bytes) = (Kind::Compacted(self.closed.len() as u32), batches.len() as u64);
        let (draft, _) =
            self.open.get_or_insert_with(|| (self.name.draft(kind), self.extents.len()));
        let mut stored = pack_sparse(&batches, base).unwrap_or(batches);
        stored.shrink_to_fit();
        self.extents.push(Extent {
            partition,
            base,
            end,
            first_timestamp,
            max_timestamp,
            arrival,
            bytes,
            object: self.name.key(kind),
            place: draft.push([Bytes::from(stored)]),
            aborts: None,
        });
    }

    /// Call it after each extent, which also moves the PUTs along.
    pub async fn put_if_full(&mut self) -> Result<(), BucketError> {
        if self.extents.last().map_or(0, |last| last.range().end)
            >= self.context.config.object_bytes as u64
        {
            self.close_open();
        }
        while let Some(Some(put)) = self.puts.next().now_or_never() {
            put?;
        }
        self.wait_for_all_but(PUTS_WHILE_CLEANING).await
    }

    /// For one partition's extents. It points into an index object if they are several.
    pub async fn finish_one(mut self, uploaded: &mut Vec<ObjectKey>) -> Result<Table, Trouble> {
        if self.extents.len() <= 1 {
            return self.finish(uploaded).await;
        }
        self.close_open();
        uploaded.extend(self.closed.iter().map(|it| it.key));
        let (objects, extents) =
            (std::mem::take(&mut self.closed), std::mem::take(&mut self.extents));
        let (index, table) = self.name.index(objects, extents).ok_or(MALFORMED)?;
        uploaded.push(index.object.key);
        self.puts.push(put(self.context, index).boxed());
        self.wait_for_all_but(0).await?;
        Ok(table)
    }

    pub async fn finish(mut self, uploaded: &mut Vec<ObjectKey>) -> Result<Table, Trouble> {
        self.close_open();
        uploaded.extend(self.closed.iter().map(|it| it.key));
        self.wait_for_all_but(0).await?;
        Ok(Table::new(self.closed, self.extents).ok_or(MALFORMED)?)
    }

    fn close_open(&mut self) {
        let Some((draft, first)) = self.open.take() else { return };
        let closed = draft.close(Parts::Data(self.extents[first..].to_vec()));
        self.closed.push(closed.object);
        self.puts.push(put(self.context, closed).boxed());
    }

    async fn wait_for_all_but(&mut self, puts: usize) -> Result<(), BucketError> {
        while self.puts.len() > puts {
            self.puts.next().await.transpose()?;
        }
        Ok(())
    }
}

/// A burst would fill the link that replication needs.
async fn put(context: &Context<'_>, closed: Closed) -> Result<(), BucketError> {
    let bytes = closed.object.size();
    let over = Duration::from_secs_f64(bytes as f64 / context.config.put_bytes_per_s as f64);
    let pacer = Pacer::new(Pace { bytes, over });
    let paced = pacer.govern(context.bucket);
    retry(|| store(&paced, &closed)).await?;
    context.stats().written_bytes += bytes;
    Ok(())
}
