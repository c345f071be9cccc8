//! Asks the processor for memory ahead of need.
//!
//! Whatever has lain for a millisecond on a busy broker has left the cache. Code that walks it would wait
//! for one line after the other, where this has them all come at once.

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// Beyond this the processor sees the pattern of a walk, and fetches ahead by itself.
const MOST_BYTES: usize = 512;

/// The start of `memory`.
#[inline]
pub fn prefetch<T>(memory: &[T]) {
    lines(memory.as_ptr().addr(), size_of_val(memory).min(MOST_BYTES));
}

/// Up to so many of its first bytes, which will be read in no order, or between other work.
#[inline]
pub fn prefetch_start<T>(memory: &[T], bytes: usize) {
    lines(memory.as_ptr().addr(), size_of_val(memory).min(bytes));
}

/// Where so many more items would go, if they were appended to `filled`.
#[inline]
pub fn prefetch_after<T>(filled: &[T], items: usize) {
    lines(filled.as_ptr_range().end.addr(), (items * size_of::<T>()).min(MOST_BYTES));
}

/// All of `value`, whose fields will be read in no order.
#[inline]
pub fn prefetch_whole<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// For memory to which no reference can be had without reading it.
#[inline]
pub fn prefetch_at<T>(start: *const T, bytes: usize) {
    lines(start.addr(), bytes);
}

#[inline(always)]
fn lines(start: usize, bytes: usize) {
    // A prefetch reads nothing, so any address will do as an index into nothing.
    const NOTHING: &[u8] = &[];
    let start = start.wrapping_sub(NOTHING.as_ptr().addr());
    // The count of steps does not turn on the address, since the processor could not predict that.
    for line in 0..bytes.div_ceil(CACHE_LINE) {
        prefetch_index(NOTHING, start.wrapping_add(line * CACHE_LINE));
    }
    if bytes > 0 {
        prefetch_index(NOTHING, start.wrapping_add(bytes - 1));
    }
}
