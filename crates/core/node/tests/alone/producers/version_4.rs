//! At cluster version 4, a shard evicts producers beyond a bound.

use weir_catalog::{Catalog, Founding};
use weir_node::first_changes;
use weir_wal::MemoryDisk;

use super::*;

async fn found() -> Broker {
    let (disk, version) = (MemoryDisk::new(1), ClusterVersion::OLDEST);
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1, version };
    open(&disk, BootId(1)).0.write(&first_changes(ME, &Catalog::found(founding))).unwrap();
    let mut broker = Broker::new(disk, BootId(2));
    broker.run().await;
    broker.create("scans", 1).await;
    broker
}

#[tokio::test]
async fn a_flood_of_producers_pushes_out_only_the_oldest_and_only_beyond_the_bound() {
    let mut broker = found().await;
    broker.jobs_hang = true;
    let is_forgotten = |result| matches!(result, Err(Refusal::UnknownProducer));

    // So small a log has the least bound, of 10,000.
    arrive(&mut broker, 0..10_000).await;
    assert!(broker.produce_as(0, 0, 1).await.is_ok());

    arrive(&mut broker, 10_000..10_500).await;
    assert!(is_forgotten(broker.produce_as(1, 0, 1).await));
    assert!(broker.produce_as(5_000, 0, 1).await.is_ok());

    arrive(&mut broker, 10_500..15_000).await;
    assert!(is_forgotten(broker.produce_as(4_000, 0, 1).await));
    assert!(broker.produce_as(14_999, 0, 1).await.is_ok());
}

#[tokio::test]
async fn a_few_producers_in_thousands_of_partitions_do_not_fill_the_log_with_evictions() {
    let mut broker = found().await;
    broker.create("parcels", 2_600).await;
    broker.jobs_hang = true;

    // That is 400 over the bound.
    let everywhere = |id| (0..2_600).map(move |index| (id, PartitionId::new(TopicId(1), index)));
    arrive_at(&mut broker, (0..4).flat_map(everywhere)).await;
    let written = broker.written.len();
    broker.run().await;
    assert_eq!(broker.written.len(), written, "an idle shard went on writing");

    arrive_at(&mut broker, everywhere(4)).await;
    let sequence = Sequence { producer: ProducerId(0), epoch: 0, first: 1 };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    let reply = broker.ask(Request::Produce(vec![(PartitionId::new(TopicId(1), 0), batch)])).await;
    let Reply::Produced(results) = reply else { panic!("{reply:?}") };
    assert!(matches!(results[0], Err(Refusal::UnknownProducer)), "the bound still holds");
}

#[tokio::test]
async fn a_flood_of_producers_on_one_topic_evicts_none_of_anothers() {
    let mut broker = found().await;
    broker.create("parcels", 100).await;
    broker.jobs_hang = true;

    arrive(&mut broker, 0..100).await;
    let anywhere = |id| (id, PartitionId::new(TopicId(1), id as u32 % 100));
    arrive_at(&mut broker, (100..12_000).map(anywhere)).await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "a retry is still a duplicate");
}

/// Its partitions are more than its half of the bound.
async fn with_a_wide_topic() -> (Broker, Vec<PartitionId>) {
    let mut broker = found().await;
    broker.create("parcels", 6_000).await;
    broker.jobs_hang = true;
    (broker, (0..6_000).map(|index| PartitionId::new(TopicId(1), index)).collect())
}

/// Each sends its batch of that sequence. Returns the answer to the first.
async fn offer(
    broker: &mut Broker,
    first: i32,
    pairs: impl Iterator<Item = (u64, PartitionId)>,
) -> Result<Offset, Refusal> {
    let batch = |(id, partition)| {
        let sequence = Sequence { producer: ProducerId(id), epoch: 0, first };
        (partition, BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
    };
    let reply = broker.ask(Request::Produce(pairs.map(batch).collect())).await;
    let Reply::Produced(results) = reply else { panic!("{reply:?}") };
    results[0].map(|appended| appended.base)
}

#[tokio::test]
async fn a_partition_of_a_wide_topic_keeps_its_only_producer() {
    let (mut broker, parcels) = with_a_wide_topic().await;
    arrive_at(&mut broker, parcels.iter().map(|&it| (0, it))).await;
    arrive(&mut broker, 1..6_000).await;
    let retry = offer(&mut broker, 0, [(0, parcels[0])].into_iter()).await;
    assert_eq!(retry, Ok(Offset(0)), "a retry is still a duplicate");

    let written = broker.written.len();
    broker.run().await;
    assert_eq!(broker.written.len(), written, "an idle shard went on writing");
}

#[tokio::test]
async fn an_unknown_producer_of_a_wide_topic_gets_in_while_others_flood_the_shard() {
    let (mut broker, parcels) = with_a_wide_topic().await;
    // The gaps would otherwise have the room of the known producers too.
    arrive(&mut broker, 20_000..30_000).await;
    let mut answer = offer(&mut broker, 7, parcels.iter().map(|&it| (0, it))).await;
    for crowd in 1..=2 {
        let strangers = (crowd * 6_000..(crowd + 1) * 6_000).map(|id| (id, SCANS));
        assert_eq!(offer(&mut broker, 7, strangers).await, Err(Refusal::UnknownProducer));
        answer = offer(&mut broker, 7, [(0, parcels[0])].into_iter()).await;
    }
    assert_eq!(answer, Ok(Offset(0)));
}
