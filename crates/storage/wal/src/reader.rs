//! Reads a replica's entries back, from any thread, and checks them.

use std::ops::Range;

use weir_types::{LogId, LogIndex};

use crate::format::entry::{self, Input, Landmark, Parsed, Parser};
use crate::format::manifest::Stretch;
use crate::volume::Volume;
use crate::{Entry, ReadError, footprint};

/// A busy strand lies in small fragments among the others'. To read this much of theirs takes less
/// time than to ask a busy disk again, which made a replica read no faster than its log grew.
const WIDEST_GAP: u32 = 384 << 10;

#[derive(Clone)]
pub struct LogReader {
    pub(crate) volume: Volume,
}

/// Where a read begins, and about where it ends.
struct Route {
    stretch: Stretch,
    start: Landmark,
    last: LogIndex,
    end: u64,
}

impl LogReader {
    pub(crate) fn new(volume: Volume) -> Self {
        Self { volume }
    }

    /// Durable entries from `from` on: at least one, and then as many up to `through` as keep their
    /// data within `max_bytes`. It stops short of damage, which the next read reports.
    pub fn read(
        &self,
        log: LogId,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let mut entries = Entries { read: Vec::new(), bytes: 0, max_bytes };
        let mut route = self.route(log, from, through).ok_or(ReadError::Gone)?;
        while let Err(error) = self.follow(&route, from, &mut entries)
            && entries.read.is_empty()
        {
            // The log may have been truncated or overwritten under the read.
            let now = self.route(log, from, through).ok_or(ReadError::Gone)?;
            if (now.stretch.strand, now.start) == (route.stretch.strand, route.start) {
                return Err(error);
            }
            route = now;
        }
        Ok(entries.read)
    }

    /// The size of the segments that hold something live.
    pub fn used_bytes(&self) -> u64 {
        let atlas = self.volume.atlas();
        ((atlas.segment_count() - atlas.empty().len()) * self.volume.segment_size()) as u64
    }

    /// The size of all segments, with those that wait to be used again.
    pub fn disk_bytes(&self) -> u64 {
        (self.volume.atlas().segment_count() * self.volume.segment_size()) as u64
    }

    /// A read keeps to one strand, so that it cannot join entries from before and after an
    /// overwrite.
    fn route(&self, log: LogId, from: LogIndex, through: LogIndex) -> Option<Route> {
        let atlas = self.volume.atlas();
        let stretch = atlas.heads.get(&log)?.stretch_of(from).filter(|_| from <= through)?.clone();
        let (strand, last) = (stretch.strand, through.min(stretch.last));
        let start = atlas.landmark_before(strand, from).unwrap_or(stretch.start());
        let beyond = atlas.landmark_after(strand, last);
        let end = beyond.map_or(stretch.offsets.end, |landmark| landmark.offset);
        Some(Route { stretch, start, last, end })
    }

    fn follow(&self, route: &Route, from: LogIndex, out: &mut Entries) -> Result<(), ReadError> {
        let mut parser = Parser::new(self.volume.secret(), &route.stretch, route.start, from);
        let reach = self.volume.landmark_spacing().saturating_add(out.max_bytes as u64);
        let end = route.end.min(route.start.offset.saturating_add(reach));
        while parser.next().index <= route.last {
            match parser.pop() {
                Some(Parsed::Intact(entry)) if out.admits(entry.data.len()) => {
                    out.bytes += entry.data.len();
                    out.read.push(entry);
                }
                Some(Parsed::Damaged(run)) => {
                    return Err(ReadError::Damaged { first: run.first, last: run.last });
                }
                None if out.admits(parser.lacks().saturating_sub(entry::HEADER)) => {
                    let bytes = self.read_for(&parser, &route.stretch, end);
                    parser.feed(bytes.ok_or(ReadError::Damaged { first: from, last: from })?);
                }
                Some(Parsed::Intact(_)) | None => break,
            }
        }
        Ok(())
    }

    /// The offset of an entry in its stretch. If damage hides it: the offsets among which it lies,
    /// unless not even those could be read.
    pub(crate) fn locate(
        &self,
        stretch: &Stretch,
        index: LogIndex,
    ) -> Result<u64, Option<Range<u64>>> {
        let after = self.volume.atlas().landmark_after(stretch.strand, index);
        let end = after.map_or(stretch.offsets.end, |after| after.offset);
        let (start, previous) = (self.start_for(stretch, index), LogIndex(index.0 - 1));
        let mut parser = Parser::new(self.volume.secret(), stretch, start, previous);
        while parser.next().index < index {
            match parser.pop() {
                Some(Parsed::Damaged(run)) if run.last >= index => return Err(Some(run.offsets)),
                Some(_) => {}
                None => parser.feed(self.read_for(&parser, stretch, end).ok_or(None)?),
            }
        }
        Ok(parser.next().offset)
    }

    pub(crate) fn start_for(&self, stretch: &Stretch, index: LogIndex) -> Landmark {
        self.volume.atlas().landmark_before(stretch.strand, index).unwrap_or(stretch.start())
    }

    /// The next bytes for a parser that is expected to stop at `end`. Damage can take it further.
    fn read_for(&self, parser: &Parser, stretch: &Stretch, end: u64) -> Option<Input> {
        let from = parser.fed();
        let ahead = end.checked_sub(from).filter(|&ahead| ahead > 0);
        let wanted = parser.lacks().max(ahead.unwrap_or(self.volume.landmark_spacing()) as usize);
        let read = self.volume.read_input(stretch.strand, from, wanted, WIDEST_GAP);
        read.inspect_err(|error| tracing::warn!(%error, "a read of the log failed")).ok()
    }
}

/// What a read has found so far.
struct Entries {
    read: Vec<Entry>,
    bytes: usize,
    max_bytes: usize,
}

impl Entries {
    /// Empty entries count too, or a read of them would have no bound.
    fn admits(&self, data_len: usize) -> bool {
        let overhead = self.read.len() * footprint(0) as usize;
        self.read.is_empty() || (self.bytes + data_len).max(overhead) <= self.max_bytes
    }
}
