//! Folds roots into an index object, so that the catalog holds one root in place of many.
//!
//! The roots hold all that goes into the pages. So a fold reads nothing from the bucket, and
//! the index objects of lower levels stay where they are.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::format::encode_versioned;
use weir_types::{ClusterVersion, Generation, Medium, ShardId};

use crate::history::{Fold, Root, RootName};
use crate::object::{Closed, Draft, IndexContents, Parts};
use crate::page::{StoredPage, live_children, point_at};
use crate::regrouping::is_of_one_topic;
use crate::table::Table;
use crate::{Attempt, Extent, History, Kind, ObjectKey, ObjectRef, RangeName};

/// How many roots of one level are folded into one of the next.
pub const FANOUT: usize = 64;
/// Not folded for their number, so that no lookup takes a fourth read. One such root spans weeks at full load.
const TOP_LEVEL: u8 = 3;
/// With more partitions than cluster version 6 allows, three levels of roots could outgrow the catalog.
/// Moves and deleted topics can give a cluster at version 6 as many holdings, but its brokers know only three levels.
const DEEPER_ABOVE_PARTITIONS: usize = 200_000;
/// Then any level is also folded once it has its shard's share of so many rows, which costs lookups more reads.
const ROWS_IN_A_LEVEL: usize = 4_000_000;
const LEAST_FANOUT: usize = 4;

/// The shard's next index object, if some level has `fanout` roots or too many rows. The fold may be recorded only
/// once that object is in the bucket.
pub fn next_fold(
    history: &History,
    shard: ShardId,
    fanout: usize,
    version: ClusterVersion,
    generation: Generation,
    attempt: Attempt,
) -> Option<(Fold, Closed)> {
    let by_rows = || {
        let roots = Some(history.roots(shard)).filter(|_| {
            version.has_higher_limits() && history.holdings.len() > DEEPER_ABOVE_PARTITIONS
        })?;
        inputs_with_rows(roots, ROWS_IN_A_LEVEL / history.shards.len())
    };
    let inputs = by_rows().or_else(|| next_inputs(history.roots(shard), fanout.max(2)))?;
    Some(fold_roots(history, inputs, generation, attempt))
}

/// Likewise, of these roots, which must be neighbours of one level.
pub fn fold_roots(
    history: &History,
    inputs: &[Root],
    generation: Generation,
    attempt: Attempt,
) -> (Fold, Closed) {
    let (first, last) = (inputs[0].name, inputs[inputs.len() - 1].name);
    let range = RangeName { generation, from: first.range.from, ..last.range };
    let key = ObjectKey::new(range, attempt, Kind::Index(first.level + 1));

    let (closed, pointers) = write_index(history, Draft::new(key), &merge(history, inputs));
    let table = Table::of_objects(vec![(closed.object, pointers)]);
    let fold = Fold {
        inputs: inputs.iter().map(|root| root.name).collect(),
        root: Root { name: key.into(), table: Arc::new(table) },
    };
    (fold, closed)
}

/// An index object with a page for each partition of `below`, and the pointers to those.
pub(crate) fn write_index(
    history: &History,
    mut draft: Draft,
    below: &Table,
) -> (Closed, Vec<Extent>) {
    let mut apart = BTreeSet::new();
    if below.is_regrouped() {
        draft.format = ClusterVersion::SEVENTH.format_of(Medium::Bucket);
        let objects = below.by_object().into_iter();
        apart.extend(objects.filter(|(_, all)| is_of_one_topic(all)).map(|(it, _)| it.key));
    }
    let extents: Vec<Extent> = below.extents().collect();
    let mut pointers = Vec::new();
    for page in extents.chunk_by(|a, b| a.partition == b.partition) {
        let is_apart = page.iter().all(|it| apart.contains(&it.object));
        let stored = StoredPage { extents: page.to_vec(), is_apart };
        let place = draft.push([encode_versioned(draft.format, &stored)]);
        pointers.push(point_at(page, draft.key, place));
    }
    let pages = pointers.iter().map(|pointer| pointer.place).collect();
    let contents = IndexContents { children: live_children(history, below), pages };
    (draft.close(Parts::Index(contents)), pointers)
}

