//! Up to 32 rows of a table, in the order of their ids. Copies share a page until one of them writes to it.
//!
//! A page is one allocation, its index first. In a virtual machine it costs more to translate an address
//! than to read the memory there, so the way to a row should pass few allocations.
//!
//! Invariant: the rows lie end to end, from the first word on.

use std::ops::Range;

use triomphe::{Arc, ThinArc};
use weir_types::{ProducerId, prefetch_at, prefetch_whole};

use super::Uptime;
use super::row::{USUAL_BYTES, Words};

pub(super) const ROWS_IN_A_PAGE: usize = 32;
/// The index, the count of references and the length.
const OVERHEAD_WORDS: usize = size_of::<Index>().div_ceil(size_of::<u64>()) + 2;

#[derive(Clone, Debug)]
pub(crate) struct Page(ThinArc<Index, u64>);

#[derive(Clone, Copy, Debug)]
struct Index {
    /// No row was last changed before this.
    oldest: Uptime,
    len: u8,
    /// A byte of each row's id, so that a search reads only the row that it wants.
    tags: [u8; ROWS_IN_A_PAGE],
    /// Where each row begins, and where the last one ends.
    starts: [u16; ROWS_IN_A_PAGE + 1],
}

impl Page {
    /// The rows must be in order.
    pub fn of<'a>(rows: impl IntoIterator<Item = Words<'a>, IntoIter: Clone>) -> Self {
        let rows = rows.into_iter();
        let index = Index { oldest: Uptime(u32::MAX), len: 0, tags: [0; _], starts: [0; _] };
        let mut page = Self::with_room(index, &[], rows.clone().map(|row| row.0.len()).sum());
        rows.for_each(|row| page.insert(row));
        page
    }

    fn with_room(index: Index, words: &[u64], room: usize) -> Self {
        let zeros = std::iter::repeat_n(0, capacity_for(room));
        let mut page = Self(ThinArc::from_header_and_iter(index, zeros));
        page.change(|_, own| own[..words.len()].copy_from_slice(words));
        page
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.index().len.into()
    }

    pub fn oldest(&self) -> Uptime {
        self.index().oldest
    }

    /// All but its rows.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_at(self.0.heap_ptr(), OVERHEAD_WORDS * size_of::<u64>());
    }

    #[inline(always)]
    pub fn prefetch_row(&self, at: usize) {
        let start = self.0.slice.as_ptr().wrapping_add(self.index().starts[at].into());
        prefetch_at(start, USUAL_BYTES);
    }

    pub fn prefetch_rows(&self) {
        prefetch_whole(self.words());
    }

    #[inline(always)]
    pub fn row(&self, at: usize) -> Words<'_> {
        Words(&self.0.slice[self.index().span(at)])
    }

    pub fn rows(&self) -> impl Iterator<Item = Words<'_>> + Clone {
        (0..self.len()).map(|at| self.row(at))
    }

    /// Eight tags are compared at a time, without a branch. It may name a few more rows than have the tag.
    #[inline(always)]
    pub fn tagged_like(&self, id: ProducerId) -> impl Iterator<Item = usize> {
        const ONES: u64 = u64::from_le_bytes([1; 8]);
        let mut all = 0;
        for &eight in self.index().tags.as_chunks().0.iter().rev() {
            let unlike = u64::from_le_bytes(eight) ^ (ONES * u64::from(tag(id)));
            let zero_bytes = (unlike.wrapping_sub(ONES) & !unlike) >> 7 & ONES;
            all = all << 8 | zero_bytes.wrapping_mul(0x0102_0408_1020_4080) >> 56;
        }
        let mut like = all & ((1 << self.len()) - 1);
        std::iter::from_fn(move || {
            let at = (like != 0).then(|| like.trailing_zeros() as usize);
            like &= like.wrapping_sub(1);
            at
        })
    }

    #[inline(always)]
    pub fn find(&self, id: ProducerId) -> Option<usize> {
        self.tagged_like(id).find(|&at| self.row(at).id() == id)
    }

    #[inline(always)]
    pub fn change_row<T>(&mut self, at: usize, change: impl FnOnce(&mut [u64]) -> T) -> T {
        let span = self.index().span(at);
        self.unshare();
        self.0.with_arc_mut(|page| {
            change(&mut Arc::get_mut(page).expect("it is not shared").slice_mut()[span])
        })
    }

    pub fn insert(&mut self, row: Words) {
        let len = self.len();
        let at = len - (0..len).rev().take_while(|&at| self.row(at).id() > row.id()).count();
        debug_assert!(at == 0 || self.row(at - 1).id() < row.id(), "a producer has one row");
        self.change(|index, _| {
            index.tags.copy_within(at..len, at + 1);
            index.starts.copy_within(at..=len, at + 1);
            (index.tags[at], index.len) = (tag(row.id()), index.len + 1);
        });
        self.replace(at, row);
    }

    pub fn replace(&mut self, at: usize, row: Words) {
        let (span, len, before) = (self.index().span(at), self.len(), self.words().len());
        let (after, end) = (before - span.len() + row.0.len(), span.start + row.0.len());
        assert!(u16::try_from(after).is_ok(), "a row remembers only so many leaders");
        if after > self.0.slice.len() {
            *self = Self::with_room(*self.index(), self.words(), after);
        }
        self.change(|index, words| {
            if after != before {
                words.copy_within(span.end..before, end);
            }
            words[span.start..end].copy_from_slice(row.0);
            for start in &mut index.starts[at + 1..=len] {
                *start = (usize::from(*start) + end - span.end) as u16;
            }
            index.oldest = index.oldest.min(row.changed());
        });
        // The eighth keeps a row that grows and shrinks by turns from moving its page each time.
        if after < before && capacity_for(after + after / 8) < self.0.slice.len() {
            *self = Self::with_room(*self.index(), self.words(), after);
        }
    }

    #[inline(always)]
    fn index(&self) -> &Index {
        &self.0.header.header
    }

    fn words(&self) -> &[u64] {
        &self.0.slice[..self.index().starts[self.len()].into()]
    }

    #[inline]
    fn change(&mut self, change: impl FnOnce(&mut Index, &mut [u64])) {
        self.unshare();
        self.0.with_arc_mut(|page| {
            let page = Arc::get_mut(page).expect("it is not shared");
            let mut index = *page.header();
            change(&mut index, page.slice_mut());
            *page.header_mut() = index;
        });
    }

    #[inline(always)]
    fn unshare(&mut self) {
        if !self.0.with_arc(Arc::is_unique) {
            self.copy();
        }
    }

    #[cold]
    fn copy(&mut self) {
        self.0 = ThinArc::from_header_and_slice(*self.index(), &self.0.slice);
    }
}

