//! The topics by id and by name, in maps whose copies share what neither has changed.
//!
//! The catalog is copied for every command, and every produce looks its topics up. So a change copies
//! one small piece of a map, and a look-up compares few keys.

use std::hash::BuildHasher;
use std::sync::Arc;

use immutable_chunkmap::map::Map;
use rustc_hash::FxBuildHasher;
use weir_types::{KeyedMap, TopicId};

const IDS_IN_A_PAGE: u32 = u64::BITS;
const BINS_OF_NAMES: usize = 256;

/// Invariant: no page is empty.
#[derive(Clone, Debug)]
pub(crate) struct ById<T>(Map<u32, Arc<Page<T>>, 32>);

/// Neighbouring ids.
#[derive(Clone, Debug)]
struct Page<T> {
    /// A bit for each id that has a value.
    present: u64,
    values: Vec<Arc<T>>,
}

impl<T> Default for ById<T> {
    fn default() -> Self {
        Self(Map::new())
    }
}

impl<T: Clone> ById<T> {
    #[inline]
    pub fn get(&self, id: TopicId) -> Option<&Arc<T>> {
        let page = self.0.get(&page_of(id))?;
        page.values.get(page.find(id).ok()?)
    }

    pub fn get_mut(&mut self, id: TopicId) -> Option<&mut Arc<T>> {
        let page = Arc::make_mut(self.0.get_mut_cow(&page_of(id))?);
        page.find(id).ok().map(|at| &mut page.values[at])
    }

    pub fn insert(&mut self, id: TopicId, value: Arc<T>) {
        let empty = || Arc::new(Page { present: 0, values: Vec::new() });
        let page = Arc::make_mut(self.0.get_or_insert_cow(page_of(id), empty));
        page.values.insert(page.find(id).expect_err("an id is given out once"), value);
        page.present |= bit_of(id);
    }

    pub fn remove(&mut self, id: TopicId) -> Option<Arc<T>> {
        let page = Arc::make_mut(self.0.get_mut_cow(&page_of(id))?);
        let value = page.values.remove(page.find(id).ok()?);
        page.present &= !bit_of(id);
        if page.values.is_empty() {
            self.0.remove_cow(&page_of(id));
        }
        Some(value)
    }

    /// In order of id.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.into_iter().flat_map(|(_, page)| &page.values).map(Arc::as_ref)
    }

    /// The ids whose values this has, and does not share with the other.
    pub fn unshared<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = TopicId> {
        let pages = self.0.into_iter().filter(|(at, page)| !is_shared(page, other.0.get(at)));
        let ids =
            pages.flat_map(|(at, _)| (0..IDS_IN_A_PAGE).map(move |it| at * IDS_IN_A_PAGE + it));
        ids.map(TopicId).filter(|&id| self.get(id).is_some_and(|it| !is_shared(it, other.get(id))))
    }
}

impl<T> Page<T> {
    /// Where the id's value is, or else where it would go.
    #[inline]
    fn find(&self, id: TopicId) -> Result<usize, usize> {
        let at = (self.present & (bit_of(id) - 1)).count_ones() as usize;
        if self.present & bit_of(id) == 0 { Err(at) } else { Ok(at) }
    }
}

#[inline]
fn page_of(id: TopicId) -> u32 {
    id.0 / IDS_IN_A_PAGE
}

#[inline]
fn bit_of(id: TopicId) -> u64 {
    1 << (id.0 % IDS_IN_A_PAGE)
}

fn is_shared<T>(own: &Arc<T>, other: Option<&Arc<T>>) -> bool {
    other.is_some_and(|other| Arc::ptr_eq(own, other))
}

/// Names that were chosen to share a bin make its copy slower, but no look-up.
#[derive(Clone, Debug)]
pub(crate) struct ByName(Vec<Arc<KeyedMap<Arc<str>, TopicId>>>);

impl Default for ByName {
    fn default() -> Self {
        Self(std::iter::repeat_n(Arc::default(), BINS_OF_NAMES).collect())
    }
}

impl ByName {
    #[inline]
    pub fn get(&self, name: &str) -> Option<TopicId> {
        self.0[bin_of(name)].get(name).copied()
    }

    pub fn insert(&mut self, name: &str, id: TopicId) {
        Arc::make_mut(&mut self.0[bin_of(name)]).insert(name.into(), id);
    }

    pub fn remove(&mut self, name: &str) {
        Arc::make_mut(&mut self.0[bin_of(name)]).remove(name);
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|bin| bin.len()).sum()
    }
}

#[inline]
fn bin_of(name: &str) -> usize {
    FxBuildHasher.hash_one(name) as usize % BINS_OF_NAMES
}
