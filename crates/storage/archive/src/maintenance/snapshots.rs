//! Snapshots the catalog into the archive, so that a restore is quick and old segments can go.
//!
//! Two snapshots from before the horizon are kept, with all since the older: either is enough for a restore.
//! One is taken after each upgrade, so that no later build needs the rules of the version before.
//! A generation prunes only its own segments. A survivor of the one before may not have heard that
//! its last segment was written, and must find that segment, and the claim after it, still there.

use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Catalog};
use weir_types::ClusterVersion;

use super::{Maintenance, Trouble};
use crate::replay::starting_point;

/// What a restore would start from.
#[derive(Clone, Copy)]
struct Newest {
    number: ArchiveSegmentNumber,
    version: ClusterVersion,
}

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let mut newest = None;
    loop {
        let result = snapshot_if_due(maintenance, &mut newest).await;
        maintenance.rest("snapshot", result, maintenance.config.chore_interval).await;
    }
}

async fn snapshot_if_due(
    maintenance: &Maintenance<'_>,
    newest: &mut Option<Newest>,
) -> Result<(), Trouble> {
    let archive = maintenance.archive();
    let last = match *newest {
        Some(last) => last,
        None => *newest.insert(find_newest(maintenance).await?),
    };
    let own = maintenance.broker.catalog();
    let since = own.archive_end().next_segment.0.saturating_sub(last.number.0);
    let follows_an_upgrade = since > 0 && own.cluster_version() > last.version;
    drop(own);
    if since < maintenance.config.segments_per_snapshot && !follows_an_upgrade {
        return Ok(());
    }
    let catalog = maintenance.archived_catalog().await;
    maintenance.check_standing().await?;
    archive.write_snapshot(&catalog).await?;
    *newest = Some(Newest {
        number: catalog.archive_end().next_segment,
        version: catalog.cluster_version(),
    });
    let Some(horizon) = maintenance.horizon(&catalog) else { return Ok(()) };
    prune(maintenance, &horizon).await
}

async fn find_newest(maintenance: &Maintenance<'_>) -> Result<Newest, Trouble> {
    let (archive, founded_at) =
        (maintenance.archive(), maintenance.broker.catalog().founding().version);
    let snapshots = archive.snapshots().await?;
    let mut version = founded_at;
    if founded_at < ClusterVersion::NEWEST && !snapshots.is_empty() {
        match starting_point(archive, &snapshots, &mut Vec::new()).await {
            Ok(catalog) => version = catalog.cluster_version(),
            Err(error @ ArchiveError::Bucket(_)) => return Err(error.into()),
            // It is too old or damaged, and a new one helps with either.
            Err(_) => {}
        }
    }
    Ok(Newest { number: snapshots.last().copied().unwrap_or_default(), version })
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
