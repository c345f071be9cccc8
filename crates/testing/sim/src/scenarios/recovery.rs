//! What a cluster must do by itself once its faults have ended.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_types::LogId;

use crate::faults;
use crate::faults::reshaping;
use crate::world::{RECOVERY_STEP_WITHIN, World};

const LONGEST_QUARANTINE: Duration = Duration::from_secs(600);

pub async fn recover(world: &Rc<World>) {
    faults::calm(world);
    let is_whole = async || {
        reshaping::undrain(world);
        world.cluster().is_whole().then_some(())
    };
    world.eventually("every log is whole", is_whole).await;
}

/// Likewise, and for long enough that "in sync" is no old news, about a disk or a process that has gone.
pub async fn settle(world: &Rc<World>) {
    faults::calm(world);
    sleep(Duration::from_secs(1)).await;
    recover(world).await;
}

/// A broker that has limped gets its leads back up to ten minutes later, which is no sign of unrest.
pub async fn outwait_quarantines(world: &World) {
    let end = Instant::now() + LONGEST_QUARANTINE + RECOVERY_STEP_WITHIN;
    while world.cluster().processes().any(|it| !it.node_client.view().health.unfit.is_empty()) {
        assert!(Instant::now() < end, "a quarantine does not end");
        sleep(Duration::from_secs(1)).await;
    }
}

pub async fn catch_up(world: &World) {
    let has_room = async || {
        let cluster = world.cluster();
        let catalog = cluster.catalog()?;
        let shards = catalog.shards().iter().map(|(&id, info)| LogId::Shard(id, info.incarnation));
        let has_room = |log| cluster.report(log).is_some_and(|report| report.fullness < 0.5);
        shards.chain([LogId::Catalog]).all(has_room).then_some(())
    };
    world.eventually("the backlog is sealed", has_room).await;
}
