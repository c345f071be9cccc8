use std::time::Duration;

use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::*;
use tokio::time::{Instant, sleep};
use weir_catalog::{Address, BrokerInfo, Command, Outcome};
use weir_kafka::{Listener, Probed, Wire, WireConfig};
use weir_node::{Found, Refusal, Reply, Request};
use weir_types::{BrokerId, Offset, Term};

use crate::client::{Client, name, produce};
use crate::fake::{FOUND, Fake, batch};
use crate::produce::partitions;

pub fn topic(called: &str) -> CreatableTopic {
    CreatableTopic::default()
        .with_name(name(called))
        .with_num_partitions(-1)
        .with_replication_factor(-1)
}

pub fn create(topic: CreatableTopic) -> CreateTopicsRequest {
    CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(2000)
}

pub fn metadata(topics: &[&str]) -> MetadataRequest {
    let topics =
        topics.iter().map(|topic| MetadataRequestTopic::default().with_name(Some(name(topic))));
    MetadataRequest::default().with_topics(Some(topics.collect()))
}

pub fn describe() -> DescribeConfigsRequest {
    let resource =
        DescribeConfigsResource::default().with_resource_type(2).with_resource_name(name("scans"));
    DescribeConfigsRequest::default().with_resources(vec![resource]).with_include_synonyms(true)
}

pub fn set(setting: &str, value: &str) -> IncrementalAlterConfigsRequest {
    let config = AlterableConfig::default().with_name(name(setting)).with_value(Some(name(value)));
    let resource =
        AlterConfigsResource::default().with_resource_type(2).with_resource_name(name("scans"));
    IncrementalAlterConfigsRequest::default()
        .with_resources(vec![resource.with_configs(vec![config])])
}

pub fn delete_records(offset: i64) -> DeleteRecordsRequest {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    let topic = DeleteRecordsTopic::default().with_name(name("scans")).with_partitions(partitions);
    DeleteRecordsRequest::default().with_topics(vec![topic])
}

