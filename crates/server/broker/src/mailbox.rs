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
    /// The receiver has promised to look again soon, whether it is woken or not.
    is_look_promised: bool,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Mutex::new(Contents { items: Vec::new(), receiver: None, is_look_promised: false }))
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

    /// For what can wait for the look that the receiver has promised, if it has.
    pub fn post_for_next_look(&self, item: T) {
        let mut contents = self.lock();
        if contents.is_look_promised {
            return contents.items.push(item);
        }
        drop(contents);
        self.post([item]);
    }

    pub fn promise_a_look(&self) {
        self.lock().is_look_promised = true;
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
        (contents.receiver, contents.is_look_promised) = (None, false);
        std::mem::swap(&mut contents.items, empty);
    }

    fn lock(&self) -> MutexGuard<'_, Contents<T>> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::{Context, Wake};

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn only_what_comes_before_a_promised_look_wakes_nobody() {
        let (mailbox, wakes) = (Mailbox::default(), Arc::<Wakes>::default());
        let (waker, mut taken) = (wakes.clone().into(), Vec::new());
        mailbox.promise_a_look();
        for (item, wakes_so_far) in [("before the look", 0), ("after it", 1)] {
            let arrival = std::pin::pin!(mailbox.arrival());
            assert!(arrival.poll(&mut Context::from_waker(&waker)).is_pending());
            mailbox.post_for_next_look(item);
            assert_eq!(wakes.0.load(Relaxed), wakes_so_far);
            mailbox.take(&mut taken);
            assert_eq!(std::mem::take(&mut taken), [item]);
        }
    }
}
