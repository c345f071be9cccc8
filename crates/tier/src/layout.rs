//! Decides which of a range's runs share an object.
//!
//! Nothing is ever rewritten, so an object stays for as long as any record in it does. Runs should
//! therefore share one only if they will be released together. But each object costs a PUT, and
//! only neighbours can be replayed with one GET, so the small ones share all the same.
//!
//! Invariants: runs of different retention classes never share an object. A topic shares one only
//! in a range that has [`TOPICS_APART`] topics as large as it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use weir_records::{PartitionId, TopicId};

use crate::FinishedRun;

/// An extent is read and checked whole, so this bounds what a reader fetches in vain.
const EXTENT_BYTES: usize = 1 << 20;
/// A single connection to S3 carries under 100 MB/s.
const OBJECT_BYTES: usize = 32 << 20;
/// So many of a range's largest topics get objects of their own. A topic can be deleted, or have
/// its retention shortened, long after it was sealed.
const TOPICS_APART: usize = 64;
/// So does a partition that is one part in this many of its range. `retention.bytes` and
/// DeleteRecords move each partition's start by itself.
const PARTITIONS_APART: usize = 32;
/// Unless it is so small that the PUT would cost about as much as a year of keeping it.
const LEAST_PARTITION_APART: usize = 256 << 10;

/// Whose an object is. Only runs of one owner share it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Partition(PartitionId),
    Topic(TopicId),
    RetentionClass(u64),
}

/// Splits runs into one for each extent, and groups those by object.
pub(crate) fn lay_out(runs: Vec<FinishedRun>) -> Vec<Vec<FinishedRun>> {
    let mut objects = Vec::new();
    for mut runs in by_owner(runs).into_values() {
        runs.sort_by_key(|run| run.partition);
        let extents = runs.into_iter().flat_map(split_into_extents);
        objects.extend(pack(extents, OBJECT_BYTES, size, |_, _| true));
    }
    objects
}

fn by_owner(runs: Vec<FinishedRun>) -> BTreeMap<Owner, Vec<FinishedRun>> {
    let range_bytes: usize = runs.iter().map(size).sum();
    let large = (range_bytes / PARTITIONS_APART).max(LEAST_PARTITION_APART);
    let topics_apart = largest_topics(&runs);
    let mut owned: BTreeMap<Owner, Vec<FinishedRun>> = BTreeMap::new();
    for run in runs {
        let owner = if size(&run) >= large {
            Owner::Partition(run.partition)
        } else if topics_apart.contains(&run.partition.topic) {
            Owner::Topic(run.partition.topic)
        } else {
            Owner::RetentionClass(run.retention_class)
        };
        owned.entry(owner).or_default().push(run);
    }
    owned
}

fn largest_topics(runs: &[FinishedRun]) -> BTreeSet<TopicId> {
    let mut sizes: BTreeMap<TopicId, usize> = BTreeMap::new();
    for run in runs {
        *sizes.entry(run.partition.topic).or_default() += size(run);
    }
    let mut topics = Vec::from_iter(sizes);
    topics.sort_by_key(|&(_, bytes)| Reverse(bytes));
    topics.into_iter().take(TOPICS_APART).map(|(topic, _)| topic).collect()
}

fn split_into_extents(
    FinishedRun { partition, retention_class, chunks }: FinishedRun,
) -> impl Iterator<Item = FinishedRun> {
    let chunks = chunks.into_iter().filter(|chunk| !chunk.bytes.is_empty());
    pack(chunks, EXTENT_BYTES, |chunk| chunk.bytes.len(), |a, b| a.end == b.base)
        .into_iter()
        .map(move |chunks| FinishedRun { partition, retention_class, chunks })
}

fn size(run: &FinishedRun) -> usize {
    run.chunks.iter().map(|chunk| chunk.bytes.len()).sum()
}

/// Groups neighbours that may go together, up to `limit`. A larger item is a group by itself.
fn pack<T>(
    items: impl Iterator<Item = T>,
    limit: usize,
    size: impl Fn(&T) -> usize,
    go_together: impl Fn(&T, &T) -> bool,
) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = Vec::new();
    let mut filled = 0;
    for item in items {
        filled += size(&item);
        match groups.last_mut() {
            Some(group) if filled <= limit && go_together(&group[group.len() - 1], &item) => {
                group.push(item);
            }
            _ => {
                filled = size(&item);
                groups.push(vec![item]);
            }
        }
    }
    groups
}
