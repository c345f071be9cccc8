//! Regrouping: every broker rewrites the shared objects of its share of the shards, so that each topic's history
//! lies in objects of its own.
//!
//! Invariant: a step is made from an archived catalog, and nothing here matters until the catalog has accepted
//! it. So it may be dropped at any await, and two brokers that disagree on whose shard it is only waste work.
//!
//! A step copies the extents under one index object of the lowest level, revises the index above them, and
//! proposes `Erase`. It shares its numbers with erasure, so only one of two steps that race is recorded. The search
//! for orphans then deletes the shared objects. If replication goes on after a restore, only the restored
//! cluster's own regrouping saves its records from the lost cluster's deletion of those objects.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::{Instant, sleep};
use weir_bucket::{Bucket, Found, Pacer, find_unit, has_landed, make_objects, retry, store};
use weir_catalog::{Catalog, Command};
use weir_index::{Closed, Erasure, Extent, ObjectKey, Pace, Policy, ReadFailure, TopicObject};
use weir_types::{LogIndex, ShardId};

use crate::maintenance::find;
use crate::{Absence, CompactingBroker, check_holds_archive};

const TASK: &str = "regrouping";
/// It copies as fast as would clear its backlog in so many intervals, and so takes little more of the link than it needs.
const INTERVALS_TO_CATCH_UP: u32 = 20;
const LEAST_BYTES_PER_S: f64 = 16e6;
/// Each waits for the slowest of its GETs, and then of its PUTs. They share the memory.
const SLICES_AT_ONCE: u64 = 6;
/// At its peak, a step takes so many bytes of memory for each of an index object's.
const MEMORY_PER_INDEX_BYTE: u64 = 40;
const PUTS_IN_A_SLICE: usize = 16;
const LOOKS_AT_ONCE: usize = 64;
/// An object counts as damaged once it has failed for this long, while no other has begun to.
const DAMAGED_AFTER: Duration = Duration::from_secs(120);

type Trouble = Box<dyn Error + Send + Sync>;

#[derive(Clone, Debug)]
pub struct RegroupingConfig {
    /// How often it looks for work.
    pub interval: Duration,
    /// For the records that are on their way.
    pub memory_bytes: u64,
    /// For a step's tables. What would take more is passed over.
    pub table_bytes: u64,
    /// The most that it copies in a second. With 0 it passes over everything.
    pub bytes_per_s: u64,
    pub object_bytes: u64,
    /// An index object is passed over unless so many topics that last share objects under it.
    pub least_topics: usize,
    /// A topic lasts if it is not compacted, and its records have this long to live. With zero, every topic does.
    pub least_life: Duration,
    /// Names index objects. Draw it at random for each call of [`regroup`].
    pub seed: u64,
}

impl Default for RegroupingConfig {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            memory_bytes: 512 << 20,
            table_bytes: 2 << 30,
            bytes_per_s: 250_000_000,
            object_bytes: 16 << 20,
            least_topics: 32,
            least_life: Duration::from_secs(24 * 3600),
            seed: 0,
        }
    }
}

impl RegroupingConfig {
    /// With objects so small that every slice has room for one.
    pub fn with_memory(memory_bytes: u64, table_bytes: u64) -> Self {
        let usual = Self::default();
        let object_bytes = usual.object_bytes.min(memory_bytes / SLICES_AT_ONCE);
        Self { memory_bytes, table_bytes, object_bytes, ..usual }
    }
}

/// Of one broker's share.
#[derive(Clone, Copy, Debug, Default)]
pub struct RegroupingStats {
    /// The batches that it has yet to look at.
    pub behind_bytes: u64,
    /// The steps that replaced objects and were recorded.
    pub steps: u64,
    pub failures: u64,
    /// Of records, without the index and the looks.
    pub gets: u64,
    pub puts: u64,
    pub written_bytes: u64,
    pub index_bytes: u64,
}

