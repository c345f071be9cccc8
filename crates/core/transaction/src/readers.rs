//! The shards whose groups read this shard's partitions within transactions, until the catalog lists them.
//!
//! A trim must ask such a shard what its groups still need, and goes by the catalog's list. If the catalog
//! does not answer, the input's own shard notes the reader instead, since every trim needs that shard too.
//!
//! Invariant: while a topic has a reader here, none of its partitions is trimmed to an offset or handed over.

use std::collections::BTreeSet;

use weir_types::{Incarnation, ShardId, TopicId};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// The latest incarnation of the catalog that any of them has seen. An earlier one's list may be lost.
    pub catalog: Incarnation,
    pub all: BTreeSet<(TopicId, ShardId)>,
}

impl Readers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has_any_of(&self, topic: TopicId) -> bool {
        self.all.range((topic, ShardId(0))..).next().is_some_and(|it| it.0 == topic)
    }

    /// Whether it is kept until a catalog lists it that is no older than `catalog`.
    pub fn keeps(&self, reader: (TopicId, ShardId), catalog: Incarnation) -> bool {
        self.catalog >= catalog && self.all.contains(&reader)
    }

    pub(crate) fn note(&mut self, more: &Self) {
        self.catalog = self.catalog.max(more.catalog);
        self.all.extend(&more.all);
    }

    pub(crate) fn forget(&mut self, listed: &Self) {
        if listed.catalog >= self.catalog {
            self.all.retain(|it| !listed.all.contains(it));
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORDERS: (TopicId, ShardId) = (TopicId(4), ShardId(1));

    fn in_catalog(incarnation: u32) -> Readers {
        Readers { catalog: Incarnation(incarnation), all: [ORDERS].into() }
    }

    #[test]
    fn a_listing_that_the_catalogs_revival_may_have_lost_makes_no_reader_forgotten() {
        let mut readers = Readers::default();
        readers.note(&in_catalog(0));
        assert!(!readers.keeps(ORDERS, Incarnation(1)));
        for late in [1, 0] {
            readers.note(&in_catalog(late));
        }
        readers.forget(&in_catalog(0));
        assert!(readers.keeps(ORDERS, Incarnation(1)));
        assert_eq!([3, 4, 5].map(|it| readers.has_any_of(TopicId(it))), [false, true, false]);

        readers.forget(&in_catalog(1));
        assert_eq!(readers, Readers::default());
    }
}
