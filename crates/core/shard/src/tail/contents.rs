//! The records of one range, in memory and by partition.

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

#[derive(Default)]
pub struct Contents {
    runs: FxHashMap<PartitionId, Run>,
    bytes: u64,
    /// What the runs have been given for those.
    memory: u64,
    pub(crate) stock: Stock,
    /// Of a range that was read back, if its shard had not kept that. It is taken out on arrival.
    pub checkpoint: Option<Bytes>,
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

    /// The ledger gave the offsets, and these records will be served and sealed under them (I1).
    pub(crate) fn assert_is(&self, range: &Range) {
        assert_eq!(self.bytes, range.record_bytes, "the records in memory are those of the range");
        for (partition, span) in &range.spans {
            let end = self.run(*partition).map(Run::end);
            assert_eq!(end, Some(span.end), "partition {partition} ends where the ledger says");
        }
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
        let run = |(&partition, run): (&PartitionId, &Run)| FinishedRun {
            partition,
            retention_class: retention_class(partition.topic),
            chunks: run.chunks().to_vec(),
            aborted: aborted.get(&partition).cloned().unwrap_or_default(),
        };
        let mut runs: Vec<_> = self.runs.iter().map(run).collect();
        runs.sort_by_key(|run| run.partition);
        runs
    }
}
