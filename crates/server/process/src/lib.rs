//! What a process asks of the operating system for itself: open files, memory, turns on a processor,
//! signals and its name.
//!
//! Invariant: each is a wish that needs no privilege. If it is refused, things stay as they were.

mod cgroup;
mod memory;
mod signals;
pub mod sockets;
mod thread_clock;

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::cgroup::memory_limit;
pub use self::memory::{collect_own_memory, manage_memory, use_small_pages};
pub use self::signals::{end_when_told, told_to_stop};
pub use self::thread_clock::ThreadClock;

/// Stands in for "unlimited", which some systems refuse as a limit.
const MOST_FILES: u64 = 1 << 20;

/// Raises the limit on open files as far as it will go, and returns how many may now be open.
pub fn allow_many_files() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(MOST_FILES)), maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(MOST_FILES).min(MOST_FILES)
}

pub fn hostname() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Says that this thread runs for moments at a time, so that it need not wait for a busy thread's
/// turn to end when it wakes. It gets no more of the processor than before. Linux heeds this from
/// 6.12 on.
pub fn ask_for_short_turns() {
    ask_for_turns(Duration::from_micros(100), false);
}

/// The opposite: when this thread wakes it takes the processor from nobody, and every thread with the usual
/// turn may take it from this one. It gets no less of the processor than before.
pub fn ask_for_long_turns() {
    ask_for_turns(Duration::from_millis(5), true);
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps sched_setattr")]
fn ask_for_turns(turn: Duration, is_batch: bool) {
    let wish = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: if is_batch { libc::SCHED_BATCH } else { libc::SCHED_OTHER } as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: turn.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `wish`, which says its own size. Its failure changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wish, 0) };
}

#[cfg(not(target_os = "linux"))]
fn ask_for_turns(_: Duration, _: bool) {}

/// How often this thread has gone to sleep, as opposed to having its processor taken away. Only Linux says.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps getrusage")]
pub fn sleeps_of_this_thread() -> Option<u64> {
    // SAFETY: `rusage` is plain numbers, for which zero is a value, and the call writes only to it.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        (libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage) == 0).then_some(usage.ru_nvcsw as u64)
    }
}

#[cfg(not(target_os = "linux"))]
pub fn sleeps_of_this_thread() -> Option<u64> {
    None
}

/// Makes this thread's nice value so much higher than the main thread's, whatever the process was started
/// with. Only Linux gives each thread a priority of its own.
pub fn lower_thread_priority(nicer: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    if cfg!(target_os = "linux") {
        // It fails only if this thread is already nicer, which is as good.
        let _ = getpriority_process(Some(getpid()))
            .and_then(|nice| setpriority_process(None, nice + nicer));
    }
}