/// The roots that an index object with this table was made from, without what was swept by then. Ranges that
/// have been regrouped can no longer be told apart, and make one root.
pub fn unfold(below: &Table) -> Vec<Root> {
    if let Some(regrouped) = below.objects().iter().find(|it| it.key.is_regrouped()) {
        let ranges = || below.objects().iter().map(|it| it.key.range);
        let RootName { mut range, level, attempt } = regrouped.key.into();
        range.from = ranges().map(|it| it.from).fold(range.from, Ord::min);
        range.to = ranges().map(|it| it.to).fold(range.to, Ord::max);
        return vec![Root {
            name: RootName { range, level, attempt },
            table: below.clone().into(),
        }];
    }
    let name = |(object, _): &(ObjectRef, _)| RootName::from(object.key);
    let root = |part: &[(ObjectRef, Vec<Extent>)]| {
        let table = Table::of_objects(part.to_vec());
        Root { name: name(&part[0]), table: Arc::new(table) }
    };
    below.by_object().chunk_by(|a, b| name(a) == name(b)).map(root).collect()
}

/// The oldest `fanout` roots in a row that share a level.
fn next_inputs(roots: &[Root], fanout: usize) -> Option<&[Root]> {
    (roots.chunk_by(|a, b| a.name.level == b.name.level))
        .filter(|level| level[0].name.level < TOP_LEVEL)
        .find_map(|level| level.get(..fanout))
}

/// The oldest roots in a row that share a level, and have so many rows together.
fn inputs_with_rows(roots: &[Root], wanted: usize) -> Option<&[Root]> {
    roots.chunk_by(|a, b| a.name.level == b.name.level).find_map(|level| {
        let mut rows = 0;
        let last = level.iter().position(|root| {
            rows += root.table.rows().len();
            rows >= wanted
        })?;
        level.get(..LEAST_FANOUT.max(last + 1))
    })
}

/// Leaves out what has been swept, so that short-lived topics do not climb the levels.
fn merge(history: &History, roots: &[Root]) -> Table {
    let objects = roots.iter().flat_map(|root| root.table.objects()).copied();
    let extents = roots.iter().flat_map(|root| root.table.extents());
    Table::new(objects.collect(), extents.filter(|extent| !history.is_swept(extent)).collect())
        .expect("each extent came with its object")
}

#[cfg(test)]
mod tests {
    use weir_types::{LogIndex, Offset, PartitionId, Timestamp, TopicId};

    use super::*;
    use crate::history::ShardHistory;
    use crate::{Holding, Place};

    fn root(level: u8, rows: u32) -> Root {
        let (cluster, generation, shard, incarnation) = Default::default();
        let range = RangeName {
            cluster,
            generation,
            shard,
            incarnation,
            from: LogIndex(0),
            to: LogIndex(1),
        };
        let key = ObjectKey::new(range, Attempt(1), Kind::Index(level));
        let place = Place { position: 0, length: 0, checksum: 0 };
        let extent = |index| Extent {
            partition: PartitionId::new(TopicId(0), index),
            base: Offset(0),
            end: Offset(1),
            first_timestamp: Timestamp(0),
            max_timestamp: Timestamp(0),
            arrival: None,
            bytes: 1,
            object: key,
            place,
            aborts: None,
        };
        let table =
            Table::new(vec![ObjectRef { key, contents: place }], (0..rows).map(extent).collect());
        Root { name: key.into(), table: table.unwrap().into() }
    }

    #[test]
    fn a_cluster_at_version_6_gets_no_fourth_level_however_many_holdings_it_has() {
        let (shard, mut history) = (ShardId(0), History::default());
        history.shards.extend((1..1000).map(|id| (ShardId(id), Default::default())));
        let roots = vec![root(TOP_LEVEL, 1000); LEAST_FANOUT];
        history.shards.insert(shard, ShardHistory { roots, ..ShardHistory::default() }.into());
        let holding = |index| {
            let partition = PartitionId::new(TopicId(0), index as u32);
            Holding { partition, shard, swept: Offset(0), end: Offset(1) }
        };
        history.holdings = Vec::from_iter((0..=DEEPER_ABOVE_PARTITIONS).map(holding)).into();
        let level = |version| {
            let fold = next_fold(&history, shard, FANOUT, version, Generation(0), Attempt(1));
            fold.map(|(fold, _)| fold.root.name.level)
        };
        assert_eq!([ClusterVersion::SIXTH, ClusterVersion::SEVENTH].map(level), [None, Some(4)]);
    }

    #[test]
    fn a_level_of_many_rows_is_folded_early_however_high_it_is_but_never_from_under_four_roots() {
        let folded =
            |count, rows| inputs_with_rows(&vec![root(5, rows); count], 100).map(<[_]>::len);
        assert_eq!(
            [folded(20, 1), folded(20, 10), folded(20, 90), folded(3, 90)],
            [None, Some(10), Some(4), None]
        );
    }
}
