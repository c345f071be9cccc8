//! Finds a record by its timestamp: the index names the extent, and the extent the record.
//!
//! Extents come through the cache, so a consumer that seeks by time finds its first one there.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use weir_bucket::{find_newest, find_time};
use weir_index::{Extent, History};
use weir_types::{BatchView, Offset, PartitionId, RecordTime, Since, batches};

use crate::pages::PagesFor;
use crate::shared::Shared;
use crate::{ColdError, ColdReader, UserId};

impl ColdReader {
    /// The first record among `offsets` that is no older than `time`.
    pub fn find_time(
        &self,
        history: Arc<History>,
        user: UserId,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Since,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = TimeSearch { shared: self.shared.clone(), history, user, partition, offsets };
        self.clone().run_search(search.find_time(time))
    }

    /// The first record among `offsets` that has their highest timestamp.
    pub fn newest(
        &self,
        history: Arc<History>,
        user: UserId,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = TimeSearch { shared: self.shared.clone(), history, user, partition, offsets };
        self.clone().run_search(search.newest())
    }
}

struct TimeSearch {
    shared: Arc<Shared>,
    user: UserId,
    history: Arc<History>,
    partition: PartitionId,
    offsets: Range<Offset>,
}

impl TimeSearch {
    async fn find_time(self, time: Since) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let (pages, mut from) = (&PagesFor(&self.shared.pages, self.user), self.offsets.start);
        while from < self.offsets.end
            && let Some(extent) =
                find_time(&self.history, pages, self.partition, from, time).await?
            && extent.base < self.offsets.end
        {
            let start = self.offsets.start;
            let look = |bytes: &[u8]| {
                batches(bytes).find_map(|batch| time.find_in(batch, start, extent.arrival))
            };
            if let Some(found) = self.open(extent, look).await? {
                return Ok(Some(found).filter(|found| found.offset < self.offsets.end));
            }
            from = extent.end;
        }
        Ok(None)
    }

    async fn newest(self) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let (pages, offsets) = (&PagesFor(&self.shared.pages, self.user), self.offsets.clone());
        let mut newest = None;
        for extent in find_newest(&self.history, pages, self.partition, offsets).await? {
            newest = self.open(extent, |bytes| self.newest_in(bytes, newest)).await?;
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

    /// Waits for the extent, and then for the user's turn to `look` into it.
    async fn open<T>(&self, extent: Extent, look: impl FnOnce(&[u8]) -> T) -> Result<T, ColdError> {
        let (delivery, opener) = {
            let mut schedule = self.shared.schedule();
            (schedule.load(self.user, extent), schedule.searches.opener(self.user))
        };
        self.shared.work.notify_one();
        let delivery = delivery.await.map_err(|_| ColdError::Stopped)?;
        let _turn = opener.lock().await;
        Ok(look(&delivery.batches.as_ref().map_err(Clone::clone)?.bytes))
    }

    /// Opening a batch may mean inflating it. The best comes first, so that its record rules out the
    /// others by their headers.
    fn newest_in(&self, bytes: &[u8], mut newest: Option<RecordTime>) -> Option<RecordTime> {
        let rank = |record: &RecordTime| (record.timestamp, Reverse(record.offset));
        let at_best = |it: &BatchView| (it.max_timestamp(), Reverse(it.base_offset()));
        let mut wanted = Vec::from_iter(batches(bytes).filter(|it| self.overlaps(*it)));
        wanted.sort_unstable_by_key(|batch| Reverse(at_best(batch)));
        for batch in wanted {
            if newest.is_none_or(|newest| at_best(&batch) > rank(&newest)) {
                let found = batch.newest_among(self.offsets.clone());
                newest = found.into_iter().chain(newest).max_by_key(rank);
            }
        }
        newest
    }

    fn overlaps(&self, batch: BatchView) -> bool {
        batch.base_offset() < self.offsets.end && batch.end_offset() > self.offsets.start
    }
}
