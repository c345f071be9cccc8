//! Tells a last write that is damaged from one that was torn, or that this disk never had.
//!
//! On the disk alone they look alike. But a mark names only writes that were durable, and has their
//! manifest. With that, the write counts, and what cannot be read of it is damage like any other.
//!
//! Invariant (I12): the mark's manifest is used only on a disk that shows a trace of that very
//! write. An old copy of the disk does not.

use std::io;

use super::scan::{NewestWrite, WrittenSegment};
use crate::disk;
use crate::format::frame::SegmentId;
use crate::format::mark::Mark;
use crate::volume::Volume;

/// The write that the mark names, if it came after `whole`, the newest whole one, and is damaged.
pub fn damaged(
    volume: &Volume,
    written: &[WrittenSegment],
    whole: &NewestWrite,
    mark: &Mark,
) -> io::Result<Option<NewestWrite>> {
    let name = mark.write;
    let Some(manifest) = mark.manifest().filter(|_| name.number > whole.name.number) else {
        return Ok(None);
    };
    let is_next = manifest.previous == whole.name;
    if !is_next && name.boot_id != whole.name.boot_id {
        return Ok(None);
    }
    let mut place = None;
    if let Some(segment) = written.iter().rfind(|it| it.first_write <= name.number) {
        let found = segment.read(volume)?.1.into_iter().find(|it| it.number == name.number);
        place = found.map(|write| (segment.id, write.end.next_multiple_of(volume.block)));
    }
    // A small write can lie wholly within one bad sector.
    if place.is_none() && is_next && is_unreadable(volume, whole.segment, whole.end) {
        place = Some((whole.segment, whole.end));
    }
    Ok(place.map(|(segment, end)| NewestWrite { name, manifest, segment, end }))
}

/// Whether the block at this place is a bad sector.
pub fn is_unreadable(volume: &Volume, segment: SegmentId, at: usize) -> bool {
    let file = volume.segment_map().segment(segment).and_then(|segment| segment.file.clone());
    file.is_some_and(|file| disk::is_unreadable(&*file, volume.block, at))
}
