//! Keeps segments free, by copying what is live out of the sparsest.
//!
//! One stuck or trickling replica would otherwise pin every segment that it has a byte in.
//! The segments that the log gives up are emptied in the same way, last first.
//! Invariant: appends leave two segments' worth free, so there is always room to empty another.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::LogError;
use crate::disk::unless_hung;
use crate::format::frame::{SegmentId, StreamId};
use crate::segment_map::Segment;
use crate::writer::SegmentWriter;

/// In segments. With less than this free, an append waits while room is made.
const RESERVE: usize = 2;
/// With less than this free, a segment is made ahead of need.
const GROW_BELOW: usize = RESERVE + 1;
/// With less than this free, no segment is given up.
pub(super) const SHRINK_FROM: usize = RESERVE + 2;
/// With less than this free or yet to be made, a segment is cleared even if it is mostly live.
const SHORT_BELOW: usize = RESERVE + 3;

/// One step holds up the next write by a few small reads, or one large one.
const STEP_BYTES: usize = 256 << 10;
const STEP_READS: usize = 4;

#[derive(Default)]
pub struct Relocation {
    under_way: Option<Evacuation>,
}

/// The emptying of one segment.
struct Evacuation {
    segment: SegmentId,
    /// If this changes, the segment emptied by itself and has been written again.
    reuses: u64,
    /// What has yet to be looked at of each stream.
    left: BTreeMap<StreamId, Range<u64>>,
}

enum Copied {
    /// So many bytes were read.
    Some(usize),
    /// Nothing is left but bytes that the disk cannot read, which stay where they are.
    All,
    /// Reads hang. Only for a copy that can be put off.
    Nothing,
}

