//! Deletes the objects in which every extent has been released, by a log start or a topic's end.
//!
//! Invariant (I8): the proof comes from an archived catalog. The catalog forgets an object only
//! after it is deleted, so the list of what to delete needs no storage of its own, and a leader that
//! is dropped halfway leaves its successor the same proof.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use weir_bucket::{KEYS_PER_DELETE, retry, sweep};
use weir_catalog::{Catalog, Command};
use weir_index::{Extent, ObjectKey};
use weir_types::ShardId;

use super::{Maintenance, Trouble, horizon};

const INDEX_READS_PER_STEP: usize = 16;
/// So many shards share the rate of deletion. A busy one makes 64 objects a second
/// for topics that expire, so one rate for any number of shards would fall behind for good.
const SHARDS_PER_RATE: usize = 5;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // Until the catalog or the horizon moves on from these versions, a sweep would find nothing.
    let mut swept = None;
    loop {
        let mut result = Ok(());
        let catalog = maintenance.broker.catalog();
        let version = (catalog.version(), maintenance.horizon(&catalog).map(|it| it.version()));
        drop(catalog);
        if swept != Some(version) {
            match sweep_all(maintenance).await {
                Ok(all_heard) => swept = all_heard.then_some(version),
                Err(trouble) => result = Err(trouble),
            }
        }
        maintenance.rest("deletion", result, maintenance.config.chore_interval).await;
    }
}

/// Takes all the shards a step at a time, so that neither a long nor a failing one starves the
/// rest. Returns whether the catalog heard of every step.
async fn sweep_all(maintenance: &Maintenance<'_>) -> Result<bool, Trouble> {
    let mut shards: Vec<_> =
        maintenance.broker.catalog().history().shards().map(|it| (it, Scope::All)).collect();
    let (mut all_heard, mut last_trouble) = (true, None);
    while !shards.is_empty() {
        let _turn = maintenance.deleting.lock().await;
        let catalog = maintenance.archived_catalog().await;
        let Some(horizon) = maintenance.horizon(&catalog) else { break };
        let round = std::mem::take(&mut shards);
        let groups =
            round.chunks(SHARDS_PER_RATE).map(|it| step_each(maintenance, &catalog, &horizon, it));
        for (shard, step) in join_all(groups).await.into_iter().flatten() {
            match step {
                Ok(Step::Finished) => {}
                Ok(Step::More(scope)) => shards.push((shard, scope)),
                Ok(Step::Unheard) => all_heard = false,
                Err(trouble) => {
                    all_heard = false;
                    last_trouble = trouble.or(last_trouble);
                }
            }
        }
        // A large deletion takes hours, and an earlier one's trouble must not stand for that long.
        maintenance.broker.alarm("deletion", last_trouble.as_ref().map(Trouble::to_string));
    }
    last_trouble.map_or(Ok(all_heard), Err)
}

/// A sweep goes from old to new, and a deleted topic may reach back for months. So while one is being
/// swept, every other step leaves it out.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    All,
    LiveTopics,
}

enum Step {
    Finished,
    More(Scope),
    /// The objects are gone, but the catalog may not have heard so.
    Unheard,
}

/// Side by side, since each step makes many requests in a row. A failure has no trouble if it was explained away.
async fn step_each(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    horizon: &Catalog,
    shards: &[(ShardId, Scope)],
) -> Vec<(ShardId, Result<Step, Option<Trouble>>)> {
    let pace = &Pace::default();
    let steps = shards.iter().map(|&(shard, scope)| async move {
        match step(maintenance, archived, horizon, shard, scope, pace).await {
            Ok(step) => (shard, Ok(step)),
            Err(trouble) => (shard, Err(maintenance.explain(Err(trouble)).await.err())),
        }
    });
    join_all(steps).await
}

