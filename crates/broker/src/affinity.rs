//! Gives each busy thread of the acknowledgement path a processor to itself, while there are enough.
//!
//! In a virtual machine Linux avoids waking an idle processor, so it puts a waking thread behind a
//! running one, for up to several of its 4 ms ticks, while others stay idle. And a thread that
//! wanders finds its caches cold. A fixed list of processors would cure both, and be wrong as soon
//! as anything else runs on them. So this looks at where the machine is idle, and moves when that
//! changes. A thread that is not busy is left to the kernel.

use std::fs::read_to_string;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The rest are shares of one processor's time.
const BUSY_THREAD: f64 = 0.08;
const CROWDED: f64 = 0.25;
const WORTH_MOVING: f64 = 0.2;
/// With nothing quieter than this to be had, the kernel does better.
const FULL: f64 = 0.7;

struct Thread {
    id: Pid,
    ran: Duration,
    processor: Option<usize>,
}

/// Watches the threads whose names begin with one of `names`, for ever.
pub(crate) async fn keep_apart(names: Vec<String>) -> Option<()> {
    tokio::time::sleep(LOOK_EVERY).await;
    let mut threads = find(&names)?;
    let (mut since, mut idle_before) = (Instant::now(), idle_times()?);
    loop {
        // Uneven, so that the brokers of one machine do not all go for the same processor at once.
        tokio::time::sleep(LOOK_EVERY.mul_f64(rand::random_range(0.7..1.3))).await;
        let (elapsed, idle) = (since.elapsed(), idle_times()?);
        // The main thread is never moved, so it shows where the operator wants this process.
        let allowed = sched_getaffinity(Some(getpid())).ok()?;
        let mut loads: Vec<_> = (idle.iter().zip(&idle_before))
            .filter(|((processor, _), _)| {
                *processor < CpuSet::MAX_CPU && allowed.is_set(*processor)
            })
            .map(|(now, then)| {
                (now.0, 1.0 - now.1.saturating_sub(then.1).div_duration_f64(elapsed))
            })
            .collect();
        (since, idle_before) = (Instant::now(), idle);

        for thread in &mut threads {
            let ran = run_time(thread.id)?;
            let share = (ran - std::mem::replace(&mut thread.ran, ran)).div_duration_f64(elapsed);
            let chosen = choose(thread.processor, share, &loads);
            if chosen != thread.processor {
                let mut only = CpuSet::new();
                chosen.into_iter().for_each(|processor| only.set(processor));
                sched_setaffinity(Some(thread.id), chosen.map_or(&allowed, |_| &only)).ok()?;
                loads.iter_mut().filter(|load| Some(load.0) == chosen).for_each(|l| l.1 += share);
                thread.processor = chosen;
            }
        }
    }
}

/// Where a thread that takes `share` of a processor should run, given the load of each.
fn choose(current: Option<usize>, share: f64, loads: &[(usize, f64)]) -> Option<usize> {
    if share < BUSY_THREAD {
        return None;
    }
    let others_here = loads.iter().find(|load| Some(load.0) == current).map(|load| load.1 - share);
    let elsewhere = || loads.iter().filter(|load| Some(load.0) != current);
    let least = elsewhere().map(|load| load.1).fold(1.0, f64::min);
    match others_here {
        Some(others) if others < CROWDED => current,
        Some(others) if least > others - WORTH_MOVING => current.filter(|_| least < FULL),
        _ if least >= FULL => None,
        _ => {
            let quiet: Vec<_> =
                elsewhere().filter(|load| load.1 < least + WORTH_MOVING / 2.0).collect();
            quiet.choose(&mut rand::rng()).map(|load| load.0)
        }
    }
}

fn find(names: &[String]) -> Option<Vec<Thread>> {
    let thread = |task: std::fs::DirEntry| {
        let name = read_to_string(task.path().join("comm")).ok()?;
        names.iter().find(|wanted| name.starts_with(*wanted))?;
        let id = Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?;
        Some(Thread { id, ran: run_time(id)?, processor: None })
    };
    Some(std::fs::read_dir("/proc/self/task").ok()?.flatten().filter_map(thread).collect())
}

fn run_time(thread: Pid) -> Option<Duration> {
    let counts = read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    counts.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

/// How long each processor has been idle, waiting for a disk included.
fn idle_times() -> Option<Vec<(usize, Duration)>> {
    let of_one = |line: &str| {
        let mut numbers = line.strip_prefix("cpu")?.split(' ').map(str::parse::<u64>);
        let processor = numbers.next()?.ok()? as usize;
        let hundredths = numbers.nth(3)?.ok()? + numbers.next()?.ok()?;
        Some((processor, Duration::from_millis(hundredths * 10)))
    };
    Some(read_to_string("/proc/stat").ok()?.lines().filter_map(of_one).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_goes_where_it_is_quiet_and_stays_while_it_is_left_alone() {
        assert_eq!(choose(None, 0.5, &[(0, 0.9), (1, 0.1), (2, 0.6)]), Some(1));
        assert_eq!(choose(Some(1), 0.5, &[(0, 0.0), (1, 0.6), (2, 0.6)]), Some(1));
        assert_eq!(choose(Some(1), 0.5, &[(0, 0.0), (1, 1.0), (2, 0.6)]), Some(0));
    }

    #[test]
    fn an_idle_thread_or_a_full_machine_is_left_to_the_kernel() {
        assert_eq!(choose(Some(1), 0.01, &[(0, 0.0), (1, 0.0)]), None);
        assert_eq!(choose(None, 0.5, &[(0, 0.9), (1, 0.8)]), None);
        assert_eq!(choose(Some(1), 0.5, &[(0, 1.0), (1, 1.0)]), None);
    }
}
