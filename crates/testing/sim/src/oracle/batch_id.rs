//! How the oracle knows a batch again.

/// Each record's value ends in the id of its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(pub(super) usize);

impl BatchId {
    pub(super) fn in_records(bytes: &[u8]) -> Self {
        // A count of no headers follows the last value.
        let id = bytes[..bytes.len() - 1].last_chunk().map_or(0, |id| u64::from_be_bytes(*id));
        Self(id as usize)
    }
}
