//! Before cluster version 4, a broker catches up with the catalog before it lets a user change anything.

use std::time::Duration;

use kafka_protocol::messages::alter_user_scram_credentials_request::ScramCredentialDeletion;
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::*;
use weir_access::ResourceKind::{Cluster, Group, Topic};
use weir_access::{Operation, Permission};
use weir_catalog::{Command, Outcome};
use weir_kafka::WireConfig;
use weir_node::{Reply, Request};
use weir_types::ClusterVersion;

use crate::client::{Client, frame, name};
use crate::fake::{FOUND, Fake, settle};
use crate::security::{add, every_request, logged_in_with, set_password};

/// One request of each kind that changes the catalog or deletes offsets.
async fn every_change() -> Vec<(ApiKey, Vec<u8>)> {
    use ApiKey::*;
    let mut all = every_request().await;
    let of_topics = [CreateTopics, DeleteTopics, CreatePartitions, DeleteRecords];
    let others = [AlterConfigs, IncrementalAlterConfigs, DeleteGroups, OffsetDelete];
    let mut changes = Vec::from_iter(of_topics.iter().chain(&others).map(|wanted| {
        all.remove(all.iter().position(|(api, _)| api == wanted).expect("every API is toured"))
    }));

    let acl = AclCreation::default()
        .with_resource_type(2)
        .with_resource_name(name("scans"))
        .with_resource_pattern_type(3)
        .with_principal(name("User:friend"))
        .with_host(name("*"))
        .with_operation(2)
        .with_permission_type(3);
    let filter = DeleteAclsFilter::default()
        .with_resource_type_filter(1)
        .with_pattern_type_filter(1)
        .with_principal_filter(Some(name("User:friend")))
        .with_host_filter(None)
        .with_operation(1)
        .with_permission_type(1);
    let password = ScramCredentialDeletion::default().with_name(name("friend")).with_mechanism(1);
    let passwords = AlterUserScramCredentialsRequest::default().with_deletions(vec![password]);
    let missing = MetadataRequestTopic::default().with_name(Some(name("missing")));
    changes.extend([
        (CreateAcls, frame(&CreateAclsRequest::default().with_creations(vec![acl]), 1, 0)),
        (DeleteAcls, frame(&DeleteAclsRequest::default().with_filters(vec![filter]), 1, 0)),
        (AlterUserScramCredentials, frame(&passwords, 0, 0)),
        (Metadata, frame(&MetadataRequest::default().with_topics(Some(vec![missing])), 4, 0)),
    ]);
    changes
}

fn add_for_everything(fake: &Fake, permission: Permission) {
    for kind in [Cluster, Group, Topic] {
        add(fake, permission, (kind, Operation::All));
    }
}

/// Sends the request, and returns what the broker first asks of the catalog or of a coordinator.
async fn ask(fake: &Fake, change: &[u8]) -> (Client, Request, tokio::sync::oneshot::Sender<Reply>) {
    add_for_everything(fake, Permission::Allow);
    let config = WireConfig { auto_create_topics: true, ..WireConfig::default() };
    let mut client = logged_in_with(fake, "van", config).await;
    fake.by_hand.set(true);
    client.write(change).await;
    loop {
        match fake.next().await {
            (Request::Lookup(it), reply) => {
                reply.send(Reply::Found(vec![Ok(FOUND); it.len()])).unwrap();
            }
            (request, reply) => return (client, request, reply),
        }
    }
}

fn is_barrier(request: &Request) -> bool {
    matches!(request, Request::Change(Command::FreeNames { .. }, _))
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_revocation_that_the_broker_had_missed_stops_every_kind_of_change() {
    for (api, change) in every_change().await {
        for missed in ["nothing", "a deletion", "a denial"] {
            let fake = Fake::of_version(ClusterVersion::THIRD);
            let (_client, request, reply) = ask(&fake, &change).await;
            assert!(is_barrier(&request), "{api:?} began with {request:?}");
            match missed {
                "a deletion" => set_password(&fake, "van", None),
                "a denial" => add_for_everything(&fake, Permission::Deny),
                _ => {}
            }
            reply.send(Reply::Catalog(Ok(Ok(Outcome::Done)))).unwrap();
            settle().await;
            let goes_on = fake.asked.borrow().iter().any(|(request, _)| !is_barrier(request));
            assert_eq!(goes_on, missed == "nothing", "{api:?} after {missed}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_broker_that_cannot_catch_up_refuses_the_change_and_never_makes_it_later() {
    for (api, change) in every_change().await {
        let fake = Fake::of_version(ClusterVersion::THIRD);
        let (mut client, request, reply) = ask(&fake, &change).await;
        assert!(is_barrier(&request), "{api:?}");
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(reply.is_closed() && fake.asked.borrow().is_empty(), "{api:?}");
        client.read_frame().await.unwrap();
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn from_version_4_no_change_waits_for_a_barrier() {
    for (api, change) in every_change().await {
        let (_client, request, _reply) = ask(&Fake::new(), &change).await;
        assert!(!is_barrier(&request), "{api:?}");
    }
}
