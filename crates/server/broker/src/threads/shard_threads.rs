//! The threads that run the machines and the peers' sockets, and which of those runs on which.
//!
//! Each shard, and each connection to a peer, is a task that begins on the first thread, beside the node.
//! There a message wakes nobody, so a small load pays nothing for the other threads. When work queues
//! on a busy thread, its busiest task moves to the idlest one. It moves back once it has long fitted.
//! Between moves a task stays where it is, because its speed depends on its processor's cache.
//!
//! Invariant: where a task runs changes only how fast it is.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::threads::MachineThread;
use crate::threads::run_queue::{RunQueue, Task};

/// One task may move this often.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// These are shares of a thread's time. How busy it is says little by itself, because a busier thread
/// does more in each round. So it must also spend this much in long rounds.
const SPREAD_ABOVE: f64 = 0.85;
const BACKED_UP_ABOVE: f64 = 0.6;
/// A shorter queue suffices if the thread is not only awake but running. If it waits for a processor, more threads
/// would wait still longer (journal/a-leader-near-a-full-thread.md).
const RUNNING_ABOVE: f64 = 0.78;
const RUNNING_BACKED_UP_ABOVE: f64 = 0.2;
/// Together they take much less than this sum, since they no longer wake each other.
const GATHER_BELOW: f64 = 0.92;
/// A task that came back in every lull would let the work pile up again before each of its moves.
const LOOKS_BEFORE_GATHERING: u32 = 20;
/// A move must relieve its thread by this much, and leave the new one that much less busy than the old.
const WORTH_A_MOVE: f64 = 0.05;
/// Loads are averaged over about this many looks, so that one slow turn moves nothing.
const AVERAGED_OVER: f64 = 3.0;

pub(crate) struct ShardThreads {
    threads: Vec<MachineThread>,
    queues: Arc<[RunQueue]>,
    /// Those that may move, with their names.
    tasks: Mutex<Vec<(String, Arc<Task>, Load)>>,
}

/// The share of the time that a thread or a task has lately been busy.
#[derive(Clone, Copy, Default)]
struct Load {
    share: f64,
    total: Duration,
}

#[derive(Clone, Copy, Default)]
struct ThreadLoad {
    busy: Load,
    running: Load,
    backed_up: Load,
}

#[derive(Clone, Copy)]
struct PlacedTask {
    thread: usize,
    share: f64,
}

impl ShardThreads {
    /// Whoever has made the `first` also starts it.
    pub fn start(first: MachineThread, count: usize) -> io::Result<Self> {
        let start = |number| {
            let thread = MachineThread::new(number)?;
            let its = thread.clone();
            thread.spawn(move || its.run_until(std::future::pending())).map(|()| thread)
        };
        let threads = [Ok(first)].into_iter().chain((1..count).map(start));
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        let queues = Arc::<[_]>::from_iter(threads.iter().map(|_| RunQueue::default()));
        for (number, thread) in threads.iter().enumerate() {
            let queues = queues.clone();
            thread.handle().spawn(async move { queues[number].run().await });
        }
        Ok(Self { threads, queues, tasks: Mutex::default() })
    }

    /// Summed over the threads.
    pub fn awake_for(&self) -> Duration {
        self.threads.iter().map(|it| it.awake().total()).sum()
    }

    /// For what never moves, and never ends.
    pub fn spawn_on_the_first(&self, work: impl Future<Output = ()> + Send + 'static) {
        // It is dropped once nothing can wake it, and the other threads count on it to outlive them.
        std::mem::forget(Task::spawn(self.queues.clone(), work));
    }

    /// Runs `work` on the first thread, until it is better off on another.
    pub fn spawn(&self, name: String, work: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = lock(&self.tasks);
        tasks.retain(|(_, task, _)| !task.has_ended());
        tasks.push((name, Task::spawn(self.queues.clone(), work), Load::default()));
    }

    /// Moves tasks between the threads for as long as the process runs.
    pub async fn balance(self: Arc<Self>) {
        let mut threads = vec![ThreadLoad::default(); self.threads.len()];
        let (mut looked_at, mut calm_looks) = (Instant::now(), 0);
        while threads.len() > 1 {
            tokio::time::sleep(LOOK_EVERY).await;
            let now = Instant::now();
            let elapsed = now - std::mem::replace(&mut looked_at, now);
            for ((load, thread), queue) in threads.iter_mut().zip(&self.threads).zip(&*self.queues)
            {
                load.busy.update(thread.awake().total(), elapsed);
                load.running.update(thread.ran_for(), elapsed);
                load.backed_up.update(queue.backed_up_for(), elapsed);
            }
            let mut tasks = lock(&self.tasks);
            let place = |(_, task, load): &mut (String, Arc<Task>, Load)| {
                load.update(task.busy_for(), elapsed);
                PlacedTask { thread: task.thread.load(Relaxed), share: load.share }
            };
            let placed = Vec::from_iter(tasks.iter_mut().map(place));
            let (leaving, returning) = (to_spread(&threads, &placed), to_gather(&threads, &placed));
            calm_looks = if leaving.is_none() && returning.is_some() { calm_looks + 1 } else { 0 };
            let returning = returning.filter(|_| calm_looks > LOOKS_BEFORE_GATHERING);
            if let Some((moving, to)) = leaving.or(returning.map(|place| (place, 0))) {
                let ((name, task, load), from) = (&tasks[moving], placed[moving].thread);
                tracing::debug!(task = name, from, to, "moves to another thread");
                // The averages would take several looks to show it, and more would move meanwhile.
                threads[from].busy.share -= load.share;
                threads[from].running.share -= load.share;
                threads[from].backed_up.share = 0.0;
                threads[to].busy.share += load.share;
                task.thread.store(to, Relaxed);
            }
        }
    }
}

