//! How long something has been true of each broker or shard, at every look.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::Moment;

pub(super) struct Streaks<K>(BTreeMap<K, Moment>);

impl<K> Default for Streaks<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Streaks<K> {
    /// It is true of just these now.
    pub fn update(&mut self, now: Moment, keys: Vec<K>) {
        let since = |key| (key, self.0.get(&key).copied().unwrap_or(now));
        self.0 = keys.into_iter().map(since).collect();
    }

    pub fn contains(&self, key: K) -> bool {
        self.0.contains_key(&key)
    }

    pub fn since(&self, key: K) -> Option<Moment> {
        self.0.get(&key).copied()
    }

    pub fn has_lasted(&self, now: Moment, key: K, long: Duration) -> bool {
        self.0.get(&key).is_some_and(|&since| now - since >= long)
    }

    pub fn lasting(&self, now: Moment, long: Duration) -> impl Iterator<Item = K> {
        self.0.keys().copied().filter(move |&key| self.has_lasted(now, key, long))
    }
}
