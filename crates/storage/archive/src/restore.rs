//! The two ways in which a cluster comes to own a bucket: it finds it unused, or restores from it.
//!
//! A restore replays the archive, writes its *intent* to take the next segment, and then *claims* that segment.
//! The claim begins a new generation, and stops the old one from sealing. A cluster that starts and finds an intent
//! fills that segment itself, so the claim of an abandoned restore cannot land later.

use std::time::Duration;

use weir_bucket::{Bucket, probe, retry};
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Catalog};
use weir_index::OBJECTS;
use weir_types::{BootId, ClusterId, Generation, Timestamp};

use crate::replay::{catch_up, read_catalog, starting_point, try_read_catalog};
use crate::store::Archive;
use crate::{BucketHeartbeat, RollCall};

/// Fails if a cluster has used the bucket, so that empty disks never found a new one over it.
pub async fn check_unused(bucket: &dyn Bucket) -> Result<(), ArchiveError> {
    for prefix in ["archive/", OBJECTS] {
        if let Some(listed) = retry(|| bucket.list(prefix, None)).await?.into_iter().next() {
            return Err(ArchiveError::InUse { key: listed.key });
        }
    }
    Ok(())
}

/// Makes an unused bucket a new cluster's. Of two that are founded on it at once, one fails.
///
/// The cluster must begin from the result. An earlier try's claim may have been stored late, with
/// another number of brokers or shards.
pub async fn claim_unused(bucket: &dyn Bucket, catalog: &Catalog) -> Result<Catalog, ArchiveError> {
    check_unused(bucket).await?;
    probe(bucket).await?;
    let held =
        Archive::of(bucket, catalog.founding()).fill(catalog.first_segment()).await?.founding;
    if held.cluster != catalog.cluster() {
        return Err(ArchiveError::Foreign { found: held.cluster });
    }
    Ok(Catalog::found(held))
}

/// Whether any cluster has claimed the bucket. Objects that are not Weir's do not count.
pub async fn is_claimed(bucket: &dyn Bucket) -> Result<bool, ArchiveError> {
    Ok(Archive::find(bucket).await?.newest_segment().await?.is_some())
}

/// The catalog that [`claim_unused`] was given, if that was for `cluster` and nothing has followed.
pub async fn bare_claim(
    bucket: &dyn Bucket,
    cluster: ClusterId,
) -> Result<Option<Catalog>, ArchiveError> {
    let newest = Archive::find(bucket).await?.newest_segment().await?;
    let is_bare = |it: &ArchiveSegment| it.number == ArchiveSegmentNumber::FIRST;
    let founding = newest.filter(is_bare).map(|segment| segment.founding);
    Ok(founding.filter(|founding| founding.cluster == cluster).map(Catalog::found))
}

/// Fails if any broker of the archive's present generation is running and can reach the bucket.
/// To find that none is takes [`ROLL_CALL_LASTS`](crate::ROLL_CALL_LASTS).
pub async fn check_not_running(bucket: &dyn Bucket) -> Result<(), ArchiveError> {
    let newest = Archive::find(bucket).await?.newest_segment().await?.ok_or(ArchiveError::Empty)?;
    let running = RollCall(newest.founding.cluster, newest.generation).call(bucket).await?;
    running.first().map_or(Ok(()), |&broker| Err(ArchiveError::StillRunning { broker }))
}

/// Fails if any broker of the archive's present generation left a heartbeat
/// [`LATELY`](crate::LATELY). It only reads.
pub async fn check_not_lately_running(
    bucket: &dyn Bucket,
    now: Timestamp,
) -> Result<(), ArchiveError> {
    let newest = Archive::find(bucket).await?.newest_segment().await?.ok_or(ArchiveError::Empty)?;
    // A growth keeps the logs of the generation before, and its own brokers have yet to start.
    let has_just_grown = matches!(newest.body, Body::Growth { .. });
    let first =
        if has_just_grown { Generation(newest.generation.0 - 1) } else { newest.generation };
    match BucketHeartbeat::recent(bucket, newest.founding.cluster, first..=newest.generation, now)
        .await?
    {
        Some(BucketHeartbeat { broker, at, .. }) => {
            let ago = Duration::from_millis(now.0.saturating_sub(at.0).try_into().unwrap_or(0));
            Err(ArchiveError::LatelyRunning { broker, ago })
        }
        None => Ok(()),
    }
}

/// The present generation's catalog, as far as the archive has it.
pub async fn archived_catalog(bucket: &dyn Bucket) -> Result<Catalog, ArchiveError> {
    Ok(read_catalog(Archive::find(bucket).await?).await?.0)
}

