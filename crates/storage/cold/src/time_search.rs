//! Finds a record by its timestamp: the index names the extent, and the extent the record.
//!
//! Extents come through the cache, so a consumer that seeks by time finds its first one there.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use weir_bucket::{find_newest, find_time};
use weir_index::{Extent, History};
use weir_types::{BatchView, Offset, PartitionId, RecordTime, Timestamp, batches};

use crate::schedule::Read;
use crate::{ColdError, ColdReader, ConsumerId};

impl ColdReader {
    /// The first record among `offsets` whose timestamp is at least `time`.
    pub fn find_time(
        &self,
        history: Arc<History>,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = TimeSearch { reader: self.clone(), history, partition, offsets };
        self.clone().run_search(search.find_time(time))
    }

    /// The first record among `offsets` that has their highest timestamp.
    pub fn newest(
        &self,
        history: Arc<History>,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = TimeSearch { reader: self.clone(), history, partition, offsets };
        self.clone().run_search(search.newest())
    }
}

struct TimeSearch {
    reader: ColdReader,
    history: Arc<History>,
    partition: PartitionId,
    offsets: Range<Offset>,
}

impl TimeSearch {
    async fn find_time(self, time: Timestamp) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let (pages, mut from) = (self.reader.pages(), self.offsets.start);
        while from < self.offsets.end
            && let Some(extent) =
                find_time(&self.history, pages, self.partition, from, time).await?
            && extent.base < self.offsets.end
        {
            let bytes = self.load(&extent).await?;
            let start = self.offsets.start;
            if let Some(found) = batches(&bytes).find_map(|batch| batch.find_time(start, time)) {
                return Ok(Some(found).filter(|found| found.offset < self.offsets.end));
            }
            from = extent.end;
        }
        Ok(None)
    }

    async fn newest(self) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let rank = |record: &RecordTime| (record.timestamp, Reverse(record.offset));
        let (pages, offsets) = (self.reader.pages(), self.offsets.clone());
        let mut newest = None;
        for extent in find_newest(&self.history, pages, self.partition, offsets).await? {
            let bytes = self.load(&extent).await?;
            // Opening a batch may mean inflating it. The best comes first, so that its record rules
            // out the others by their headers.
            let at_best = |it: &BatchView| (it.max_timestamp(), Reverse(it.base_offset()));
            let mut wanted = Vec::from_iter(batches(&bytes).filter(|it| self.overlaps(*it)));
            wanted.sort_unstable_by_key(|batch| Reverse(at_best(batch)));
            for batch in wanted {
                if newest.is_none_or(|newest| at_best(&batch) > rank(&newest)) {
                    let found = batch.newest_among(self.offsets.clone());
                    newest = found.into_iter().chain(newest).max_by_key(rank);
                }
            }
        }
        Ok(newest)
    }

    /// A catalog that lags would otherwise say "no such record" of one that it has not heard of.
    fn check_reach(&self) -> Result<(), ColdError> {
        let sealed_end = self.history.sealed_end(self.partition);
        if !self.offsets.is_empty() && sealed_end < self.offsets.end {
            return Err(ColdError::NotSealed(self.partition, sealed_end));
        }
        Ok(())
    }

    async fn load(&self, extent: &Extent) -> Result<Bytes, ColdError> {
        let read = Read {
            history: self.history.clone(),
            consumer: ConsumerId::SEARCHES,
            partition: self.partition,
            offset: extent.base.max(self.offsets.start),
            max_bytes: extent.bytes as usize,
        };
        Ok(self.reader.wait_for(&read).await?.swap_remove(0))
    }

    fn overlaps(&self, batch: BatchView) -> bool {
        batch.base_offset() < self.offsets.end && batch.end_offset() > self.offsets.start
    }
}
