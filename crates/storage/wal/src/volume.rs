//! The segments as every thread sees them: their size, their atlas, and the bytes of their strands.
//!
//! The atlas is locked to look a fragment up, never to read it. So a segment may be written over
//! during a read, which then starts again.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::atlas::{Atlas, Fragment, Segment};
use crate::disk::{self, LARGEST_READ};
use crate::format::entry::Input;
use crate::format::frame::{self, Framing, SegmentId, StrandId};
use crate::format::identity::Identity;
use crate::{DiskFile, space};

/// A handle: its clones share one atlas.
#[derive(Clone)]
pub struct Volume {
    pub identity: Identity,
    pub block: usize,
    atlas: Arc<Mutex<Atlas>>,
}

impl Volume {
    pub fn new(identity: Identity, block: usize) -> Self {
        Self { identity, block, atlas: Arc::default() }
    }

    pub fn atlas(&self) -> MutexGuard<'_, Atlas> {
        self.atlas.lock().unwrap_or_else(PoisonError::into_inner)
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

    pub fn landmark_spacing(&self) -> u64 {
        space::landmark_spacing(self.segment_size())
    }

    /// Some unchecked bytes of a strand, about `wanted` or fewer, and all from one fragment. `None`
    /// if it has none at `from`.
    pub fn read(&self, id: StrandId, from: u64, wanted: usize) -> io::Result<Option<Bytes>> {
        self.read_across(id, from, wanted, 0)
    }

    /// Like `read_across`, but for a parser, which can go on past bytes that are missing.
    pub fn read_input(
        &self,
        id: StrandId,
        from: u64,
        wanted: usize,
        gap: u32,
    ) -> io::Result<Input> {
        Ok(match self.read_across(id, from, wanted, gap)? {
            Some(bytes) => Input::Bytes(bytes),
            None => {
                let next = self.atlas().fragments(id, from..u64::MAX).next();
                Input::Missing(next.map_or(u64::MAX, |(offset, _)| offset) - from)
            }
        })
    }

    /// Like `read_input`, but from the disk itself, and whatever a restart would not find is
    /// missing. Also says about how much it read for that.
    pub fn read_strictly(&self, id: StrandId, from: u64, wanted: usize) -> (Input, usize) {
        let atlas = self.atlas();
        let fragment = atlas.neighbours(id, from, wanted, 0).pop();
        let segment = fragment.and_then(|it| atlas.segment(it.segment));
        let file = segment.and_then(|segment| Some((segment.file.clone()?, segment.reuses)));
        drop(atlas);
        let mut is_framed = true;
        if let Some((fragment, (file, reuses))) = fragment.zip(file) {
            file.forget_cached();
            // A read of several frames looks for their headers anyway.
            if !fragment.several_frames {
                let at = fragment.at as usize;
                let header = disk::read(&*file, self.block, at..at + frame::HEADER);
                let framing = self.framing(fragment.segment);
                is_framed = header.is_ok_and(|header| framing.parse(&header, at).is_some())
                    || self.atlas().segment(fragment.segment).is_none_or(|it| it.reuses != reuses);
            }
        }
        let input = match self.read_input(id, from, wanted, 0) {
            Ok(input) if is_framed => input,
            _ => Input::Missing(fragment.map_or(1, |it| it.len.into())),
        };
        let read = match (&input, fragment) {
            (_, Some(fragment)) if fragment.several_frames => fragment.span as usize,
            (Input::Bytes(bytes), _) => bytes.len(),
            (Input::Missing(_), _) => 0,
        };
        (input, read + 2 * self.block)
    }

    /// Like `read`, but its one read of the disk goes on across gaps that are narrower than `gap`.
    fn read_across(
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
}
