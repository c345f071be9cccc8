//! Runs plans, each on a runtime of its own whose clock moves only when nothing else can.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;
use std::{panic, thread};

use tokio::runtime::{Builder, Runtime};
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

/// The tasks of one run. They, and its clock, stand still between two calls of `play`.
pub struct Simulation {
    seed: u64,
    tasks: LocalSet,
    runtime: Runtime,
}

impl Simulation {
    pub fn new(plan: Plan, is_traced: bool) -> (Self, Rc<World>) {
        catch_panics();
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs nothing from the system");
        let simulation = Self { seed: plan.seed, tasks: LocalSet::new(), runtime };
        let world = simulation.runtime.block_on(async { World::new(plan, is_traced) });
        (simulation, world)
    }

    /// Runs every task until `story` ends, or until the first panic in any of them.
    pub fn play<T: 'static>(&self, story: impl Future<Output = T> + 'static) -> Result<T, String> {
        RUNNING.set(Some(self.seed));
        let outcome = self.tasks.block_on(&self.runtime, async {
            let story = spawn_local(story);
            while !story.is_finished() && FAILURE.with_borrow(Option::is_none) {
                sleep(Duration::from_millis(20)).await;
            }
            match FAILURE.take() {
                Some(failure) => Err(failure),
                None => Ok(story.await.expect("nothing has panicked")),
            }
        });
        RUNNING.set(None);
        outcome
    }
}

/// With `is_traced`, prints all that happens.
pub fn run(plan: Plan, is_traced: bool) -> Run {
    let (simulation, world) = Simulation::new(plan, is_traced);
    let failure = simulation.play(scenarios::play(world.clone())).err();
    let _clock = simulation.runtime.enter();
    let counts = Counts { simulated: world.began.elapsed(), ..*world.counts.borrow() };
    Run { seed: simulation.seed, failure, fingerprint: world.fingerprint(), counts }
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
