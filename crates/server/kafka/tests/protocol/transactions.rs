use std::sync::Arc;

use bytes::Bytes;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::*;
use tokio::runtime::Handle;
use weir_access::{Operation, Permission, ResourceKind};
use weir_group::{Committed, GroupRefusal, GroupReply, GroupRequest};
use weir_kafka::{Closed, Listener, Security, Wire, WireConfig};
use weir_node::{Fetched, Found, Isolation, Records, Refusal, Reply, Request};
use weir_transaction::{TransactionReply, TransactionRequest, limits};
use weir_types::*;

use crate::client::{Client, fetch, name, produce};
use crate::fake::{FOUND, Fake, batch, settle};
use crate::groups::offset_fetch;
use crate::offsets::list_offsets;
use crate::security::{add, gate, log_in};

const PRODUCER: ProducerEpoch = ProducerEpoch { producer: weir_types::ProducerId(7), epoch: 3 };

fn client(fake: &Fake) -> Client {
    let listener = Listener { has_transactions: true, ..Listener::default() };
    Client::through(listener, &Wire::new(fake.clone(), WireConfig::default()))
}

/// One record, as it is stored at `offset`.
fn record(epoch: i16, offset: u64) -> Bytes {
    record_of(PRODUCER.producer, epoch, offset)
}

fn record_of(producer: weir_types::ProducerId, epoch: i16, offset: u64) -> Bytes {
    let sequence = Sequence { producer, epoch, first: 0 };
    let builder = BatchBuilder::default().sequence(sequence).transactional();
    let mut batch = builder.record(Timestamp(1), b"x").build().bytes().to_vec();
    stamp(&mut batch, Offset(offset), LeaderEpoch(0));
    batch.into()
}

fn write(parts: &[(&str, i32, Bytes)]) -> ProduceRequest {
    produce(parts).with_transactional_id(Some(name("payments")))
}

fn init() -> InitProducerIdRequest {
    let request = InitProducerIdRequest::default().with_transactional_id(Some(name("payments")));
    request.with_transaction_timeout_ms(1000)
}

fn add_partitions(indexes: &[i32]) -> AddPartitionsToTxnRequest {
    let topic = AddPartitionsToTxnTopic::default().with_name(name("scans"));
    AddPartitionsToTxnRequest::default()
        .with_v3_and_below_transactional_id(name("payments"))
        .with_v3_and_below_topics(vec![topic.with_partitions(indexes.to_vec())])
}

fn added(response: &AddPartitionsToTxnResponse) -> Vec<i16> {
    let partitions = &response.results_by_topic_v3_and_below[0].results_by_partition;
    partitions.iter().map(|it| it.partition_error_code).collect()
}

fn end(epoch: i16) -> EndTxnRequest {
    let request = EndTxnRequest::default().with_transactional_id(name("payments"));
    request.with_producer_id(7.into()).with_producer_epoch(epoch).with_committed(true)
}

fn commit() -> TxnOffsetCommitRequest {
    let partitions = vec![TxnOffsetCommitRequestPartition::default().with_committed_offset(60)];
    let topic = TxnOffsetCommitRequestTopic::default().with_name(name("scans"));
    TxnOffsetCommitRequest::default()
        .with_transactional_id(name("payments"))
        .with_group_id(name("billing"))
        .with_topics(vec![topic.with_partitions(partitions)])
}

fn refused(refusal: TransactionRefusal) -> Reply {
    Reply::Transaction(Ok(TransactionReply::Refused(refusal)))
}

fn aborted(first: u64, marker: u64) -> Aborted {
    Aborted { marker: Offset(marker), first: Offset(first), producer: PRODUCER.producer }
}

fn fetched(records: Records, stable: u64, aborted: Vec<Aborted>) -> Reply {
    let isolation = Isolation { stable: Offset(stable), sealed_end: FOUND.sealed_end, aborted };
    let (start, end, isolation) = (FOUND.start, FOUND.end, Some(Box::new(isolation)));
    Reply::Fetched(vec![Ok(Fetched { start, end, records, isolation })])
}

