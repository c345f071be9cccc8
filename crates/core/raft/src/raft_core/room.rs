//! Whether the disk has room for something (I11). What does not fit is noted, so that the node can
//! have the log grow.

use bytes::Bytes;
use weir_log::{Change, Checkpoint, Entry};
use weir_types::Position;

use super::{Fit, LogStore, RaftCore};
use crate::Quota;
use crate::config::FOLLOWER_BACKLOG_BYTES;

impl RaftCore {
    pub fn set_quota(&mut self, quota: Quota) {
        (self.config.quota, self.config.memory) = (quota.configured, quota.memory);
        self.raft_rs.store_mut().space.quota = quota;
    }

    pub fn has_room_to_propose(&mut self, footprint: u64) -> bool {
        let space = &self.store().space;
        self.note_fit(footprint + space.reserve(), space.room())
    }

    /// Whether more entries from a peer would only pile up in memory (I5).
    pub fn is_swamped(&self) -> bool {
        let share = if self.is_disk_stalled() { self.config.memory.entries } else { u64::MAX };
        self.writes.backlog() >= share.min(FOLLOWER_BACKLOG_BYTES)
    }

    fn is_disk_stalled(&self) -> bool {
        self.writes.delay(self.now) >= self.config.timing.stall
    }

    /// Checkpoints must not pile up behind a stalled disk (I5).
    fn would_checkpoint_queue(&self) -> bool {
        self.is_disk_stalled() && !self.writes.is_checkpoint_durable()
    }

    pub fn has_room_for(&mut self, checkpoint: &Checkpoint) -> bool {
        let size = checkpoint.state.len() as u64;
        self.parts == Some((checkpoint.position, size))
            || (!self.would_checkpoint_queue() && self.has_room_for_state(size))
    }

    /// A checkpoint that has grown must leave room for the next one, which may be the one that empties
    /// the log, and for the catalog to record the seals on the way there. Otherwise it waits for a
    /// truncation that frees more.
    pub fn has_room_to_truncate(&mut self, checkpoint: &Checkpoint) -> bool {
        let LogStore { checkpoint: last, space, .. } = self.store();
        let (size, last_size) = (checkpoint.state.len() as u64, last.state.len() as u64);
        let freed = last_size + space.through(checkpoint.position.index);
        let next_size = size.max(self.coming_checkpoint);
        let needed_after =
            if size > last_size { next_size + space.quota.left_to_others } else { 0 };
        !self.would_checkpoint_queue()
            && self.has_room_for_state(size + needed_after.saturating_sub(freed))
    }

    pub fn has_room_for_state(&mut self, bytes: u64) -> bool {
        self.note_fit(bytes, self.store().space.quota.largest_checkpoint)
    }

    pub fn write_part(&mut self, position: Position, offset: u64, bytes: Bytes) {
        self.parts = Some((position, offset + bytes.len() as u64));
        self.write(Change::CheckpointPart { position, offset, bytes });
    }

    /// Frees the room of parts that no checkpoint has taken over.
    pub fn drop_parts(&mut self) {
        if let Some((position, _)) = self.parts.take() {
            self.write(Change::CheckpointPart { position, offset: 0, bytes: Bytes::new() });
        }
    }

    /// See [`LogStore::fit`].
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
