//! Reads a replica's entries back, from any thread, and checks them.
//!
//! Invariant: reading a log piece by piece takes each of its bytes from the disk once, and little else.

use std::ops::Range;

use weir_log::{Entry, EntryKind, ReadError, footprint};
use weir_types::{DAMAGE, LogDigest, LogId, LogIndex};

use crate::format::entry::{self, EntryHeader, Parsed, Parser, ParserInput};
use crate::format::live_range::{LiveRange, SparseIndexEntry};
use crate::volume::{Reader, Volume};

const DIGEST_STEP: usize = 4 << 20;

#[derive(Clone)]
pub struct LogReader {
    pub(crate) volume: Volume,
}

/// Where a read begins, and about where it ends.
struct ReadRoute {
    live_range: LiveRange,
    start: SparseIndexEntry,
    last: LogIndex,
    end: u64,
}

impl LogReader {
    pub(crate) fn new(volume: Volume) -> Self {
        Self { volume }
    }

    /// Durable entries from `from` on: at least one, and then about as many up to `through` as keep
    /// their data within `max_bytes`. It stops short of damage, which the next read reports.
    pub fn read(
        &self,
        log: LogId,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let mut entries = Entries { read: Vec::new(), bytes: 0, max_bytes };
        let mut route = self.route(log, from, through, max_bytes).ok_or(ReadError::Gone)?;
        while let Err(error) = self.follow(&route, from, &mut entries)
            && entries.read.is_empty()
        {
            // The log may have been truncated or overwritten under the read.
            let now = self.route(log, from, through, max_bytes).ok_or(ReadError::Gone)?;
            if (now.live_range.stream, now.start) == (route.live_range.stream, route.start) {
                return Err(error);
            }
            route = now;
        }
        Ok(entries.read)
    }

    /// Carries a digest on over the commands after `after`. It needs only their headers, and gives
    /// `None` if one of those is lost.
    pub fn digest(
        &self,
        log: LogId,
        digest: LogDigest,
        after: LogIndex,
        through: LogIndex,
    ) -> Option<LogDigest> {
        let read = || self.read_digest(log, digest, after, through);
        // The entries before the checkpoint, at which the read began, may have been dropped under it.
        read().or_else(read)
    }

    fn read_digest(
        &self,
        log: LogId,
        mut digest: LogDigest,
        mut after: LogIndex,
        through: LogIndex,
    ) -> Option<LogDigest> {
        while after < through {
            let route = self.route(log, after.next(), through, DIGEST_STEP)?;
            let (live_range, secret) = (&route.live_range, self.volume.secret());
            let mut parser = Parser::new(secret, live_range, route.start, after.next());
            let end = route.end.min(route.start.offset + DIGEST_STEP as u64);
            while after < route.last {
                let Some(header) = parser.pop_header() else {
                    parser.feed(self.read_for(&parser, live_range, end)?);
                    continue;
                };
                let EntryHeader { position, kind, len, data_checksum } = header?;
                if position.index > after && kind == EntryKind::Command {
                    digest = digest.followed_by(position, len as usize, data_checksum);
                }
                after = after.max(position.index);
            }
        }
        Some(digest)
    }

    /// The size of the segments that hold something live.
    pub fn used_bytes(&self) -> u64 {
        let segment_map = self.volume.segment_map();
        ((segment_map.segment_count() - segment_map.empty().len()) * self.volume.segment_size())
            as u64
    }

    /// The size of all segments, with those that wait to be used again.
    pub fn disk_bytes(&self) -> u64 {
        (self.volume.segment_map().segment_count() * self.volume.segment_size()) as u64
    }

    /// A read keeps to one stream, so that it cannot join entries from before and after an
    /// overwrite.
    fn route(
        &self,
        log: LogId,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Option<ReadRoute> {
        let segment_map = self.volume.segment_map();
        let live_range = segment_map
            .replicas
            .get(&log)?
            .live_range_of(from)
            .filter(|_| from <= through)?
            .clone();
        let (stream, last) = (live_range.stream, through.min(live_range.last));
        let start = segment_map.index_entry_before(stream, from).unwrap_or(live_range.start());
        let beyond = segment_map.index_entry_after(stream, last);
        let end = beyond.map_or(live_range.offsets.end, |index_entry| index_entry.offset);
        // The next read must begin at an index entry, so this one stops at one if it can.
        let reach = start.offset.saturating_add(max_bytes as u64);
        let stop = segment_map.index_entry_at(stream, reach).filter(|it| it.index > from);
        let (last, end) = match stop.filter(|_| reach < end) {
            Some(stop) => (LogIndex(stop.index.0 - 1), stop.offset),
            None => (last, end),
        };
        Some(ReadRoute { live_range, start, last, end })
    }

    fn follow(
        &self,
        route: &ReadRoute,
        from: LogIndex,
        out: &mut Entries,
    ) -> Result<(), ReadError> {
        let mut parser = Parser::new(self.volume.secret(), &route.live_range, route.start, from);
        let reach = self.volume.index_interval().saturating_add(out.max_bytes as u64);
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
                    let bytes = self.read_for(&parser, &route.live_range, end);
                    parser.feed(bytes.ok_or(ReadError::Damaged { first: from, last: from })?);
                }
                Some(Parsed::Intact(_)) | None => break,
            }
        }
        Ok(())
    }

    /// The offset of an entry in its live range. If damage hides it: the offsets among which it
    /// lies, unless not even those could be read.
    pub(crate) fn locate(
        &self,
        live_range: &LiveRange,
        index: LogIndex,
    ) -> Result<u64, Option<Range<u64>>> {
        let after = self.volume.segment_map().index_entry_after(live_range.stream, index);
        let end = after.map_or(live_range.offsets.end, |after| after.offset);
        let (start, previous) = (self.start_for(live_range, index), LogIndex(index.0 - 1));
        let mut parser = Parser::new(self.volume.secret(), live_range, start, previous);
        while parser.next().index < index {
            match parser.pop() {
                Some(Parsed::Damaged(run)) if run.last >= index => return Err(Some(run.offsets)),
                Some(_) => {}
                None => parser.feed(self.read_for(&parser, live_range, end).ok_or(None)?),
            }
        }
        Ok(parser.next().offset)
    }

    pub(crate) fn start_for(&self, live_range: &LiveRange, index: LogIndex) -> SparseIndexEntry {
        self.volume
            .segment_map()
            .index_entry_before(live_range.stream, index)
            .unwrap_or(live_range.start())
    }

    /// The next bytes for a parser that is expected to stop at `end`. Damage can take it further.
    fn read_for(&self, parser: &Parser, live_range: &LiveRange, end: u64) -> Option<ParserInput> {
        let from = parser.fed();
        let ahead = end.checked_sub(from).filter(|&ahead| ahead > 0);
        let wanted = parser.lacks().max(ahead.unwrap_or(self.volume.index_interval()) as usize);
        let read = self.volume.read_input(live_range.stream, from, wanted, Reader::Entries);
        read.inspect_err(|error| tracing::warn!(target: DAMAGE, %error, "a read of the log failed"))
            .ok()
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
