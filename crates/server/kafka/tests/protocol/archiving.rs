//! A change that takes something away is confirmed only if the bucket has it, or is known to be down.

use std::time::Duration;

use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::{
    DeleteAclsRequest, DeleteTopicsRequest, DeleteTopicsResponse, MetadataRequest, MetadataResponse,
};
use tokio::time::sleep;
use weir_access::{Operation, Permission, ResourceKind};
use weir_catalog::Command;
use weir_kafka::Backend;

use crate::client::{Client, name};
use crate::fake::Fake;
use crate::security::{add, logged_in};

const TIMED_OUT: i16 = 7;

fn set_in_reach(fake: &Fake, is_in_reach: bool) {
    fake.edit(|view| view.brokers.values_mut().for_each(|it| it.bucket.is_in_reach = is_in_reach));
}

async fn delete(client: &mut Client, topic: &str) {
    let request = DeleteTopicsRequest::default().with_topic_names(vec![name(topic)]);
    client.send(&request.with_timeout_ms(3000), 5).await;
}

async fn code(client: &mut Client) -> i16 {
    client.receive::<DeleteTopicsResponse>().await.responses[0].error_code
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_deletion_is_confirmed_only_if_it_is_archived_or_the_bucket_is_down() {
    let archive: fn(&Fake) = |fake| {
        let catalog = fake.view().catalog.clone();
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        fake.apply(Command::Archived { segment, through }).unwrap();
    };
    let falls_silent: fn(&Fake) = |it| it.edit(|view| view.own.fitness.bucket.is_silent = true);
    for (then, expected) in
        [(archive, 0), (|it| set_in_reach(it, false), 0), (falls_silent, 0), (|_| {}, TIMED_OUT)]
    {
        let fake = Fake::new();
        set_in_reach(&fake, true);
        let mut client = Client::of(&fake);
        delete(&mut client, "scans").await;
        // Beyond the request's own timeout, which a slow bucket cannot meet.
        sleep(Duration::from_secs(8)).await;
        then(&fake);
        assert_eq!(code(&mut client).await, expected);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn answers_that_wait_on_their_connection_time_out_and_leave_the_rest_intact() {
    let fake = Fake::new();
    set_in_reach(&fake, true);
    fake.create("parcels", &[]);
    fake.create("kept", &[]);
    let mut client = Client::of(&fake);
    for topic in ["scans", "parcels"] {
        delete(&mut client, topic).await;
    }
    client.send(&MetadataRequest::default().with_topics(None), 9).await;
    assert_eq!([code(&mut client).await, code(&mut client).await], [TIMED_OUT; 2]);
    let left = client.receive::<MetadataResponse>().await.topics;
    assert_eq!(Vec::from_iter(left.into_iter().map(|it| it.name)), [Some(name("kept"))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_repeated_deletion_of_everybodys_acls_waits_though_it_finds_none() {
    const ANY: i8 = 1;
    let fake = Fake::new();
    set_in_reach(&fake, true);
    add(&fake, Permission::Allow, (ResourceKind::Topic, Operation::Read));
    let mut client = logged_in(&fake, "boss").await;
    let all = DeleteAclsFilter::default()
        .with_resource_type_filter(ANY)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(ANY)
        .with_principal_filter(None)
        .with_host_filter(None)
        .with_operation(ANY)
        .with_permission_type(ANY);
    let request = DeleteAclsRequest::default().with_filters(vec![all]);
    for _ in 0..2 {
        assert_eq!(client.call(&request, 3).await.filter_results[0].error_code, TIMED_OUT);
    }
}
