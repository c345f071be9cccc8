//! How an entry holds its batches: all their records, then a table with a row for each batch, then
//! the size of that table.
//!
//! A follower needs only the rows to keep its ledger. They lie together, so it never has to bring
//! the records into its processor's cache.

use weir_types::format::Undecodable;
use weir_types::{Batch, Header, PartitionId, Stripped, Timestamp, TopicId, varint};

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
        let Stripped { header, records } = batch.strip();
        varint::put(&mut self.table, partition.topic.0.into());
        varint::put(&mut self.table, partition.index.into());
        header.encode(self.last_time, &mut self.table);
        self.last_time = header.max_timestamp;
        self.entry.extend_from_slice(records);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.entry.extend_from_slice(&self.table);
        self.entry.extend_from_slice(&(self.table.len() as u32).to_le_bytes());
        self.entry
    }
}

/// Reads the batches of an entry, in order.
pub(crate) struct Unpacker<'a> {
    records: &'a [u8],
    table: &'a [u8],
    last_time: Timestamp,
}

impl<'a> Unpacker<'a> {
    /// `body` is the entry after its tag.
    pub fn new(body: &'a [u8]) -> Result<Self, Undecodable> {
        let (rest, table_bytes) = body.split_last_chunk().ok_or(Undecodable::Malformed)?;
        let table_at = rest.len().checked_sub(u32::from_le_bytes(*table_bytes) as usize);
        let (records, table) = rest.split_at(table_at.ok_or(Undecodable::Malformed)?);
        Ok(Self { records, table, last_time: Timestamp(0) })
    }

    pub fn is_done(&self) -> bool {
        self.table.is_empty() && self.records.is_empty()
    }

    /// `None` if there is no next row, or it is malformed.
    #[inline]
    pub fn next(&mut self) -> Option<(PartitionId, Stripped<'a>)> {
        let mut number = || u32::try_from(varint::take(&mut self.table)?).ok();
        let topic = TopicId(number()?);
        let partition = PartitionId::new(topic, number()?);
        let header = Header::decode(self.last_time, &mut self.table)?;
        self.last_time = header.max_timestamp;
        let records = self.records.split_off(..header.records_bytes as usize)?;
        Some((partition, Stripped { header, records }))
    }
}
