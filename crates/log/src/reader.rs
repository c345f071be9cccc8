//! Reads a replica's entries back, from any thread, and checks them.

use bytes::Bytes;
use weir_records::{LogId, LogIndex};

use crate::format::entry::{self, Landmark, Parser};
use crate::format::frame::StrandId;
use crate::format::manifest::Stretch;
use crate::volume::Volume;
use crate::{Entry, ReadError, footprint};

/// A busy strand lies in small fragments among the others'. To read this much of theirs takes less
/// time than to ask a busy disk again, which made a replica read no faster than its log grew.
const WIDEST_GAP: u32 = 384 << 10;

#[derive(Clone)]
pub struct LogReader {
    volume: Volume,
}

/// Where a read begins, and about where it ends.
struct Route {
    strand: StrandId,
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
            if (now.strand, now.start) == (route.strand, route.start) {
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
        let head =
            atlas.heads.get(&log).filter(|head| head.base.index < from && from <= through)?;
        let stretch = head.stretches.iter().find(|stretch| stretch.last >= from)?;
        let (strand, last) = (stretch.strand, through.min(stretch.last));
        let start = atlas.landmark_before(strand, from).unwrap_or(stretch.start());
        let beyond = atlas.landmark_after(strand, last);
        let end = beyond.map_or(stretch.offsets.end, |landmark| landmark.offset);
        Some(Route { strand, start, last, end })
    }

    fn follow(&self, route: &Route, from: LogIndex, out: &mut Entries) -> Result<(), ReadError> {
        let mut parser = Parser::new(route.strand, route.start, from);
        let reach = self.volume.landmark_spacing().saturating_add(out.max_bytes as u64);
        let end = route.end.min(route.start.offset.saturating_add(reach));
        while parser.next().index <= route.last {
            if let Some(entry) = parser.pop()? {
                if !out.admits(entry.data.len()) {
                    break;
                }
                out.bytes += entry.data.len();
                out.read.push(entry);
            } else if out.admits(parser.lacks().saturating_sub(entry::HEADER)) {
                let wanted = parser.lacks().max(end.saturating_sub(parser.fed()) as usize);
                parser.feed(self.read_bytes(route.strand, parser.fed(), wanted)?);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// The offset of an entry in its stretch. If damage hides it: an offset not far beyond.
    pub(crate) fn offset_of(&self, stretch: &Stretch, index: LogIndex) -> u64 {
        let atlas = self.volume.atlas();
        let before = atlas.landmark_before(stretch.strand, index);
        let after = atlas.landmark_after(stretch.strand, index);
        drop(atlas);
        let bound = after.map_or(u64::MAX, |after| after.offset).min(stretch.offsets.end);
        let previous = LogIndex(index.0 - 1);
        let mut parser = Parser::new(stretch.strand, before.unwrap_or(stretch.start()), previous);
        while parser.next().index < index {
            let wanted = bound.saturating_sub(parser.fed()) as usize;
            match parser.pop() {
                Ok(Some(_)) => {}
                Ok(None) => match self.read_bytes(stretch.strand, parser.fed(), wanted) {
                    Ok(bytes) => parser.feed(bytes),
                    Err(_) => return bound,
                },
                Err(_) => return bound,
            }
        }
        parser.next().offset
    }

    /// Bytes that are missing or unreadable count as damage.
    fn read_bytes(&self, id: StrandId, from: u64, wanted: usize) -> Result<Bytes, ReadError> {
        match self.volume.read_across(id, from, wanted, WIDEST_GAP) {
            Ok(bytes) => bytes.ok_or(ReadError::Damaged),
            Err(error) => {
                tracing::warn!(%error, "a read of the log failed");
                Err(ReadError::Damaged)
            }
        }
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
