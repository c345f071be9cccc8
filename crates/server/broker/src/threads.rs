//! The kinds of thread that a broker has.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;

use crate::poll_coalescing::PollCoalescing;

/// A thread on the acknowledgement path. Its tasks never move, so they share without locks.
pub(crate) fn dedicated<F: Future<Output = ()>>(
    name: String,
    coalescing: Option<PollCoalescing>,
    main: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let mut builder = Builder::new_current_thread();
    if let Some(coalescing) = coalescing {
        builder
            .on_thread_park(move || coalescing.sleep())
            .on_thread_unpark(move || coalescing.wake());
    }
    // Looking at the sockets in mid-turn would only break a batch of requests in two.
    let runtime = builder.event_interval(1024).enable_all().build()?;
    let run = move || LocalSet::new().block_on(&runtime, async { main().await });
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

/// The threads that run the state machines and the sockets to peers, each as a task. A worker sleeps
/// until the others have more than they can do.
pub(crate) fn workers(count: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name("workers")
        .worker_threads(count)
        .on_thread_start(weir_process::ask_for_short_turns)
        .enable_all()
        .build()
}

/// Threads that yield the processor to the acknowledgement path (I10), the more the `nicer`.
pub(crate) fn pool(name: &str, workers: usize, nicer: i32) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(workers)
        .max_blocking_threads(8)
        .on_thread_start(move || weir_process::lower_thread_priority(nicer))
        .enable_all()
        .build()
}
