//! Cuts a new prefix into extents.
//!
//! Invariant: each extent begins where the last ended, and its last batch reaches its end. So a
//! fetch at any offset gets a batch that moves its consumer on.

use std::collections::VecDeque;
use std::mem;

use weir_types::{ArrivalTime, BatchView, Offset, SparseBatch, Timestamp};

use crate::CleanError;
use crate::round::require;

/// Unless one batch is larger.
const EXTENT_BYTES: usize = 1 << 20;

/// Its fields mean what those of the index's `Extent` do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CleanExtent {
    /// Its first batch may begin later.
    pub base: Offset,
    pub end: Offset,
    pub first_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    pub arrival: Option<ArrivalTime>,
    pub batches: Vec<u8>,
}

impl CleanExtent {
    fn empty_at(base: Offset) -> Self {
        Self { base, end: base, ..Self::default() }
    }
}

pub(crate) struct ExtentWriter {
    full: VecDeque<CleanExtent>,
    open: CleanExtent,
    /// The last batch, while more may be joined to it, and the latest arrival among its records.
    sparse: Option<(SparseBatch, Option<ArrivalTime>)>,
}

impl ExtentWriter {
    pub fn new(start: Offset) -> Self {
        Self { full: VecDeque::new(), open: CleanExtent::empty_at(start), sparse: None }
    }

    pub fn copy(&mut self, batch: &[u8], arrival: Option<ArrivalTime>) -> Result<(), CleanError> {
        self.end_sparse_batch()?;
        self.append(batch, arrival)
    }

    pub fn rewrite(
        &mut self,
        left: SparseBatch,
        arrival: Option<ArrivalTime>,
    ) -> Result<(), CleanError> {
        if let Some((last, latest)) = &mut self.sparse
            && last.join(&left)
        {
            *latest = arrival.max(*latest);
        } else {
            self.end_sparse_batch()?;
            self.sparse = Some((left, arrival));
        }
        Ok(())
    }

    pub fn next_full(&mut self) -> Option<CleanExtent> {
        self.full.pop_front()
    }

    /// Fails unless the last offset has kept a record or a marker. A sound batch always has one there.
    pub fn finish(mut self, end: Offset) -> Result<Vec<CleanExtent>, CleanError> {
        self.end_sparse_batch()?;
        require(self.open.end == end, "its last offset has no record")?;
        self.full.extend(Some(self.open).filter(|it| !it.batches.is_empty()));
        Ok(self.full.into())
    }

    fn end_sparse_batch(&mut self) -> Result<(), CleanError> {
        let Some((sparse, arrival)) = self.sparse.take() else { return Ok(()) };
        self.append(&sparse.finish().ok_or(CleanError::Damaged(self.open.end))?, arrival)
    }

    fn append(&mut self, bytes: &[u8], arrival: Option<ArrivalTime>) -> Result<(), CleanError> {
        let open = &mut self.open;
        let batch = BatchView::first_of(bytes).ok_or(CleanError::Damaged(open.end))?;
        require(batch.base_offset() >= open.end, "a batch is out of order")?;
        if !open.batches.is_empty() && open.batches.len() + bytes.len() > EXTENT_BYTES {
            self.full.push_back(mem::replace(open, CleanExtent::empty_at(open.end)));
        }
        if open.batches.is_empty() {
            (open.first_timestamp, open.max_timestamp) =
                (batch.first_timestamp(), batch.max_timestamp());
        }
        open.end = batch.end_offset();
        open.max_timestamp = open.max_timestamp.max(batch.max_timestamp());
        open.arrival = open.arrival.max(arrival);
        open.batches.extend_from_slice(bytes);
        Ok(())
    }
}
