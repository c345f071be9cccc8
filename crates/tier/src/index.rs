//! Index objects: how roots are folded into one, and how it is read.
//!
//! An index object has a page for each partition, which lists that partition's extents in the
//! roots that were folded. The new root holds one pointer to each page. So a fold reads nothing
//! from the bucket, and the index objects of lower levels stay where they are.
//!
//! Invariant: a pointer's offsets, timestamps and size sum up its page.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_records::encoding::{Undecodable, encode};
use weir_records::{Generation, ShardId, Timestamp};

use crate::history::{Root, RootName};
use crate::object::{Draft, decode_part, read_patiently};
use crate::table::Table;
use crate::{
    Attempt, Bucket, BucketError, Extent, History, Kind, ObjectKey, ObjectRef, Place, RangeName,
    ReadFailure,
};

/// How many roots of one level are folded into one of the next.
pub const FANOUT: usize = 64;
/// Never folded, so that no lookup takes a fourth read. One such root spans weeks at full load.
const TOP_LEVEL: u8 = 3;

/// One partition's extents under a pointer, in the order of their offsets.
pub type Page = Arc<[Extent]>;

/// Where lookups get their pages. A page never changes, so it can be cached by its pointer.
#[async_trait]
pub trait IndexSource: Send + Sync {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure>;
}

/// Asks the bucket for every page, with retries.
pub struct Uncached<'a>(pub &'a dyn Bucket);

#[async_trait]
impl IndexSource for Uncached<'_> {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let open = |bytes: Bytes| open_page(pointer, &bytes);
        read_patiently(self.0, pointer.object, Some(pointer.range()), open).await
    }
}

/// One ranged GET, tried once.
pub async fn read_page(bucket: &dyn Bucket, pointer: &Extent) -> Result<Page, ReadFailure> {
    let bytes = bucket.get(&pointer.object.to_string(), Some(pointer.range())).await;
    open_page(pointer, &bytes.map_err(|error| ReadFailure::of(pointer.object, error))?)
}

/// An uploaded index object, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    pub(crate) inputs: Vec<RootName>,
    pub(crate) root: Root,
}

impl Fold {
    pub fn generation(&self) -> Generation {
        self.root.name.range.generation
    }
}

/// The contents of an index object.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexContents {
    /// The objects that its pages point into, oldest first.
    pub children: Vec<Child>,
    pages: Vec<Place>,
}

/// An object under an index object, and one of its extents. While that extent is live so is the
/// object, which spares the search for orphans from reading the pages.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Child {
    pub object: ObjectRef,
    pub witness: Extent,
}

/// The table's objects that no sweep has finished with.
pub(crate) fn live_children(history: &History, table: &Table) -> Vec<Child> {
    let mut children = Vec::new();
    for (object, extents) in table.by_object() {
        if let Some(witness) = extents.into_iter().find(|extent| !history.is_swept(extent)) {
            children.push(Child { object, witness });
        }
    }
    children
}

/// Uploads the shard's next index object, if some level has `fanout` roots.
pub async fn fold(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    fanout: usize,
    generation: Generation,
    attempt: Attempt,
) -> Result<Option<Fold>, BucketError> {
    let Some(inputs) = next_inputs(history.roots(shard), fanout.max(2)) else { return Ok(None) };
    fold_roots(bucket, history, inputs, generation, attempt).await.map(Some)
}

pub(crate) async fn fold_roots(
    bucket: &dyn Bucket,
    history: &History,
    inputs: &[Root],
    generation: Generation,
    attempt: Attempt,
) -> Result<Fold, BucketError> {
    let (first, last) = (inputs[0].name, inputs[inputs.len() - 1].name);
    let range = RangeName { generation, from: first.range.from, ..last.range };
    let key = ObjectKey { range, attempt, kind: Kind::Index(first.level + 1) };

    let below = merge(history, inputs);
    let extents: Vec<Extent> = below.extents().collect();
    let mut draft = Draft::new(key);
    let mut pointers = Vec::new();
    for page in extents.chunk_by(|a, b| a.partition == b.partition) {
        let place = draft.push([encode(page)]);
        pointers.push(point_at(page, key, place));
    }
    let pages = pointers.iter().map(|pointer| pointer.place).collect();
    let contents = IndexContents { children: live_children(history, &below), pages };
    let object = draft.create(bucket, &contents).await?;

    let table = Table::new(vec![object], pointers).expect("each pointer is into this object");
    Ok(Fold {
        inputs: inputs.iter().map(|root| root.name).collect(),
        root: Root { name: key.into(), table: Arc::new(table) },
    })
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

/// The pointer that sums up a page, which must not be empty.
fn point_at(page: &[Extent], object: ObjectKey, place: Place) -> Extent {
    let timestamps = page.iter().map(|extent| extent.max_timestamp);
    Extent {
        partition: page[0].partition,
        base: page[0].base,
        end: page[page.len() - 1].end,
        first_timestamp: page[0].first_timestamp,
        max_timestamp: timestamps.max().unwrap_or(Timestamp::MIN),
        bytes: page.iter().map(|extent| extent.bytes).fold(0, u64::saturating_add),
        object,
        place,
    }
}

fn open_page(pointer: &Extent, bytes: &[u8]) -> Result<Page, ReadFailure> {
    let page = decode_page(pointer.object, pointer.place, bytes)?;
    if point_at(&page, pointer.object, pointer.place) != *pointer {
        return Err(ReadFailure::Corrupt(pointer.object));
    }
    Ok(page.into())
}

fn decode_page(key: ObjectKey, place: Place, bytes: &[u8]) -> Result<Vec<Extent>, ReadFailure> {
    let page: Vec<Extent> = decode_part(key, place, bytes)?;
    // Every step of a search goes down a level, so none can go round in circles.
    let goes_down = |extent: &Extent| extent.object.kind.level() < key.kind.level();
    if page.is_empty() || !page.iter().all(goes_down) {
        return Err(ReadFailure::Unreadable(key, Undecodable::Malformed));
    }
    Ok(page)
}

/// Reads all the pages of an index object, with one GET.
pub(crate) async fn read_index(
    bucket: &dyn Bucket,
    object: &ObjectRef,
) -> Result<Table, ReadFailure> {
    let open = |contents: IndexContents, bytes: &Bytes| {
        let mut extents = Vec::new();
        for place in contents.pages {
            extents.extend(decode_page(object.key, place, &place.slice(bytes, 0))?);
        }
        Table::new(contents.children.iter().map(|child| child.object).collect(), extents)
            .ok_or(ReadFailure::Unreadable(object.key, Undecodable::Malformed))
    };
    object.read_whole(bucket, open).await
}
