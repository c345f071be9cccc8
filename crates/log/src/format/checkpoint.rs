//! A checkpoint on disk is a strand of one entry, which has its position and its state. It is
//! written a little at a time, and counts for nothing until a head names it.

use std::collections::VecDeque;

use bytes::Bytes;
use weir_records::encoding::encode;
use weir_records::{LogId, Position};

use crate::format::entry;
use crate::format::frame::StrandId;
use crate::format::manifest::Stretch;
use crate::{Checkpoint, Entry, EntryKind};

/// A checkpoint that has not all been written yet.
pub struct PendingCheckpoint {
    pub log: LogId,
    pub position: Position,
    /// Encoded, for the head.
    pub membership: Bytes,
    pub stretch: Stretch,
    parts: VecDeque<Bytes>,
    offset: u64,
}

impl PendingCheckpoint {
    pub fn new(log: LogId, secret: u64, strand: StrandId, checkpoint: &Checkpoint) -> Self {
        let (position, membership) = (checkpoint.position, encode(&checkpoint.membership));
        let entry = Entry { position, kind: EntryKind::Command, data: checkpoint.state.clone() };
        let offsets = 0..(entry::HEADER + entry.data.len()) as u64;
        let parts = [Bytes::copy_from_slice(&entry::header(secret, strand, &entry)), entry.data];
        let stretch = Stretch { strand, offsets, first: position.index, last: position.index };
        Self { log, position, membership, stretch, parts: parts.into(), offset: 0 }
    }

    pub fn bytes_left(&self) -> usize {
        (self.stretch.offsets.end - self.offset) as usize
    }

    /// The next bytes, and their offset.
    pub fn take(&mut self, most: usize) -> (u64, Bytes) {
        let mut part = self.parts.pop_front().unwrap_or_default();
        if part.len() > most {
            self.parts.push_front(part.split_off(most));
        }
        let offset = self.offset;
        self.offset += part.len() as u64;
        (offset, part)
    }
}
