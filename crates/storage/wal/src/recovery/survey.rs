//! Checks one stretch entry by entry at start, and gathers what its replica needs to know of it.

use std::io;

use bytes::Bytes;
use weir_types::LogIndex;

use crate::disk::LARGEST_READ;
use crate::format::entry::{self, Input, Landmark, Parsed, Parser};
use crate::format::frame::Frame;
use crate::format::manifest::Stretch;
use crate::volume::Volume;
use crate::{Damage, Entry, footprint};

pub struct Survey {
    stretch: Stretch,
    /// The first entry that matters.
    from: LogIndex,
    parser: Parser,
    takes_offers: bool,
    /// The offset of the last landmark.
    last_landmark: u64,
    pub damage: Damage,
    pub footprints: Vec<(LogIndex, u64)>,
    /// Only a checkpoint's entry is kept.
    keeps_data: bool,
    pub data: Option<Bytes>,
}

impl Survey {
    pub fn of_entries(volume: &Volume, stretch: &Stretch, from: LogIndex) -> Self {
        Self {
            stretch: stretch.clone(),
            from,
            parser: Parser::new(volume.secret(), stretch, stretch.start(), from),
            takes_offers: true,
            last_landmark: stretch.offsets.start,
            damage: Damage::default(),
            footprints: Vec::new(),
            keeps_data: false,
            data: None,
        }
    }

    pub fn of_checkpoint(volume: &Volume, stretch: &Stretch) -> Self {
        Self { keeps_data: true, ..Self::of_entries(volume, stretch, stretch.first) }
    }

    /// Frames mostly come in the order of their strand, and then nothing has to be read twice.
    pub fn offer(&mut self, volume: &Volume, frame: &Frame, payload: &[u8]) {
        if !self.takes_offers || !frame.offsets().contains(&self.parser.fed()) {
            return;
        }
        let unseen = &payload[(self.parser.fed() - frame.offset) as usize..];
        self.parser.feed(Input::Bytes(Bytes::copy_from_slice(unseen)));
        while self.takes_offers
            && let Some(parsed) = self.parser.pop()
        {
            match parsed {
                Parsed::Intact(entry) => self.note(volume, entry),
                // A later write may have repaired it.
                Parsed::Damaged(run) => {
                    let start = Landmark { index: run.first, offset: run.offsets.start };
                    self.parser = Parser::new(volume.secret(), &self.stretch, start, self.from);
                    self.takes_offers = false;
                }
            }
        }
    }

    /// Reads what was not offered. The atlas must be complete.
    pub fn finish(&mut self, volume: &Volume) -> io::Result<()> {
        // The part of an entry that was offered may have been repaired since.
        self.parser = Parser::new(volume.secret(), &self.stretch, self.parser.next(), self.from);
        while self.parser.next().index <= self.stretch.last {
            match self.parser.pop() {
                Some(Parsed::Intact(entry)) => self.note(volume, entry),
                Some(Parsed::Damaged(run)) => {
                    let (first, bytes) =
                        (run.first.max(self.from), run.offsets.end - run.offsets.start);
                    self.damage.add(first, run.last);
                    // Their headers are counted twice: a footprint may be too high, but not too low.
                    self.footprints
                        .push((run.last, bytes + (run.last.0 - first.0 + 1) * footprint(0)));
                }
                None => {
                    let from = self.parser.fed();
                    self.parser.feed(volume.read_input(
                        self.stretch.strand,
                        from,
                        LARGEST_READ,
                        0,
                    )?);
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, volume: &Volume, entry: Entry) {
        let index = entry.position.index;
        let offset = self.parser.next().offset - (entry::HEADER + entry.data.len()) as u64;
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
        if self.keeps_data {
            self.data = Some(entry.data);
        }
    }
}
