//! Writes the backlog to the archive's next segment, and tells the catalog how far that got.
//!
//! No timer is involved: a command is archived as soon as the PUT before it has ended, together
//! with whatever else arrived meanwhile. An idle cluster writes no segment.
//!
//! Segments are written one after another, each between two looks at the bucket. The look after one
//! runs beside the look before the next, so a busy archive takes two round trips for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{Either, try_join_all};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use weir_bucket::{find_upload, list_or_read, probe};
use weir_catalog::{
    Applied, ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Catalog, Command,
};
use weir_index::{BucketError, ObjectKey, Seal};
use weir_types::format;

use super::Maintenance;
use crate::home::make_home;
use crate::store::Archive;

pub(super) const TASK: &str = "archive";

const RETRY_AFTER: Duration = Duration::from_millis(500);
const PROBE_EVERY: Duration = Duration::from_secs(30);
/// A bucket that overwrites may keep each probe as a version.
const PROBE_AGAIN_AFTER: Duration = Duration::from_secs(10);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A restore that has given notice loses at most this many more segments to a busy leader.
const SEGMENTS_PER_LOOK_FOR_NOTICE: u64 = 16;
/// A notice only helps a restore to win, so a listing that takes longer is not worth the seals that wait.
const NOTICE_IS_SOUGHT_FOR: Duration = Duration::from_secs(6);
const LOOKS_AT_ONCE: usize = 64;
/// The others go on looking, but this broker then writes the segment again.
const SECONDED_WITHIN: Duration = Duration::from_secs(6);

