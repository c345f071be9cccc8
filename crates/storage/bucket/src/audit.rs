//! Reads everything that a history keeps alive, and says what is wrong with it.
//!
//! It trusts nothing that a writer worked out: every batch is checked, and offsets and timestamps
//! are taken from the batches and compared with the index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_index::{Extent, History, ObjectKey, ObjectRef, Parts, ReadFailure, Table};
use weir_types::{Offset, PartitionId, Timestamp, batches};

use crate::pages::read_index;
use crate::read::read_whole;
use crate::sweep::is_released;
use crate::{Bucket, Starts, download_checkpoint};

const PARALLEL_GETS: usize = 4;

/// Moves an offset that is in a hole to the hole's end.
type PastHoles<'a> = &'a (dyn Fn(PartitionId, Offset) -> Offset + Sync);

/// What was found sound, and what was not.
#[derive(Clone, Debug, Default)]
pub struct Audit {
    pub objects: u64,
    pub extents: u64,
    pub records: u64,
    /// Of the objects.
    pub bytes: u64,
    /// Of the batches in the extents, as a fetch returns them.
    pub batch_bytes: u64,
    pub problems: Vec<Problem>,
    /// What was wanted of each data or index object that was missing.
    missed: BTreeMap<ObjectKey, Vec<Extent>>,
}

impl Audit {
    /// Drops the problems that only come of a running cluster's deletions. The arguments are of a
    /// catalog that was archived by the audit's end, which covers every one of those (I8).
    pub fn excuse_deletions(&mut self, history: &History, starts: Starts, past_holes: PastHoles) {
        let is_checkpoint = |key| {
            history.shards().filter_map(|shard| history.checkpoint(shard)).any(|it| it.key == key)
        };
        self.problems.retain(|problem| match *problem {
            Problem::Unreadable(ReadFailure::Missing(key)) => match self.missed.get(&key) {
                Some(extents) => !extents.iter().all(|extent| is_released(starts, extent)),
                None => is_checkpoint(key),
            },
            Problem::Gap { partition, until, .. } => {
                starts(partition).is_some_and(|start| past_holes(partition, start) < until)
            }
            Problem::Unreadable(_) | Problem::Mismatch { .. } | Problem::Overlap { .. } => true,
        });
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error(transparent)]
    Unreadable(#[from] ReadFailure),
    #[error("{object} does not hold what the index says of partition {partition} at offset {base}")]
    Mismatch { object: ObjectKey, partition: PartitionId, base: Offset },
    #[error("partition {partition} has no readable records from offset {from} until {until}")]
    Gap { partition: PartitionId, from: Offset, until: Offset },
    #[error("partition {partition} has two records at offset {offset}")]
    Overlap { partition: PartitionId, offset: Offset },
}

/// `progress` is called after each object.
pub async fn audit(
    bucket: &dyn Bucket,
    history: &History,
    starts: Starts<'_>,
    past_holes: PastHoles<'_>,
    progress: &mut (dyn FnMut(&Audit) + Send),
) -> Audit {
    let mut walk =
        Walk { bucket, starts, progress, audit: Audit::default(), seen: BTreeMap::new() };
    // These first, since a running cluster soon replaces them.
    for checkpoint in history.shards().filter_map(|shard| history.checkpoint(shard)) {
        let state = download_checkpoint(bucket, &checkpoint).await;
        walk.tally(&checkpoint, &[], state.map_err(Problem::from));
    }
    for shard in history.shards() {
        for root in history.roots(shard) {
            walk.visit(&root.table).await;
        }
    }
    for (partition, end) in history.partitions() {
        if let Some(start) = starts(partition) {
            walk.check_density(partition, start..end, |offset| past_holes(partition, offset));
        }
    }
    walk.audit
}

struct Walk<'a> {
    bucket: &'a dyn Bucket,
    starts: Starts<'a>,
    progress: &'a mut (dyn FnMut(&Audit) + Send),
    audit: Audit,
    /// The offsets that were read. Neighbours are joined, so a sound partition takes one entry.
    seen: BTreeMap<PartitionId, Vec<Range<Offset>>>,
}

