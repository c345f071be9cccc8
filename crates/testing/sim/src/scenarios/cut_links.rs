//! Single links that stay cut, while every broker is well and every log has a majority.
//!
//! Every partition must take a write and seal it, every group must commit in every partition, the
//! catalog must take commands, and then no lead may move any more.

use std::rc::Rc;

use weir_types::{BrokerId, LogId, ShardId};

use super::lasting::{
    choose_a_minority, demand_commits_and_changes, demand_progress, terms, wait_for_leaders_to_rest,
};
use super::recovery;
use crate::clients::member;
use crate::faults::{self, FOR_GOOD, Strike};
use crate::plan::Links;
use crate::world::World;

/// Time for the catalog's lead to move, and for the shards' to follow.
const SETTLES_IN_MS: u64 = 25_000;
/// Twice what a cut must last before it moves a lead.
const RESTS_FOR_MS: u64 = 20_000;

pub async fn endure(world: &Rc<World>, links: Links) {
    let (cluster, machine) = (world.cluster(), choose_a_minority(world).await);
    recovery::outwait_quarantines(world).await;
    let catalog = world.eventually("a broker serves", async || cluster.catalog()).await;
    let leader_of =
        async |log| world.eventually("a leader", async || cluster.report(log)?.leader).await;
    let (brokers, ill) = (Vec::from_iter(catalog.brokers().keys().copied()), machine.id);
    let strike = Strike { world, cluster: cluster.clone(), machine, lasts: FOR_GOOD };
    let sever = |one: BrokerId, other: BrokerId| {
        let is_one_way = world.dice.chance(0.3);
        let [one, other] = world.dice.pick(&[[one, other], [other, one]]);
        strike.sever(|from, to| {
            (from, to) == (one, other) || (!is_one_way && (to, from) == (one, other))
        });
    };
    match links {
        Links::Any(count) => (0..count).for_each(|_| {
            let shuffled = world.dice.shuffled(brokers.clone());
            sever(shuffled[0], shuffled[1]);
        }),
        Links::FromTheCatalogsLeaderToItsLearners => {
            let leader = leader_of(LogId::Catalog).await;
            brokers
                .iter()
                .filter(|it| !catalog.voters().contains(it))
                .for_each(|&it| sever(leader, it));
            let all_follow = async || {
                world.rest(5000..=5000).await;
                cluster.processes().all(|it| !it.node_client.view().may_lack_topics()).then_some(())
            };
            world.eventually("every broker follows the catalog", all_follow).await;
        }
        Links::FromAShardsLeaderToTheSpare => {
            let shard = &catalog.shards()[&ShardId(0)];
            let log = LogId::Shard(ShardId(0), shard.incarnation);
            let (leader, head) = (leader_of(log).await, leader_of(LogId::Catalog).await);
            let spare = *brokers.iter().find(|it| !shard.replicas.contains(it)).expect("a spare");
            // The catalog must keep a voter that reaches all the others.
            let may_go = |&&it: &&BrokerId| it != leader && it != head;
            let lost = *shard.replicas.iter().find(may_go).expect("it has three");
            sever(leader, spare);
            cluster.machine(lost).kill(world, &cluster);
            let is_rebuilt = async || {
                let report = cluster.report(log)?;
                (report.in_sync.len() == 3 && !report.members.contains(&lost)).then_some(())
            };
            world.eventually("the lost replica is rebuilt", is_rebuilt).await;
        }
    }
    world.rest(5000..=5000).await;
    member::commit_in_every_partition(world).await;
    demand_progress(world).await;

    world.rest(SETTLES_IN_MS..=SETTLES_IN_MS).await;
    wait_for_leaders_to_rest(world, ill).await;
    let before = terms(world);
    world.rest(RESTS_FOR_MS..=RESTS_FOR_MS).await;
    member::commit_in_every_partition(world).await;
    demand_progress(world).await;
    assert_eq!(terms(world), before, "a lead still moves, though no link has changed");
    demand_commits_and_changes(world).await;
    faults::calm(world);
}
