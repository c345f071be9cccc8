//! How an entry holds its batches: all their records, then a table with a row for each batch, then
//! the size of that table.
//!
//! A follower needs only the rows to keep its ledger. They lie together, so it never has to bring
//! the records into its processor's cache.

use serde::{Deserialize, Serialize};
use weir_records::{Batch, Header, PartitionId, Stripped, Timestamp};

#[derive(Serialize, Deserialize)]
struct Row {
    partition: PartitionId,
    record_bytes: u32,
    /// Its timestamp is counted from that of the row before.
    header: Header,
}

pub(crate) struct Packer {
    entry: Vec<u8>,
    table: Vec<u8>,
    last_time: Timestamp,
}

impl Packer {
    /// `batch_bytes` is about how much will be pushed.
    pub fn new(tag: u8, batch_bytes: usize) -> Self {
        let mut entry = Vec::with_capacity(batch_bytes + 16);
        entry.push(tag);
        Self { entry, table: Vec::with_capacity(batch_bytes / 8), last_time: Timestamp(0) }
    }

    #[inline]
    pub fn push(&mut self, partition: PartitionId, batch: &Batch) {
        let Stripped { mut header, records } = batch.strip();
        let before = std::mem::replace(&mut self.last_time, header.max_timestamp);
        header.max_timestamp.0 = header.max_timestamp.0.wrapping_sub(before.0);
        let row = Row { partition, record_bytes: records.len() as u32, header };
        let mut room = [0; 96];
        self.table.extend_from_slice(postcard::to_slice(&row, &mut room).expect("any row fits"));
        self.entry.extend_from_slice(records);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.entry.extend_from_slice(&self.table);
        self.entry.extend_from_slice(&(self.table.len() as u32).to_le_bytes());
        self.entry
    }
}

/// The batches of an entry, after its tag. Stops at anything that a `Packer` would not have written.
pub(crate) fn unpack(body: &[u8]) -> impl Iterator<Item = (PartitionId, Stripped<'_>)> {
    let parts = body.split_last_chunk().and_then(|(rest, table_bytes)| {
        rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*table_bytes) as usize)?)
    });
    let (mut all_records, mut table) = parts.unwrap_or_default();
    let mut time = Timestamp(0);
    std::iter::from_fn(move || {
        let (Row { partition, record_bytes, mut header }, rest) =
            postcard::take_from_bytes(table).ok()?;
        table = rest;
        time.0 = time.0.wrapping_add(header.max_timestamp.0);
        header.max_timestamp = time;
        let batch = Stripped { header, records: all_records.split_off(..record_bytes as usize)? };
        (batch.record_count() > 0).then_some((partition, batch))
    })
}
