//! Keeps a busy broker's threads on the processors that it was given.
//!
//! In a virtual machine Linux avoids waking an idle processor, so it puts a waking thread behind a
//! running one, for up to several of its 4 ms ticks, while others stay idle. And a thread that
//! wanders finds its caches cold. But a thread that is tied down cannot get away from a neighbour,
//! so the ties are undone while the broker is quiet, and when a neighbour takes too much.

use std::fs::read_to_string;
use std::time::Duration;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A broker is busy when its threads together run for this long between two looks.
const BUSY: Duration = Duration::from_millis(100);
/// It is crowded when they have waited longer than they ran, at this many looks in a row.
const CROWDED_FOR: u32 = 4;
const STAY_AWAY_FOR: Duration = Duration::from_secs(20);

/// Each thread of producers gets one of `processors`, from the last on. The others that a produce or
/// a fetch passes through share those that are left. Ends only if Linux will not go along.
pub(crate) async fn keep_to(processors: Vec<usize>, names: Vec<String>) -> Option<()> {
    tokio::time::sleep(LOOK_EVERY).await;
    let threads = share_out(processors, &names)?;
    let (mut before, mut is_tied, mut crowded_for) = (times(&threads)?, false, 0);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let now = times(&threads)?;
        let (ran, waited) = (now.0 - before.0, now.1 - before.1);
        crowded_for = if is_tied && waited > ran { crowded_for + 1 } else { 0 };
        let ties = ran >= BUSY && crowded_for < CROWDED_FOR;
        if std::mem::replace(&mut is_tied, ties) != ties {
            // The main thread is never tied, so it shows where the operator wants this process.
            let allowed = sched_getaffinity(Some(getpid())).ok()?;
            for (thread, own) in &threads {
                let is_allowed = (0..CpuSet::MAX_CPU).all(|n| allowed.is_set(n) || !own.is_set(n));
                let processors = if ties && is_allowed { own } else { &allowed };
                sched_setaffinity(Some(*thread), processors).ok()?;
            }
        }
        if crowded_for == CROWDED_FOR {
            tokio::time::sleep(STAY_AWAY_FOR).await;
        }
        before = times(&threads)?;
    }
}

fn share_out(mut processors: Vec<usize>, names: &[String]) -> Option<Vec<(Pid, CpuSet)>> {
    let set_of = |processors: &[usize]| {
        let mut set = CpuSet::new();
        processors.iter().filter(|&&n| n < CpuSet::MAX_CPU).for_each(|&n| set.set(n));
        (set.count() > 0).then_some(set)
    };
    let mut threads = Vec::new();
    for thread in named("producers")? {
        threads.push((thread, set_of(&[processors.pop()?])?));
    }
    for name in names {
        let rest = set_of(&processors)?;
        threads.extend(named(name)?.into_iter().map(|thread| (thread, rest)));
    }
    Some(threads)
}

fn named(wanted: &str) -> Option<Vec<Pid>> {
    let thread = |task: std::fs::DirEntry| {
        read_to_string(task.path().join("comm")).ok().filter(|name| name.starts_with(wanted))?;
        Pid::from_raw(task.file_name().to_str()?.parse().ok()?)
    };
    Some(std::fs::read_dir("/proc/self/task").ok()?.flatten().filter_map(thread).collect())
}

/// How long the threads have run, and how long they have waited to.
fn times(threads: &[(Pid, CpuSet)]) -> Option<(Duration, Duration)> {
    let mut total = (Duration::ZERO, Duration::ZERO);
    for (thread, _) in threads {
        let counts = read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
        let mut nanos = counts.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        total = (total.0 + nanos.next()?, total.1 + nanos.next()?);
    }
    Some(total)
}
