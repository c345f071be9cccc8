//! Makes one step of a shard's erasure: finds the objects that hold swept extents beside live ones, and
//! uploads revisions without them. An extent that is swept in part is trimmed.
//!
//! A fold leaves swept extents out of the index. So such an object is known by its size, which is more than
//! its live extents account for.
//!
//! Invariant: a step deletes nothing. What it replaces is an orphan once the catalog has recorded it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::sleep;
use weir_index::{
    Attempt, Closed, ErasureStep, Extent, History, ObjectKey, ObjectRef, ObjectTrim, ReadFailure,
    Revised, Revision, Root, RootName, Spans, Table, revise_data, revise_index,
};
use weir_types::{Generation, LogIndex, Offset, PartitionId, ShardId};

use crate::read::read_patiently;
use crate::store::store;
use crate::sweep::is_released;
use crate::{Bucket, Starts, read_index, retry};

/// Work is counted in MiB, and a smaller object counts as one. This much is copied in a second at most, and
/// is in memory at once, for all shards together.
const MIB_AT_ONCE: u32 = 32;
/// What a change of leader can undo.
const MIB_PER_STEP: u32 = 128;
/// Index objects are read one after the other, so each counts for this much more of a step.
const MIB_PER_INDEX_OBJECT: u32 = 3;
/// One path down the index must leave a step room for records, however many partitions it has.
const MOST_MIB_FOR_AN_INDEX_OBJECT: u32 = 12;

/// The search for orphans finds the others again.
const MOST_DEMANDED: usize = 50_000;

/// What all the shards' steps share.
pub struct SharedErasure {
    memory: Semaphore,
    pace: Mutex<()>,
    demanded: std::sync::Mutex<BTreeSet<ObjectKey>>,
}

impl Default for SharedErasure {
    fn default() -> Self {
        Self {
            memory: Semaphore::new(MIB_AT_ONCE as usize),
            pace: Mutex::default(),
            demanded: Default::default(),
        }
    }
}

impl SharedErasure {
    /// Has the next pass over this object revise it, though it may hold nothing that was swept.
    pub fn demand(&self, key: ObjectKey) {
        let mut demanded = self.demanded.lock().expect("no holder panics");
        if demanded.len() >= MOST_DEMANDED {
            demanded.clear();
        }
        demanded.insert(key);
    }

    fn is_demanded(&self, object: &ObjectRef) -> bool {
        self.demanded.lock().expect("no holder panics").contains(&object.key)
    }

    async fn wait_for(&self, mib: u32) {
        let _turn = self.pace.lock().await;
        sleep(Duration::from_secs(mib.into()) / MIB_AT_ONCE).await;
    }
}

/// A step whose objects are in the bucket.
pub struct Erased {
    pub step: ErasureStep,
    pub uploaded: Vec<ObjectKey>,
    /// Why it skipped an object, if it did.
    pub damage: Option<ReadFailure>,
}

/// Runs a trim where it holds up no other task. `None` before cluster version 7, which trims nothing.
pub type Trimmer<'a> = Option<&'a (dyn Fn(ObjectTrim) -> BoxFuture<'a, Revised> + Sync)>;

/// The shard's next step, which replaces at most one root. `random` tells it from a rival's.
pub async fn erase<'a>(
    bucket: &'a dyn Bucket,
    shared: &'a SharedErasure,
    history: &'a History,
    shard: ShardId,
    starts: Starts<'a>,
    trimmer: Trimmer<'a>,
    (generation, random): (Generation, u64),
) -> Erased {
    let erasure = history.erasure(shard);
    let number = erasure.steps.saturating_add(1);
    let (through, skipped) = (LogIndex(u64::MAX), Spans::default());
    let step = ErasureStep {
        shard,
        generation,
        number,
        through,
        skipped,
        replaces: None,
        regrouped: None,
    };
    let mut walk = Walk {
        bucket,
        shared,
        history,
        starts,
        trimmer,
        pass: &erasure.pass,
        revision: Revision { generation, step: number, nonce: random as u32 },
        spent_mib: 0,
        erased: Erased { step, uploaded: Vec::new(), damage: None },
    };
    for root in history.roots(shard).iter().filter(|it| erasure.pass.overlaps(it.name.range)) {
        if walk.erased.step.replaces.is_some() || walk.is_spent() {
            walk.stop_at(root.name.range.from);
            break;
        }
        if let Some(table) = walk.revise_table(&root.table).await {
            let name = RootName { attempt: Attempt(random), ..root.name };
            walk.erased.step.replaces = Some((root.name, Root { name, table: Arc::new(table) }));
        }
    }
    walk.erased
}

/// An object, and its extents that have not been swept.
type Entry = (ObjectRef, Vec<Extent>);

struct Walk<'a> {
    bucket: &'a dyn Bucket,
    shared: &'a SharedErasure,
    history: &'a History,
    starts: Starts<'a>,
    trimmer: Trimmer<'a>,
    pass: &'a Spans,
    revision: Revision,
    spent_mib: u32,
    erased: Erased,
}