/// Likewise, or `own` if that is newer. It reads only the segments that `own` lacks, if they are still kept.
pub async fn archived_catalog_from(
    bucket: &dyn Bucket,
    own: &Catalog,
) -> Result<Catalog, ArchiveError> {
    let (archive, mut catalog) = (Archive::of(bucket, own.founding()), own.clone());
    let caught_up = async {
        catch_up(archive, &mut catalog).await?;
        archive.check_never_pruned(own.archive_end().next_segment).await
    };
    match caught_up.await {
        Ok(()) => Ok(catalog),
        Err(error @ ArchiveError::Bucket(_)) => Err(error),
        Err(_) => archived_catalog(bucket).await,
    }
}

/// Fails if a restore would begin from a catalog that this build does not run. It replays nothing.
pub async fn check_starting_point(bucket: &dyn Bucket, own: &Catalog) -> Result<(), ArchiveError> {
    let archive = Archive::of(bucket, own.founding());
    starting_point(archive, &archive.snapshots().await?, &mut Vec::new()).await.map(drop)
}

/// The catalog that [`restore`] would build now. It only reads, so no broker may be given it.
pub async fn rehearse_restore(bucket: &dyn Bucket, brokers: u16) -> Result<Catalog, ArchiveError> {
    let mut catalog = archived_catalog(bucket).await?;
    catalog.check_room_for_a_disaster()?;
    catalog.begin_generation(brokers, BootId(0));
    Ok(catalog)
}

/// Builds the next generation's catalog from the archive alone, and fences the generation before.
///
/// The result is read-only until `Resume`, and places its shards once `brokers` have registered.
/// `boot_id` must be drawn at random: it tells this restore's claim from a rival's.
pub async fn restore(
    bucket: &dyn Bucket,
    brokers: u16,
    boot_id: BootId,
) -> Result<Catalog, ArchiveError> {
    let (archive, body) =
        (Archive::find(bucket).await?, Body::Claim { brokers, by: boot_id, from_a_copy: false });
    loop {
        match try_restore(archive, &body).await {
            Err(ArchiveError::Overtaken { segment }) => archive.give_notice(segment).await?,
            result => return result,
        }
    }
}

/// The first step of a restore that is to spare a running cluster. Any that starts from now on
/// fills the segment after `checked` as soon as it can, and so defeats the claim.
pub async fn prepare_claim(bucket: &dyn Bucket, checked: &Catalog) -> Result<(), ArchiveError> {
    probe(bucket).await?;
    Archive::of(bucket, checked.founding()).declare_intent(checked.archive_end().next_segment).await
}

/// Like [`restore`], but only if the archive still ends where it did in `checked`, which was read
/// before the search for running brokers. It gives no notice: whoever fills a segment is running.
pub async fn restore_if_unchanged(
    bucket: &dyn Bucket,
    mut checked: Catalog,
    brokers: u16,
    boot_id: BootId,
) -> Result<Catalog, ArchiveError> {
    checked.check_room_for_a_disaster()?;
    let claim = checked.next_segment(Body::Claim { brokers, by: boot_id, from_a_copy: false });
    claim_if_unchanged(Archive::of(bucket, checked.founding()), &claim).await?;
    checked.replay(claim).map(|()| checked)
}

pub(crate) async fn claim_if_unchanged(
    archive: Archive<'_>,
    claim: &ArchiveSegment,
) -> Result<(), ArchiveError> {
    if archive.fill(claim.clone()).await? != *claim {
        return Err(ArchiveError::GrewMeanwhile);
    }
    // A claim in a segment that had been pruned fences nobody.
    match archive.check_never_pruned(claim.number).await {
        Err(ArchiveError::Overtaken { .. }) => Err(ArchiveError::GrewMeanwhile),
        outcome => outcome,
    }
}

async fn try_restore(archive: Archive<'_>, body: &Body) -> Result<Catalog, ArchiveError> {
    let (mut catalog, _) = try_read_catalog(archive).await?;
    catalog.check_room_for_a_disaster()?;
    probe(archive.bucket).await?;
    let first_tried = catalog.archive_end().next_segment;
    let claimed = claim(archive, &mut catalog, body).await;
    // A claim in a segment that had been pruned fences nobody.
    archive.check_never_pruned(first_tried).await?;
    claimed.map(|()| catalog)
}

/// Takes the first free segment. What a surviving cluster archives meanwhile is restored too.
///
/// A survivor that is busy, and nearer to the bucket, would win every race. So it is given notice,
/// and then stops within a few segments. That only bounds the time: the claim alone fences it.
async fn claim(
    archive: Archive<'_>,
    catalog: &mut Catalog,
    body: &Body,
) -> Result<(), ArchiveError> {
    archive.declare_intent(catalog.archive_end().next_segment).await?;
    loop {
        let held = archive.fill(catalog.next_segment(body.clone())).await?;
        let (number, won) = (held.number, held.body == *body);
        catalog.replay(held)?;
        if won {
            return Ok(());
        }
        archive.give_notice(number).await?;
        catch_up(archive, catalog).await?;
    }
}
