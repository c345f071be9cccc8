//! A cache of the index's pages. A page never changes, so none is ever stale.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use async_trait::async_trait;
use rustc_hash::FxHashMap;
use tokio::sync::{OnceCell, Semaphore};
use weir_bucket::{Bucket, IndexSource, read_page};
use weir_index::{Extent, Page, ReadFailure};

use crate::retry::{TRIES, back_off, within_timeout};
use crate::stats::Counter;

const CONCURRENT_READS: usize = 32;
/// An extent in memory is at most about this many times the size that it has in the bucket.
const INFLATION: u64 = 5;
/// The memory that it takes to keep track of a page.
const PAGE_OVERHEAD: u64 = 512;

/// Reads what it does not have, once for all who ask. Only for the cold threads.
pub(crate) struct Pages {
    bucket: Arc<dyn Bucket>,
    limit: u64,
    shelf: Mutex<Shelf>,
    turns: Semaphore,
    pub reads: Counter,
    pub bytes: Counter,
}

/// First in, first out: a replay uses each page for a while, and then never again.
#[derive(Default)]
struct Shelf {
    pages: FxHashMap<Extent, Arc<OnceCell<Page>>>,
    order: VecDeque<Extent>,
    bytes: u64,
}

/// Never waits for anything: a search through it is ready at its first poll, or never.
pub(crate) struct CachedOnly<'a>(pub &'a Pages);

impl Pages {
    pub fn new(bucket: Arc<dyn Bucket>, limit: u64) -> Self {
        Self {
            bucket,
            limit,
            shelf: Mutex::default(),
            turns: Semaphore::new(CONCURRENT_READS),
            reads: Counter::default(),
            bytes: Counter::default(),
        }
    }

    /// Where the page is, or will be once somebody has read it. Older pages make room.
    fn cell_for(&self, pointer: &Extent) -> Arc<OnceCell<Page>> {
        let mut shelf = self.shelf.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(cell) = shelf.pages.get(pointer) {
            return cell.clone();
        }
        shelf.bytes += weight(pointer);
        while shelf.bytes > self.limit
            && let Some(oldest) = shelf.order.pop_front()
        {
            shelf.pages.remove(&oldest);
            shelf.bytes -= weight(&oldest);
        }
        self.bytes.set(shelf.bytes);
        shelf.order.push_back(*pointer);
        shelf.pages.entry(*pointer).or_default().clone()
    }

    async fn download(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let _turn = self.turns.acquire().await;
        self.reads.add(1);
        let read = || within_timeout(pointer.object, read_page(&*self.bucket, pointer));
        for failures in 1..TRIES {
            if let Ok(page) = read().await {
                return Ok(page);
            }
            back_off(failures).await;
        }
        read().await
    }
}

#[async_trait]
impl IndexSource for Pages {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        self.cell_for(pointer).get_or_try_init(|| self.download(pointer)).await.cloned()
    }
}

#[async_trait]
impl IndexSource for CachedOnly<'_> {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let cached = || self.0.shelf.try_lock().ok()?.pages.get(pointer)?.get().cloned();
        match cached() {
            Some(page) => Ok(page),
            None => std::future::pending().await,
        }
    }
}

fn weight(pointer: &Extent) -> u64 {
    PAGE_OVERHEAD + u64::from(pointer.place.length) * INFLATION
}
