//! The names that deleted topics have had, and how far the offsets under each have gone.
//!
//! Consumers know a topic by its name, and keep their positions when it is deleted and created again.
//!
//! Invariant: once a name is free, no client has seen an offset under it that is above its *floor*.
//! Its next topic begins there, behind a hole. So an old position leads to the first record, and to
//! commit one skips nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use immutable_chunkmap::map::Map;
use weir_types::{CatalogVersion, Offset, ShardId, TopicId};

use crate::TopicDeletion;

/// Beyond these, the name that was deleted longest ago is forgotten.
const MOST_NAMES: usize = 150_000;
/// What a name takes in a checkpoint, besides its own bytes.
const OVERHEAD_BYTES: usize = 24;

#[derive(Clone, Debug, Default)]
pub(crate) struct UsedNames {
    by_name: Map<Arc<str>, UsedName, 32>,
    by_age: Map<(CatalogVersion, Arc<str>), (), 32>,
    bytes: usize,
    /// The shards that have yet to say where each of these ends.
    pub awaited: Map<TopicDeletion, Arc<BTreeSet<ShardId>>, 32>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct UsedName {
    pub floor: Offset,
    /// The last topic that had it, if that is known.
    pub holder: Option<TopicId>,
    pub deleted_at: CatalogVersion,
}

impl UsedNames {
    pub fn get(&self, name: &str) -> Option<UsedName> {
        self.by_name.get(name).copied()
    }

    pub fn floor(&self, name: &str) -> Offset {
        self.get(name).map_or(Offset(0), |it| it.floor)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Arc<str>, &UsedName)> {
        self.by_name.into_iter()
    }

    /// The floor never falls.
    pub fn insert(&mut self, name: &str, mut used: UsedName) {
        used.floor = used.floor.max(self.floor(name));
        self.remove(name);
        let name = Arc::<str>::from(name);
        self.bytes += name.len() + OVERHEAD_BYTES;
        self.by_age.insert_cow((used.deleted_at, name.clone()), ());
        self.by_name.insert_cow(name, used);
    }

    pub fn raise_all(&mut self, raise: impl Fn(Offset) -> Offset) {
        let raised = |it: &UsedName| UsedName { floor: raise(it.floor), ..*it };
        self.by_name = self.iter().map(|(name, it)| (name.clone(), raised(it))).collect();
    }

    pub fn raise(&mut self, name: &str, floor: Offset) {
        if let Some(used) = self.by_name.get_mut_cow(name) {
            used.floor = used.floor.max(floor);
        }
    }

    fn remove(&mut self, name: &str) {
        if let Some(old) = self.by_name.remove_cow(name) {
            self.by_age.remove_cow(&(old.deleted_at, Arc::from(name)));
            self.bytes -= name.len() + OVERHEAD_BYTES;
        }
    }

    pub fn shrink_to(&mut self, bytes: u64) {
        while self.by_name.len() > MOST_NAMES || self.bytes as u64 > bytes {
            let ((_, oldest), ()) = self.by_age.into_iter().next().expect("each name has an age");
            self.remove(&oldest.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(count: u64) -> UsedNames {
        let mut names = UsedNames::default();
        for at in 0..count {
            let used = UsedName { floor: Offset(7), holder: None, deleted_at: CatalogVersion(at) };
            names.insert(&format!("{:06}", at % (MOST_NAMES as u64 + 2)), used);
        }
        names
    }

    #[test]
    fn beyond_the_limit_the_name_that_was_deleted_longest_ago_is_forgotten() {
        // The first name has been deleted again.
        let mut names = names(MOST_NAMES as u64 + 3);
        names.shrink_to(u64::MAX);
        let floors = ["000000", "000001", "000002", "000003"].map(|it| names.floor(it).0);
        assert_eq!((floors, names.iter().count()), ([7, 0, 0, 7], MOST_NAMES));
    }

    #[test]
    fn a_small_log_keeps_the_latest_names_that_fit() {
        let mut names = names(10);
        names.shrink_to(2 * (6 + OVERHEAD_BYTES as u64));
        assert_eq!(Vec::from_iter(names.iter().map(|(it, _)| &**it)), ["000008", "000009"]);
    }
}
