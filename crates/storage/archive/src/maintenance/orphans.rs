//! Deletes the objects that were uploaded and can never be recorded, and those that erasure or regrouping has replaced.
//!
//! A listing only suggests where to look: each key is judged against an archived catalog (I8), and
//! one that cannot be judged is left alone. The listing repeats for ever, because a PUT can land
//! at any time after it was given up. A pass over petabytes takes hours, so the catalog keeps its
//! position, and neither an outage nor a change of leader sends it back to the start.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use weir_bucket::{Judge, LISTING_PAGE, Listed, Listing, ObjectStatus};
use weir_catalog::{Catalog, Command};
use weir_index::{Kind, ObjectKey, RangeName, ReadFailure, Spans, Swept};

use super::deletion::Pace;
use super::{Maintenance, Trouble};

/// Each time costs a segment of the archive.
const SAVE_POSITION_EVERY: Duration = Duration::from_secs(10);

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // A change of leader is what makes orphans, but their ranges are not yet sealed again.
    sleep(maintenance.config.orphan_interval).await;
    loop {
        let result = search(maintenance).await;
        maintenance.rest("orphans", result, maintenance.config.orphan_interval).await;
    }
}

async fn search(maintenance: &Maintenance<'_>) -> Result<(), Trouble> {
    let saved = || maintenance.broker.catalog().orphan_search().cloned();
    let mut listing = Listing::new(maintenance.bucket, saved());
    let (mut result, mut saved_at) = (Ok(()), Instant::now());
    loop {
        match listing.next().await {
            Ok(listed) => {
                let cleared = clear(maintenance, &listed).await;
                result = result.and(maintenance.explain(cleared).await);
            }
            Err(error) => {
                maintenance
                    .rest("orphans", Err(error.into()), maintenance.config.orphan_interval)
                    .await;
                continue;
            }
        }
        // A pass takes hours, and the alarm must neither wait nor last for that long.
        maintenance.broker.alarm("orphans", result.as_ref().err().map(Trouble::to_string));
        let position = listing.position().cloned();
        let is_over = position.is_none();
        if position != saved() && (is_over || saved_at.elapsed() >= SAVE_POSITION_EVERY) {
            maintenance.broker.propose(Command::SearchedForOrphans { position }).await;
            saved_at = Instant::now();
        }
        if is_over {
            return result;
        }
        sleep(maintenance.config.orphan_page_pause).await;
    }
}

async fn clear(maintenance: &Maintenance<'_>, listed: &[Listed]) -> Result<(), Trouble> {
    let turn = maintenance.deleting.lock().await;
    let archived = maintenance.archived_catalog().await;
    let horizon = maintenance.horizon(&archived);
    let mut judge = judge_by(maintenance, &archived);
    let mut earlier_judge = horizon.as_ref().map(|it| judge_by(maintenance, it));
    // A replaced object looks like any other orphan, and a copy of the bucket may still need it.
    let may_be_replaced = |key: &ObjectKey| {
        let steps_then =
            horizon.as_ref().map_or(0, |it| it.history().erasure(key.range.shard).steps);
        key.kind != Kind::Checkpoint
            && archived.history().erasure(key.range.shard).last_replacing > steps_then
    };
    // The history remembers only so many superseded checkpoints, and the others look like orphans.
    let is_kept = |key: &ObjectKey| {
        let RangeName { shard, to, .. } = key.range;
        let was_needed = horizon.as_ref().map(|it| it.history()).is_none_or(|then| {
            let mut chain =
                then.checkpoint_bases(shard).iter().copied().chain(then.checkpoint(shard));
            to > then.recorded_end(shard) || chain.any(|it| it.key == *key)
        });
        // A restore from a copy replaces the newest one by another at the same index.
        let is_inherited = key.range.generation < archived.generation();
        let end = archived.recorded_end(shard);
        key.kind == Kind::Checkpoint && (to < end || (to == end && is_inherited)) && was_needed
    };
    let (mut orphans, mut at_risk) = (Vec::new(), BTreeMap::<_, Spans>::new());
    for page in listed.chunks(LISTING_PAGE) {
        for key in page.iter().filter_map(|listed| ObjectKey::parse(&listed.key)) {
            let incarnation = archived.shard_incarnation(key.range.shard);
            if is_kept(&key) {
                continue;
            }
            let status = judge.status(&key, incarnation).await?;
            if let ObjectStatus::Replaces(named) = status {
                maintenance.erasure.demand(named);
                at_risk.entry(key.range.shard).or_default().add(key.range.from, key.range.to);
            } else if status == ObjectStatus::Orphan
                && (!may_be_replaced(&key) || was_orphan(earlier_judge.as_mut(), &key).await?)
            {
                orphans.push(key);
            }
        }
        // A page takes milliseconds, and the thread is shared.
        yield_now().await;
    }
    // No earlier generation deletes a revision of this one's.
    for (shard, spans) in at_risk {
        let (reached, deleted, roots, checkpoints_through, regrouped) = Default::default();
        let left = Some(spans);
        let swept = Swept { shard, reached, deleted, roots, checkpoints_through, left, regrouped };
        maintenance.broker.propose(Command::Swept(swept)).await;
    }
    // Keys that deletion has taken since the listing count as orphans. Over a slow bucket those take minutes.
    drop(turn);
    maintenance.delete(&archived, &[orphans], &Pace::default()).await
}

fn judge_by<'a>(maintenance: &Maintenance<'a>, catalog: &'a Catalog) -> Judge<'a> {
    Judge::new(maintenance.bucket, catalog.history(), catalog.cluster(), catalog.generation())
}

/// Whether the horizon proves that neither it nor any catalog since has needed the object.
async fn was_orphan(horizon: Option<&mut Judge<'_>>, key: &ObjectKey) -> Result<bool, ReadFailure> {
    let Some(horizon) = horizon else { return Ok(false) };
    match horizon.status(key, key.range.incarnation).await {
        // A sweep has deleted an index object that the horizon names. A later horizon will not name it.
        Err(ReadFailure::Missing(_)) => Ok(false),
        status => Ok(status? == ObjectStatus::Orphan),
    }
}
