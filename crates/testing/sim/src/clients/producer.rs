//! Producers: a plain one that never retries, and idempotent ones that pipeline and always do.

use std::collections::VecDeque;
use std::rc::Rc;

use futures::future::join_all;
use tokio::time::Instant;
use weir_catalog::Lifecycle;
use weir_node::{Appended, Refusal, Reply, Request};
use weir_types::{
    CatalogVersion, Offset, PartitionId, ProducerId, Sequence, Timestamp, TopicId, UserKey,
};

use super::{any_broker, named_leader_of, next_turn, patiently, replica_of, some_partitions};
use crate::oracle::{BatchId, Era, Padding};
use crate::world::{Cluster, Process, World};

/// As in Kafka.
pub(super) const MOST_IN_FLIGHT: usize = 5;
/// No run is issued so many ids, even after a few restores.
pub(super) const INVENTED_IDS: u64 = 1 << 50;

type Results = Vec<Result<Appended, Refusal>>;

pub async fn plain(world: Rc<World>) {
    while next_turn(&world).await {
        let era = world.oracle.borrow().era();
        write_some(&world, &world.cluster(), Some(era)).await;
    }
}

/// Keeps to one replica, as a connection does, and waits for no answer. It sends nothing twice, so whatever
/// is stored must be in order (P3).
pub async fn in_order(world: Rc<World>) {
    while next_turn(&world).await {
        let (cluster, era) = (world.cluster(), world.oracle.borrow().era());
        let Some(partitions) = some_partitions(&world, &cluster, 1) else { continue };
        let Some(broker) = replica_of(&world, &cluster, partitions[0]) else { continue };
        let (mut last, is_serving) =
            (None, || cluster.serving().any(|it| Rc::ptr_eq(&it, &broker)));
        while !world.is_closing.get() && is_serving() && world.dice.chance(0.99) {
            let batch = compose(&world, partitions[0], None, 1);
            world.oracle.borrow_mut().records.comes_after(batch, last.replace(batch));
            tokio::task::spawn_local(request(&world, &broker, vec![batch], Some(era)));
            world.rest(0..=world.plan.client_rest_ms.min(100)).await;
        }
    }
}

pub async fn stray(world: Rc<World>, survivors: Rc<Cluster>) {
    while next_turn(&world).await {
        write_some(&world, &survivors, None).await;
    }
}

pub async fn idempotent(world: Rc<World>) {
    while next_turn(&world).await {
        session(&world).await;
    }
}

pub async fn write_one(world: &Rc<World>, partition: PartitionId) -> bool {
    let Some(leader) = named_leader_of(world, &world.cluster(), partition) else { return false };
    let (batch, era) = (compose(world, partition, None, 1), world.oracle.borrow().era());
    send(world, &leader, vec![batch], Some(era)).await.is_some_and(|results| results[0].is_ok())
}

/// Writes to a deleted topic at every broker that still takes its name for it. That is where a
/// record for the recreated topic would go, so none may be acknowledged.
pub async fn write_to_replaced(world: Rc<World>, topic: TopicId, era: Era) {
    write_where_known(&world, topic, |_| true, era).await;
}

/// Likewise for one that has come back under another name.
pub async fn write_by_old_name(world: &Rc<World>, name: &str, topic: TopicId, era: Era) {
    write_where_known(world, topic, |known_as| known_as == name, era).await;
}

async fn write_where_known(
    world: &Rc<World>,
    topic: TopicId,
    is_old: impl Fn(&str) -> bool,
    era: Era,
) {
    let mut requests = Vec::new();
    for broker in world.cluster().serving() {
        let view = broker.node_client.view();
        let Some(topic) = view.catalog.topic_by_id(topic).filter(|it| is_old(&it.name)) else {
            continue;
        };
        let batches = topic.partitions().map(|to| compose(world, to, None, 1));
        requests.push(send(world, &broker, batches.collect(), Some(era)));
    }
    let is_taken = join_all(requests).await.iter().flatten().flatten().any(Result::is_ok);
    let is_promised = era == world.oracle.borrow().era();
    assert!(
        !(is_taken && is_promised),
        "P1: topic {topic} took a record meant for the topic that took its name"
    );
}