impl Walk<'_> {
    async fn visit(&mut self, table: &Table) {
        let mut reads = Vec::new();
        for (object, mut extents) in table.by_object() {
            extents.retain(|extent| !is_released(self.starts, extent));
            if extents.is_empty() {
                continue;
            }
            if object.key.kind.level() == 0 {
                reads.push(check_data(self.bucket, object, extents));
                continue;
            }
            let below = read_index(self.bucket, &object).await;
            if let Some(below) = self.tally(&object, &extents, below.map_err(Problem::from)) {
                Box::pin(self.visit(&below)).await;
            }
        }
        let mut reads = stream::iter(reads).buffered(PARALLEL_GETS);
        while let Some((object, extents, outcome)) = reads.next().await {
            if self.tally(&object, &extents, outcome).is_some() {
                extents.iter().for_each(|extent| self.see(extent));
            }
        }
    }

    fn tally<T>(
        &mut self,
        object: &ObjectRef,
        wanted: &[Extent],
        outcome: Result<T, Problem>,
    ) -> Option<T> {
        let sound = match outcome {
            Ok(sound) => {
                self.audit.objects += 1;
                self.audit.bytes += object.size();
                Some(sound)
            }
            Err(problem) => {
                if problem == ReadFailure::Missing(object.key).into() && !wanted.is_empty() {
                    self.audit.missed.entry(object.key).or_default().extend(wanted);
                }
                self.audit.problems.push(problem);
                None
            }
        };
        (self.progress)(&self.audit);
        sound
    }

    fn see(&mut self, extent: &Extent) {
        self.audit.extents += 1;
        self.audit.batch_bytes += extent.bytes;
        self.audit.records += extent.end.0 - extent.base.0;
        let seen = self.seen.entry(extent.partition).or_default();
        match seen.last_mut() {
            Some(last) if last.end == extent.base => last.end = extent.end,
            _ => seen.push(extent.base..extent.end),
        }
    }

    fn check_density(
        &mut self,
        partition: PartitionId,
        live: Range<Offset>,
        past_holes: impl Fn(Offset) -> Offset,
    ) {
        let mut seen = self.seen.remove(&partition).unwrap_or_default();
        seen.sort_by_key(|offsets| offsets.start);
        let mut reached = None;
        // An empty one at the very end shows up a gap after the last that was read.
        for offsets in seen.into_iter().chain(std::iter::once(live.end..live.end)) {
            let from = past_holes(reached.unwrap_or(live.start));
            if offsets.start > from {
                self.audit.problems.push(Problem::Gap { partition, from, until: offsets.start });
            } else if reached.is_some_and(|reached| offsets.start < reached) {
                self.audit.problems.push(Problem::Overlap { partition, offset: offsets.start });
            }
            reached = reached.max(Some(offsets.end));
        }
    }
}

/// Checks a whole data object against its own contents, and the `live` extents against those.
async fn check_data(
    bucket: &dyn Bucket,
    object: ObjectRef,
    live: Vec<Extent>,
) -> (ObjectRef, Vec<Extent>, Result<(), Problem>) {
    let open = |contents, bytes: &Bytes| {
        let Parts::Data(contents) = contents else {
            return Err(ReadFailure::malformed(object.key));
        };
        // One at a time, since a packed extent is inflated.
        let mut described = BTreeSet::new();
        for extent in contents {
            if describes(&extent, &extent.batches_in(bytes, 0)?) {
                described.insert(extent);
            }
        }
        Ok(live.iter().find(|extent| !described.contains(extent)).copied())
    };
    let outcome = match read_whole(bucket, &object, open).await {
        Ok(None) => Ok(()),
        Ok(Some(Extent { object, partition, base, .. })) => {
            Err(Problem::Mismatch { object, partition, base })
        }
        Err(failure) => Err(failure.into()),
    };
    (object, live, outcome)
}

/// Whether the batches are sound, dense, and just what the extent says of them.
fn describes(extent: &Extent, bytes: &[u8]) -> bool {
    let (mut next, mut newest, mut size) = (extent.base, Timestamp::MIN, 0);
    for batch in batches(bytes) {
        if !batch.checksum_holds() || batch.base_offset() != next {
            return false;
        }
        next = batch.end_offset();
        newest = newest.max(batch.max_timestamp());
        size += batch.bytes().len();
    }
    next == extent.end && newest == extent.max_timestamp && size == bytes.len()
}
