//! A third of the brokers go at one moment, and later return at one moment.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_types::PartitionId;

use crate::clients::{admin, producer};
use crate::world::World;

const AWAY_FOR: Duration = Duration::from_secs(6);
/// By then the leads are back where they were.
const SETTLES_WITHIN: Duration = Duration::from_secs(25);
const LONGEST_GAP_AT_THE_LOSS: Duration = Duration::from_secs(1);
const LONGEST_GAP_AT_THE_RETURN: Duration = Duration::from_millis(300);
/// The writer gives up on a frozen broker so soon that the gaps are the cluster's own.
const WRITERS_PATIENCE: Duration = Duration::from_millis(30);

pub async fn lose_and_regain(world: &Rc<World>, is_frozen: bool) {
    let (cluster, zone) = (world.cluster(), world.dice.pick(&[0, 1, 2]));
    let catalog = world.eventually("a broker serves", async || cluster.catalog()).await;
    let partitions = catalog.topic(admin::FIRST_TOPIC).expect("it is never deleted").partitions();
    let one_of_each_shard = BTreeMap::from_iter(partitions.map(|it| (catalog.shard_of(it), it)));
    assert_eq!(one_of_each_shard.len(), catalog.shards().len());
    let leads_a_shard = || {
        let view = cluster.serving().next().expect("a broker serves").node_client.view();
        catalog.shards().keys().filter_map(|&it| view.leader(it)).any(|it| it.broker.0 % 3 == zone)
    };
    assert!(leads_a_shard(), "zone {zone} leads nothing before its loss");

    for machine in cluster.machines.iter().filter(|it| it.id.0 % 3 == zone) {
        match is_frozen {
            true => machine.pause_for(world, AWAY_FOR),
            false => machine.kill_for(world, &cluster, AWAY_FOR),
        }
    }
    for (what, lasts, allowed) in [
        ("loss", AWAY_FOR, LONGEST_GAP_AT_THE_LOSS),
        ("return", SETTLES_WITHIN, LONGEST_GAP_AT_THE_RETURN),
    ] {
        let gaps = one_of_each_shard.values().map(|&it| longest_gap(world, it, lasts));
        let gaps = join_all(gaps).await;
        world.note(format_args!("GAPS at the {what} of zone {zone}: {gaps:?}"));
        assert!(gaps.iter().all(|&it| it <= allowed), "the zone's {what} left gaps of {gaps:?}");
    }
    assert!(leads_a_shard(), "zone {zone} leads nothing after its return");
}

/// Between two acknowledgements.
async fn longest_gap(world: &Rc<World>, partition: PartitionId, lasts: Duration) -> Duration {
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    let mut acknowledged_at = began;
    while began.elapsed() < lasts {
        let written = timeout(WRITERS_PATIENCE, producer::write_one(world, partition)).await;
        longest = longest.max(acknowledged_at.elapsed());
        if written == Ok(true) {
            acknowledged_at = Instant::now();
        }
        sleep(Duration::from_millis(20)).await;
    }
    longest
}
