//! Where on disk each live byte is. It tells only of what is durable, so a segment in which it
//! finds nothing can be written over.
//!
//! Invariant (I5): there is no row for each entry, nor for each frame once there are many.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use weir_records::{LogId, LogIndex};

use crate::DiskFile;
use crate::disk::LARGEST_READ;
use crate::entry::Landmark;
use crate::frame::{Frame, HEADER, SegmentId, StreamId};
use crate::manifest::Head;

/// A piece takes about 55 bytes. Beyond this many, a stream gets about one for each MiB of the log.
const MANY_PIECES: usize = 750_000;
/// Reading over a gap this small is cheaper than a second read.
const SMALL_GAP: u32 = 8 << 10;
const SMALL_SPAN: u32 = 256 << 10;

#[derive(Default)]
pub struct Index {
    pub heads: BTreeMap<LogId, Head>,
    segments: Vec<Segment>,
    /// The segments with nothing live. The one being written may be among them.
    empty: BTreeSet<SegmentId>,
    streams: BTreeMap<StreamId, Stream>,
    piece_count: usize,
}

#[derive(Default)]
pub struct Segment {
    /// `None` while the file is missing.
    pub file: Option<Arc<dyn DiskFile>>,
    /// Tells a reader that the segment was written over while it read.
    pub reuses: u64,
    pub live: u64,
    /// For each stream, a range that covers all that was written here.
    pub contents: BTreeMap<StreamId, Range<u64>>,
}

struct Stream {
    live: Range<u64>,
    /// By offset. They do not overlap.
    pieces: BTreeMap<u64, Piece>,
    landmarks: VecDeque<Landmark>,
}

/// A stream that is sparser than this is read a piece at a time, to spare the disk.
const MOST_READ_PER_BYTE: usize = 4;

/// Consecutive bytes of a stream: those of one frame, or of several that lie close together.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub segment: SegmentId,
    pub several_frames: bool,
    /// From the first frame's header to the last frame's end.
    pub at: u32,
    pub span: u32,
    /// How many bytes of the first frame come before the piece.
    pub skipped: u32,
    pub len: u32,
}

impl Piece {
    /// In its segment.
    pub fn place(&self) -> Range<usize> {
        self.at as usize..(self.at + self.span) as usize
    }

    /// Where its bytes are, if it is one frame's.
    pub fn payload(&self) -> Range<usize> {
        let start = (self.at + self.skipped) as usize + HEADER;
        start..start + self.len as usize
    }

    /// The part within `kept`, of a piece that begins at `offset`.
    fn clip(self, offset: u64, kept: &Range<u64>) -> Option<(u64, Self)> {
        let start = offset.max(kept.start);
        let end = offset.saturating_add(self.len.into()).min(kept.end);
        let len = end.checked_sub(start).filter(|&len| len > 0)? as u32;
        Some((start, Self { skipped: self.skipped + (start - offset) as u32, len, ..self }))
    }

    /// Grows to cover the piece that follows it in the stream, if that lies close enough on disk.
    fn absorb(&mut self, next: Self, crowded: bool) -> bool {
        let Some(gap) = next.at.checked_sub(self.at + self.span) else { return false };
        let span = self.span + gap + next.span;
        let close = if crowded {
            span <= LARGEST_READ as u32
        } else {
            gap <= SMALL_GAP && span <= SMALL_SPAN
        };
        let absorbs = close && self.segment == next.segment;
        if absorbs {
            *self = Self { several_frames: true, span, len: self.len + next.len, ..*self };
        }
        absorbs
    }
}