impl Index {
    #[inline(always)]
    fn span(&self, at: usize) -> Range<usize> {
        self.starts[at].into()..self.starts[at + 1].into()
    }
}

/// The allocator has four sizes to each doubling, so the room up to the next of those costs nothing.
fn capacity_for(words: usize) -> usize {
    let whole = OVERHEAD_WORDS + words;
    whole.next_multiple_of(whole.next_power_of_two() / 8) - OVERHEAD_WORDS
}

/// Fibonacci hashing. Whoever chooses ids with one tag makes a search read one page.
#[inline(always)]
fn tag(id: ProducerId) -> u8 {
    (id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_page_keeps_its_rows_as_they_grow_and_shrink_whether_or_not_it_is_shared() {
        let mut dice = StdRng::seed_from_u64(1);
        for (ids, longest) in [(1, 9), (3, 400), (32, 9), (32, 400)] {
            let (mut page, mut rows) = (Page::of([]), BTreeMap::<u64, Vec<u64>>::new());
            for _ in 0..3000 {
                let copy = dice.random_bool(0.5).then(|| (page.clone(), rows.clone()));
                let id = dice.random_range(0..ids);
                let row =
                    [vec![id, 0], vec![dice.random(); dice.random_range(0..longest)]].concat();
                match page.find(ProducerId(id)) {
                    Some(at) => page.replace(at, Words(&row)),
                    None => page.insert(Words(&row)),
                }
                rows.insert(id, row);
                assert!(page.rows().map(|it| it.0).eq(rows.values()));
                assert!(
                    copy.is_none_or(|(page, rows)| page.rows().map(|it| it.0).eq(rows.values()))
                );
                assert!(page.0.slice.len() <= page.words().len() * 3 / 2 + 8);
            }
        }
    }
}
