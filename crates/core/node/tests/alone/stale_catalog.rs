//! A shard's leader may have a copy of the catalog that is older than its own log. It must refuse
//! what it would otherwise get wrong.

use weir_catalog::Command;
use weir_group::{GroupReply, GroupRequest};
use weir_log::Change;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn catalog_so_far(broker: &Broker) -> Vec<(LogId, Change)> {
    let written = broker.written.iter().filter(|(log, _)| *log == LogId::Catalog);
    founding().into_iter().chain(written.cloned()).collect()
}

/// It comes back with its shards' logs as they are, and that catalog.
async fn restart_with(mut broker: Broker, catalog: &[(LogId, Change)]) -> Broker {
    broker.log.write(catalog).unwrap();
    Broker::start(broker.disk, BootId(3)).await
}

async fn move_scans(broker: &mut Broker, to: ShardId) {
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    broker.run_and_archive().await;
    let catalog = &broker.view.as_ref().unwrap().catalog;
    assert!(catalog.shard_of(SCANS) == Some(to) && catalog.moves().is_empty());
}

async fn bounds(broker: &mut Broker) -> Result<(Offset, Offset), Refusal> {
    match broker.ask(Request::Lookup(vec![(SCANS, Lookup::Bounds)])).await {
        Reply::Found(mut found) => found.remove(0).map(|found| (found.start, found.end)),
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_has_left_and_come_back_is_not_read_by_a_catalog_from_before() {
    let mut broker = Broker::found().await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.run_and_archive().await;
    let before = catalog_so_far(&broker);
    move_scans(&mut broker, ShardId(1)).await;
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    move_scans(&mut broker, SHARD).await;
    assert_eq!(bounds(&mut broker).await, Ok((Offset(0), Offset(1))));

    // That catalog has neither the partition's leader epoch nor what the other shard sealed.
    let mut broker = restart_with(broker, &before).await;
    assert_eq!(broker.view.as_ref().unwrap().shard(SHARD).unwrap().leader, Some(ME));
    assert_eq!(bounds(&mut broker).await, Err(Refusal::NotLeader));
}

#[tokio::test(start_paused = true)]
async fn a_group_is_not_read_by_a_catalog_that_lacks_one_of_its_topics() {
    let mut broker = Broker::found().await;
    let before = catalog_so_far(&broker);
    for topic in 1..=9 {
        broker.create(&format!("topic-{topic}"), 1).await;
    }
    assert!(broker.commit(&[PartitionId::new(TopicId(9), 0)], 0).await);

    let mut broker = restart_with(broker, &before).await;
    let fetch =
        GroupRequest::FetchOffsets { group: "readers".into(), partitions: None, caller: None };
    let reply = broker.ask(Request::Group(SHARD, fetch.into())).await;
    assert!(matches!(reply, Reply::Group(Err(Refusal::CatchingUp))), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn a_catalog_from_before_gives_the_offsets_of_a_topic_only_if_the_log_still_has_it() {
    let mut broker = Broker::found().await;
    broker.create("routes", 1).await;
    let routes = broker.view.as_ref().unwrap().catalog.topic("routes").unwrap().id;
    let routes = PartitionId::new(routes, 0);
    assert!(broker.commit(&[SCANS, routes], 0).await);
    let before = catalog_so_far(&broker);
    broker.ask(Request::Catalog(Command::DeleteTopicById(routes.topic))).await;
    broker.run_and_archive().await;

    // By now its name may be another topic's, which has offsets.
    let mut broker = restart_with(broker, &before).await;
    let mut ask = async |partitions| {
        let (group, partitions) = ("readers".into(), Some(partitions));
        let fetch = GroupRequest::FetchOffsets { group, partitions, caller: None };
        broker.ask(Request::Group(SHARD, fetch.into())).await
    };
    let reply = ask(vec![SCANS, routes]).await;
    assert!(matches!(reply, Reply::Group(Err(Refusal::CatchingUp))), "{reply:?}");
    let reply = ask(vec![SCANS]).await;
    let Reply::Group(Ok(GroupReply::Offsets(offsets))) = reply else { panic!("{reply:?}") };
    assert!(matches!(offsets[..], [(SCANS, Some(_))]), "{offsets:?}");
}

/// A consumer asks for stable offsets, so this question comes before each of its fetches of offsets.
#[tokio::test(start_paused = true)]
async fn a_catalog_from_before_still_says_which_offsets_are_unstable() {
    let mut broker = Broker::found().await;
    let before = catalog_so_far(&broker);
    for topic in 1..=9 {
        broker.create(&format!("topic-{topic}"), 1).await;
    }
    assert!(broker.commit(&[SCANS], 0).await);

    let mut broker = restart_with(broker, &before).await;
    let reply = broker.ask(fetch_of_scans_offset()).await;
    assert!(matches!(reply, Reply::Group(Ok(GroupReply::Offsets(_)))), "{reply:?}");
    let unstable = GroupRequest::Unstable { group: "readers".into(), partitions: None };
    let reply = broker.ask(Request::Group(SHARD, unstable.into())).await;
    assert!(matches!(reply, Reply::Group(Ok(GroupReply::Unstable(_)))), "{reply:?}");
}

/// Deletes the topic, and returns what would bring it back under that name.
async fn delete_scans(broker: &mut Broker, name: &str) -> Request {
    broker.ask(Request::Catalog(Command::DeleteTopicById(SCANS.topic))).await;
    let (deletion, _) = broker.view.as_ref().unwrap().catalog.deleted_topics().next().unwrap();
    Request::Catalog(Command::UndeleteTopic { deletion, name: name.into() })
}

fn fetch_of_scans_offset() -> Request {
    let (group, partitions) = ("readers".into(), Some(vec![SCANS]));
    Request::Group(SHARD, GroupRequest::FetchOffsets { group, partitions, caller: None }.into())
}

#[tokio::test(start_paused = true)]
async fn a_topic_that_is_deleted_or_back_under_another_name_is_not_served_by_its_old_name() {
    for is_back in [false, true] {
        let mut broker = Broker::found().await;
        let before = catalog_so_far(&broker);
        let undelete = delete_scans(&mut broker, "old-scans").await;
        if is_back {
            broker.ask(undelete).await;
        }
        broker.create("scans", 1).await;

        let mut broker = restart_with(broker, &before).await;
        assert!(broker.produce().await.is_err(), "it took a record of the later topic");
        assert_eq!(bounds(&mut broker).await, Err(Refusal::NotLeader));
        assert!(!broker.commit(&[SCANS], 0).await);
        let reply = broker.ask(fetch_of_scans_offset()).await;
        assert!(matches!(reply, Reply::Group(Err(Refusal::CatchingUp))), "{reply:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_is_not_read_from_a_log_that_has_yet_to_hear_that_its_topic_is_back() {
    let mut broker = Broker::found().await;
    assert!(broker.commit(&[SCANS], 0).await);
    let undelete = delete_scans(&mut broker, "scans").await;
    let shard = broker.written.iter().filter(|(log, _)| *log != LogId::Catalog);
    let shard_so_far = Vec::from_iter(shard.cloned());
    broker.ask(undelete).await;

    // It comes back with the shard's log as it was, and no room for the next assignment.
    broker.log.write(&shard_so_far).unwrap();
    let mut broker = Broker::new(broker.disk, BootId(3));
    broker.pretended_space = Some(weir_log::Space { pool: 0, ..broker.log.space() });
    broker.run().await;
    let reply = broker.ask(fetch_of_scans_offset()).await;
    assert!(matches!(reply, Reply::Group(Err(Refusal::CatchingUp))), "{reply:?}");
}
