//! Finds the objects that retention and deleted topics have released.
//!
//! An object is released when every extent in it ends at or before its partition's log start. The
//! history remembers how far each partition has been swept, so a sweep opens only the index objects
//! that a log start has moved through since, however deep they lie. Where topics have been regrouped into
//! objects of their own, and only a few are due, it reads only their pages.
//!
//! Invariants:
//! - No partition is swept past an index object that cannot be read (I8). If that is lost or damaged,
//!   the partitions that have nothing due in it go on.
//! - An index object is deleted after all that it names. So a released one that is missing has
//!   been dealt with, and a sweep that was cut short can simply be repeated.

use std::collections::{BTreeMap, BTreeSet};

use weir_index::{
    Extent, History, ObjectKey, ReadFailure, Revision, Root, RootName, Spans, Swept, Table,
};
use weir_types::{LogIndex, Offset, PartitionId, ShardId};

use crate::Bucket;
use crate::orphan::leads_to;
use crate::pages::{read_index, read_pages};

/// Topics' own pages are read if they are at most one part in this many of their index object,
const OWN_PAGES_PART: u64 = 4;
/// and the topics are no more than this, since each takes a GET.
const MOST_TOPICS_BY_THEIR_PAGES: usize = 32;

/// Each partition's log start, or `None` once its topic is deleted.
pub type Starts<'a> = &'a (dyn Fn(PartitionId) -> Option<Offset> + Sync);

pub(crate) fn is_released(starts: Starts<'_>, extent: &Extent) -> bool {
    starts(extent.partition).is_none_or(|start| extent.end <= start)
}

/// Whether the object holds or indexes a record that has not been released. It follows the one path
/// down the index on which the object could be, and opens only what is needed itself.
pub async fn is_needed(
    bucket: &dyn Bucket,
    history: &History,
    starts: Starts<'_>,
    key: &ObjectKey,
) -> Result<bool, ReadFailure> {
    let toward = |table: &Table| {
        let mut objects = table.by_object().into_iter();
        let found = objects.find(|(object, extents)| {
            leads_to(object, key) && !extents.iter().all(|extent| is_released(starts, extent))
        });
        found.map(|(object, _)| object)
    };
    let mut next = history.roots(key.range.shard).iter().find_map(|root| toward(&root.table));
    while let Some(object) = next {
        if object.key.original() == key.original() {
            return Ok(object.key == *key);
        }
        next = toward(&read_index(bucket, &object).await?);
        // Every step must go down a level, or the search could go round in circles.
        if next.is_some_and(|below| below.key.kind.level() >= object.key.kind.level()) {
            return Err(ReadFailure::malformed(object.key));
        }
    }
    Ok(false)
}

/// What one step of deletion has to do.
#[derive(Clone, Debug)]
pub struct Sweep {
    /// To be deleted one batch after the other: index objects come after what they name.
    pub doomed: Vec<Vec<ObjectKey>>,
    /// To be recorded once they are all gone.
    pub swept: Swept,
    /// The extents that it ends in, which have both released and live records.
    pub straddled: Vec<Extent>,
    /// Whether the budget ran out before the work did.
    pub more: bool,
    /// Why some partitions were left out.
    pub obstacle: Option<ReadFailure>,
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
    let (mut left_out, mut obstacle) = (BTreeMap::new(), None);
    loop {
        // One that is left out counts as live from where it has been swept to.
        let starts = |partition| left_out.get(&partition).copied().or_else(|| starts(partition));
        match try_sweep(bucket, history, shard, &starts, kept, budget).await {
            Ok(Some(found)) if obstacle.is_none() || !found.swept.reached.is_empty() => {
                return Ok(Some(Sweep { obstacle, ..found }));
            }
            Ok(_) => return obstacle.map_or(Ok(None), Err),
            Err(Stuck {
                why:
                    why @ (ReadFailure::Missing(_)
                    | ReadFailure::Corrupt(_)
                    | ReadFailure::Unreadable(..)),
                partitions,
            }) => {
                left_out.extend(partitions);
                obstacle.get_or_insert(why);
            }
            Err(Stuck { why, .. }) => return Err(why),
        }
    }
}

