//! Reads the pages of index objects.

use async_trait::async_trait;
use bytes::Bytes;
use weir_index::{Extent, ObjectRef, Page, ReadFailure, Table, open_index, open_page};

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

/// Reads all the pages of an index object, with one GET.
pub async fn read_index(bucket: &dyn Bucket, object: &ObjectRef) -> Result<Table, ReadFailure> {
    read_whole(bucket, object, |parts, bytes| open_index(object.key, parts, bytes)).await
}
