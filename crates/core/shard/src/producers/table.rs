//! One partition's rows, in the order of their producers' ids: a B+ tree of two levels.
//!
//! A row is a few words, and up to 32 rows lie together in a page. So the table grows by a page at a
//! time, and no choice of ids makes it slow. A copy shares every page, and a write then copies only
//! the page that it changes.
//!
//! Invariant: the ids rise through the pages, and no page is empty.

use smallvec::SmallVec;
// The standard library's makes sure of being alone with a locked instruction, which waits for every earlier store.
use triomphe::Arc;
use weir_types::ProducerId;

use super::Uptime;
use super::census::Census;
use super::row::Words;
use weir_types::{prefetch, prefetch_whole};

const ROWS_IN_A_PAGE: usize = 32;
/// A page grows by so many words more than it needs, and not by doubling.
const SPARE_WORDS: usize = 12;

#[derive(Clone, Debug, Default)]
pub(crate) struct Table(Arc<Directory>);

#[derive(Clone, Debug, Default)]
struct Directory {
    /// For each page, the lowest id that belongs in it. The first page also takes all below that.
    pages: SmallVec<[(ProducerId, Arc<Page>); 1]>,
    rows: usize,
}

/// The fields are in this order so that a search of a few rows reads only its start.
#[derive(Clone, Debug)]
#[repr(C)]
pub(crate) struct Page {
    words: Vec<u64>,
    /// No row was last changed before this.
    oldest: Uptime,
    len: u8,
    /// A byte of each row's id, so that a search reads only the row that it wants.
    tags: [u8; ROWS_IN_A_PAGE],
    /// Where each row begins, and where the last one ends.
    starts: [u16; ROWS_IN_A_PAGE + 1],
}

impl Table {
    pub fn row_count(&self) -> usize {
        self.0.rows
    }

    #[inline]
    pub fn page_of(&self, id: ProducerId) -> Option<&Page> {
        self.0.pages.get(self.0.place_of(id)).map(|(_, page)| &**page)
    }

    #[inline]
    pub fn prefetch_directory(&self) {
        prefetch_whole(&*self.0);
    }

    #[inline]
    pub fn prefetch_list_of_pages(&self) {
        if self.0.pages.spilled() {
            prefetch(&self.0.pages);
        }
    }

