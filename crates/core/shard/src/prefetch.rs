//! Asks the processor for memory ahead of need.
//!
//! A leader copies each small batch twice: from wherever a client thread read it, and later to the
//! end of its partition's chunk. Neither place is in the cache, and waiting for them one after the
//! other was half of a busy leader's time.

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// Beyond this the processor sees the pattern of a copy, and fetches ahead by itself.
const MOST_BYTES: usize = 512;

/// The start of `memory`.
#[inline]
pub(crate) fn prefetch<T>(memory: &[T]) {
    let items = memory.len().min(MOST_BYTES / size_of::<T>());
    (0..items).step_by(CACHE_LINE / size_of::<T>()).for_each(|at| prefetch_index(memory, at));
}
