//! The records of one range, in memory and by partition.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_index::{FinishedRun, RetentionClass};
use weir_transaction::AbortedByPartition;
use weir_types::{Offset, PartitionId, Stripped, Term, TopicId, prefetch_whole};

use super::run::Run;
use super::stock::Stock;
use crate::ledger::LOOKED_UP_TOGETHER;
use crate::packing::Row;
use crate::{AppendOutcome, Range};

/// To finish so many runs, or to free them, takes about a millisecond.
const RUNS_IN_A_TURN: usize = 2048;

#[derive(Default)]
pub struct Contents {
    runs: FxHashMap<PartitionId, Run>,
    bytes: u64,
    /// What the runs take.
    memory: u64,
    pub(crate) stock: Stock,
    /// Of a range that was read back, if its shard had not kept that. It is taken out on arrival.
    pub checkpoint: Option<Bytes>,
    /// The runs that are ready for its upload.
    finished: Arc<Vec<FinishedRun>>,
    /// The partitions of the others, last first, once that work has begun.
    unfinished: Vec<PartitionId>,
    spans_checked: usize,
}

impl Contents {
    /// Keeps the batch if it was appended, in an entry of `term`.
    #[inline]
    pub(crate) fn keep(
        &mut self,
        id: PartitionId,
        batch: &Stripped,
        outcome: AppendOutcome,
        term: Term,
    ) {
        if let AppendOutcome::Appended(appended, shift) = outcome {
            let run = self.runs.entry(id).or_default();
            self.memory += run.append(batch, appended.base, shift.epoch(term), &mut self.stock);
            self.bytes += batch.header.size() as u64;
        }
    }

    pub(crate) fn warm_up(&self, batches: &[Row]) {
        let mut runs = [None; LOOKED_UP_TOGETHER];
        for (row, run) in batches.iter().zip(&mut runs) {
            *run = self.runs.get(&row.partition).inspect(|it| prefetch_whole(*it));
        }
        runs[..batches.len()].iter().flatten().for_each(|it| it.prefetch_ends());
        for (row, run) in batches.iter().zip(runs) {
            run.inspect(|it| it.prefetch_room(row.header.size()));
        }
    }

    /// Drops the partition's run if this batch would not continue it, as after a hole or a move.
    pub(crate) fn start_over_at_a_gap(&mut self, id: PartitionId, outcome: AppendOutcome) {
        if let AppendOutcome::Appended(appended, _) = outcome
            && self.run(id).is_some_and(|run| run.end() != appended.base)
        {
            self.runs.remove(&id);
        }
    }

    /// The range has been cut, and takes nothing more.
    pub(crate) fn finish(mut self) -> Self {
        self.runs.values_mut().for_each(Run::finish_chunk);
        self
    }

    pub(crate) fn run(&self, partition: PartitionId) -> Option<&Run> {
        self.runs.get(&partition)
    }

    pub(crate) fn run_holding(&self, partition: PartitionId, offset: Offset) -> Option<&Run> {
        self.run(partition).filter(|run| run.holds(offset))
    }

    /// Whether it has more runs than a shard should go through between two acknowledgements.
    pub(crate) fn is_wide(&self) -> bool {
        self.runs.len() > RUNS_IN_A_TURN
    }

    /// Goes on for one turn's share, and returns the runs once all are ready.
    pub(crate) fn runs_to_upload(
        &mut self,
        range: &Range,
        retention_class: impl Fn(TopicId) -> RetentionClass,
    ) -> Option<Arc<Vec<FinishedRun>>> {
        // The ledger gave the offsets, and these records will be served and sealed under them (I1).
        assert_eq!(self.bytes, range.record_bytes, "the records in memory are those of the range");
        if self.finished.is_empty() {
            self.unfinished.extend(self.runs.keys());
            self.unfinished.sort_unstable_by(|a, b| b.cmp(a));
            self.finished = Arc::new(Vec::with_capacity(self.runs.len()));
        }
        for partition in std::iter::from_fn(|| self.unfinished.pop()).take(RUNS_IN_A_TURN) {
            let run = self.runs.get_mut(&partition).expect("a closed range keeps its runs");
            // One that has left the shard has no span.
            if let Some(span) = range.spans.get(partition) {
                assert_eq!(run.end(), span.end, "partition {partition} ends where the ledger says");
                self.spans_checked += 1;
            }
            run.finish_chunk();
            Arc::make_mut(&mut self.finished).push(to_upload(
                partition,
                run,
                &range.aborted,
                &retention_class,
            ));
        }
        self.unfinished.is_empty().then(|| {
            assert_eq!(
                self.spans_checked,
                range.spans.len(),
                "every partition of the range has a run"
            );
            self.finished.clone()
        })
    }

    pub(crate) fn memory(&self) -> u64 {
        self.memory
    }

    /// A finished range, as the tier uploads it. The records are shared, not copied.
    pub fn runs(
        &self,
        aborted: &AbortedByPartition,
        retention_class: impl Fn(TopicId) -> RetentionClass,
    ) -> Vec<FinishedRun> {
        let run = |(&partition, run)| to_upload(partition, run, aborted, &retention_class);
        let mut runs: Vec<_> = self.runs.iter().map(run).collect();
        runs.sort_by_key(|run| run.partition);
        runs
    }
}

fn to_upload(
    partition: PartitionId,
    run: &Run,
    aborted: &AbortedByPartition,
    retention_class: impl Fn(TopicId) -> RetentionClass,
) -> FinishedRun {
    FinishedRun {
        partition,
        retention_class: retention_class(partition.topic),
        chunks: run.chunks().to_vec(),
        aborted: aborted.get(&partition).cloned().unwrap_or_default(),
    }
}
