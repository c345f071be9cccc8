//! Makes the catalog's next incarnation out of one broker's copy and the archive.
//!
//! The copy alone would not do. It may lack seals whose ranges the shards have dropped, and
//! maintenance would delete their objects as orphans. The archive alone would lose what the copy has
//! beyond it. Invariant: the result holds both, and is what a replay of the archive gives.

use std::collections::BTreeSet;

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Body, Catalog, Command};
use weir_types::{BootId, BrokerId};

use crate::replay::{catch_up, read_catalog};
use crate::store::Archive;

/// A catalog that takes this many segments from under the revival has a majority, and is at work.
const MOST_RACES_LOST: usize = 8;

/// Archives what only `survivor` has, and claims the segment after that, which stops the old voters
/// from archiving. The new voters are chosen from `up`. `boot_id` must be drawn at random, and
/// may be given again only until a log has been begun from the result.
pub async fn revive(
    bucket: &dyn Bucket,
    survivor: &Catalog,
    up: BTreeSet<BrokerId>,
    boot_id: BootId,
) -> Result<Catalog, ArchiveError> {
    let archive = Archive::find(bucket).await?;
    let mut catalog = match read_catalog(archive).await {
        Ok((catalog, _)) => catalog,
        Err(ArchiveError::Empty)
            if survivor.archive_end().next_segment == ArchiveSegmentNumber::FIRST =>
        {
            Catalog::found(survivor.founding())
        }
        Err(error) => return Err(error),
    };
    // An empty archive does not say how its keys go.
    let archive = Archive::of(bucket, catalog.founding());
    let (first_tried, claim) =
        (catalog.archive_end().next_segment, Body::Revival { up, by: boot_id });
    let mut races_lost = 0;
    loop {
        check_descent(survivor, &catalog)?;
        // The race that was lost may have been to an earlier try's claim.
        let own = match carried_over(archive, survivor, &catalog).await? {
            // In one segment, since the next try goes on from where that says it ends.
            Some(carried) => carried.carried_over_beyond(catalog.archive_end(), survivor),
            None => survivor.unarchived_beyond(catalog.archive_end()),
        };
        let own = own.filter(|own| follows_on(&catalog, own));
        // Every claim skips ids and offsets, so a bucket that loses its replies must not get many.
        if own.is_none() && ends_with_claim_by(archive, &catalog, boot_id).await? {
            archive.check_never_pruned(first_tried).await?;
            return Ok(catalog);
        }
        catalog.check_room_for_a_disaster()?;
        let body = own.unwrap_or_else(|| claim.clone());
        let held = archive.fill(catalog.next_segment(body.clone())).await?;
        let is_won = held.body == body;
        catalog.replay(held)?;
        if is_won && body == claim {
            // A claim in a segment that had been pruned fences nobody.
            archive.check_never_pruned(first_tried).await?;
            return Ok(catalog);
        }
        if !is_won {
            races_lost += 1;
            if races_lost == MOST_RACES_LOST {
                return Err(ArchiveError::CatalogIsAlive);
            }
            catch_up(archive, &mut catalog).await?;
        }
    }
}

/// Makes those changes again that the survivor's `uncertain` commands made beyond the archive. They may have
/// been confirmed. It comes after the claim, since until then the old log may go on without them.
pub async fn repeat_uncertain(
    bucket: &dyn Bucket,
    survivor: &Catalog,
    uncertain: Vec<Command>,
    revived: &mut Catalog,
) -> Result<(), ArchiveError> {
    if uncertain.is_empty() || !revived.holds_expiry() {
        return Ok(());
    }
    let archive = Archive::of(bucket, revived.founding());
    let (mut archived, mut through, mut is_claimed) = (Vec::new(), survivor.version(), false);
    for number in survivor.archive_end().next_segment.0..revived.archive_end().next_segment.0 {
        // If it is pruned, the archive has gone far beyond the survivor.
        let Some(segment) = archive.segment(ArchiveSegmentNumber(number)).await? else {
            return Ok(());
        };
        match segment.body {
            Body::Revival { .. } => is_claimed = true,
            Body::CarriedOver { through: carried, .. } => through = through.max(carried),
            Body::Founding => {}
            Body::Commands(commands) if !is_claimed => archived.extend(commands),
            // Its changes are later than the survivor's, and must not be undone.
            Body::Commands(_) | Body::Claim { .. } | Body::Growth { .. } => return Ok(()),
        }
    }
    revived.repeat_uncertain(survivor, uncertain, &archived, through);
    Ok(())
}

async fn ends_with_claim_by(
    archive: Archive<'_>,
    catalog: &Catalog,
    own: BootId,
) -> Result<bool, ArchiveError> {
    let end = catalog.archive_end();
    if end.claim.next() != end.next_segment {
        return Ok(false);
    }
    let last = archive.segment(end.claim).await?;
    Ok(last.is_some_and(|it| matches!(it.body, Body::Revival { by, .. } if by == own)))
}

/// A revival that was interrupted or called off leaves a claim, and the old log may have gone on
/// unawares. If no catalog has gone on from that claim, this returns `archived` with those changes.
async fn carried_over(
    archive: Archive<'_>,
    survivor: &Catalog,
    archived: &Catalog,
) -> Result<Option<Catalog>, ArchiveError> {
    if archived.incarnation() < survivor.incarnation() || survivor.is_archived() {
        return Ok(None);
    }
    // An earlier incarnation's survivor may have written just after this one's claim, and then ended.
    if archived.incarnation() == survivor.incarnation() {
        let next = archive.segment(survivor.archive_end().next_segment).await?;
        if !next.is_some_and(|it| matches!(it.body, Body::CarriedOver { .. })) {
            return Ok(None);
        }
    }
    let mut cut_off_at = None;
    for number in survivor.archive_end().next_segment.0..archived.archive_end().next_segment.0 {
        let Some(segment) = archive.segment(ArchiveSegmentNumber(number)).await? else {
            return Ok(None);
        };
        match segment.body {
            Body::Revival { .. } => cut_off_at = cut_off_at.or(Some(segment.after)),
            // An earlier try's, and the old log may have gone on since.
            Body::CarriedOver { through, .. } => {
                cut_off_at = Some(cut_off_at.unwrap_or(segment.after).max(through));
            }
            // Its changes are later than the survivor's, and must not be undone.
            _ if cut_off_at.is_some() => return Ok(None),
            Body::Founding | Body::Commands(_) | Body::Claim { .. } | Body::Growth { .. } => {}
        }
    }
    Ok(cut_off_at.map(|version| {
        let mut carried = archived.clone();
        carried.carry_over(survivor, version);
        carried
    }))
}

/// If every voter's disk was rolled back, they may have gone another way than the archive. One
/// command of theirs that cannot be replayed would spoil it for good.
fn follows_on(archived: &Catalog, body: &Body) -> bool {
    archived.clone().replay(archived.next_segment(body.clone())).is_ok()
}

/// The archive must be this cluster's, and hold all that the survivor knows to be archived.
pub(crate) fn check_descent(survivor: &Catalog, archived: &Catalog) -> Result<(), ArchiveError> {
    if archived.cluster() != survivor.cluster() {
        Err(ArchiveError::Foreign { found: archived.cluster() })
    } else if archived.generation() > survivor.generation() {
        Err(ArchiveError::Fenced { by: archived.generation() })
    } else if archived.archive_end().next_segment < survivor.archive_end().next_segment {
        Err(ArchiveError::EndsEarly { at: archived.archive_end().next_segment })
    } else {
        Ok(())
    }
}