    #[inline]
    pub fn get(&self, id: ProducerId) -> Option<Words<'_>> {
        let page = self.page_of(id)?;
        Some(page.row(page.find(id)?))
    }

    /// For a change that keeps the row's id, its user and its length.
    #[inline(always)]
    pub fn get_mut(&mut self, id: ProducerId) -> Option<&mut [u64]> {
        let place = self.0.place_of(id);
        let at = self.0.pages.get(place)?.1.find(id)?;
        let page = Arc::make_mut(&mut Arc::make_mut(&mut self.0).pages[place].1);
        let span = page.span(at);
        Some(&mut page.words[span])
    }

    /// Adds a row, or replaces the one with its id.
    pub fn put(&mut self, row: Words, census: &mut Census) {
        let (id, directory) = (row.id(), Arc::make_mut(&mut self.0));
        census.add(row);
        directory.rows += 1;
        if directory.pages.is_empty() {
            return directory.insert(0, Page::of([row]));
        }
        let place = directory.place_of(id);
        let is_last = place + 1 == directory.pages.len();
        let page = Arc::make_mut(&mut directory.pages[place].1);
        if let Some(at) = page.find(id) {
            census.remove(page.row(at));
            directory.rows -= 1;
            page.replace(at, row);
        } else if page.len() < ROWS_IN_A_PAGE {
            page.insert(row);
        } else if is_last && page.row(ROWS_IN_A_PAGE - 1).id() < id {
            // Ids are given out in rising order, which would leave every page half empty.
            directory.insert(place + 1, Page::of([row]));
        } else {
            let mut upper = Page::of(page.rows().skip(ROWS_IN_A_PAGE / 2));
            *page = Page::of(page.rows().take(ROWS_IN_A_PAGE / 2));
            if id < upper.row(0).id() { page } else { &mut upper }.insert(row);
            directory.insert(place + 1, upper);
        }
    }

    /// Those with this id and higher ones.
    pub fn rows_from(&self, first: ProducerId) -> impl Iterator<Item = Words<'_>> {
        let pages = self.0.pages.iter().skip(self.0.place_of(first));
        pages.flat_map(|(_, page)| page.rows()).skip_while(move |row| row.id() < first)
    }

    pub fn rows(&self) -> impl Iterator<Item = Words<'_>> {
        self.rows_from(ProducerId(0))
    }

    /// Takes the rows that are older than `horizon` out of the page of `from`. Returns where the next
    /// page begins.
    pub fn sweep_page(
        &mut self,
        from: ProducerId,
        horizon: Uptime,
        census: &mut Census,
    ) -> Option<ProducerId> {
        let place = self.0.place_of(from);
        let next = self.0.pages.get(place + 1).map(|&(first, _)| first);
        if self.0.pages.get(place)?.1.oldest >= horizon {
            return next;
        }
        let Directory { pages, rows } = Arc::make_mut(&mut self.0);
        let is_old = |row: &Words| row.changed() < horizon;
        let page = &pages[place].1;
        page.rows().filter(is_old).for_each(|row| census.remove(row));
        let left = Page::of(page.rows().filter(|row| !is_old(row)));
        *rows -= page.len() - left.len();
        if let Some((_, before)) = pages[..place].last_mut()
            && before.len() + left.len() <= ROWS_IN_A_PAGE * 3 / 4
        {
            *before = Arc::new(Page::of(before.rows().chain(left.rows())));
        } else if left.len() > 0 {
            pages[place].1 = Arc::new(left);
            return next;
        }
        pages.remove(place);
        next
    }
}

impl Directory {
    #[inline(always)]
    fn place_of(&self, id: ProducerId) -> usize {
        self.pages.get(1..).map_or(0, |rest| rest.partition_point(|&(first, _)| first <= id))
    }

    fn insert(&mut self, place: usize, page: Page) {
        // The first page may have taken ids below its own first, which may now be in the new one.
        self.pages.first_mut().into_iter().for_each(|(first, _)| *first = ProducerId(0));
        self.pages.insert(place, (page.row(0).id(), Arc::new(page)));
        debug_assert!(
            self.pages[place.saturating_sub(1)..].iter().take(3).is_sorted_by(|a, b| a.0 < b.0),
            "the ids rise through the pages"
        );
    }
}

impl Page {
    #[inline]
    pub fn prefetch(&self) {
        prefetch_whole(self);
    }

    #[inline(always)]
    pub fn prefetch_row(&self, id: ProducerId) {
        if let Some(at) = self.tagged_like(id).next() {
            prefetch(self.row(at).0);
        }
    }

