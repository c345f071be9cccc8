//! The kinds of thread that a broker has.
//!
//! | name | how many | nicer by | its work |
//! |---|---|---|---|
//! | `producers-N` | up to `tuning.client_threads` | 0 | Kafka connections, from their login until they consume |
//! | `shards-N` | up to `tuning.shard_threads` | 0 | the shards and the sockets to peers; the first also runs the node |
//! | `log` | 1 | 0 | writes to the log |
//! | `consumers-N` | up to `tuning.client_threads` | 3 | the connections that consume |
//! | `replayers-N` | up to `tuning.client_threads` | 10 | those of them that read in bulk from the bucket |
//! | `cold` | `cold.threads` | 10 | downloads from the bucket |
//! | `compaction` | 2 | 19 | rewriting compacted partitions, and regrouping history |
//! | `background` | 2 and a pool | 3 | the machines' jobs, and maintenance |
//! | `logins` | 2 and a pool | 3 | new Kafka connections, TLS handshakes and SASL |
//! | `inflating` | 1 and a pool | 10 | batches that are costly to decompress, or are searched by time |
//! | `peers` | 1 | 0 | dialling and greeting other brokers |
//! | `peer-logins` | 1 | 3 | TLS handshakes at the peer port |
//! | `admin-requests` | 1 | 3 | Kafka's admin requests, and large Metadata |
//! | `admin-port` | 2 | 3 | the status, the metrics and the operator's commands |
//! | `send-window` | 1 | 0 | looking for acknowledgements, while uploads or lagging readers wait for those |
//! | `memory` | 1 | 0 | returning free memory to the system |
//! | `stderr` | 1 | 0 | log messages |
//!
//! `cold` and `replayers-N` take the processor from nobody when they wake, and any other thread may take it from them.

pub mod awake_time;
pub mod entry_ticks;
pub mod in_use;
pub mod poll_coalescing;
pub mod pools;
pub mod run_queue;
pub mod shard_threads;

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::LocalSet;
use weir_process::ThreadClock;

use crate::threads::awake_time::AwakeTime;
use crate::threads::poll_coalescing::PollCoalescing;

pub(crate) const MUCH_NICER: i32 = 10;

/// A thread on the acknowledgement path. Its tasks never move, so they share without locks.
pub(crate) fn dedicated<F: Future<Output = ()>>(
    name: String,
    coalescing: Option<PollCoalescing>,
    main: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let mut builder = Builder::new_current_thread();
    if let Some(coalescing) = coalescing {
        let parking = coalescing.clone();
        builder.on_thread_park(move || parking.sleep()).on_thread_unpark(move || coalescing.wake());
    }
    // One look must find every socket that is ready: see `read_through`.
    builder.max_io_events_per_tick(1 << 16);
    // Looking at the sockets in mid-turn would only break a batch of requests in two.
    let runtime = builder.event_interval(1024).enable_all().build()?;
    let run = move || LocalSet::new().block_on(&runtime, async { main().await });
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

/// A thread for the node, shards and peers' sockets, and the tasks that are its to run.
#[derive(Clone)]
pub(crate) struct MachineThread {
    number: usize,
    /// It ends with the process.
    runtime: &'static Runtime,
    awake: Arc<AwakeTime>,
    clock: Arc<OnceLock<Option<ThreadClock>>>,
}

impl MachineThread {
    pub fn new(number: usize) -> io::Result<Self> {
        let (mut builder, awake) = (Builder::new_current_thread(), Arc::<AwakeTime>::default());
        let (parking, waking) = (awake.clone(), awake.clone());
        builder.on_thread_park(move || parking.falls_asleep());
        builder.on_thread_unpark(move || waking.wakes());
        let runtime = Box::leak(Box::new(builder.enable_all().build()?));
        Ok(Self { number, runtime, awake, clock: Arc::default() })
    }

    /// Starts the thread. Its tasks run only while `main`, or another thread, is in [`Self::run_until`].
    pub fn spawn(&self, main: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let clock = self.clock.clone();
        let run = move || {
            clock.get_or_init(ThreadClock::of_this_thread);
            weir_process::ask_for_short_turns();
            main();
        };
        std::thread::Builder::new().name(format!("shards-{}", self.number)).spawn(run).map(drop)
    }

    pub fn run_until(&self, end: impl Future<Output = ()>) {
        self.runtime.block_on(end);
    }

    pub fn handle(&self) -> &Handle {
        self.runtime.handle()
    }

    pub fn awake(&self) -> &AwakeTime {
        &self.awake
    }

    /// The part of its time awake for which it has had a processor, or 0 if the system does not say.
    pub fn ran_for(&self) -> Duration {
        self.clock.get().and_then(|it| it.as_ref()?.read()).unwrap_or_default()
    }
}

/// Threads that yield the processor to the acknowledgement path (I10), the more the `nicer`.
pub(crate) fn pool(name: &str, workers: usize, nicer: i32) -> io::Result<&'static Runtime> {
    start(&mut pool_builder(name, workers, nicer))
}

/// Likewise, for threads that take much memory for a while, and may then sleep for days.
pub(crate) fn seldom_busy_pool(
    name: &str,
    workers: usize,
    nicer: i32,
) -> io::Result<&'static Runtime> {
    start(pool_builder(name, workers, nicer).on_thread_park(weir_process::collect_own_memory))
}

/// Likewise, for the downloads of replays.
pub(crate) fn replay_pool(name: &str, workers: usize) -> io::Result<&'static Runtime> {
    let mut builder = pool_builder(name, workers, 0);
    start(
        builder
            .on_thread_start(take_only_spare_time)
            .on_thread_park(weir_process::collect_own_memory),
    )
}

/// For a thread that replays. On a full machine it still gets a tenth of another thread's share.
pub(crate) fn take_only_spare_time() {
    weir_process::lower_thread_priority(MUCH_NICER);
    weir_process::ask_for_long_turns();
}

/// Lets a runtime's blocking work outlast a time in which the system starts no thread.
///
/// Its blocking threads end when they have been idle for 10 s, and tokio panics if it has none and
/// can start none. So one stays for good, and keeps another busy enough to stay too.
pub(crate) fn keep_blocking_threads(runtime: &Handle) {
    let its = runtime.clone();
    runtime.spawn_blocking(move || {
        loop {
            its.spawn_blocking(weir_process::collect_own_memory);
            std::thread::sleep(Duration::from_secs(6));
        }
    });
}

/// A pool ends with the process. To drop it would wait for its threads.
fn start(builder: &mut Builder) -> io::Result<&'static Runtime> {
    let runtime = Box::leak(Box::new(builder.build()?));
    keep_blocking_threads(runtime.handle());
    Ok(runtime)
}

fn pool_builder(name: &str, workers: usize, nicer: i32) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder
        .thread_name(name)
        .worker_threads(workers)
        // One of them only keeps the others.
        .max_blocking_threads(9)
        .on_thread_start(move || weir_process::lower_thread_priority(nicer))
        .enable_all();
    builder
}
