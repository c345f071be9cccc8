//! Runs a shard thread's tasks in the order in which they were woken.
//!
//! The runtime by itself would prefer a task that was woken on the same thread. A shard's message would
//! then be sent before the next shard had had its turn, and each would cost a system call and a wake-up
//! of the peer. Here the shards that were woken together all run before the sockets that they wake.
//!
//! Invariant: a task is in one queue at most, and is polled after each wake-up.

use std::pin::Pin;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use crate::mailbox::Mailbox;

/// A message takes three: a socket is read, a shard has its turn, and a socket is written.
const PASSES_BETWEEN_LOOKS: usize = 4;
/// A *round* is all that a thread does between two looks at its sockets. A tick's work comes all at once, so
/// only a round that outlasts the usual pace shows a queue.
const LONG_ROUND: Duration = Duration::from_micros(1500);

#[derive(Default)]
pub(crate) struct RunQueue {
    tasks: Mailbox<Arc<Task>>,
    long_rounds_nanos: AtomicU64,
}

pub(crate) struct Task {
    /// `None` once it has ended.
    work: Mutex<Option<Pin<Box<dyn Future<Output = ()> + Send>>>>,
    queues: Arc<[RunQueue]>,
    /// The place of the queue that it joins when it next wakes.
    pub thread: AtomicUsize,
    is_queued: AtomicBool,
    has_ended: AtomicBool,
    busy_nanos: AtomicU64,
}

impl RunQueue {
    /// Never returns. It must be a task of a runtime, which watches the sockets and timers.
    pub async fn run(&self) {
        let mut tasks = Vec::new();
        loop {
            self.tasks.arrival().await;
            let round_began = Instant::now();
            let mut now = round_began;
            for _ in 0..PASSES_BETWEEN_LOOKS {
                self.tasks.take(&mut tasks);
                for task in tasks.drain(..) {
                    task.poll();
                    let began = std::mem::replace(&mut now, Instant::now());
                    task.busy_nanos.fetch_add((now - began).as_nanos() as u64, Relaxed);
                }
            }
            if now - round_began > LONG_ROUND {
                self.long_rounds_nanos.fetch_add((now - round_began).as_nanos() as u64, Relaxed);
            }
            if !self.tasks.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// All the time for which work has queued behind a long round.
    pub fn backed_up_for(&self) -> Duration {
        Duration::from_nanos(self.long_rounds_nanos.load(Relaxed))
    }
}

impl Task {
    /// It begins in the first of the `queues`.
    pub fn spawn(
        queues: Arc<[RunQueue]>,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> Arc<Self> {
        let (thread, is_queued, has_ended, busy_nanos) = Default::default();
        let work = Mutex::new(Some(Box::pin(work) as _));
        let task = Arc::new(Self { work, queues, thread, is_queued, has_ended, busy_nanos });
        task.wake_by_ref();
        task
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn busy_for(&self) -> Duration {
        Duration::from_nanos(self.busy_nanos.load(Relaxed))
    }

    fn poll(self: &Arc<Self>) {
        // Only just after a move can another thread still be polling it.
        let mut work = self.work.lock().expect("a panic ends the process");
        self.is_queued.swap(false, AcqRel);
        let waker = Waker::from(self.clone());
        let mut context = Context::from_waker(&waker);
        if work.as_mut().is_some_and(|it| it.as_mut().poll(&mut context).is_ready()) {
            *work = None;
            self.has_ended.store(true, Relaxed);
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, AcqRel) {
            self.queues[self.thread.load(Relaxed)].tasks.post([self.clone()]);
        }
    }
}

/// Goes to the back of the queue. Unlike `yield_now`, it does not wait for a look at the sockets.
pub(crate) async fn after_the_tasks_that_are_ready() {
    let mut has_waited = false;
    std::future::poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return std::task::Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn shards_that_another_thread_wakes_share_one_write_to_their_peer() {
        let queues = Arc::<[RunQueue]>::from([RunQueue::default()]);
        let (link, (sent, mut writes)) =
            (Arc::new(Mailbox::default()), tokio::sync::mpsc::unbounded_channel());
        let its = link.clone();
        Task::spawn(queues.clone(), async move {
            its.arrival().await;
            let mut messages = Vec::new();
            its.take(&mut messages);
            sent.send(messages).unwrap();
        });
        let spawn = |shard| {
            let link = link.clone();
            Task::spawn(queues.clone(), async move { link.post([shard]) })
        };
        let shards = std::thread::scope(|it| it.spawn(|| [1, 2, 3].map(spawn)).join().unwrap());
        tokio::spawn(async move { queues[0].run().await });
        assert_eq!(writes.recv().await, Some(vec![1, 2, 3]));
        assert!(shards.iter().all(|it| it.has_ended()));
    }
}