impl Index {
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(id.place())
    }

    pub fn segments(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        (0..=u16::MAX).map(SegmentId).zip(&self.segments)
    }

    pub fn empty(&self) -> &BTreeSet<SegmentId> {
        &self.empty
    }

    pub fn add_segment(&mut self, file: Option<Arc<dyn DiskFile>>) {
        self.empty.insert(SegmentId(self.segments.len() as u16));
        self.segments.push(Segment { file, ..Segment::default() });
    }

    pub fn set_file(&mut self, id: SegmentId, file: Arc<dyn DiskFile>) {
        self.segments[id.place()].file = Some(file);
    }

    /// It must be empty.
    pub fn drop_last_segment(&mut self) {
        self.segments.pop();
        self.empty.pop_last();
    }

    pub fn reuse(&mut self, id: SegmentId) {
        let segment = &mut self.segments[id.place()];
        segment.reuses += 1;
        segment.contents.clear();
    }

    pub fn add_stream(&mut self, id: StreamId, live: Range<u64>) {
        let stream = Stream { live, pieces: BTreeMap::new(), landmarks: VecDeque::new() };
        self.streams.insert(id, stream);
    }

    /// Notes a frame, in place of any older copy of its bytes.
    pub fn place(&mut self, segment: SegmentId, frame: &Frame) {
        let (at, span) = (frame.at as u32, (frame.payload().end - frame.at) as u32);
        let whole = Piece { segment, several_frames: false, at, span, skipped: 0, len: frame.len };
        let live = self.streams.get(&frame.stream).map(|stream| &stream.live);
        let Some((start, piece)) = live.and_then(|live| whole.clip(frame.offset, live)) else {
            return;
        };
        let end = start + u64::from(piece.len);
        self.forget(frame.stream, start..end);

        let Some(Stream { pieces, .. }) = self.streams.get_mut(&frame.stream) else { return };
        let crowded = self.piece_count >= MANY_PIECES;
        let absorbed = pieces.range_mut(..start).next_back().is_some_and(|(offset, before)| {
            offset + u64::from(before.len) == start && before.absorb(piece, crowded)
        });
        if !absorbed {
            pieces.insert(start, piece);
            self.piece_count += 1;
        }
        self.empty.remove(&segment);
        let segment = &mut self.segments[segment.place()];
        segment.live += u64::from(piece.len);
        let cover = segment.contents.entry(frame.stream).or_insert(start..end);
        *cover = cover.start.min(start)..cover.end.max(end);
    }

    /// Lets go of all of a stream that lies outside `kept`.
    pub fn keep_only(&mut self, id: StreamId, kept: Range<u64>) {
        self.forget(id, 0..kept.start);
        self.forget(id, kept.end..u64::MAX);
        let Some(Stream { live, landmarks, .. }) = self.streams.get_mut(&id) else { return };
        *live = live.start.max(kept.start)..live.end.min(kept.end);
        landmarks.truncate(landmarks.partition_point(|landmark| landmark.offset < live.end));
        landmarks.drain(..landmarks.partition_point(|landmark| landmark.offset < live.start));
        if live.is_empty() {
            self.streams.remove(&id);
        }
    }

    fn forget(&mut self, id: StreamId, range: Range<u64>) {
        let Some(Stream { pieces, .. }) = self.streams.get_mut(&id) else { return };
        while let Some((&offset, &piece)) = pieces.range(..range.end).next_back()
            && let Some((_, lost)) = piece.clip(offset, &range)
        {
            pieces.remove(&offset);
            self.piece_count -= 1;
            for side in [0..range.start, range.end..u64::MAX] {
                if let Some((offset, rest)) = piece.clip(offset, &side) {
                    pieces.insert(offset, rest);
                    self.piece_count += 1;
                }
            }
            let segment = &mut self.segments[piece.segment.place()];
            segment.live -= u64::from(lost.len);
            if segment.live == 0 {
                self.empty.insert(piece.segment);
            }
        }
    }

    /// Is there a place for all that is live of a frame's bytes?
    pub fn holds(&self, frame: &Frame) -> bool {
        let Some(Stream { live, .. }) = self.streams.get(&frame.stream) else { return true };
        let wanted = frame.offset.max(live.start)..frame.offsets().end.min(live.end);
        let held = self.pieces(frame.stream, wanted.clone()).map(|(_, piece)| u64::from(piece.len));
        held.sum::<u64>() >= wanted.end.saturating_sub(wanted.start)
    }

    /// The pieces of a stream in order, cut to `range`.
    pub fn pieces(&self, id: StreamId, range: Range<u64>) -> impl Iterator<Item = (u64, Piece)> {
        self.streams.get(&id).into_iter().flat_map(move |Stream { pieces, .. }| {
            let first = pieces.range(..=range.start).next_back().map_or(0, |(&offset, _)| offset);
            let range = range.clone();
            pieces
                .range(first..range.end.max(first))
                .filter_map(move |(&offset, piece)| piece.clip(offset, &range))
        })
    }

    /// The piece at `from`, and those that continue it less than `gap` further on in its segment,
    /// until they hold `wanted` bytes or fill one read.
    pub fn neighbours(&self, id: StreamId, from: u64, wanted: usize, gap: u32) -> Vec<Piece> {
        let mut found: Vec<Piece> = Vec::new();
        let mut next = from;
        for (offset, piece) in self.pieces(id, from..u64::MAX) {
            let len = (next - from) as usize;
            let is_near = found.first().zip(found.last()).is_none_or(|(first, last)| {
                let close_behind = last.place().end..last.place().end + gap as usize;
                piece.segment == last.segment
                    && close_behind.contains(&piece.place().start)
                    && piece.place().start - first.place().start <= MOST_READ_PER_BYTE * len
                    && piece.place().end - first.place().start <= LARGEST_READ
            });
            if offset != next || !is_near {
                break;
            }
            found.push(piece);
            next += u64::from(piece.len);
            if next - from >= wanted as u64 {
                break;
            }
        }
        found
    }

    pub fn add_landmark(&mut self, id: StreamId, landmark: Landmark) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.landmarks.push_back(landmark);
        }
    }

    /// The last landmark at or before an entry.
    pub fn landmark_before(&self, id: StreamId, index: LogIndex) -> Option<Landmark> {
        let landmarks = &self.streams.get(&id)?.landmarks;
        let after = landmarks.partition_point(|landmark| landmark.index <= index);
        landmarks.get(after.checked_sub(1)?).copied()
    }

    /// The first landmark after an entry.
    pub fn landmark_after(&self, id: StreamId, index: LogIndex) -> Option<Landmark> {
        let landmarks = &self.streams.get(&id)?.landmarks;
        landmarks.get(landmarks.partition_point(|landmark| landmark.index <= index)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::WriteNumber;

    #[test]
    fn a_full_log_of_small_frames_far_apart_needs_few_rows() {
        const STREAMS: u32 = 6;
        const WRITE: usize = 16 << 10;
        let mut index = Index::default();
        let streams = (1..=STREAMS).map(|count| StreamId { start: 1, count });
        streams.clone().for_each(|stream| index.add_stream(stream, 0..u64::MAX));
        let mut offset = 0;
        // 4 GiB here. By then the index is crowded, and the rest of 64 GiB is in proportion.
        let mut counts = Vec::new();
        for segment in (0..64).map(SegmentId) {
            index.add_segment(None);
            for at in (0..64 << 20).step_by(WRITE) {
                for stream in streams.clone() {
                    let (at, write) = (at + 200 * stream.count as usize, WriteNumber::default());
                    index.place(segment, &Frame { at, write, stream, offset, len: 100 });
                }
                offset += 100;
            }
            counts.push(index.piece_count);
        }
        let at_64_gib = counts[63] + (counts[63] - counts[62]) * (1024 - 64);
        assert!(at_64_gib < 1_200_000, "{at_64_gib} pieces");
    }
}
