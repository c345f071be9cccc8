//! Runs plans, each on a runtime of its own whose clock moves only when nothing else can.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;
use std::{panic, thread};

use tokio::runtime::Builder;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

use crate::plan::Plan;
use crate::scenarios;
use crate::world::{Counts, World};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub seed: u64,
    /// The first broken promise or panic.
    pub failure: Option<String>,
    /// A hash of every message and acknowledgement, and of when it was sent.
    pub fingerprint: u64,
    pub counts: Counts,
}

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
    static FAILURE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// With `is_traced`, prints all that happens.
pub fn run(plan: Plan, is_traced: bool) -> Run {
    catch_panics();
    let seed = plan.seed;
    RUNNING.set(Some(seed));
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without I/O needs nothing from the system");
    let (fingerprint, counts) = LocalSet::new().block_on(&runtime, async {
        let world = World::new(plan, is_traced);
        let story = spawn_local(scenarios::play(world.clone()));
        while !story.is_finished() && FAILURE.with_borrow(Option::is_none) {
            sleep(Duration::from_millis(20)).await;
        }
        let counts = Counts { simulated: world.began.elapsed(), ..*world.counts.borrow() };
        (world.fingerprint(), counts)
    });
    drop(runtime);
    RUNNING.set(None);
    Run { seed, failure: FAILURE.take(), fingerprint, counts }
}

/// Runs each seed's plan, and shows `report` the runs as they end.
#[expect(clippy::disallowed_methods, reason = "no run spans two threads")]
pub fn run_many(
    seeds: Range<u64>,
    threads: usize,
    plan: impl Fn(u64) -> Plan + Sync,
    report: impl FnMut(Run) + Send,
) {
    let (next, report) = (AtomicU64::new(seeds.start), Mutex::new(report));
    let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = take() {
                    let run = run(plan(seed), false);
                    report.lock().expect("another report has failed")(run);
                }
            });
        }
    });
}

/// The runtime would swallow a panic in a task, and let the rest of the cluster carry on.
fn catch_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match RUNNING.get() {
            None => usual(panic),
            Some(seed) if cfg!(panic = "abort") => eprintln!("seed {seed} {panic}"),
            Some(_) => FAILURE.with_borrow_mut(|first| {
                first.get_or_insert_with(|| panic.to_string().replacen('\n', " ", 1));
            }),
        }));
    });
}
