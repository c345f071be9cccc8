//! One partition's rows, in the order of their producers' ids: a B+ tree of two levels.
//!
//! A row is a few words, and up to 32 rows lie together in a page. So the table grows by a page at a
//! time, and no choice of ids makes it slow. A copy shares every page, and a write then copies only
//! the page that it changes.
//!
//! Invariant: the ids rise through the pages, and no page is empty.

// The standard library's makes sure of being alone with a locked instruction, which waits for every earlier store.
use triomphe::Arc;
use weir_types::{ProducerId, prefetch, prefetch_whole};

use super::Uptime;
use super::census::Census;
use super::page::{Page, ROWS_IN_A_PAGE};
use super::row::Words;

#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    /// It has room for more than `page_count`, so that few new pages need a new list.
    list: Option<Arc<[Listed]>>,
    page_count: u32,
    row_count: u32,
}

#[derive(Clone, Debug)]
struct Listed {
    /// The lowest id that belongs in the page. The first page also takes all below that.
    first: ProducerId,
    page: Option<Page>,
}

/// Where a row probably is. A wrong guess costs only time.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowGuess {
    page: u32,
    row: u8,
}

impl RowGuess {
    #[inline(always)]
    pub fn prefetch_in(&mut self, page: &Page, id: ProducerId) {
        for at in page.tagged_like(id) {
            self.row = at as u8;
            page.prefetch_row(at);
        }
    }
}

impl Table {
    pub fn row_count(&self) -> usize {
        self.row_count as usize
    }

    #[inline(always)]
    pub fn prefetch_list(&self) {
        match self.pages() {
            [only] => prefetch_whole(only),
            pages => prefetch(pages),
        }
    }

    #[inline(always)]
    pub fn guess_page(&self, id: ProducerId, guess: &mut RowGuess) -> Option<&Page> {
        let place = self.place_of(id);
        guess.page = place as u32;
        self.page(place)
    }

