//! The encoded checkpoints of a shard's cuts, as many as its share of memory holds.
//!
//! Behind an outage of the bucket a log has a thousand cuts, and each checkpoint may take many
//! megabytes. Any of them can be worked out again from an earlier one and the log (I1). So beyond the
//! budget only some are kept: those that came last, and others that are spread over the log.
//!
//! Invariant (I5): they fit in the budget, or are no more than [`LEAST_KEPT`]. The first is never
//! dropped, and the log has every entry after it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use weir_types::LogIndex;

/// The first, the newest, and the two that came last. A bucket that keeps up needs no more.
const LEAST_KEPT: usize = 4;
const LEAST_ENCODING: usize = 2;
/// A copy of the ledger that waits to be encoded can take this many times its checkpoint's size.
const COPY_TAKES: u64 = 8;

pub struct KeptCheckpoints {
    pub budget: u64,
    /// By cut, each with its place in the order of arrival.
    kept: BTreeMap<LogIndex, (Bytes, u64)>,
    arrivals: u64,
    memory: u64,
    encoding: BTreeSet<LogIndex>,
}

impl KeptCheckpoints {
    pub(crate) fn starting_with(at: LogIndex, state: Bytes) -> Self {
        let (memory, kept) = (state.len() as u64, [(at, (state, 0))].into());
        Self { budget: u64::MAX, kept, arrivals: 0, memory, encoding: BTreeSet::new() }
    }

    pub fn memory(&self) -> u64 {
        self.memory
    }

    pub fn get(&self, cut: LogIndex) -> Option<Bytes> {
        Some(self.kept.get(&cut)?.0.clone())
    }

    /// It is neither here nor on its way.
    pub fn lacks(&self, cut: LogIndex) -> bool {
        !self.kept.contains_key(&cut) && !self.encoding.contains(&cut)
    }

    /// Where to start applying the log in order to reach that cut. `None` while its own checkpoint is
    /// being encoded, and once the log has been truncated beyond it.
    pub(crate) fn start_for(&self, cut: LogIndex) -> Option<(LogIndex, Bytes)> {
        let (&at, (state, _)) = self.kept.range(..=cut).next_back()?;
        (at == cut || !self.encoding.contains(&cut)).then(|| (at, state.clone()))
    }

    pub(crate) fn newest_bytes(&self) -> u64 {
        self.kept.values().next_back().map_or(0, |(state, _)| state.len() as u64)
    }

    /// Whether to encode this cut's checkpoint now. A restart applies cuts faster than they are encoded.
    pub fn begin_encoding(&mut self, cut: LogIndex) -> bool {
        let waiting = self.encoding.len();
        let takes = (waiting as u64 + 1) * COPY_TAKES * self.newest_bytes();
        (waiting < LEAST_ENCODING || takes <= self.budget) && self.encoding.insert(cut)
    }

    /// Returns those that made room for it.
    pub(crate) fn insert(&mut self, cut: LogIndex, state: Bytes) -> Vec<(LogIndex, Bytes)> {
        let mut dropped = Vec::new();
        self.encoding.remove(&cut);
        if self.kept.keys().next().is_some_and(|&first| cut <= first) {
            return dropped;
        }
        self.arrivals += 1;
        self.memory += state.len() as u64;
        if let Some((same, _)) = self.kept.insert(cut, (state, self.arrivals)) {
            self.memory -= same.len() as u64;
        }
        while self.memory > self.budget && self.kept.len() > LEAST_KEPT {
            let cut = self.least_missed();
            debug_assert!(
                self.kept.keys().next() < Some(&cut),
                "the first checkpoint is never dropped"
            );
            let (state, _) = self.kept.remove(&cut).expect("it was just found");
            self.memory -= state.len() as u64;
            dropped.push((cut, state));
        }
        dropped
    }

    /// The log is being truncated at this cut, whose checkpoint is here.
    pub fn forget_before(&mut self, cut: LogIndex) {
        if self.kept.contains_key(&cut) {
            self.kept = self.kept.split_off(&cut);
            self.memory = self.kept.values().map(|(state, _)| state.len() as u64).sum();
        }
    }

    /// The log begins at this cut, whoever truncated it. Nothing can be worked out from an earlier one.
    pub fn begin_at(&mut self, cut: LogIndex, state: &Bytes) {
        if self.kept.keys().next().is_some_and(|&first| first < cut) {
            self.kept.entry(cut).or_insert_with(|| (state.clone(), 0));
            self.forget_before(cut);
        }
    }

    /// The one that leaves the shortest gap, but none of the half that came last: the sealer and the
    /// readers of a backlog are about to go on from those.
    fn least_missed(&self) -> LogIndex {
        let recent = self.arrivals.saturating_sub(self.kept.len() as u64 / 2);
        let kept = Vec::from_iter(self.kept.iter().map(|(&cut, &(_, arrival))| (cut, arrival)));
        let older = kept.windows(3).filter(|three| three[1].1 <= recent);
        let shortest = older.min_by_key(|three| three[2].0.0 - three[0].0.0);
        shortest.expect("more are kept than the first, the last and the recent half")[1].0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_backlog_keeps_its_checkpoints_within_the_budget_and_spread_over_the_log() {
        let state = Bytes::from(vec![0; 100]);
        let mut checkpoints = KeptCheckpoints::starting_with(LogIndex(0), state.clone());
        checkpoints.budget = 4000;
        for cut in (1..=1000).map(LogIndex) {
            assert!(checkpoints.begin_encoding(cut));
            checkpoints.insert(cut, state.clone());
            assert!(checkpoints.memory() <= 4000 && checkpoints.get(cut).is_some());
        }
        let way_to = |cut| cut - checkpoints.start_for(LogIndex(cut)).unwrap().0.0;
        assert!((0..=1000).map(way_to).max() < Some(110));
        let begun = (1001..2000).filter(|&cut| checkpoints.begin_encoding(LogIndex(cut)));
        assert_eq!(begun.count(), 5);
    }
}