impl Walk<'_> {
    /// `None` if nothing in or under the table was revised.
    async fn revise_table(&mut self, table: &Table) -> Option<Table> {
        let mut entries = self.history.unswept(table);
        let (mut outcomes, mut to_copy) = (Vec::new(), Vec::new());
        for (at, (object, live)) in entries.iter().enumerate() {
            if !self.is_due(object, live) {
                continue;
            }
            if self.spend_on(object).is_break() {
                break;
            }
            match object.key.kind.level() {
                0 => to_copy.push(at),
                _ => outcomes.push((at, Box::pin(self.revise_index(object)).await)),
            }
        }
        let copies = join_all(to_copy.iter().map(|&at| self.revise_data(&entries[at]))).await;
        outcomes.extend(to_copy.into_iter().zip(copies.into_iter().map(|it| it.map(Some))));

        let mut is_revised = false;
        for (at, outcome) in outcomes {
            match outcome {
                Ok(None) => {}
                Ok(Some(entry)) => {
                    self.erased.uploaded.push(entry.0.key);
                    (entries[at], is_revised) = (entry, true);
                }
                // One object that is damaged or refused must not hold up all the later ones.
                Err(damage) => {
                    let range = entries[at].0.key.range;
                    self.erased.step.skipped.add(range.from, range.to);
                    self.erased.damage = Some(damage);
                }
            }
        }
        is_revised.then(|| Table::of_objects(entries))
    }

    fn is_due(&self, object: &ObjectRef, live: &[Extent]) -> bool {
        let places = live.iter().flat_map(Extent::places);
        let live_bytes: u64 = places.map(|place| u64::from(place.length)).sum();
        let may_hold_more =
            object.key.kind.level() > 0 || live_bytes < object.contents.position.into();
        // A sweep will delete it sooner than a revision could take its place.
        let goes_anyway = live.iter().all(|extent| is_released(self.starts, extent));
        self.pass.overlaps(object.key.range)
            && (may_hold_more || self.shared.is_demanded(object) || !self.to_trim(live).is_empty())
            && !goes_anyway
    }

    /// Where to trim these extents of a data object. One that has been released since will go whole.
    fn to_trim(&self, live: &[Extent]) -> BTreeMap<PartitionId, Offset> {
        let stay = live.iter().filter(|it| self.trimmer.is_some() && !is_released(self.starts, it));
        stay.filter_map(|it| Some((it.partition, self.history.swept_within(it)?))).collect()
    }

    fn spend_on(&mut self, object: &ObjectRef) -> ControlFlow<()> {
        if self.is_spent() {
            self.stop_at(object.key.range.from);
            return ControlFlow::Break(());
        }
        let is_index = object.key.kind.level() > 0;
        self.spent_mib +=
            if is_index { mib(object).min(MOST_MIB_FOR_AN_INDEX_OBJECT) } else { mib(object) };
        ControlFlow::Continue(())
    }

    fn is_spent(&self) -> bool {
        self.spent_mib >= MIB_PER_STEP
    }

    fn stop_at(&mut self, through: LogIndex) {
        self.erased.step.through = self.erased.step.through.min(through);
    }

    async fn revise_index(&mut self, object: &ObjectRef) -> Result<Option<Entry>, ReadFailure> {
        self.spent_mib += MIB_PER_INDEX_OBJECT;
        self.shared.wait_for(mib(object)).await;
        let below = read_index(self.bucket, object).await?;
        let below = match self.revise_table(&below).await {
            Some(revised) => revised,
            None if self.shared.is_demanded(object) => {
                Table::of_objects(self.history.unswept(&below))
            }
            None => return Ok(None),
        };
        self.upload(revise_index(self.history, object.key, &below, self.revision)).await.map(Some)
    }

    async fn revise_data(&self, (object, live): &Entry) -> Result<Entry, ReadFailure> {
        let _memory = self.shared.memory.acquire_many(mib(object).min(MIB_AT_ONCE)).await;
        self.shared.wait_for(mib(object)).await;
        let (key, revision, starts) = (object.key, self.revision, self.to_trim(live));
        let revise = |bytes: Bytes| Ok((revise_data(key, &bytes, live, revision)?, bytes));
        let (mut revised, bytes) = read_patiently(self.bucket, key, None, revise).await?;
        if let Some(trim) = self.trimmer.filter(|_| !starts.is_empty()) {
            revised = trim(ObjectTrim { key, bytes, live: live.clone(), starts, revision }).await?;
        }
        self.upload(revised).await
    }

    async fn upload(&self, (closed, extents): (Closed, Vec<Extent>)) -> Result<Entry, ReadFailure> {
        let stored = retry(|| store(self.bucket, &closed)).await;
        stored.map_err(|error| ReadFailure::Bucket(closed.object.key, error))?;
        Ok((closed.object, extents))
    }
}

fn mib(object: &ObjectRef) -> u32 {
    object.size().div_ceil(1 << 20) as u32
}
