//! What the status must say once every fault has ended: that nothing is wrong.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_node::View;

use crate::world::{RECOVERY_STEP_WITHIN, World};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Every trouble ends, and in a watchful plan none comes back.
pub async fn wait_until_it_is_clean(world: &World) {
    let cluster = world.cluster();
    // A clock stays wrong until somebody sets it, and the status is right to ask for that.
    cluster.machines.iter().for_each(|machine| machine.wall_skew_ms.set(0));
    let (began, mut clean_since) = (Instant::now(), None);
    loop {
        let views = Vec::from_iter(cluster.processes().map(|it| it.node_client.view()));
        match views.iter().find_map(|view| first_trouble(world, view)) {
            Some(trouble) => {
                assert!(
                    began.elapsed() < RECOVERY_STEP_WITHIN,
                    "a trouble outlasts every fault: {trouble}"
                );
                clean_since = None;
            }
            None if clean_since.get_or_insert(Instant::now()).elapsed() >= world.plan.watch => {
                return;
            }
            None => {}
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Among all that `weir status` would show, the news of other brokers included.
fn first_trouble(world: &World, view: &View) -> Option<String> {
    let of_a_broker = view.catalog.brokers().keys().find_map(|&id| {
        let limp = view.health.unfit.get(&id).and_then(|it| it.symptom);
        let report = view.brokers.get(&id);
        let mut troubles = report.into_iter().flat_map(|report| &report.troubles);
        let trouble = match troubles.find(|it| !is_by_plan(world, it)) {
            Some(trouble) => trouble.clone(),
            _ if report.is_some_and(|it| !it.reviving.is_empty()) => "it is reviving a log".into(),
            _ if !view.is_up(id) => "it is down or cut off".into(),
            _ => format!("it limps: {}", limp?),
        };
        Some(format!("broker {id}: {trouble}"))
    });
    of_a_broker
        .or_else(|| view.advice().first().map(ToString::to_string))
        .or_else(|| view.catalog_leader().is_none().then(|| "the catalog has no leader".into()))
}

/// No fault brings these about. A disk may be too small, and a log of a megabyte leaves its groups little.
fn is_by_plan(world: &World, trouble: &str) -> bool {
    (world.plan.disk_percent < 100 && trouble.starts_with("disk:"))
        || trouble.contains("of the limit at which new groups are refused")
}
