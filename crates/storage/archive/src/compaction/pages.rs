//! Remembers the pages of the index that compaction has lately read.
//!
//! A reader asks for its next extents from the top each time. Over a slow bucket, to read the way down again would
//! take longer than to read those extents.

use std::collections::BTreeMap;
use std::sync::Mutex;

use async_trait::async_trait;
use weir_bucket::{Bucket, IndexSource, Uncached};
use weir_index::{Extent, Page, ReadFailure};

/// Most have 64 extents, and none over 1,024.
const MOST_PAGES: usize = 64;

pub(super) struct Pages<'a> {
    bucket: &'a dyn Bucket,
    known: Mutex<BTreeMap<Extent, Page>>,
}

impl<'a> Pages<'a> {
    pub fn new(bucket: &'a dyn Bucket) -> Self {
        Self { bucket, known: Mutex::default() }
    }
}

#[async_trait]
impl IndexSource for Pages<'_> {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let known = || self.known.lock().expect("no holder panics");
        if let Some(page) = known().get(pointer) {
            return Ok(page.clone());
        }
        let page = Uncached(self.bucket).page(pointer).await?;
        let mut known = known();
        if known.len() >= MOST_PAGES {
            known.clear();
        }
        known.insert(*pointer, page.clone());
        Ok(page)
    }
}
