//! Memory for the tail, which another thread has already touched.
//!
//! The first touch of a page stops its thread until the system has found and cleared one. In a
//! virtual machine that was up to 7 ms for a huge page, and a leader's open range grows by twenty a
//! second. So a busy tail is carved from slabs that were ordered ahead of need.
//!
//! While the tail grows it takes all the touched memory that the allocator has. Whatever else the node
//! needs would then be fresh, so an order also touches some more, and gives that back.
//!
//! Nothing ever waits for a slab. Without one, a chunk is allocated in the ordinary way.

use bytes::BytesMut;

const SLAB_BYTES: usize = 4 << 20;
/// Enough for a quarter of a second, if the tail grows by 60 MB a second.
const MOST_SPARE: usize = 4;
/// Enough for a cut to copy the largest table of producers.
const MOST_HEADROOM: usize = 16;
/// To touch all of that costs more than to fill a slab with records, and these use up little of it.
const SLABS_FOR_A_HEADROOM: u64 = 4;
const SMALLEST_PAGE: usize = 4096;

/// Empty, with every page of its capacity in place.
pub struct Slab(BytesMut);

/// For one slab, and for so many slabs' worth of touched memory to be left with the allocator.
pub struct SlabOrder {
    headroom: usize,
}

impl SlabOrder {
    /// Slow: keep it off the way to an acknowledgement.
    pub fn fill(self) -> Slab {
        let allocate = || BytesMut::with_capacity(SLAB_BYTES);
        let slab = Slab(touched(allocate()));
        // All at once, or the allocator would give the same memory each time.
        let headroom: Vec<_> = std::iter::repeat_with(allocate).take(self.headroom).collect();
        headroom.into_iter().map(touched).for_each(drop);
        slab
    }
}

fn touched(mut memory: BytesMut) -> BytesMut {
    for page in memory.spare_capacity_mut().chunks_mut(SMALLEST_PAGE) {
        page[0].write(0);
    }
    std::hint::black_box(memory)
}

#[derive(Default)]
pub(crate) struct Stock {
    carving: BytesMut,
    spare: Vec<Slab>,
    has_ordered: bool,
    delivered: u64,
}

impl Stock {
    /// An empty buffer with room for `size` bytes.
    pub fn take(&mut self, size: usize) -> BytesMut {
        if self.carving.capacity() < size {
            match self.spare.pop_if(|_| size <= SLAB_BYTES / 2) {
                Some(Slab(memory)) => self.carving = memory,
                None => return BytesMut::with_capacity(size),
            }
        }
        let rest = self.carving.split_off(size);
        std::mem::replace(&mut self.carving, rest)
    }

    /// An order, if a slab should be made now. The more a tail has `in_use`, the more it keeps
    /// spare, so a quiet one keeps none.
    pub fn order(&mut self, in_use: u64) -> Option<SlabOrder> {
        // One slab for each quarter of a slab that is in use.
        let wanted = (in_use / (SLAB_BYTES as u64 / 4)) as usize;
        if in_use == 0 {
            self.carving = BytesMut::new();
            self.spare = Vec::new();
        }
        let orders = !self.has_ordered && self.spare.len() < wanted.min(MOST_SPARE);
        self.has_ordered |= orders;
        let renews_headroom = self.delivered.is_multiple_of(SLABS_FOR_A_HEADROOM);
        orders.then_some(SlabOrder {
            headroom: if renews_headroom { wanted.min(MOST_HEADROOM) } else { 0 },
        })
    }

    pub fn deliver(&mut self, slab: Slab) {
        self.spare.push(slab);
        self.has_ordered = false;
        self.delivered += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(stock: &mut Stock, in_use: u64) {
        while let Some(order) = stock.order(in_use) {
            assert!(stock.order(in_use).is_none(), "one order at a time");
            stock.deliver(order.fill());
        }
    }

    #[test]
    fn a_quiet_tail_keeps_nothing_spare_and_a_busy_one_a_bounded_amount() {
        let mut stock = Stock::default();
        for (in_use, spare) in [(100_000, 0), (1 << 30, MOST_SPARE), (0, 0)] {
            fill(&mut stock, in_use);
            assert_eq!(stock.spare.len(), spare);
        }
    }

    #[test]
    fn a_buffer_is_carved_from_a_slab_if_there_is_one_and_never_waits() {
        let mut stock = Stock::default();
        assert_eq!(stock.take(1000).capacity(), 1000);
        fill(&mut stock, 1 << 30);
        let (first, second) = (stock.take(1000), stock.take(500));
        assert_eq!((first.capacity(), second.capacity()), (1000, 500));
        assert_eq!(second.as_ptr().addr(), first.as_ptr().addr() + 1000);
        assert_eq!(stock.take(2 * SLAB_BYTES).capacity(), 2 * SLAB_BYTES);
    }
}
