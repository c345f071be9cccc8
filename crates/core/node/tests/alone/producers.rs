//! How many producers a shard remembers.

use weir_catalog::Command;
use weir_node::{Refusal, Reply, Request};
use weir_types::*;

use crate::broker::*;

/// Each writes its first batch.
async fn arrive(broker: &mut Broker, producers: std::ops::Range<u64>) {
    arrive_at(broker, producers.map(|id| (id, SCANS))).await;
}

async fn arrive_at(broker: &mut Broker, pairs: impl Iterator<Item = (u64, PartitionId)>) {
    let first_batch = |(id, partition)| {
        let sequence = Sequence { producer: ProducerId(id), epoch: 0, first: 0 };
        (partition, BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build())
    };
    let reply = broker.ask(Request::Produce(pairs.map(first_batch).collect())).await;
    assert!(matches!(reply, Reply::Produced(results) if results.iter().all(Result::is_ok)));
}

#[tokio::test]
async fn a_flood_of_producers_pushes_out_only_the_oldest_and_only_beyond_the_bound() {
    let mut broker = Broker::found().await;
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
    let mut broker = Broker::found().await;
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
    let mut broker = Broker::found().await;
    broker.create("parcels", 100).await;
    broker.jobs_hang = true;

    arrive(&mut broker, 0..100).await;
    let anywhere = |id| (id, PartitionId::new(TopicId(1), id as u32 % 100));
    arrive_at(&mut broker, (100..12_000).map(anywhere)).await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "a retry is still a duplicate");
}

/// Its partitions are more than its half of the bound.
async fn with_a_wide_topic() -> (Broker, Vec<PartitionId>) {
    let mut broker = Broker::found().await;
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

#[tokio::test]
#[should_panic(expected = "stored twice")] // A known issue.
async fn a_retry_is_stored_once_however_many_producers_came_since_its_batch() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    arrive(&mut broker, 0..11_000).await;
    let retry = broker.produce_as(0, 0, 0).await;
    assert!(!retry.is_ok_and(|base| base != Offset(0)), "it is stored twice");
}

#[tokio::test(start_paused = true)]
async fn on_a_short_disk_a_hand_over_of_many_producers_gets_into_the_catalogs_log() {
    let (disk, target) = (founded_disk(), ShardId(1));
    disk.set_size(CAPACITY / 2);
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    for hundred in 0..15 {
        broker.run_and_archive().await;
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
    }
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to: target })).await;
    broker.run_and_archive().await;
    assert_eq!(broker.view.as_ref().unwrap().catalog.shard_of(SCANS), Some(target));
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(1500)));
}

/// Moves the partition with so many producers, and returns the shard on which it then takes a record.
async fn move_with(producers: u64, shards: u16, disk_size: u64) -> ShardId {
    let (disk, to) = (founded_disk(), ShardId(1));
    disk.set_size(disk_size);
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: shards, among: [ME].into() })).await;
    for hundred in 0..producers / 100 {
        broker.run_and_archive().await;
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
    }
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    assert_eq!(broker.produce_as(0, 0, 0).await, Ok(Offset(0)), "a retry is still a duplicate");
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(producers)));
    broker.view.unwrap().catalog.shard_of(SCANS).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_hand_over_the_catalog_has_no_room_for_is_called_off() {
    assert_eq!(move_with(8000, 2, CAPACITY * 4).await, SHARD);
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_producers_the_target_has_no_room_for_is_called_off() {
    assert_eq!(move_with(2000, 24, CAPACITY * 4).await, SHARD, "its share is small");
    assert_eq!(move_with(6000, 2, CAPACITY / 2).await, SHARD, "its disk is short");
}

#[tokio::test(start_paused = true)]
async fn a_partition_outlasts_a_target_whose_disk_fills_just_after_the_hand_over() {
    // Whether they still fit turns on one segment of the log, so any one number may get by.
    for hundreds in [60, 62, 65, 70] {
        fill_the_disk_after_a_hand_over_of(hundreds, 2).await;
    }
}

/// A known issue, so it is expected to fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is down: Err(NotLeader)")]
async fn a_partition_outlasts_a_target_whose_whole_share_shrinks_below_its_producers() {
    fill_the_disk_after_a_hand_over_of(58, 4).await;
}

async fn fill_the_disk_after_a_hand_over_of(hundreds: u64, shards: u16) {
    let (disk, to) = (founded_disk(), ShardId(1));
    disk.set_size(CAPACITY * 4);
    let mut broker = Broker::start(disk.clone(), BootId(2)).await;
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: shards, among: [ME].into() })).await;
    for hundred in 0..hundreds {
        broker.run_and_archive().await;
        arrive(&mut broker, hundred * 100..(hundred + 1) * 100).await;
    }
    broker.run_and_archive().await;
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    let catalog = |broker: &Broker| broker.view.as_ref().unwrap().catalog.clone();
    while let catalog = catalog(&broker)
        && catalog.shard_of(SCANS) != Some(to)
    {
        assert!(!catalog.moves().is_empty(), "the move was called off");
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        broker.tell(Request::Catalog(Command::Archived { segment, through }));
        for _ in 0..10 {
            broker.turn().await;
        }
    }
    disk.set_size(CAPACITY / 4);
    for _ in 0..20 {
        broker.run().await;
    }
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    let while_short = broker.produce_as(0, 0, 1).await;

    disk.set_size(CAPACITY * 4);
    for _ in 0..5 {
        broker.run_and_archive().await;
    }
    assert_eq!(broker.produce_as(0, 0, 1).await, Ok(Offset(hundreds * 100)), "room ends it");
    assert!(while_short.is_ok(), "the partition is down: {while_short:?}");
}
