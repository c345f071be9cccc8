//! Keeps the manifest small while a log is not truncated, as when the bucket is down.
//!
//! Each start and each overwrite begins a stretch, and every write lists them all. So two short ones
//! in a row are copied into one.
//!
//! Invariant: a merge changes no entry, and takes effect only once its copy has all been put.

use weir_types::LogId;

use super::{GrowingStrand, Log};
use crate::LogError;
use crate::format::manifest::{Head, Stretch};

/// A log that is truncated in time never has more.
const FEW_STRETCHES: usize = 4;
/// The next write may have to wait for a merge.
const LARGEST_MERGE: u64 = 1 << 20;

impl Log {
    /// Merges the shortest pair of a replica that has too many. False if there was none to merge.
    pub(super) fn merge_stretches(&mut self) -> Result<bool, LogError> {
        let crowded = self.writer.heads().iter().filter(|it| it.1.stretches.len() > FEW_STRETCHES);
        let pairs = crowded.filter_map(|(&log, head)| Some((self.shortest_pair(log, head)?, log)));
        // The copy is written before the originals are let go of, as a checkpoint is.
        let fits = |bytes| bytes <= LARGEST_MERGE.min(self.space().room_for_checkpoint);
        let Some(((_, place), log)) = pairs.min().filter(|&((bytes, _), _)| fits(bytes)) else {
            return Ok(false);
        };
        self.merge(log, place).map(|()| true)
    }

    /// Its size, and the place of the first of the two.
    fn shortest_pair(&self, log: LogId, head: &Head) -> Option<(u64, usize)> {
        let growing = self.growing.get(&log).map(|growing| growing.strand);
        let may_go =
            |it: &Stretch| Some(it.strand) != growing && !self.damaged.contains(&it.strand);
        let pairs = head.stretches.windows(2).zip(0..).filter(|(pair, _)| pair.iter().all(may_go));
        pairs.map(|(pair, place)| (pair.iter().map(Stretch::bytes).sum(), place)).min()
    }

    fn merge(&mut self, log: LogId, place: usize) -> Result<(), LogError> {
        // Only what is durable can be read.
        self.writer.flush()?;
        let head = &self.writer.heads()[&log];
        let (pair, mut entries) = (head.stretches[place..place + 2].to_vec(), Vec::new());
        for stretch in &pair {
            let from = stretch.first.max(head.base.index.next());
            let read = self.reader().read(log, from, stretch.last, usize::MAX).unwrap_or_default();
            if read.last().is_none_or(|entry| entry.position.index < stretch.last) {
                self.damaged.insert(stretch.strand);
                return Ok(());
            }
            entries.extend(read);
        }

        let mut copy = GrowingStrand::new(self.writer.new_strand());
        entries.iter().try_for_each(|entry| self.put_entry(&mut copy, entry))?;
        let (first, last) = (entries[0].position.index, pair[1].last);
        let merged = Stretch { strand: copy.strand, offsets: 0..copy.end, first, last };
        self.writer.prepare()?;
        self.writer.head(log).stretches.splice(place..place + 2, [merged]);
        pair.iter().for_each(|stretch| self.writer.discard(stretch));
        self.writer.flush()
    }
}
