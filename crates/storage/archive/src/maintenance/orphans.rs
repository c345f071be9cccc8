//! Deletes the objects that were uploaded and can never be recorded.
//!
//! A listing only suggests where to look: each key is judged against an archived catalog (I8), and
//! one that cannot be judged is left alone. The listing repeats for ever, because a PUT can land
//! at any time after it was given up. A pass over petabytes takes hours, so the catalog keeps its
//! position, and neither an outage nor a change of leader sends it back to the start.

use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use weir_bucket::{Judge, LISTING_PAGE, Listed, Listing, ObjectStatus};
use weir_catalog::Command;
use weir_index::{Kind, ObjectKey, RangeName};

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
    let _turn = maintenance.deleting.lock().await;
    let archived = maintenance.archived_catalog().await;
    let mut judge = Judge::new(
        maintenance.bucket,
        archived.history(),
        archived.cluster(),
        archived.generation(),
    );
    // The history remembers only so many superseded checkpoints, and the others look like orphans.
    let horizon = maintenance.horizon(&archived);
    let is_kept = |key: &ObjectKey| {
        let RangeName { shard, to, .. } = key.range;
        let was_needed = horizon.as_ref().map(|it| it.history()).is_none_or(|then| {
            let mut chain =
                then.checkpoint_bases(shard).iter().copied().chain(then.checkpoint(shard));
            to > then.recorded_end(shard) || chain.any(|it| it.key == *key)
        });
        key.kind == Kind::Checkpoint && to < archived.recorded_end(shard) && was_needed
    };
    let mut orphans = Vec::new();
    for page in listed.chunks(LISTING_PAGE) {
        for key in page.iter().filter_map(|listed| ObjectKey::parse(&listed.key)) {
            let incarnation = archived.shard_incarnation(key.range.shard);
            if !is_kept(&key)
                && matches!(judge.status(&key, incarnation).await?, ObjectStatus::Orphan)
            {
                orphans.push(key);
            }
        }
        // A page takes milliseconds, and the thread is shared.
        yield_now().await;
    }
    maintenance.delete(&archived, &[orphans]).await
}
