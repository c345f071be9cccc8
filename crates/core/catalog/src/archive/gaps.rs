//! What a restore does to a catalog whose bucket lacks some of the archive, or of what that names.

use std::sync::Arc;

use weir_index::ObjectRef;
use weir_types::{BootId, format};

use super::segment::MAX_COMMANDS;
use super::{ArchiveSegment, Body};
use crate::command::PRODUCER_ID_BLOCK;
use crate::{ArchiveSegmentNumber, Catalog, Command};

impl Catalog {
    /// Passes over the segments up to `end`, of which `later` can be read, so that a claim can follow.
    /// Returns false if one has made holes or begun an incarnation, which would be used again.
    pub fn give_up(&mut self, later: &[&ArchiveSegment], end: ArchiveSegmentNumber) -> bool {
        let unread = end.0.saturating_sub(self.archive.next_segment.0) - later.len() as u64;
        let mut commands = unread as u32 * MAX_COMMANDS as u32;
        for segment in later {
            match &segment.body {
                Body::Revival { .. } => return false,
                Body::Founding | Body::Claim { .. } => {}
                Body::Commands(all) | Body::CarriedOver { commands: all, .. } => {
                    let makes_holes =
                        |it: Command| matches!(it.bare(), Command::Resume | Command::Revive { .. });
                    if all.iter().any(|it| format::decode(&it.command).map_or(true, makes_holes)) {
                        return false;
                    }
                    commands += all.len() as u32;
                }
            }
        }
        // A snapshot's own backlog is in the segments that follow it.
        if !self.is_archived() {
            return false;
        }
        let topics = Arc::make_mut(&mut self.topics);
        topics.next_id = topics.next_id + commands;
        self.next_producer = self.next_producer + u64::from(commands) * PRODUCER_ID_BLOCK;
        // Restores that were never resumed have taken no record.
        while later.last().is_some_and(|last| last.generation > self.generation) {
            self.begin_generation(self.founding.brokers, BootId(0));
        }
        let through = later.last().map(|last| last.through()).unwrap_or_default();
        (self.archive.next_segment, self.archive.through) =
            (end, through.max(self.archive.through));
        true
    }

    /// Applies whatever of the segment can be applied. The result is only a guess, fit to tell which
    /// records were released.
    pub fn replay_past_gaps(&mut self, segment: &ArchiveSegment) {
        if segment.number == self.archive.next_segment && self.replay(segment.clone()).is_ok() {
            return;
        }
        let (Body::Commands(commands) | Body::CarriedOver { commands, .. }) = &segment.body else {
            return;
        };
        for applied in commands {
            if let Ok(command) = format::decode::<Command>(&applied.command) {
                let _ = self.execute(command.bare().clone(), applied.version);
            }
        }
    }

    /// For a restored catalog, before it has placed its shards.
    pub fn replace_checkpoint(&mut self, stand_in: ObjectRef) {
        assert!(self.shards.is_empty(), "a seed would go on naming the lost checkpoint");
        Arc::make_mut(&mut self.history).replace_checkpoint(stand_in);
    }
}
