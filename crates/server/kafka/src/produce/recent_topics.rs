//! Finds a topic by its name without the catalog's table of names, whose hash has to be slow.
//!
//! Invariant: what it remembers is only a guess, which the catalog confirms each time. So nothing has
//! to be forgotten, and a client that makes names collide gains only the usual look-up.

use std::cell::Cell;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use weir_catalog::{Catalog, Topic};
use weir_types::TopicId;

const PLACES: usize = 4096;

/// One for each thread.
pub struct RecentTopics(Box<[Cell<TopicId>]>);

impl Default for RecentTopics {
    fn default() -> Self {
        Self(vec![Cell::default(); PLACES].into())
    }
}

impl RecentTopics {
    #[inline]
    pub(super) fn find<'a>(&self, catalog: &'a Catalog, name: &[u8]) -> Option<&'a Topic> {
        let guess = &self.0[FxBuildHasher.hash_one(name) as usize % PLACES];
        catalog.topic_by_id(guess.get()).filter(|it| it.name.as_bytes() == name).or_else(|| {
            catalog.topic(str::from_utf8(name).ok()?).inspect(|topic| guess.set(topic.id))
        })
    }
}
