//! Reads the pages of index objects.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use weir_index::{
    Extent, ObjectRef, Page, ReadFailure, Table, open_index, open_page, open_page_apart,
};

use crate::Bucket;
use crate::read::{read_patiently, read_whole};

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

/// The extents under pointers into one index object, with a GET for each run of neighbours. Also says whether
/// every object that they name is known to be one topic's alone.
pub(crate) async fn read_pages(
    bucket: &dyn Bucket,
    pointers: &[Extent],
) -> Result<(Vec<Extent>, bool), ReadFailure> {
    let read = |run: &[Extent]| {
        let (range, run) = (run[0].range().start..run[run.len() - 1].range().end, run.to_vec());
        let (key, start) = (run[0].object, range.start);
        let open = move |bytes: Bytes| -> Result<Vec<_>, _> {
            run.iter().map(|it| open_page_apart(it, &it.place.slice(&bytes, start))).collect()
        };
        read_patiently(bucket, key, Some(range), open)
    };
    let pages =
        try_join_all(Vec::from_iter(pointers.chunk_by(Extent::adjoins).map(read))).await?.concat();
    let extents = pages.iter().flat_map(|(page, _)| page.iter().copied()).collect();
    Ok((extents, pages.iter().all(|&(_, is_apart)| is_apart)))
}

/// Reads all the pages of an index object, with one GET.
pub async fn read_index(bucket: &dyn Bucket, object: &ObjectRef) -> Result<Table, ReadFailure> {
    read_whole(bucket, object, |parts, bytes| open_index(object.key, parts, bytes)).await
}
