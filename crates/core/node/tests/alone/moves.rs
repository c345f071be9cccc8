//! A partition that is on its way to another shard.

use weir_catalog::{Catalog, Command};
use weir_node::{Reply, Request};
use weir_types::*;

use crate::broker::*;

#[tokio::test(start_paused = true)]
async fn a_partition_that_was_being_moved_takes_records_while_the_catalog_is_down() {
    lose_the_catalog_when(|catalog| catalog.shard_of(SCANS) == Some(ShardId(1))).await;
}

/// A known issue, so it is expected to fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the partition is down: Err(NotLeader)")]
async fn so_it_does_if_the_catalog_fails_just_before_it_commits_the_hand_over() {
    let mut seals = std::collections::BTreeSet::new();
    // The move's first seal clears the log, and its second has the frozen partition's last records.
    lose_the_catalog_when(|catalog| {
        seals.insert(catalog.recorded_end(ShardId(0)));
        seals.len() == 3
    })
    .await;
}

async fn lose_the_catalog_when(mut is_due: impl FnMut(&Catalog) -> bool) {
    let (mut broker, to) = (Broker::found().await, ShardId(1));
    broker.create("parcels", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.run_and_archive().await;
    assert_eq!(broker.produce().await, Ok(Offset(0)));

    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to })).await;
    for turns in 0.. {
        let catalog = broker.view.as_ref().unwrap().catalog.clone();
        if is_due(&catalog) {
            break;
        }
        assert!(turns < 10_000, "the move never came so far");
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        if turns % 10 == 0 {
            broker.tell(Request::Catalog(Command::Archived { segment, through }));
        }
        broker.turn().await;
    }

    // The bucket is well, but the catalog commits nothing more.
    broker.held_catalog_flushes = Some(Vec::new());
    broker.run_and_archive().await;
    broker.run_and_archive().await;
    let batch = BatchBuilder::default().record(Timestamp(1), b"parcel").build();
    let other = broker.ask(Request::Produce(vec![(PartitionId::new(TopicId(1), 0), batch)])).await;
    assert!(matches!(&other, Reply::Produced(it) if it[0].is_ok()), "another takes {other:?}");
    let while_down = broker.produce().await;

    broker.release_the_catalog();
    broker.run_and_archive().await;
    let next = Offset(1 + u64::from(while_down.is_ok()));
    assert_eq!(broker.produce().await, Ok(next), "the catalog's return ends it");
    assert!(while_down.is_ok(), "the partition is down: {while_down:?}");
}
