//! Notices that a copy of the bucket holds more than one history.
//!
//! A restore ends an era with its claim. If that era's archive goes on nevertheless, either the
//! restore was real and those segments came late, or it was only tried, and they are the real cluster's.
//! The bucket cannot say which. So the last era is taken unasked only if it has outlived the others.

use std::collections::BTreeMap;

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Command, Era};
use weir_types::Timestamp;

use crate::incomplete::read_segments;
use crate::replay::PARALLEL_READS;
use crate::store::Archive;

pub struct Fork {
    /// The eras that no claim ends, in order, each with the time of its own last seal.
    pub branches: Vec<(Era, Option<Timestamp>)>,
    /// Whether each but the last has been outlived by a later era.
    pub is_settled: bool,
}

impl Fork {
    /// Only reads.
    pub async fn find(bucket: &dyn Bucket) -> Result<Option<Self>, ArchiveError> {
        let archive = Archive::find(bucket).await?;
        let last = Era::of_segment(archive.snapshots().await?.pop().unwrap_or_default());
        if last == Era(0) {
            return Ok(None);
        }
        let mut eras = BTreeMap::from([(last, Vec::new())]);
        for number in archive.through(last).segments(ArchiveSegmentNumber::FIRST).await? {
            eras.entry(Era::of_segment(number)).or_default().push(number);
        }
        let mut open = Vec::new();
        for (&era, segments) in &eras {
            if era == last || !ends_with_a_claim(archive, segments).await? {
                open.push(era);
            }
        }
        let [first, _, ..] = open[..] else { return Ok(None) };
        let (mut fork, mut latest) = (Self { branches: Vec::new(), is_settled: true }, None);
        for (&era, segments) in eras.range(first..).rev() {
            let sealed = last_seal(archive, segments).await?;
            if open.contains(&era) {
                fork.branches.insert(0, (era, sealed));
                fork.is_settled &= era == last || (sealed.is_some() && sealed < latest);
            }
            latest = latest.max(sealed);
        }
        Ok(Some(fork))
    }

    /// What a restore of `era` gives up: every later one, with its last seal. Only reads.
    pub async fn eras_after(
        bucket: &dyn Bucket,
        era: Era,
    ) -> Result<Vec<(Era, Option<Timestamp>)>, ArchiveError> {
        let archive = Archive::find(bucket).await?;
        let begun = archive.snapshots().await?.into_iter().map(Era::of_segment);
        let mut eras = BTreeMap::from_iter(begun.map(|it| (it, Vec::new())));
        for number in archive.segments(ArchiveSegmentNumber::FIRST).await? {
            eras.entry(Era::of_segment(number)).or_default().push(number);
        }
        let mut found = Vec::new();
        for (later, segments) in eras.into_iter().filter(|it| it.0 > era) {
            found.push((later, last_seal(archive, &segments).await?));
        }
        Ok(found)
    }
}

async fn ends_with_a_claim(
    archive: Archive<'_>,
    segments: &[ArchiveSegmentNumber],
) -> Result<bool, ArchiveError> {
    let last = read_segments(archive, Vec::from_iter(segments.last().copied())).await?;
    Ok(last.iter().any(|it| matches!(it.body, Body::Claim { from_a_copy: true, .. })))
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