/// The last stable offset, the batches' offsets and the aborted transactions' first offsets.
fn read(response: &FetchResponse) -> (i64, Vec<u64>, Vec<i64>) {
    let part = &response.responses[0].partitions[0];
    let offsets = batches(part.records.as_ref().unwrap()).map(|it| it.base_offset().0).collect();
    let aborted = part.aborted_transactions.iter().flatten().map(|it| it.first_offset).collect();
    (part.last_stable_offset, offsets, aborted)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn transactions_and_kip_890_are_advertised_only_by_a_broker_that_offers_them() {
    let fake = Fake::new();
    for (mut client, is_offered) in [(client(&fake), true), (Client::of(&fake), false)] {
        let response = client.call(&ApiVersionsRequest::default(), 3).await;
        assert_eq!(
            response.api_keys.iter().any(|it| it.api_key == ApiKey::EndTxn as i16),
            is_offered
        );
        let features = response.finalized_features.iter();
        let levels = Vec::from_iter(features.map(|it| (it.name.as_str(), it.max_version_level)));
        assert_eq!(levels == [("transaction.version", 2)], is_offered);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_transaction_reaches_a_shard_through_a_broker_that_has_them_off() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let found = client.call(&FindCoordinatorRequest::default().with_key_type(1), 3).await;
    assert!(found.error_message.unwrap().contains("transactions are off"));
    assert_eq!(client.call(&init(), 5).await.error_code, 53);
    assert_eq!(client.call(&end(0), 5).await.error_code, 53);
    assert_eq!(client.call(&commit(), 5).await.topics[0].partitions[0].error_code, 53);
    let produced = client.call(&write(&[("scans", 0, record(3, 0))]), 12).await;
    assert_eq!(produced.responses[0].partition_responses[0].error_code, 87);
    assert!(fake.asked.borrow().is_empty());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_produce_names_its_transactor_and_takes_only_that_ones_batches() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    let batches = [record(3, 0), record(4, 0), batch(1)];
    let parts = Vec::from_iter((0..).zip(batches).map(|(index, it)| ("scans", index, it)));
    for (version, protocol) in
        [(11, TransactionProtocol::Classic), (12, TransactionProtocol::EpochForEach)]
    {
        client.send(&write(&parts), version).await;
        let fenced = Err(Refusal::Transaction(TransactionRefusal::Fenced));
        let asked = fake.answer(Reply::Produced(vec![fenced])).await;
        let Request::ProduceInTransaction(transactor, ..) = asked else { panic!("{asked:?}") };
        assert_eq!(transactor, Transactor { id: "payments".into(), instance: PRODUCER, protocol });
        let response: ProduceResponse = client.receive().await;
        let codes = response.responses[0].partition_responses.iter().map(|it| it.error_code);
        assert_eq!(Vec::from_iter(codes), [47, 87, 87]);
    }
    let without_an_id = client.call(&produce(&parts[..1]), 12).await;
    assert_eq!(without_an_id.responses[0].partition_responses[0].error_code, 87);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fenced_producer_is_told_so_in_a_code_that_its_version_knows() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    for version in 0..=5 {
        client.send(&end(3), version).await;
        fake.answer(refused(TransactionRefusal::Fenced)).await;
        let code = client.receive::<EndTxnResponse>().await.error_code;
        assert_eq!(code, if version < 2 { 47 } else { 90 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_producer_that_runs_out_of_epochs_gets_a_new_id_with_its_commit() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    client.send(&end(limits::LAST_EPOCH), 5).await;
    let next = ProducerEpoch { producer: weir_types::ProducerId(8), epoch: 0 };
    fake.answer(Reply::ProducerId(Ok(next.producer))).await;
    let asked = fake.answer(Reply::Transaction(Ok(TransactionReply::Producer(next)))).await;
    let Request::Transaction(_, TransactionRequest::End { fresh, .. }) = asked else { panic!() };
    let response: EndTxnResponse = client.receive().await;
    assert_eq!(
        (fresh, response.producer_id.0, response.producer_epoch),
        (Some(next.producer), 8, 0)
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_partition_is_added_to_a_transaction_beside_an_unknown_one() {
    let fake = Fake::by_hand();
    assert_eq!(added(&client(&fake).call(&add_partitions(&[0, 9]), 3).await), [55, 3]);
    assert!(fake.asked.borrow().is_empty());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_transactions_offset_that_goes_backward_is_refused_with_a_code_that_only_aborts() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    for version in 0..=5 {
        client.send(&commit(), version).await;
        fake.answer(Reply::Group(Ok(GroupReply::Each(vec![Err(GroupRefusal::Backward)])))).await;
        let next = fake.answer(Reply::Group(Ok(GroupReply::Each(Vec::new())))).await;
        let Request::Group(_, next) = next else { panic!() };
        assert!(matches!(next.request, GroupRequest::Commit(it) if it.dooms));
        let response: TxnOffsetCommitResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].error_code, if version < 4 { 22 } else { 120 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn offsets_that_may_be_late_are_refused_at_once_with_a_code_that_their_client_retries() {
    let fake = Fake::by_hand();
    for version in 0..=5 {
        // KafkaJS is hung up on after the answer.
        let mut client = client(&fake);
        client.send(&commit(), version).await;
        let refusal = GroupRefusal::Transaction(TransactionRefusal::Unavailable);
        fake.answer(Reply::Group(Ok(GroupReply::Refused(refusal)))).await;
        let response = tokio::select! {
            response = client.receive::<TxnOffsetCommitResponse>() => response,
            (request, _) = fake.next() => panic!("it goes on to {request:?}"),
        };
        assert_eq!(response.topics[0].partitions[0].error_code, if version < 2 { 3 } else { 14 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_parts_of_a_wide_first_commit_wait_for_the_bucket_together() {
    let fake = Fake::by_hand();
    let (mut client, mut wide) = (client(&fake), commit());
    let (partitions, at_once) =
        (&mut wide.topics[0].partitions, weir_group::limits::PARTITIONS_AT_ONCE);
    partitions.resize(at_once + 1, partitions[0].clone());
    client.send(&wide, 5).await;
    for is_listed in [false, true] {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        for count in [at_once, 1] {
            let reply = match is_listed {
                false => GroupReply::Refused(GroupRefusal::Busy),
                true => GroupReply::Each(vec![Ok(()); count]),
            };
            let Request::Group(_, asked) = fake.answer(Reply::Group(Ok(reply))).await else {
                panic!()
            };
            assert!(matches!(asked.request, GroupRequest::Commit(it) if it.offsets.len() == count));
        }
    }
    let response: TxnOffsetCommitResponse = client.receive().await;
    assert!(response.topics[0].partitions.iter().all(|it| it.error_code == 0));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_offset_that_a_transaction_has_pending_is_unstable_even_if_it_is_the_groups_first() {
    let fake = Fake::by_hand();
    let (mut client, partition) = (client(&fake), fake.partition("scans", 0));
    let committed = Committed { offset: Offset(42), ..Committed::default() };
    for (request, stored) in [
        (offset_fetch("scans"), vec![(partition, Some(committed))]),
        (offset_fetch("scans").with_topics(None), Vec::new()),
    ] {
        client.send(&request.with_require_stable(true), 7).await;
        let first = fake.answer(Reply::Group(Ok(GroupReply::Unstable(vec![partition])))).await;
        let Request::Group(_, first) = first else { panic!() };
        assert!(matches!(first.request, GroupRequest::Unstable { .. }));
        fake.answer(Reply::Group(Ok(GroupReply::Offsets(stored)))).await;
        let said = &client.receive::<OffsetFetchResponse>().await.topics[0].partitions[0];
        assert_eq!((said.error_code, said.committed_offset), (88, -1));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_committed_reader_hears_of_aborts_and_of_a_stable_offset_that_moves_alone() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    let request = fetch(&[(0, 60)]).with_isolation_level(1);
    for version in 4..=17 {
        client.send(&request, version).await;
        let aborts = vec![
            Aborted { producer: weir_types::ProducerId(0), ..aborted(60, 64) },
            aborted(55, 70),
        ];
        let asked = fake.answer(fetched(Records::Tail([record(3, 60)].into()), 80, aborts)).await;
        assert!(matches!(asked, Request::Fetch(fetch) if fetch.committed_only));
        // At version 11 it is taken for KafkaJS, which gets a marker in that record's place.
        let listed = if version == 11 { vec![] } else { vec![55, 60] };
        assert_eq!(read(&client.receive().await), (80, vec![60], listed));
    }
    let mut session = 0;
    for (epoch, stable) in [(0, 58), (1, 60)] {
        let request = request.clone().with_session_id(session).with_session_epoch(epoch);
        client.send(&request.with_max_wait_ms(0), 12).await;
        fake.answer(fetched(Records::Tail(Default::default()), stable, Vec::new())).await;
        let response: FetchResponse = client.receive().await;
        assert_eq!(read(&response), (stable as i64, vec![], vec![]));
        session = response.session_id;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn aborts_are_listed_in_the_order_in_which_a_reader_meets_them() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    let records = [3, 4, 2, 1]
        .into_iter()
        .zip(60..)
        .map(|(id, at)| record_of(weir_types::ProducerId(id), 0, at));
    let aborts = [(5, 40), (1, 41), (2, 42), (3, 43), (4, 61)].map(|(id, first)| Aborted {
        producer: weir_types::ProducerId(id),
        ..aborted(first, 70 + id)
    });
    let greeting = kafka_protocol::messages::ApiVersionsRequest::default();
    client.call(&greeting.with_client_software_name(name("sarama")), 3).await;
    client.send(&fetch(&[(0, 60)]).with_isolation_level(1), 11).await;
    fake.answer(fetched(Records::Tail(records.collect()), 80, aborts.into())).await;
    assert_eq!(read(&client.receive().await).2, [43, 61, 42, 41, 40]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn kafkajs_gets_a_marker_in_the_place_of_each_aborted_batch() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    let records = [3, 4, 2, 1, 6, 7]
        .into_iter()
        .zip(60..)
        .map(|(id, at)| record_of(weir_types::ProducerId(id), 0, at));
    let aborts = [(5, 40), (1, 41), (2, 42), (3, 43), (4, 61), (7, 66)].map(|(id, first)| {
        Aborted { producer: weir_types::ProducerId(id), ..aborted(first, 70 + id) }
    });
    client.send(&fetch(&[(0, 60)]).with_isolation_level(1), 11).await;
    fake.answer(fetched(Records::Tail(records.collect()), 80, aborts.into())).await;
    let response: FetchResponse = client.receive().await;
    assert_eq!(read(&response), (80, (60..66).collect(), vec![]));
    let sent = weir_types::batches(response.responses[0].partitions[0].records.as_ref().unwrap());
    assert_eq!(
        Vec::from_iter(sent.map(|it| it.is_marker())),
        [true, true, true, true, false, false]
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_committed_read_of_the_bucket_stops_where_the_aborts_are_known_and_names_them_all() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    let stored = Vec::from_iter((47..52).map(|offset| record(3, offset)));
    fake.cold_read.borrow_mut().1 = Some(vec![stored.concat().into()]);
    let request = fetch(&[(0, 47)]).with_isolation_level(1);
    *fake.cold_aborts.borrow_mut() = Some(vec![aborted(40, 48)]);
    for (stable, offsets, aborts) in
        [(80, vec![47, 48, 49], vec![40, 49]), (48, vec![47], vec![40])]
    {
        client.send(&request, 12).await;
        fake.answer(fetched(Records::Cold, stable, vec![aborted(49, 70)])).await;
        assert_eq!(read(&client.receive().await), (stable as i64, offsets, aborts));
    }

    fake.cold_aborts.take();
    client.send(&request, 12).await;
    fake.answer(fetched(Records::Cold, 80, Vec::new())).await;
    let response: FetchResponse = client.receive().await;
    assert_eq!((response.responses[0].partitions[0].error_code, read(&response).1), (6, vec![]));

    // KafkaJS would rejoin its group at that error.
    client.send(&request, 11).await;
    fake.answer(fetched(Records::Cold, 80, Vec::new())).await;
    assert_eq!(client.receive::<FetchResponse>().await.responses, []);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_sealed_record_whose_transaction_ends_during_the_fetch_is_left_for_the_next() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    fake.cold_read.borrow_mut().1 = Some(vec![[record(3, 47), record(4, 48)].concat().into()]);
    *fake.cold_aborts.borrow_mut() = Some(Vec::new());
    client.send(&fetch(&[(0, 47)]).with_isolation_level(1).with_min_bytes(3000), 12).await;
    fake.answer(fetched(Records::Cold, 48, Vec::new())).await;
    // The second round is from offset 49, so it names no abort of 48.
    fake.answer(fetched(Records::Tail(Default::default()), 49, Vec::new())).await;
    assert_eq!(read(&client.receive().await), (49, vec![47], vec![]));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_latest_offset_of_a_committed_reader_is_the_last_stable_one() {
    let fake = Fake::by_hand();
    let mut client = client(&fake);
    for (isolation, latest) in [(0, 90), (1, 70)] {
        client.send(&list_offsets(-1).with_isolation_level(isolation), 7).await;
        fake.answer(Reply::Found(vec![Ok(Found { open_from: Some(Offset(70)), ..FOUND })])).await;
        let response: ListOffsetsResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].offset, latest);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn every_request_of_a_transaction_needs_an_acl_on_its_id() {
    let fake = Fake::new();
    let security = Some(Arc::new(Security::new(gate(), Handle::current())));
    let wire = Wire::new(fake.clone(), WireConfig { security, ..WireConfig::default() });
    let listener = Listener { has_tls: true, has_transactions: true, ..Listener::default() };
    let mut client = log_in(Client::through(listener, &wire), &fake, "van").await;
    for kind in [ResourceKind::Topic, ResourceKind::Group] {
        add(&fake, Permission::Allow, (kind, Operation::All));
    }
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(name("payments"));
    let offsets = AddOffsetsToTxnRequest::default().with_transactional_id(name("payments"));
    let describe =
        DescribeTransactionsRequest::default().with_transactional_ids(vec![name("payments")]);
    let mut refusals = async || {
        let written = client.call(&write(&[("scans", 0, record(3, 0))]), 12).await;
        let codes = [
            client.call(&find, 3).await.error_code,
            client.call(&describe, 0).await.transaction_states[0].error_code,
            client.call(&init(), 5).await.error_code,
            added(&client.call(&add_partitions(&[0]), 3).await)[0],
            client.call(&offsets.clone().with_group_id(name("billing")), 4).await.error_code,
            written.responses[0].partition_responses[0].error_code,
            client.call(&commit(), 5).await.topics[0].partitions[0].error_code,
            client.call(&end(3), 5).await.error_code,
        ];
        codes.map(|code| code == 53)
    };
    assert_eq!(refusals().await, [true; 8]);
    add(&fake, Permission::Allow, (ResourceKind::TransactionalId, Operation::Describe));
    assert_eq!(refusals().await, [false, false, true, true, true, true, true, true]);
    add(&fake, Permission::Allow, (ResourceKind::TransactionalId, Operation::Write));
    assert_eq!(refusals().await, [false; 8]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafka_is_hung_up_on_before_it_gives_up_looking_for_a_groups_coordinator() {
    let fake = Fake::new();
    let mut client = client(&fake);
    let greeting = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
    client.call(&greeting.with_client_software_version("2.16.0".into()), 3).await;
    let find = FindCoordinatorRequest::default().with_key(name("billing"));
    for (leader, code) in
        [(None, 14), (None, 14), (Some(weir_types::BrokerId(0)), 0), (None, 14), (None, 14)]
    {
        fake.move_leaders(leader, Term(8));
        assert_eq!(client.call(&find, 2).await.error_code, code);
    }
    client.send(&find, 2).await;
    assert!(matches!(client.closed().await, Closed::CoordinatorMoved));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_librdkafka_is_hung_up_on_and_only_if_no_end_follows_the_offsets_it_announced() {
    let fake = Fake::new();
    let announce = AddOffsetsToTxnRequest::default().with_transactional_id(name("payments"));
    for (library, ends) in
        [("apache-kafka-java", false), ("librdkafka", true), ("librdkafka", false)]
    {
        let mut client = client(&fake);
        let greeting = ApiVersionsRequest::default().with_client_software_name(library.into());
        client.call(&greeting.with_client_software_version("2.16.0".into()), 3).await;
        client.call(&announce, 0).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        client.call(&add_partitions(&[0]), 0).await;
        if ends {
            client.call(&end(3), 1).await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        match (library, ends) {
            ("librdkafka", false) => {
                assert!(matches!(client.closed().await, Closed::OffsetsOverdue))
            }
            _ => client.assert_silence().await,
        }
    }
}

/// The first copy of the request comes only after its client has sent it again, on a new connection.
async fn assert_late_copy_is_dropped<R: kafka_protocol::protocol::Request>(
    request: &R,
    version: i16,
) {
    let fake = Fake::by_hand();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let listener = Listener { has_transactions: true, ..Listener::default() };
    let [mut old, mut new] = [(); 2].map(|()| Client::through(listener.clone(), &wire));
    new.send(request, version).await;
    let _asked = fake.next().await;
    old.send(request, version).await;
    settle().await;
    assert!(fake.asked.borrow().is_empty());
    assert!(old.read_frame().await.is_err());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_classic_producers_request_on_a_connection_that_it_has_replaced_reaches_no_shard() {
    assert_late_copy_is_dropped(&write(&[("scans", 0, record(3, 0))]), 11).await;
    assert_late_copy_is_dropped(&add_partitions(&[0]), 3).await;
    assert_late_copy_is_dropped(&commit(), 4).await;
    assert_late_copy_is_dropped(&end(3), 4).await;
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_classic_ending_on_a_connection_of_an_earlier_term_must_come_again_on_a_new_one() {
    // KafkaJS has version 1, and KIP-890's epochs begin at 5.
    for (version, has_led_again, is_served) in
        [(4, false, true), (4, true, false), (1, true, true), (5, true, true)]
    {
        let (fake, me) = (Fake::by_hand(), Some(WireConfig::default().me));
        fake.move_leaders(me, Term(5));
        let mut old = client(&fake);
        old.send(&add_partitions(&[0]), 3).await;
        fake.answer(Reply::Transaction(Ok(TransactionReply::Done))).await;
        old.read_frame().await.unwrap();
        fake.move_leaders(me, Term(if has_led_again { 7 } else { 5 }));
        old.send(&end(3), version).await;
        settle().await;
        assert_eq!(fake.asked.borrow().len(), usize::from(is_served), "version {version}");
        if !is_served {
            assert!(old.read_frame().await.is_err());
            let mut new = client(&fake);
            new.send(&end(3), version).await;
            fake.next().await;
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_write_may_have_been_sent_at_any_time_since_its_login_began() {
    let fake = Fake::by_hand();
    let security = Some(Arc::new(Security::new(gate(), Handle::current())));
    let wire = Wire::new(fake.clone(), WireConfig { security, ..WireConfig::default() });
    let listener = Listener { has_tls: true, has_transactions: true, ..Listener::default() };
    let client = Client::through(listener, &wire);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let mut client = log_in(client, &fake, "van").await;
    for kind in [ResourceKind::Topic, ResourceKind::TransactionalId] {
        add(&fake, Permission::Allow, (kind, Operation::All));
    }
    client.send(&write(&[("scans", 0, record(3, 0))]), 11).await;
    let (Request::ProduceInTransaction(.., times), _) = fake.next().await else { panic!() };
    assert_eq!(times.sent_since, Some(Moment::START));
}