/// One request, whose partitions may be on several shards.
async fn write_some(world: &Rc<World>, cluster: &Cluster, era: Option<Era>) -> Option<Results> {
    let partitions = some_partitions(world, cluster, world.plan.partitions as usize)?;
    let leader = named_leader_of(world, cluster, partitions[0])?;
    let batches = partitions.iter().map(|&to| compose(world, to, None, world.dice.within(1..=3)));
    send(world, &leader, batches.collect(), era).await
}

/// One producer id's writes to one partition.
async fn session(world: &Rc<World>) -> Option<()> {
    let (cluster, era) = (world.cluster(), world.oracle.borrow().era());
    // It keeps out of the partitions that are flooded.
    let is_calm = |id: &PartitionId| world.plan.max_producers.is_none() || id.index > 0;
    let partition = some_partitions(world, &cluster, 1)?.into_iter().find(is_calm)?;
    let producer = producer_id(world, &cluster).await?;
    let (mut unacknowledged, mut next, mut last_base) = (VecDeque::new(), 0, None::<Offset>);
    // When its last acknowledged batch was made. Its row is no older than that.
    let now = || (Instant::now(), world.oracle.borrow().records.producers.writable_time(partition));
    let mut known_since = now();
    let mut oldest_seen = None;
    while next_turn(world).await && world.dice.chance(0.97) {
        for _ in 0..world.dice.within(1..=3).min(MOST_IN_FLIGHT - unacknowledged.len()) {
            let (sequence, count) =
                (Sequence { producer, epoch: 0, first: next }, world.dice.within(1..=3));
            unacknowledged.push_back((compose(world, partition, Some(sequence), count), now()));
            next += count as i32;
        }
        let Some(leader) = named_leader_of(world, &cluster, partition) else { continue };
        oldest_seen =
            oldest_seen.into_iter().chain([leader.node_client.view().catalog.version()]).min();
        let mut requests = Vec::new();
        for &(batch, _) in &unacknowledged {
            let era = Some(era).filter(|&era| era == world.oracle.borrow().era())?;
            requests.push(send(world, &leader, vec![batch], Some(era)));
            world.rest(0..=2).await;
        }
        let answers = join_all(requests).await;
        // A revived shard has forgotten its producers, and says so in its own way.
        Some(era).filter(|&era| era == world.oracle.borrow().era())?;
        let may_be_forgotten = known_since.0.elapsed() > world.plan.retry_window()
            && world.oracle.borrow().records.producers.outlasts_the_window(now().1 - known_since.1);
        (!may_be_forgotten).then_some(())?;
        for answer in answers {
            match answer.map(|results| results[0]) {
                // The reply is lost on its way, so a batch that was written is sent again.
                Some(Ok(_)) if world.dice.chance(0.05) => break,
                Some(Ok(Appended { base, .. })) => {
                    assert!(last_base < Some(base), "I2: producer {producer} was reordered");
                    last_base = Some(base);
                    known_since = unacknowledged.pop_front()?.1;
                }
                Some(Err(Refusal::UnknownPartition)) if world.dice.chance(0.3) => return None,
                Some(Err(
                    why @ (Refusal::OutOfOrder
                    | Refusal::Overtaking
                    | Refusal::StaleSequence
                    | Refusal::StaleProducerEpoch),
                )) => {
                    panic!("I2: the oldest batch of producer {producer} to {partition} is {why:?}")
                }
                // A revival that was asked for before this producer began may make its hole only now.
                Some(Err(Refusal::UnknownProducer))
                    if era != Era::default()
                        && last_base.is_some_and(|it| it < floor(&leader, partition)) =>
                {
                    return None;
                }
                // After an undeletion, as after a hole, no next sequence number is known.
                Some(Err(Refusal::UnknownProducer))
                    if undeleted_at(&leader, partition) > oldest_seen =>
                {
                    return None;
                }
                Some(Err(Refusal::UnknownProducer)) => {
                    let undeleted = undeleted_at(&leader, partition);
                    panic!(
                        "I2: {partition} has forgotten producer {producer} of {oldest_seen:?}; undeleted at {undeleted:?}"
                    )
                }
                Some(Err(_)) | None => break,
            }
        }
    }
    Some(())
}

/// It may have been deleted again since it answered.
fn undeleted_at(broker: &Process, partition: PartitionId) -> Option<CatalogVersion> {
    match broker.node_client.view().catalog.stored_topic(partition.topic)?.lifecycle {
        Lifecycle::Undeleted { version, .. } | Lifecycle::Deleted { version, .. } => Some(version),
        Lifecycle::Created => None,
    }
}

