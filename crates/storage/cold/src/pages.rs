//! A cache of the index's pages. A page never changes, so none is ever stale.
//!
//! An index object has its pages in the order of their partitions. So the partitions of one request,
//! which want the same stretch of history, get theirs with one GET for each level.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use async_trait::async_trait;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use weir_bucket::{Backoff, IndexSource};
use weir_index::{Extent, ObjectKey, Page, ReadFailure, open_page};

use weir_types::Aborted;

use crate::UserId;
use crate::retry::TRIES;
use crate::stats::Counter;
use crate::waiting_list::WaitingList;

/// An extent in memory is at most about this many times the size that it has in the bucket.
const INFLATION: u64 = 5;
/// The memory that it takes to keep track of a page.
const PAGE_OVERHEAD: u64 = 512;
/// The pages of one GET may weigh this share of the cache.
const SHARE_OF_A_GET: u64 = 16;

/// Reads what it does not have, once for all who ask. Only for the cold threads.
pub(crate) struct Pages {
    limit: u64,
    shelf: Mutex<Shelf>,
    /// Wakes the driver, which starts the GETs.
    work: Arc<Notify>,
    pub reads: Counter,
    pub bytes: Counter,
}

/// First in, first out: a replay uses each page for a while, and then never again.
#[derive(Default)]
struct Shelf {
    pages: FxHashMap<Extent, Page>,
    /// These share the room. Each goes by its extent, with its own place.
    abort_lists: FxHashMap<Extent, Arc<[Aborted]>>,
    order: VecDeque<Extent>,
    bytes: u64,
    waiting: WaitingList<Result<Page, ReadFailure>>,
    waiting_for_lists: WaitingList<Result<Arc<[Aborted]>, ReadFailure>>,
}

/// Waits in this user's line for what is not cached.
pub(crate) struct PagesFor<'a>(pub &'a Pages, pub UserId);

/// Never waits for anything: a search through it is ready at its first poll, or never.
pub(crate) struct CachedOnly<'a>(pub &'a Pages);

impl Pages {
    pub fn new(limit: u64, work: Arc<Notify>) -> Self {
        let (reads, bytes) = Default::default();
        Self { limit, shelf: Mutex::default(), work, reads, bytes }
    }

    /// The pointers to pages that are wanted and lie end to end. They must be [downloaded](Self::download).
    pub fn next_get(&self) -> Option<Vec<Extent>> {
        let waiting = &mut self.shelf().waiting;
        let turn = waiting.next_turn(self.limit / SHARE_OF_A_GET, weight)?;
        waiting.take(&turn);
        Some(turn.extents)
    }

    /// Pages succeed or fail one by one, so damage to one never stops its neighbours.
    pub async fn download<F>(&self, pointers: &[Extent], get: impl Fn(ObjectKey, Range<u64>) -> F)
    where
        F: Future<Output = Result<Bytes, ReadFailure>>,
    {
        self.reads.add(1);
        let (first, start) = (pointers[0], pointers[0].range().start);
        let read = || async {
            let fetched = get(first.object, start..pointers[pointers.len() - 1].range().end).await;
            let open = |it: &Extent| open_page(it, &it.place.slice(&fetched.clone()?, start));
            Vec::from_iter(pointers.iter().map(open))
        };
        let (mut backoff, mut pages) = (Backoff::salted(first.place.checksum), read().await);
        for _ in 1..TRIES {
            if pages.iter().all(Result::is_ok) {
                break;
            }
            backoff.pause().await;
            let again = read().await;
            pages = pages.into_iter().zip(again).map(|(page, again)| page.or(again)).collect();
        }
        let mut shelf = self.shelf();
        for (pointer, page) in pointers.iter().zip(pages) {
            if let Ok(page) = &page {
                shelf.add(pointer, page.clone(), self.limit);
            }
            shelf.waiting.answer(pointer, || page);
        }
        self.bytes.set(shelf.bytes);
    }

    /// The key of a list that is wanted. Its outcome must be [kept](Self::keep_abort_list).
    pub fn next_abort_list(&self) -> Option<Extent> {
        let waiting = &mut self.shelf().waiting_for_lists;
        let turn = waiting.next_turn(0, weight)?;
        waiting.take(&turn);
        Some(turn.extents[0])
    }

    pub fn keep_abort_list(&self, key: &Extent, list: Result<Arc<[Aborted]>, ReadFailure>) {
        let mut shelf = self.shelf();
        if let Ok(list) = &list {
            shelf.make_room_for(key, self.limit);
            shelf.abort_lists.insert(*key, list.clone());
            self.bytes.set(shelf.bytes);
        }
        shelf.waiting_for_lists.answer(key, || list);
    }

    pub fn forget_the_gone(&self) {
        let mut shelf = self.shelf();
        shelf.waiting.forget_the_gone();
        shelf.waiting_for_lists.forget_the_gone();
    }

    fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.shelf.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shelf {
    fn add(&mut self, pointer: &Extent, page: Page, limit: u64) {
        self.make_room_for(pointer, limit);
        let earlier = self.pages.insert(*pointer, page);
        assert!(earlier.is_none(), "a page that is cached is not read again");
    }

    /// Older ones go.
    fn make_room_for(&mut self, pointer: &Extent, limit: u64) {
        self.bytes += weight(pointer);
        while self.bytes > limit
            && let Some(oldest) = self.order.pop_front()
        {
            self.pages.remove(&oldest);
            self.abort_lists.remove(&oldest);
            self.bytes -= weight(&oldest);
        }
        self.order.push_back(*pointer);
    }
}

impl PagesFor<'_> {
    pub async fn abort_list(&self, extent: Extent) -> Result<Arc<[Aborted]>, ReadFailure> {
        let Self(pages, user) = self;
        let key = Extent { place: extent.aborts.expect("it was found by them").place, ..extent };
        let arrival = {
            let mut shelf = pages.shelf();
            if let Some(list) = shelf.abort_lists.get(&key) {
                return Ok(list.clone());
            }
            shelf.waiting_for_lists.wait(*user, key)
        };
        pages.work.notify_one();
        arrival.await.expect("the list keeps a waiter until it is answered or has gone")
    }
}

#[async_trait]
impl IndexSource for PagesFor<'_> {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let Self(pages, user) = self;
        let arrival = {
            let mut shelf = pages.shelf();
            if let Some(page) = shelf.pages.get(pointer) {
                return Ok(page.clone());
            }
            shelf.waiting.wait(*user, *pointer)
        };
        pages.work.notify_one();
        arrival.await.expect("the list keeps a waiter until it is answered or has gone")
    }
}

#[async_trait]
impl IndexSource for CachedOnly<'_> {
    async fn page(&self, pointer: &Extent) -> Result<Page, ReadFailure> {
        let cached = || self.0.shelf.try_lock().ok()?.pages.get(pointer).cloned();
        match cached() {
            Some(page) => Ok(page),
            None => std::future::pending().await,
        }
    }
}

fn weight(pointer: &Extent) -> u64 {
    PAGE_OVERHEAD + u64::from(pointer.place.length) * INFLATION
}
