//! Checks one live range entry by entry at start, and gathers what its replica needs to know of it.

use std::io;

use bytes::Bytes;
use weir_log::{Damage, Entry, footprint};
use weir_types::LogIndex;

use crate::disk::LARGEST_READ;
use crate::format::entry::{self, Parsed, Parser, ParserInput};
use crate::format::frame::Frame;
use crate::format::live_range::{LiveRange, SparseIndexEntry};
use crate::volume::{Reader, Volume};

pub struct Survey {
    live_range: LiveRange,
    /// The first entry that matters.
    from: LogIndex,
    parser: Parser,
    takes_offers: bool,
    /// The offset of the last entry that went into the sparse index.
    last_indexed: u64,
    sparse_index: Vec<SparseIndexEntry>,
    pub damage: Damage,
    pub footprints: Vec<(LogIndex, u64)>,
    /// The entries from this offset on are kept.
    keeps_from: u64,
    pub kept: Vec<Entry>,
}

impl Survey {
    /// It keeps the entries that lie in the last `to_keep` bytes.
    pub fn of_entries(
        volume: &Volume,
        live_range: &LiveRange,
        from: LogIndex,
        to_keep: u64,
    ) -> Self {
        Self {
            live_range: live_range.clone(),
            from,
            parser: Parser::new(volume.secret(), live_range, live_range.start(), from),
            takes_offers: true,
            last_indexed: live_range.offsets.start,
            sparse_index: Vec::new(),
            damage: Damage::default(),
            footprints: Vec::new(),
            keeps_from: live_range.offsets.end.saturating_sub(to_keep),
            kept: Vec::new(),
        }
    }

    pub fn of_checkpoint(volume: &Volume, live_range: &LiveRange) -> Self {
        Self::of_entries(volume, live_range, live_range.first, u64::MAX)
    }

    /// Frames mostly come in the order of their stream, and then nothing has to be read twice.
    pub fn offer(&mut self, volume: &Volume, frame: &Frame, payload: &[u8]) {
        if self.may_have_moved_entries(frame) {
            let afresh = Self::of_entries(volume, &self.live_range, self.from, 0);
            *self = Self { takes_offers: false, keeps_from: self.keeps_from, ..afresh };
        }
        if !self.takes_offers || !frame.offsets().contains(&self.parser.fed()) {
            return;
        }
        let unseen = &payload[(self.parser.fed() - frame.offset) as usize..];
        self.parser.feed(ParserInput::Bytes(Bytes::copy_from_slice(unseen)));
        while self.takes_offers
            && let Some(parsed) = self.parser.pop()
        {
            match parsed {
                Parsed::Intact(entry) => self.note(volume, entry),
                // A later write may have repaired it.
                Parsed::Damaged(run) => {
                    let start = SparseIndexEntry { index: run.first, offset: run.offsets.start };
                    self.parser = Parser::new(volume.secret(), &self.live_range, start, self.from);
                    self.takes_offers = false;
                }
            }
        }
    }

    /// A repair can take the place of entries that the checkpoint covers, which moves the rest down.
    /// What was parsed of the earlier frames then says nothing of where the entries are.
    fn may_have_moved_entries(&self, frame: &Frame) -> bool {
        let (start, fed) = (self.live_range.offsets.start, self.parser.fed());
        self.from > self.live_range.first && frame.offset.max(start) < frame.offsets().end.min(fed)
    }

    /// Reads what was not offered. The segment map must be complete.
    pub fn finish(&mut self, volume: &Volume) -> io::Result<()> {
        // The part of an entry that was offered may have been repaired since.
        self.parser = Parser::new(volume.secret(), &self.live_range, self.parser.next(), self.from);
        while self.parser.next().index <= self.live_range.last {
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
                        self.live_range.stream,
                        from,
                        LARGEST_READ,
                        Reader::Writer,
                    )?);
                }
            }
        }
        for index_entry in self.sparse_index.drain(..) {
            volume.segment_map().add_index_entry(self.live_range.stream, index_entry);
        }
        Ok(())
    }

    fn note(&mut self, volume: &Volume, entry: Entry) {
        let index = entry.position.index;
        let offset = self.parser.next().offset - (entry::HEADER + entry.data.len()) as u64;
        let is_indexed = offset - self.last_indexed >= volume.index_interval();
        if is_indexed {
            self.sparse_index.push(SparseIndexEntry { index, offset });
            self.last_indexed = offset;
        }
        let bytes = entry.footprint();
        match self.footprints.last_mut() {
            Some((last, sum)) if !is_indexed => {
                *last = index;
                *sum += bytes;
            }
            _ => self.footprints.push((index, bytes)),
        }
        if offset >= self.keeps_from {
            self.kept.push(entry);
        }
    }
}
