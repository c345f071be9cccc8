//! Transactional producers, and readers at `read_committed`, on a topic that no other client touches.

mod producer;
mod reader;

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;
use weir_types::{Offset, PartitionId, ShardId, TransactionProtocol};

use self::producer::{Application, Instance};
use self::reader::Reader;
use crate::clients::admin::{TRANSACTIONAL_TOPIC, create};
use crate::clients::next_turn;
use crate::world::{Process, World};

const APPLICATIONS: [Application; 3] = [
    Application { name: "refunds", protocol: TransactionProtocol::Classic },
    Application { name: "payouts", protocol: TransactionProtocol::EpochForEach },
    Application { name: "invoices", protocol: TransactionProtocol::EpochForEach },
];

/// Ends once no producer will begin another transaction.
pub fn start(world: &Rc<World>) -> JoinHandle<()> {
    spawn_local(keep_the_topic(world.clone()));
    spawn_local(producer::write_plainly(world.clone()));
    spawn_local(reader::run_at_any_replica(world.clone()));
    spawn_local(producer::watch_offsets(world.clone(), world.dice.pick(&APPLICATIONS)));
    for _ in 0..2 {
        spawn_local(reader::run(world.clone()));
    }
    // The first two have a second process each, which fences the first and is fenced in turn.
    let processes = APPLICATIONS.iter().chain(&APPLICATIONS[..2]);
    let running = join_all(processes.map(|&it| producer::run(world.clone(), it)));
    spawn_local(async { drop(running.await) })
}

/// For a cluster at peace: no transaction hangs, none is lost, and more can be committed.
pub async fn audit(world: &Rc<World>) {
    let partitions =
        world.eventually("the topic exists", async || find_or_create(world).await).await;
    let read_everything = async || {
        world.oracle.borrow_mut().transactions.forget_reads();
        for &partition in &partitions {
            let mut reader = Reader::new(world, partition);
            let goal = format!("no transaction is open in {partition}, and it has been read");
            world.eventually(&goal, async || reader.read_to_the_end().await).await;
        }
        world.oracle.borrow_mut().transactions.check_nothing_is_lost();
    };
    // First, while only timeouts can have ended what the producers left open.
    read_everything().await;
    for application in APPLICATIONS {
        let commit = async || Instance::start(world, application).await?.commit_one().await;
        world.eventually("a transaction is committed", commit).await;
    }
    read_everything().await;
}

/// A leader has a transaction's record, sleeps through its abort, catches up from a snapshot and leads again.
/// The cluster must have one shard, and no other transactions.
pub async fn sleep_through_an_abort(world: &Rc<World>) {
    let partition =
        world.eventually("the topic exists", async || find_or_create(world).await).await[0];
    let start = async || Instance::start(world, APPLICATIONS[1]).await;
    let mut producer = world.eventually("a producer starts", start).await;
    let leads = |it: &Rc<Process>| {
        it.node_client.view().leader(ShardId(0)).is_some_and(|leader| leader.broker == it.id)
    };
    let sleeper =
        world.eventually("a broker leads", async || world.cluster().serving().find(leads)).await;
    // For a reader in its own rack, a leader keeps its last entries in memory.
    reader::read_at(world, &sleeper, partition, Offset(0)).await;

    let fall_asleep = async {
        sleeper.pause();
        sleep(Duration::from_secs(5)).await;
    };
    // If it has timed out by then, it is aborted all the same.
    producer.abort_one(partition, fall_asleep).await;
    assert_eq!(world.oracle.borrow().transactions.reached(partition), Offset(1));
    sleep(Duration::from_secs(10) + 4 * world.plan.seal.interval).await;
    sleeper.resume();
    sleep(Duration::from_secs(1)).await;
    world.eventually("the sleeper leads again", async || leads(&sleeper).then_some(())).await;
    reader::read_at(world, &sleeper, partition, Offset(0)).await;
}

async fn keep_the_topic(world: Rc<World>) {
    while next_turn(&world).await {
        find_or_create(&world).await;
    }
}

async fn find_or_create(world: &Rc<World>) -> Option<Vec<PartitionId>> {
    if partitions(world).is_none() {
        let (count, forever) =
            (world.plan.partitions.clamp(2, 4), ("retention.ms".into(), "-1".into()));
        create(world, TRANSACTIONAL_TOPIC.into(), count, vec![forever]).await;
    }
    partitions(world)
}

fn partitions(world: &World) -> Option<Vec<PartitionId>> {
    Some(world.cluster().catalog()?.topic(TRANSACTIONAL_TOPIC)?.partitions().collect())
}
