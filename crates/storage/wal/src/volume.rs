//! The segments as every thread sees them: their size, their segment map, and the bytes of their
//! streams.
//!
//! The segment map is locked to look a fragment up, never to read it. So a segment may be written
//! over during a read, which then starts again.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::disk;
use crate::format::entry::ParserInput;
use crate::format::frame::{self, Framing, SegmentId, StreamId};
use crate::format::identity::DiskIdentity;
use crate::segment_map::{Fragment, Segment, SegmentMap};
use crate::space;

/// A handle: its clones share one segment map.
#[derive(Clone)]
pub struct Volume {
    pub identity: DiskIdentity,
    pub block: usize,
    segment_map: Arc<Mutex<SegmentMap>>,
}

/// Whom a read is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// The thread that writes. It gets one fragment, at once.
    Writer,
    /// It gets one fragment, behind the writes.
    Scrubber,
    /// A [`LogReader`](crate::LogReader). It gets many fragments, behind the writes. Each is read by
    /// itself, since twice as much of other streams lies between them.
    Entries,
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

    /// Some unchecked bytes of a stream, about `wanted` or fewer. `None` if it has none at `from`.
    pub fn read(
        &self,
        id: StreamId,
        from: u64,
        wanted: usize,
        reader: Reader,
    ) -> io::Result<Option<Bytes>> {
        loop {
            let segment_map = self.segment_map();
            let mut fragments = segment_map.next_fragments(id, from, wanted);
            let Some(&first) = fragments.first() else { return Ok(None) };
            let Some(Segment { file: Some(file), reuses, .. }) = segment_map.segment(first.segment)
            else {
                return Ok(None);
            };
            let (file, reuses) = (file.clone(), *reuses);
            drop(segment_map);
            fragments.truncate(if reader == Reader::Entries { usize::MAX } else { 1 });
            let places: Vec<_> = fragments.iter().map(|fragment| fragment.to_read()).collect();
            let read = match reader {
                Reader::Writer => vec![disk::read(&*file, self.block, first.to_read())?],
                _ => disk::read_behind_writes(&*file, self.block, &places)?,
            };
            // If the segment was written over during the read, look the bytes up again.
            if self.segment_map().segment(first.segment).is_some_and(|now| now.reuses == reuses) {
                return Ok(Some(self.join(id, from, &fragments, &read)));
            }
        }
    }

    /// For the thread that writes: a read of some bytes of a stream that has a fragment at `from`, as the
    /// disk holds them. It gives `None` if the disk could not read one of them.
    pub fn read_to_copy(
        &self,
        id: StreamId,
        from: u64,
        wanted: usize,
    ) -> impl FnOnce() -> io::Result<Option<Bytes>> + Send + use<> {
        let segment_map = self.segment_map();
        let fragment = segment_map.next_fragments(id, from, wanted)[0];
        let segment = segment_map.segment(fragment.segment);
        let file = segment.and_then(|segment| Some((segment.file.clone()?, segment.reuses)));
        let ((file, reuses), this) = (file.expect("a fragment lies in a file"), self.clone());
        move || {
            let (read, bad) =
                disk::read_and_list_bad_blocks(&*file, this.block, fragment.to_read())?;
            // The writer may have stopped waiting, and used the segment again.
            let is_same =
                this.segment_map().segment(fragment.segment).is_some_and(|it| it.reuses == reuses);
            Ok(is_same.then(|| this.join_if_whole(id, from, fragment, read, &bad)).flatten())
        }
    }

    fn join_if_whole(
        &self,
        id: StreamId,
        from: u64,
        fragment: Fragment,
        read: Bytes,
        bad: &[usize],
    ) -> Option<Bytes> {
        // What lies between its frames is not its own, and may stay unreadable for good.
        let is_readable = |place: &Range<usize>| {
            bad.iter().all(|&at| at + self.block <= place.start || at >= place.end)
        };
        let is_whole = bad.is_empty()
            || fragment.several_frames && {
                let parts = self.parts(id, from, &fragment, &read).map(|(place, _)| place);
                parts.filter(is_readable).map(|it| it.len()).sum::<usize>() == fragment.len as usize
            };
        is_whole.then(|| self.join(id, from, &[fragment], &[read]))
    }

    /// Like `read`, but for a parser, which can go on past bytes that are missing.
    pub fn read_input(
        &self,
        id: StreamId,
        from: u64,
        wanted: usize,
        reader: Reader,
    ) -> io::Result<ParserInput> {
        Ok(match self.read(id, from, wanted, reader)? {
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
        let fragment = segment_map.fragments(id, from..u64::MAX).next();
        let fragment = fragment.filter(|&(offset, _)| offset == from).map(|(_, it)| it);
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
        let input = match self.read_input(id, from, wanted, Reader::Scrubber) {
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

    /// The stream's bytes, out of what was read for each of its fragments.
    fn join(&self, id: StreamId, from: u64, fragments: &[Fragment], read: &[Bytes]) -> Bytes {
        let mut joined = Vec::with_capacity(fragments.iter().map(|it| it.len as usize).sum());
        for (fragment, bytes) in fragments.iter().zip(read) {
            if fragment.several_frames {
                let done = joined.len();
                joined.resize(done + fragment.len as usize, 0);
                self.copy_frames(id, from + done as u64, fragment, bytes, &mut joined[done..]);
            } else {
                joined.extend_from_slice(bytes);
            }
        }
        joined.into()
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
        for (place, to) in self.parts(id, from, fragment, span) {
            into[to..][..place.len()].copy_from_slice(&span[place.start - base..place.end - base]);
        }
    }

    /// For each frame that is found of a fragment: where its bytes lie in the segment, and where they
    /// begin in the fragment.
    fn parts(
        &self,
        id: StreamId,
        from: u64,
        fragment: &Fragment,
        span: &[u8],
    ) -> impl Iterator<Item = (Range<usize>, usize)> {
        let frames = self.framing(fragment.segment).frames(span, fragment.at as usize);
        frames.filter(move |frame| frame.stream == id).filter_map(move |frame| {
            let start = frame.offset.max(from);
            let end = frame.offsets().end.min(from + u64::from(fragment.len));
            let at = frame.payload().start + (start - frame.offset) as usize;
            (start < end).then(|| (at..at + (end - start) as usize, (start - from) as usize))
        })
    }
}
