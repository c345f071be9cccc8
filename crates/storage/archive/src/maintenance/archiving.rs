//! Writes the backlog to the archive's next segment, and tells the catalog how far that got.
//!
//! No timer is involved: a command is archived as soon as the PUT before it has ended, together
//! with whatever else arrived meanwhile. An idle cluster writes no segment.

use std::time::Duration;

use tokio::time::sleep;
use weir_bucket::probe;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Catalog, Command};

use super::Maintenance;
use crate::store::Archive;

pub(super) const TASK: &str = "archive";

const RETRY_AFTER: Duration = Duration::from_millis(500);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A restore that has given notice loses at most this many more segments to a busy leader.
const SEGMENTS_PER_LOOK_FOR_NOTICE: u64 = 16;

/// Returns once the bucket is known to be this catalog's, and to honour create-only PUTs. Without
/// those, two leaders could both believe that they had filled a segment.
pub(super) async fn wait_for_usable_bucket(maintenance: &Maintenance<'_>) {
    let check = async || {
        maintenance.check_standing().await?;
        probe(maintenance.bucket).await.map_err(ArchiveError::from)
    };
    while let Err(error) = check().await {
        maintenance.rest(TASK, Err(error.into()), RETRY_AFTER).await;
    }
    maintenance.broker.alarm(TASK, None);
}

/// Writes the first segment again if it is lost. Nothing waits for that.
pub(super) async fn keep_first_segment(maintenance: &Maintenance<'_>) {
    let mend = async || {
        let (archive, catalog) = (maintenance.archive(), maintenance.broker.catalog());
        let was_written = catalog.archive_end().next_segment > ArchiveSegmentNumber::FIRST;
        if was_written && archive.segment(ArchiveSegmentNumber::FIRST).await?.is_none() {
            maintenance.check_standing().await?;
            archive.fill(catalog.first_segment()).await?;
        }
        Ok::<_, ArchiveError>(())
    };
    loop {
        let result = mend().await.map_err(|error| match error {
            ArchiveError::Corrupt { key } => {
                format!("{key} fails its checksum; delete it, and it is written again").into()
            }
            error => error.into(),
        });
        maintenance.rest("first slot", result, maintenance.config.orphan_interval).await;
    }
}

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // Whether this leader's last write went in at the very end of the archive.
    let mut at_head = false;
    loop {
        let catalog = maintenance.broker.catalog();
        let Some(segment) = catalog.segment_to_write() else {
            maintenance.broker.alarm(TASK, None);
            maintenance.broker.changed(catalog.version()).await;
            continue;
        };
        match write(maintenance, &catalog, segment, at_head).await {
            Ok(archived) => {
                at_head = true;
                maintenance.broker.alarm(TASK, None);
                if !matches!(maintenance.broker.propose(archived).await, Some(Ok(_))) {
                    sleep(PROPOSE_AGAIN_AFTER).await;
                }
            }
            Err(error) => {
                at_head = false;
                maintenance.rest(TASK, Err(error.into()), RETRY_AFTER).await;
            }
        }
    }
}

/// Returns the `Archived` that is true afterwards.
async fn write(
    maintenance: &Maintenance<'_>,
    catalog: &Catalog,
    segment: ArchiveSegment,
    at_head: bool,
) -> Result<Command, ArchiveError> {
    let held = fill_or_give_way(maintenance.archive(), catalog, segment).await?;
    maintenance.check_own(catalog, &held).await?;
    // If every disk is an old copy, the segment may have been free only because it was pruned, and
    // the catalog would accept it all the same. Once this leader has written at the archive's head,
    // only its own successors prune, and the catalog rejects a segment that they have passed.
    if !at_head {
        maintenance.archive().check_never_pruned(held.number).await?;
    }
    Ok(Command::Archived { segment: held.number, through: held.through() })
}

/// Returns what the segment holds. Once a restore has given notice, the segment is left free for its
/// claim, and is only read.
async fn fill_or_give_way(
    archive: Archive<'_>,
    catalog: &Catalog,
    segment: ArchiveSegment,
) -> Result<ArchiveSegment, ArchiveError> {
    if segment.number.0.is_multiple_of(SEGMENTS_PER_LOOK_FOR_NOTICE)
        && archive.has_notice(catalog.archive_end().claim).await?
    {
        return archive.segment(segment.number).await?.ok_or(ArchiveError::GivingWay);
    }
    archive.fill(segment).await
}
