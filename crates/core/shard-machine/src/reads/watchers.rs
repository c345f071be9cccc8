//! Who is to hear of each partition's next batch.
//!
//! Every batch asks, and for nearly all the answer is nobody. A large table would miss the processor's cache to
//! say so, and so a small count for each topic answers first.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use weir_types::PartitionId;

/// Topics whose ids differ by a multiple of this share a count.
const COUNTS: usize = 4096;

pub(super) struct Watchers<T> {
    by_partition: FxHashMap<PartitionId, SmallVec<[T; 2]>>,
    /// How many partitions of each topic are in that. It is empty until one is.
    counts: Vec<u32>,
}

impl<T: PartialEq> Watchers<T> {
    pub fn add(&mut self, id: PartitionId, watcher: T) {
        self.counts.resize(COUNTS, 0);
        let watchers = self.by_partition.entry(id).or_default();
        self.counts[count_of(id)] += u32::from(watchers.is_empty());
        watchers.push(watcher);
    }

    pub fn contains(&self, id: PartitionId, watcher: T) -> bool {
        self.by_partition.get(&id).is_some_and(|it| it.contains(&watcher))
    }

    pub fn remove(&mut self, id: PartitionId, watcher: T) {
        self.retain(id, |it| *it != watcher);
    }

    pub fn retain(&mut self, id: PartitionId, keep: impl Fn(&T) -> bool) {
        let Some(watchers) = self.by_partition.get_mut(&id) else { return };
        watchers.retain(|it| keep(it));
        if watchers.is_empty() {
            self.take(id);
        }
    }

    #[inline]
    pub fn take(&mut self, id: PartitionId) -> Option<SmallVec<[T; 2]>> {
        let count = self.counts.get_mut(count_of(id)).filter(|count| **count > 0)?;
        self.by_partition.remove(&id).inspect(|_| *count -= 1)
    }
}

impl<T> Default for Watchers<T> {
    fn default() -> Self {
        Self { by_partition: FxHashMap::default(), counts: Vec::new() }
    }
}

#[inline]
fn count_of(id: PartitionId) -> usize {
    id.topic.0 as usize % COUNTS
}