/// The place of a task in `tasks`, and the thread that it should go to.
fn to_spread(threads: &[ThreadLoad], tasks: &[PlacedTask]) -> Option<(usize, usize)> {
    let busy = |thread: usize| threads[thread].busy.share;
    let idlest = (1..threads.len()).min_by(|&a, &b| busy(a).total_cmp(&busy(b)))?;
    let should_leave = |task: &PlacedTask| {
        threads[task.thread].needs_help()
            && task.share > WORTH_A_MOVE
            && busy(idlest) + task.share < busy(task.thread) - WORTH_A_MOVE
    };
    let leaving = tasks.iter().enumerate().filter(|(_, task)| should_leave(task));
    leaving.max_by(|a, b| a.1.share.total_cmp(&b.1.share)).map(|(place, _)| (place, idlest))
}

/// The place of a task that would fit on the first thread.
fn to_gather(threads: &[ThreadLoad], tasks: &[PlacedTask]) -> Option<usize> {
    tasks.iter().position(|it| it.thread > 0 && threads[0].busy.share + it.share < GATHER_BELOW)
}

impl ThreadLoad {
    fn needs_help(&self) -> bool {
        let backed_up = self.backed_up.share;
        (self.busy.share > SPREAD_ABOVE && backed_up > BACKED_UP_ABOVE)
            || (self.running.share > RUNNING_ABOVE && backed_up > RUNNING_BACKED_UP_ABOVE)
    }
}

impl Load {
    fn update(&mut self, total: Duration, elapsed: Duration) {
        let share = total.saturating_sub(self.total).div_duration_f64(elapsed);
        *self = Self { share: self.share + (share - self.share) / AVERAGED_OVER, total };
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each task is its thread and its load, and every thread is `backed_up` for that share of its time.
    /// Returns the number of the task that moves, and where.
    fn moved(backed_up: f64, threads: &[f64], tasks: &[(usize, f64)]) -> Option<(usize, usize)> {
        let load = |share| Load { share, ..Load::default() };
        let thread =
            |&busy| ThreadLoad { busy: load(busy), running: load(0.0), backed_up: load(backed_up) };
        let threads = Vec::from_iter(threads.iter().map(thread));
        let tasks =
            Vec::from_iter(tasks.iter().map(|&(thread, share)| PlacedTask { thread, share }));
        to_spread(&threads, &tasks).or(to_gather(&threads, &tasks).map(|place| (place, 0)))
    }

    #[test]
    fn a_small_load_stays_on_one_thread_and_comes_back_to_it() {
        assert_eq!(moved(0.1, &[0.95, 0.0], &[(0, 0.3), (0, 0.2)]), None);
        assert_eq!(moved(0.7, &[0.5, 0.0], &[(0, 0.3), (0, 0.2)]), None);
        assert_eq!(moved(0.1, &[0.2, 0.2], &[(0, 0.1), (1, 0.2)]), Some((1, 0)));
        assert_eq!(moved(0.1, &[0.6, 0.4], &[(0, 0.1), (1, 0.4)]), None);
    }

    #[test]
    fn a_thread_on_which_work_queues_gives_its_busiest_task_to_the_idlest() {
        assert_eq!(moved(0.7, &[0.9, 0.4, 0.1], &[(0, 0.2), (0, 0.5), (1, 0.4)]), Some((1, 2)));
        assert_eq!(moved(0.7, &[0.6, 0.99, 0.0], &[(1, 0.5), (1, 0.4)]), Some((0, 2)));
    }

    #[test]
    fn a_short_queue_calls_for_help_only_if_the_thread_does_not_wait_for_a_processor() {
        let needs_help = |(running, backed_up)| {
            let [busy, running, backed_up] =
                [0.9, running, backed_up].map(|share| Load { share, ..Load::default() });
            ThreadLoad { busy, running, backed_up }.needs_help()
        };
        let loads = [(0.85, 0.3), (0.85, 0.1), (0.65, 0.3), (0.65, 0.7)];
        assert_eq!(loads.map(needs_help), [true, false, false, true]);
    }

    #[test]
    fn a_task_does_not_move_if_it_would_be_no_better_off() {
        assert_eq!(moved(0.9, &[0.6, 1.0, 0.0], &[(1, 0.98)]), None);
        assert_eq!(moved(0.9, &[0.9, 0.9], &[(0, 0.4), (1, 0.9)]), None);
        assert_eq!(moved(0.9, &[1.0], &[(0, 0.5), (0, 0.5)]), None);
    }
}
