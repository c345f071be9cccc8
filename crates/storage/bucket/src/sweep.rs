//! Finds the objects that retention and deleted topics have released.
//!
//! An object is released when every extent in it ends at or before its partition's log start. The
//! history remembers how far each partition has been swept, so a sweep opens only the index objects
//! that a log start has moved through since, however deep they lie.
//!
//! Invariants:
//! - Any read error yields nothing to delete (I8).
//! - An index object is deleted after all that it names. So a released one that is missing has
//!   been dealt with, and a sweep that was cut short can simply be repeated.

use std::collections::BTreeMap;

use weir_index::{Extent, History, ObjectKey, ReadFailure, Root, RootName, Swept, Table};
use weir_types::{LogIndex, Offset, PartitionId, ShardId};

use crate::Bucket;
use crate::orphan::leads_to;
use crate::pages::read_index;

/// Each partition's log start, or `None` once its topic is deleted.
pub type Starts<'a> = &'a (dyn Fn(PartitionId) -> Option<Offset> + Sync);

pub(crate) fn is_released(starts: Starts<'_>, extent: &Extent) -> bool {
    starts(extent.partition).is_none_or(|start| extent.end <= start)
}

/// The extents or pointers into the object that have not been released. It follows the one path
/// down the index on which the object could be, and opens only what is needed itself.
pub async fn needed_in(
    bucket: &dyn Bucket,
    history: &History,
    starts: Starts<'_>,
    key: &ObjectKey,
) -> Result<Vec<Extent>, ReadFailure> {
    let toward = |table: &Table| {
        let mut objects = table.by_object().into_iter().filter(|(object, _)| leads_to(object, key));
        objects.find_map(|(object, mut extents)| {
            extents.retain(|extent| !is_released(starts, extent));
            (!extents.is_empty()).then_some((object, extents))
        })
    };
    let mut next = history.roots(key.range.shard).iter().find_map(|root| toward(&root.table));
    while let Some((object, extents)) = next {
        if object.key == *key {
            return Ok(extents);
        }
        next = toward(&read_index(bucket, &object).await?);
        // Every step must go down a level, or the search could go round in circles.
        if next.as_ref().is_some_and(|(below, _)| below.key.kind.level() >= object.key.kind.level())
        {
            return Err(ReadFailure::malformed(object.key));
        }
    }
    Ok(Vec::new())
}

/// What one step of deletion has to do.
#[derive(Clone, Debug)]
pub struct Sweep {
    /// To be deleted one batch after the other: index objects come after what they name.
    pub doomed: Vec<Vec<ObjectKey>>,
    /// To be recorded once they are all gone.
    pub swept: Swept,
    /// Whether the budget ran out before the work did.
    pub more: bool,
}

impl Sweep {
    /// Has the history forget nothing beyond these offsets. A gap there would look like a hole to a reader (I9).
    pub fn hold_back(&mut self, history: &History, until: &BTreeMap<PartitionId, Offset>) {
        for (partition, reached) in &mut self.swept.reached {
            *reached = until.get(partition).map_or(*reached, |&it| it.min(*reached));
        }
        let roots = history.roots(self.swept.shard).iter();
        let released = roots.filter(|root| self.swept.roots.contains(&root.name));
        let within = released.filter(|root| root.table.extents().all(|it| ends_by(until, &it)));
        self.swept.roots = within.map(|root| root.name).collect();
    }
}

fn ends_by(until: &BTreeMap<PartitionId, Offset>, extent: &Extent) -> bool {
    until.get(&extent.partition).is_none_or(|&until| extent.end <= until)
}

/// One step of deletion for one shard, which opens at most `budget` index objects of the lowest
/// level. `history` and `starts` must come from the *archived* catalog: a restore from an older one
/// would want the objects back. The checkpoints from the cut at `kept` on stay.
pub async fn sweep(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    starts: Starts<'_>,
    kept: LogIndex,
    budget: usize,
) -> Result<Option<Sweep>, ReadFailure> {
    let none = &BTreeMap::new();
    let bounds = Bounds { from: none, until: none, checkpoints_kept: kept, index_reads: budget };
    sweep_within(bucket, history, shard, starts, bounds, &mut |_, _| {}).await
}

/// How much of what is released one step looks at.
#[derive(Clone, Copy)]
pub struct Bounds<'a> {
    /// These partitions count as swept so far.
    pub from: &'a BTreeMap<PartitionId, Offset>,
    /// These are swept no further, and keep the index objects beyond.
    pub until: &'a BTreeMap<PartitionId, Offset>,
    pub checkpoints_kept: LogIndex,
    pub index_reads: usize,
}

/// Gets all the extents of an object that is still needed, and those of them that the sweep is passing.
type OnPartlyReleased<'a> = &'a mut (dyn FnMut(&[Extent], &[Extent]) + Send);

