//! Starts the threads that produce and read, and tells the scheduler what each kind needs.

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

#[derive(Clone, Copy)]
pub enum Kind {
    /// Any wait of its for a processor is counted in the cluster's acknowledgements.
    Sender,
    Tail,
    Replay,
}

pub fn spawn<T: Send + 'static>(
    threads: &mut JoinSet<Result<T>>,
    kind: Kind,
    main: impl FnOnce() -> Result<T> + Send + 'static,
) {
    let name = match kind {
        Kind::Sender => "sender",
        Kind::Tail => "tail",
        Kind::Replay => "replay",
    };
    let (ended, outcome) = oneshot::channel();
    let started = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        if matches!(kind, Kind::Sender) {
            ask_for_short_turns();
        }
        let _ = ended.send(main());
    });
    threads.spawn(async move {
        started.with_context(|| format!("starting a {name} thread"))?;
        outcome.await.with_context(|| format!("a {name} thread died"))?
    });
}

/// Says that this thread runs for moments at a time, so that when it wakes it need not wait for a
/// busy thread's turn to end. It gets no larger share of the processor. Linux heeds it from 6.12 on.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps sched_setattr")]
fn ask_for_short_turns() {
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
fn ask_for_short_turns() {}
