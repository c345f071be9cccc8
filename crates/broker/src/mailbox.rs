//! Hands things from many threads to one, a batch at a time.
//!
//! A channel pays for each item. Here a whole batch costs one lock, and a wake-up only if the
//! mailbox was empty. It has no bound of its own: every sender limits what it has outstanding.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

pub(crate) struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    arrived: Notify,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), arrived: Notify::new() }
    }
}

impl<T> Mailbox<T> {
    pub fn post(&self, batch: impl IntoIterator<Item = T>) {
        let mut items = self.lock();
        let was_empty = items.is_empty();
        items.extend(batch);
        let wakes = was_empty && !items.is_empty();
        drop(items);
        if wakes {
            self.arrived.notify_one();
        }
    }

    /// Returns when something may have been posted since the last `take`.
    pub async fn arrival(&self) {
        self.arrived.notified().await;
    }

    /// Swaps the contents for `empty`, whose memory is then used again.
    pub fn take(&self, empty: &mut Vec<T>) {
        std::mem::swap(&mut *self.lock(), empty);
    }

    fn lock(&self) -> MutexGuard<'_, Vec<T>> {
        self.items.lock().expect("a panic ends the process")
    }
}
