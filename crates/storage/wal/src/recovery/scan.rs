//! Finds the writes in the segments, and the newest whole one.
//!
//! Invariant: a whole write is not the newest if one that was in flight before it may be torn. Nothing in it
//! was acknowledged. The next start writes where the torn one lay, which hides it for good.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use weir_types::crc32c;

use crate::format::envelope;
use crate::format::frame::{CHECKSUM, Frame, SegmentId, StreamId, WriteNumber};
use crate::format::manifest::{Manifest, WriteName};
use crate::format::mark::Mark;
use crate::volume::Volume;
use crate::{Disk, DiskFile, LogError, disk};

/// Of one segment, before a start gives up on a disk whose answers keep changing.
const MOST_READS: usize = 5;

/// A segment that has been written to.
pub struct WrittenSegment {
    pub id: SegmentId,
    /// It orders the segments.
    pub first_write: WriteNumber,
    file: Arc<dyn DiskFile>,
}

/// The frames that were found of one write.
pub struct Write {
    pub number: WriteNumber,
    /// The newest write of its start that was durable when it began.
    pub follows: Option<WriteNumber>,
    pub frames: Vec<Frame>,
    /// Where the last of them ends, in the segment.
    pub end: usize,
    /// Its manifest's frame was found, so it is less likely torn than damaged.
    pub has_manifest: bool,
    /// Its manifest and its checksum, if every byte of it is as it was written.
    pub whole: Option<(Frame, u32)>,
}

/// The newest whole write.
pub struct NewestWrite {
    pub name: WriteName,
    /// The last write that was durable when it began, and those that were in flight.
    pub earlier: Vec<WriteName>,
    pub manifest: Manifest,
    pub segment: SegmentId,
    /// The first block after it.
    pub end: usize,
}

impl WrittenSegment {
    /// Oldest first.
    pub fn all(volume: &Volume) -> io::Result<Vec<Self>> {
        let files: Vec<_> = (volume.segment_map().segments())
            .filter_map(|(id, segment)| Some((id, segment.file.clone()?)))
            .collect();
        let mut written = Vec::new();
        for (id, file) in files {
            let (framing, block) = (volume.framing(id), volume.block);
            let first_block = disk::read(&*file, block, 0..block)?;
            let mut first = framing.parse(&first_block, 0);
            // Zeros may be damage, and the file system may be wrong, but hardly both.
            let is_unwritten = || first_block.iter().all(|&byte| byte == 0) && file.is_blank();
            if first.is_none() && !is_unwritten() {
                first = framing.frames(&read_whole(volume, id, &*file)?, 0).next();
            }
            if let Some(first) = first {
                written.push(Self { id, first_write: first.write, file });
            }
        }
        written.sort_by_key(|segment| segment.first_write);
        Ok(written)
    }

    /// The segment's bytes, and the writes among them in order.
    pub fn read(&self, volume: &Volume) -> io::Result<(Bytes, Vec<Write>)> {
        let bytes = read_whole(volume, self.id, &*self.file)?;
        let mut writes: Vec<Write> = Vec::new();
        for frame in volume.framing(self.id).frames(&bytes, 0) {
            let mut write = writes.pop_if(|write| write.number == frame.write).unwrap_or(Write {
                number: frame.write,
                follows: (frame.write.count.checked_sub(u64::from(frame.overlaps) + 1))
                    .map(|count| WriteNumber { count, ..frame.write }),
                frames: Vec::new(),
                end: 0,
                has_manifest: false,
                whole: None,
            });
            if frame.stream == StreamId::MANIFEST {
                write.has_manifest = true;
                write.whole = checked(&bytes, &frame).map(|checksum| (frame, checksum));
            } else {
                write.frames.push(frame);
            }
            write.end = frame.payload().end;
            writes.push(write);
        }
        Ok((bytes, writes))
    }
}

