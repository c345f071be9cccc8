//! Rebuilds a partition's table at `read_committed`, as Kafka Streams does, and often slowly.

use std::collections::BTreeSet;
use std::rc::Rc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::records::RecordBatchDecoder;
use weir_types::{Offset, PartitionId, batches};

use super::super::{Client, Leader};
use super::partitions;
use crate::clients::next_turn;
use crate::oracle::Replay;
use crate::world::World;

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(all) = partitions(&world) else { continue };
        replay(&world, world.dice.pick(&all)).await;
    }
}

/// `None` unless it gets to the end.
pub async fn replay(world: &Rc<World>, partition: PartitionId) -> Option<Replay> {
    let client = Client::new(world);
    let catalog = client.cluster.catalog()?;
    let mut replay =
        world.oracle.borrow().tables.begin(&catalog, partition, client.era, world.wall());
    // A broker whose catalog lags serves older records, and that time counts against the reader's.
    for view in client.cluster.processes().map(|it| it.node_client.view()) {
        let history = view.catalog.history();
        if history.compacted_end(partition) < catalog.history().compacted_end(partition) {
            replay.began = replay.began.min(history.next_prefix(partition).written_at);
        }
    }
    let (mut leader, rest) = (None, world.dice.pick(&[0, 20, 200]));
    let max_bytes = world.dice.pick(&[1, 500, 3000, 1 << 20]);
    for _ in 0..500 {
        let max_bytes = if world.is_closing.get() { 1 << 20 } else { max_bytes };
        world.rest(1..=1 + rest).await;
        let part = fetch(&client, &mut leader, partition, replay.offset, max_bytes).await;
        client.is_current().then_some(())?;
        let Some(part) = part else { continue };
        match Code::try_from_code(part.error_code) {
            None => take(world, &mut replay, &part),
            Some(Code::OffsetOutOfRange | Code::UnknownTopicId) => return None,
            Some(Code::UnknownTopicOrPartition) if world.plan.undeletes => return None,
            Some(Code::NotLeaderOrFollower) => continue,
            Some(code) => panic!("some stock consumer would fail at {code:?} for {partition}"),
        }
        if replay.offset.0 as i64 >= part.last_stable_offset {
            let (oracle, counts) = (world.oracle.borrow(), &mut world.counts.borrow_mut());
            let clocks_are_right =
                oracle.records.skews.excused_ms() == 0 && !oracle.records.skews.may_date_back();
            oracle.tables.check(&replay, clocks_are_right.then(|| world.wall()));
            let [before, after] = [catalog, client.cluster.catalog()?]
                .map(|it| it.history().compacted_end(partition));
            counts.tables_rebuilt += 1;
            counts.tables_compacted_midway += u64::from(before < after);
            return Some(replay);
        }
    }
    None
}

async fn fetch(
    client: &Client,
    known: &mut Option<Leader>,
    partition: PartitionId,
    offset: Offset,
    max_bytes: i32,
) -> Option<PartitionData> {
    let mut leader = match known.take() {
        Some(leader) => leader,
        None => client.leader_of(partition).await?,
    };
    let asked = FetchPartition::default()
        .with_partition(partition.index as i32)
        .with_fetch_offset(offset.0 as i64)
        .with_partition_max_bytes(max_bytes);
    let topic = FetchTopic::default().with_topic_id(leader.topic_id).with_partitions(vec![asked]);
    let request = FetchRequest::default()
        .with_isolation_level(1)
        .with_min_bytes(client.world.dice.pick(&[1, 1, 5000]))
        .with_max_wait_ms(client.world.dice.within(0..=300))
        .with_topics(vec![topic]);
    let part = leader.connection.ask(17, &request).await?.responses.pop()?.partitions.pop()?;
    *known = (part.error_code == 0).then_some(leader);
    Some(part)
}

/// It drops aborted records as Kafka's own consumer does: from a transaction's first offset to its marker.
fn take(world: &World, replay: &mut Replay, part: &PartitionData) {
    let (asked, bytes) = (replay.offset, part.records.clone().unwrap_or_default());
    let mut listed = part.aborted_transactions.iter().flatten().peekable();
    let mut aborting = BTreeSet::new();
    for batch in batches(&bytes) {
        assert!(
            batch.record_count() > 0,
            "clients do not count an empty batch, and some fail at it"
        );
        while let Some(aborted) = listed.next_if(|it| it.first_offset < batch.end_offset().0 as i64)
        {
            aborting.insert(aborted.producer_id.0);
        }
        let decoded = RecordBatchDecoder::decode(&mut bytes.slice_ref(batch.bytes()));
        for record in decoded.expect("P4: a client can decode each batch").records {
            if record.control {
                aborting.remove(&record.producer_id);
            } else if record.offset >= asked.0 as i64
                && !(record.transactional && aborting.contains(&record.producer_id))
            {
                world.oracle.borrow_mut().tables.read(replay, &record);
            }
        }
        replay.offset = replay.offset.max(batch.end_offset());
    }
}
