//! Puts good copies of damaged entries back, in the place that they had in their strand.
//!
//! Invariant: a repair writes only over the entries that it is given, and changes no head. So the
//! rest of the log stays, and a crash in the middle leaves no more damage than there was.

use weir_types::{LogId, LogIndex};

use super::Log;
use crate::format::entry::{self, Landmark};
use crate::format::manifest::Stretch;
use crate::{Entry, LogError};

impl Log {
    pub(super) fn repair(&mut self, log: LogId, mut entries: &[Entry]) -> Result<(), LogError> {
        // Where an entry belongs has to be read from the disk.
        self.writer.flush()?;
        self.damaged.clear();
        let Some(head) = self.started_head(log).cloned() else { return Ok(()) };
        while let Some((first, rest)) = entries.split_first() {
            let index = first.position.index;
            let stretch = head.stretch_of(index).filter(|_| head.holds(first.position));
            let Some(stretch) = stretch else {
                entries = rest;
                continue;
            };
            let here = entries.iter().take_while(|entry| {
                entry.position.index <= stretch.last && head.holds(entry.position)
            });
            let (here, later) = entries.split_at(here.count());
            // If other damage hides the place, the replica will come upon both again.
            if let Some(offset) = self.place_of(stretch, index, head.base.index) {
                self.put_back(stretch, offset, here)?;
            }
            entries = later;
        }
        Ok(())
    }

    /// An entry goes where the one before it ends. If damage hides that, and the checkpoint covers
    /// the entries in the way, then no peer may have them any more. It takes their place.
    fn place_of(&self, stretch: &Stretch, index: LogIndex, base: LogIndex) -> Option<u64> {
        match self.reader().locate(stretch, index) {
            Ok(offset) => Some(offset),
            Err(hidden) => hidden.filter(|_| index == base.next()).map(|among| among.start),
        }
    }

    fn put_back(
        &mut self,
        stretch: &Stretch,
        mut offset: u64,
        entries: &[Entry],
    ) -> Result<(), LogError> {
        let (strand, volume) = (stretch.strand, self.writer.volume.clone());
        for entry in entries {
            let index = entry.position.index;
            let before = volume.atlas().landmark_before(strand, index).unwrap_or(stretch.start());
            // Readers will look for it there, even if those before it have moved down.
            if before.index == index {
                offset = before.offset;
            }
            let data_at = offset + entry::HEADER as u64;
            assert!(
                data_at + entry.data.len() as u64 <= stretch.offsets.end,
                "the copy of entry {index} is longer than the original"
            );
            if offset - before.offset >= volume.landmark_spacing() {
                volume.atlas().add_landmark(strand, Landmark { index, offset });
            }
            self.writer.put(strand, offset, &entry::header(volume.secret(), strand, entry))?;
            offset = self.put_data(strand, data_at, &entry.data)?;
        }
        Ok(())
    }
}
