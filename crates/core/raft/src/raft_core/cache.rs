//! The newest entries of a log, in memory. Invariant: they are consecutive and end where it ends.

use std::collections::VecDeque;

use bytes::Bytes;
use weir_log::Entry;
use weir_types::LogIndex;

/// An entry that came from a peer keeps its socket's whole buffer alive, with other logs' entries in
/// it. A quiet log holds its small entries for long, and would hold many times what it counts.
const COPIED_BELOW: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct EntryCache {
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl EntryCache {
    pub fn get(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(self.place_of(index)?)
    }

    /// At least the entry at `from`, or `None` if that is only on disk.
    pub fn piece(&self, from: LogIndex, through: LogIndex, max_bytes: u64) -> Option<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            bytes += entry.footprint();
            let index = entry.position.index;
            index == from || (index <= through && bytes <= max_bytes)
        };
        Some(self.entries.range(self.place_of(from)?..).take_while(fits).cloned().collect())
    }

    pub fn push(&mut self, mut entry: Entry) {
        if entry.data.len() < COPIED_BELOW {
            entry.data = Bytes::copy_from_slice(&entry.data);
        }
        self.bytes += entry.footprint();
        self.entries.push_back(entry);
    }

    pub fn cut_after(&mut self, index: LogIndex) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.position.index > index) {
            self.bytes -= entry.footprint();
        }
    }

    /// Drops the oldest entries down to `bytes`, but none after `through`.
    pub fn shrink(&mut self, bytes: u64, through: LogIndex) {
        while self.bytes > bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.position.index <= through)
        {
            self.bytes -= entry.footprint();
        }
    }

    fn place_of(&self, index: LogIndex) -> Option<usize> {
        let place = index.0.checked_sub(self.entries.front()?.position.index.0)?;
        usize::try_from(place).ok().filter(|&place| place < self.entries.len())
    }
}