/// Returns once the bucket is known to be this catalog's, and to honour create-only PUTs. Without
/// those, two leaders could both believe that they had filled a segment.
pub(super) async fn wait_for_usable_bucket(maintenance: &Maintenance<'_>) {
    let check = async || {
        maintenance.check_standing().await?;
        probe(maintenance.bucket).await.map_err(ArchiveError::from)
    };
    while let Err(error) = check().await {
        let overwrites = error == BucketError::IgnoresCreateOnly.into();
        let wait = if overwrites { PROBE_AGAIN_AFTER } else { RETRY_AFTER };
        maintenance.rest(TASK, Err(error.into()), wait).await;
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

/// Archives while the bucket honours create-only PUTs. A change of its settings can end that at any time.
pub(super) async fn run(maintenance: &Maintenance<'_>) {
    loop {
        tokio::select! {
            biased;
            () = until_it_overwrites(maintenance) => {}
            () = write_segments(maintenance) => unreachable!("archiving never ends"),
        }
        maintenance.rest(TASK, Err(BucketError::IgnoresCreateOnly.into()), PROBE_AGAIN_AFTER).await;
        wait_for_usable_bucket(maintenance).await;
    }
}

/// An idle cluster needs no fence, and so makes no request.
async fn until_it_overwrites(maintenance: &Maintenance<'_>) {
    let mut probed_at = maintenance.broker.catalog().archive_end().next_segment;
    loop {
        sleep(PROBE_EVERY).await;
        while let catalog = maintenance.broker.catalog()
            && catalog.archive_end().next_segment == probed_at
        {
            maintenance.broker.changed(catalog.version()).await;
        }
        probed_at = maintenance.broker.catalog().archive_end().next_segment;
        // Archiving raises the alarm for a bucket that fails.
        if probe(maintenance.bucket).await == Err(BucketError::IgnoresCreateOnly) {
            return;
        }
    }
}

async fn write_segments(maintenance: &Maintenance<'_>) {
    // Whether this leader's last write went in at the very end of the archive.
    let mut at_head = false;
    let (mut found_before, mut found_after) = Default::default();
    // The start of the next segment, if the look before it has been made already.
    let mut looked_at: Option<ArchiveSegment> = None;
    loop {
        let catalog = maintenance.broker.catalog();
        let start = looked_at.take().filter(|it| is_next(&catalog, it));
        let Some(mut segment) = catalog.segment_to_write() else {
            maintenance.broker.alarm(TASK, None);
            maintenance.broker.changed(catalog.version()).await;
            continue;
        };
        let archive = async {
            match start {
                Some(start) => end_before_further_seals(&mut segment, &start),
                None => look_before(maintenance, &segment, &mut found_before).await?,
            }
            let held = write(maintenance, &catalog, segment, at_head).await?;
            let finish = async {
                look_after(maintenance, &held, &mut found_after).await?;
                maintenance.broker.alarm(TASK, None);
                let archived = Command::Archived { segment: held.number, through: held.through() };
                Ok::<_, ArchiveError>(maintenance.broker.propose(archived).await)
            };
            let ahead = async { Ok(look_ahead(maintenance, &held).await) };
            futures::try_join!(finish, ahead)
        };
        match archive.await {
            Ok((answer, next)) => {
                (at_head, looked_at) = (true, next);
                if !matches!(answer, Some(Ok(_))) {
                    sleep(PROPOSE_AGAIN_AFTER).await;
                }
            }
            Err(error) => {
                // A request that got no answer says nothing against it.
                at_head &= matches!(&error, ArchiveError::Bucket(it) if it.is_transient());
                let error = match error {
                    // A new leader may have yet to hear that this segment was archived, and its objects released.
                    ArchiveError::Missing { .. } if is_behind(maintenance, &catalog).await => {
                        continue;
                    }
                    ArchiveError::Missing { .. } => {
                        maintenance.check_unclaimed(&catalog).await.err().unwrap_or(error)
                    }
                    _ => error,
                };
                maintenance.rest(TASK, Err(error.into()), RETRY_AFTER).await;
            }
        }
    }
}

async fn is_behind(maintenance: &Maintenance<'_>, catalog: &Catalog) -> bool {
    maintenance.broker.propose(Command::BARRIER).await;
    maintenance.broker.catalog().archive_end().next_segment != catalog.archive_end().next_segment
}

fn is_next(catalog: &Catalog, segment: &ArchiveSegment) -> bool {
    segment.number == catalog.archive_end().next_segment && catalog.would_write(segment)
}

/// The seals that have come since `start` was looked at are left for the segment after.
fn end_before_further_seals(segment: &mut ArchiveSegment, start: &ArchiveSegment) {
    let Body::Commands(commands) = &mut segment.body else { return };
    let is_further = |it: &Applied| it.version > start.through() && seal_of(it).is_some();
    commands.truncate(commands.iter().position(is_further).unwrap_or(commands.len()));
}

/// Makes the look before the segment that is to follow `held`, if seals wait for that one. After a
/// failure the look is made again in its turn, and reported then.
async fn look_ahead(
    maintenance: &Maintenance<'_>,
    held: &ArchiveSegment,
) -> Option<ArchiveSegment> {
    let next = maintenance.broker.catalog().segment_after(held)?;
    seals_in(&next).next()?;
    look_before(maintenance, &next, &mut BTreeSet::new()).await.ok().map(|()| next)
}

/// Keeps the archive from naming objects that went to another store, which would hinder a restore.
async fn look_before(
    maintenance: &Maintenance<'_>,
    segment: &ArchiveSegment,
    found: &mut BTreeSet<ObjectKey>,
) -> Result<(), ArchiveError> {
    let archive = maintenance.archive();
    let Some(last) = segment.number.previous().filter(|_| seals_in(segment).next().is_some())
    else {
        return Ok(());
    };
    let last = [last];
    let (segments, uploads) =
        futures::join!(find_segments(archive, &last), find_uploads(archive, segment, found));
    match segments.map(|()| uploads)? {
        // What is there already may be a claim.
        Err(_) if archive.segment(segment.number).await?.is_some() => Ok(()),
        uploads => uploads,
    }
}

/// An endpoint may lead to another store for a moment, where every PUT succeeds too. And the logs drop
/// what is archived. So the segment must lie beside the one before and beside its seals' objects, in
/// the store that the other brokers have.
async fn look_after(
    maintenance: &Maintenance<'_>,
    held: &ArchiveSegment,
    found: &mut BTreeSet<ObjectKey>,
) -> Result<(), ArchiveError> {
    let Some(last) = held.number.previous() else { return Ok(()) };
    let (archive, both) = (maintenance.archive(), [last, held.number]);
    let (segments, uploads, seconded) = futures::join!(
        find_segments(archive, &both),
        find_uploads(archive, held, found),
        timeout(SECONDED_WITHIN, maintenance.broker.seconded(held.number, held.through())),
    );
    segments.and(seconded.map_err(|_| ArchiveError::Unseconded)).inspect_err(|_| found.clear())?;
    uploads
}

fn seals_in(segment: &ArchiveSegment) -> impl Iterator<Item = Seal> {
    let commands = if let Body::Commands(commands) = &segment.body { &commands[..] } else { &[] };
    commands.iter().filter_map(seal_of)
}

fn seal_of(applied: &Applied) -> Option<Seal> {
    match format::decode(&applied.command) {
        Ok(Command::Seal(seal)) => Some(seal),
        _ => None,
    }
}

/// `found` names the uploads that need no second look, by their checkpoints.
async fn find_uploads(
    archive: Archive<'_>,
    segment: &ArchiveSegment,
    found: &mut BTreeSet<ObjectKey>,
) -> Result<(), ArchiveError> {
    let mut seals = BTreeMap::from_iter(seals_in(segment).map(|seal| (seal.checkpoint.key, seal)));
    found.retain(|checkpoint| seals.remove(checkpoint).is_some());
    let look = |(key, seal)| async move { find_upload(archive.bucket, &seal).await.map(|()| key) };
    let looks: Vec<_> =
        stream::iter(seals).map(look).buffer_unordered(LOOKS_AT_ONCE).collect().await;
    found.extend(looks.iter().flatten());
    match looks.into_iter().find_map(Result::err) {
        None => Ok(()),
        Some((key, BucketError::NotFound)) => {
            archive.check_never_pruned(segment.number).await?;
            Err(ArchiveError::Missing { key: key.to_string() })
        }
        Some((_, error)) => Err(error.into()),
    }
}

/// Returns what the segment holds afterwards.
async fn write(
    maintenance: &Maintenance<'_>,
    catalog: &Catalog,
    segment: ArchiveSegment,
    at_head: bool,
) -> Result<ArchiveSegment, ArchiveError> {
    let held = fill_or_give_way(maintenance.archive(), catalog, segment, at_head).await?;
    maintenance.check_own(catalog, &held).await?;
    // If every disk is an old copy, the segment may have been free only because it was pruned, and
    // the catalog would accept it all the same. Once this leader has written at the archive's head,
    // only its own successors prune, and the catalog rejects a segment that they have passed.
    if !at_head {
        maintenance.archive().check_never_pruned(held.number).await?;
    }
    Ok(held)
}

/// Fails unless one store has all these segments.
async fn find_segments(
    archive: Archive<'_>,
    numbers: &[ArchiveSegmentNumber],
) -> Result<(), ArchiveError> {
    let list = || async { archive.segments(numbers[0]).await.ok() };
    let by_reads = try_join_all(numbers.iter().map(|&it| archive.has_segment(it)));
    let has_all = match list_or_read(list, by_reads).await {
        Either::Left(listed) => numbers.iter().all(|number| listed.contains(number)),
        Either::Right(found) => !found?.contains(&false),
    };
    if has_all {
        return Ok(());
    }
    archive.check_never_pruned(numbers[0].next()).await?;
    // A listing may lag.
    for &number in numbers {
        archive.existing_segment(number).await?;
    }
    Ok(())
}

/// Returns what the segment holds. Once a restore has given notice, the segment is left free for its
/// claim, and is only read.
async fn fill_or_give_way(
    archive: Archive<'_>,
    catalog: &Catalog,
    segment: ArchiveSegment,
    at_head: bool,
) -> Result<ArchiveSegment, ArchiveError> {
    let has_notice = async {
        let listed = archive.has_notice(catalog.archive_end().claim);
        // A leader that has begun to give way is not at the head, and so goes on doing so.
        match at_head {
            true => Ok(matches!(timeout(NOTICE_IS_SOUGHT_FOR, listed).await, Ok(Ok(true)))),
            false => listed.await,
        }
    };
    if segment.number.0.is_multiple_of(SEGMENTS_PER_LOOK_FOR_NOTICE) && has_notice.await? {
        return archive.segment(segment.number).await?.ok_or(ArchiveError::GivingWay);
    }
    archive.fill(segment).await
}
