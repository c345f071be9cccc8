//! Cuts a new prefix into extents.
//!
//! Invariant: each extent begins where the last ended, and its last batch reaches its end. So a
//! fetch at any offset gets a batch that moves its consumer on.

use std::mem;

use weir_types::{ArrivalTime, BatchView, Offset, Record, SparseBatch, Timestamp};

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
    full: Vec<CleanExtent>,
    open: CleanExtent,
    sparse: SparseBatch,
    /// The latest among the records in `sparse`.
    sparse_arrival: Option<ArrivalTime>,
}

impl ExtentWriter {
    pub fn new(start: Offset) -> Self {
        Self {
            full: Vec::new(),
            open: CleanExtent::empty_at(start),
            sparse: SparseBatch::default(),
            sparse_arrival: None,
        }
    }

    pub fn copy(&mut self, batch: &[u8], arrival: Option<ArrivalTime>) -> Result<(), CleanError> {
        self.end_sparse_batch()?;
        self.append(batch, arrival)
    }

    pub fn rewrite(
        &mut self,
        source: BatchView,
        record: Record,
        arrival: Option<ArrivalTime>,
    ) -> Result<(), CleanError> {
        if let Some(finished) = self.sparse.push(source, record) {
            self.append_sparse(&finished)?;
        }
        self.sparse_arrival = self.sparse_arrival.max(arrival);
        Ok(())
    }

    pub fn take_full(&mut self) -> Vec<CleanExtent> {
        mem::take(&mut self.full)
    }

    /// Fails unless the last offset has kept a record or a marker. A sound batch always has one there.
    pub fn finish(mut self, end: Offset) -> Result<Vec<CleanExtent>, CleanError> {
        self.end_sparse_batch()?;
        require(self.open.end == end, "its last offset has no record")?;
        self.full.extend(Some(self.open).filter(|it| !it.batches.is_empty()));
        Ok(self.full)
    }

    fn end_sparse_batch(&mut self) -> Result<(), CleanError> {
        self.sparse.take().map_or(Ok(()), |finished| self.append_sparse(&finished))
    }

    fn append_sparse(&mut self, batch: &[u8]) -> Result<(), CleanError> {
        let arrival = self.sparse_arrival.take();
        self.append(batch, arrival)
    }

    fn append(&mut self, bytes: &[u8], arrival: Option<ArrivalTime>) -> Result<(), CleanError> {
        let open = &mut self.open;
        let batch = BatchView::first_of(bytes).ok_or(CleanError::Damaged(open.end))?;
        require(batch.base_offset() >= open.end, "a batch is out of order")?;
        if !open.batches.is_empty() && open.batches.len() + bytes.len() > EXTENT_BYTES {
            self.full.push(mem::replace(open, CleanExtent::empty_at(open.end)));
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
