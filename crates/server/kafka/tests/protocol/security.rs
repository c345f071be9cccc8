use std::sync::Arc;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::*;
use tokio::runtime::Handle;
use weir_access::Operation::{self, *};
use weir_access::{
    AccessChange, Acl, Gate, Mechanism, Pattern, Permission, ResourceKind, Secret, Verifier,
};
use weir_catalog::{Body, Command};
use weir_group::{Deleter, GroupRefusal, GroupReply, REPEATS_WITHIN};
use weir_kafka::{Closed, Listener, Security, Wire, WireConfig};
use weir_node::Reply;
use weir_types::{BootId, Timestamp};

use crate::backlogs::{batch_at, pass_over};
use crate::client::{Client, fetch, frame, name, produce, sized};
use crate::fake::{Fake, batch, tail};
use crate::tables::with_another_thread;
use crate::versions::Tour;

pub fn gate() -> Gate {
    Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &["boss".into()])
}

pub fn set_password(fake: &Fake, user: &str, password: Option<&str>) {
    // One round of hashing, because these tests log in a thousand times.
    let verifier =
        password.map(|p| Verifier::of_password(Mechanism::Sha256, p.as_bytes(), b"s", 1));
    let credential = verifier.map(|verifier| gate().credential(user, verifier, [0; 12]));
    let credentials = [(Mechanism::Sha256, credential)].into();
    fake.apply(Command::Access(AccessChange::Passwords { user: user.into(), credentials }))
        .unwrap();
}

pub fn add(fake: &Fake, permission: Permission, (kind, operation): (ResourceKind, Operation)) {
    let (pattern, name, user) = (Pattern::Literal, "*".into(), "van".into());
    let acl = Acl { kind, pattern, name, user, host: None, operation, permission };
    fake.apply(Command::Access(AccessChange::AddAcl(acl))).unwrap();
}

fn unauthenticated(fake: &Fake, has_tls: bool) -> Client {
    let security = Some(Arc::new(Security::new(gate(), Handle::current())));
    Client::through(
        Listener { has_tls, ..Listener::default() },
        &Wire::new(fake.clone(), WireConfig { security, ..WireConfig::default() }),
    )
}

fn plain() -> SaslHandshakeRequest {
    SaslHandshakeRequest::default().with_mechanism("PLAIN".into())
}

pub async fn logged_in(fake: &Fake, user: &str) -> Client {
    log_in(unauthenticated(fake, true), fake, user).await
}

pub async fn log_in(mut client: Client, fake: &Fake, user: &str) -> Client {
    set_password(fake, user, Some("pencil"));
    client.call(&plain(), 1).await;
    let token = format!("\0{user}\0pencil").into();
    let request = SaslAuthenticateRequest::default().with_auth_bytes(token);
    assert_eq!(client.call(&request, 2).await.error_code, 0);
    client
}

async fn response(client: &mut Client, frame: &[u8]) -> Bytes {
    client.write(frame).await;
    client.read_frame().await.unwrap()
}

/// A request of every API but those that log in, most at every version.
pub async fn every_request() -> Vec<(ApiKey, Vec<u8>)> {
    let mut frames = Tour::take().await.frames;
    let deletion = alter_user_scram_credentials_request::ScramCredentialDeletion::default();
    frames.extend([frame(
        &AlterUserScramCredentialsRequest::default().with_deletions(vec![deletion]),
        0,
        0,
    )]);
    let keyed =
        frames.into_iter().map(|frame| ((&frame[4..]).get_i16().try_into().unwrap(), frame));
    let mut requests: Vec<(ApiKey, Vec<u8>)> = keyed.collect();

    let offered = unauthenticated(&Fake::new(), true).call(&ApiVersionsRequest::default(), 3).await;
    let untried = offered.api_keys.iter().map(|api| api.api_key.try_into().unwrap());
    let untried: Vec<ApiKey> = untried.filter(|&api| requests.iter().all(|r| r.0 != api)).collect();
    assert_eq!(untried, [ApiKey::SaslHandshake, ApiKey::SaslAuthenticate]);
    requests.retain(|(api, _)| *api != ApiKey::ApiVersions);
    requests
}

