//! Copies small batches end to end, into a block for each shard.
//!
//! The shard's thread then reads them in one sweep, and frees one allocation for dozens of requests.
//!
//! Invariant (I5): a batch keeps alive no memory but that of its neighbours, which wait for the same shard.

use bytes::BytesMut;
use weir_types::{Batch, ShardId, prefetch};

const BLOCK_BYTES: usize = 32 << 10;
/// A larger batch would leave too much of a block unused.
const LARGEST_IN_A_BLOCK: usize = BLOCK_BYTES / 8;

const PREFETCH_AHEAD: usize = 2 << 10;

/// By shard, what is left of its newest block.
#[derive(Default)]
pub(super) struct Blocks(Vec<BytesMut>);

impl Blocks {
    /// Whether a batch goes into a block.
    #[inline]
    pub fn takes(batch: &Batch) -> bool {
        batch.bytes().len() <= LARGEST_IN_A_BLOCK
    }

    #[inline]
    pub fn copy(&mut self, shard: ShardId, batch: Batch) -> Batch {
        let (place, size) = (usize::from(shard.0), batch.bytes().len());
        if place >= self.0.len() {
            self.0.resize_with(place + 1, BytesMut::new);
        }
        let block = &mut self.0[place];
        if !block.try_reclaim(size) {
            *block = BytesMut::with_capacity(BLOCK_BYTES);
        }
        // Each batch's reference count waits for the stores of its copy, so those must not miss.
        let ahead = block.spare_capacity_mut().get(PREFETCH_AHEAD..PREFETCH_AHEAD + size);
        prefetch(ahead.unwrap_or_default());
        batch.copied_to(block)
    }
}
