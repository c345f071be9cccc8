//! Writes the backlog to the archive's next segment, and tells the catalog how far that got.
//!
//! No timer is involved: a command is archived as soon as the PUT before it has ended, together
//! with whatever else arrived meanwhile. An idle cluster writes no segment.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use weir_bucket::{probe, retry};
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Catalog, Command};
use weir_index::BucketError;
use weir_types::ClusterVersion;

use super::Maintenance;
use crate::home::make_home;
use crate::store::Archive;

pub(super) const TASK: &str = "archive";

const RETRY_AFTER: Duration = Duration::from_millis(500);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A restore that has given notice loses at most this many more segments to a busy leader.
const SEGMENTS_PER_LOOK_FOR_NOTICE: u64 = 16;
const LOOKS_AT_ONCE: usize = 16;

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

pub(super) async fn note_home(maintenance: &Maintenance<'_>) {
    let Some(home) = &maintenance.config.home else { return };
    while let catalog = maintenance.broker.catalog()
        && catalog.cluster_version() < ClusterVersion::WITH_ERAS
    {
        maintenance.broker.changed(catalog.version()).await;
    }
    // Replication may bring an earlier home's note at any time.
    loop {
        // Archiving raises the alarm for a bucket that fails.
        let _ = make_home(maintenance.bucket, home).await;
        sleep(maintenance.config.orphan_interval).await;
    }
}

/// A restore that failed or was interrupted may have a claim on its way, and the operator may have
/// started this cluster again. Filling that segment first makes the claim fail.
pub(super) async fn forestall_a_late_claim(maintenance: &Maintenance<'_>) {
    let next = maintenance.broker.catalog().archive_end().next_segment;
    while let found @ (Ok(true) | Err(_)) = maintenance.archive().has_intent(next).await {
        let catalog = maintenance.broker.catalog();
        if catalog.archive_end().next_segment != next || !catalog.is_archived() {
            return;
        }
        if found.is_ok() {
            // It changes nothing, but every cluster version archives it.
            let position = catalog.orphan_search().cloned();
            maintenance.broker.propose(Command::SearchedForOrphans { position }).await;
        }
        sleep(RETRY_AFTER).await;
    }
}

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // Whether this leader's last write went in at the very end of the archive.
    let mut at_head = false;
    let mut inherited = unarchived_objects(&maintenance.broker.catalog());
    loop {
        let catalog = maintenance.broker.catalog();
        let Some(segment) = catalog.segment_to_write() else {
            maintenance.broker.alarm(TASK, None);
            maintenance.broker.changed(catalog.version()).await;
            continue;
        };
        if !inherited.is_empty() {
            // What has been archived meanwhile may have been deleted since.
            let unarchived = unarchived_objects(&catalog);
            inherited.retain(|key| unarchived.contains(key));
        }
        let archive = async {
            look_for_inherited(maintenance, segment.number, &mut inherited).await?;
            write(maintenance, &catalog, segment, at_head).await
        };
        match archive.await {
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

fn unarchived_objects(catalog: &Catalog) -> BTreeSet<String> {
    let seals = catalog.unarchived_seals();
    let objects = seals.flat_map(|seal| [seal.objects(), &[seal.checkpoint]].concat());
    objects.map(|object| object.key.to_string()).collect()
}

/// Seals that were recorded before this maintenance began may have gone to another bucket, of which
/// this one is a copy. Archiving them would drop their records from every log. Keys are struck off as
/// they are found.
async fn look_for_inherited(
    maintenance: &Maintenance<'_>,
    next: ArchiveSegmentNumber,
    keys: &mut BTreeSet<String>,
) -> Result<(), ArchiveError> {
    let (bucket, archive) = (maintenance.bucket, maintenance.archive());
    let look = |key: String| async move {
        let error = retry(|| bucket.get(&key, Some(0..1))).await.err();
        error.map(|error| (key, error))
    };
    let looks = stream::iter(std::mem::take(keys)).map(look).buffered(LOOKS_AT_ONCE);
    let failed = Vec::from_iter(looks.collect::<Vec<_>>().await.into_iter().flatten());
    keys.extend(failed.iter().map(|(key, _)| key.clone()));
    match failed.into_iter().next() {
        None => Ok(()),
        // To read a segment that another leader wrote seals nothing new.
        Some(_) if archive.segment(next).await?.is_some() => Ok(()),
        Some((key, BucketError::NotFound)) => {
            archive.check_never_pruned(next).await?;
            Err(ArchiveError::Missing { key })
        }
        Some((_, error)) => Err(error.into()),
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
