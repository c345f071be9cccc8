//! The segments as every thread sees them: their size, their segment map, and the bytes of their
//! streams.
//!
//! The segment map is locked to look a fragment up, never to read it. So a segment may be written
//! over during a read, which then starts again.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::disk::{self, LARGEST_READ};
use crate::format::entry::ParserInput;
use crate::format::frame::{self, Framing, SegmentId, StreamId};
use crate::format::identity::DiskIdentity;
use crate::segment_map::{Fragment, Segment, SegmentMap};
use crate::{DiskFile, space};

/// A handle: its clones share one segment map.
#[derive(Clone)]
pub struct Volume {
    pub identity: DiskIdentity,
    pub block: usize,
    segment_map: Arc<Mutex<SegmentMap>>,
}

impl Volume {
    pub fn new(identity: DiskIdentity, block: usize) -> Self {
        Self { identity, block, segment_map: Arc::default() }
    }

    pub fn segment_map(&self) -> MutexGuard<'_, SegmentMap> {
        self.segment_map.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn framing(&self, segment: SegmentId) -> Framing {
        Framing { secret: self.identity.secret, block: self.block, segment }
    }

    pub fn secret(&self) -> u64 {
        self.identity.secret
    }

    pub fn segment_size(&self) -> usize {
        self.identity.segment_size as usize
    }

    pub fn index_interval(&self) -> u64 {
        space::index_interval(self.segment_size())
    }

    /// Some unchecked bytes of a stream, about `wanted` or fewer, and all from one fragment. `None`
    /// if it has none at `from`.
    pub fn read(&self, id: StreamId, from: u64, wanted: usize) -> io::Result<Option<Bytes>> {
        self.read_across(id, from, wanted, 0)
    }

    /// Like `read_across`, but for a parser, which can go on past bytes that are missing.
    pub fn read_input(
        &self,
        id: StreamId,
        from: u64,
        wanted: usize,
        gap: u32,
    ) -> io::Result<ParserInput> {
        Ok(match self.read_across(id, from, wanted, gap)? {
            Some(bytes) => ParserInput::Bytes(bytes),
            None => {
                let next = self.segment_map().fragments(id, from..u64::MAX).next();
                ParserInput::Missing(next.map_or(u64::MAX, |(offset, _)| offset) - from)
            }
        })
    }

    /// Like `read_input`, but from the disk itself, and whatever a restart would not find is
    /// missing. Also says about how much it read for that.
    pub fn read_strictly(&self, id: StreamId, from: u64, wanted: usize) -> (ParserInput, usize) {
        let segment_map = self.segment_map();
        let fragment = segment_map.neighbours(id, from, wanted, 0).pop();
        let segment = fragment.and_then(|it| segment_map.segment(it.segment));
        let file = segment.and_then(|segment| Some((segment.file.clone()?, segment.reuses)));
        drop(segment_map);
        let mut is_framed = true;
        if let Some((fragment, (file, reuses))) = fragment.zip(file) {
            file.forget_cached();
            // A read of several frames looks for their headers anyway.
            if !fragment.several_frames {
                let at = fragment.at as usize;
                let header = disk::read(&*file, self.block, at..at + frame::HEADER);
                let framing = self.framing(fragment.segment);
                is_framed = header.is_ok_and(|header| framing.parse(&header, at).is_some())
                    || self
                        .segment_map()
                        .segment(fragment.segment)
                        .is_none_or(|it| it.reuses != reuses);
            }
        }
        let input = match self.read_input(id, from, wanted, 0) {
            Ok(input) if is_framed => input,
            _ => ParserInput::Missing(fragment.map_or(1, |it| it.len.into())),
        };
        let read = match (&input, fragment) {
            (_, Some(fragment)) if fragment.several_frames => fragment.span as usize,
            (ParserInput::Bytes(bytes), _) => bytes.len(),
            (ParserInput::Missing(_), _) => 0,
        };
        (input, read + 2 * self.block)
    }

    /// Like `read`, but its one read of the disk goes on across gaps that are narrower than `gap`.
    fn read_across(
        &self,
        id: StreamId,
        from: u64,
        wanted: usize,
        gap: u32,
    ) -> io::Result<Option<Bytes>> {
        loop {
            let segment_map = self.segment_map();
            let fragments = segment_map.neighbours(id, from, wanted, gap);
            let Some(&first) = fragments.first() else { return Ok(None) };
            let Some(Segment { file: Some(file), reuses, .. }) = segment_map.segment(first.segment)
            else {
                return Ok(None);
            };
            let (file, reuses) = (file.clone(), *reuses);
            drop(segment_map);
            let bytes = if fragments.len() == 1 && !first.several_frames {
                let at = first.payload().start;
                let len = wanted.clamp(1, LARGEST_READ).min(first.len as usize);
                disk::read(&*file, self.block, at..at + len)?
            } else {
                self.gather(&*file, id, from, &fragments)?
            };
            // If the segment was written over during the read, look the bytes up again.
            if self.segment_map().segment(first.segment).is_some_and(|now| now.reuses == reuses) {
                return Ok(Some(bytes));
            }
        }
    }

    /// Reads all that lies from the first fragment to the last, and picks out the stream's bytes.
    fn gather(
        &self,
        file: &dyn DiskFile,
        id: StreamId,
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
        id: StreamId,
        from: u64,
        fragment: &Fragment,
        span: &[u8],
        into: &mut [u8],
    ) {
        let base = fragment.at as usize;
        for frame in self.framing(fragment.segment).frames(span, base) {
            let start = frame.offset.max(from);
            let end = frame.offsets().end.min(from + u64::from(fragment.len));
            if frame.stream == id && start < end {
                let payload = &span[frame.payload().start - base..];
                let len = (end - start) as usize;
                let wanted = &payload[(start - frame.offset) as usize..][..len];
                into[(start - from) as usize..][..len].copy_from_slice(wanted);
            }
        }
    }
}
