use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::*;
use weir_catalog::Command;
use weir_group::{Committed, GroupCall, GroupRefusal, GroupReply, GroupRequest, Joined, Reset};
use weir_kafka::{Backend, Closed, Wire, WireConfig};
use weir_node::{Refusal, Reply, Request};
use weir_types::Offset;

use crate::client::{Client, name};
use crate::fake::{Fake, TERM, settle};

pub fn commit(offsets: &[(i32, i64)]) -> OffsetCommitRequest {
    let partitions = offsets.iter().map(|&(index, offset)| {
        OffsetCommitRequestPartition::default()
            .with_partition_index(index)
            .with_committed_offset(offset)
    });
    let topic = OffsetCommitRequestTopic::default()
        .with_name(name("scans"))
        .with_partitions(partitions.collect());
    OffsetCommitRequest::default().with_group_id(name("billing")).with_topics(vec![topic])
}

pub fn offset_fetch(topic: &str) -> OffsetFetchRequest {
    let topic =
        OffsetFetchRequestTopic::default().with_name(name(topic)).with_partition_indexes(vec![0]);
    OffsetFetchRequest::default().with_group_id(name("billing")).with_topics(Some(vec![topic]))
}

fn offset_of(fake: &Fake, topic: &str, offset: u64) -> Reply {
    let committed = Committed { offset: Offset(offset), ..Default::default() };
    Reply::Group(Ok(GroupReply::Offsets(vec![(fake.partition(topic, 0), Some(committed))])))
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_catalog_that_lags_never_hides_a_committed_offset() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&offset_fetch("late"), 7).await;
    settle().await;
    fake.create("late", &[]);
    fake.answer(offset_of(&fake, "late", 70)).await;
    assert_eq!(
        client.receive::<OffsetFetchResponse>().await.topics[0].partitions[0].committed_offset,
        70
    );

    // Nor does it answer for a topic with the offset of an earlier one of that name.
    client.send(&offset_fetch("scans"), 7).await;
    settle().await;
    let stale = offset_of(&fake, "scans", 99);
    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    fake.free_names();
    fake.create("scans", &[]);
    fake.answer(stale).await;
    fake.answer(offset_of(&fake, "scans", 4)).await;
    assert_eq!(
        client.receive::<OffsetFetchResponse>().await.topics[0].partitions[0].committed_offset,
        4
    );
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_coordinator_that_cannot_answer_never_seems_to_say_no_offset() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for version in 1..=7 {
        client.send(&offset_fetch("scans"), version).await;
        fake.answer(Reply::Group(Err(Refusal::CatchingUp))).await;
        let response: OffsetFetchResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].error_code, 14);
        assert_eq!(response.error_code, if version >= 2 { 14 } else { 0 });
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn commits_on_one_connection_take_effect_in_order_and_each_partition_hears_its_own_fate() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&commit(&[(9, 1), (0, 5), (1, -1), (2, 6)]), 8).await;
    client.send(&commit(&[(0, 7)]), 8).await;
    settle().await;
    assert_eq!(fake.asked.borrow().len(), 1);
    let reply = GroupReply::Each(vec![Ok(()), Err(GroupRefusal::MetadataTooLarge)]);
    let Request::Group(_, GroupCall { request: GroupRequest::Commit(asked), .. }) =
        fake.answer(Reply::Group(Ok(reply))).await
    else {
        panic!()
    };
    assert_eq!((asked.caller, asked.offsets[1].1.offset), (None, Offset(6)));
    fake.answer(Reply::Group(Err(Refusal::FateUnknown))).await;
    for expected in [&[3, 0, 44, 12][..], &[15]] {
        let response: OffsetCommitResponse = client.receive().await;
        assert_eq!(
            response.topics[0].partitions.iter().map(|p| p.error_code).collect::<Vec<_>>(),
            expected
        );
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_newcomer_is_handed_its_member_id() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&JoinGroupRequest::default().with_group_id(name("billing")), 4).await;
    let refusal = GroupReply::Refused(GroupRefusal::MemberIdRequired("van-1".into()));
    let Request::Group(_, GroupCall { request: GroupRequest::Join(join), .. }) =
        fake.answer(Reply::Group(Ok(refusal))).await
    else {
        panic!()
    };
    assert!(join.member.is_none() && join.member_id_required);
    assert_eq!((&*join.client_id, &*join.client_host), ("van", "/10.0.0.9"));
    let response: JoinGroupResponse = client.receive().await;
    assert_eq!((response.error_code, &*response.member_id), (79, "van-1"));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_list_of_groups_is_whole_or_an_error() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let in_state = |state| ListGroupsRequest::default().with_states_filter(vec![name(state)]);
    assert_eq!(client.call(&in_state("STABLE"), 4).await.groups.len(), 2);
    assert_eq!(client.call(&in_state("Empty"), 4).await.groups.len(), 0);

    fake.move_leaders(None, TERM);
    fake.by_hand.set(true);
    client.send(&ListGroupsRequest::default(), 4).await;
    fake.answer(Reply::Group(Ok(GroupReply::Listed(Vec::new())))).await;
    fake.answer(Reply::Group(Err(Refusal::NoMajority))).await;
    assert_eq!(client.receive::<ListGroupsResponse>().await.error_code, 14);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_static_leader_that_returns_is_told_not_to_assign_if_its_version_can_say_so() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    for (version, skip_assignment, told) in [(8, true, false), (9, true, true), (9, false, false)] {
        client.send(&JoinGroupRequest::default().with_group_id(name("billing")), version).await;
        let joined = Joined { skip_assignment, ..Default::default() };
        fake.answer(Reply::Group(Ok(GroupReply::Joined(joined)))).await;
        assert_eq!(client.receive::<JoinGroupResponse>().await.skip_assignment, told);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_member_that_asks_its_former_coordinator_for_offsets_is_hung_up_on() {
    let fake = Fake::new();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let [mut member, mut returned, mut tool] = [(); 3].map(|()| Client::on(&wire));
    member.call(&SyncGroupRequest::default().with_group_id(name("billing")), 3).await;
    fake.by_hand.set(true);
    let ask = async |client: &mut Client| {
        client.send(&offset_fetch("scans"), 7).await;
        fake.answer(Reply::Group(Err(Refusal::NotLeader))).await;
    };
    ask(&mut tool).await;
    assert_eq!(tool.receive::<OffsetFetchResponse>().await.error_code, 16);
    ask(&mut member).await;
    assert!(matches!(member.closed().await, Closed::CoordinatorMoved));
    ask(&mut returned).await;
    assert!(matches!(returned.closed().await, Closed::CoordinatorMoved));

    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    ask(&mut tool).await;
    assert_eq!(tool.receive::<OffsetFetchResponse>().await.error_code, 16);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_from_kafkajs_is_a_negative_commit_a_reset() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let [first, second] = [0, 1].map(|index| fake.partition("scans", index));
    let both = vec![(first, Reset::Latest), (second, Reset::Earliest)];
    for (version, resets) in [(5, both), (4, vec![]), (8, vec![])] {
        let request = commit(&[(0, -1), (1, -2)]).with_generation_id_or_member_epoch(1);
        client.send(&request, version).await;
        let done = Reply::Group(Ok(GroupReply::Each(vec![Ok(()); resets.len()])));
        let Request::Group(_, GroupCall { request: GroupRequest::Commit(asked), .. }) =
            fake.answer(done).await
        else {
            panic!()
        };
        assert_eq!((asked.offsets, asked.resets), (vec![], resets));
        let response: OffsetCommitResponse = client.receive().await;
        assert!(response.topics[0].partitions.iter().all(|it| it.error_code == 0));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_members_backward_commit_succeeds_but_kafkajs_may_not_read_the_higher_offset_back() {
    for (version, joins_again, code) in [(5, false, 44), (5, true, 0), (3, false, 0), (8, false, 0)]
    {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        client.send(&commit(&[(0, 4)]).with_generation_id_or_member_epoch(1), version).await;
        fake.answer(Reply::Group(Ok(GroupReply::Each(vec![Err(GroupRefusal::Backward)])))).await;
        let response: OffsetCommitResponse = client.receive().await;
        assert_eq!(response.topics[0].partitions[0].error_code, 0);

        fake.by_hand.set(false);
        if joins_again {
            client.call(&JoinGroupRequest::default().with_group_id(name("billing")), 5).await;
        }
        assert_eq!(client.call(&offset_fetch("scans"), 4).await.error_code, code);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_long_commit_reaches_the_node_in_parts() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    client.send(&commit(&[(0, 1); 5000]), 8).await;
    for part in [vec![Ok(()); 4096], vec![Err(GroupRefusal::BeyondEnd); 904]] {
        fake.answer(Reply::Group(Ok(GroupReply::Each(part)))).await;
    }
    let response: OffsetCommitResponse = client.receive().await;
    let codes = Vec::from_iter(response.topics[0].partitions.iter().map(|it| it.error_code));
    assert_eq!(codes, [vec![0; 4096], vec![1; 904]].concat());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_users_large_commits_reach_the_node_a_few_at_a_time() {
    let fake = Fake::by_hand();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let mut clients = Vec::from_iter((0..10).map(|_| Client::on(&wire)));
    for client in &mut clients {
        client.send(&commit(&[(0, 1); 4096]), 2).await;
    }
    for left in (1..=10).rev() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        assert_eq!(fake.asked.borrow().len(), left.min(2));
        fake.answer(Reply::Group(Ok(GroupReply::Each(vec![Ok(()); 4096])))).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_user_who_leaves_large_answers_unread_gets_no_more_until_it_reads_them() {
    let fake = Fake::by_hand();
    let wire = Wire::new(fake.clone(), WireConfig::default());
    let noted = Committed { metadata: "x".repeat(4096), ..Default::default() };
    let partitions = (0..3000).map(|index| (fake.partition("scans", index), Some(noted.clone())));
    let offsets = GroupReply::Offsets(partitions.collect());
    let ask = async || {
        let mut client = Client::on(&wire);
        client.send(&offset_fetch("scans").with_topics(None), 7).await;
        fake.answer(Reply::Group(Ok(offsets.clone()))).await;
        client
    };
    let code = async |mut client: Client| client.receive::<OffsetFetchResponse>().await.error_code;

    let mut unread = Vec::new();
    for _ in 0..5 {
        unread.push(ask().await);
    }
    assert_eq!(code(ask().await).await, 14);
    assert_eq!(unread[0].receive::<OffsetFetchResponse>().await.error_code, 0);
    assert_eq!(code(ask().await).await, 0);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafka_is_told_to_wait_for_offsets_in_the_way_that_it_always_repeats() {
    let stable = offset_fetch("scans").with_require_stable(true);
    for (software, request, expected) in [
        ("confluent-kafka-python", stable.clone(), (0, vec![88])),
        ("librdkafka", stable.clone().with_topics(None), (14, vec![])),
        ("librdkafka", offset_fetch("scans"), (0, vec![88])),
        ("apache-kafka-java", stable, (14, vec![14])),
    ] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, 3).await;
        client.send(&request, 7).await;
        fake.answer(Reply::Group(Err(Refusal::CatchingUp))).await;
        let response = client.receive::<OffsetFetchResponse>().await;
        let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
        assert_eq!((response.error_code, partitions.map(|it| it.error_code).collect()), expected);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafka_is_told_to_ask_again_by_an_offset_that_is_not_taken_for_none() {
    for (refusal, of_the_group) in [(Refusal::CatchingUp, 0), (Refusal::NotLeader, 16)] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        let greeting = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
        client.call(&greeting, 3).await;
        client.send(&offset_fetch("scans").with_require_stable(true), 7).await;
        fake.answer(Reply::Group(Err(refusal))).await;
        if refusal == Refusal::NotLeader {
            // The request is passed on, but in vain.
            fake.answer(Reply::Group(Err(refusal))).await;
        }
        let response = client.receive::<OffsetFetchResponse>().await;
        let partition = &response.topics[0].partitions[0];
        assert_eq!(response.error_code, of_the_group);
        assert_eq!((partition.error_code, partition.committed_offset), (88, -1000));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_place_for_which_a_group_had_no_room_is_given_whatever_else_is_asked_for() {
    for (partitions, names_an_unknown_topic) in [(5000, false), (1, true)] {
        let fake = Fake::new();
        let (wide, settings) = (|| "wide".to_owned(), Default::default());
        let create =
            Command::CreateTopic { name: wide(), partitions, settings, validate_only: false };
        fake.apply(create).unwrap();
        fake.apply(Command::DeleteTopic { name: wide() }).unwrap();
        fake.free_names();
        let deletion = fake.view().catalog.deleted_topics().next().unwrap().0;
        fake.apply(Command::UndeleteTopic { deletion, name: wide() }).unwrap();

        let mut request = offset_fetch("wide");
        let topics = request.topics.as_mut().unwrap();
        topics[0].partition_indexes = (0..partitions as i32).collect();
        topics.extend(
            offset_fetch("unknown").topics.unwrap().pop().filter(|_| names_an_unknown_topic),
        );
        // Like such a group's, this coordinator lists no offset, but gives one if a partition is named.
        let response = Client::of(&fake).call(&request, 7).await;
        let topic = response.topics.iter().find(|it| it.name.as_str() == "wide").unwrap();
        assert!(topic.partitions.iter().all(|it| it.committed_offset == 42));
    }
}

async fn librdkafka(fake: &Fake) -> Client {
    let mut client = Client::of(fake);
    let greeting = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
    client.call(&greeting, 3).await;
    client
}

/// Partition 1's end is unknown for `outage`. Returns the codes, and the whole seconds that they took.
async fn commit_in_an_outage(
    fake: &Fake,
    client: &mut Client,
    generation: i32,
    outage: u64,
) -> (Vec<i16>, u64) {
    let began = tokio::time::Instant::now();
    client.send(&commit(&[(0, 5), (1, 5)]).with_generation_id_or_member_epoch(generation), 8).await;
    let coordinator = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            let Some((request, reply)) = fake.asked.borrow_mut().pop_front() else { continue };
            let Request::Group(_, GroupCall { request: GroupRequest::Commit(it), .. }) = request
            else {
                panic!()
            };
            let is_down = |index| index == 1 && began.elapsed().as_secs() < outage;
            let result =
                |index| if is_down(index) { Err(GroupRefusal::EndUnknown) } else { Ok(()) };
            let results = it.offsets.iter().map(|(id, _)| result(id.index)).collect();
            reply.send(Reply::Group(Ok(GroupReply::Each(results)))).unwrap();
        }
    };
    let response = tokio::select! {
        response = client.receive::<OffsetCommitResponse>() => response,
        never = coordinator => never,
    };
    (
        response.topics[0].partitions.iter().map(|it| it.error_code).collect(),
        began.elapsed().as_secs(),
    )
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn librdkafkas_commit_outlasts_a_short_outage_and_a_long_one_holds_it_only_once() {
    let fake = Fake::by_hand();
    assert_eq!(
        commit_in_an_outage(&fake, &mut librdkafka(&fake).await, -1, 10).await,
        (vec![0, 0], 10)
    );
    let mut client = librdkafka(&fake).await;
    assert_eq!(commit_in_an_outage(&fake, &mut client, -1, 99).await, (vec![0, 14], 13));
    assert_eq!(commit_in_an_outage(&fake, &mut client, -1, 99).await, (vec![0, 14], 0));
    assert_eq!(commit_in_an_outage(&fake, &mut Client::of(&fake), -1, 99).await, (vec![0, 14], 0));
}

#[tokio::test(flavor = "local", start_paused = true)]
#[should_panic = "its application sees error 14"]
async fn librdkafkas_commit_outlasts_a_long_outage_of_its_partition() {
    let fake = Fake::by_hand();
    let (codes, _) = commit_in_an_outage(&fake, &mut librdkafka(&fake).await, -1, 30).await;
    assert_eq!(codes, [0, 0], "its application sees error 14");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_members_commit_is_held_for_a_third_of_its_session_at_most() {
    let fake = Fake::new();
    let (mut joined, mut unknown) = (librdkafka(&fake).await, librdkafka(&fake).await);
    let join = JoinGroupRequest::default().with_group_id(name("billing"));
    joined.call(&join.with_session_timeout_ms(12_000), 5).await;
    fake.by_hand.set(true);
    assert_eq!(commit_in_an_outage(&fake, &mut joined, 1, 99).await, (vec![0, 14], 2));
    assert_eq!(commit_in_an_outage(&fake, &mut unknown, 1, 99).await, (vec![0, 14], 0));
}

#[tokio::test(flavor = "local", start_paused = true)]
#[should_panic = "it is told to wait"]
async fn a_group_with_an_offset_in_a_deleted_topic_is_listed_while_the_catalog_is_down() {
    let fake = Fake::by_hand();
    let (mut client, offsets) = (Client::of(&fake), offset_of(&fake, "scans", 70));
    fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    client.send(&offset_fetch("scans").with_topics(None), 7).await;
    fake.answer(offsets).await;
    assert_ne!(client.receive::<OffsetFetchResponse>().await.error_code, 14, "it is told to wait");
}

/// Sends three deletions at once, over a bucket that seals nothing. Returns the second of each answer.
async fn delete_three_groups() -> Vec<u64> {
    let fake = Fake::new();
    fake.edit(|view| view.brokers.values_mut().for_each(|it| it.bucket.is_in_reach = true));
    let (mut client, began) = (librdkafka(&fake).await, tokio::time::Instant::now());
    for group in ["audit", "billing", "routing"] {
        client.send(&DeleteGroupsRequest::default().with_groups_names(vec![name(group)]), 2).await;
    }
    let mut seconds = Vec::new();
    for _ in 0..3 {
        // One that was refused for having lain too long would get 15.
        assert_eq!(client.receive::<DeleteGroupsResponse>().await.results[0].error_code, 7);
        seconds.push(began.elapsed().as_secs());
    }
    seconds
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn of_deletions_that_are_sent_at_once_all_are_made_and_the_last_waits_for_the_bucket() {
    assert_eq!(delete_three_groups().await[2], 9);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_first_of_deletions_that_are_sent_at_once_waits_for_the_bucket_too() {
    assert_eq!(delete_three_groups().await[0], 9, "a restore could undo it");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_commit_of_a_member_under_kip_848_is_never_held() {
    let fake = Fake::new();
    let mut member = librdkafka(&fake).await;
    let heartbeat = ConsumerGroupHeartbeatRequest::default().with_group_id(name("billing"));
    member.call(&heartbeat.with_member_id(name("van")).with_member_epoch(1), 1).await;
    fake.by_hand.set(true);
    assert_eq!(commit_in_an_outage(&fake, &mut member, 1, 99).await, (vec![0, 14], 0));
}