/// An index object could not be read.
struct Stuck {
    why: ReadFailure,
    /// Those with something due in it, and how far each has been swept.
    partitions: Vec<(PartitionId, Offset)>,
}

async fn try_sweep(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    starts: Starts<'_>,
    kept: LogIndex,
    budget: usize,
) -> Result<Option<Sweep>, Stuck> {
    let mut checkpoints = history.superseded_checkpoints(shard);
    checkpoints.retain(|key| key.range.to < kept);
    let checkpoints_through = checkpoints.last().map_or(LogIndex(0), |key| key.range.to);
    let mut walk = Walk {
        bucket,
        starts,
        budget: budget.max(1),
        due: due(history, shard, starts),
        reached: BTreeMap::new(),
        doomed: BTreeMap::from([(0, checkpoints)]),
        left: Spans::default(),
        straddled: Vec::new(),
        last_regrouped: history.erasure(shard).last_regrouped,
    };
    let mut roots = Vec::new();
    let more = walk.visit_roots(history.roots(shard), &mut roots).await? == Visit::OutOfBudget;

    let partitions = history.holdings_in(shard).map(|holding| holding.partition);
    let deleted: Vec<_> = partitions.filter(|&partition| starts(partition).is_none()).collect();
    let reached: Vec<_> = walk.reached.into_iter().collect();
    let doomed = lowest_level_first(walk.doomed);
    let is_idle = doomed.is_empty() && reached.is_empty() && deleted.is_empty() && roots.is_empty();
    let (left, regrouped) = (Some(walk.left), history.erasure(shard).regroups_from);
    let swept = Swept { shard, reached, deleted, roots, checkpoints_through, left, regrouped };
    Ok((!is_idle).then_some(Sweep {
        doomed,
        swept,
        straddled: walk.straddled,
        more,
        obstacle: None,
    }))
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

fn due(history: &History, shard: ShardId, starts: Starts<'_>) -> BTreeMap<PartitionId, Due> {
    let mut due = BTreeMap::new();
    for holding in history.holdings_in(shard) {
        // A log start may lie in the tail. What is sealed below it later is due then.
        let start = starts(holding.partition).map_or(holding.end, |start| start.min(holding.end));
        if holding.swept < start {
            due.insert(holding.partition, Due { swept: holding.swept, start });
        }
    }
    due
}

struct Walk<'a> {
    bucket: &'a dyn Bucket,
    starts: Starts<'a>,
    budget: usize,
    due: BTreeMap<PartitionId, Due>,
    /// Objects are visited in the order in which they were sealed, so all below this is done.
    reached: BTreeMap<PartitionId, Offset>,
    /// By level.
    doomed: BTreeMap<u8, Vec<ObjectKey>>,
    /// For erasure.
    left: Spans,
    straddled: Vec<Extent>,
    last_regrouped: LogIndex,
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
    ) -> Result<Visit, Stuck> {
        for root in roots {
            if self.visit(&root.table).await? == Visit::OutOfBudget {
                return Ok(Visit::OutOfBudget);
            }
            if root.table.extents().all(|extent| is_released(self.starts, &extent)) {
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
    async fn visit(&mut self, table: &Table) -> Result<Visit, Stuck> {
        for (object, extents) in table.by_object() {
            let reaches: Vec<_> = extents.iter().filter_map(|extent| self.reach(extent)).collect();
            if reaches.is_empty() {
                continue;
            }
            let released = extents.iter().all(|extent| is_released(self.starts, extent));
            if object.key.kind.level() > 0 {
                if self.budget == 0 {
                    return Ok(Visit::OutOfBudget);
                }
                let own = self.of_due_topics(&extents);
                let own_bytes: u64 = own.iter().map(|it| u64::from(it.place.length)).sum();
                let are_few = own.chunk_by(Extent::adjoins).count() <= MOST_TOPICS_BY_THEIR_PAGES
                    && own_bytes * OWN_PAGES_PART <= object.contents.position.into();
                let by_pages =
                    if are_few && !released { self.visit_pages(&own).await } else { None };
                let visit = match by_pages {
                    Some(visit) => Ok(visit),
                    None => match read_index(self.bucket, &object).await {
                        Ok(below) => Ok(Box::pin(self.visit(&below)).await?),
                        Err(why) => Err(why),
                    },
                };
                match visit {
                    Ok(Visit::Finished) => {}
                    Ok(Visit::OutOfBudget) => return Ok(Visit::OutOfBudget),
                    // An earlier sweep deleted it, and so all under it, but was cut short.
                    Err(ReadFailure::Missing(_)) if released => {}
                    Err(why) => {
                        let partitions = reaches.iter().map(|&(it, _)| (it, self.due[&it].swept));
                        return Err(Stuck { why, partitions: partitions.collect() });
                    }
                }
            }
            self.finish(object.key, &extents, released);
        }
        Ok(Visit::Finished)
    }

    /// Likewise under an index object's pointers, which are all that it has of their topics. `None` if that is
    /// not enough to tell, and the whole object must be read. What it has done by then still holds.
    ///
    /// It cannot tell that an index object is released. One that these topics alone kept becomes an orphan.
    async fn visit_pages(&mut self, pointers: &[Extent]) -> Option<Visit> {
        let index = pointers[0].object;
        let names_data = index.kind.level() == 1;
        if index.range.from >= self.last_regrouped
            || names_data && index.revision == Revision::ORIGINAL
        {
            return None;
        }
        let (extents, is_apart) = read_pages(self.bucket, pointers).await.ok()?;
        if names_data && !is_apart {
            return None;
        }
        let mut objects = BTreeMap::<_, Vec<_>>::new();
        for extent in extents {
            objects.entry((extent.object.range.from, extent.object)).or_default().push(extent);
        }
        objects.retain(|_, extents| extents.iter().any(|it| self.reach(it).is_some()));
        for ((_, key), extents) in objects {
            if key.kind.level() > 0 {
                let own = self.of_due_topics(&extents);
                if self.budget == 0 || Box::pin(self.visit_pages(&own)).await? == Visit::OutOfBudget
                {
                    return Some(Visit::OutOfBudget);
                }
            }
            let released = names_data && extents.iter().all(|it| is_released(self.starts, it));
            self.finish(key, &extents, released);
        }
        Some(Visit::Finished)
    }

    /// The pointers of every topic that has something due under one of them.
    fn of_due_topics(&self, pointers: &[Extent]) -> Vec<Extent> {
        let due = pointers.iter().filter(|it| self.reach(it).is_some());
        let topics = BTreeSet::from_iter(due.map(|it| it.partition.topic));
        pointers.iter().filter(|it| topics.contains(&it.partition.topic)).copied().collect()
    }

    /// For an object with something due in it, once all under it has been visited.
    fn finish(&mut self, key: ObjectKey, extents: &[Extent], released: bool) {
        let level = key.kind.level();
        if level == 1 {
            self.budget -= 1;
        }
        for (partition, end) in Vec::from_iter(extents.iter().filter_map(|it| self.reach(it))) {
            let reached = self.reached.entry(partition).or_default();
            *reached = end.max(*reached);
        }
        let ends_within = |it: &&Extent| self.reach(it).is_some_and(|(_, end)| end < it.end);
        let straddled = Vec::from_iter(extents.iter().filter(|_| level == 0).filter(ends_within));
        self.straddled.extend(straddled);
        let is_left = |it: &Extent| self.reach(it).is_some() && is_released(self.starts, it);
        if released {
            self.doom(key);
        } else if level == 0 && extents.iter().any(is_left) {
            self.left.add(key.range.from, key.range.to);
        }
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
