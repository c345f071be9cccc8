//! The parts of a shard's history that erasure has yet to look at.

use weir_types::LogIndex;

use crate::RangeName;

const MOST_SPANS: usize = 64;

/// Where a shard's objects may still hold swept extents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Erasure {
    /// The number of the last step that was recorded.
    pub steps: u32,
    /// That of the last which replaced a root, or 0.
    pub last_replacing: u32,
    /// What is left of the present pass. Sweeps never add to it, so it ends, and a step that began before
    /// a sweep cannot strike off what that sweep left.
    pub pass: Spans,
    pub next_pass: Spans,
    /// Regrouping is done with the ranges up to here.
    pub regroups_from: LogIndex,
    /// Where that stood after the last step which wrote anything, or 0.
    pub last_regrouped: LogIndex,
}

/// Parts of a shard's log, each `from + 1 ..= to`, sorted and apart. When there are too many, the two nearest
/// are joined, so they may cover more than was added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(pub(crate) Vec<(LogIndex, LogIndex)>);

impl Spans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn overlaps(&self, range: RangeName) -> bool {
        self.0.iter().any(|&(from, to)| from < range.to && range.from < to)
    }

    pub fn add(&mut self, from: LogIndex, to: LogIndex) {
        let spans = &mut self.0;
        let first = spans.partition_point(|span| span.1 < from);
        let end = spans.partition_point(|span| span.0 <= to).max(first);
        let joined = spans.drain(first..end).fold((from, to), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        spans.insert(first, joined);
        if spans.len() > MOST_SPANS {
            let nearest = (1..spans.len()).min_by_key(|&at| spans[at].0.0 - spans[at - 1].1.0);
            let at = nearest.expect("there are several");
            spans[at - 1].1 = spans.remove(at).1;
        }
    }

    pub(crate) fn remove_through(&mut self, through: LogIndex) {
        self.0.retain_mut(|(from, to)| {
            *from = through.max(*from);
            from < to
        });
    }
}

impl Erasure {
    pub(crate) fn plan_regrouped_since(&mut self, from: LogIndex) {
        if from < self.last_regrouped {
            self.plan(&Spans(vec![(from, self.last_regrouped)]));
        }
    }

    pub(crate) fn plan(&mut self, spans: &Spans) {
        spans.0.iter().for_each(|&(from, to)| self.next_pass.add(from, to));
        if self.pass.is_empty() {
            self.pass = std::mem::take(&mut self.next_pass);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_stay_few_and_cover_all_that_was_added() {
        let (mut spans, starts) = (Spans::default(), (0..500).map(|n| n * 7919 % 10_007));
        starts.clone().for_each(|from| spans.add(LogIndex(from), LogIndex(from + 2)));
        assert!(spans.0.len() <= MOST_SPANS && spans.0.is_sorted_by(|a, b| a.1 < b.0));
        for from in starts {
            assert!(spans.0.iter().any(|span| span.0.0 <= from && from + 2 <= span.1.0));
        }
    }
}
