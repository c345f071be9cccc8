//! The third pass, which reads a new prefix back before anything is deleted for it.
//!
//! It holds the prefix against both earlier passes. Every key of the survey must be there once, at its
//! latest offset, and the records must be those that the filter chose, as a consumer would see them.

use twox_hash::XxHash64;
use weir_types::{BatchView, Offset, Record};

use crate::CleanError;
use crate::key_map::{BYTES_PER_KEY, KeyMap};
use crate::round::{checked_batches, for_each_record, require};

pub struct Check {
    keys: KeyMap,
    expected: Contents,
    outcome: Outcome,
    /// The end of the last batch that was read.
    seen: Offset,
    found: Contents,
    keys_found: usize,
}

/// What a round has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub end: Offset,
    pub records_read: u64,
    pub records_kept: u64,
    /// The size of the batches that it has replaced: those of the old prefix, and those after it.
    pub clean_bytes_read: u64,
    pub dirty_bytes_read: u64,
    /// For [`Tombstones::advance`](crate::Tombstones::advance). `None` if the prefix has gained none.
    pub new_tombstones_below: Option<Offset>,
}

/// A hash of some records, in their order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Contents(u64);

impl Contents {
    pub fn add(&mut self, batch: BatchView, record: Record) {
        let place = [
            record.offset.0,
            record.written_time.0.cast_unsigned(),
            batch.append_time().unwrap_or(record.written_time).0.cast_unsigned(),
            batch.leader_epoch().0,
        ];
        let placed = XxHash64::oneshot(self.0, place.map(u64::to_le_bytes).as_flattened());
        self.0 = XxHash64::oneshot(placed, record.body);
    }
}

impl Check {
    pub(crate) fn new(start: Offset, keys: KeyMap, expected: Contents, outcome: Outcome) -> Self {
        Self { keys, expected, outcome, seen: start, found: Contents::default(), keys_found: 0 }
    }

    /// What its keys take.
    pub fn memory_bytes(&self) -> usize {
        self.keys.len() * BYTES_PER_KEY
    }

    /// Reads the next extent of the new prefix.
    pub fn read(&mut self, batches: &[u8]) -> Result<(), CleanError> {
        for batch in checked_batches(batches, self.seen)? {
            let mut is_latest = true;
            require(batch.base_offset() >= self.seen, "a batch is out of order")?;
            let ends_it = batch.is_marker() && batch.end_offset() == self.outcome.end;
            require(!batch.is_transactional() || ends_it, "a batch is still a transaction's")?;
            for_each_record(batch, |record| {
                self.found.add(batch, record);
                let key = record.key.filter(|_| !ends_it);
                if let Some(latest) = key.and_then(|key| self.keys.latest(key)) {
                    is_latest &= latest == record.offset;
                    self.keys_found += 1;
                }
            })?;
            require(is_latest, "a record is not its key's latest")?;
            self.seen = batch.end_offset();
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Outcome, CleanError> {
        require(self.seen == self.outcome.end, "they end at another offset")?;
        require(self.keys_found == self.keys.len(), "a key is missing")?;
        require(self.found == self.expected, "a record is missing or changed")?;
        Ok(self.outcome)
    }
}
