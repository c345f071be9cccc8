//! What cannot be read of one replica's log.

use std::ops::RangeInclusive;

use weir_types::LogIndex;

/// The log still knows which entries these are, so any replica that holds one can supply it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// The checkpoint's state. Its position and its membership are known.
    pub checkpoint: bool,
    /// In order, with intact entries between them.
    pub entries: Vec<RangeInclusive<LogIndex>>,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        !self.checkpoint && self.entries.is_empty()
    }

    pub fn of_entries(first: LogIndex, last: LogIndex) -> Self {
        Self { checkpoint: false, entries: vec![first..=last] }
    }

    /// Each entry counts as one, and so does the checkpoint.
    pub fn parts(&self) -> u64 {
        self.entry_count() + u64::from(self.checkpoint)
    }

    pub fn entry_count(&self) -> u64 {
        self.entries.iter().map(|run| run.end().0 - run.start().0 + 1).sum()
    }

    pub fn first_entry(&self) -> Option<LogIndex> {
        self.entries.first().map(|run| *run.start())
    }

    /// The run of damaged entries that this one is in.
    pub fn run_at(&self, index: LogIndex) -> Option<&RangeInclusive<LogIndex>> {
        let place = self.entries.partition_point(|run| *run.end() < index);
        self.entries.get(place).filter(|run| run.contains(&index))
    }

    pub fn add(&mut self, first: LogIndex, last: LogIndex) {
        if first > last {
            return;
        }
        let from = self.entries.partition_point(|run| run.end().next() < first);
        let to = self.entries.partition_point(|run| *run.start() <= last.next());
        let touched = &self.entries[from..to];
        let first = touched.first().map_or(first, |run| first.min(*run.start()));
        let last = touched.last().map_or(last, |run| last.max(*run.end()));
        self.entries.splice(from..to, [first..=last]);
    }

    pub fn remove(&mut self, first: LogIndex, last: LogIndex) {
        let sides = |run: &RangeInclusive<LogIndex>| {
            let (start, end) = (*run.start(), *run.end());
            let before = (start < first).then(|| start..=end.min(LogIndex(first.0 - 1)));
            let after = (end > last).then(|| start.max(last.next())..=end);
            before.into_iter().chain(after)
        };
        self.entries = self.entries.iter().flat_map(sides).collect();
    }
}

/// What one step of the scrubber found.
#[derive(Debug, Default)]
pub struct Scrubbed {
    pub damage: Damage,
    /// Where the next step begins. `None` at the end of the log.
    pub next: Option<LogIndex>,
    /// The log's last entry.
    pub last: LogIndex,
    /// How much it read from the disk.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the log does not hold that entry")]
    Gone,
    #[error("entries {first} to {last} are damaged on disk; the replica will repair them")]
    Damaged { first: LogIndex, last: LogIndex },
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn runs_are_merged_and_split_as_a_set_of_entries_would_be() {
        let rng = &mut StdRng::seed_from_u64(0);
        let (mut damage, mut set) = (Damage::default(), BTreeSet::new());
        for _ in 0..2000 {
            let first = rng.random_range(0..40);
            let last = first + rng.random_range(0..6);
            if rng.random() {
                damage.add(LogIndex(first), LogIndex(last));
                set.extend(first..=last);
            } else {
                damage.remove(LogIndex(first), LogIndex(last));
                set.retain(|index| !(first..=last).contains(index));
            }
            damage.checkpoint = rng.random();
            assert_eq!(damage.entry_count(), set.len() as u64);
            assert_eq!(damage.parts(), set.len() as u64 + u64::from(damage.checkpoint));
            assert!((0..50).all(|it| damage.run_at(LogIndex(it)).is_some() == set.contains(&it)));
            assert!(damage.entries.windows(2).all(|two| two[0].end().next() < *two[1].start()));
        }
    }
}
