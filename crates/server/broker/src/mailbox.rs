//! Hands things from many threads to one, a batch at a time.
//!
//! A channel pays for each item. Here a whole batch costs one lock, and a wake-up only if the
//! receiver is waiting. It has no bound of its own: every sender limits what it has outstanding.

use std::future::poll_fn;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

pub(crate) struct Mailbox<T> {
    contents: Mutex<Contents<T>>,
    nap_is_over: Condvar,
}

struct Contents<T> {
    items: Vec<T>,
    receiver: Option<Waker>,
    is_napping: bool,
    /// The receiver has promised to look again at about this time, whether it is woken or not.
    promised_look: Option<Instant>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let contents =
            Contents { items: Vec::new(), receiver: None, is_napping: false, promised_look: None };
        Self { contents: contents.into(), nap_is_over: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    pub fn post(&self, batch: impl IntoIterator<Item = T>) {
        let mut contents = self.lock();
        contents.items.extend(batch);
        let receiver = contents.receiver.take();
        let was_napping = std::mem::take(&mut contents.is_napping);
        drop(contents);
        if let Some(receiver) = receiver {
            receiver.wake();
        }
        if was_napping {
            self.nap_is_over.notify_one();
        }
    }

    /// For what can wait until the receiver wakes for another reason.
    pub fn post_quietly(&self, item: T) {
        self.lock().items.push(item);
    }

    /// Wakes the receiver for what was posted quietly, unless it has taken that.
    pub fn wake_for_mail(&self) {
        if !self.is_empty() {
            self.post([]);
        }
    }

    /// For what can wait for the look that the receiver has promised, if it has. The runtime's timers are
    /// up to 2 ms late, so whoever posts once that look is due wakes the receiver.
    pub fn post_for_next_look(&self, item: T) {
        let mut contents = self.lock();
        if contents.promised_look.is_some_and(|at| Instant::now() < at) {
            return contents.items.push(item);
        }
        drop(contents);
        self.post([item]);
    }

    /// Posts only to a receiver that is waiting, and whose promised look is due by then.
    pub fn post_if_a_look_is_due(&self, by: Instant, item: T) {
        let contents = self.lock();
        if contents.receiver.is_some() && contents.promised_look.is_some_and(|at| at <= by) {
            drop(contents);
            self.post([item]);
        }
    }

    pub fn has_promised_a_look(&self) -> bool {
        self.lock().promised_look.is_some()
    }

    /// The promise stands until the next, or `None`. The receiver must then see whether the mailbox is empty.
    pub fn promise_a_look(&self, at: Option<Instant>) {
        self.lock().promised_look = at;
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

    /// Waits until the runtime has looked at its sockets, or until the next post that wakes.
    pub async fn yield_until_a_post(&self) {
        let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        self.lock().receiver = Some(waker);
        tokio::task::yield_now().await;
    }

    /// Stops the receiver's whole thread, until there is something to take or the time is up.
    pub fn nap(&self, longest: Duration) {
        let mut contents = self.lock();
        if contents.items.is_empty() && !longest.is_zero() {
            contents.is_napping = true;
            let woken = self.nap_is_over.wait_timeout(contents, longest);
            woken.expect("a panic ends the process").0.is_napping = false;
        }
    }

    /// Swaps the contents for `empty`, whose memory is then used again.
    pub fn take(&self, empty: &mut Vec<T>) {
        let mut contents = self.lock();
        contents.receiver = None;
        std::mem::swap(&mut contents.items, empty);
    }

    fn lock(&self) -> MutexGuard<'_, Contents<T>> {
        self.contents.lock().expect("a panic ends the process")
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

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn only_what_comes_before_a_promised_look_wakes_nobody() {
        let (mailbox, wakes) = (Mailbox::default(), Arc::<Wakes>::default());
        let (waker, mut taken) = (wakes.clone().into(), Vec::new());
        for (item, look_in, wakes_so_far) in [
            ("before it", Some(HOUR), 0),
            ("after it", None, 1),
            ("as it is due", Some(Duration::ZERO), 2),
        ] {
            mailbox.promise_a_look(look_in.map(|wait| Instant::now() + wait));
            let arrival = std::pin::pin!(mailbox.arrival());
            assert!(arrival.poll(&mut Context::from_waker(&waker)).is_pending());
            mailbox.post_for_next_look(item);
            assert_eq!(wakes.0.load(Relaxed), wakes_so_far);
            mailbox.take(&mut taken);
            assert_eq!(std::mem::take(&mut taken), [item]);
        }
    }

    /// How often `post` wakes a receiver that is waiting.
    fn wakes_by(mailbox: &Mailbox<()>, post: impl FnOnce()) -> usize {
        let wakes = Arc::<Wakes>::default();
        mailbox.take(&mut Vec::new());
        let (waker, arrival) = (wakes.clone().into(), std::pin::pin!(mailbox.arrival()));
        assert!(arrival.poll(&mut Context::from_waker(&waker)).is_pending());
        post();
        wakes.0.load(Relaxed)
    }

    #[test]
    fn quiet_mail_wakes_its_receiver_only_when_that_is_asked_for() {
        let mailbox = Mailbox::default();
        assert_eq!(wakes_by(&mailbox, || mailbox.wake_for_mail()), 0);
        assert_eq!(wakes_by(&mailbox, || mailbox.post_quietly(())), 0);
        let post_and_wake = || {
            mailbox.post_quietly(());
            mailbox.wake_for_mail();
        };
        assert_eq!(wakes_by(&mailbox, post_and_wake), 1);
    }

    #[test]
    fn a_look_that_is_due_wakes_only_those_who_promised_theirs_for_no_later() {
        let (mailbox, tick) = (Mailbox::default(), Instant::now());
        for (promised, wakes) in [(Some(tick), 1), (Some(tick + HOUR), 0), (None, 0)] {
            mailbox.promise_a_look(promised);
            assert_eq!(wakes_by(&mailbox, || mailbox.post_if_a_look_is_due(tick, ())), wakes);
        }
    }

    #[test]
    fn mail_ends_a_nap() {
        let mailbox = Mailbox::default();
        std::thread::scope(|threads| {
            threads.spawn(|| mailbox.nap(HOUR));
            while !mailbox.lock().is_napping {
                std::thread::yield_now();
            }
            mailbox.post(["an answer"]);
        });
    }
}
