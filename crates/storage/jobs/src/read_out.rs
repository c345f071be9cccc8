//! Reads the records that a stopped broker's disk holds, with no other broker and no bucket.
//!
//! One disk cannot know whether its last entries were committed, so it reads them all. Invariant: damage is
//! reported, and costs only what follows it in its own log.

use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_index::FinishedRun;
use weir_log::Recovered;
use weir_node::apply_to_catalog;
use weir_shard::{Certainty, RangeEnd, Salvage};
use weir_types::{BatchView, LogId, Offset, PartitionId, ProducerId, batches};
use weir_wal::LogReader;

use crate::blocking::read_up_to_damage;

pub struct DiskReader {
    pub reader: LogReader,
    pub logs: BTreeMap<LogId, Recovered>,
    pub may_lack_its_end: bool,
}

/// What became of a batch's transaction. A batch that is in none counts as committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BatchFate {
    Committed,
    Aborted,
    /// Its marker is not on this disk.
    Open,
}

impl DiskReader {
    /// As far as its log can be read.
    pub fn catalog(&self) -> Option<Catalog> {
        let Recovered { checkpoint, last, .. } = self.logs.get(&LogId::Catalog)?;
        let mut catalog = Catalog::decode(&checkpoint.state).ok()?;
        let mut at = checkpoint.position.index;
        while at < last.index
            && let Ok(entries) =
                read_up_to_damage(&self.reader, LogId::Catalog, at.next(), last.index)
            && !entries.is_empty()
        {
            for entry in entries {
                apply_to_catalog(&mut catalog, &entry).ok()?;
                at = entry.position.index;
            }
        }
        Some(catalog)
    }

    /// Shows `visit` every batch, and returns the logs that could not be read to their ends.
    pub fn read<E>(
        &self,
        mut visit: impl FnMut(PartitionId, BatchView, BatchFate) -> Result<(), E>,
    ) -> Result<Vec<LogId>, E> {
        // An old catalog may give a topic's records another's name, or show some that were trimmed.
        let is_sound = self.logs.get(&LogId::Catalog).is_some_and(|it| it.damage.is_empty());
        let mut damaged = Vec::from_iter((!is_sound).then_some(LogId::Catalog));
        for &log in self.logs.keys().filter(|&&log| log != LogId::Catalog) {
            let mut markers: BTreeMap<(PartitionId, ProducerId, Offset), _> = BTreeMap::new();
            self.walk(log, |run, batch| {
                if let Some(sequence) = batch.sequence().filter(|_| batch.is_marker()) {
                    let is_abort = run.aborted.iter().any(|it| it.marker == batch.base_offset());
                    let fate = if is_abort { BatchFate::Aborted } else { BatchFate::Committed };
                    markers.insert((run.partition, sequence.producer, batch.base_offset()), fate);
                }
                Ok(())
            })?;
            let is_whole = self.walk(log, |run, batch| {
                let Some(sequence) = batch.sequence().filter(|_| batch.is_transactional()) else {
                    return visit(run.partition, batch, BatchFate::Committed);
                };
                let at = |offset| (run.partition, sequence.producer, offset);
                let next = markers.range(at(batch.base_offset())..at(Offset(u64::MAX))).next();
                visit(run.partition, batch, next.map_or(BatchFate::Open, |(_, &fate)| fate))
            })?;
            damaged.extend((!is_whole).then_some(log));
        }
        Ok(damaged)
    }

    /// Holds one range in memory at a time. Returns whether it reached the log's end.
    fn walk<E>(
        &self,
        log: LogId,
        mut visit: impl FnMut(&FinishedRun, BatchView) -> Result<(), E>,
    ) -> Result<bool, E> {
        let Recovered { checkpoint, last, .. } = &self.logs[&log];
        let (mut from, mut before) = (checkpoint.position.index, checkpoint.state.clone());
        let (through, certainty) = (last.index, Certainty::Committed);
        while from < through {
            let salvage = Salvage { from, before, through, certainty, starts: BTreeMap::new() };
            let read = |from| read_up_to_damage(&self.reader, log, from, through);
            let Ok(range) = salvage.run(read) else { return Ok(false) };
            for run in range.runs(|_| Default::default()) {
                let mut all = run.chunks.iter().flat_map(|chunk| batches(&chunk.bytes));
                all.try_for_each(|batch| visit(&run, batch))?;
            }
            if range.end == RangeEnd::Damage {
                return Ok(false);
            }
            (from, before) = (range.to.index, range.after);
        }
        Ok(self.logs[&log].damage.is_empty())
    }
}
