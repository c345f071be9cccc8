//! aiokafka is not told that it is no member until it joins again, and at cluster version 6 not even then.

use kafka_protocol::messages::*;
use weir_group::{GroupRefusal, GroupReply, Joined, Synced};
use weir_node::Reply;

use crate::client::{Client, name};
use crate::fake::Fake;
use crate::groups::commit;

const UNKNOWN: GroupReply = GroupReply::Refused(GroupRefusal::UnknownMember);

fn at_version_6() -> Fake {
    let fake = Fake::of_version(weir_types::ClusterVersion::SIXTH);
    fake.by_hand.set(true);
    fake
}

async fn greeting_in(version: i16, fake: &Fake) -> Client {
    let mut client = Client::of(fake);
    client.call(&ApiVersionsRequest::default(), version).await;
    client
}

fn join() -> JoinGroupRequest {
    JoinGroupRequest::default().with_group_id(name("billing")).with_member_id(name("old"))
}

/// Without a reply, the coordinator must not be asked.
async fn code_of_commit(
    (client, fake): (&mut Client, &Fake),
    generation: i32,
    reply: Option<GroupReply>,
) -> i16 {
    client.send(&commit(&[(0, 5)]).with_generation_id_or_member_epoch(generation), 3).await;
    if let Some(reply) = reply {
        fake.answer(Reply::Group(Ok(reply))).await;
    }
    client.receive::<OffsetCommitResponse>().await.topics[0].partitions[0].error_code
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn only_aiokafkas_members_hear_of_a_rebalance_when_they_are_put_out() {
    let fake = Fake::by_hand();
    for (greeting, version, code) in [(0, 1, 27), (0, 0, 25), (0, 3, 25), (2, 1, 25), (3, 1, 25)] {
        let mut client = greeting_in(greeting, &fake).await;
        client.send(&HeartbeatRequest::default().with_group_id(name("billing")), version).await;
        fake.answer(Reply::Group(Ok(UNKNOWN))).await;
        assert_eq!(client.receive::<HeartbeatResponse>().await.error_code, code);
    }
    for (greeting, generation, code) in [(0, 1, 27), (0, -1, 25), (3, 1, 25)] {
        let mut client = greeting_in(greeting, &fake).await;
        assert_eq!(code_of_commit((&mut client, &fake), generation, Some(UNKNOWN)).await, code);
    }
    let mut client = greeting_in(3, &fake).await;
    client.send(&join(), 5).await;
    fake.answer(Reply::Group(Ok(UNKNOWN))).await;
    assert_eq!(client.receive::<JoinGroupResponse>().await.error_code, 25);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn aiokafka_comes_back_as_a_newcomer_and_commits_only_once_it_has_dropped_its_positions() {
    let joined = || GroupReply::Joined(Joined { member: "new".into(), ..Joined::default() });
    let taken = || Some(GroupReply::Each(vec![Ok(())]));
    let fake = at_version_6();
    let mut client = greeting_in(0, &fake).await;
    client.send(&join(), 5).await;
    fake.answer(Reply::Group(Ok(UNKNOWN))).await;
    let answer = client.receive::<JoinGroupResponse>().await;
    assert_eq!((answer.error_code, answer.member_id.as_str()), (79, ""));
    assert_eq!(code_of_commit((&mut client, &fake), 1, None).await, 27);
    client.send(&join().with_member_id(name("")), 5).await;
    fake.answer(Reply::Group(Ok(joined()))).await;
    assert_eq!(client.receive::<JoinGroupResponse>().await.member_id.as_str(), "new");

    client.send(&SyncGroupRequest::default().with_group_id(name("billing")), 3).await;
    fake.answer(Reply::Group(Ok(GroupReply::Synced(Synced::default())))).await;
    client.receive::<SyncGroupResponse>().await;
    assert_eq!(code_of_commit((&mut client, &fake), 1, None).await, 27);
    assert_eq!(code_of_commit((&mut client, &fake), -1, taken()).await, 0);

    // One that seeks need never ask for the group's offsets.
    client.send(&join(), 5).await;
    fake.answer(Reply::Group(Ok(joined()))).await;
    client.receive::<JoinGroupResponse>().await;
    assert_eq!(code_of_commit((&mut client, &fake), 1, taken()).await, 0);
}
