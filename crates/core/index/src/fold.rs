//! Folds roots into an index object, so that the catalog holds one root in place of many.
//!
//! The roots hold all that goes into the pages. So a fold reads nothing from the bucket, and
//! the index objects of lower levels stay where they are.

use std::sync::Arc;

use weir_types::format::encode_versioned;
use weir_types::{Generation, ShardId};

use crate::history::{Fold, Root, RootName};
use crate::object::{Closed, Draft, IndexContents, Parts};
use crate::page::{StoredPage, live_children, point_at};
use crate::table::Table;
use crate::{Attempt, Extent, History, Kind, ObjectKey, ObjectRef, RangeName};

/// How many roots of one level are folded into one of the next.
pub const FANOUT: usize = 64;
/// Never folded, so that no lookup takes a fourth read. One such root spans weeks at full load.
const TOP_LEVEL: u8 = 3;

/// The shard's next index object, if some level has `fanout` roots. The fold may be recorded only
/// once that object is in the bucket.
pub fn next_fold(
    history: &History,
    shard: ShardId,
    fanout: usize,
    generation: Generation,
    attempt: Attempt,
) -> Option<(Fold, Closed)> {
    let inputs = next_inputs(history.roots(shard), fanout.max(2))?;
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
    let extents: Vec<Extent> = below.extents().collect();
    let mut pointers = Vec::new();
    for page in extents.chunk_by(|a, b| a.partition == b.partition) {
        let place = draft.push([encode_versioned(draft.format, &StoredPage(page.to_vec()))]);
        pointers.push(point_at(page, draft.key, place));
    }
    let pages = pointers.iter().map(|pointer| pointer.place).collect();
    let contents = IndexContents { children: live_children(history, below), pages };
    (draft.close(Parts::Index(contents)), pointers)
}

/// The roots that an index object with this table was made from, without what was swept by then.
pub fn unfold(below: &Table) -> Vec<Root> {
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

/// Leaves out what has been swept, so that short-lived topics do not climb the levels.
fn merge(history: &History, roots: &[Root]) -> Table {
    let objects = roots.iter().flat_map(|root| root.table.objects()).copied();
    let extents = roots.iter().flat_map(|root| root.table.extents());
    Table::new(objects.collect(), extents.filter(|extent| !history.is_swept(extent)).collect())
        .expect("each extent came with its object")
}
