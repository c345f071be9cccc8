use bytes::Bytes;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use weir_catalog::{ArchiveSegmentNumber, Command};
use weir_kafka::Backend;
use weir_node::{Found, Lookup, Reply, Request};
use weir_types::{
    BatchBuilder, Incarnation, LeaderEpoch, Offset, RecordTime, Timestamp, UNSEALED_OFFSET_LIMIT,
    stamp,
};

use crate::client::{Client, name};
use crate::fake::{FOUND, Fake, settle};

pub fn list_offsets(time: i64) -> ListOffsetsRequest {
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(time)];
    let topic = ListOffsetsTopic::default().with_name(name("scans")).with_partitions(partitions);
    ListOffsetsRequest::default().with_topics(vec![topic])
}

fn record_at(offset: u64, time: i64) -> RecordTime {
    RecordTime { offset: Offset(offset), timestamp: Timestamp(time), epoch: LeaderEpoch(offset) }
}

fn batch_of(record: RecordTime) -> Bytes {
    let mut batch = BatchBuilder::default().record(record.timestamp, b"").build().bytes().to_vec();
    stamp(&mut batch, record.offset, record.epoch);
    batch.into()
}

/// Answers as a node that has `found` would, for as long as it is asked. Returns what it was asked.
async fn play_node(fake: &Fake, found: Found) -> Vec<Lookup> {
    let mut asked = Vec::new();
    settle().await;
    while !fake.asked.borrow().is_empty() {
        let (Request::Lookup(lookups), reply) = fake.next().await else { panic!("not a lookup") };
        let lookup = lookups[0].1;
        let batches = if lookup == Lookup::Bounds { Vec::new() } else { found.batches.clone() };
        reply.send(Reply::Found(vec![Ok(Found { batches, ..found })])).unwrap();
        asked.push(lookup);
        settle().await;
    }
    asked
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_search_by_time_that_ends_in_the_bucket_opens_no_unsealed_range() {
    let fake = Fake::by_hand();
    fake.cold_search.set(Some(Some(record_at(20, 9))));
    let mut client = Client::of(&fake);
    client.send(&list_offsets(5), 7).await;
    assert_eq!(play_node(&fake, FOUND).await, [Lookup::Bounds]);
    let response: ListOffsetsResponse = client.receive().await;
    assert_eq!(response.topics[0].partitions[0].offset, 20);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_search_by_time_finds_a_record_that_is_sealed_while_it_looks() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&list_offsets(5), 7).await;
    fake.answer(Reply::Found(vec![Ok(Found { sealed_end: FOUND.start, ..FOUND })])).await;
    fake.cold_search.set(Some(Some(record_at(20, 9))));
    play_node(&fake, FOUND).await;
    let response: ListOffsetsResponse = client.receive().await;
    assert_eq!(response.topics[0].partitions[0].offset, 20);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_search_by_time_covers_bucket_and_tail_or_gives_no_offset_at_all() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let at = |offset, time| Some(record_at(offset, time));
    for (time, in_bucket, in_tail, expected) in [
        (-1, None, None, (0, 90, -1)),
        (-2, None, None, (0, 10, -1)),
        (5, Some(at(20, 9)), at(60, 6), (0, 20, 9)),
        (5, Some(None), at(60, 6), (0, 60, 6)),
        (5, Some(None), None, (0, -1, -1)),
        (5, None, at(60, 6), (56, -1, -1)),
        (-3, Some(at(20, 9)), at(60, 9), (0, 20, 9)),
        (-3, Some(at(20, 8)), at(60, 9), (0, 60, 9)),
        (-3, None, at(60, 9), (56, -1, -1)),
    ] {
        fake.cold_search.set(in_bucket);
        client.send(&list_offsets(time), 7).await;
        play_node(&fake, Found { batches: in_tail.into_iter().map(batch_of).collect(), ..FOUND })
            .await;
        let response: ListOffsetsResponse = client.receive().await;
        let said = &response.topics[0].partitions[0];
        assert_eq!((said.error_code, said.offset, said.timestamp), expected);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_search_by_time_does_not_wait_for_a_hole_to_be_sealed() {
    let fake = Fake::by_hand();
    let shard = fake.view().catalog.shard_of(fake.partition("scans", 0)).unwrap();
    fake.apply(Command::Revive {
        shard,
        incarnation: Incarnation(0),
        among: [].into(),
        salvage: Box::default(),
    })
    .unwrap();
    let through = fake.view().catalog.version();
    fake.apply(Command::Archived { segment: ArchiveSegmentNumber::FIRST, through }).unwrap();
    // As the cold reader does when it is asked for more than the history holds.
    fake.cold_search.set(None);

    let mut client = Client::of(&fake);
    client.send(&list_offsets(5), 7).await;
    let end = Offset(UNSEALED_OFFSET_LIMIT);
    play_node(&fake, Found { sealed_end: end, end, ..FOUND }).await;
    let response: ListOffsetsResponse = client.receive().await;
    assert_eq!(response.topics[0].partitions[0].error_code, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_request_searches_a_partition_only_once() {
    let mut request = list_offsets(5);
    for time in [6, -3, -1] {
        request.topics.extend(list_offsets(time).topics);
    }
    let response = Client::of(&Fake::new()).call(&request, 7).await;
    let codes = response.topics.iter().map(|topic| topic.partitions[0].error_code);
    assert_eq!(codes.collect::<Vec<_>>(), [0, 42, 42, 0]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_offset_comes_with_the_epoch_of_its_record_or_with_none() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let batches = vec![batch_of(record_at(60, 6))];
    for (time, in_bucket, start, expected) in [
        (-1, None, FOUND.start, 99),
        (-2, None, FOUND.start, -1),
        (-2, None, FOUND.end, 99),
        (5, Some(record_at(20, 9)), FOUND.start, 20),
        (5, None, FOUND.start, 60),
        (-3, Some(record_at(20, 9)), FOUND.start, 20),
    ] {
        fake.cold_search.set(Some(in_bucket));
        client.send(&list_offsets(time), 7).await;
        let (epoch, batches) = (LeaderEpoch(99), batches.clone());
        play_node(&fake, Found { start, epoch, batches, ..FOUND }).await;
        let response: ListOffsetsResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].leader_epoch, expected, "{time}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn sarama_is_told_an_earliest_offset_before_the_hole_that_ends_at_the_log_start() {
    let end = UNSEALED_OFFSET_LIMIT;
    for (software, start, earliest) in
        [("sarama", end, 0), ("sarama", end + 1, end + 1), ("kgo", end, end)]
    {
        let fake = Fake::by_hand();
        for (&shard, info) in fake.view().catalog.shards() {
            let (incarnation, among) = (info.incarnation, Default::default());
            fake.apply(Command::Revive { shard, incarnation, among, salvage: Box::default() })
                .unwrap();
        }
        let archive = |segment| {
            fake.apply(Command::Archived { segment, through: fake.view().catalog.version() })
        };
        if let Err(weir_catalog::Rejection::WrongSegment { next }) = archive(Default::default()) {
            archive(next).unwrap();
        }
        let mut client = Client::of(&fake);
        let greeting = kafka_protocol::messages::ApiVersionsRequest::default();
        client.call(&greeting.with_client_software_name(software.into()), 3).await;
        client.send(&list_offsets(-2), 7).await;
        play_node(&fake, Found { start: Offset(start), end: Offset(end + 10), ..FOUND }).await;
        let response: ListOffsetsResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].offset, earliest as i64);
    }
}
