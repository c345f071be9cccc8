//! Keeps the manifest small while a log is not truncated, as when the bucket is down.
//!
//! Each start and each overwrite begins a live range, and every write lists them all. So two short
//! ones in a row are copied into one.
//!
//! Invariant: a merge changes no entry, and takes effect only once its copy has all been put.

use weir_types::LogId;

use super::{GrowingStream, Log};
use crate::LogError;
use crate::disk::unless_hung;
use crate::format::live_range::LiveRange;
use crate::format::manifest::ReplicaMetadata;

/// A log that is truncated in time never has more.
const FEW_LIVE_RANGES: usize = 4;
/// The next write may have to wait for a merge.
const LARGEST_MERGE: u64 = 1 << 20;

impl Log {
    /// Merges the shortest pair of a replica that has too many. False if there was none, or reads hang.
    pub(super) fn merge_live_ranges(&mut self) -> Result<bool, LogError> {
        let crowded =
            self.writer.replicas().iter().filter(|it| it.1.live_ranges.len() > FEW_LIVE_RANGES);
        let pairs =
            crowded.filter_map(|(&log, metadata)| Some((self.shortest_pair(log, metadata)?, log)));
        // The copy is written before the originals are let go of, as a checkpoint is.
        let fits = |bytes| bytes <= LARGEST_MERGE.min(self.space().room_for_checkpoint);
        let Some(((_, place), log)) = pairs.min().filter(|&((bytes, _), _)| fits(bytes)) else {
            return Ok(false);
        };
        self.merge(log, place)
    }

    /// Its size, and the place of the first of the two.
    fn shortest_pair(&self, log: LogId, metadata: &ReplicaMetadata) -> Option<(u64, usize)> {
        let growing = self.growing.get(&log).map(|growing| growing.stream);
        let may_go =
            |it: &LiveRange| Some(it.stream) != growing && !self.damaged.contains(&it.stream);
        let pairs =
            metadata.live_ranges.windows(2).zip(0..).filter(|(pair, _)| pair.iter().all(may_go));
        pairs.map(|(pair, place)| (pair.iter().map(LiveRange::bytes).sum(), place)).min()
    }

    fn merge(&mut self, log: LogId, place: usize) -> Result<bool, LogError> {
        // Only what is durable can be read.
        self.writer.flush()?;
        let metadata = &self.writer.replicas()[&log];
        let (pair, mut entries) = (metadata.live_ranges[place..place + 2].to_vec(), Vec::new());
        for live_range in &pair {
            let from = live_range.first.max(metadata.base.index.next());
            let (reader, last) = (self.reader(), live_range.last);
            let read = move || reader.read(log, from, last, usize::MAX).unwrap_or_default();
            let Some(read) = unless_hung(&*self.writer.disk, read) else { return Ok(false) };
            if read.last().is_none_or(|entry| entry.position.index < live_range.last) {
                self.damaged.insert(live_range.stream);
                return Ok(true);
            }
            entries.extend(read);
        }

        let mut copy = GrowingStream::new(self.writer.new_stream());
        entries.iter().try_for_each(|entry| self.put_entry(&mut copy, entry))?;
        let (first, last) = (entries[0].position.index, pair[1].last);
        let merged = LiveRange { stream: copy.stream, offsets: 0..copy.end, first, last };
        self.writer.prepare()?;
        self.writer.metadata(log).live_ranges.splice(place..place + 2, [merged]);
        pair.iter().for_each(|live_range| self.writer.discard(live_range));
        self.writer.flush().map(|()| true)
    }
}