/// Runs on every broker. It never returns.
pub async fn regroup(
    bucket: Arc<dyn Bucket>,
    broker: Arc<dyn CompactingBroker>,
    config: RegroupingConfig,
    stats: Arc<Mutex<RegroupingStats>>,
) {
    let worker = Worker { bucket: &*bucket, broker: &*broker, config, stats: &stats };
    let mut random = StdRng::seed_from_u64(worker.config.seed);
    let (mut memos, mut raised) = (BTreeMap::<ShardId, Memo>::new(), None);
    loop {
        let (shards, mut has_progressed, mut trouble) = (worker.due_shards(), false, None);
        memos.retain(|shard, _| shards.contains(shard));
        for shard in shards {
            let memo = memos.entry(shard).or_default();
            match worker.step(shard, memo, random.next_u64()).await {
                Ok(is_recorded) => has_progressed |= is_recorded,
                Err(why) => {
                    *memo = Memo {
                        given_up: memo.given_up,
                        suspects: memo.suspects.take(),
                        ..Memo::default()
                    };
                    worker.stats().failures += 1;
                    trouble = Some(format!(
                        "the history of shard {shard} stays in shared objects for now: {why}"
                    ));
                }
            }
        }
        if trouble != raised {
            broker.alarm(TASK, trouble.clone());
            raised = trouble;
        }
        if !has_progressed {
            sleep(worker.config.interval).await;
        }
    }
}

struct Worker<'a> {
    bucket: &'a dyn Bucket,
    broker: &'a dyn CompactingBroker,
    config: RegroupingConfig,
    stats: &'a Mutex<RegroupingStats>,
}

/// What one try at a shard's step leaves for the next.
#[derive(Default)]
struct Memo {
    landed: BTreeSet<ObjectKey>,
    /// Those that were seen beside the archive. Nothing deletes them while their step may be recorded, and
    /// to look again would take so long that erasure won every race.
    found: BTreeSet<ObjectKey>,
    /// Something up to here is lost or damaged, and must not hold up all that is later.
    given_up: LogIndex,
    /// The objects that have failed their checksums, and when the last of them first did.
    suspects: Option<(BTreeSet<ObjectKey>, Instant)>,
    /// Where regrouping stands, and the shard's count of steps when it was first seen there.
    stands: Option<(LogIndex, u32)>,
}

impl Memo {
    /// Of two steps that race, the quicker is recorded. So during a pass, erasure has a step between any two of
    /// regrouping's, whoever makes those. To wait for the end would not do: one pass may follow another for ever.
    fn has_its_turn(&mut self, erasure: &Erasure) -> bool {
        self.stands.take_if(|(at, _)| *at != erasure.regroups_from);
        let (_, steps) = *self.stands.get_or_insert((erasure.regroups_from, erasure.steps));
        erasure.pass.is_empty() || erasure.steps > steps
    }
}

