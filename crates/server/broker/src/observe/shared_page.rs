//! A page that is costly to make, and that many may ask for at once and never read.
//!
//! Invariant (I5): those who ask together share one copy, and no more is made while the copies that
//! are still being sent are too large. Making a page takes a quarter of a thread at most.

use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::sleep_until;

/// Beyond this, requesters get the latest copy until the unread ones have timed out.
const MOST_IN_USE: usize = 32 << 20;
const REST_PER_WORK: u32 = 3;

#[derive(Default)]
pub(super) struct SharedPage(Mutex<Copies>);

#[derive(Default)]
struct Copies {
    latest: Option<Latest>,
    all: Vec<Weak<Vec<u8>>>,
}

struct Latest {
    page: Arc<Vec<u8>>,
    made_at: Instant,
    rests_until: Instant,
}

struct Shared(Arc<Vec<u8>>);

impl SharedPage {
    /// `gather` may wait for others, and `render` does the work.
    pub async fn get<T>(
        &self,
        gather: impl Future<Output = T>,
        render: impl FnOnce(T) -> Vec<u8>,
    ) -> Bytes {
        let asked_at = Instant::now();
        let Copies { latest, all } = &mut *self.0.lock().await;
        all.retain(|copy| copy.strong_count() > 0);
        if let Some(Latest { page, made_at, rests_until }) = latest {
            // The latest is kept here even if nobody reads it.
            let in_use = all.iter().filter_map(Weak::upgrade).filter(|it| !Arc::ptr_eq(it, page));
            if *made_at > asked_at || in_use.map(|copy| copy.len()).sum::<usize>() > MOST_IN_USE {
                return Bytes::from_owner(Shared(page.clone()));
            }
            sleep_until((*rests_until).into()).await;
        }
        let gathered = gather.await;
        let began = Instant::now();
        let page = Arc::new(render(gathered));
        let made_at = Instant::now();
        let rests_until = made_at + (made_at - began) * REST_PER_WORK;
        all.push(Arc::downgrade(&page));
        *latest = Some(Latest { page: page.clone(), made_at, rests_until });
        Bytes::from_owner(Shared(page))
    }
}

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unread_copies_stop_new_ones_until_they_are_dropped() {
        let page = SharedPage::default();
        let get = async |number| page.get(async {}, |()| vec![number; MOST_IN_USE / 2]).await;
        let mut unread = Vec::new();
        for number in 0..10 {
            unread.push(get(number).await);
        }
        assert!(unread.iter().map(|copy| copy[0]).eq([0, 1, 2, 3, 3, 3, 3, 3, 3, 3]));
        unread.clear();
        assert_eq!(get(10).await[0], 10);
    }
}