/// Reads that failed only for a moment could hide the end of the log, and leave no bad sector to show
/// for it. So blocks count as bad only once the same ones have failed twice running.
fn read_whole(volume: &Volume, id: SegmentId, file: &dyn DiskFile) -> io::Result<Bytes> {
    let mut bad_before = Vec::new();
    for _ in 0..MOST_READS {
        let (bytes, bad) =
            disk::read_and_list_bad_blocks(file, volume.block, 0..volume.segment_size())?;
        if bad.is_empty() {
            return Ok(bytes);
        } else if bad.len() * volume.block == volume.segment_size() {
            // A read fails by itself only if a whole MiB does, and a segment may be smaller.
            return Err(io::Error::other("a whole segment cannot be read"));
        } else if bad == bad_before {
            volume.segment_map().hold(id);
            return Ok(bytes);
        }
        bad_before = bad;
    }
    Err(io::Error::other("its reads fail now here and now there"))
}

/// The checksum of the write that this manifest ends, if it holds.
fn checked(segment: &[u8], manifest: &Frame) -> Option<u32> {
    let write = segment.get(usize::try_from(manifest.offset).ok()?..manifest.payload().end)?;
    let (covered, stored) = write.split_last_chunk::<CHECKSUM>()?;
    let checksum = crc32c(covered);
    (checksum.to_le_bytes() == *stored).then_some(checksum)
}

/// The newest whole write, and those that came after it, which are torn or damaged, or follow one that is.
pub fn newest(
    disk: &dyn Disk,
    volume: &Volume,
    written: &[WrittenSegment],
) -> Result<(Option<NewestWrite>, Vec<Write>), LogError> {
    let unreadable = |source| LogError::io("read the log", disk.location(), source);
    let mut broken = Vec::<Write>::new();
    for segment in written.iter().rev() {
        let (bytes, mut writes) = segment.read(volume).map_err(unreadable)?;
        while let Some(write) = writes.pop() {
            if let Some((name, manifest)) = write.decode(disk, &bytes)? {
                let mut earlier = vec![manifest.previous];
                let mut last_not_whole = None;
                for number in write.overlapped() {
                    let found = writes.iter().rfind(|it| it.number == number);
                    match found.map(|it| it.decode(disk, &bytes)).transpose()?.flatten() {
                        Some((_, its_manifest)) => earlier.push(its_manifest.previous),
                        None => last_not_whole = Some(number),
                    }
                }
                let may_be_torn =
                    |number| was_durable(disk, volume, &broken, name, number).map(|it| !it);
                if !last_not_whole.map_or(Ok(false), may_be_torn)? {
                    let (segment, end) = (segment.id, write.end.next_multiple_of(volume.block));
                    broken.retain(|later| later.number > write.number);
                    return Ok((
                        Some(NewestWrite { name, earlier, manifest, segment, end }),
                        broken,
                    ));
                }
            }
            broken.push(write);
        }
    }
    Ok((None, broken))
}

/// Whether a `later` write or the mark shows it of write `number`, which the process of `sibling` made. It is
/// then damaged, and not torn.
fn was_durable(
    disk: &dyn Disk,
    volume: &Volume,
    later: &[Write],
    sibling: WriteName,
    number: WriteNumber,
) -> Result<bool, LogError> {
    let is_its_own =
        |mark: &Mark| mark.disk == volume.identity.secret && mark.write.boot_id == sibling.boot_id;
    let marked = Mark::load(disk, volume.identity.broker)?.filter(is_its_own);
    let mut durable =
        later.iter().filter_map(|it| it.follows).chain(marked.map(|it| it.write.number));
    Ok(durable.any(|it| it.start == number.start && it >= number))
}

impl Write {
    /// The writes that were in flight when it began, oldest first.
    fn overlapped(&self) -> impl Iterator<Item = WriteNumber> {
        let first = self.follows.map(WriteNumber::next);
        std::iter::successors(first, |it| Some(it.next())).take_while(|it| *it < self.number)
    }

    /// `None` unless it is whole.
    fn decode(
        &self,
        disk: &dyn Disk,
        segment: &[u8],
    ) -> Result<Option<(WriteName, Manifest)>, LogError> {
        let Some((frame, checksum)) = self.whole else { return Ok(None) };
        let Some((encoded, _)) = segment[frame.payload()].split_last_chunk::<CHECKSUM>() else {
            return Ok(None);
        };
        let manifest = envelope::intact(disk, Manifest::decode(encoded))?;
        Ok(manifest
            .map(|it| (WriteName { boot_id: it.boot_id, number: self.number, checksum }, it)))
    }
}
