//! Index objects: what one holds, and how it is checked.
//!
//! An index object has a page for each partition, which lists that partition's extents in the
//! roots that it was made from. The level above it holds one pointer to each page.
//!
//! Invariant: a pointer's offsets, timestamps, size and aborts sum up its page.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::Timestamp;
use weir_types::format::decode_versioned;

use crate::object::{Parts, decode_part};
use crate::table::Table;
use crate::{Aborts, Child, Extent, History, ObjectKey, Place, ReadFailure};

/// One partition's extents under a pointer, in the order of their offsets.
pub type Page = Arc<[Extent]>;

/// A [`Page`] as a part of its object. It is read without the object's contents, so it has a version
/// of its own.
pub(crate) struct StoredPage {
    pub extents: Vec<Extent>,
    /// The index names no other topic's extent in any of their objects. It is said only among regrouped ones.
    pub is_apart: bool,
}

/// The table's objects that no sweep has finished with.
pub fn live_children(history: &History, table: &Table) -> Vec<Child> {
    let mut witnesses = vec![None; table.objects().len()];
    for row in table.rows() {
        let witness = &mut witnesses[row.object as usize];
        if witness.is_none() {
            *witness = Some(table.extent(row)).filter(|extent| !history.is_swept(extent));
        }
    }
    let child = |(&object, witness): (_, Option<_>)| Some(Child { object, witness: witness? });
    table.objects().iter().zip(witnesses).filter_map(child).collect()
}

/// The pointer that sums up a page, which must not be empty.
pub(crate) fn point_at(page: &[Extent], object: ObjectKey, place: Place) -> Extent {
    let timestamps = page.iter().map(|extent| extent.max_timestamp);
    Extent {
        partition: page[0].partition,
        base: page[0].base,
        end: page[page.len() - 1].end,
        first_timestamp: page[0].first_timestamp,
        max_timestamp: timestamps.max().unwrap_or(Timestamp::MIN),
        arrival: page.iter().filter_map(|extent| extent.arrival).max(),
        bytes: page.iter().map(|extent| extent.bytes).fold(0, u64::saturating_add),
        object,
        place,
        aborts: page
            .iter()
            .filter_map(|extent| Some(extent.aborts?.from))
            .min()
            .map(|from| Aborts { from, place: Place::default() }),
    }
}

/// The page that `pointer` points at, out of the bytes at its place.
pub fn open_page(pointer: &Extent, bytes: &[u8]) -> Result<Page, ReadFailure> {
    open_page_apart(pointer, bytes).map(|(page, _)| page)
}

/// Likewise, and whether the objects that it names are known to be its topic's alone.
pub fn open_page_apart(pointer: &Extent, bytes: &[u8]) -> Result<(Page, bool), ReadFailure> {
    let StoredPage { extents, is_apart } = decode_page(pointer.object, pointer.place, bytes)?;
    if point_at(&extents, pointer.object, pointer.place) != *pointer {
        return Err(ReadFailure::Corrupt(pointer.object));
    }
    Ok((extents.into(), is_apart))
}

fn decode_page(key: ObjectKey, place: Place, bytes: &[u8]) -> Result<StoredPage, ReadFailure> {
    let page: StoredPage = decode_part(key, place, bytes, decode_versioned)?;
    // Every step of a search goes down a level, so none can go round in circles.
    let goes_down = |extent: &Extent| extent.object.kind.level() < key.kind.level();
    if page.extents.is_empty() || !page.extents.iter().all(goes_down) {
        return Err(ReadFailure::malformed(key));
    }
    Ok(page)
}

/// All the pages of an index object, out of its contents and its bytes.
pub fn open_index(key: ObjectKey, parts: Parts, bytes: &Bytes) -> Result<Table, ReadFailure> {
    let Parts::Index(contents) = parts else { return Err(ReadFailure::malformed(key)) };
    let mut extents = Vec::new();
    for place in contents.pages {
        extents.extend(decode_page(key, place, &place.slice(bytes, 0))?.extents);
    }
    Table::new(contents.children.iter().map(|child| child.object).collect(), extents)
        .ok_or(ReadFailure::malformed(key))
}