impl Relocation {
    /// Restores the reserve. False if the log is too full for that.
    pub fn make_room(&mut self, writer: &mut SegmentWriter) -> Result<bool, LogError> {
        let size = writer.volume.segment_size();
        while writer.free_bytes() < RESERVE * size {
            if writer.grow()? {
                continue;
            }
            writer.flush()?;
            let before = writer.free_bytes();
            if before >= RESERVE * size {
                break;
            }
            self.under_way = None;
            let Some(mut sparsest) = Evacuation::sparsest(writer, size - size / 32) else {
                return Ok(false);
            };
            while let Copied::Some(_) = sparsest.copy_fragment(writer, false)? {}
            writer.flush()?;
            let is_stuck = !writer.volume.segment_map().may_empty(sparsest.segment);
            if writer.free_bytes() <= before && !is_stuck {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has the next steps empty this segment. False if they are busy with another.
    pub fn begin_to_empty(&mut self, writer: &SegmentWriter, id: SegmentId) -> bool {
        let is_free = self.under_way.is_none();
        self.under_way = self.under_way.take().or_else(|| Evacuation::of(writer, id));
        is_free
    }

    /// A little of what keeps `make_room` from having work. False if there was nothing to do.
    pub fn step(&mut self, writer: &mut SegmentWriter) -> Result<bool, LogError> {
        let (size, free) = (writer.volume.segment_size(), writer.free_bytes());
        if self.under_way.is_none() {
            let excess = writer.excess_segment().filter(|_| free >= SHRINK_FROM * size);
            self.under_way = match excess {
                Some(excess) if writer.is_in_line(excess) => {
                    return writer.write_filler(STEP_BYTES.min(size / 4)).map(|()| true);
                }
                Some(_) if writer.shrink()? => return Ok(true),
                Some(excess) if writer.volume.segment_map().may_empty(excess) => {
                    Evacuation::of(writer, excess)
                }
                _ => Evacuation::worthwhile(writer),
            };
        }
        let Some(under_way) = &mut self.under_way else {
            return Ok(free < GROW_BELOW * size && writer.grow()?);
        };
        let is_done = match under_way.copy_a_little(writer)? {
            Copied::Nothing => return Ok(false),
            copied => matches!(copied, Copied::All),
        };
        if is_done {
            self.under_way = None;
        }
        // Less than this rides along with the next write.
        if is_done || writer.unwritten() >= STEP_BYTES {
            writer.flush()?;
        }
        Ok(true)
    }
}

/// Makes segments until `bytes` can be written without clearing one. False if it cannot.
pub fn grow_to_spare(writer: &mut SegmentWriter, bytes: usize) -> Result<bool, LogError> {
    while writer.free_bytes() < RESERVE * writer.volume.segment_size() + bytes {
        if !writer.grow()? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Evacuation {
    /// The shorter room is, the more it is worth copying to gain a segment. One that is all but empty
    /// is always cleared: that keeps a healthy log small, and a start would have to read all of it.
    fn worthwhile(writer: &SegmentWriter) -> Option<Self> {
        let (size, free) = (writer.volume.segment_size(), writer.free_bytes());
        let stuck = writer.volume.segment_map().due_for_a_retry();
        if let Some(stuck) = stuck.filter(|_| free >= RESERVE * size) {
            Self::of(writer, stuck)
        } else if free + writer.unmade_bytes() < SHORT_BELOW * size {
            Self::sparsest(writer, size / 4 * 3)
        } else if writer.is_filling {
            None
        } else {
            Self::sparsest(writer, if writer.has_spread { size / 8 } else { size / 32 })
        }
    }

    fn sparsest(writer: &SegmentWriter, most_live: usize) -> Option<Self> {
        let segment_map = writer.volume.segment_map();
        let (live, id) = (segment_map.segments())
            .filter(|(id, segment)| segment.live > 0 && Some(*id) != writer.active())
            .filter(|&(id, _)| segment_map.may_empty(id))
            .map(|(id, segment)| (segment.live, id))
            .min()?;
        drop(segment_map);
        if live <= most_live as u64 { Self::of(writer, id) } else { None }
    }

    fn of(writer: &SegmentWriter, id: SegmentId) -> Option<Self> {
        let segment_map = writer.volume.segment_map();
        let Segment { reuses, contents, .. } = segment_map.segment(id)?;
        Some(Self { segment: id, reuses: *reuses, left: contents.clone() })
    }

    /// Copies one step's worth.
    fn copy_a_little(&mut self, writer: &mut SegmentWriter) -> Result<Copied, LogError> {
        let mut read = 0;
        for _ in 0..STEP_READS {
            match self.copy_fragment(writer, true)? {
                Copied::Some(bytes) => read += bytes,
                end => return Ok(end),
            }
            if read >= STEP_BYTES {
                break;
            }
        }
        Ok(Copied::Some(read))
    }

    /// Copies the next fragment as it is, damage and all.
    fn copy_fragment(
        &mut self,
        writer: &mut SegmentWriter,
        can_be_put_off: bool,
    ) -> Result<Copied, LogError> {
        while let Some(mut left) = self.left.first_entry() {
            let (stream, segment_map) = (*left.key(), writer.volume.segment_map());
            if segment_map.segment(self.segment).is_none_or(|segment| segment.reuses != self.reuses)
            {
                break;
            }
            let here = segment_map
                .fragments(stream, left.get().clone())
                .find(|(_, it)| it.segment == self.segment);
            drop(segment_map);
            let Some((offset, fragment)) = here else {
                left.remove();
                continue;
            };
            let read = writer.volume.read_to_copy(stream, offset, STEP_BYTES);
            let read = if can_be_put_off { unless_hung(&*writer.disk, read) } else { Some(read()) };
            let Some(read) = read else { return Ok(Copied::Nothing) };
            let bytes = read.map_err(|source| writer.io_error("read a segment", source))?;
            let Some(bytes) = bytes else {
                writer.volume.segment_map().could_not_empty(self.segment);
                break;
            };
            left.get_mut().start = offset + bytes.len() as u64;
            writer.put(stream, offset, &bytes)?;
            return Ok(Copied::Some(if fragment.several_frames {
                fragment.span as usize
            } else {
                bytes.len()
            }));
        }
        Ok(Copied::All)
    }
}
