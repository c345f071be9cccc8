//! KIP-392. The test's broker is 0, and broker N is in `rack-N`.

use std::time::Duration;

use kafka_protocol::messages::describe_producers_request::TopicRequest;
use kafka_protocol::messages::{
    ApiVersionsRequest, DescribeProducersRequest, DescribeProducersResponse, FetchRequest,
    FetchResponse, MetadataRequest,
};
use tokio::time::sleep;
use weir_catalog::{BrokerInfo, Command, REPLICATION_FACTOR};
use weir_kafka::{Backend, Listener, ReaderRack, Wire, WireConfig};
use weir_node::{
    BucketStanding, Condition, Fetched, Records, Refusal, Reply, Request, Symptom, View,
};
use weir_types::{BrokerId, Moment};

use crate::client::{Client, fetch, name};
use crate::fake::{Fake, TERM, batch, cold, tail};

pub fn in_racks(fake: Fake) -> Fake {
    for (&broker, info) in fake.view().catalog.brokers() {
        let info = BrokerInfo { rack: Some(format!("rack-{broker}")), ..info.clone() };
        fake.apply(Command::Register { broker, info }).unwrap();
    }
    fake
}

fn from(rack: &'static str, offsets: &[(i32, i64)]) -> FetchRequest {
    fetch(offsets).with_rack_id(rack.into())
}

