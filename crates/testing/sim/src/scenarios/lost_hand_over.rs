//! Before the catalog is lost, its doomed voters hand partitions over, and nobody else hears of that.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use weir_catalog::{Command, Opening};
use weir_node::Request;
use weir_types::{BrokerId, Incarnation, LogId, ShardId};

use crate::clients::{admin, producer};
use crate::world::{Cluster, World};

const HANDED_OVER_WITHIN: Duration = Duration::from_secs(3);
const WATCHED_FOR: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(1);

pub async fn stage(
    world: &Rc<World>,
    cluster: &Rc<Cluster>,
    victims: &BTreeSet<BrokerId>,
) -> Option<()> {
    let (dice, leader) = (&world.dice, cluster.report(LogId::Catalog)?.leader?);
    let machine = cluster.machine(leader).clone();
    let view = || Some(machine.process()?.node_client.view());
    let before = view()?;
    let is_doomed =
        |it: &ShardId| before.leader(*it).is_some_and(|it| victims.contains(&it.broker));
    let spared = cluster.machines.iter().map(|it| it.id).filter(|it| !victims.contains(it));
    cluster.network.deaf_to_the_catalog.replace(spared.filter(|&it| it != leader).collect());

    // With two targets, moves may cross.
    let targets = dice.shuffled(before.catalog.shards().keys().copied().filter(is_doomed));
    let all = before.catalog.topics().flat_map(|it| it.partitions());
    let mut free = dice
        .shuffled(all.filter(|&it| before.catalog.shard_of(it).as_ref().is_some_and(is_doomed)));
    for to in targets.into_iter().take(dice.within(1..=2)) {
        let elsewhere = free.extract_if(.., |it| before.catalog.shard_of(*it) != Some(to));
        let command = Command::Move { partitions: elsewhere.take(3).collect(), to };
        world.note(format_args!("ORDER {command:?}"));
        spawn_local(machine.process()?.node_client.ask(Request::Catalog(command)));
    }

    spawn_local(archive_no_hand_over(world.clone(), before.catalog.incarnation()));
    let deadline = Instant::now() + HANDED_OVER_WITHIN;
    while Instant::now() < deadline
        && view()?.catalog.moves().values().all(|it| it.producers.is_none())
    {
        sleep(LOOK_EVERY).await;
    }
    spawn_local(count_doubts(world.clone()));
    let deadline = Instant::now() + dice.millis(0..=600);
    while Instant::now() < deadline {
        // The other topics have clients and oracles of their own.
        let catalog = view()?.catalog.clone();
        let common = admin::common_topics(&catalog).flat_map(|it| it.partitions());
        for partition in common.filter(|it| catalog.moves().contains_key(it)) {
            let world = world.clone();
            spawn_local(async move { producer::write_one(&world, partition).await });
        }
        sleep(LOOK_EVERY * 20).await;
    }
    Some(())
}

/// It gives up after a while, since a survivor that has heard of one cannot be revived meanwhile.
async fn archive_no_hand_over(world: Rc<World>, of: Incarnation) {
    world.bucket.fails_at_a_hand_over.store(true, Relaxed);
    let deadline = Instant::now() + WATCHED_FOR / 2;
    while Instant::now() < deadline
        && world.cluster().catalog().is_none_or(|it| it.incarnation() == of)
    {
        sleep(LOOK_EVERY * 5).await;
    }
    world.bucket.fails_at_a_hand_over.store(false, Relaxed);
}

async fn count_doubts(world: Rc<World>) {
    let (deadline, mut seen) = (Instant::now() + WATCHED_FOR, Vec::new());
    while Instant::now() < deadline {
        sleep(LOOK_EVERY * 5).await;
        let Some(catalog) = world.cluster().catalog() else { continue };
        for (&partition, it) in catalog.moves().iter().filter(|it| it.1.opening.is_interrupted()) {
            if !seen.contains(&(partition, it.opening)) {
                seen.push((partition, it.opening));
                world.note(format_args!(
                    "MOVE of {partition} from {} to {} is {:?}",
                    it.from, it.to, it.opening
                ));
                let mut counts = world.counts.borrow_mut();
                counts.hand_overs_given_back += u64::from(matches!(it.opening, Opening::Opened(_)));
                counts.hand_overs_lost += u64::from(it.opening == Opening::TargetLost);
            }
        }
        if !seen.is_empty() && catalog.moves().is_empty() {
            return;
        }
    }
}