    #[inline]
    pub fn get(&self, id: ProducerId) -> Option<Words<'_>> {
        let page = self.page(self.place_of(id))?;
        Some(page.row(page.find(id)?))
    }

    pub fn find(&self, id: ProducerId) -> Option<RowGuess> {
        let place = self.place_of(id);
        Some(RowGuess { page: place as u32, row: self.page(place)?.find(id)? as u8 })
    }

    /// For a change that keeps the row's id, its user and its length. `None` unless the guessed page has it.
    #[inline(always)]
    pub fn change<T>(
        &mut self,
        id: ProducerId,
        guess: RowGuess,
        change: impl FnOnce(&mut [u64]) -> T,
    ) -> Option<T> {
        let (place, at) = (guess.page as usize, guess.row.into());
        let page = self.page(place)?;
        let at = if at < page.len() && page.row(at).id() == id { at } else { page.find(id)? };
        Some(self.page_mut(place).change_row(at, change))
    }

    /// Adds a row, or replaces the one with its id.
    pub fn put(&mut self, row: Words, census: &mut Census) {
        let id = row.id();
        census.add(row);
        self.row_count += 1;
        if self.page_count == 0 {
            return self.insert(0, Page::of([row]));
        }
        let place = self.place_of(id);
        let is_last = place + 1 == self.pages().len();
        let page = self.page_mut(place);
        if let Some(at) = page.find(id) {
            census.remove(page.row(at));
            page.replace(at, row);
            self.row_count -= 1;
        } else if page.len() < ROWS_IN_A_PAGE {
            page.insert(row);
        } else if is_last && page.row(ROWS_IN_A_PAGE - 1).id() < id {
            // Ids are given out in rising order, which would leave every page half empty.
            self.insert(place + 1, Page::of([row]));
        } else {
            let mut upper = Page::of(page.rows().skip(ROWS_IN_A_PAGE / 2));
            *page = Page::of(page.rows().take(ROWS_IN_A_PAGE / 2));
            if id < upper.row(0).id() { page } else { &mut upper }.insert(row);
            self.insert(place + 1, upper);
        }
    }

    /// Those with this id and higher ones.
    pub fn rows_from(&self, first: ProducerId) -> impl Iterator<Item = Words<'_>> {
        let pages = (self.place_of(first)..).map_while(|place| {
            self.page(place + 2).inspect(|it| it.prefetch());
            self.page(place + 1).inspect(|it| it.prefetch_rows());
            self.page(place)
        });
        pages.flat_map(Page::rows).skip_while(move |row| row.id() < first)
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
        let place = self.place_of(from);
        let (page, next) = (self.page(place)?, self.pages().get(place + 1).map(|it| it.first));
        if page.oldest() >= horizon {
            return next;
        }
        let is_old = |row: &Words| row.changed() < horizon;
        page.rows().filter(is_old).for_each(|row| census.remove(row));
        let left = Page::of(page.rows().filter(|row| !is_old(row)));
        self.row_count -= (page.len() - left.len()) as u32;
        if let Some(before) = place.checked_sub(1).map(|it| self.page_mut(it))
            && before.len() + left.len() <= ROWS_IN_A_PAGE * 3 / 4
        {
            *before = Page::of(before.rows().chain(left.rows()));
        } else if left.len() > 0 {
            *self.page_mut(place) = left;
            return next;
        }
        let later = &mut self.list_mut(self.pages().len())[place..];
        later[0].page = None;
        later.rotate_left(1);
        self.page_count -= 1;
        next
    }

    #[inline(always)]
    fn pages(&self) -> &[Listed] {
        self.list.as_deref().map_or(&[], |list| &list[..self.page_count as usize])
    }

    #[inline(always)]
    fn page(&self, place: usize) -> Option<&Page> {
        self.list.as_deref()?.get(place)?.page.as_ref()
    }

    #[inline(always)]
    fn page_mut(&mut self, place: usize) -> &mut Page {
        self.list_mut(place + 1)[place].page.as_mut().expect("the table has that page")
    }

    #[inline(always)]
    fn place_of(&self, id: ProducerId) -> usize {
        self.pages().get(1..).map_or(0, |rest| rest.partition_point(|it| it.first <= id))
    }

    /// The first `len` places of the list, which is first copied if it is shared or too short.
    #[inline(always)]
    fn list_mut(&mut self, len: usize) -> &mut [Listed] {
        if !self.list.as_ref().is_some_and(|list| list.is_unique() && list.len() >= len) {
            self.copy_list(len);
        }
        &mut self.list.as_mut().and_then(Arc::get_mut).expect("it is not shared")[..len]
    }

    #[cold]
    fn copy_list(&mut self, len: usize) {
        const UNUSED: Listed = Listed { first: ProducerId(0), page: None };
        let pages = self.pages();
        // Each count of references would otherwise wait for memory by itself.
        pages.iter().flat_map(|it| &it.page).for_each(Page::prefetch);
        let places = 0..len.max(pages.len()).next_power_of_two();
        self.list = Some(places.map(|it| pages.get(it).cloned().unwrap_or(UNUSED)).collect());
    }

    fn insert(&mut self, place: usize, page: Page) {
        let list = self.list_mut(self.pages().len() + 1);
        // The first page may have taken ids below its own first, which may now be in the new one.
        list[0].first = ProducerId(0);
        list[place..].rotate_right(1);
        list[place] = Listed { first: page.row(0).id(), page: Some(page) };
        debug_assert!(
            list[place.saturating_sub(1)..].iter().take(3).is_sorted_by(|a, b| a.first < b.first),
            "the ids rise through the pages"
        );
        self.page_count += 1;
    }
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
                assert!(table.pages().len() <= map.len() / 12 + 1, "thin pages are merged");
            }
        }
        for (table, map) in copies {
            assert!(table.rows().map(|it| it.0).eq(map.values()));
            assert!(
                table.rows_from(ProducerId(900)).map(|it| it.0).eq(map.range(900..).map(|it| it.1))
            );
        }
    }

    #[test]
    fn a_change_reaches_only_its_own_row_whatever_the_guess_and_spares_a_copy() {
        let mut table = Table::default();
        (0..100).for_each(|id| table.put(Words(&[id, 0, 0]), &mut Census::default()));
        let (copy, mut changes) = (table.clone(), 0);
        for (page, row) in (0..6).flat_map(|page| (0..40).map(move |row| (page, row))) {
            let changed = table.change(ProducerId(50), RowGuess { page, row }, |it| it[2] += 1);
            changes += u64::from(changed.is_some());
        }
        assert_eq!(changes, 40);
        assert!(table.rows().all(|it| it.0[2] == if it.0[0] == 50 { changes } else { 0 }));
        assert!(copy.rows().all(|it| it.0[2] == 0));
    }
}
