//! The kinds of thread that a broker has.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;

use crate::nap::Nap;

/// A thread on the acknowledgement path. Its tasks never move, so they share without locks.
pub(crate) fn dedicated<F: Future<Output = ()>>(
    name: String,
    nap: Option<Nap>,
    main: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let mut builder = Builder::new_current_thread();
    if let Some(nap) = nap {
        builder.on_thread_park(move || nap.take()).on_thread_unpark(move || nap.wake());
    }
    // Looking at the sockets in mid-turn would only break a batch of requests in two.
    let runtime = builder.event_interval(1024).enable_all().build()?;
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

/// Says that this thread runs for moments at a time, so that it need not wait for a busy thread's
/// turn to end when it wakes. It gets no more of the processor than before, and needs no privilege.
/// Linux heeds this from 6.12 on.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps sched_setattr")]
pub(crate) fn ask_for_short_turns() {
    let wish = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `wish`, which says its own size. Its failure changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wish, 0) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn ask_for_short_turns() {}

/// Only Linux gives each thread a priority of its own.
pub(crate) fn lower_priority(nice: i32) {
    if cfg!(target_os = "linux") {
        // It fails only if the whole process is already nicer, which is as good.
        let _ = rustix::process::setpriority_process(None, nice);
    }
}
