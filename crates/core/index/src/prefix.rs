//! Compacted prefixes: what readers get in place of a partition's oldest sealed extents.
//!
//! Invariants:
//! - A prefix ends where a sealed extent ends. So each sealed extent is replaced wholly or not at all.
//! - Its extents follow one another with no gap up to that end, though most of their offsets may have no record.
//! - Its last offset has a record or a marker, so a reader gets to its end.
//! - From cluster version 8, `retention.bytes` counts it as no larger than the batches that it has replaced.
//! - Each revision is recorded once, and only on top of the one before.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use weir_types::{Offset, PartitionId, Timestamp};

use crate::{PrefixName, Table};

/// So many neighbouring partitions of a topic make a *block*. Only they may share an object.
const PARTITIONS_PER_BLOCK: u32 = 32;

pub(crate) type Prefixes = immutable_chunkmap::map::Map<PartitionId, Arc<Prefix>, 32>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefix {
    pub partition: PartitionId,
    /// Counts from 1.
    pub revision: u64,
    pub end: Offset,
    /// The extents in its one data object, or pointers into its index object. It is empty once the
    /// log start has passed them all.
    pub table: Table,
    /// How many other prefixes were written into its object.
    pub neighbours: u32,
    pub written_at: Timestamp,
    /// Readers have had the tombstones below each offset, without what they delete, for at least that
    /// long before this revision was recorded.
    pub tombstones: Vec<(Offset, Duration)>,
    /// By how much it is larger than all that it has replaced, which happens if a producer compresses better than
    /// Weir does. `retention.bytes` leaves these out. Since cluster version 8.
    pub grown_bytes: u64,
}

impl Prefix {
    /// The log start at which it was written.
    pub fn base(&self) -> Offset {
        self.table.extents().next().map_or(self.end, |first| first.base)
    }

    /// The size of its batches, as a fetch returns them.
    pub fn bytes(&self) -> u64 {
        self.table.extents().map(|extent| extent.bytes).fold(0, u64::saturating_add)
    }

    /// What `retention.bytes` counts for so many bytes of its batches.
    pub fn counted(&self, bytes: u64) -> u64 {
        let (all, counted) = self.sizes();
        (u128::from(bytes) * counted / all) as u64
    }

    /// How many bytes of its batches it takes to make up a size that `retention.bytes` counts.
    pub fn bytes_that_count_as(&self, size: u64) -> u64 {
        let (all, counted) = self.sizes();
        (u128::from(size) * all).div_ceil(counted).try_into().unwrap_or(u64::MAX)
    }

    /// Its size, and what that counts as. Neither is zero.
    fn sizes(&self) -> (u128, u128) {
        let all = self.bytes();
        (all.max(1).into(), all.saturating_sub(self.grown_bytes).max(1).into())
    }

    /// All its objects have this name.
    pub fn name(&self) -> Option<PrefixName> {
        self.table.objects().first()?.key.prefix_name()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let mut next = self.base();
        let has_no_gap = self.table.extents().all(|extent| {
            let follows = std::mem::replace(&mut next, extent.end) == extent.base;
            follows && extent.partition == self.partition
        });
        let is_of_its_block =
            |name: PrefixName| block_of(name.partition) == block_of(self.partition);
        let has_its_object = match self.table.objects() {
            [] => true,
            [_] => self.name().is_some_and(is_of_its_block),
            _ => false,
        };
        has_no_gap && next == self.end && has_its_object
    }
}

/// The partitions whose prefixes may share an object with this one's. Not all of them need exist.
pub fn block_of(PartitionId { topic, index }: PartitionId) -> Range<PartitionId> {
    let first = index - index % PARTITIONS_PER_BLOCK;
    PartitionId::new(topic, first)
        ..PartitionId::new(topic, first.saturating_add(PARTITIONS_PER_BLOCK))
}
