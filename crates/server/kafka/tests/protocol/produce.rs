use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use kafka_protocol::messages::{HeartbeatRequest, HeartbeatResponse, ProduceResponse};
use weir_catalog::Command;
use weir_group::GroupReply;
use weir_kafka::Closed;
use weir_node::{Appended, Refusal, Reply, Request};
use weir_types::{BrokerId, Offset, Term};

use crate::client::{Client, SCANS, frame, produce};
use crate::fake::{Fake, WALL, batch, settle};

pub fn partitions(response: &ProduceResponse) -> Vec<&PartitionProduceResponse> {
    response.responses.iter().flat_map(|topic| &topic.partition_responses).collect()
}

pub fn appended(base: u64) -> Result<Appended, Refusal> {
    Ok(Appended { base: Offset(base), start: Offset(3), earlier_by: 0 })
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn each_partition_gets_its_own_answer_at_every_version() {
    let fake = Fake::by_hand();
    fake.create("stamped", &[("message.timestamp.type", "LogAppendTime")]);
    let mut client = Client::of(&fake);
    let parts = [("scans", 2), ("scans", 9), ("scans", 0), ("nowhere", 0), ("stamped", 1)];
    let request = produce(&parts.map(|(topic, index)| (topic, index, batch(200))));
    for version in 3..=12 {
        client.send(&request, version).await;
        let reply = Reply::Produced(vec![appended(70), Err(Refusal::LogFull), appended(5)]);
        let Request::Produce(asked) = fake.answer(reply).await else { panic!() };
        assert_eq!((asked[0].0, asked[0].1.bytes()), (fake.partition("scans", 2), &batch(200)));
        assert_eq!(asked[2].1.view().max_timestamp(), WALL);

        let response: ProduceResponse = client.receive().await;
        let names: Vec<_> = response.responses.iter().map(|topic| topic.name.as_str()).collect();
        assert_eq!(names, ["scans", "nowhere", "stamped"]);
        let said = partitions(&response).into_iter();
        let said: Vec<_> =
            said.map(|p| (p.index, p.error_code, p.base_offset, p.log_append_time_ms)).collect();
        assert_eq!(
            said,
            [(2, 0, 70, -1), (9, 3, -1, -1), (0, 19, -1, -1), (0, 3, -1, -1), (1, 0, 5, WALL.0)]
        );
        assert_eq!(partitions(&response)[0].log_start_offset, if version >= 5 { 3 } else { -1 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_topics_id_never_leads_to_a_later_topic_of_the_same_name() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let request = produce(&[("scans", 0, batch(10))]);
    let response = client.call(&request, 13).await;
    assert_eq!((response.responses[0].topic_id, partitions(&response)[0].error_code), (SCANS, 0));

    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    fake.free_names();
    fake.create("scans", &[]);
    let response = client.call(&request, 13).await;
    assert_eq!(partitions(&response)[0].error_code, Code::UnknownTopicId.code());
    assert_eq!(fake.batches_taken.get(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn produces_reach_the_node_at_once_and_are_answered_in_order() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&HeartbeatRequest::default(), 4).await;
    for index in 0..3 {
        client.send(&produce(&[("scans", index, batch(10))]), 9).await;
    }
    settle().await;
    let (produces, heartbeat): (Vec<_>, Vec<_>) = fake
        .asked
        .take()
        .into_iter()
        .partition(|(request, _)| matches!(request, Request::Produce(_)));
    assert_eq!(produces.len(), 3);
    for (place, (request, sender)) in produces.into_iter().enumerate().rev() {
        assert!(matches!(request, Request::Produce(asked) if asked[0].0.index == place as u32));
        sender.send(Reply::Produced(vec![appended(place as u64)])).unwrap();
        client.assert_silence().await;
    }
    heartbeat
        .into_iter()
        .for_each(|(_, sender)| sender.send(Reply::Group(Ok(GroupReply::Done))).unwrap());
    client.receive::<HeartbeatResponse>().await;
    for place in 0..3 {
        assert_eq!(partitions(&client.receive().await)[0].base_offset, place);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_request_may_arrive_in_any_pieces() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let sizes = [10, 1_000_000, 10, 300_000];
    let frames = sizes.map(|size| frame(&produce(&[("scans", 0, batch(size))]), 9, 0)).concat();
    let (opening, rest) = frames.split_at(200);
    for piece in opening.chunks(1).chain(rest.chunks(50_001)) {
        client.write(piece).await;
        settle().await;
    }
    assert_eq!(fake.batches_taken.get(), sizes.len());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn acks_0_is_silent_until_it_fails_and_then_closes() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let request = produce(&[("scans", 0, batch(10))]).with_acks(0);
    client.send(&request, 7).await;
    fake.answer(Reply::Produced(vec![appended(0)])).await;
    client.assert_silence().await;

    client.send(&request, 7).await;
    fake.answer(Reply::Produced(vec![Err(Refusal::NotLeader)])).await;
    assert!(matches!(client.closed().await, Closed::UnacknowledgedProduceFailed));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_refused_producer_is_told_who_leads_now() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for version in 9..=13 {
        client.send(&produce(&[("scans", 0, batch(10))]), version).await;
        fake.move_leaders(Some(BrokerId(2)), Term(8));
        fake.answer(Reply::Produced(vec![Err(Refusal::NotLeader)])).await;
        let response: ProduceResponse = client.receive().await;
        let said = partitions(&response)[0];
        assert_eq!(said.error_code, Code::NotLeaderOrFollower.code());
        if version >= 10 {
            assert_eq!((said.current_leader.leader_id.0, said.current_leader.leader_epoch), (2, 8));
            let [endpoint] = &response.node_endpoints[..] else { panic!() };
            assert_eq!((endpoint.node_id.0, &*endpoint.host, endpoint.port), (2, "broker-2", 9094));
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_refusal_says_whether_the_batch_may_have_been_written_and_gives_no_offset() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for (refusal, code, start) in [
        (Refusal::NoMajority, 6, -1),
        (Refusal::FateUnknown, 7, -1),
        (Refusal::QueueFull, 19, -1),
        (Refusal::TooLarge, 10, -1),
        (Refusal::OutOfOrder, 45, -1),
        (Refusal::StaleProducerEpoch, 47, -1),
        (Refusal::UnknownProducer, 20, -1),
    ] {
        client.send(&produce(&[("scans", 0, batch(10))]), 12).await;
        fake.answer(Reply::Produced(vec![Err(refusal)])).await;
        let response = client.receive().await;
        let said = partitions(&response)[0];
        assert_eq!((said.error_code, said.base_offset, said.log_start_offset), (code, -1, start));
    }
}
