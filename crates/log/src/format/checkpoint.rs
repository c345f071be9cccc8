//! A checkpoint on disk is a strand of two entries: its position and membership, then its state.
//! It is written a little at a time, and counts for nothing until a head names it.

use std::collections::VecDeque;

use bytes::Bytes;
use weir_records::encoding::{decode, encode};
use weir_records::{LogId, LogIndex, Position, Term};

use crate::format::entry;
use crate::format::frame::StrandId;
use crate::format::manifest::Stretch;
use crate::{Checkpoint, Entry, EntryKind};

/// A checkpoint that has not all been written yet.
pub struct PendingCheckpoint {
    pub log: LogId,
    pub position: Position,
    pub stretch: Stretch,
    parts: VecDeque<Bytes>,
    offset: u64,
}

impl PendingCheckpoint {
    pub fn new(log: LogId, strand: StrandId, checkpoint: &Checkpoint) -> Self {
        let Checkpoint { position, membership, state } = checkpoint;
        let mut parts = VecDeque::new();
        for (index, data) in [(1, encode(&(position, membership))), (2, state.clone())] {
            let position = Position { term: Term(0), index: LogIndex(index) };
            let entry = Entry { position, kind: EntryKind::Command, data };
            parts.extend([Bytes::copy_from_slice(&entry::header(strand, &entry)), entry.data]);
        }
        let offsets = 0..parts.iter().map(|part| part.len() as u64).sum();
        let stretch = Stretch { strand, offsets, first: LogIndex(1), last: LogIndex(2) };
        Self { log, position: *position, stretch, parts, offset: 0 }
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

pub fn from_entries(entries: &[Entry]) -> Option<Checkpoint> {
    let [description, state] = entries else { return None };
    let (position, membership) = decode(&description.data).ok()?;
    Some(Checkpoint { position, membership, state: state.data.clone() })
}
