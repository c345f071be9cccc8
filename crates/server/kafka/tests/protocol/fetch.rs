use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::fetch_request::ForgottenTopic;
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{ApiVersionsRequest, FetchRequest, FetchResponse};
use tokio::time::{Instant, sleep, timeout};
use weir_catalog::{Command, Rejection};
use weir_kafka::{Backend, Fairness, Wire, WireConfig};
use weir_node::{Fetched, Isolation, Records, Refusal, Reply, Request};
use weir_types::{BrokerId, LeaderEpoch, Offset, Term, UNSEALED_OFFSET_LIMIT, stamp};

use crate::admin::metadata;
use crate::client::{Client, fetch, name};
use crate::fake::{Fake, batch, cold, renumbered, tail};

const SLOW: Duration = Duration::from_millis(200);
const WAIT: Duration = Duration::from_millis(500);
const HOLD: Duration = Duration::from_secs(3);

fn partitions(response: &FetchResponse) -> Vec<&PartitionData> {
    response.responses.iter().flat_map(|topic| &topic.partitions).collect()
}

/// The index, error code, high watermark and records of each partition.
pub fn said(response: &FetchResponse) -> Vec<(i32, i16, i64, Bytes)> {
    let assignment = |p: &PartitionData| {
        let as_made = renumbered(p.records.as_ref().unwrap(), std::iter::repeat(0));
        (p.partition_index, p.error_code, p.high_watermark, as_made)
    };
    partitions(response).into_iter().map(assignment).collect()
}