impl Worker<'_> {
    /// Shards are dealt out in turn. They are few and each is much work, so a hash would leave brokers idle.
    fn due_shards(&self) -> Vec<ShardId> {
        let (catalog, brokers) = (self.broker.catalog(), self.broker.compactors());
        let is_mine = |shard: &ShardId| {
            brokers.get(usize::from(shard.0) % brokers.len().max(1)) == Some(&self.broker.id())
        };
        let shards = catalog.history().shards().filter(|it| is_mine(it) && self.may_run(&catalog));
        let behind = shards.map(|shard| (shard, catalog.history().bytes_to_regroup(shard)));
        let behind = Vec::from_iter(behind.filter(|&(_, bytes)| bytes > 0));
        self.stats().behind_bytes = behind.iter().map(|(_, bytes)| bytes).sum();
        behind.into_iter().map(|(shard, _)| shard).collect()
    }

    fn may_run(&self, catalog: &Catalog) -> bool {
        catalog.cluster_version().regroups_history()
            && catalog.is_writable()
            && self.broker.has_the_bucket()
    }

    /// Returns whether it was recorded.
    async fn step(&self, shard: ShardId, memo: &mut Memo, random: u64) -> Result<bool, Trouble> {
        loop {
            let archived = self.broker.archived_catalog().await;
            if !self.may_run(&archived) || !memo.has_its_turn(archived.history().erasure(shard)) {
                return Ok(false);
            }
            let found = match self.find_unit(&archived, shard, memo.given_up).await {
                Ok(Some(found)) => found,
                Ok(None) => return Ok(false),
                Err(failure) => return self.explain(failure, None, memo).await,
            };
            let Found { mut step, unit, damage } = found;
            if let Some(unit) = unit {
                if let Err(failure) = self.copy(&unit.plan.objects, &mut memo.landed).await {
                    return self.explain(failure, step.regrouped, memo).await;
                }
                // The next plan finds nearly all of its objects made.
                if self.is_outdated(&archived, shard) {
                    continue;
                }
                let made = unit.plan.objects.iter().map(|it| it.object.key);
                let mut made = Vec::from_iter(made.filter(|it| !memo.found.contains(it)));
                let index =
                    unit.revise_index(self.bucket, archived.history(), &mut step, random).await?;
                self.stats().index_bytes += index.iter().map(|it| it.size()).sum::<u64>();
                made.extend(index.iter().map(|it| it.key));
                match find(self.bucket, self.broker, made.clone()).await {
                    Ok(true) => memo.found.extend(made),
                    // What a rival's step does not name may have been deleted already.
                    Err(why) if !self.is_outdated(&archived, shard) => return Err(why),
                    Ok(false) | Err(_) => return Ok(false),
                }
            }
            let replaces = step.replaces.is_some();
            let is_recorded =
                matches!(self.broker.propose(Command::Erase(step)).await, Some(Ok(_)));
            if is_recorded {
                *memo = Memo::default();
                self.stats().steps += u64::from(replaces);
            }
            return damage.map_or(Ok(is_recorded), |it| Err(it.into()));
        }
    }

    async fn find_unit(
        &self,
        catalog: &Catalog,
        shard: ShardId,
        given_up: LogIndex,
    ) -> Result<Option<Found>, ReadFailure> {
        let RegroupingConfig { least_topics, least_life, object_bytes, bytes_per_s, .. } =
            self.config;
        // While the brokers know no time, nothing expires.
        let soon = self.broker.wall().map(|now| now + least_life);
        let class = |topic| catalog.retention_class(topic);
        let lasts = |it: &Extent| {
            let class = class(it.partition.topic);
            let expires_soon = |age| soon.is_some_and(|soon| it.max_timestamp + age < soon);
            let goes_soon =
                class.is_compacted || it.arrival.is_none() && class.time.is_some_and(expires_soon);
            catalog.uncompacted_start(it.partition).is_some_and(|start| start < it.end)
                && (least_life.is_zero() || !goes_soon)
        };
        let least_topics = if bytes_per_s == 0 { usize::MAX } else { least_topics };
        let most_index_bytes = self.config.table_bytes / MEMORY_PER_INDEX_BYTE;
        let policy =
            Policy { least_topics, object_bytes, most_index_bytes, lasts: &lasts, class: &class };
        find_unit(self.bucket, (catalog.history(), catalog.generation()), shard, given_up, &policy)
            .await
    }

    /// Whether the catalog would now refuse a step that is made by `then`, or may.
    fn is_outdated(&self, then: &Catalog, shard: ShardId) -> bool {
        let now = self.broker.catalog();
        let (was, is) = (then.history(), now.history());
        let from = was.erasure(shard).regroups_from;
        let mut ahead =
            was.roots(shard).iter().filter(|it| it.name.level > 0 && it.name.range.to > from);
        was.erasure(shard).steps != is.erasure(shard).steps
            || ahead
                .next()
                .is_some_and(|root| !is.roots(shard).iter().any(|it| it.name == root.name))
    }

    /// Nothing is wrong if deletion has overtaken the work. `unit` is where the failed one ends.
    async fn explain(
        &self,
        failure: ReadFailure,
        unit: Option<LogIndex>,
        memo: &mut Memo,
    ) -> Result<bool, Trouble> {
        let lost = match failure {
            ReadFailure::Missing(key) => match Absence::of(key, self.bucket, self.broker).await {
                Absence::Deleted => return Ok(false),
                Absence::Missing(key) => key,
                absence @ Absence::Unexplained(_) => return Err(absence.to_string().into()),
            },
            ReadFailure::Corrupt(key) if self.is_damaged(key, memo).await => key,
            _ => return Err(failure.into()),
        };
        memo.given_up = unit.unwrap_or(lost.range.to);
        Err(failure.into())
    }

    /// What is given up stays shared for good, so damage on the way must not pass for damage in the bucket.
    async fn is_damaged(&self, key: ObjectKey, memo: &mut Memo) -> bool {
        let (keys, since) = memo.suspects.get_or_insert_with(|| (BTreeSet::new(), Instant::now()));
        let others_are_sound =
            check_holds_archive(self.bucket, &self.broker.catalog()).await.is_ok();
        if keys.insert(key) || !others_are_sound {
            *since = Instant::now();
        }
        since.elapsed() >= DAMAGED_AFTER
    }

    /// Sees to it that all the objects are in the bucket. They are made in slices, in order.
    async fn copy(
        &self,
        objects: &[TopicObject],
        landed: &mut BTreeSet<ObjectKey>,
    ) -> Result<(), ReadFailure> {
        let wanted = Vec::from_iter(objects.iter().filter(|it| !landed.contains(&it.object.key)));
        let wanted = self.not_yet_made(&wanted).await?;
        let (mut slices, mut room) = (Vec::<Vec<&TopicObject>>::new(), 0);
        for object in wanted {
            if object.object.size() > room {
                slices.push(Vec::new());
                room = self.config.memory_bytes / SLICES_AT_ONCE;
            }
            room = room.saturating_sub(object.object.size());
            slices.last_mut().expect("one was begun").push(object);
        }
        let turns = tokio::sync::Mutex::new(());
        let copies = Vec::from_iter(slices.iter().map(|slice| self.copy_slice(slice, &turns)));
        stream::iter(copies).buffer_unordered(SLICES_AT_ONCE as usize).try_collect::<()>().await?;
        landed.extend(objects.iter().map(|it| it.object.key));
        Ok(())
    }

    /// An earlier try went through them in order, so the looks end at the first batch that finds nothing.
    async fn not_yet_made<'a>(
        &self,
        objects: &[&'a TopicObject],
    ) -> Result<Vec<&'a TopicObject>, ReadFailure> {
        let (mut absent, mut batches) = (Vec::new(), objects.chunks(LOOKS_AT_ONCE));
        for batch in batches.by_ref() {
            let look = |it: &&TopicObject| {
                let object = it.object;
                async move {
                    has_landed(self.bucket, object)
                        .await
                        .map_err(|why| ReadFailure::Bucket(object.key, why))
                }
            };
            let found =
                futures::future::try_join_all(Vec::from_iter(batch.iter().map(look))).await?;
            absent
                .extend(batch.iter().zip(&found).filter(|(_, found)| !**found).map(|(it, _)| *it));
            if !found.contains(&true) {
                break;
            }
        }
        absent.extend(batches.flatten());
        Ok(absent)
    }

    async fn copy_slice(
        &self,
        slice: &[&TopicObject],
        turns: &tokio::sync::Mutex<()>,
    ) -> Result<(), ReadFailure> {
        let bytes: u64 = slice.iter().map(|it| it.object.size()).sum();
        let within = self.config.interval * INTERVALS_TO_CATCH_UP;
        let needed = self.stats().behind_bytes as f64 / within.as_secs_f64();
        let bytes_per_s = needed.max(LEAST_BYTES_PER_S).min(self.config.bytes_per_s as f64);
        let over = Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        let turn = turns.lock().await;
        while self.broker.is_sealing_behind() {
            sleep(self.config.interval / 10).await;
        }
        let wait = async {
            sleep(over).await;
            drop(turn);
        };
        let work = async {
            let (objects, gets) = make_objects(self.bucket, slice).await?;
            self.stats().gets += gets as u64;
            // A burst would fill the link that replication needs.
            let pacer = Pacer::new(Pace { bytes, over });
            let paced = pacer.govern(self.bucket);
            let puts = Vec::from_iter(objects.into_iter().map(|closed| self.put(&paced, closed)));
            stream::iter(puts).buffer_unordered(PUTS_IN_A_SLICE).try_collect().await
        };
        futures::join!(wait, work).1
    }

    async fn put(&self, bucket: &dyn Bucket, closed: Closed) -> Result<(), ReadFailure> {
        let stored = retry(|| store(bucket, &closed)).await;
        stored.map_err(|why| ReadFailure::Bucket(closed.object.key, why))?;
        let stats = &mut *self.stats();
        stats.puts += 1;
        stats.written_bytes += closed.object.size();
        Ok(())
    }

    fn stats(&self) -> MutexGuard<'_, RegroupingStats> {
        self.stats.lock().expect("no holder panics")
    }
}
