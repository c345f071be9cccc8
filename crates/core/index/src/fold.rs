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
/// A row takes about 100 bytes in every broker's catalog, and there are several levels.
const MEMORY_FOR_EACH_ROW_OF_A_LEVEL: u64 = 2048;
const LEAST_FANOUT: usize = 4;

/// When a level of a shard's roots is folded.
#[derive(Clone, Copy, Debug)]
pub struct Fanout {
    pub roots: usize,
    /// Or once it has its shard's share of so many rows, however high it is. That costs lookups more reads.
    /// Brokers at cluster version 6 know only three levels, so it does not hold there.
    pub rows: usize,
}

impl Fanout {
    /// The rows that suit a broker with this much memory.
    pub fn rows_within(memory: u64) -> usize {
        (memory / MEMORY_FOR_EACH_ROW_OF_A_LEVEL) as usize
    }
}

impl From<usize> for Fanout {
    fn from(roots: usize) -> Self {
        Self { roots, rows: Self::rows_within(8 << 30) }
    }
}

/// The shard's next index object, if one is due. The fold may be recorded only once that object is in the bucket.
pub fn next_fold(
    history: &History,
    shard: ShardId,
    fanout: Fanout,
    version: ClusterVersion,
    generation: Generation,
    attempt: Attempt,
) -> Option<(Fold, Closed)> {
    let roots = history.roots(shard);
    let rows = match version.has_higher_limits() {
        true => fanout.rows / history.shards.len().max(1),
        false => usize::MAX,
    };
    let inputs = next_inputs(roots, Fanout { roots: fanout.roots.max(2), rows })?;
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
    let mut pointers = Vec::new();
    for rows in below.rows().chunk_by(|a, b| a.partition == b.partition) {
        let extents = Vec::from_iter(rows.iter().map(|row| below.extent(row)));
        let is_apart = extents.iter().all(|it| apart.contains(&it.object));
        let stored = StoredPage { extents, is_apart };
        let place = draft.push([encode_versioned(draft.format, &stored)]);
        pointers.push(point_at(&stored.extents, draft.key, place));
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

/// The oldest roots in a row that share a level, and are many or have many rows together. So are any that lie
/// before a higher one, as a restore can leave them, since no more will join those.
fn next_inputs(roots: &[Root], fanout: Fanout) -> Option<&[Root]> {
    let mut later = roots;
    roots.chunk_by(|a, b| a.name.level == b.name.level).find_map(|level| {
        later = &later[level.len()..];
        let is_stranded = later.first().is_some_and(|it| it.name.level > level[0].name.level);
        let mut rows = 0;
        let by_rows = level.iter().position(|root| {
            rows += root.table.rows().len();
            rows >= fanout.rows
        });
        let counts = [
            by_rows.map(|last| LEAST_FANOUT.max(last + 1)),
            (level[0].name.level < TOP_LEVEL).then_some(fanout.roots),
            is_stranded.then_some(level.len()),
        ];
        level.get(..counts.into_iter().flatten().min()?)
    })
}

/// Leaves out what has been swept, so that short-lived topics do not climb the levels.
fn merge(history: &History, roots: &[Root]) -> Table {
    let objects = roots.iter().flat_map(|root| root.table.objects()).copied();
    let extents = roots.iter().flat_map(|root| root.table.extents());
    Table::of_extents(objects.collect(), extents.filter(|extent| !history.is_swept(extent)))
        .expect("each extent came with its object")
}

#[cfg(test)]
mod tests {
    use weir_types::{LogIndex, Offset, PartitionId, Timestamp, TopicId};

    use super::*;
    use crate::Place;
    use crate::history::ShardHistory;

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
    fn a_cluster_at_version_6_gets_no_fourth_level_however_many_rows_it_has() {
        let (shard, mut history) = (ShardId(0), History::default());
        let roots = vec![root(TOP_LEVEL, 1000); LEAST_FANOUT];
        history.shards.insert(shard, ShardHistory { roots, ..ShardHistory::default() }.into());
        let level = |version| {
            let fold = next_fold(
                &history,
                shard,
                Fanout { roots: FANOUT, rows: 1000 },
                version,
                Generation(0),
                Attempt(1),
            );
            fold.map(|(fold, _)| fold.root.name.level)
        };
        assert_eq!([ClusterVersion::SIXTH, ClusterVersion::SEVENTH].map(level), [None, Some(4)]);
    }

    #[test]
    fn a_level_of_many_rows_is_folded_early_however_high_it_is_but_never_from_under_four_roots() {
        let fanout = Fanout { roots: FANOUT, rows: 100 };
        let folded = |count, rows| next_inputs(&vec![root(5, rows); count], fanout).map(<[_]>::len);
        assert_eq!(
            [folded(20, 1), folded(20, 10), folded(20, 90), folded(3, 90)],
            [None, Some(10), Some(4), None]
        );
    }

    #[test]
    fn roots_that_lie_before_a_higher_one_are_folded_however_few_they_are() {
        let folded = |levels: &[u8]| {
            let roots = Vec::from_iter(levels.iter().map(|&level| root(level, 1)));
            next_inputs(&roots, FANOUT.into()).map(|it| (it[0].name.level, it.len()))
        };
        assert_eq!(folded(&[2, 1, 1, 0]), None);
        assert_eq!(folded(&[2, 1, 0, 0, 1, 2, 0]), Some((0, 2)));
        assert_eq!(folded(&[2, 1, 1, 1, 2, 0]), Some((1, 3)));
    }
}