/// The error code, high watermark and preferred replica of each partition.
fn said(response: FetchResponse) -> Vec<(i16, i64, i32)> {
    let partitions = response.responses.iter().flat_map(|topic| &topic.partitions);
    partitions.map(|p| (p.error_code, p.high_watermark, p.preferred_read_replica.0)).collect()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_leader_sends_a_reader_to_its_rack_with_a_true_high_watermark_unless_it_is_out_of_range()
{
    let fake = in_racks(Fake::new());
    for version in 11..=17 {
        for (rack, follower) in [("rack-2", 2), ("rack-0", -1), ("elsewhere", -1), ("", -1)] {
            // Without a name or a session, version 11 is KafkaJS's.
            let epoch = if version == 11 { 0 } else { -1 };
            let request = from(rack, &[(0, 60), (1, 91)]).with_session_epoch(epoch);
            let response = Client::of(&fake).call(&request, version).await;
            assert_eq!(said(response), [(0, 90, follower), (0, 90, -1)]);
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn kafkajs_is_not_sent_to_a_follower() {
    let fake = in_racks(Fake::new());
    let response = Client::of(&fake).call(&from("rack-2", &[(0, 60)]), 11).await;
    assert_eq!(said(response), [(0, 90, -1)]);

    // sarama and aiokafka have no sessions either. The first gives a name, the second greets in v0.
    for (version, software) in [(3, "sarama"), (0, "")] {
        let mut client = Client::of(&fake);
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, version).await;
        assert_eq!(said(client.call(&from("rack-2", &[(0, 60)]), 11).await), [(0, 90, 2)]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_reader_is_sent_to_a_follower_that_is_not_fit() {
    const IT: BrokerId = BrokerId(2);
    let harms: [fn(&mut View); 7] = [
        |view| view.brokers.iter_mut().for_each(|(&id, it)| it.bucket.is_in_reach = id != IT),
        |view| {
            view.health.unfit =
                [(IT, Condition { symptom: Some(Symptom::SlowDisk), since: Moment::START })].into()
        },
        |view| view.logs.values_mut().for_each(|log| log.in_sync.retain(|&it| it != IT)),
        |view| drop(view.brokers.remove(&IT)),
        |view| view.brokers.get_mut(&IT).unwrap().ready = false,
        |view| view.brokers.get_mut(&IT).unwrap().bucket.standing = BucketStanding::Wrong,
        |view| view.brokers.iter_mut().for_each(|(&id, it)| it.reaches_catalog = id != IT),
    ];
    for harm in harms {
        let fake = in_racks(Fake::new());
        fake.edit(harm);
        let response = Client::of(&fake).call(&from("rack-2", &[(0, 60)]), 12).await;
        assert_eq!(said(response), [(0, 90, -1)]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_reader_is_sent_to_a_replica_that_metadata_does_not_list_and_served_if_it_does_not_go() {
    let fake = in_racks(Fake::new());
    fake.create("single", &[(REPLICATION_FACTOR, "1")]);
    let mut request = from("rack-2", &[(0, 60)]);
    request.topics[0].topic = name("single");
    let mut client = Client::of(&fake);
    for follower in [2, -1] {
        assert_eq!(said(client.call(&request, 12).await), [(0, 90, follower)]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_reader_that_comes_back_empty_handed_is_served_by_the_leader_for_a_while() {
    let fake = in_racks(Fake::new());
    let mut client = Client::of(&fake);
    for (after_s, offset, follower) in
        [(0, 60, 2), (1, 70, 2), (1, 70, -1), (5, 80, -1), (6, 80, 2)]
    {
        sleep(Duration::from_secs(after_s)).await;
        let response = client.call(&from("rack-2", &[(0, offset)]), 12).await;
        assert_eq!(said(response), [(0, 90, follower)]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_serves_only_its_own_rack_and_names_another_replica_when_it_refuses() {
    let fake = in_racks(Fake::by_hand());
    let mut client = Client::of(&fake);
    for (leader, rack, may_follow, preferred) in [
        (Some(2), "rack-0", true, 2),
        (Some(2), "rack-1", false, 2),
        (Some(2), "", false, -1),
        (None, "rack-0", true, 1),
    ] {
        fake.move_leaders(leader.map(BrokerId), TERM);
        client.send(&from(rack, &[(0, 60)]), 12).await;
        let asked = fake.answer(Reply::Fetched(vec![Err(Refusal::NotLeader)])).await;
        assert!(matches!(asked, Request::Fetch(fetch) if fetch.may_follow == may_follow));
        assert_eq!(said(client.receive().await), [(6, -1, preferred)]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_cannot_read_the_bucket_sends_its_reader_to_the_leader() {
    let fake = in_racks(Fake::by_hand());
    fake.move_leaders(Some(BrokerId(2)), TERM);
    *fake.cold_read.borrow_mut() = (Duration::from_millis(50), None);
    let mut client = Client::of(&fake);
    client.send(&from("rack-0", &[(0, 20)]), 12).await;
    fake.answer(Reply::Fetched(vec![cold()])).await;
    assert_eq!(said(client.receive().await), [(6, -1, 2)]);
}

/// A follower, and a client in its zone.
fn standing_in() -> (Fake, Client) {
    let fake = in_racks(Fake::by_hand());
    fake.move_leaders(Some(BrokerId(2)), TERM);
    let listener = Listener { has_transactions: true, ..Listener::default() };
    let client = Client::through(listener, &Wire::new(fake.clone(), WireConfig::default()));
    (fake, client.named("app,zone=rack-0"))
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_stands_in_waits_for_the_bucket_as_a_leader_does() {
    for answers_after in [Duration::from_millis(50), Duration::from_secs(80)] {
        let (fake, mut client) = standing_in();
        *fake.cold_read.borrow_mut() = (answers_after, None);
        for _ in 0..4 {
            client.send(&from("rack-0", &[(0, 20), (1, 89)]), 12).await;
            fake.answer(Reply::Fetched(vec![cold(), tail(&[batch(1)])])).await;
            assert_eq!(said(client.receive().await), [(0, 90, -1); 2]);
            sleep(Duration::from_secs(3)).await;
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_follower_stands_in_whose_id_a_producers_row_could_take_for_another_replicas() {
    for (another, named) in [(1022, 0), (1023, 2)] {
        let (fake, mut client) = standing_in();
        fake.edit(|view| view.logs.values_mut().for_each(|it| it.in_sync.push(BrokerId(another))));
        let answer = client.call(&MetadataRequest::default().with_topics(None), 12).await;
        assert_eq!(answer.topics[0].partitions[0].leader_id.0, named);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_stands_in_names_no_other_replica() {
    let (fake, mut client) = standing_in();
    client.send(&from("rack-0", &[(0, 60)]), 12).await;
    fake.answer(Reply::Fetched(vec![Err(Refusal::NotLeader)])).await;
    assert_eq!(said(client.receive().await), [(6, -1, -1)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_stands_in_describes_no_producers_unless_its_leader_confirms_it() {
    let (fake, mut client) = standing_in();
    let topic = TopicRequest::default().with_name(name("scans")).with_partition_indexes(vec![0]);
    client.send(&DescribeProducersRequest::default().with_topics(vec![topic]), 0).await;
    let asked = fake.answer(Reply::Fetched(vec![Err(Refusal::NotLeader)])).await;
    assert!(matches!(asked, Request::Fetch(fetch) if fetch.may_follow));
    let response: DescribeProducersResponse = client.receive().await;
    assert_eq!(response.topics[0].partitions[0].error_code, 6);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_whose_bucket_is_silent_sends_its_reader_to_the_leader_after_some_seconds() {
    let fake = in_racks(Fake::by_hand());
    fake.move_leaders(Some(BrokerId(2)), TERM);
    *fake.cold_read.borrow_mut() = (Duration::from_secs(80), None);
    let mut client = Client::of(&fake);
    for expected in [(0, 90, -1), (0, 90, -1), (6, -1, 2)] {
        client.send(&from("rack-0", &[(0, 20), (1, 89)]), 12).await;
        fake.answer(Reply::Fetched(vec![cold(), tail(&[batch(1)])])).await;
        assert_eq!(said(client.receive().await), [expected, (0, 90, -1)]);
        sleep(Duration::from_secs(3)).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_refuses_kafka_python_names_the_leader_without_an_error() {
    let fake = in_racks(Fake::by_hand());
    fake.move_leaders(Some(BrokerId(2)), TERM);
    let mut client = Client::of(&fake);
    let greeting = ApiVersionsRequest::default().with_client_software_name(name("kafka-python"));
    client.call(&greeting, 3).await;
    client.send(&from("rack-0", &[(0, 5)]), 12).await;
    fake.answer(Reply::Fetched(vec![Err(Refusal::NotLeader)])).await;
    assert_eq!(said(client.receive().await), [(0, -1, 2)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_follower_that_is_slow_to_find_the_records_names_the_leader_without_an_error() {
    let fake = in_racks(Fake::by_hand());
    let mut client = Client::of(&fake);
    for (leader, expected) in [(Some(2), (0, 90, 2)), (None, (6, -1, 1))] {
        fake.move_leaders(leader.map(BrokerId), TERM);
        client.send(&from("rack-0", &[(0, 60)]), 12).await;
        let slow = cold().map(|it| Fetched { records: Records::AtLeader, ..it });
        fake.answer(Reply::Fetched(vec![slow])).await;
        assert_eq!(said(client.receive().await), [expected]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn served_bytes_are_counted_by_the_readers_rack() {
    let (fake, config) = (in_racks(Fake::by_hand()), WireConfig::default());
    let bytes = config.bytes_by_rack.clone();
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    for (rack, size) in [("rack-0", 100), ("elsewhere", 200), ("", 300)] {
        client.send(&from(rack, &[(0, 60)]), 12).await;
        fake.answer(Reply::Fetched(vec![tail(&[batch(size)])])).await;
        client.receive::<FetchResponse>().await;
    }
    let counted = [ReaderRack::Same, ReaderRack::Other, ReaderRack::Unknown].map(|it| bytes.to(it));
    assert_eq!(counted, [100, 200, 300].map(|size| batch(size).len() as u64));
}
