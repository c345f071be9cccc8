//! Transactional producers, and readers at `read_committed`, on a topic that no other client touches.

mod producer;
mod reader;

use std::rc::Rc;

use futures::future::join_all;
use tokio::task::{JoinHandle, spawn_local};
use weir_catalog::{Command, Topic};
use weir_types::{PartitionId, TransactionProtocol};

use self::producer::{Application, Instance};
use self::reader::Reader;
use crate::clients::admin::{TRANSACTIONAL_TOPIC, create, dated_command};
use crate::clients::{any_broker, next_turn};
use crate::oracle::REPLAYING_GROUP;
use crate::world::World;

const APPLICATIONS: [Application; 3] = [
    Application { name: "refunds", protocol: TransactionProtocol::Classic },
    Application { name: "payouts", protocol: TransactionProtocol::EpochForEach },
    Application { name: "invoices", protocol: TransactionProtocol::EpochForEach },
];

/// Its group allows rewinds, and some of its transactions read old input again.
const REPLAYER: Application =
    Application { name: REPLAYING_GROUP, protocol: TransactionProtocol::EpochForEach };

fn replayer(world: &World) -> Option<&'static Application> {
    world.plan.rewinds.then_some(&REPLAYER)
}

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
    let processes = APPLICATIONS.iter().chain(&APPLICATIONS[..2]).chain(replayer(world));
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
        let catalog = world.eventually("a broker serves", async || world.cluster().catalog()).await;
        world.oracle.borrow_mut().transactions.check_nothing_is_lost(&catalog);
    };
    // First, while only timeouts can have ended what the producers left open.
    read_everything().await;
    // While most clocks are a year behind, every record is rightly refused as one from the future.
    if world.oracle.borrow().records.skews.may_be_believed_when_behind() {
        world.cluster().machines.iter().for_each(|machine| machine.wall_skew_ms.set(0));
    }
    for &application in APPLICATIONS.iter().chain(replayer(world)) {
        let commit = async || Instance::start(world, application).await?.commit_one().await;
        world.eventually("a transaction is committed", commit).await;
    }
    read_everything().await;
}

async fn keep_the_topic(world: Rc<World>) {
    while next_turn(&world).await {
        find_or_create(&world).await;
        if world.plan.undeletes && !world.is_closing.get() && world.dice.chance(0.1) {
            change(&world, Command::DeleteTopic { name: TRANSACTIONAL_TOPIC.into() }).await;
        }
    }
}

async fn allow_rewinds(world: &Rc<World>) -> Option<()> {
    let (name, allows_rewind, user) = (REPLAYING_GROUP.into(), Some(true), String::new());
    change(world, Command::AlterGroup { name, allows_rewind, user }).await
}

async fn change(world: &Rc<World>, command: Command) -> Option<()> {
    dated_command(world, &*any_broker(world, &world.cluster())?, command).await?.ok().map(drop)
}

pub async fn find_or_create(world: &Rc<World>) -> Option<Vec<PartitionId>> {
    if let Some(deletion) = topic(world).and_then(|it| it.deletion()) {
        change(world, Command::UndeleteTopic { deletion, name: TRANSACTIONAL_TOPIC.into() })
            .await?;
    }
    if world.cluster().catalog().is_some() && partitions(world).is_none() {
        let (count, forever) =
            (world.plan.partitions.clamp(2, 4), ("retention.ms".into(), "-1".into()));
        create(world, TRANSACTIONAL_TOPIC.into(), count, vec![forever]).await;
    }
    partitions(world)
}

fn partitions(world: &World) -> Option<Vec<PartitionId>> {
    Some(topic(world)?.partitions().collect())
}

/// It may be deleted for the moment.
fn topic(world: &World) -> Option<Topic> {
    world.cluster().catalog()?.stored_topics().find(|it| it.name == TRANSACTIONAL_TOPIC).cloned()
}
