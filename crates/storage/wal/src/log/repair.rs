//! Puts good copies of damaged entries back, in the place that they had in their stream.
//!
//! Invariant: a repair writes only over the entries that it is given, and changes no metadata. So
//! the rest of the log stays, and a crash in the middle leaves no more damage than there was.

use weir_log::Entry;
use weir_types::{LogId, LogIndex};

use super::Log;
use crate::LogError;
use crate::format::entry;
use crate::format::live_range::{LiveRange, SparseIndexEntry};

impl Log {
    pub(super) fn repair(&mut self, log: LogId, mut entries: &[Entry]) -> Result<(), LogError> {
        self.writer.mend_active()?;
        // Where an entry belongs has to be read from the disk.
        self.writer.flush()?;
        self.damaged.clear();
        self.writer.volume.segment_map().retry_now();
        let Some(metadata) = self.started_metadata(log).cloned() else { return Ok(()) };
        while let Some((first, rest)) = entries.split_first() {
            let index = first.position.index;
            let live_range =
                metadata.live_range_of(index).filter(|_| metadata.holds(first.position));
            let Some(live_range) = live_range else {
                entries = rest;
                continue;
            };
            let here = entries.iter().take_while(|entry| {
                entry.position.index <= live_range.last && metadata.holds(entry.position)
            });
            let (here, later) = entries.split_at(here.count());
            // If other damage hides the place, the replica will come upon both again.
            if let Some(offset) = self.place_of(live_range, index, metadata.base.index) {
                self.put_back(live_range, offset, here)?;
            }
            entries = later;
        }
        Ok(())
    }

    /// An entry goes where the one before it ends. If damage hides that, and the checkpoint covers
    /// the entries in the way, then no peer may have them any more. It takes their place.
    fn place_of(&self, live_range: &LiveRange, index: LogIndex, base: LogIndex) -> Option<u64> {
        match self.reader().locate(live_range, index) {
            Ok(offset) => Some(offset),
            Err(hidden) => hidden.filter(|_| index == base.next()).map(|among| among.start),
        }
    }

    fn put_back(
        &mut self,
        live_range: &LiveRange,
        mut offset: u64,
        entries: &[Entry],
    ) -> Result<(), LogError> {
        let (stream, volume) = (live_range.stream, self.writer.volume.clone());
        for entry in entries {
            let index = entry.position.index;
            let before = volume
                .segment_map()
                .index_entry_before(stream, index)
                .unwrap_or(live_range.start());
            // Readers will look for it there, even if those before it have moved down.
            if before.index == index {
                offset = before.offset;
            }
            let data_at = offset + entry::HEADER as u64;
            assert!(
                data_at + entry.data.len() as u64 <= live_range.offsets.end,
                "the copy of entry {index} is longer than the original"
            );
            if offset - before.offset >= volume.index_interval() {
                volume.segment_map().add_index_entry(stream, SparseIndexEntry { index, offset });
            }
            self.writer.put(stream, offset, &entry::header(volume.secret(), stream, entry))?;
            offset = self.put_data(stream, data_at, &entry.data)?;
        }
        Ok(())
    }
}
