//! Checks one stretch entry by entry at start, and gathers what its replica needs to know of it.

use std::io;

use bytes::Bytes;
use weir_records::{LogIndex, Position};

use crate::disk::LARGEST_READ;
use crate::format::entry::{self, Landmark, Parser};
use crate::format::frame::Frame;
use crate::format::manifest::Stretch;
use crate::volume::Volume;
use crate::{Entry, EntryKind};

pub struct Survey {
    stretch: Stretch,
    parser: Parser,
    /// It is a checkpoint's, whose entries are all wanted.
    keeps_all: bool,
    damaged: bool,
    /// The offset of the last landmark.
    last_landmark: u64,
    /// The last intact entry, and the offset at which it ends.
    pub last: Option<(Position, u64)>,
    pub term_starts: Vec<Position>,
    pub footprints: Vec<(LogIndex, u64)>,
    /// All of a checkpoint's; of a log's, only those about membership.
    pub entries: Vec<Entry>,
}

impl Survey {
    /// Of the entries that come after `base`.
    pub fn of_log(stretch: &Stretch, base: LogIndex) -> Self {
        Self {
            stretch: stretch.clone(),
            parser: Parser::new(stretch.strand, stretch.start(), base.next()),
            keeps_all: false,
            damaged: false,
            last_landmark: stretch.offsets.start,
            last: None,
            term_starts: Vec::new(),
            footprints: Vec::new(),
            entries: Vec::new(),
        }
    }

    pub fn of_checkpoint(stretch: &Stretch) -> Self {
        Self { keeps_all: true, ..Self::of_log(stretch, LogIndex(0)) }
    }

    pub fn is_intact(&self) -> bool {
        self.parser.next().index > self.stretch.last
    }

    /// Frames mostly come in the order of their strand, and then nothing has to be read twice.
    pub fn offer(&mut self, volume: &Volume, frame: &Frame, payload: &[u8]) {
        if !self.is_over() && frame.offsets().contains(&self.parser.fed()) {
            let unseen = &payload[(self.parser.fed() - frame.offset) as usize..];
            self.feed(volume, Bytes::copy_from_slice(unseen));
        }
    }

    /// Reads what was not offered, as far as it is intact.
    pub fn finish(&mut self, volume: &Volume) -> io::Result<()> {
        while !self.is_over() {
            match volume.read(self.stretch.strand, self.parser.fed(), LARGEST_READ)? {
                Some(bytes) => self.feed(volume, bytes),
                None => self.damaged = true,
            }
        }
        Ok(())
    }

    fn is_over(&self) -> bool {
        self.damaged || self.is_intact()
    }

    fn feed(&mut self, volume: &Volume, bytes: Bytes) {
        self.parser.feed(bytes);
        while !self.is_over() {
            match self.parser.pop() {
                Ok(Some(entry)) => self.note(volume, entry),
                Ok(None) => break,
                Err(_) => self.damaged = true,
            }
        }
    }

    fn note(&mut self, volume: &Volume, entry: Entry) {
        let Position { term, index } = entry.position;
        let end = self.parser.next().offset;
        let offset = end - (entry::HEADER + entry.data.len()) as u64;
        let is_landmark = offset - self.last_landmark >= volume.landmark_spacing();
        if is_landmark {
            volume.atlas().add_landmark(self.stretch.strand, Landmark { index, offset });
            self.last_landmark = offset;
        }
        let bytes = entry.footprint();
        match self.footprints.last_mut() {
            Some((last, sum)) if !is_landmark => {
                *last = index;
                *sum += bytes;
            }
            _ => self.footprints.push((index, bytes)),
        }
        if self.last.is_none_or(|(last, _)| last.term != term) {
            self.term_starts.push(entry.position);
        }
        self.last = Some((entry.position, end));
        if self.keeps_all {
            self.entries.push(entry);
        } else if entry.kind == EntryKind::Membership {
            // A copy, so as not to hold on to all that was read with it.
            self.entries.push(Entry { data: Bytes::copy_from_slice(&entry.data), ..entry });
        }
    }
}
