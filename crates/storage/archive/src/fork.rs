//! The histories that a copy of the bucket holds: one for each era that it shows.
//!
//! Invariant: nothing here ranks them. A later era may be the real cluster or a rehearsal, and only the
//! operator knows which one the clients used.

use std::collections::BTreeMap;

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Command, Era};
use weir_types::Timestamp;

use crate::incomplete::read_segments;
use crate::replay::PARALLEL_READS;
use crate::store::Archive;

/// An archive that shows more than one era.
pub struct Fork {
    /// In order, each with the time of its own last seal.
    pub eras: Vec<(Era, Option<Timestamp>)>,
}

impl Fork {
    /// Only reads.
    pub async fn find(bucket: &dyn Bucket) -> Result<Option<Self>, ArchiveError> {
        let archive = Archive::find(bucket).await?;
        let begun = archive.snapshots().await?.into_iter().map(Era::of_segment);
        let mut segments_of = BTreeMap::from_iter(begun.map(|it| (it, Vec::new())));
        // The first segment is never pruned, so it does not show that its era is still there.
        for number in archive.segments(ArchiveSegmentNumber::FIRST.next()).await? {
            segments_of.entry(Era::of_segment(number)).or_default().push(number);
        }
        if segments_of.len() < 2 {
            return Ok(None);
        }
        let mut eras = Vec::new();
        for (era, segments) in segments_of {
            eras.push((era, last_seal(archive, &segments).await?));
        }
        Ok(Some(Self { eras }))
    }
}

/// A restored cluster gives its seals no time until it is resumed.
async fn last_seal(
    archive: Archive<'_>,
    segments: &[ArchiveSegmentNumber],
) -> Result<Option<Timestamp>, ArchiveError> {
    for numbers in segments.rchunks(PARALLEL_READS) {
        let found = read_segments(archive, numbers.to_vec()).await?;
        let times = found.iter().flat_map(ArchiveSegment::commands).filter_map(|it| match it {
            Command::Seal(seal) => seal.cut_at,
            _ => None,
        });
        if let Some(time) = times.max() {
            return Ok(Some(time));
        }
    }
    Ok(None)
}
