//! Makes one step of a shard's regrouping: finds the next index object whose shared objects are worth rewriting
//! by topic, copies their extents, and revises the index above them as a step of erasure does.
//!
//! Invariant: a step is made from one history, and deletes nothing. What it replaces is an orphan once the
//! catalog has recorded it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_index::{
    Attempt, BucketError, Closed, ErasureStep, History, ObjectKey, ObjectRef, Place, Policy,
    RangeName, ReadFailure, Regrouping, Revision, Root, RootName, Table, TopicObject, revise_index,
};
use weir_types::{Generation, LogIndex, ShardId};

use crate::read::read_patiently;
use crate::{Bucket, read_index, retry, store};

/// A step passes over so many index objects that it had to read, and then saves its progress.
const INDEX_READS_PER_STEP: usize = 16;
const GETS_AT_ONCE: usize = 64;

/// What the next step is to do.
pub struct Found {
    /// As yet it replaces nothing.
    pub step: ErasureStep,
    pub unit: Option<Unit>,
    /// Why it passed over an index object that it could not read.
    pub damage: Option<ReadFailure>,
}

/// An index object of the lowest level, and what is to lie under it.
pub struct Unit {
    pub plan: Regrouping,
    root: RootName,
    /// Each index object from that one up to the root's, with the table that points into it.
    path: Vec<(ObjectKey, Arc<Table>)>,
}

/// `None` if regrouping has caught up with the folds. It also passes over what ends at or before `given_up`.
pub async fn find_unit(
    bucket: &dyn Bucket,
    (history, generation): (&History, Generation),
    shard: ShardId,
    given_up: LogIndex,
    policy: &Policy<'_>,
) -> Result<Option<Found>, ReadFailure> {
    let erasure = history.erasure(shard);
    let (from, reads, damage) = (erasure.regroups_from, 0, None);
    let mut search =
        Search { bucket, history, generation, policy, through: from.max(given_up), reads, damage };
    let mut unit = None;
    // Ranges that a restore has left between index objects are about to be folded, and must not be passed.
    let ahead = history.roots(shard).iter().filter(|it| it.name.range.to > search.through);
    for root in Vec::from_iter(ahead.take_while(|it| it.name.level > 0)) {
        unit = search.under(root.name, root.table.clone()).await?;
        if unit.is_some() || search.is_spent() {
            break;
        }
    }
    let step = ErasureStep {
        shard,
        generation,
        number: erasure.steps.saturating_add(1),
        through: LogIndex(0),
        skipped: Default::default(),
        replaces: None,
        regrouped: Some(search.through),
    };
    Ok((search.through > from).then_some(Found { step, unit, damage: search.damage }))
}

struct Search<'a> {
    bucket: &'a dyn Bucket,
    history: &'a History,
    generation: Generation,
    policy: &'a Policy<'a>,
    through: LogIndex,
    reads: usize,
    damage: Option<ReadFailure>,
}

impl Search<'_> {
    async fn under(
        &mut self,
        root: RootName,
        table: Arc<Table>,
    ) -> Result<Option<Unit>, ReadFailure> {
        let through = self.through;
        let ahead = table.by_object().into_iter().filter(|(it, _)| it.key.range.to > through);
        let ahead = Vec::from_iter(ahead.map(|(it, all)| (it, self.policy.pays_for(all.iter()))));
        for (index, may_pay) in ahead {
            let (range, level) = (index.key.range, index.key.kind.level());
            // A fold after a restore may have taken in ranges that had been passed.
            let is_ahead = level > 1 || level == 1 && range.from >= self.through;
            let is_due = may_pay && is_ahead && index.size() <= self.policy.most_index_bytes;
            if is_due && self.is_spent() {
                return Ok(None);
            }
            let mut unit = None;
            match if is_due { self.read(&index).await? } else { None } {
                Some(below) if level == 1 => {
                    self.reads += 1;
                    let range = RangeName { generation: self.generation, ..range };
                    let plan = Regrouping::plan(self.history, &below, range, self.policy);
                    unit = plan.map(|plan| Unit { plan, root, path: Vec::new() });
                }
                Some(below) => {
                    unit = Box::pin(self.under(root, below.into())).await?;
                    if unit.is_none() && self.is_spent() {
                        return Ok(None);
                    }
                }
                None => {}
            }
            if level <= 1 || unit.is_none() {
                self.through = range.to;
            }
            if let Some(mut unit) = unit {
                unit.path.push((index.key, table));
                return Ok(Some(unit));
            }
        }
        Ok(None)
    }

    /// `None` if its bytes are as they were written and make no sense, since that must not hold up all the later ones.
    async fn read(&mut self, index: &ObjectRef) -> Result<Option<Table>, ReadFailure> {
        match read_index(self.bucket, index).await {
            Err(why @ ReadFailure::Unreadable(..)) => {
                self.damage = Some(why);
                Ok(None)
            }
            below => below.map(Some),
        }
    }

    fn is_spent(&self) -> bool {
        self.reads >= INDEX_READS_PER_STEP
    }
}

