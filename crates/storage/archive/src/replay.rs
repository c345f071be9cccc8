//! Rebuilds the catalog from the archive alone: a snapshot, then the segments after it.
//!
//! Invariant: the result is the catalog as of the archive's last segment, or an error. A segment
//! that is missing or damaged is never taken for the end.

use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Catalog, check_is_known};

use crate::store::Archive;

pub(crate) const PARALLEL_READS: usize = 16;

/// Also returns what is wrong with the archive but could be worked around.
pub(crate) async fn read_catalog(
    archive: Archive<'_>,
) -> Result<(Catalog, Vec<ArchiveError>), ArchiveError> {
    loop {
        match try_read_catalog(archive).await {
            Err(ArchiveError::Overtaken { .. }) => {}
            result => return result,
        }
    }
}

/// Likewise, but fails with `Overtaken` and a segment that has been filled, if it must be read again.
pub(crate) async fn try_read_catalog(
    archive: Archive<'_>,
) -> Result<(Catalog, Vec<ArchiveError>), ArchiveError> {
    let snapshots = archive.snapshots().await?;
    let result = read_from(archive, &snapshots).await;
    // A cluster that is still running may have pruned segments under the reader, and a paused
    // leader filled them again. It can have done so only after writing a newer snapshot.
    match archive.snapshots().await?.last() {
        Some(newest) if Some(newest) != snapshots.last() => {
            Err(ArchiveError::Overtaken { segment: newest.previous().unwrap_or_default() })
        }
        _ => result,
    }
}

/// Replays the segments that follow, faster than they can be written, up to the first that is free.
pub(crate) async fn catch_up(
    archive: Archive<'_>,
    catalog: &mut Catalog,
) -> Result<(), ArchiveError> {
    let mut segments = stream::iter(catalog.archive_end().next_segment.0..=u64::MAX)
        .map(|number| archive.segment(ArchiveSegmentNumber(number)))
        .buffered(PARALLEL_READS);
    while let Some(segment) = segments.try_next().await?.flatten() {
        catalog.replay(segment)?;
    }
    Ok(())
}

async fn read_from(
    archive: Archive<'_>,
    snapshots: &[ArchiveSegmentNumber],
) -> Result<(Catalog, Vec<ArchiveError>), ArchiveError> {
    let mut damage = Vec::new();
    let mut catalog = starting_point(archive, snapshots, &mut damage).await?;
    let first = catalog.archive_end().next_segment;
    let last = archive.segments(first).await?.pop();
    let listed_end = last.map_or(first, |last| last.next());
    let end = snapshots.last().map_or(listed_end, |&newest| listed_end.max(newest));
    let mut segments = stream::iter(first.0..end.0)
        .map(|number| archive.existing_segment(ArchiveSegmentNumber(number)))
        .buffered(PARALLEL_READS);
    while let Some(segment) = segments.next().await {
        // A late write of an earlier cluster makes all the numbers before it look missing.
        if let (Err(ArchiveError::Missing { .. }), Some(last)) = (&segment, last)
            && let Ok(last) = archive.segment(last).await
        {
            archive.check_no_strays(&catalog, last.iter()).await?;
        }
        catalog.replay(segment?)?;
    }
    // A snapshot is written after the commands in it are archived, so they cannot be left over.
    if !catalog.is_archived() {
        catalog.replay(archive.existing_segment(end).await?)?;
    }
    Ok((catalog, damage))
}

/// The newest snapshot that can be read, or else the founding.
pub(crate) async fn starting_point(
    archive: Archive<'_>,
    snapshots: &[ArchiveSegmentNumber],
    damage: &mut Vec<ArchiveError>,
) -> Result<Catalog, ArchiveError> {
    // Segments are kept back to the second newest snapshot, and no further.
    for &number in snapshots.iter().rev().take(2) {
        match archive.snapshot(number).await {
            Err(error @ ArchiveError::Corrupt { .. }) => damage.push(error),
            result => return result.and_then(unless_too_old),
        }
    }
    if let [newest, _] = damage.as_slice() {
        return Err(newest.clone());
    }
    if snapshots.is_empty() && archive.segments(ArchiveSegmentNumber::FIRST).await?.is_empty() {
        return Err(ArchiveError::Empty);
    }
    let founding = match archive.existing_segment(ArchiveSegmentNumber::FIRST).await {
        Err(lost @ (ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. })) => {
            let second = archive.segment(ArchiveSegmentNumber::FIRST.next()).await?;
            damage.push(lost.clone());
            second.ok_or(lost)?.founding
        }
        first => first?.founding,
    };
    let mut catalog = unless_too_old(Catalog::found(founding))?;
    check_is_known(founding.version)?;
    catalog.replay(catalog.first_segment())?;
    Ok(catalog)
}

/// This build would apply the commands that follow by other rules than their cluster did.
pub(crate) fn unless_too_old(catalog: Catalog) -> Result<Catalog, ArchiveError> {
    catalog.cluster_version().check_runs().map_err(ArchiveError::TooOld)?;
    Ok(catalog)
}