async fn step(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    horizon: &Catalog,
    shard: ShardId,
    scope: Scope,
    pace: &Pace,
) -> Result<Step, Trouble> {
    let start = |partition| horizon::start(horizon, archived, partition);
    let unswept = archived.history().holdings_in(shard).filter(|it| it.swept < it.end);
    let deleted = unswept.filter(|it| start(it.partition).is_none());
    let deleted = BTreeMap::from_iter(deleted.map(|it| (it.partition, it.swept)));
    // One that is left out counts as live from where it has been swept to.
    let left_out = |partition| deleted.get(&partition).filter(|_| scope == Scope::LiveTopics);
    let starts = |partition| start(partition).or(left_out(partition).copied());
    let (history, kept) = (archived.history(), horizon.history().checkpoints_from(shard));
    let found = sweep(maintenance.bucket, history, shard, &starts, kept, INDEX_READS_PER_STEP);
    let finished = if scope == Scope::All { Step::Finished } else { Step::More(Scope::All) };
    let found = match found.await {
        Ok(Some(found)) => found,
        // A step with every topic comes last, and meets whatever one without did.
        Err(failure) if scope == Scope::All => return Err(failure.into()),
        Ok(None) | Err(_) => return Ok(finished),
    };
    // While records keep expiring, the start has left such an extent by now, and a later sweep takes it whole.
    let stays =
        |it: &&Extent| archived.uncompacted_start(it.partition).is_some_and(|start| start < it.end);
    let mut trimming = found.swept.clone();
    if let Some(left) = &mut trimming.left {
        let ranges = found.straddled.iter().filter(stays).map(|it| it.object.range);
        ranges.for_each(|range| left.add(range.from, range.to));
    }
    maintenance.delete(archived, &found.doomed, pace).await?;
    let trims = |catalog: &Catalog| catalog.cluster_version().trims_extents();
    let swept = if trims(archived) { trimming.clone() } else { found.swept };
    let mut answer = maintenance.broker.propose(Command::Swept(swept)).await;
    // The upgrade plans a pass only for the sweeps that were recorded before it.
    if !trims(archived) && trims(&maintenance.broker.catalog()) {
        answer = maintenance.broker.propose(Command::Swept(trimming)).await;
    }
    Ok(match answer {
        Some(Ok(_)) if !found.more => match found.obstacle {
            Some(failure) if scope == Scope::All => return Err(failure.into()),
            _ => finished,
        },
        Some(Ok(_)) if scope == Scope::All && !deleted.is_empty() => Step::More(Scope::LiveTopics),
        Some(Ok(_)) => Step::More(Scope::All),
        Some(Err(_)) | None => Step::Unheard,
    })
}

/// A rate of deletion that several shards share. It holds the time until which that is used up.
#[derive(Default)]
pub(super) struct Pace(Mutex<Option<Instant>>);

impl Pace {
    /// Returns when the turn begins.
    fn reserve(&self, turn: Duration) -> Instant {
        let (mut used_until, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        let begins = used_until.map_or(now, |it| it.max(now));
        *used_until = Some(begins + turn);
        begins
    }
}

impl Maintenance<'_> {
    /// Deletes each batch before it begins the next, at the configured rate.
    pub(super) async fn delete(
        &self,
        archived: &Catalog,
        batches: &[Vec<ObjectKey>],
        pace: &Pace,
    ) -> Result<(), Trouble> {
        if batches.iter().all(Vec::is_empty) {
            return Ok(());
        }
        // I8: a cluster deletes only its own objects.
        if let Some(key) =
            batches.iter().flatten().find(|it| it.range.cluster != archived.cluster())
        {
            return Err(format!(
                "{key} is another cluster's, so nothing was deleted; run `weir verify`"
            )
            .into());
        }
        self.check_standing().await?;
        let per_second = self.config.deletes_per_second.max(1);
        // A request holds no more than a second's worth.
        let per_request = KEYS_PER_DELETE.min(per_second as usize);
        for keys in batches.iter().flat_map(|batch| batch.chunks(per_request)) {
            let keys = keys.iter().filter(|key| !archived.is_seed(key));
            let keys: Vec<_> = keys.map(ToString::to_string).collect();
            if !keys.is_empty() {
                let turn = Duration::from_secs(keys.len() as u64) / per_second;
                let begins = pace.reserve(turn);
                if begins > Instant::now() {
                    sleep_until(begins).await;
                }
                retry(|| self.bucket.delete(&keys)).await?;
                sleep_until(begins + turn).await;
            }
        }
        Ok(())
    }
}
