//! Remembers which objects have given way to remnants, which costs two requests to find out.

use std::collections::{BTreeMap, VecDeque};

use weir_index::{ObjectKey, StoredKeys};

/// About a megabyte.
const MOST_KEYS: usize = 8192;

#[derive(Default)]
pub(crate) struct KnownRemnants {
    by_object: BTreeMap<ObjectKey, StoredKeys>,
    /// Each time that an object was noted, with the number of its keys then. Oldest first.
    noted: VecDeque<(ObjectKey, usize)>,
    keys: usize,
}

impl KnownRemnants {
    pub fn of(&self, object: &ObjectKey) -> Option<&StoredKeys> {
        self.by_object.get(object)
    }

    pub fn note(&mut self, object: ObjectKey, stored: StoredKeys) {
        if self.of(&object) == Some(&stored) {
            return;
        }
        self.keys += stored.0.len();
        while self.keys > MOST_KEYS
            && let Some((oldest, keys)) = self.noted.pop_front()
        {
            self.forget(&oldest);
            self.keys -= keys;
        }
        self.noted.push_back((object, stored.0.len()));
        self.by_object.insert(object, stored);
    }

    pub fn forget(&mut self, object: &ObjectKey) {
        self.by_object.remove(object);
    }
}
