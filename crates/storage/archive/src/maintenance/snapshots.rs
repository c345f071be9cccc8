//! Snapshots the catalog into the archive, so that a restore is quick and old segments can go.
//!
//! Two snapshots from before the horizon are kept, with all since the older: either is enough for a restore.
//! A generation prunes only its own segments. A survivor of the one before may not have heard that
//! its last segment was written, and must find that segment, and the claim after it, still there.

use weir_catalog::{ArchiveSegmentNumber, Catalog};

use super::{Maintenance, Trouble};

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let mut newest = None;
    loop {
        let result = snapshot_if_due(maintenance, &mut newest).await;
        maintenance.rest("snapshot", result, maintenance.config.chore_interval).await;
    }
}

async fn snapshot_if_due(
    maintenance: &Maintenance<'_>,
    newest: &mut Option<ArchiveSegmentNumber>,
) -> Result<(), Trouble> {
    let archive = maintenance.archive();
    let last = match *newest {
        Some(last) => last,
        None => *newest.insert(archive.snapshots().await?.pop().unwrap_or_default()),
    };
    let since = maintenance.broker.catalog().archive_end().next_segment.0.saturating_sub(last.0);
    if since < maintenance.config.segments_per_snapshot {
        return Ok(());
    }
    let catalog = maintenance.archived_catalog().await;
    maintenance.check_standing().await?;
    archive.write_snapshot(&catalog).await?;
    *newest = Some(catalog.archive_end().next_segment);
    let Some(horizon) = maintenance.horizon(&catalog) else { return Ok(()) };
    prune(maintenance, &horizon).await
}

async fn prune(maintenance: &Maintenance<'_>, catalog: &Catalog) -> Result<(), Trouble> {
    let archive = maintenance.archive();
    let mut snapshots = archive.snapshots().await?;
    // Later ones are too young, or a successor's, perhaps of a generation whose claim this one has not seen.
    snapshots.retain(|&snapshot| snapshot <= catalog.archive_end().next_segment);
    let [stale @ .., older, _newer] = snapshots.as_slice() else { return Ok(()) };
    archive.delete_snapshots(stale).await?;
    let mut segments = archive.segments(catalog.archive_end().claim.next()).await?;
    segments.retain(|segment| segment < older);
    Ok(archive.delete_segments(&segments).await?)
}
