//! The kinds of thread that a broker has.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;

/// A thread on the acknowledgement path. Its tasks never move, so they share without locks.
pub(crate) fn pinned<F: Future<Output = ()>>(
    name: String,
    main: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let run = move || LocalSet::new().block_on(&runtime, async { main().await });
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

/// Threads that yield the processor to the acknowledgement path (I10), the more the `nicer`.
pub(crate) fn pool(name: &str, workers: usize, nicer: i32) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(workers)
        .max_blocking_threads(8)
        .on_thread_start(move || lower_priority(nicer))
        .enable_all()
        .build()
}

/// Only Linux gives each thread a priority of its own.
fn lower_priority(nice: i32) {
    if cfg!(target_os = "linux") {
        // It fails only if the whole process is already nicer, which is as good.
        let _ = rustix::process::setpriority_process(None, nice);
    }
}
