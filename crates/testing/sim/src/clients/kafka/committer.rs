//! A consumer that picks its own partitions: it commits offsets, and fetches them again.

use std::collections::BTreeMap;
use std::rc::Rc;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};
use tokio::time::Instant;
use weir_types::{Offset, PartitionId};

use super::{Client, Connection};
use crate::clients::admin::is_kept;
use crate::clients::consumer::check_start;
use crate::clients::next_turn;
use crate::plan::OUTSIDERS;
use crate::world::World;

const GROUP: &str = OUTSIDERS[0];

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        work_with_the_coordinator(&Client::new(&world)).await;
    }
}

/// Until the first error.
async fn work_with_the_coordinator(client: &Client) -> Option<()> {
    let request = FindCoordinatorRequest::default().with_key(GROUP.into());
    let found = client.connect_to_any()?.ask(3, &request).await?;
    let mut coordinator = client.connect_to(found.node_id.0)?;
    while next_turn(&client.world).await && client.is_current() {
        match client.world.dice.chance(0.5) {
            true => commit(client, &mut coordinator).await?,
            false => fetch_offsets(client, &mut coordinator).await?,
        }
    }
    Some(())
}

async fn commit(client: &Client, coordinator: &mut Connection) -> Option<()> {
    let (world, catalog, sent) = (&client.world, client.cluster.catalog()?, Instant::now());
    let kept = catalog.topics().filter(|topic| is_kept(topic));
    let id = world.dice.shuffled(kept.flat_map(|topic| topic.partitions())).pop()?;
    let offset = world.oracle.borrow().records.reached(id);
    let serial = world.oracle.borrow_mut().offsets.commit(GROUP, id, offset);
    let partition = OffsetCommitRequestPartition::default()
        .with_partition_index(id.index as i32)
        .with_committed_offset(offset.0 as i64)
        .with_committed_leader_epoch(serial);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(client.name_of(id.topic)?)
        .with_partitions(vec![partition]);
    let request = OffsetCommitRequest::default().with_group_id(GroupId(GROUP.into()));
    let response = coordinator.ask(8, &request.with_topics(vec![topic])).await?;
    (response.topics[0].partitions[0].error_code == 0 && client.is_current()).then_some(())?;
    let mut oracle = world.oracle.borrow_mut();
    oracle.offsets.acknowledged(GROUP, id, offset, sent);
    oracle.records.committed(id, offset);
    world.counts.borrow_mut().kafka.commits += 1;
    Some(())
}

async fn fetch_offsets(client: &Client, coordinator: &mut Connection) -> Option<()> {
    let floors = client.world.oracle.borrow().offsets.floors(GROUP);
    let request = OffsetFetchRequest::default().with_group_id(GroupId(GROUP.into()));
    let response = coordinator.ask(7, &request.with_topics(None)).await?;
    (response.error_code == 0 && client.is_current()).then_some(())?;
    let (catalog, mut found) = (client.cluster.catalog()?, BTreeMap::new());
    for topic in response.topics {
        for it in topic.partitions {
            (it.error_code == 0).then_some(())?;
            let id = PartitionId::new(catalog.topic(&topic.name)?.id, it.partition_index as u32);
            let (offset, serial) = (Offset(it.committed_offset as u64), it.committed_leader_epoch);
            // An offset that a disaster has left below the log start is read as that start.
            let is_start =
                serial == -1 && client.world.oracle.borrow().offsets.has_lost_some(GROUP);
            if is_start {
                check_start(&client.world, &catalog, id, offset);
            }
            found.insert(id, (offset, (!is_start).then_some(serial)));
        }
    }
    client.world.oracle.borrow_mut().offsets.fetched(GROUP, &floors, &found);
    Some(())
}
