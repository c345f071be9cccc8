//! Readers that come to a follower that has not kept their records, and whose log is slow to read.
//!
//! None may be worse off than at the leader. One that is a moment behind is served without the log,
//! and any other is soon sent to the leader.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_node::{Fetch, FetchPartition, Fetched, Lookup, Records, Reply, Request};
use weir_types::{BrokerId, Offset, PartitionId};

use super::recovery;
use crate::clients::{admin, consumer, producer};
use crate::world::{Process, World};

/// Ample for a follower's patience, on the slowest clock.
const SERVED_WITHIN: Duration = Duration::from_millis(1500);

/// The bucket must be down, and so much written that the first records are no longer recent.
pub async fn visit_cold_followers(world: &Rc<World>) {
    let cluster = world.cluster();
    let catalog = world.eventually("a broker serves", async || cluster.catalog()).await;
    let topic = catalog.topics().find(|topic| admin::is_kept(topic)).expect("it is made first");
    let id = PartitionId::new(topic.id, 0);
    let leader_as_seen_by = |process: &Process| {
        let view = process.node_client.view();
        Some(view.leader(view.catalog.shard_of(id)?)?.broker)
    };
    let find = async || cluster.serving().find(|it| leader_as_seen_by(it) == Some(it.id));
    let leader = world.eventually("the shard has a leader", find).await;
    cluster.machines.iter().for_each(|machine| machine.followers_reads_hang.set(true));

    let newest = write(world, id).await;
    for process in cluster.serving() {
        expect_records(&process, id, newest).await;
    }

    // The leader has just had a reader in its rack, which comes back to it once it follows.
    let newest = write(world, id).await;
    leader.pause();
    let successor = async || -> Option<BrokerId> {
        cluster.serving().filter_map(|it| leader_as_seen_by(&it)).find(|&it| it != leader.id)
    };
    world.eventually("another broker leads", successor).await;
    leader.resume();
    sleep(Duration::from_millis(200)).await;
    expect_records(&leader, id, newest).await;

    for process in cluster.serving() {
        let start = bounds(world, id).await.start;
        let is_sent_on = first_news(&process, id, start).await == Some(Records::AtLeader);
        world.counts.borrow_mut().readers_sent_to_leaders += u64::from(is_sent_on);
    }
    cluster.machines.iter().for_each(|machine| machine.followers_reads_hang.set(false));
    recovery::recover(world).await;
}

/// Returns an offset that has only just been given.
async fn write(world: &Rc<World>, id: PartitionId) -> Offset {
    let write = async || producer::write_one(world, id).await.then_some(());
    world.eventually("the partition takes a write", write).await;
    Offset(bounds(world, id).await.end.0 - 1)
}

async fn bounds(world: &Rc<World>, id: PartitionId) -> std::ops::Range<Offset> {
    let look_up = async || consumer::look_up(world, id, Lookup::Bounds).await;
    let found = world.eventually("the partition has bounds", look_up).await;
    found.start..found.end
}

async fn expect_records(broker: &Process, id: PartitionId, offset: Offset) {
    let news = first_news(broker, id, offset).await;
    assert_ne!(
        news,
        Some(Records::AtLeader),
        "broker {} needs its log for a recent record",
        broker.id
    );
}

/// Fetches until the answer is more than "not yet". `None` if the operator has deleted the record.
async fn first_news(broker: &Process, partition: PartitionId, offset: Offset) -> Option<Records> {
    let fetch = Fetch {
        partitions: vec![FetchPartition { partition, offset, max_bytes: 1000 }],
        min_bytes: 1,
        max_bytes: 1000,
        max_wait: Duration::from_millis(100),
        may_follow: true,
        ..Fetch::default()
    };
    let began = Instant::now();
    while began.elapsed() < SERVED_WITHIN {
        let reply = broker.node_client.ask(Request::Fetch(fetch.clone())).await;
        let Some(Reply::Fetched(mut results)) = reply else { panic!("a fetch got {reply:?}") };
        match results.remove(0) {
            Ok(Fetched { records: Records::Tail(slices), .. }) if slices.is_empty() => {}
            Ok(Fetched { records, .. }) => return Some(records),
            Err(_) if broker.node_client.view().catalog.start(partition) > Some(offset) => {
                return None;
            }
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
    }
    panic!("broker {} holds up a reader at offset {offset}", broker.id)
}
