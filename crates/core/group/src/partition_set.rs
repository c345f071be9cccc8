//! A set of partitions, kept as runs, since a member mostly has neighbours.
//!
//! Invariant: the runs are in order, and none is empty or touches the next.

use std::ops::Range;
use std::sync::Arc;

use weir_types::{PartitionId, TopicId};

/// A clone shares its runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartitionSet(Arc<[Run]>);

/// Neighbouring partitions of one topic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub topic: TopicId,
    pub indexes: Range<u32>,
}

impl PartitionSet {
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|run| run.indexes.len()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = PartitionId> {
        let each = |Run { topic, indexes }| indexes.map(move |it| PartitionId::new(topic, it));
        self.0.iter().cloned().flat_map(each)
    }

    pub fn contains(&self, partition: PartitionId) -> bool {
        let first = self.from(partition.topic, partition.index).next();
        first.is_some_and(|indexes| indexes.contains(&partition.index))
    }

    pub(crate) fn union(&self, other: &Self) -> Self {
        match (self.is_empty(), other.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => other.clone(),
            _ => self.0.iter().chain(other.runs()).cloned().collect(),
        }
    }

    pub(crate) fn minus(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        let mut left = Vec::new();
        for &Run { topic, indexes: Range { mut start, end } } in self.runs() {
            for taken in other.from(topic, start).take_while(|taken| taken.start < end) {
                left.push(Run { topic, indexes: start..taken.start });
                start = taken.end;
            }
            left.push(Run { topic, indexes: start..end });
        }
        left.retain(|run| !run.indexes.is_empty());
        debug_assert!(
            left.is_sorted_by(|a, b| (a.topic, a.indexes.end) < (b.topic, b.indexes.start)),
            "the runs are in order, and none touches the next"
        );
        Self(left.into())
    }

    pub(crate) fn intersects(&self, other: &Self) -> bool {
        self.0.iter().any(|Run { topic, indexes }| {
            other.from(*topic, indexes.start).next().is_some_and(|it| it.start < indexes.end)
        })
    }

    /// The topic's runs that end after this index.
    pub(crate) fn from(&self, topic: TopicId, index: u32) -> impl Iterator<Item = &Range<u32>> {
        let first = self.0.partition_point(|run| (run.topic, run.indexes.end) <= (topic, index));
        self.0[first..].iter().take_while(move |run| run.topic == topic).map(|run| &run.indexes)
    }
}

impl FromIterator<Run> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let mut runs = Vec::from_iter(runs.into_iter().filter(|run| !run.indexes.is_empty()));
        // The stable sort, because it merges stretches that are in order already.
        runs.sort_by_key(|run| (run.topic, run.indexes.start));
        runs.dedup_by(|next, run| {
            let touches = next.topic == run.topic && next.indexes.start <= run.indexes.end;
            if touches {
                run.indexes.end = run.indexes.end.max(next.indexes.end);
            }
            touches
        });
        Self(runs.into())
    }
}

impl FromIterator<PartitionId> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = PartitionId>>(partitions: I) -> Self {
        let run = |it: PartitionId| Run {
            topic: it.topic,
            indexes: it.index..it.index.saturating_add(1),
        };
        partitions.into_iter().map(run).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_partition_set_agrees_with_a_plain_set() {
        let mut rng = StdRng::seed_from_u64(0);
        let all = || (0..24).map(|it| PartitionId::new(TopicId(it / 8), it % 8));
        for _ in 0..2000 {
            let mut some = || {
                let share = rng.random_range(0.0..1.0);
                BTreeSet::from_iter(all().filter(|_| rng.random_bool(share)))
            };
            let (a, b) = (some(), some());
            let runs = |set: &BTreeSet<_>| set.iter().copied().rev().collect::<PartitionSet>();
            assert!(runs(&a).iter().eq(a.iter().copied()));
            assert!(all().all(|it| runs(&a).contains(it) == a.contains(&it)));
            assert_eq!(runs(&a).union(&runs(&b)), runs(&(&a | &b)));
            assert_eq!(runs(&a).minus(&runs(&b)), runs(&(&a - &b)));
            assert_eq!(runs(&a).intersects(&runs(&b)), !a.is_disjoint(&b));
        }
    }
}
