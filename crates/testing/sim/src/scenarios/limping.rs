//! A broker that limps until the others have taken over from it.

use std::rc::Rc;

use super::{lasting, recovery};
use crate::faults::{FOR_GOOD, Strike};
use crate::plan::Limp;
use crate::world::World;

/// One broker of a whole cluster limps until it is named, leads nothing, and the others have made
/// progress without it. Once it is well, it must be found so.
pub async fn outlast(world: &Rc<World>, limp: Limp) {
    let (cluster, machine) = (world.cluster(), lasting::choose_a_minority(world).await);
    let ill = machine.id;
    Strike { world, cluster: cluster.clone(), machine, lasts: FOR_GOOD }.limp(limp);

    let stands_aside = async || {
        let witness = cluster.serving().find(|process| process.id != ill)?.node_client.view();
        let catalog = &witness.catalog;
        let leads = witness.logs.values().any(|log| log.leader == Some(ill));
        let is_named = witness.health.limps(ill) || !witness.is_up(ill) || !catalog.relies_on(ill);
        (is_named && !leads).then_some(())
    };
    world.eventually(&format!("broker {ill}, which limps, leads nothing"), stands_aside).await;
    lasting::demand_progress(world).await;
    lasting::wait_for_leaders_to_rest(world, ill).await;
    lasting::demand_commits_and_changes(world).await;
    world.counts.borrow_mut().limps_outlasted += 1;

    recovery::recover(world).await;
}