/// Like [`sweep`], for a caller that also erases.
pub async fn sweep_within(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    starts: Starts<'_>,
    bounds: Bounds<'_>,
    on_partly_released: OnPartlyReleased<'_>,
) -> Result<Option<Sweep>, ReadFailure> {
    let mut checkpoints = history.superseded_checkpoints(shard);
    checkpoints.retain(|key| key.range.to < bounds.checkpoints_kept);
    let checkpoints_through = checkpoints.last().map_or(LogIndex(0), |key| key.range.to);
    let mut walk = Walk {
        bucket,
        starts,
        until: bounds.until,
        on_partly_released,
        budget: bounds.index_reads.max(1),
        due: due(history, shard, starts, bounds),
        reached: BTreeMap::new(),
        doomed: BTreeMap::from([(0, checkpoints)]),
    };
    let mut roots = Vec::new();
    let more = walk.visit_roots(history.roots(shard), &mut roots).await? == Visit::OutOfBudget;

    let partitions = history.holdings_in(shard).map(|holding| holding.partition);
    let deleted: Vec<_> = partitions.filter(|&partition| starts(partition).is_none()).collect();
    let reached: Vec<_> = walk.reached.into_iter().collect();
    let doomed = lowest_level_first(walk.doomed);
    let is_idle = doomed.is_empty() && reached.is_empty() && deleted.is_empty() && roots.is_empty();
    let swept = Swept { shard, reached, deleted, roots, checkpoints_through };
    Ok((!is_idle).then_some(Sweep { doomed, swept, more }))
}

fn lowest_level_first(doomed: BTreeMap<u8, Vec<ObjectKey>>) -> Vec<Vec<ObjectKey>> {
    let mut levels: Vec<_> = doomed.into_values().filter(|keys| !keys.is_empty()).collect();
    for keys in &mut levels {
        keys.sort();
        keys.dedup();
    }
    levels
}

/// A partition's offsets that have been released and not yet swept.
struct Due {
    swept: Offset,
    start: Offset,
}

fn due(
    history: &History,
    shard: ShardId,
    starts: Starts<'_>,
    bounds: Bounds<'_>,
) -> BTreeMap<PartitionId, Due> {
    let mut due = BTreeMap::new();
    for holding in history.holdings_in(shard) {
        // A log start may lie in the tail. What is sealed below it later is due then.
        let start = starts(holding.partition).map_or(holding.end, |start| start.min(holding.end));
        let start = bounds.until.get(&holding.partition).map_or(start, |&it| it.min(start));
        let swept =
            bounds.from.get(&holding.partition).map_or(holding.swept, |&it| it.max(holding.swept));
        if swept < start {
            due.insert(holding.partition, Due { swept, start });
        }
    }
    due
}

struct Walk<'a> {
    bucket: &'a dyn Bucket,
    starts: Starts<'a>,
    until: &'a BTreeMap<PartitionId, Offset>,
    on_partly_released: OnPartlyReleased<'a>,
    budget: usize,
    due: BTreeMap<PartitionId, Due>,
    /// Objects are visited in the order in which they were sealed, so all below this is done.
    reached: BTreeMap<PartitionId, Offset>,
    /// By level.
    doomed: BTreeMap<u8, Vec<ObjectKey>>,
}

#[derive(PartialEq)]
enum Visit {
    Finished,
    OutOfBudget,
}

impl Walk<'_> {
    /// Adds to `released` the roots in which nothing is left.
    async fn visit_roots(
        &mut self,
        roots: &[Root],
        released: &mut Vec<RootName>,
    ) -> Result<Visit, ReadFailure> {
        for root in roots {
            if self.visit(&root.table).await? == Visit::OutOfBudget {
                return Ok(Visit::OutOfBudget);
            }
            if root.table.extents().all(|extent| self.is_done_with(&extent)) {
                released.push(root.name);
                // A root that was folded during a sweep may have nothing due, and was not visited.
                for object in root.table.objects() {
                    self.doom(object.key);
                }
            }
        }
        self.reached = self.due.iter().map(|(&partition, due)| (partition, due.start)).collect();
        Ok(Visit::Finished)
    }

    /// Dooms the released objects in and under a table, and opens only those with something due.
    async fn visit(&mut self, table: &Table) -> Result<Visit, ReadFailure> {
        for (object, extents) in table.by_object() {
            let reaches: Vec<_> = extents.iter().filter_map(|extent| self.reach(extent)).collect();
            if reaches.is_empty() {
                continue;
            }
            let released = extents.iter().all(|extent| is_released(self.starts, extent));
            let level = object.key.kind.level();
            if level > 0 {
                if self.budget == 0 {
                    return Ok(Visit::OutOfBudget);
                }
                match read_index(self.bucket, &object).await {
                    Ok(below) => {
                        if Box::pin(self.visit(&below)).await? == Visit::OutOfBudget {
                            return Ok(Visit::OutOfBudget);
                        }
                    }
                    // An earlier sweep deleted it, and so all under it, but was cut short.
                    Err(ReadFailure::Missing(_)) if released => {}
                    Err(failure) => return Err(failure),
                }
                if level == 1 {
                    self.budget -= 1;
                }
            }
            self.reached.extend(reaches);
            if released && (level == 0 || extents.iter().all(|it| self.is_done_with(it))) {
                self.doom(object.key);
            } else if level == 0 {
                let is_passed = |it: &&Extent| self.reach(it) == Some((it.partition, it.end));
                let passed = Vec::from_iter(extents.iter().filter(is_passed).copied());
                if !passed.is_empty() {
                    (self.on_partly_released)(&extents, &passed);
                }
            }
        }
        Ok(Visit::Finished)
    }

    fn is_done_with(&self, extent: &Extent) -> bool {
        is_released(self.starts, extent) && ends_by(self.until, extent)
    }

    /// How far the extent's partition is swept once it has been visited, if any of it is due.
    fn reach(&self, extent: &Extent) -> Option<(PartitionId, Offset)> {
        let due = self.due.get(&extent.partition)?;
        let is_due = extent.base < due.start && extent.end > due.swept;
        is_due.then_some((extent.partition, extent.end.min(due.start)))
    }

    fn doom(&mut self, key: ObjectKey) {
        self.doomed.entry(key.kind.level()).or_default().push(key);
    }
}
