//! Where on disk each live byte is. It tells only of what is durable, so a segment in which it
//! finds nothing can be written over.
//!
//! Invariant (I5): there is no row for each entry, nor for each frame once there are many.

mod segment_set;
mod unreadable;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use weir_types::{LogId, LogIndex};

use self::segment_set::SegmentSet;
use self::unreadable::Unreadable;
use crate::DiskFile;
use crate::disk::{LARGEST_READ, SMALL_READ};
use crate::format::frame::{Frame, HEADER, SegmentId, StreamId};
use crate::format::live_range::SparseIndexEntry;
use crate::format::manifest::ReplicaMetadata;

const FRAGMENT_BYTES: u64 = 55;
/// However little memory the map is given.
const MANY_FRAGMENTS: usize = 750_000;
/// Reading over a gap this small is cheaper than a second read.
const SMALL_GAP: u32 = 8 << 10;
/// Until there are many, no fragment grows over more of its segment than this.
const SMALL_SPAN: u32 = SMALL_READ as u32;

#[derive(Default)]
pub struct SegmentMap {
    /// As of the last durable write.
    pub replicas: BTreeMap<LogId, ReplicaMetadata>,
    segments: Vec<Segment>,
    /// The segments with nothing live. The one being written may be among them.
    empty: SegmentSet,
    streams: BTreeMap<StreamId, Stream>,
    fragment_count: usize,
    unreadable: Unreadable,
    /// Once the fragments take this much, a stream gets about one for each MiB of the log, and is read
    /// together with all that lies between its frames.
    pub memory: u64,
}

#[derive(Default)]
pub struct Segment {
    /// `None` while the file is missing.
    pub file: Option<Arc<dyn DiskFile>>,
    /// Tells a reader that the segment was written over while it read.
    pub reuses: u64,
    /// How many of its bytes are live.
    pub live: u64,
    /// Some that were live since it was last reused no longer are.
    pub has_dropped_bytes: bool,
    /// How many of its last bytes were left as they were, when the writer last moved on from it.
    pub unwritten_end: usize,
    /// For each stream, a range that covers all that was written here.
    pub contents: BTreeMap<StreamId, Range<u64>>,
}

struct Stream {
    live: Range<u64>,
    /// By offset. They do not overlap.
    fragments: BTreeMap<u64, Fragment>,
    sparse_index: VecDeque<SparseIndexEntry>,
}

/// Consecutive bytes of a stream: those of one frame, or of several that lie close together.
#[derive(Clone, Copy, Debug)]
pub struct Fragment {
    pub segment: SegmentId,
    pub several_frames: bool,
    /// From the first frame's header to the last frame's end.
    pub at: u32,
    pub span: u32,
    /// How many bytes of the first frame come before the fragment.
    pub skipped: u32,
    pub len: u32,
}

impl Fragment {
    /// In its segment.
    pub fn place(&self) -> Range<usize> {
        self.at as usize..(self.at + self.span) as usize
    }

    /// Where its bytes are, if it is one frame's.
    pub fn payload(&self) -> Range<usize> {
        let start = (self.at + self.skipped) as usize + HEADER;
        start..start + self.len as usize
    }

    /// What has to be read of its segment. The places of several frames are known only from their
    /// headers.
    pub fn to_read(self) -> Range<usize> {
        if self.several_frames { self.place() } else { self.payload() }
    }

    /// The part within `kept`, of a fragment that begins at `offset`.
    fn clip(self, offset: u64, kept: &Range<u64>) -> Option<(u64, Self)> {
        let start = offset.max(kept.start);
        let end = offset.saturating_add(self.len.into()).min(kept.end);
        let len = end.checked_sub(start).filter(|&len| len > 0)? as u32;
        Some((start, Self { skipped: self.skipped + (start - offset) as u32, len, ..self }))
    }

    /// Grows to cover the fragment that follows it in the stream, if that lies close enough on
    /// disk.
    fn absorb(&mut self, next: Self, crowded: bool) -> bool {
        let Some(gap) = next.at.checked_sub(self.at + self.span) else { return false };
        let span = self.span + gap + next.span;
        let close = if crowded {
            span <= LARGEST_READ as u32
        } else {
            gap <= SMALL_GAP && span <= SMALL_SPAN
        };
        // A read takes whole frames, so the bytes that `next` skips would displace some of these.
        let absorbs = close && self.segment == next.segment && next.skipped == 0;
        if absorbs {
            *self = Self { several_frames: true, span, len: self.len + next.len, ..*self };
        }
        absorbs
    }
}