impl Unit {
    /// Once the plan's objects are in the bucket, uploads the index above them and completes the step. Returns the
    /// index objects. `random` tells them from a rival's.
    pub async fn revise_index(
        self,
        bucket: &dyn Bucket,
        history: &History,
        step: &mut ErasureStep,
        random: u64,
    ) -> Result<Vec<ObjectRef>, BucketError> {
        let revision =
            Revision { generation: step.generation, step: step.number, nonce: random as u32 };
        let (mut below, mut uploaded) = (self.plan.into_table(), Vec::new());
        for (key, above) in self.path {
            let (closed, pointers) = revise_index(history, key, &below, revision);
            retry(|| store(bucket, &closed)).await?;
            uploaded.push(closed.object);
            let mut entries = history.unswept(&above);
            let entry = entries.iter_mut().find(|(it, _)| it.key == key);
            *entry.expect("the path led through it") = (closed.object, pointers);
            below = Table::of_objects(entries);
        }
        let name = RootName { attempt: Attempt(random), ..self.root };
        step.replaces = Some((self.root, Root { name, table: Arc::new(below) }));
        Ok(uploaded)
    }
}

/// Whether an earlier try has stored this very object.
pub async fn has_landed(bucket: &dyn Bucket, object: ObjectRef) -> Result<bool, BucketError> {
    let (key, trailer) = (object.key.to_string(), object.contents.range().end..object.size());
    match retry(|| bucket.get(&key, Some(trailer.clone()))).await {
        Err(BucketError::NotFound) => Ok(false),
        found => Ok(found? == object.trailer()),
    }
}

/// Downloads what the objects are made of, with a GET for each run of parts that lie end to end. Also returns
/// how many GETs that took.
pub async fn make_objects(
    bucket: &dyn Bucket,
    objects: &[&TopicObject],
) -> Result<(Vec<Closed>, usize), ReadFailure> {
    let mut parts = Vec::from_iter(objects.iter().flat_map(|it| it.parts()));
    parts.sort_unstable();
    let adjoin = |a: &(ObjectKey, Place), b: &(ObjectKey, Place)| {
        a.0 == b.0 && a.1.range().end == b.1.range().start
    };
    let reads = Vec::from_iter(parts.chunk_by(adjoin).map(|run| read_run(bucket, run)));
    let runs: BTreeMap<_, _> =
        stream::iter(reads).buffer_unordered(GETS_AT_ONCE).try_collect().await?;
    let read = |key, place: Place| {
        let run = runs.range(..=(key, place.range().start)).next_back();
        run.map_or_else(Bytes::new, |(&(_, start), bytes)| place.slice(bytes, start))
    };
    Ok((objects.iter().map(|it| it.make(read)).collect::<Result<_, _>>()?, runs.len()))
}

async fn read_run(
    bucket: &dyn Bucket,
    run: &[(ObjectKey, Place)],
) -> Result<((ObjectKey, u64), Bytes), ReadFailure> {
    let (key, Range { start, .. }) = (run[0].0, run[0].1.range());
    let check = |bytes: Bytes| {
        let is_sound = run.iter().all(|(_, place)| place.holds(&place.slice(&bytes, start)));
        is_sound.then_some(((key, start), bytes)).ok_or(ReadFailure::Corrupt(key))
    };
    read_patiently(bucket, key, Some(start..run[run.len() - 1].1.range().end), check).await
}
