//! Reads entries back, from any thread. The atlas is locked to look a fragment up, never to read it.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use weir_records::{LogId, LogIndex};

use crate::atlas::{Atlas, Fragment, Segment};
use crate::disk::{self, LARGEST_READ};
use crate::format::entry::{Landmark, Parser};
use crate::format::frame::{Framing, SegmentId, StrandId};
use crate::format::identity::Identity;
use crate::format::manifest::Stretch;
use crate::{DiskFile, Entry, ReadError, footprint, space};

/// A busy strand lies in small fragments among the others'. To read this much of theirs takes less time
/// than to ask a busy disk again, which made a replica read no faster than its log grew.
const WIDEST_GAP: u32 = 384 << 10;

#[derive(Clone)]
pub struct LogReader {
    pub(crate) identity: Identity,
    pub(crate) block: usize,
    atlas: Arc<Mutex<Atlas>>,
}

/// Where a read begins, and about where it ends.
#[derive(PartialEq, Eq)]
struct Route {
    strand: StrandId,
    start: Landmark,
    last: LogIndex,
    end: u64,
}

impl LogReader {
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
        let atlas = self.atlas();
        ((atlas.segment_count() - atlas.empty().len()) * self.segment_size()) as u64
    }

    /// The size of all segments, with those that wait to be used again.
    pub fn disk_bytes(&self) -> u64 {
        (self.atlas().segment_count() * self.segment_size()) as u64
    }

    /// A read keeps to one strand, so that it cannot join entries from before and after an overwrite.
    fn route(&self, log: LogId, from: LogIndex, through: LogIndex) -> Option<Route> {
        let atlas = self.atlas();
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
        let reach = self.landmark_spacing().saturating_add(out.max_bytes as u64);
        let end = route.end.min(route.start.offset.saturating_add(reach));
        while parser.next().index <= route.last {
            if let Some(entry) = parser.pop()? {
                if !out.admits(entry.data.len()) {
                    break;
                }
                out.bytes += entry.data.len();
                out.read.push(entry);
            } else if out.admits(parser.lacks().saturating_sub(crate::format::entry::HEADER)) {
                let wanted = parser.lacks().max(end.saturating_sub(parser.fed()) as usize);
                parser.feed(self.fetch_or_damage(route.strand, parser.fed(), wanted)?);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// The offset of an entry in its stretch. If damage hides it: an offset not far beyond.
    pub(crate) fn offset_of(&self, stretch: &Stretch, entry: LogIndex) -> u64 {
        let atlas = self.atlas();
        let before = atlas.landmark_before(stretch.strand, entry);
        let after = atlas.landmark_after(stretch.strand, entry);
        drop(atlas);
        let bound = after.map_or(u64::MAX, |after| after.offset).min(stretch.offsets.end);
        let before_entry = LogIndex(entry.0 - 1);
        let mut parser =
            Parser::new(stretch.strand, before.unwrap_or(stretch.start()), before_entry);
        while parser.next().index < entry {
            let wanted = bound.saturating_sub(parser.fed()) as usize;
            match parser.pop() {
                Ok(Some(_)) => {}
                Ok(None) => match self.fetch_or_damage(stretch.strand, parser.fed(), wanted) {
                    Ok(bytes) => parser.feed(bytes),
                    Err(_) => return bound,
                },
                Err(_) => return bound,
            }
        }
        parser.next().offset
    }

    fn fetch_or_damage(&self, id: StrandId, from: u64, wanted: usize) -> Result<Bytes, ReadError> {
        match self.fetch_across(id, from, wanted, WIDEST_GAP) {
            Ok(bytes) => bytes.ok_or(ReadError::Damaged),
            Err(error) => {
                tracing::warn!(%error, "a read of the log failed");
                Err(ReadError::Damaged)
            }
        }
    }

    /// Some unchecked bytes of a strand, about `wanted` or fewer, and all from one fragment. `None` if
    /// it has none at `from`.
    pub(crate) fn fetch(
        &self,
        id: StrandId,
        from: u64,
        wanted: usize,
    ) -> io::Result<Option<Bytes>> {
        self.fetch_across(id, from, wanted, 0)
    }

    /// With one read of the disk, which goes on to later fragments across gaps narrower than `gap`.
    fn fetch_across(
        &self,
        id: StrandId,
        from: u64,
        wanted: usize,
        gap: u32,
    ) -> io::Result<Option<Bytes>> {
        loop {
            let atlas = self.atlas();
            let fragments = atlas.neighbours(id, from, wanted, gap);
            let Some(&first) = fragments.first() else { return Ok(None) };
            let Some(Segment { file: Some(file), reuses, .. }) = atlas.segment(first.segment)
            else {
                return Ok(None);
            };
            let (file, reuses) = (file.clone(), *reuses);
            drop(atlas);
            let bytes = if fragments.len() == 1 && !first.several_frames {
                let at = first.payload().start;
                let len = wanted.clamp(1, LARGEST_READ).min(first.len as usize);
                disk::read(&*file, self.block, at..at + len)?
            } else {
                self.gather(&*file, id, from, &fragments)?
            };
            // If the segment was written over during the read, look the bytes up again.
            if self.atlas().segment(first.segment).is_some_and(|now| now.reuses == reuses) {
                return Ok(Some(bytes));
            }
        }
    }

    /// Reads all that lies from the first fragment to the last, and picks out the strand's bytes.
    fn gather(
        &self,
        file: &dyn DiskFile,
        id: StrandId,
        from: u64,
        fragments: &[Fragment],
    ) -> io::Result<Bytes> {
        let place = fragments[0].place().start..fragments[fragments.len() - 1].place().end;
        let all = disk::read(file, self.block, place.clone())?;
        let part = |of: Range<usize>| &all[of.start - place.start..of.end - place.start];
        let mut gathered =
            Vec::with_capacity(fragments.iter().map(|fragment| fragment.len as usize).sum());
        for fragment in fragments {
            if fragment.several_frames {
                let done = gathered.len();
                gathered.resize(done + fragment.len as usize, 0);
                let (offset, into) = (from + done as u64, &mut gathered[done..]);
                self.copy_frames(id, offset, fragment, part(fragment.place()), into);
            } else {
                gathered.extend_from_slice(part(fragment.payload()));
            }
        }
        Ok(gathered.into())
    }

    /// The bytes of a frame that cannot be found stay zero, and its entries fail their checksums.
    fn copy_frames(
        &self,
        id: StrandId,
        from: u64,
        fragment: &Fragment,
        span: &[u8],
        into: &mut [u8],
    ) {
        let base = fragment.at as usize;
        for frame in self.framing(fragment.segment).frames(span, base) {
            let start = frame.offset.max(from);
            let end = frame.offsets().end.min(from + u64::from(fragment.len));
            if frame.strand == id && start < end {
                let payload = &span[frame.payload().start - base..];
                let len = (end - start) as usize;
                let wanted = &payload[(start - frame.offset) as usize..][..len];
                into[(start - from) as usize..][..len].copy_from_slice(wanted);
            }
        }
    }

    pub(crate) fn new(identity: Identity, block: usize) -> Self {
        Self { identity, block, atlas: Arc::default() }
    }

    pub(crate) fn atlas(&self) -> MutexGuard<'_, Atlas> {
        self.atlas.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn framing(&self, segment: SegmentId) -> Framing {
        Framing { secret: self.identity.secret, block: self.block, segment }
    }

    pub(crate) fn segment_size(&self) -> usize {
        self.identity.segment_size as usize
    }

    pub(crate) fn landmark_spacing(&self) -> u64 {
        space::landmark_spacing(self.segment_size())
    }
}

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
