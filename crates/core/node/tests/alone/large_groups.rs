//! What is too large for one step of a shard's thread is done by a job, or a little at a time.

use std::time::Duration;

use weir_catalog::Command;
use weir_group::*;
use weir_log::Change;
use weir_node::{Reply, Request};
use weir_types::{PartitionId, TopicId};

use crate::broker::*;

async fn ask(broker: &mut Broker, request: GroupRequest) -> GroupReply {
    match broker.ask(Request::Group(SHARD, request.into())).await {
        Reply::Group(Ok(reply)) => reply,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn no_commit_overtakes_large_metadata_that_a_job_is_encoding() {
    let mut broker = Broker::found_with(64 << 20).await;
    let join = Join {
        group: "large".into(),
        session_timeout: Duration::from_secs(600),
        rebalance_timeout: Duration::from_secs(600),
        protocol_type: "raw".into(),
        protocols: vec![Protocol { name: "range".into(), metadata: vec![0; 200 << 10].into() }],
        ..Join::default()
    };
    let GroupReply::Joined(Joined { member, generation, .. }) =
        ask(&mut broker, GroupRequest::Join(join)).await
    else {
        panic!()
    };
    let caller = Caller { member, instance: None, generation };
    let sync = SyncGroup { group: "large".into(), caller: caller.clone(), ..SyncGroup::default() };

    // The sync is served, and its job handed out, in the same turn as the commit that follows it.
    broker.tell(Request::Group(SHARD, GroupRequest::Sync(sync).into()));
    let offsets = vec![(SCANS, Committed::default())];
    let commit =
        Commit { group: "large".into(), caller: Some(caller), offsets, ..Commit::default() };
    let written = broker.written.len();
    assert_eq!(
        ask(&mut broker, GroupRequest::Commit(commit)).await,
        GroupReply::Each(vec![Ok(())])
    );
    let entries = broker.written[written..].iter().flat_map(|(_, change)| match change {
        Change::Append(entries) => &entries[..],
        _ => &[],
    });
    let of_the_group = entries.filter(|it| it.data.windows(5).any(|name| name == b"large"));
    let are_large = Vec::from_iter(of_the_group.map(|it| it.data.len() > 200 << 10));
    assert_eq!(are_large, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn large_groups_lose_a_deleted_topics_offsets_after_a_while() {
    let mut broker = Broker::found_with(64 << 20).await;
    broker.create("wide", 80).await;
    let wide = Vec::from_iter((0..80).map(|index| PartitionId::new(TopicId(1), index)));
    assert!(broker.commit(&wide, 4000).await && broker.commit(&[SCANS], 0).await);
    let count = async |broker: &mut Broker| {
        let fetch =
            GroupRequest::FetchOffsets { group: "readers".into(), partitions: None, caller: None };
        let GroupReply::Offsets(offsets) = ask(broker, fetch).await else { panic!() };
        offsets.len()
    };
    assert_eq!(count(&mut broker).await, 81);
    broker.ask(Request::Catalog(Command::DeleteTopic { name: "wide".into() })).await;
    broker.run().await;
    broker.run().await;
    for (partitions, is_live) in [(wide, false), (vec![SCANS], true)] {
        let peek = GroupRequest::Peek { group: "readers".into(), partitions: Some(partitions) };
        assert_eq!(ask(&mut broker, peek).await != GroupReply::Done, is_live);
    }
    assert_eq!(count(&mut broker).await, 81, "they are only set aside");
}
