//! Rolling restarts over a bucket that takes 2 s for every request. Compaction must still get further.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_bucket::Faults;

use crate::plan::LONGEST_FAULT;
use crate::world::{World, healthy};

const LATENCY: Duration = Duration::from_secs(2);
const RESTART_EVERY: Duration = Duration::from_secs(30);

pub async fn restart_in_turn(world: &Rc<World>, lasts: Duration) {
    // The end of an earlier fault would heal the bucket.
    sleep(4 * LONGEST_FAULT).await;
    let (cluster, until) = (world.cluster(), Instant::now() + lasts);
    let compacted = async || {
        let catalog = world.eventually("a broker serves", async || cluster.catalog()).await;
        catalog.history().prefixes().map(|it| it.end.0).sum::<u64>()
    };
    world.bucket.store.set_faults(Faults {
        latency_p50: LATENCY,
        latency_p99: LATENCY,
        ..healthy()
    });
    // A round that had begun does not count.
    sleep(RESTART_EVERY).await;
    let before = compacted().await;
    for machine in cluster.machines.iter().cycle().take_while(|_| Instant::now() < until) {
        machine.kill(world, &cluster);
        machine.start_after(world, &cluster, world.dice.millis(0..=2000));
        sleep(RESTART_EVERY).await;
    }
    // Like retention, `min.compaction.lag.ms` ends late by as much as the clocks are wrong.
    let is_due = world.plan.compacts && !world.oracle.borrow().records.skews.has_one_been_far_off();
    assert!(compacted().await > before || !is_due, "nothing is compacted over a slow bucket");
    world.bucket.heal();
}