/// Where the partition's last hole ends, by that broker's catalog.
fn floor(broker: &Process, partition: PartitionId) -> Offset {
    let catalog = &broker.node_client.view().catalog;
    let assignment = catalog.stored_shard_of(partition).map(|shard| catalog.assignment(shard));
    let mut all = assignment.into_iter().flat_map(|it| it.partitions);
    all.find(|it| it.id == partition).map_or(Offset(0), |it| it.floor)
}

pub(super) async fn producer_id(world: &Rc<World>, cluster: &Cluster) -> Option<ProducerId> {
    let reply = patiently(any_broker(world, cluster)?.node_client.ask(Request::ProducerId)).await?;
    let Reply::ProducerId(id) = reply else { panic!("a request for an id got {reply:?}") };
    let id = id.ok()?;
    world.oracle.borrow_mut().records.producers.issued(id);
    Some(id)
}

pub(super) fn compose(
    world: &World,
    to: PartitionId,
    sequence: Option<Sequence>,
    count: usize,
) -> BatchId {
    // Producers' clocks disagree, so times do not rise with offsets.
    let times = (0..count).map(|_| Timestamp(world.wall().0 + world.dice.within(-500..=500)));
    let bytes = world.dice.within(0..=world.plan.largest_record);
    let padding = Padding { bytes, compressible_percent: world.plan.compressible_percent };
    world.oracle.borrow_mut().records.compose(to, sequence, times.collect(), padding)
}

fn send(
    world: &Rc<World>,
    to: &Process,
    ids: Vec<BatchId>,
    era: Option<Era>,
) -> impl Future<Output = Option<Results>> + use<> {
    patiently(request(world, to, ids, era))
}

/// Sends the request at once. The oracle hears the reply when the result is awaited.
pub(super) fn request(
    world: &Rc<World>,
    to: &Process,
    ids: Vec<BatchId>,
    era: Option<Era>,
) -> impl Future<Output = Option<Results>> + use<> {
    world.note(format_args!("{} is sent {ids:?}", to.id));
    let attempt = |&id| {
        let records = &mut world.oracle.borrow_mut().records;
        let (partition, mut batch) = records.attempt(id);
        if world.plan.has_zones && to.node_client.view().catalog.cluster_version().has_proxies() {
            batch.set_may_be_proxied(true);
            batch.set_via(weir_types::Via::broker(to.id));
        }
        let Some(sequence) = batch.view().sequence() else { return (partition, batch) };
        records.producers.sent(partition, sequence);
        // Each producer is a user of its own, and all invented ids are one more user's.
        let user = if sequence.producer.0 / INVENTED_IDS == 1 {
            INVENTED_IDS
        } else {
            sequence.producer.0
        };
        (partition, batch.sent_by(UserKey::of(&user.to_le_bytes())))
    };
    let batches: Vec<_> = ids.iter().map(attempt).collect();
    let sent = Vec::from_iter(batches.iter().map(|(to, batch)| (*to, batch.view().sequence())));
    let (view, broker) = (to.node_client.view(), to.id);
    let (world, reply) = (world.clone(), to.node_client.ask(Request::Produce(batches)));
    async move {
        let reply = reply.await;
        for (to, sequence) in sent.iter().filter_map(|&(to, sequence)| Some((to, sequence?))) {
            world.oracle.borrow_mut().records.producers.ended(to, sequence);
        }
        let reply = reply?;
        let Reply::Produced(results) = reply else { panic!("a produce got {reply:?}") };
        assert_eq!(results.len(), ids.len(), "P8: each batch has one result");
        let (records, mut counts) =
            (&mut world.oracle.borrow_mut().records, world.counts.borrow_mut());
        for ((&id, &result), &(to, _)) in ids.iter().zip(&results).zip(&sent) {
            world.answers.borrow_mut().note(to, result.map(drop));
            world.witness(result.map(|appended| appended.base));
            counts.acknowledged += u64::from(result.is_ok());
            let leader = view.catalog.shard_of(to).and_then(|shard| view.leader(shard));
            let is_a_follower = leader.is_some_and(|it| it.broker != broker);
            counts.acknowledged_by_followers += u64::from(result.is_ok() && is_a_follower);
            counts.refused_as_full += u64::from(result == Err(Refusal::LogFull));
            match result {
                Ok(appended) => records.acknowledged(id, appended.base, era),
                Err(refusal) => records.refused(id, refusal),
            }
        }
        Some(results)
    }
}
