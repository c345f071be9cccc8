//! One partition of a fetch, on its way from the request to the response.

use bytes::Bytes;
use weir_node::{FetchPartition, Slices};
use weir_types::{BrokerId, Offset, empty_batch_before};

use super::{TopicKey, Wanted};
use crate::codes::Code;

pub struct Part {
    pub topic: TopicKey,
    pub wanted: Wanted,
    pub outcome: Result<Served, Code>,
    /// The replica that the client should ask instead.
    pub preferred: Option<BrokerId>,
}

pub struct Served {
    pub asked: FetchPartition,
    pub start: Offset,
    pub end: Offset,
    pub records: Slices,
    /// The records are in the bucket, and have not been read from there.
    pub is_cold: bool,
}

impl Part {
    /// Gives a consumer that is in a hole an empty batch that ends where the hole does. With no
    /// record after the hole yet, it would stay there: 2³² behind by any tool's count.
    pub fn lead_out_of_a_hole(&mut self) {
        let Ok(served) = &mut self.outcome else { return };
        let hole_end = served.asked.offset;
        let is_in_a_hole = hole_end.0 != self.wanted.offset as u64;
        if is_in_a_hole && served.end == hole_end && self.preferred.is_none() {
            served.records = [empty_batch_before(hole_end)].into();
        }
    }

    pub fn needs_action(&self) -> bool {
        self.outcome.is_err() || self.preferred.is_some()
    }

    pub fn is_cold(&self) -> bool {
        self.outcome.as_ref().is_ok_and(|served| served.is_cold)
    }

    pub fn records(&self) -> &[Bytes] {
        self.outcome.as_ref().map_or(&[], |served| &served.records)
    }

    pub fn record_bytes(&self) -> usize {
        self.outcome.as_ref().map_or(0, Served::record_bytes)
    }
}

impl Served {
    pub fn record_bytes(&self) -> usize {
        self.records.iter().map(Bytes::len).sum()
    }
}