/// With so many replicas for each partition.
fn assigned(replicas: &[usize]) -> CreatableTopic {
    let row = |&count| CreatableReplicaAssignment::default().with_broker_ids(vec![7.into(); count]);
    let counts = topic("new").with_num_partitions(-1).with_replication_factor(-1);
    counts.with_assignments(replicas.iter().map(row).collect())
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_assignment_counts_for_its_lengths_and_a_low_replication_factor_reads_back() {
    let mut client = Client::of(&Fake::new());
    let said = client.call(&create(assigned(&[1; 5])), 5).await.topics.remove(0);
    assert_eq!((said.error_code, said.num_partitions, said.replication_factor), (0, 5, 1));
    let partitions = client.call(&metadata(&["new"]), 9).await.topics.remove(0).partitions;
    assert_eq!(partitions.len(), 5);
    assert!(partitions.iter().all(|it| it.replica_nodes == [it.leader_id]));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn what_weir_would_not_honour_is_refused_at_once_and_in_words() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let with = |setting: &str, value: &str| {
        let config =
            CreatableTopicConfig::default().with_name(name(setting)).with_value(Some(name(value)));
        topic("new").with_configs(vec![config])
    };
    for (topic, code, words) in [
        (with("compression.type", "brotli"), 40, "as it was sent"),
        (with("segment.bytes", "1"), 40, "segment.bytes"),
        (with("replication.factor", "9"), 40, "knows no"),
        (with(&"x".repeat(32_767), "1"), 40, "knows no"),
        (topic("new").with_replication_factor(5), 38, "3 replicas"),
        (assigned(&[3, 2]), 39, "same number"),
        (assigned(&[3]).with_num_partitions(1), 42, "not both"),
        (with("segment.bytes", "1").with_name(name("scans")), 36, "exists"),
    ] {
        let said = client.call(&create(topic), 4).await.topics.remove(0);
        assert_eq!(said.error_code, code);
        assert!(said.error_message.unwrap().contains(words));
    }
    assert_eq!(client.call(&set("retention.ms", "soon"), 1).await.responses[0].error_code, 40);

    let found = client.call(&FindCoordinatorRequest::default().with_key_type(1), 3).await;
    assert!(found.error_code != 0 && found.error_message.unwrap().contains("transactions"));
    let id = Some(name("payments"));
    assert_eq!(
        client
            .call(&InitProducerIdRequest::default().with_transactional_id(id.clone()), 4)
            .await
            .error_code,
        53
    );
    let produced =
        client.call(&produce(&[("scans", 0, batch(1))]).with_transactional_id(id), 9).await;
    assert!(partitions(&produced)[0].error_message.as_ref().unwrap().contains("transactions"));
    assert!(fake.asked.borrow().is_empty());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn with_the_catalog_down_creating_a_topic_waits_out_its_timeout_and_may_be_retried() {
    let fake = Fake::by_hand();
    let (mut client, began) = (Client::of(&fake), Instant::now());
    client.send(&create(topic("new")), 7).await;
    fake.answer(Reply::Catalog(Err(Refusal::NoMajority))).await;
    assert_eq!(client.receive::<CreateTopicsResponse>().await.topics[0].error_code, 41);
    assert!(began.elapsed() >= Duration::from_secs(2));
    assert_eq!(fake.asked.borrow().len(), 1, "it was offered again");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_topic_that_is_created_again_has_another_id() {
    let mut client = Client::of(&Fake::new());
    let old = client.call(&metadata(&["scans"]), 12).await.topics[0].topic_id;
    assert_eq!(client.call(&create(topic("scans")), 7).await.topics[0].error_code, 36);
    client.call(&DeleteTopicsRequest::default().with_topic_names(vec![name("scans")]), 5).await;
    let new = client.call(&create(topic("scans")), 7).await.topics[0].topic_id;

    let by_id =
        [old, new].map(|id| MetadataRequestTopic::default().with_name(None).with_topic_id(id));
    let topics =
        client.call(&MetadataRequest::default().with_topics(Some(by_id.into())), 12).await.topics;
    assert_eq!((topics[0].error_code, topics[1].name.clone()), (100, Some(name("scans"))));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn deleting_by_id_never_takes_a_later_topic_of_the_same_name() {
    let mut client = Client::of(&Fake::new());
    let old = client.call(&metadata(&["scans"]), 12).await.topics[0].topic_id;
    let by_id = delete_topics_request::DeleteTopicState::default().with_topic_id(old);
    let request = DeleteTopicsRequest::default().with_topics(vec![by_id]);
    for code in [0, 100] {
        let said = &client.call(&request, 6).await.responses[0];
        assert_eq!((said.error_code, said.topic_id), (code, old));
        let again = client.call(&create(topic("scans")), 7).await.topics[0].error_code;
        assert_eq!(again, if code == 0 { 0 } else { 36 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn metadata_creates_a_topic_only_if_broker_and_client_both_allow_it() {
    for (broker, client, expected) in
        [(true, true, [0, 17]), (true, false, [3, 17]), (false, true, [3, 17])]
    {
        let config = WireConfig { auto_create_topics: broker, ..WireConfig::default() };
        let request = metadata(&["new", "no spaces", "new"]).with_allow_auto_topic_creation(client);
        let response = Client::on(&Wire::new(Fake::new(), config)).call(&request, 9).await;
        assert_eq!(
            response.topics.iter().map(|topic| topic.error_code).collect::<Vec<_>>(),
            expected
        );
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_slow_broker_does_not_make_a_request_for_many_topics_time_out() {
    let fake = Fake::new();
    fake.edit(|view| view.brokers.get_mut(&BrokerId(2)).unwrap().reaches_catalog = true);
    let topics = (0..600).map(|number| topic(&format!("new-{number}")));
    let request = create(topic("new")).with_topics(topics.collect());
    let said = Client::of(&fake).call(&request, 5).await;
    assert!(said.topics.iter().all(|it| it.error_code == 0));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_new_topic_is_answered_for_once_every_broker_that_follows_the_catalog_has_it() {
    let (fake, lag) = (Fake::new(), std::time::Duration::from_millis(300));
    let config = WireConfig { auto_create_topics: true, ..WireConfig::default() };
    let mut client = Client::on(&Wire::new(fake.clone(), config));
    let catch_up = || {
        fake.edit(|view| {
            let laggard = view.brokers.get_mut(&BrokerId(2)).unwrap();
            (laggard.reaches_catalog, laggard.catalog_version) = (true, view.catalog.version());
        })
    };
    catch_up();
    for is_on_first_use in [true, false] {
        let asked = tokio::time::Instant::now();
        let creation = async {
            match is_on_first_use {
                true => drop(
                    client.call(&metadata(&["a"]).with_allow_auto_topic_creation(true), 9).await,
                ),
                false => drop(client.call(&create(topic("b")), 5).await),
            }
            asked.elapsed()
        };
        let (took, ()) = tokio::join!(creation, async {
            tokio::time::sleep(lag).await;
            catch_up();
        });
        assert!((lag..lag * 2).contains(&took), "{took:?}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn metadata_sends_nobody_to_a_broker_that_is_down() {
    let fake = Fake::new();
    fake.probed.set(Probed::Down);
    fake.edit(|view| view.brokers.remove(&BrokerId(0)));
    let wire = Wire::new(fake, WireConfig { me: BrokerId(2), ..WireConfig::default() });
    let response = Client::on(&wire).call(&MetadataRequest::default().with_topics(None), 12).await;
    assert_eq!(response.brokers.iter().map(|broker| broker.node_id.0).collect::<Vec<_>>(), [1, 2]);
    assert_eq!(response.controller_id, 1);
    let said = &response.topics[0].partitions[3];
    assert_eq!(
        (said.partition_index, said.error_code, said.leader_id.0, said.leader_epoch),
        (3, 5, -1, 7)
    );
    assert_eq!(
        (said.replica_nodes.len(), said.isr_nodes.len(), said.offline_replicas[0].0),
        (3, 2, 0)
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_franz_go_waits_for_a_dead_leaders_successor_and_not_for_long() {
    for (software, elected_after_ms, leader) in
        [("kgo", 100, 1), ("kgo", 900, -1), ("sarama", 100, -1)]
    {
        let fake = Fake::new();
        fake.edit(|view| view.brokers.remove(&BrokerId(0)));
        fake.edit(|view| view.lingering.insert(BrokerId(0)));
        fake.move_leaders(None, Term(1));
        let config = WireConfig { me: BrokerId(2), ..WireConfig::default() };
        let mut client = Client::on(&Wire::new(fake.clone(), config));
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, 3).await;
        client.send(&MetadataRequest::default().with_topics(None), 12).await;
        sleep(Duration::from_millis(elected_after_ms)).await;
        fake.move_leaders(Some(BrokerId(1)), Term(2));
        let response: MetadataResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].leader_id, leader, "{software}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafka_hears_of_a_silent_leaders_successor_only_in_an_answer_that_leaves_it_out() {
    for (software, topics, had_led, listed) in [
        ("librdkafka", None, true, 2),
        ("librdkafka", Some(Vec::new()), true, 3),
        ("librdkafka", None, false, 3),
        ("sarama", None, true, 3),
    ] {
        let (fake, broker) = (Fake::new(), BrokerId(0));
        fake.move_leaders(Some(BrokerId(1)), Term(2));
        let shard = fake.edit(|view| *view.catalog.shards().keys().next().unwrap());
        fake.edit(|view| {
            view.displaced.insert(weir_node::Displaced { broker, shard, had_led, is_waking: false })
        });
        let config = WireConfig { me: BrokerId(2), ..WireConfig::default() };
        let mut client = Client::on(&Wire::new(fake.clone(), config));
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, 3).await;
        client.send(&MetadataRequest::default().with_topics(topics), 12).await;
        sleep(Duration::from_secs(1)).await;
        fake.edit(|view| (view.brokers.remove(&broker), view.displaced.clear()));
        assert_eq!(client.receive::<MetadataResponse>().await.brokers.len(), listed, "{software}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_leader_that_has_just_woken_names_no_successor_to_librdkafka() {
    for (software, named) in [("librdkafka", -1), ("sarama", 1)] {
        let (fake, broker) = (Fake::new(), BrokerId(0));
        fake.move_leaders(Some(BrokerId(1)), Term(2));
        let shard = fake.edit(|view| view.catalog.topic("scans").unwrap().shards[0]);
        let waking = weir_node::Displaced { broker, shard, had_led: true, is_waking: true };
        fake.edit(|view| view.displaced.insert(waking));
        let (mut client, began) = (Client::of(&fake), tokio::time::Instant::now());
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, 3).await;
        let answer = client.call(&MetadataRequest::default().with_topics(None), 12).await;
        assert_eq!(answer.topics[0].partitions[0].leader_id.0, named);
        assert!(began.elapsed() < Duration::from_millis(100));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_broker_that_has_just_died_is_still_listed_but_leads_nothing() {
    let fake = Fake::new();
    fake.edit(|view| view.brokers.remove(&BrokerId(0)));
    fake.edit(|view| view.lingering.insert(BrokerId(0)));
    let wire = Wire::new(fake, WireConfig { me: BrokerId(2), ..WireConfig::default() });
    let response = Client::on(&wire).call(&MetadataRequest::default().with_topics(None), 12).await;
    assert_eq!(response.brokers.len(), 3);
    assert_eq!(response.controller_id, 1);
    assert_eq!(response.topics[0].partitions[3].leader_id, -1);
    let older = Client::on(&wire).call(&MetadataRequest::default().with_topics(None), 6).await;
    assert_eq!(older.brokers.len(), 2);
    // It would try that broker, and raise an exception.
    let mut kafka_python = Client::on(&wire);
    let greeting = ApiVersionsRequest::default().with_client_software_name("kafka-python".into());
    kafka_python.call(&greeting, 3).await;
    assert_eq!(kafka_python.call(&MetadataRequest::default(), 12).await.brokers.len(), 2);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_setting_reads_back_as_it_was_altered() {
    let mut client = Client::of(&Fake::new());
    assert_eq!(client.call(&set("retention.ms", "5000"), 1).await.responses[0].error_code, 0);
    let configs = client.call(&describe(), 4).await.results.remove(0).configs;
    let altered: Vec<_> = configs.iter().filter(|config| config.config_source == 1).collect();
    assert_eq!(
        (altered.len(), &*altered[0].name, altered[0].value.as_deref()),
        (1, "retention.ms", Some("5000"))
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn records_count_as_deleted_only_once_their_shard_says_so() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&delete_records(91), 2).await;
    fake.answer(Reply::Found(vec![Ok(FOUND)])).await;
    assert_eq!(
        client.receive::<DeleteRecordsResponse>().await.topics[0].partitions[0].error_code,
        1
    );

    client.send(&delete_records(-1), 2).await;
    fake.answer(Reply::Found(vec![Ok(FOUND)])).await;
    let asked = fake.answer(Reply::Catalog(Ok(Ok(Outcome::Done)))).await;
    assert!(
        matches!(asked, Request::Change(it, _) if matches!(it.bare(), Command::RaiseStart(starts) if starts[0].1 == Offset(90)))
    );
    fake.answer(Reply::Found(vec![Ok(FOUND)])).await;
    sleep(Duration::from_secs(1)).await;
    client.assert_silence().await;
    fake.answer(Reply::Found(vec![Ok(Found { start: Offset(90), ..FOUND })])).await;
    assert_eq!(
        client.receive::<DeleteRecordsResponse>().await.topics[0].partitions[0].low_watermark,
        90
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_trim_holds_its_connection_only_until_the_catalog_is_known_to_be_lost() {
    for (offset, lost_after) in [(-1, 0), (60, 0), (60, 3)] {
        let (fake, lost_after) = (Fake::by_hand(), Duration::from_secs(lost_after));
        let lose = || fake.edit(|it| it.own.fitness.catalog = weir_node::CatalogContact::Lost);
        let (mut client, began) = (Client::of(&fake), tokio::time::Instant::now());
        lost_after.is_zero().then(lose);
        client.send(&delete_records(offset).with_timeout_ms(30_000), 2).await;
        fake.answer(Reply::Found(vec![Ok(FOUND)])).await;
        sleep(lost_after).await;
        lose();
        let answer = client.receive::<DeleteRecordsResponse>().await;
        assert_eq!(answer.topics[0].partitions[0].error_code, 7);
        assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_trim_to_an_offset_passes_a_reader_that_the_catalog_may_not_list() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&delete_records(60), 2).await;
    fake.answer(Reply::Found(vec![Ok(Found { has_unlisted_readers: true, ..FOUND })])).await;
    let answer = tokio::select! {
        answer = client.receive::<DeleteRecordsResponse>() => answer,
        (request, _) = fake.next() => panic!("it goes on to {request:?}"),
    };
    assert_eq!(answer.topics[0].partitions[0].error_code, 7);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_deletion_of_unknown_fate_is_repeated_by_neither_the_broker_nor_a_stock_client() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let request = DeleteTopicsRequest::default().with_topic_names(vec![name("scans")]);
    client.send(&request, 5).await;
    fake.answer(Reply::Catalog(Err(Refusal::FateUnknown))).await;
    let said = &client.receive::<DeleteTopicsResponse>().await.responses[0];
    assert_eq!(said.error_code, 7);
    assert!(said.error_message.as_ref().unwrap().contains("may or may not be deleted"));
    assert!(fake.asked.borrow().is_empty());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_is_asked_to_repeat_deletions_only_if_none_of_them_was_made() {
    let refused = || Reply::Catalog(Err(Refusal::NoMajority));
    for (first, codes) in [(refused(), [41, 41]), (Reply::Catalog(Ok(Ok(Outcome::Done))), [0, 7])] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        let names = vec![name("scans"), name("routes")];
        let request = DeleteTopicsRequest::default().with_topic_names(names).with_timeout_ms(50);
        client.send(&request, 5).await;
        fake.answer(first).await;
        fake.answer(refused()).await;
        let said = client.receive::<DeleteTopicsResponse>().await.responses;
        assert_eq!(Vec::from_iter(said.iter().map(|it| it.error_code)), codes);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_is_told_only_of_brokers_that_have_its_listener() {
    let fake = Fake::new();
    let listeners = [("vans".into(), Address { host: "public".into(), port: 443 })].into();
    let info = BrokerInfo { listeners, ..BrokerInfo::default() };
    fake.apply(Command::Register { broker: BrokerId(1), info }).unwrap();
    let vans = Listener { name: Some("vans".into()), ..Listener::default() };
    let mut client = Client::through(vans, &Wire::new(fake.clone(), WireConfig::default()));
    for (leader, expected) in [(0, (72, -1)), (1, (0, 1))] {
        fake.move_leaders(Some(BrokerId(leader)), Term(8));
        let response = client.call(&metadata(&["scans"]), 12).await;
        assert!(response.brokers.iter().map(|it| (&*it.host, it.port)).eq([("public", 443)]));
        let partition = &response.topics[0].partitions[0];
        assert_eq!((partition.error_code, partition.leader_id.0), expected);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_creation_behind_a_change_of_settings_waits_for_the_bucket_in_its_place() {
    let fake = Fake::new();
    fake.edit(|view| view.brokers.values_mut().for_each(|it| it.bucket.is_in_reach = true));
    let (mut client, began) = (Client::of(&fake), Instant::now());
    client.send(&set("retention.ms", "777777777"), 1).await;
    client.send(&create(topic("new")).with_timeout_ms(60_000), 5).await;
    let altered = client.receive::<IncrementalAlterConfigsResponse>().await;
    assert_eq!(altered.responses[0].error_code, 7, "the bucket never got it");
    assert_eq!(client.receive::<CreateTopicsResponse>().await.topics[0].error_code, 0);
    assert_eq!(began.elapsed().as_secs(), 9, "a restore could undo it");
    client.call(&create(topic("newer")), 5).await;
    assert_eq!(began.elapsed().as_secs(), 9, "only one request waits");
}