/// Answers for the node, and returns the index and offset of each partition that it was asked for.
async fn serve(fake: &Fake, answers: Vec<Result<Fetched, Refusal>>) -> Vec<(u32, u64)> {
    let Request::Fetch(asked) = fake.answer(Reply::Fetched(answers)).await else { panic!() };
    asked.partitions.iter().map(|asked| (asked.partition.index, asked.offset.0)).collect()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn records_small_and_large_arrive_as_they_were_stored_at_every_version() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let records = [batch(10), batch(100_000), batch(5_000), batch(20)];
    for version in 4..=17 {
        client.send(&fetch(&[(3, 60), (7, 0), (1, 99), (0, -1), (2, 61)]), version).await;
        let answers = vec![tail(&records), Err(Refusal::OutOfRange), tail(&records[1..2])];
        assert_eq!(serve(&fake, answers).await, [(3, 60), (1, 99), (2, 61)]);
        let response = client.receive().await;
        let refused = |index, code| (index, code, -1, Bytes::new());
        let all = Bytes::from(records.concat());
        let expected = [
            (3, 0, 90, all),
            refused(7, 3),
            refused(1, 1),
            refused(0, 1),
            (2, 0, 90, records[1].clone()),
        ];
        assert!(said(&response) == expected);
        assert_eq!(partitions(&response)[0].last_stable_offset, 90);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_consumer_that_stops_reading_does_not_keep_the_tails_memory_alive() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let slab = Bytes::from([batch_at(60, 200_000), batch_at(61, 1_000_000)].concat());
    let wanted = ..batch(200_000).len();
    client.send(&fetch(&[(0, 60)]), 12).await;
    serve(&fake, vec![tail(&[slab.slice(wanted)])]).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(!slab.is_unique());
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(slab.is_unique());
    assert!(said(&client.receive().await) == [(0, 0, 90, slab.slice(wanted))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_leader_epoch_that_is_not_ours_is_refused_with_the_one_that_is() {
    let fake = Fake::new();
    fake.move_leaders(Some(BrokerId(1)), Term(8));
    let mut request = fetch(&[(0, 60), (1, 60), (2, 60)]);
    for (asked, epoch) in request.topics[0].partitions.iter_mut().zip(7..) {
        asked.current_leader_epoch = epoch;
    }
    let response = Client::of(&fake).call(&request, 12).await;
    let said =
        partitions(&response).into_iter().map(|p| (p.error_code, p.current_leader.leader_epoch));
    assert_eq!(said.collect::<Vec<_>>(), [(74, 8), (0, -1), (75, -1)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_refusal_names_the_new_leader_and_from_v16_where_it_is() {
    let fake = Fake::by_hand();
    fake.move_leaders(Some(BrokerId(2)), Term(8));
    let mut client = Client::of(&fake);
    for version in 12..=17 {
        client.send(&fetch(&[(0, 60), (1, 60)]), version).await;
        serve(&fake, vec![Err(Refusal::NotLeader); 2]).await;
        let response: FetchResponse = client.receive().await;
        let leader = &partitions(&response)[1].current_leader;
        assert_eq!((leader.leader_id.0, leader.leader_epoch), (2, 8));
        let endpoints = response.node_endpoints.iter().map(|it| (it.node_id.0, &*it.host, it.port));
        assert!(endpoints.eq((version >= 16).then_some((2, "broker-2", 9094))));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_topics_id_never_reads_a_later_topic_of_the_same_name() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let id = client.call(&in_session(0, 0, &[(0, 90)]), 13).await.session_id;
    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    fake.free_names();
    fake.create("scans", &[]);
    let stale = client.call(&in_session(id, 1, &[]), 13).await;
    assert_eq!(said(&stale), [(0, 100, -1, Bytes::new())]);

    // A client swaps the one for the other in one request.
    let old = ForgottenTopic::default().with_topic_id(stale.responses[0].topic_id);
    let mut swap = in_session(id, 2, &[(0, 60)])
        .with_forgotten_topics_data(vec![old.with_partitions(vec![0])]);
    swap.topics[0].topic_id = client.call(&metadata(&["scans"]), 12).await.topics[0].topic_id;
    assert_eq!(said(&client.call(&swap, 13).await), [(0, 0, 90, batch(1))]);

    let by_name = client.call(&in_session(id, 3, &[]), 12).await;
    assert_eq!(by_name.error_code, 106);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_a_consumer_that_goes_on_from_the_ends_it_was_told_is_said_to_keep_up() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for (offset, keeps_up) in [(90, false), (90, true), (89, false), (90, true)] {
        client.send(&fetch(&[(0, 90), (1, offset)]), 12).await;
        let news = Vec::from_iter((offset < 90).then(|| batch(1)));
        let asked = fake.answer(Reply::Fetched(vec![tail(&[]), tail(&news)])).await;
        assert!(matches!(asked, Request::Fetch(asked) if asked.keeps_up == keeps_up));
        client.receive::<FetchResponse>().await;
    }
}

pub fn in_session(id: i32, epoch: i32, positions: &[(i32, i64)]) -> FetchRequest {
    fetch(positions).with_session_id(id).with_session_epoch(epoch)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_remembers_positions_and_tells_only_of_news() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&in_session(0, 0, &[(0, 90), (1, 90), (2, 80)]), 12).await;
    serve(&fake, vec![tail(&[]), tail(&[]), tail(&[batch(1)])]).await;
    let opened: FetchResponse = client.receive().await;
    assert_eq!(partitions(&opened).len(), 3);
    let id = opened.session_id;

    client.send(&in_session(id, 1, &[(2, 81)]), 12).await;
    let asked = serve(&fake, vec![tail(&[]), Err(Refusal::NotLeader), tail(&[batch(1)])]).await;
    assert_eq!(asked, [(0, 90), (1, 90), (2, 81)]);
    assert_eq!(said(&client.receive().await), [(1, 6, -1, Bytes::new()), (2, 0, 90, batch(1))]);

    let forgotten = ForgottenTopic::default().with_topic(name("scans")).with_partitions(vec![2]);
    client
        .send(&in_session(id, 2, &[(3, 90)]).with_forgotten_topics_data(vec![forgotten]), 12)
        .await;
    assert_eq!(serve(&fake, vec![tail(&[]); 3]).await, [(0, 90), (1, 90), (3, 90)]);
    assert_eq!(said(&client.receive().await), [(1, 0, 90, Bytes::new()), (3, 0, 90, Bytes::new())]);

    assert_eq!(client.call(&in_session(id, 9, &[]), 12).await.error_code, 71);
    assert_eq!(Client::of(&fake).call(&in_session(id, 3, &[]), 12).await.error_code, 70);
}

/// Each partition is read from 90, where it ends, and the client has been told so.
async fn quiet_session(client: &mut Client, fake: &Fake, epoch: i32) -> i32 {
    let mut request = in_session(0, 0, &[(0, 90), (1, 90)]);
    request.topics[0].partitions.iter_mut().for_each(|it| it.current_leader_epoch = epoch);
    client.send(&request, 12).await;
    serve(fake, vec![tail(&[]); 2]).await;
    let id = client.receive::<FetchResponse>().await.session_id;
    client.send(&in_session(id, 1, &[]), 12).await;
    serve(fake, vec![tail(&[]); 2]).await;
    assert_eq!(said(&client.receive().await), []);
    id
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_session_hears_of_a_new_leader_epoch_though_the_catalog_is_unchanged() {
    let fake = Fake::by_hand();
    fake.move_leaders(Some(BrokerId(0)), Term(8));
    let mut client = Client::of(&fake);
    let id = quiet_session(&mut client, &fake, 8).await;
    fake.move_leaders(Some(BrokerId(0)), Term(9));
    let fenced = [0, 1].map(|index| (index, 74, -1, Bytes::new()));
    assert_eq!(said(&client.call(&in_session(id, 2, &[]), 12).await), fenced);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_session_hears_of_a_new_start_and_of_an_offset_that_cannot_be() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let id = quiet_session(&mut client, &fake, -1).await;
    client.send(&in_session(id, 2, &[]), 12).await;
    let trimmed = tail(&[]).map(|it| Fetched { start: Offset(70), ..it });
    serve(&fake, vec![tail(&[]), trimmed]).await;
    assert_eq!(said(&client.receive().await), [(1, 0, 90, Bytes::new())]);

    client.send(&in_session(id, 3, &[(1, -5)]), 12).await;
    assert_eq!(serve(&fake, vec![tail(&[])]).await, [(0, 90)]);
    assert_eq!(said(&client.receive().await), [(1, 1, -1, Bytes::new())]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_that_waits_for_the_bucket_still_watches_its_quiet_partitions() {
    let fake = Fake::by_hand();
    fake.cold_read.replace((SLOW, Some(vec![batch(1)])));
    let mut client = Client::of(&fake);
    let id = quiet_session(&mut client, &fake, -1).await;
    client.send(&in_session(id, 2, &[(0, 20)]), 12).await;
    serve(&fake, vec![cold(), tail(&[])]).await;
    assert_eq!(serve(&fake, vec![tail(&[batch(2)])]).await, [(1, 90)]);
    assert_eq!(said(&client.receive().await), [(1, 0, 90, batch(2))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn in_a_session_every_partition_gets_its_turn_when_only_one_fits() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let id = client.call(&in_session(0, 0, &[(0, 60), (1, 60), (2, 60)]), 12).await.session_id;
    fake.by_hand.set(true);
    let mut served = Vec::new();
    for epoch in 1..=6 {
        client.send(&in_session(id, epoch, &[]), 12).await;
        served.push(serve(&fake, vec![tail(&[batch(1)]), tail(&[]), tail(&[])]).await[0].0);
        client.receive::<FetchResponse>().await;
    }
    assert_eq!(served, [0, 1, 2, 0, 1, 2]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_is_declined_while_there_is_no_memory_for_it() {
    let wire = Wire::new(Fake::new(), WireConfig { session_bytes: 200, ..WireConfig::default() });
    let (mut first, mut second, request) =
        (Client::on(&wire), Client::on(&wire), in_session(0, 0, &[(0, 60)]));
    assert_ne!(first.call(&request, 12).await.session_id, 0);
    let declined = second.call(&request, 12).await;
    assert_eq!((declined.session_id, partitions(&declined).len()), (0, 1));
    drop(first);
    crate::fake::settle().await;
    assert_ne!(second.call(&request, 12).await.session_id, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_cold_partition_never_holds_up_a_warm_one() {
    let fake = Fake::by_hand();
    fake.cold_read.replace((SLOW, Some(vec![batch(1)])));
    let (mut client, began) = (Client::of(&fake), Instant::now());
    let expected = [(0, 0, 90, Bytes::new()), (1, 0, 90, batch(2))];

    client.send(&fetch(&[(0, 20), (1, 89)]), 12).await;
    serve(&fake, vec![cold(), tail(&[batch(2)])]).await;
    assert_eq!(said(&client.receive().await), expected);

    // The same when the warm records come only while the cold read is under way.
    client.send(&fetch(&[(0, 20), (1, 90)]), 12).await;
    serve(&fake, vec![cold(), tail(&[])]).await;
    assert_eq!(serve(&fake, vec![tail(&[batch(2)])]).await, [(1, 90)]);
    assert_eq!(said(&client.receive().await), expected);
    assert!(began.elapsed() < SLOW);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn cold_records_are_waited_for_and_cut_to_whole_batches_within_the_limits() {
    let fake = Fake::by_hand();
    let (mut client, one) = (Client::of(&fake), batch(1000));
    let batches = |count| Bytes::from(one.repeat(count));
    for delay in [Duration::ZERO, SLOW] {
        fake.cold_read.replace((delay, Some(vec![batches(2), batches(1)])));
        for (max_bytes, first, second) in [(1, 1, 0), (one.len() * 5 - 1, 3, 1), (1 << 20, 3, 3)] {
            client.send(&fetch(&[(0, 20), (1, 20)]).with_max_bytes(max_bytes as i32), 11).await;
            serve(&fake, vec![cold(), cold()]).await;
            assert!(
                said(&client.receive().await)
                    == [(0, 0, 90, batches(first)), (1, 0, 90, batches(second))]
            );
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_that_the_bucket_fails_is_held_and_then_refused_or_left_out() {
    let refused = || vec![(0, 6, -1, Bytes::new())];
    for (software, version, session_epoch, expected) in [
        (None, 4, -1, refused()),
        (Some("sarama"), 11, -1, refused()),
        (Some("apache-kafka-java"), 17, 0, refused()),
        (Some("librdkafka"), 16, -1, Vec::new()),
        (None, 11, -1, Vec::new()), // KafkaJS.
    ] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        if let Some(software) = software {
            let greeting = ApiVersionsRequest::default().with_client_software_name(name(software));
            client.call(&greeting, 3).await;
        }
        let began = Instant::now();
        client.send(&in_session(0, session_epoch, &[(0, 20)]), version).await;
        serve(&fake, vec![cold()]).await;
        assert_eq!(said(&client.receive().await), expected, "{software:?}, v{version}");
        assert!((WAIT + HOLD..WAIT + HOLD + SLOW).contains(&began.elapsed()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_hears_nothing_of_a_partition_until_its_records_have_been_read() {
    for unready in [cold(), tail(&[])] {
        let fake = Fake::new();
        let mut client = Client::of(&fake);
        let id = client.call(&in_session(0, 0, &[(1, 90)]), 12).await.session_id;
        fake.by_hand.set(true);
        let began = Instant::now();
        client.send(&in_session(id, 1, &[(0, 20)]), 12).await;
        serve(&fake, vec![unready.clone(), tail(&[batch(1)])]).await;
        assert_eq!(said(&client.receive().await), [(1, 0, 90, batch(1))]);

        let other = ForgottenTopic::default().with_topic(name("scans")).with_partitions(vec![1]);
        client.send(&in_session(id, 2, &[]).with_forgotten_topics_data(vec![other]), 12).await;
        serve(&fake, vec![unready]).await;
        assert_eq!(said(&client.receive().await), []);
        assert!(began.elapsed() < WAIT + SLOW, "it was held");

        client.send(&in_session(id, 3, &[]), 12).await;
        assert_eq!(serve(&fake, vec![tail(&[batch(2)])]).await, [(0, 20)]);
        assert_eq!(said(&client.receive().await), [(0, 0, 90, batch(2))]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_held_fetch_gets_its_records_once_the_bucket_is_back() {
    for (max_wait_ms, min_bytes) in [(500, 1), (0, 1), (500, 0), (500, 1 << 20)] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        let request = fetch(&[(0, 20)]).with_max_wait_ms(max_wait_ms).with_min_bytes(min_bytes);
        client.send(&request, 12).await;
        serve(&fake, vec![cold()]).await;
        sleep(HOLD / 2).await;
        fake.cold_read.replace((SLOW, Some(vec![batch(1)])));
        assert_eq!(said(&client.receive().await), [(0, 0, 90, batch(1))]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_is_held_for_records_that_are_read_back_from_the_log() {
    for (late, expected) in
        [(tail(&[batch(1)]), (0, 0, 90, batch(1))), (tail(&[]), (0, 6, -1, Bytes::new()))]
    {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        client.send(&fetch(&[(0, 60)]).with_max_wait_ms(0).with_min_bytes(0), 12).await;
        serve(&fake, vec![tail(&[])]).await;
        let Request::Fetch(held) = fake.answer(Reply::Fetched(vec![late])).await else { panic!() };
        assert!(held.min_bytes == 1 && held.max_wait > HOLD - SLOW);
        assert_eq!(said(&client.receive().await), [expected]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_inside_a_hole_continues_at_its_end_once_the_hole_is_archived() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for (&shard, info) in fake.view().catalog.shards() {
        let (incarnation, among) = (info.incarnation, Default::default());
        fake.apply(Command::Revive { shard, incarnation, among, salvage: Box::default() }).unwrap();
    }
    let end = UNSEALED_OFFSET_LIMIT;
    let request = fetch(&[(0, 5), (1, end as i64 - 1), (2, end as i64 + 5)]);
    client.send(&request, 12).await;
    assert_eq!(
        serve(&fake, vec![tail(&[batch(1)]); 3]).await,
        [(0, 5), (1, end - 1), (2, end + 5)]
    );
    client.receive::<FetchResponse>().await;

    let archive =
        |segment| fake.apply(Command::Archived { segment, through: fake.view().catalog.version() });
    if let Err(Rejection::WrongSegment { next }) = archive(Default::default()) {
        archive(next).unwrap();
    }
    client.send(&request, 12).await;
    assert_eq!(serve(&fake, vec![tail(&[]); 3]).await, [(0, end), (1, end), (2, end + 5)]);
    client.receive::<FetchResponse>().await;

    // With nothing after the hole, a marker takes the consumer to the end.
    client.send(&fetch(&[(0, 5)]), 12).await;
    let idle = Fetched {
        start: Offset(0),
        end: Offset(end),
        records: Records::Tail(Default::default()),
        isolation: None,
    };
    serve(&fake, vec![Ok(idle.clone())]).await;
    let records_in = |it: FetchResponse| it.responses[0].partitions[0].records.clone().unwrap();
    let records = records_in(client.receive().await);
    let marker = weir_types::BatchView::first_of(&records).unwrap();
    assert_eq!((marker.base_offset(), marker.end_offset()), (Offset(end - 1), Offset(end)));
    assert!(marker.is_marker() && marker.record_count() == 1 && marker.checksum_holds());

    // So it does for a committed reader, while all that follows is an open transaction.
    client.send(&fetch(&[(0, 5)]).with_isolation_level(1), 12).await;
    let open = Isolation { stable: Offset(end), sealed_end: Offset(end), aborted: Vec::new() };
    let busy = Fetched { end: Offset(end + 3), isolation: Some(Box::new(open)), ..idle.clone() };
    serve(&fake, vec![Ok(busy)]).await;
    assert_eq!(records_in(client.receive().await), records);

    // If that began among the lost records, it is led only as far.
    client.send(&fetch(&[(0, 5)]).with_isolation_level(1), 12).await;
    let open = Isolation { stable: Offset(9), sealed_end: Offset(end), aborted: Vec::new() };
    let busy = Fetched { end: Offset(end + 3), isolation: Some(Box::new(open)), ..idle.clone() };
    serve(&fake, vec![Ok(busy)]).await;
    assert_eq!(records_in(client.receive().await), weir_types::marker_before(Offset(9)));

    let mut librdkafka = Client::of(&fake);
    librdkafka
        .call(&ApiVersionsRequest::default().with_client_software_name("librdkafka".into()), 3)
        .await;
    librdkafka.send(&fetch(&[(0, 5)]), 12).await;
    serve(&fake, vec![Ok(idle.clone())]).await;
    assert_eq!(records_in(librdkafka.receive().await), records, "every reader gets the same");

    client.send(&fetch(&[(0, 5)]), 4).await;
    serve(&fake, vec![Ok(idle.clone())]).await;
    assert_eq!(records_in(client.receive().await), Bytes::new(), "kafka-python 2.0 would show it");

    let mut kafka_go = Client::of(&fake);
    kafka_go.call(&ApiVersionsRequest::default(), 0).await;
    kafka_go.send(&fetch(&[(0, 5)]), 10).await;
    serve(&fake, vec![Ok(idle)]).await;
    assert_eq!(records_in(kafka_go.receive().await), Bytes::new());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_cold_batch_over_its_limit_is_not_starved_by_a_busy_partition_behind_it() {
    let fake = Fake::by_hand();
    let (mut client, large) = (Client::of(&fake), batch(1 << 20));
    fake.cold_read.replace((Duration::ZERO, Some(vec![large.clone(); 2])));
    for (max_bytes, warm) in [(1, Bytes::new()), (50 << 20, batch(2))] {
        client.send(&fetch(&[(0, 20), (1, 89)]).with_max_bytes(max_bytes), 11).await;
        serve(&fake, vec![cold(), tail(&[batch(2)])]).await;
        assert!(said(&client.receive().await) == [(0, 0, 90, large.clone()), (1, 0, 90, warm)]);

        // Behind that partition, it has to wait until it is first in line.
        client.send(&fetch(&[(1, 89), (0, 20)]).with_max_bytes(max_bytes), 12).await;
        serve(&fake, vec![tail(&[batch(2)]), cold()]).await;
        assert!(said(&client.receive().await) == [(1, 0, 90, batch(2)), (0, 0, 90, Bytes::new())]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_partition_that_is_named_again_and_again_is_fetched_once() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&fetch(&[(0, 60), (1, 60)].repeat(1000)), 11).await;
    assert!(serve(&fake, vec![tail(&[batch(1)]); 2]).await == [(0, 60), (1, 60)]);
    assert_eq!(partitions(&client.receive().await).len(), 2);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_consumer_that_closes_its_session_is_not_kept_waiting() {
    let mut client = Client::of(&Fake::new());
    let id = client.call(&in_session(0, 0, &[(0, 90)]), 12).await.session_id;
    let began = Instant::now();
    assert_eq!(client.call(&in_session(id, -1, &[]), 12).await.session_id, 0);
    assert!(began.elapsed() < SLOW);
}

pub fn batch_at(offset: u64, size: usize) -> Bytes {
    let mut bytes = batch(size).to_vec();
    stamp(&mut bytes, Offset(offset), LeaderEpoch(1));
    bytes.into()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn sealed_records_that_fall_short_of_min_bytes_are_continued_from_the_tail() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let records = [batch_at(49, 100), batch_at(50, 100), batch_at(51, 1000)];
    *fake.cold_read.borrow_mut() = (Duration::ZERO, Some(vec![records[0].clone()]));
    client.send(&fetch(&[(0, 49), (1, 90)]).with_min_bytes(1000), 12).await;
    serve(&fake, vec![cold(), tail(&[])]).await;
    assert_eq!(serve(&fake, vec![tail(&records[1..2]), tail(&[])]).await, [(0, 50), (1, 90)]);
    let last = fake.answer(Reply::Fetched(vec![tail(&records[2..]), tail(&[])])).await;
    let lacking = 1000 - 2 * records[0].len();
    assert!(matches!(last, Request::Fetch(last) if last.min_bytes == lacking));
    let expected = [(0, 0, 90, records.concat().into()), (1, 0, 90, Bytes::new())];
    assert!(said(&client.receive().await) == expected);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_continued_fetch_ends_with_what_it_has_at_a_refusal_a_limit_or_no_news() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let first = [batch_at(60, 100)];
    for sequel in [Err(Refusal::NotLeader), tail(&[batch_at(61, 1 << 20)]), tail(&[])] {
        client.send(&fetch(&[(0, 60)]).with_min_bytes(1000), 12).await;
        serve(&fake, vec![tail(&first)]).await;
        serve(&fake, vec![sequel]).await;
        assert!(said(&client.receive().await) == [(0, 0, 90, first[0].clone())]);
    }
}

/// The cold reader would go past a batch that the response has no room for, and then lose its place.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_partition_that_has_no_room_for_another_batch_is_not_read_on() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let records = Bytes::from([batch_at(48, 600 << 10), batch_at(49, 100)].concat());
    *fake.cold_read.borrow_mut() = (Duration::ZERO, Some(vec![records.clone()]));
    client.send(&fetch(&[(0, 48)]).with_min_bytes(1 << 20), 12).await;
    serve(&fake, vec![cold()]).await;
    let response = timeout(SLOW, client.receive()).await.expect("it was read on");
    assert!(said(&response) == [(0, 0, 90, records)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_that_has_waited_gets_no_records_of_a_topic_that_has_lost_the_name() {
    for (has_an_heir, version, code) in [(false, 12, 3), (true, 12, 6), (true, 13, 100)] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        client.send(&fetch(&[(0, 60)]), version).await;
        let (_, reply) = fake.next().await;
        fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
        fake.free_names();
        if has_an_heir {
            fake.create("scans", &[]);
        }
        reply.send(Reply::Fetched(vec![tail(&[crate::backlogs::batch_at(60, 100)])])).unwrap();
        let response: FetchResponse = client.receive().await;
        let said = &response.responses[0].partitions[0];
        assert_eq!((said.error_code, said.records.as_ref().unwrap().len()), (code, 0));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn records_that_do_not_continue_the_offset_that_was_asked_for_are_withheld_and_counted() {
    let (fake, config) = (Fake::by_hand(), WireConfig::default());
    let meters = config.meters.clone();
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    for (offsets, count) in [[61, 62], [59, 60], [60, 62], [60, 60]].into_iter().zip(1..) {
        client.send(&fetch(&[(0, 60), (1, 60)]), 12).await;
        serve(&fake, vec![tail(&offsets.map(|it| batch_at(it, 1))), tail(&[batch(1)])]).await;
        assert_eq!(said(&client.receive().await), [(0, 0, 90, Bytes::new()), (1, 0, 90, batch(1))]);
        assert_eq!(meters.totals(&fake.view().catalog).mismatches, count);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_gap_in_sealed_records_is_served_only_if_the_cold_reader_vouches_for_it() {
    let (fake, config) = (Fake::by_hand(), WireConfig::default());
    let meters = config.meters.clone();
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    let piece = |offsets: &[u64]| Bytes::from_iter(offsets.iter().flat_map(|&it| batch_at(it, 1)));
    let (sparse, backward) = ([piece(&[22, 25]), piece(&[31])], [piece(&[22, 25]), piece(&[24])]);
    let cases = [(true, &sparse, 0), (false, &sparse, 1), (true, &backward, 2)];
    for (is_compacted, pieces, mismatches) in cases {
        fake.is_compacted.set(is_compacted);
        *fake.cold_read.borrow_mut() = (Duration::ZERO, Some(pieces.to_vec()));
        client.send(&fetch(&[(0, 20)]), 12).await;
        serve(&fake, vec![cold()]).await;
        let response: FetchResponse = client.receive().await;
        let served = if mismatches == 0 { pieces.concat() } else { Vec::new() };
        assert!(partitions(&response)[0].records == Some(served.into()));
        assert_eq!(meters.totals(&fake.view().catalog).mismatches, mismatches);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_gets_no_compacted_records_of_a_topic_that_was_deleted_while_they_were_read() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    fake.is_compacted.set(true);
    *fake.cold_read.borrow_mut() = (SLOW, Some(vec![batch_at(25, 1)]));
    client.send(&fetch(&[(0, 20)]), 12).await;
    serve(&fake, vec![cold()]).await;
    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    assert_eq!(said(&client.receive().await), [(0, 3, -1, Bytes::new())]);
}

/// A client that has fetched once, so long ago.
async fn back_after(absence: Duration, fake: &Fake) -> Client {
    let mut client = Client::of(fake);
    client.call(&fetch(&[(1, 88)]), 12).await;
    sleep(absence).await;
    fake.by_hand.set(true);
    client
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_consumers_response_is_filled_across_ranges_and_beside_a_live_partition() {
    let fake = Fake::new();
    let mut client = back_after(Duration::from_secs(12), &fake).await;
    let latency = Duration::from_secs(2);
    fake.cold_read.replace((latency, Some(vec![batch(1)])));
    client.send(&fetch(&[(0, 86), (1, 89)]), 12).await;
    serve(&fake, vec![cold(), tail(&[batch(2)])]).await;
    sleep(latency).await;
    fake.cold_read.borrow_mut().0 = Duration::ZERO;
    for (offset, range) in [(87, cold()), (88, tail(&[batch(1)])), (89, tail(&[batch(1)]))] {
        assert_eq!(serve(&fake, vec![range]).await, [(0, offset)]);
    }
    let response = timeout(SLOW, client.receive()).await.expect("it has all that exists");
    assert_eq!(said(&response), [(0, 0, 90, batch(1).repeat(4).into()), (1, 0, 90, batch(2))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_bucket_that_is_down_holds_a_slow_consumer_for_a_quarter_of_its_absence_at_most() {
    for (absence, held) in [(4 * WAIT, WAIT), (20 * HOLD, HOLD)] {
        let fake = Fake::new();
        let mut client = back_after(absence, &fake).await;
        let began = Instant::now();
        client.send(&fetch(&[(0, 20), (1, 89)]), 12).await;
        serve(&fake, vec![cold(), tail(&[batch(2)])]).await;
        assert_eq!(said(&client.receive().await), [(0, 0, 90, Bytes::new()), (1, 0, 90, batch(2))]);
        assert!((held..held + SLOW).contains(&began.elapsed()));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn sealed_records_wait_for_the_rest_only_within_their_part_of_cold_memory() {
    let fake = Fake::new();
    let fairness = Fairness::new(None, 128 * batch(1).len());
    let wire = Wire::new(fake.clone(), WireConfig { fairness, ..WireConfig::default() });
    let [mut first, mut second] = [Client::on(&wire), Client::on(&wire)];
    for client in [&mut first, &mut second] {
        client.call(&fetch(&[(1, 88)]), 12).await;
    }
    sleep(4 * HOLD).await;
    fake.by_hand.set(true);
    fake.cold_read.replace((Duration::ZERO, Some(vec![batch(1)])));
    first.send(&fetch(&[(0, 20)]), 12).await;
    serve(&fake, vec![cold()]).await;
    let _asks_for_the_rest = fake.next().await;
    second.send(&fetch(&[(0, 20)]), 12).await;
    serve(&fake, vec![cold()]).await;
    let response = timeout(SLOW, second.receive()).await.expect("the first has all the room");
    assert_eq!(said(&response), [(0, 0, 90, batch(1))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn records_that_are_taken_back_do_not_excuse_an_empty_answer_beside_them() {
    let fake = Fake::by_hand();
    fake.create("gone", &[]);
    let (mut client, mut request) = (Client::of(&fake), fetch(&[(0, 20)]));
    request.topics.push(fetch(&[(0, 60)]).topics.remove(0).with_topic(name("gone")));
    client.send(&request, 12).await;
    let (_, reply) = fake.next().await;
    fake.apply(Command::DeleteTopic { name: "gone".into() }).unwrap();
    reply.send(Reply::Fetched(vec![cold(), tail(&[batch_at(60, 100)])])).unwrap();
    assert_eq!(said(&client.receive().await), [(0, 6, -1, Bytes::new()), (0, 3, -1, Bytes::new())]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_consumer_that_took_half_of_its_limit_from_the_tail_is_not_paced_and_waits_for_no_entry()
{
    let fake = Fake::by_hand();
    fake.cold_read.replace((Duration::ZERO, Some(vec![batch_at(60, 600 << 10)])));
    let mut client = Client::of(&fake);
    let wide = Vec::from_iter((0..4).map(|index| (index, 60)));
    let (large, small) = (tail(&[batch_at(60, 600 << 10)]), tail(&[batch_at(60, 400 << 10)]));
    let mut was_at_its_limit = false;
    for (first, is_at_its_limit) in [
        (small.clone(), false),
        (large, true),
        (small.clone(), false),
        (cold(), false),
        (small, false),
    ] {
        client.send(&fetch(&wide), 12).await;
        let answers = vec![first, tail(&[batch_at(60, 1)]), tail(&[]), tail(&[])];
        let Request::Fetch(asked) = fake.answer(Reply::Fetched(answers)).await else { panic!() };
        assert_eq!(asked.is_at_its_limit, was_at_its_limit);
        assert_eq!(asked.pace == Default::default(), was_at_its_limit);
        client.receive::<FetchResponse>().await;
        was_at_its_limit = is_at_its_limit;
    }
}