/// Kafka's table of what each request takes.
fn needs(api: ApiKey) -> Vec<(ResourceKind, Operation)> {
    use ApiKey as Api;
    use ResourceKind::{Cluster, Group, Topic};
    match api {
        Api::Produce | Api::InitProducerId => vec![(Topic, Write)],
        Api::Fetch => vec![(Topic, Read)],
        Api::Metadata | Api::ListOffsets | Api::OffsetForLeaderEpoch => vec![(Topic, Describe)],
        Api::CreateTopics => vec![(Topic, Create)],
        Api::CreatePartitions => vec![(Topic, Alter)],
        Api::DeleteTopics | Api::DeleteRecords => vec![(Topic, Delete)],
        Api::DescribeConfigs => vec![(Topic, DescribeConfigs)],
        Api::AlterConfigs | Api::IncrementalAlterConfigs => vec![(Topic, AlterConfigs)],
        Api::JoinGroup | Api::SyncGroup | Api::Heartbeat | Api::LeaveGroup => vec![(Group, Read)],
        Api::FindCoordinator | Api::DescribeGroups | Api::ListGroups => vec![(Group, Describe)],
        Api::DeleteGroups => vec![(Group, Delete)],
        Api::OffsetCommit => vec![(Group, Read), (Topic, Read)],
        Api::OffsetFetch => vec![(Group, Describe), (Topic, Describe)],
        Api::OffsetDelete => vec![(Group, Delete), (Topic, Read)],
        Api::DescribeAcls
        | Api::DescribeUserScramCredentials
        | Api::DescribeLogDirs
        | Api::DescribeQuorum
        | Api::ListPartitionReassignments => vec![(Cluster, Describe)],
        Api::CreateAcls | Api::DeleteAcls | Api::AlterUserScramCredentials => {
            vec![(Cluster, Alter)]
        }
        Api::AlterClientQuotas => vec![(Cluster, AlterConfigs)],
        Api::DescribeClientQuotas | Api::ListConfigResources => vec![(Cluster, DescribeConfigs)],
        Api::ConsumerGroupHeartbeat => vec![(Group, Read), (Topic, Describe)],
        Api::ConsumerGroupDescribe => vec![(Group, Describe)],
        Api::DescribeCluster
        | Api::ElectLeaders
        | Api::AlterPartitionReassignments
        | Api::ShareGroupHeartbeat => Vec::new(),
        other => panic!("say what {other:?} needs"),
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_request_is_served_before_a_login() {
    for (api, frame) in every_request().await {
        for has_shaken_hands in [false, true] {
            let fake = Fake::by_hand();
            let mut client = unauthenticated(&fake, true);
            if has_shaken_hands {
                client.call(&plain(), 1).await;
            }
            client.write(&frame).await;
            assert!(client.read_frame().await.is_err(), "{api:?} was answered");
            assert!(matches!(client.closed().await, Closed::NotLoggedIn { .. }));
            assert!(fake.asked.borrow().is_empty());
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_request_without_an_acl_reaches_the_node() {
    let fake = Fake::by_hand();
    let mut client = logged_in(&fake, "van").await;
    // Groups have to be listed before they can be left out.
    for (api, frame) in every_request().await.iter().filter(|r| r.0 != ApiKey::ListGroups) {
        response(&mut client, frame).await;
        assert!(fake.asked.borrow().is_empty(), "{api:?}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn each_request_takes_the_acls_that_it_takes_in_kafka() {
    for (api, frame) in every_request().await {
        let answer = async |user, acls: &[(Permission, (ResourceKind, Operation))]| {
            let fake = Fake::new();
            acls.iter().for_each(|&(permission, what)| add(&fake, permission, what));
            let mut answer = response(&mut logged_in(&fake, user).await, &frame).await.to_vec();
            if api == ApiKey::InitProducerId {
                // The last 22 bits of an id are a hash of its user. The epoch follows, and from
                // version 2 on, the header and the body each end in a count of tags.
                let is_flexible = answer.len() > 20;
                let at = answer.len() - 5 - usize::from(is_flexible);
                answer[at] &= 0xc0;
                answer[at + 1..at + 3].fill(0);
            }
            answer
        };
        let served = answer("boss", &[]).await;
        let enough: Vec<_> = needs(api).into_iter().map(|need| (Permission::Allow, need)).collect();
        assert_eq!(answer("van", &enough).await, served, "{api:?}");

        let names_no_topic = api == ApiKey::Metadata && served.windows(5).all(|w| w != b"scans");
        for need in needs(api).into_iter().filter(|_| !names_no_topic) {
            let all_else = match api {
                ApiKey::InitProducerId => [(Permission::Allow, (need.0, Read)); 2],
                _ => [(Permission::Allow, (need.0, All)), (Permission::Deny, need)],
            };
            let others = enough.iter().filter(|other| other.1 != need);
            let acls: Vec<_> = all_else.iter().chain(others).copied().collect();
            assert_ne!(answer("van", &acls).await, served, "{api:?} without {need:?}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_pattern_matches_only_the_topics_that_its_user_may_describe() {
    let fake = Fake::new();
    add(&fake, Permission::Allow, (ResourceKind::Group, Read));
    let mut client = logged_in(&fake, "van").await;
    let join = ConsumerGroupHeartbeatRequest::default()
        .with_group_id(name("billing"))
        .with_member_id(name("m"))
        .with_rebalance_timeout_ms(1000)
        .with_subscribed_topic_regex(Some(name("sc.*")));
    assert_eq!(client.call(&join, 1).await.assignment.unwrap().topic_partitions.len(), 0);
    add(&fake, Permission::Allow, (ResourceKind::Topic, Describe));
    assert_eq!(client.call(&join, 1).await.assignment.unwrap().topic_partitions.len(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_change_of_access_holds_for_connections_that_are_open() {
    let (fake, request) = (Fake::new(), produce(&[("scans", 0, batch(5))]));
    let mut client = logged_in(&fake, "van").await;
    for (permission, code) in [(Permission::Allow, 0), (Permission::Deny, 29)] {
        add(&fake, permission, (ResourceKind::Topic, Write));
        let produced = client.call(&request, 9).await;
        assert_eq!(produced.responses[0].partition_responses[0].error_code, code);
    }
    set_password(&fake, "van", None);
    client.send(&request, 9).await;
    assert!(matches!(client.closed().await, Closed::UserDeleted));
    assert_eq!(fake.batches_taken.get(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn answers_to_deletions_are_not_kept_for_a_deleted_user() {
    for is_deleted in [false, true] {
        let fake = Fake::new();
        let security = Some(Arc::new(Security::new(gate(), Handle::current())));
        let wire = with_another_thread(&fake, WireConfig { security, ..WireConfig::default() });
        let client = Client::through(Listener { has_tls: true, ..Listener::default() }, &wire);
        let mut client = log_in(client, &fake, "van").await;
        add(&fake, Permission::Allow, (ResourceKind::Group, Delete));
        fake.by_hand.set(true);
        client.send(&DeleteGroupsRequest::default().with_groups_names(vec![name("g")]), 0).await;
        let deletion = Deleter { user: "van", client_id: "", at: Timestamp(0) }.of_group("g");
        let refusal = GroupReply::Refused(GroupRefusal::MayBeRepeated(deletion));
        fake.answer(Reply::Group(Ok(refusal))).await;
        client.receive::<DeleteGroupsResponse>().await;
        if is_deleted {
            set_password(&fake, "van", None);
        }
        tokio::time::sleep(REPEATS_WITHIN * 3 / 2).await;
        assert_eq!(fake.asked.take().is_empty(), is_deleted);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_unauthenticated_client_gets_a_small_frame_and_a_deadline() {
    let mut client = unauthenticated(&Fake::new(), true);
    client.write(&5000_u32.to_be_bytes()).await;
    assert!(matches!(client.closed().await, Closed::ImpossibleSize { size: 5000 }));

    let mut client = unauthenticated(&Fake::new(), true);
    client.call(&ApiVersionsRequest::default(), 3).await;
    assert!(matches!(client.closed().await, Closed::LoginFailed("it took too long")));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn plain_is_refused_without_tls() {
    let refusal = unauthenticated(&Fake::new(), false).call(&plain(), 1).await;
    assert_eq!((refusal.error_code, refusal.mechanisms.len()), (33, 2));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn after_the_oldest_handshake_tokens_travel_bare() {
    let fake = Fake::new();
    set_password(&fake, "van", Some("pencil"));
    for (token, is_right) in
        [("\0van\0pencil", true), ("\0van\0pen", false), ("boss\0van\0pencil", false)]
    {
        let mut client = unauthenticated(&fake, true);
        client.call(&plain(), 0).await;
        client.write(&sized(token.as_bytes())).await;
        assert_eq!(client.read_frame().await.is_ok(), is_right);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn what_was_read_ahead_is_not_given_to_a_user_who_may_no_longer_read() {
    let fake = Fake::by_hand();
    add(&fake, Permission::Allow, (ResourceKind::Topic, Read));
    let mut client = pass_over(logged_in(&fake, "van").await, &fake, &batch_at(60, 1000)).await;
    add(&fake, Permission::Deny, (ResourceKind::Topic, Read));
    let response = client.call(&fetch(&[(1, 60)]), 12).await;
    let said = &response.responses[0].partitions[0];
    assert_eq!((said.error_code, said.records.clone().unwrap()), (29, Bytes::new()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_that_has_waited_gets_no_records_that_its_user_may_no_longer_read() {
    let fake = Fake::by_hand();
    add(&fake, Permission::Allow, (ResourceKind::Topic, Read));
    let mut client = logged_in(&fake, "van").await;
    client.send(&fetch(&[(1, 60)]), 12).await;
    let (_, reply) = fake.next().await;
    add(&fake, Permission::Deny, (ResourceKind::Topic, Read));
    reply.send(Reply::Fetched(vec![tail(&[batch_at(60, 100)])])).unwrap();
    let response: FetchResponse = client.receive().await;
    let said = &response.responses[0].partitions[0];
    assert_eq!((said.error_code, said.records.clone().unwrap()), (29, Bytes::new()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_denial_that_only_the_archive_has_stops_a_fetch_that_waits_and_the_rest_of_its_session() {
    let (fake, security) = (Fake::by_hand(), Arc::new(Security::new(gate(), Handle::current())));
    add(&fake, Permission::Allow, (ResourceKind::Topic, Read));
    let config = WireConfig { security: Some(security.clone()), ..WireConfig::default() };
    let listener = Listener { has_tls: true, ..Listener::default() };
    let client = Client::through(listener, &Wire::new(fake.clone(), config));
    let mut client = log_in(client, &fake, "van").await;
    let own = fake.edit(|view| view.catalog.clone());
    add(&fake, Permission::Deny, (ResourceKind::Topic, Read));
    let archived = fake.edit(|view| std::mem::replace(&mut view.catalog, own.clone()));

    let (mut session, mut answers) = (0, Vec::new());
    for epoch in 0..3 {
        let request = fetch(&[(1, 60)]).with_session_id(session).with_session_epoch(epoch);
        client.send(&request, 12).await;
        let (_, reply) = fake.next().await;
        if epoch == 2 {
            security.newer_rules.offer(&own, &archived);
        }
        reply.send(Reply::Fetched(vec![tail(&[batch_at(60, 100)])])).unwrap();
        let response: FetchResponse = client.receive().await;
        session = response.session_id;
        answers.push(response);
    }
    client.send(&fetch(&[]).with_session_id(session).with_session_epoch(3), 12).await;
    fake.next().await.1.send(Reply::Fetched(vec![tail(&[batch_at(60, 100)])])).unwrap();
    answers.push(client.receive().await);

    let said = answers.iter().map(|it| &it.responses[0].partitions[0]);
    let said = said.map(|it| (it.error_code, it.records.as_ref().is_some_and(|it| !it.is_empty())));
    assert_eq!(Vec::from_iter(said), [(0, true), (0, true), (29, false), (29, false)]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_request_that_outlasts_its_catalogs_incarnation_gets_no_answer() {
    let fake = Fake::by_hand();
    let mut client = logged_in(&fake, "boss").await;
    client.send(&fetch(&[(1, 60)]), 12).await;
    let (_, reply) = fake.next().await;
    fake.edit(|view| {
        let catalog = Arc::make_mut(&mut view.catalog);
        let revival = Body::Revival { up: [].into(), by: BootId(1) };
        catalog.replay(catalog.next_segment(revival)).unwrap();
    });
    reply.send(Reply::Fetched(vec![tail(&[batch_at(60, 100)])])).unwrap();
    assert!(client.read_frame().await.is_err());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_without_a_login_does_not_share_with_the_user_that_it_names() {
    let security = Some(Arc::new(Security::new(gate(), Handle::current())));
    let (fake, config) = (Fake::new(), WireConfig { security, ..WireConfig::default() });
    let (accounts, wire) = (config.accounts.clone(), Wire::new(fake.clone(), config));
    let user = Client::through(Listener { has_tls: true, ..Listener::default() }, &wire);
    let stranger = Client::through(
        Listener { methods: weir_kafka::Methods::NONE, ..Listener::default() },
        &wire,
    );
    for mut client in [log_in(user, &fake, "van").await, stranger.named("van")] {
        client.call(&produce(&[("scans", 0, batch(5))]), 9).await;
    }
    accounts.settle(&Arc::default());
    let mut sharers = Vec::new();
    accounts.for_each(|name, _, _| sharers.push(name.sharer().to_string()));
    assert_eq!(sharers, ["van", "ANONYMOUS/van"]);
}