    /// The rows must be in order.
    fn of<'a>(rows: impl IntoIterator<Item = Words<'a>, IntoIter: Clone>) -> Self {
        let rows = rows.into_iter();
        let words = Vec::with_capacity(rows.clone().map(|row| row.0.len()).sum());
        let mut page =
            Self { tags: [0; _], starts: [0; _], len: 0, oldest: Uptime(u32::MAX), words };
        rows.for_each(|row| page.insert(row));
        page
    }

    fn len(&self) -> usize {
        self.len.into()
    }

    #[inline]
    fn span(&self, at: usize) -> std::ops::Range<usize> {
        self.starts[at].into()..self.starts[at + 1].into()
    }

    #[inline]
    fn row(&self, at: usize) -> Words<'_> {
        Words(&self.words[self.span(at)])
    }

    fn rows(&self) -> impl Iterator<Item = Words<'_>> + Clone {
        (0..self.len()).map(|at| self.row(at))
    }

    /// Eight tags are compared at a time, without a branch. It may name a few more rows than have the tag.
    #[inline(always)]
    fn tagged_like(&self, id: ProducerId) -> impl Iterator<Item = usize> {
        const ONES: u64 = u64::from_le_bytes([1; 8]);
        let bits = |eight: [u8; 8]| {
            let unlike = u64::from_le_bytes(eight) ^ (ONES * u64::from(tag(id)));
            let zero_bytes = (unlike.wrapping_sub(ONES) & !unlike) >> 7 & ONES;
            zero_bytes.wrapping_mul(0x0102_0408_1020_4080) >> 56
        };
        let all = self.tags.as_chunks().0.iter().rev().fold(0, |all, &it| all << 8 | bits(it));
        let mut like = all & ((1 << self.len) - 1);
        std::iter::from_fn(move || {
            let at = (like != 0).then(|| like.trailing_zeros() as usize);
            like &= like.wrapping_sub(1);
            at
        })
    }

    #[inline(always)]
    fn find(&self, id: ProducerId) -> Option<usize> {
        self.tagged_like(id).find(|&at| self.row(at).id() == id)
    }

    fn insert(&mut self, row: Words) {
        let len = self.len();
        let at = len - (0..len).rev().take_while(|&at| self.row(at).id() > row.id()).count();
        debug_assert!(at == 0 || self.row(at - 1).id() < row.id(), "a producer has one row");
        self.tags.copy_within(at..len, at + 1);
        self.starts.copy_within(at..=len, at + 1);
        (self.tags[at], self.len) = (tag(row.id()), self.len + 1);
        self.replace(at, row);
    }

    fn replace(&mut self, at: usize, row: Words) {
        let (span, len, before) = (self.span(at), self.len(), self.words.len());
        let (after, end) = (before - span.len() + row.0.len(), span.start + row.0.len());
        assert!(u16::try_from(after).is_ok(), "a row remembers only so many leaders");
        if after > self.words.capacity() {
            self.words.reserve_exact(after - before + SPARE_WORDS);
        }
        self.words.resize(before.max(after), 0);
        self.words.copy_within(span.end..before, end);
        self.words[span.start..end].copy_from_slice(row.0);
        if after < before {
            self.words.truncate(after);
            self.words.shrink_to(after + SPARE_WORDS);
        }
        for start in &mut self.starts[at + 1..=len] {
            *start = (usize::from(*start) + end - span.end) as u16;
        }
        self.oldest = self.oldest.min(row.changed());
    }
}

/// Fibonacci hashing. Whoever chooses ids with one tag makes a search read one page.
#[inline]
fn tag(id: ProducerId) -> u8 {
    (id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_table_and_its_copies_hold_what_a_sorted_map_would_through_puts_and_sweeps() {
        let mut dice = StdRng::seed_from_u64(1);
        let (mut table, mut census) = (Table::default(), Census::default());
        let (mut map, mut copies) = (BTreeMap::<u64, Vec<u64>>::new(), Vec::new());
        for now in 0..30_000 {
            let id = [dice.random_range(0..2000), now, 40_000 - now][now as usize / 1000 % 3];
            assert_eq!(table.get(ProducerId(id)).map(|it| it.0), map.get(&id).map(Vec::as_slice));
            let row = [vec![id, now], vec![dice.random(); dice.random_range(0..20)]].concat();
            table.put(Words(&row), &mut census);
            map.insert(id, row);
            if dice.random_ratio(1, 700) {
                copies.push((table.clone(), map.clone()));
                let horizon = (now + 1).saturating_sub(dice.random_range(0..900));
                let mut next = Some(ProducerId(0));
                while let Some(from) = next {
                    next = table.sweep_page(from, Uptime(horizon as u32), &mut census);
                }
                map.retain(|_, row| row[1] >= horizon);
                assert_eq!((census.rows(), table.row_count()), (map.len(), map.len()));
                assert!(table.0.pages.len() <= map.len() / 12 + 1, "thin pages are merged");
            }
        }
        for (table, map) in copies {
            assert!(table.rows().map(|it| it.0).eq(map.values()));
            assert!(
                table.rows_from(ProducerId(900)).map(|it| it.0).eq(map.range(900..).map(|it| it.1))
            );
        }
    }
}
