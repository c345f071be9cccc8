//! Finds a record by its timestamp: the index names the extent, and the extent the record.
//!
//! Extents come through the cache, so a consumer that seeks by time finds its first one there.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use weir_records::{BatchView, Offset, PartitionId, RecordTime, Timestamp, batches};
use weir_tier::{Extent, History};

use crate::schedule::Read;
use crate::{ColdError, ColdReader, ConsumerId};

pub(crate) struct TimeSearch {
    pub reader: ColdReader,
    pub history: Arc<History>,
    pub partition: PartitionId,
    pub offsets: Range<Offset>,
}

impl TimeSearch {
    pub async fn find_time(self, time: Timestamp) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let (pages, mut from) = (self.reader.pages(), self.offsets.start);
        while from < self.offsets.end
            && let Some(extent) = self.history.find_time(pages, self.partition, from, time).await?
            && extent.base < self.offsets.end
        {
            let bytes = self.load(&extent).await?;
            if let Some(found) = batches(&bytes).find_map(|batch| self.first_in(batch, time)) {
                return Ok(Some(found));
            }
            from = extent.end;
        }
        Ok(None)
    }

    pub async fn newest(self) -> Result<Option<RecordTime>, ColdError> {
        self.check_reach()?;
        let rank = |record: &RecordTime| (record.timestamp, Reverse(record.offset));
        let (pages, offsets) = (self.reader.pages(), self.offsets.clone());
        let mut newest = None;
        for extent in self.history.newest(pages, self.partition, offsets).await? {
            let bytes = self.load(&extent).await?;
            for batch in batches(&bytes) {
                // Opening a batch may mean inflating it, so ask its header first.
                let at_best = (batch.max_timestamp(), Reverse(batch.base_offset()));
                if newest.is_none_or(|newest| at_best > rank(&newest))
                    && let Some(found) = self.newest_in(batch)
                    && newest.is_none_or(|newest| rank(&found) >= rank(&newest))
                {
                    newest = Some(found);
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
            max_bytes: extent.place.length as usize,
        };
        Ok(self.reader.wait_for(&read).await?.swap_remove(0))
    }

    fn first_in(&self, batch: BatchView, time: Timestamp) -> Option<RecordTime> {
        batch.find_time(self.offsets.start, time).filter(|found| found.offset < self.offsets.end)
    }

    /// The header's timestamp may belong to a record outside the offsets. Then it takes bisection.
    fn newest_in(&self, batch: BatchView) -> Option<RecordTime> {
        let mut too_new = batch.max_timestamp();
        if batch.base_offset() >= self.offsets.end {
            return None;
        }
        if let Some(newest) = self.first_in(batch, too_new) {
            return Some(newest);
        }
        let mut best = self.first_in(batch, Timestamp::MIN)?;
        while too_new.0.saturating_sub(best.timestamp.0) > 1 {
            let middle = Timestamp(best.timestamp.0.midpoint(too_new.0));
            match self.first_in(batch, middle) {
                Some(newer) => best = newer,
                None => too_new = middle,
            }
        }
        Some(best)
    }
}
