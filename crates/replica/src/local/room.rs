//! Whether the disk has room for something (I11). What does not fit is noted, so that the node can
//! have the log grow.

use weir_log::{Checkpoint, Entry};

use super::{Fit, Local};
use crate::Quota;

impl Local {
    pub fn set_quota(&mut self, quota: Quota) {
        self.config.quota = quota.configured;
        self.library.store_mut().space.quota = quota;
    }

    pub fn has_room_to_propose(&mut self, footprint: u64) -> bool {
        let space = &self.store().space;
        self.note_fit(footprint + space.reserve(), space.room())
    }

    pub fn has_room_for(&mut self, checkpoint: &Checkpoint) -> bool {
        self.note_fit(checkpoint.state.len() as u64, self.store().space.quota.largest_checkpoint)
    }

    /// See [`Store::fit`](super::Store::fit).
    pub fn fit(&mut self, entries: &[Entry], spare: u64) -> Fit {
        let fit = self.store().fit(entries, spare);
        self.is_full = fit.fitting < entries.len();
        if self.is_full {
            self.note_lack(entries[fit.held..].iter().map(Entry::footprint).sum());
        }
        fit
    }

    fn note_fit(&mut self, bytes: u64, room: u64) -> bool {
        if bytes > room {
            self.note_lack(bytes);
        }
        bytes <= room
    }

    fn note_lack(&mut self, bytes: u64) {
        self.lacks = self.lacks.max(bytes + self.writes.backlog());
    }
}
