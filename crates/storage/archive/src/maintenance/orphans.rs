//! Deletes the objects that were uploaded and can never be recorded.
//!
//! A listing only suggests where to look: each key is judged against an archived catalog (I8), and
//! one that cannot be judged is left alone. The listing repeats for ever, because a PUT can land
//! at any time after it was given up. A pass over petabytes takes hours, so the catalog keeps its
//! position, and neither an outage nor a change of leader sends it back to the start.
//!
//! A late PUT can also bring back extents that were erased, behind the sweep. Those are erased again from here,
//! and so are those that a sweep passed before the cluster could erase.

use std::iter::Peekable;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use weir_bucket::{
    IndexMemory, Judge, LISTING_PAGE, Listed, Listing, ObjectStatus, PartlyReleased,
    list_all_stored,
};
use weir_catalog::Command;
use weir_index::{Kind, ObjectKey, RangeName, Role, StoredKey, StoredKeys};

use super::{Maintenance, Trouble};

/// Each time costs a segment of the archive.
const SAVE_POSITION_EVERY: Duration = Duration::from_secs(10);
const TURNS_PER_CHORE: u32 = 4;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // A change of leader is what makes orphans, but their ranges are not yet sealed again.
    sleep(maintenance.config.orphan_interval).await;
    // It takes every page of the index, so one whole pass for each leader has to do.
    let mut is_thorough = !maintenance.broker.catalog().founding().version.has_remnants();
    loop {
        let catalog = maintenance.broker.catalog();
        let is_whole =
            catalog.orphan_search().is_none() && catalog.cluster_version().has_remnants();
        drop(catalog);
        let result = search(maintenance, is_thorough).await;
        is_thorough &= !(is_whole && result.is_ok());
        maintenance.rest("orphans", result, maintenance.config.orphan_interval).await;
    }
}

async fn search(maintenance: &Maintenance<'_>, is_thorough: bool) -> Result<(), Trouble> {
    let saved = || maintenance.broker.catalog().orphan_search().cloned();
    let mut listing = Listing::new(maintenance.bucket, saved());
    let (mut result, mut saved_at) = (Ok(()), Instant::now());
    loop {
        match listing.next().await {
            Ok(listed) => {
                let mut objects =
                    Vec::from_iter(by_object(&listed)).into_iter().enumerate().peekable();
                let mut memory = IndexMemory::default();
                while objects.peek().is_some() {
                    let cleared =
                        match clear(maintenance, &mut objects, &mut memory, is_thorough).await {
                            Ok(shared) => erase(maintenance, &shared).await,
                            Err(trouble) => {
                                // Its neighbours would each fail in turn.
                                objects.by_ref().for_each(drop);
                                Err(trouble)
                            }
                        };
                    result = result.and(maintenance.explain(cleared).await);
                }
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

/// Deletes the orphans, and returns the objects in which extents lie behind the sweep. It takes only
/// as many as it can judge in a short turn, since deletion waits meanwhile.
async fn clear(
    maintenance: &Maintenance<'_>,
    objects: &mut Peekable<impl Iterator<Item = (usize, (ObjectKey, StoredKeys))>>,
    memory: &mut IndexMemory,
    is_thorough: bool,
) -> Result<Vec<PartlyReleased>, Trouble> {
    let _turn = maintenance.deleting.lock().await;
    let archived = maintenance.archived_catalog().await;
    let mut judge = Judge::new(
        maintenance.bucket,
        archived.history(),
        archived.cluster(),
        archived.generation(),
    );
    // To read the way down the index again could take all of a turn.
    judge.memory = std::mem::take(memory);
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
    let (mut orphans, mut others, mut shared) = (Vec::new(), Vec::new(), Vec::new());
    let turn_ends = Instant::now() + maintenance.config.chore_interval / TURNS_PER_CHORE;
    while let Some((number, (key, stored))) = objects.next() {
        let incarnation = archived.shard_incarnation(key.range.shard);
        let added = || stored.0.iter().filter(|it| it.role != Role::Original);
        // The rest of its keys may be in the listing's step before, or in the next.
        let is_at_an_edge = number == 0 || objects.peek().is_none();
        let may_hold_erased = archived.cluster_version().has_remnants()
            && (added().next().is_some() || is_thorough && !stored.0.is_empty());
        if !is_kept(&key) {
            match judge.status(&key, incarnation).await? {
                ObjectStatus::Orphan => {
                    orphans.push(key);
                    others.extend(added().map(ToString::to_string));
                }
                ObjectStatus::Named if may_hold_erased => {
                    let starts = |partition| archived.uncompacted_start(partition);
                    let found = judge.unswept_in(&key).await?.and_then(|(object, unswept)| {
                        PartlyReleased::behind_the_sweep(&object, &unswept, &starts)
                    });
                    shared.extend(found.filter(|it| is_at_an_edge || !it.is_erased_from(&stored)));
                }
                ObjectStatus::Named | ObjectStatus::Pending | ObjectStatus::Foreign => {}
            }
        }
        // A page takes milliseconds, and the thread is shared.
        if (number + 1) % LISTING_PAGE == 0 || may_hold_erased || objects.peek().is_none() {
            yield_now().await;
        }
        if Instant::now() > turn_ends {
            break;
        }
    }
    *memory = judge.memory;
    maintenance.delete_with(&archived, others, &[orphans]).await?;
    Ok(shared)
}

/// A data object's keys are listed one after another.
fn by_object(listed: &[Listed]) -> impl Iterator<Item = (ObjectKey, StoredKeys)> + Send {
    let parse = |it: &Listed| match StoredKey::parse(&it.key, it.size) {
        Some(key) => Some((key.object, Some(key))),
        None => Some((ObjectKey::parse(&it.key)?, None)),
    };
    let mut keys = listed.iter().filter_map(parse).peekable();
    std::iter::from_fn(move || {
        let (object, first) = keys.next()?;
        let mut stored = StoredKeys(Vec::from_iter(first));
        while let Some((_, next)) = keys.next_if(|(of, _)| *of == object) {
            stored.0.extend(next);
        }
        Some((object, stored))
    })
}

/// Takes whichever step is due for each. A later pass takes the other.
async fn erase(maintenance: &Maintenance<'_>, shared: &[PartlyReleased]) -> Result<(), Trouble> {
    let failed = maintenance.copy_out_of(shared).await?;
    let mut listed =
        list_all_stored(maintenance.bucket, shared.iter().map(|it| it.object).collect()).await?;
    let mut keys = Vec::new();
    for object in shared {
        let stored = &mut listed.remove(&object.object).unwrap_or_default();
        keys.extend(maintenance.superfluous(object, stored));
    }
    maintenance.delete_with(&maintenance.broker.catalog(), keys, &[]).await?;
    failed.into_iter().next().map_or(Ok(()), |(_, failure)| Err(failure.into()))
}
