//! Hands things from many threads to one, a batch at a time.
//!
//! A channel pays for each item. Here a whole batch costs one lock, and a wake-up only if the
//! receiver is waiting. It has no bound of its own: every sender limits what it has outstanding.

use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard};
use std::task::{Poll, Waker};

pub(crate) struct Mailbox<T>(Mutex<Contents<T>>);

struct Contents<T> {
    items: Vec<T>,
    receiver: Option<Waker>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Mutex::new(Contents { items: Vec::new(), receiver: None }))
    }
}

impl<T> Mailbox<T> {
    pub fn post(&self, batch: impl IntoIterator<Item = T>) {
        let mut contents = self.lock();
        contents.items.extend(batch);
        let receiver = contents.receiver.take();
        drop(contents);
        if let Some(receiver) = receiver {
            receiver.wake();
        }
    }

    /// For what can wait until the receiver wakes for another reason.
    pub fn post_quietly(&self, item: T) {
        self.lock().items.push(item);
    }

    pub fn is_empty(&self) -> bool {
        self.lock().items.is_empty()
    }

    /// Returns once there is something to take. Only one task may wait.
    pub async fn arrival(&self) {
        poll_fn(|cx| {
            let mut contents = self.lock();
            if !contents.items.is_empty() {
                return Poll::Ready(());
            }
            contents.receiver = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// Swaps the contents for `empty`, whose memory is then used again.
    pub fn take(&self, empty: &mut Vec<T>) {
        let mut contents = self.lock();
        contents.receiver = None;
        std::mem::swap(&mut contents.items, empty);
    }

    fn lock(&self) -> MutexGuard<'_, Contents<T>> {
        self.0.lock().expect("a panic ends the process")
    }
}