impl SegmentMap {
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(id.place())
    }

    pub fn segments(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        (0..=u16::MAX).map(SegmentId).zip(&self.segments)
    }

    pub fn empty(&self) -> &SegmentSet {
        &self.empty
    }

    pub fn add_segment(&mut self, file: Option<Arc<dyn DiskFile>>) {
        self.empty.insert(SegmentId(self.segments.len() as u16));
        self.segments.push(Segment { file, ..Segment::default() });
    }

    pub fn set_file(&mut self, id: SegmentId, file: Arc<dyn DiskFile>) {
        self.segments[id.place()].file = Some(file);
    }

    pub fn drop_last_segment(&mut self) {
        assert!(self.segments.pop().is_some_and(|it| it.live == 0), "live bytes are not given up");
        self.empty.remove(SegmentId(self.segments.len() as u16));
    }

    pub fn reuse(&mut self, id: SegmentId) {
        let segment = &mut self.segments[id.place()];
        assert_eq!(segment.live, 0, "live bytes are not written over");
        segment.reuses += 1;
        segment.has_dropped_bytes = false;
        segment.contents.clear();
    }

    pub fn leave(&mut self, id: SegmentId, unwritten_end: usize) {
        self.segments[id.place()].unwritten_end = unwritten_end;
    }

    pub fn add_stream(&mut self, id: StreamId, live: Range<u64>) {
        let stream = Stream { live, fragments: BTreeMap::new(), sparse_index: VecDeque::new() };
        self.streams.insert(id, stream);
    }

    /// Notes a frame, in place of any older copy of its bytes.
    pub fn place(&mut self, segment: SegmentId, frame: &Frame) {
        self.place_part(segment, frame, 0..u64::MAX);
    }

    /// Notes those of a frame's bytes that have no other copy.
    pub fn place_where_missing(&mut self, segment: SegmentId, frame: &Frame) {
        let Range { start: mut from, end } = frame.offsets();
        let held: Vec<_> = self.fragments(frame.stream, from..end).collect();
        for (offset, fragment) in held {
            self.place_part(segment, frame, from..offset);
            from = offset + u64::from(fragment.len);
        }
        self.place_part(segment, frame, from..end);
    }

    fn place_part(&mut self, segment: SegmentId, frame: &Frame, part: Range<u64>) {
        let (at, span) = (frame.at as u32, (frame.payload().end - frame.at) as u32);
        let whole =
            Fragment { segment, several_frames: false, at, span, skipped: 0, len: frame.len };
        let Some(Stream { live, .. }) = self.streams.get(&frame.stream) else { return };
        let kept = live.start.max(part.start)..live.end.min(part.end);
        let Some((start, fragment)) = whole.clip(frame.offset, &kept) else { return };
        let end = start + u64::from(fragment.len);
        self.forget(frame.stream, start..end);

        let fragments = &mut self.streams.get_mut(&frame.stream).expect("it is live").fragments;
        let crowded =
            self.fragment_count >= MANY_FRAGMENTS.max((self.memory / FRAGMENT_BYTES) as usize);
        let absorbed = fragments.range_mut(..start).next_back().is_some_and(|(offset, before)| {
            offset + u64::from(before.len) == start && before.absorb(fragment, crowded)
        });
        if !absorbed {
            fragments.insert(start, fragment);
            self.fragment_count += 1;
        }
        self.empty.remove(segment);
        let segment = &mut self.segments[segment.place()];
        segment.live += u64::from(fragment.len);
        let cover = segment.contents.entry(frame.stream).or_insert(start..end);
        *cover = cover.start.min(start)..cover.end.max(end);
    }

    /// Lets go of all of a stream that lies outside `kept`.
    pub fn keep_only(&mut self, id: StreamId, kept: Range<u64>) {
        self.forget(id, 0..kept.start);
        self.forget(id, kept.end..u64::MAX);
        let Some(Stream { live, sparse_index, .. }) = self.streams.get_mut(&id) else { return };
        *live = live.start.max(kept.start)..live.end.min(kept.end);
        sparse_index
            .truncate(sparse_index.partition_point(|index_entry| index_entry.offset < live.end));
        sparse_index
            .drain(..sparse_index.partition_point(|index_entry| index_entry.offset < live.start));
        if live.is_empty() {
            self.streams.remove(&id);
        }
    }

    /// Cuts the range out of the stream's fragments.
    fn forget(&mut self, id: StreamId, range: Range<u64>) {
        let Some(Stream { fragments, .. }) = self.streams.get_mut(&id) else { return };
        while let Some((&offset, &fragment)) = fragments.range(..range.end).next_back()
            && let Some((_, lost)) = fragment.clip(offset, &range)
        {
            fragments.remove(&offset);
            self.fragment_count -= 1;
            for side in [0..range.start, range.end..u64::MAX] {
                if let Some((offset, rest)) = fragment.clip(offset, &side) {
                    fragments.insert(offset, rest);
                    self.fragment_count += 1;
                }
            }
            let segment = &mut self.segments[fragment.segment.place()];
            segment.live -= u64::from(lost.len);
            segment.has_dropped_bytes = true;
            if segment.live == 0 && self.unreadable.lets_go_of(fragment.segment) {
                self.empty.insert(fragment.segment);
            }
        }
    }

    /// The fragments of a stream in order, cut to `range`.
    pub fn fragments(
        &self,
        id: StreamId,
        range: Range<u64>,
    ) -> impl Iterator<Item = (u64, Fragment)> {
        self.streams.get(&id).into_iter().flat_map(move |Stream { fragments, .. }| {
            let first =
                fragments.range(..=range.start).next_back().map_or(0, |(&offset, _)| offset);
            let range = range.clone();
            fragments
                .range(first..range.end.max(first))
                .filter_map(move |(&offset, fragment)| fragment.clip(offset, &range))
        })
    }

    /// The fragment at `from`, and those that continue it in the same segment, until they hold
    /// `wanted` bytes or fill one read. The last is cut short, if that lets less be read.
    pub fn next_fragments(&self, id: StreamId, from: u64, wanted: usize) -> Vec<Fragment> {
        let (mut found, mut next, mut to_read) = (Vec::<Fragment>::new(), from, 0);
        let end = from + wanted.clamp(1, LARGEST_READ) as u64;
        for (offset, fragment) in self.fragments(id, from..u64::MAX) {
            let is_elsewhere = found.first().is_some_and(|it| it.segment != fragment.segment);
            if offset != next || next >= end || to_read >= LARGEST_READ || is_elsewhere {
                break;
            }
            let most = if fragment.several_frames { u32::MAX } else { (end - next) as u32 };
            let fragment = Fragment { len: fragment.len.min(most), ..fragment };
            next += u64::from(fragment.len);
            to_read += fragment.to_read().len();
            found.push(fragment);
        }
        found
    }

    /// The last index entry at or before an offset.
    pub fn index_entry_at(&self, id: StreamId, offset: u64) -> Option<SparseIndexEntry> {
        let sparse_index = &self.streams.get(&id)?.sparse_index;
        let after = sparse_index.partition_point(|index_entry| index_entry.offset <= offset);
        sparse_index.get(after.checked_sub(1)?).copied()
    }

    pub fn add_index_entry(&mut self, id: StreamId, index_entry: SparseIndexEntry) {
        if let Some(Stream { sparse_index, .. }) = self.streams.get_mut(&id) {
            sparse_index.insert(
                sparse_index.partition_point(|it| it.index < index_entry.index),
                index_entry,
            );
        }
    }

    /// The last sparse index entry at or before an entry.
    pub fn index_entry_before(&self, id: StreamId, index: LogIndex) -> Option<SparseIndexEntry> {
        let sparse_index = &self.streams.get(&id)?.sparse_index;
        let after = sparse_index.partition_point(|index_entry| index_entry.index <= index);
        sparse_index.get(after.checked_sub(1)?).copied()
    }

    /// The first sparse index entry after an entry.
    pub fn index_entry_after(&self, id: StreamId, index: LogIndex) -> Option<SparseIndexEntry> {
        let sparse_index = &self.streams.get(&id)?.sparse_index;
        sparse_index
            .get(sparse_index.partition_point(|index_entry| index_entry.index <= index))
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::frame::WriteNumber;

    #[test]
    fn a_frame_of_a_damaged_write_is_read_only_where_there_is_no_other_copy() {
        let (mut segment_map, stream) = (SegmentMap::default(), StreamId { start: 1, count: 1 });
        segment_map.add_stream(stream, 0..u64::MAX);
        segment_map.add_segment(None);
        let frame = |at, len| Frame { at, write: WriteNumber::default(), stream, offset: 0, len };
        segment_map.place(SegmentId(0), &frame(0, 100));
        segment_map.place_where_missing(SegmentId(0), &frame(512, 300));
        let places: Vec<_> =
            segment_map.fragments(stream, 0..300).map(|(_, it)| it.payload()).collect();
        assert_eq!(places, [HEADER..HEADER + 100, 512 + HEADER + 100..512 + HEADER + 300]);
    }

    #[test]
    fn a_full_log_of_small_frames_far_apart_needs_few_rows() {
        const STREAMS: u32 = 6;
        const WRITE: usize = 16 << 10;
        let mut segment_map = SegmentMap::default();
        let streams = (1..=STREAMS).map(|count| StreamId { start: 1, count });
        streams.clone().for_each(|stream| segment_map.add_stream(stream, 0..u64::MAX));
        let mut offset = 0;
        // 4 GiB here. By then the segment map is crowded, and the rest of 64 GiB is in proportion.
        let mut counts = Vec::new();
        for segment in (0..64).map(SegmentId) {
            segment_map.add_segment(None);
            for at in (0..64 << 20).step_by(WRITE) {
                for stream in streams.clone() {
                    let (at, write) = (at + 200 * stream.count as usize, WriteNumber::default());
                    segment_map.place(segment, &Frame { at, write, stream, offset, len: 100 });
                }
                offset += 100;
            }
            counts.push(segment_map.fragment_count);
        }
        let at_64_gib = counts[63] + (counts[63] - counts[62]) * (1024 - 64);
        assert!(at_64_gib < 1_200_000, "{at_64_gib} fragments");
    }
}
