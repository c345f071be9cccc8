//! Finds the writes in the segments, and the newest whole one.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use weir_types::crc32c;

use crate::format::envelope;
use crate::format::frame::{CHECKSUM, Frame, SegmentId, StreamId, WriteNumber};
use crate::format::manifest::{Manifest, WriteName};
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

/// The newest whole write, and the numbers of the torn or damaged ones that came after it.
pub fn newest(
    disk: &dyn Disk,
    volume: &Volume,
    written: &[WrittenSegment],
) -> Result<(Option<NewestWrite>, Vec<WriteNumber>), LogError> {
    let unreadable = |source| LogError::io("read the log", disk.location(), source);
    let mut broken = Vec::new();
    for segment in written.iter().rev() {
        let (bytes, writes) = segment.read(volume).map_err(unreadable)?;
        for Write { number, whole, .. } in writes.into_iter().rev() {
            if let Some((frame, checksum)) = whole
                && let Some((encoded, _)) = bytes[frame.payload()].split_last_chunk::<CHECKSUM>()
                && let Some(manifest) = envelope::intact(disk, Manifest::decode(encoded))?
            {
                let name = WriteName { boot_id: manifest.boot_id, number, checksum };
                let end = frame.payload().end.next_multiple_of(volume.block);
                broken.retain(|later| *later > number);
                return Ok((
                    Some(NewestWrite { name, manifest, segment: segment.id, end }),
                    broken,
                ));
            }
            broken.push(number);
        }
    }
    Ok((None, broken))
}
