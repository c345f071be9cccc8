//! Has a follower's large entries inflated on another thread, between their arrival and their commit.
//!
//! Invariant: this changes only where the work is done. No entry waits for it, and records are given
//! only to the entry with the very term and index that they were inflated from.

use weir_log::Entry;
use weir_shard::EntryRecords;
use weir_types::{LogIndex, Position};

/// To inflate less takes no longer than to hand it over and to fetch it from another processor's cache.
const SMALLEST: usize = 64 << 10;
/// These bound the memory (I5). An entry that is left out is inflated when it is applied.
const MOST_JOBS: usize = 2;
const MOST_AHEAD: u64 = 8;

#[derive(Default)]
pub(crate) struct Inflating {
    /// Some reader wanted records of the last entry that had any.
    pub is_wanted: bool,
    looked_through: LogIndex,
    jobs: usize,
    ready: Vec<(Position, EntryRecords)>,
}

impl Inflating {
    /// The entries for a job that is to start now, if any. `cached` gives those that are in memory.
    pub fn due<'a>(
        &mut self,
        applied: LogIndex,
        cached: impl Fn(LogIndex) -> Option<&'a Entry>,
    ) -> Vec<Entry> {
        self.ready.retain(|(position, _)| position.index > applied);
        let mut entries = Vec::new();
        self.looked_through = self.looked_through.max(applied);
        while self.is_wanted
            && self.jobs < MOST_JOBS
            && self.looked_through.0 < applied.0 + MOST_AHEAD
            && let Some(entry) = cached(self.looked_through.next())
        {
            self.looked_through = entry.position.index;
            if EntryRecords::bytes_to_inflate(entry) >= SMALLEST {
                entries.push(entry.clone());
            }
        }
        self.jobs += usize::from(!entries.is_empty());
        entries
    }

    pub fn finished(&mut self, inflated: Vec<(Position, EntryRecords)>) {
        // The job may be that of an earlier spell of following.
        self.jobs = self.jobs.saturating_sub(1);
        self.ready.extend(inflated);
    }

    pub fn take(&mut self, entry: Position) -> Option<EntryRecords> {
        let place = self.ready.iter().position(|(position, _)| *position == entry)?;
        Some(self.ready.swap_remove(place).1)
    }
}

#[cfg(test)]
mod tests {
    use weir_log::EntryKind;
    use weir_shard::{EntryFormat, ProposalQueue};
    use weir_types::{BatchBuilder, Moment, PartitionId, Term, Timestamp};

    use super::*;

    fn at(term: u64, index: u64) -> Position {
        Position { term: Term(term), index: LogIndex(index) }
    }

    fn entry(index: u64, record_bytes: usize) -> Entry {
        let mut queue = ProposalQueue::default();
        let batch = BatchBuilder::default().record(Timestamp(0), &vec![7; record_bytes]).build();
        queue.push(Moment::START, PartitionId::default(), batch, ()).unwrap();
        let format = EntryFormat { may_compress: true };
        let packed = queue.pack(Moment::START, 0.0, 1 << 40, format, None, |_| Some(1 << 30));
        Entry::new(at(1, index), EntryKind::Command, packed.unwrap().data)
    }

    #[test]
    fn only_a_few_large_entries_that_somebody_reads_are_inflated_ahead_and_each_once() {
        let log =
            Vec::from_iter((0..40).map(|it| entry(it, if it == 2 { 5000 } else { SMALLEST })));
        let due = |inflating: &mut Inflating, applied| {
            let entries = inflating.due(LogIndex(applied), |it| log.get(it.0 as usize));
            Vec::from_iter(entries.iter().map(|it| it.position.index.0))
        };
        let mut inflating = Inflating::default();
        assert_eq!(due(&mut inflating, 0), [0; 0]);
        inflating.is_wanted = true;
        assert_eq!(due(&mut inflating, 0), [1, 3, 4, 5, 6, 7, 8]);
        assert_eq!(due(&mut inflating, 1), [9]);
        assert_eq!(due(&mut inflating, 2), [0; 0], "two jobs are out");
        inflating.finished(Vec::new());
        assert_eq!(due(&mut inflating, 2), [10]);
    }

    #[test]
    fn an_entry_never_gets_the_records_of_the_one_that_it_replaced() {
        let mut inflating = Inflating::default();
        inflating.finished(vec![(at(1, 5), EntryRecords::default())]);
        assert!(inflating.take(at(2, 5)).is_none());
        assert!(inflating.take(at(1, 5)).is_some());
    }
}
