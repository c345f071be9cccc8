//! What was written can be read, by this leader and by the next.

use std::time::Duration;

use weir_log::Change;
use weir_node::*;
use weir_shard::{Applied, Shard};
use weir_types::*;

use crate::broker::*;

#[tokio::test(start_paused = true)]
async fn a_range_that_is_being_uploaded_is_served_without_reading_the_log() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    broker.run().await;

    let partitions = vec![FetchPartition { partition: SCANS, offset: Offset(0), max_bytes: 1000 }];
    let max_wait = Duration::ZERO;
    let fetch = Fetch { partitions, min_bytes: 1, max_bytes: 1000, max_wait, ..Fetch::default() };
    let Reply::Fetched(fetched) = broker.ask(Request::Fetch(fetch)).await else { panic!() };
    let records = &fetched[0].as_ref().unwrap().records;
    assert!(matches!(records, Records::Tail(slices) if !slices.is_empty()), "{records:?}");
}

#[tokio::test(start_paused = true)]
async fn a_commit_enters_the_log_after_the_assignment_that_names_its_topic() {
    let mut broker = Broker::found().await;
    let new = PartitionId::new(TopicId(1), 0);
    // The catalog applies the creation in the very turn in which the commit arrives.
    broker.tell(creation("new", 1));
    broker.turn().await;
    assert!(broker.commit(&[new], 0).await);

    let mut successor = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    let mut knew_the_topic = Vec::new();
    for (log, change) in &broker.written {
        let (LogId::Shard(..), Change::Append(entries)) = (log, change) else { continue };
        for entry in entries {
            if let Applied::Group(_) = successor.apply(entry, |_, _, _| {}).unwrap() {
                knew_the_topic.push(successor.bounds(new).is_some());
            }
        }
    }
    assert_eq!(knew_the_topic, [true]);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_that_searches_many_batches_leaves_the_node_turns_in_between() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    let time = Lookup::Time(weir_types::Since::Dated(Timestamp(0)));
    let searches = || Request::Lookup(vec![(SCANS, time); 200]);

    let Reply::Found(found) = broker.ask(searches()).await else { panic!() };
    assert!(
        found.into_iter().all(|found| found.unwrap().record(time).unwrap().offset == Offset(0))
    );
    assert!(broker.turns_to_answer(searches()).await >= 25);
    assert!(broker.turns_to_answer(Request::Lookup(vec![(SCANS, Lookup::Bounds); 100])).await < 5);
}

/// Its index is forgotten later, and one shard at a time. A reader would take what is gone for a hole.
#[tokio::test(start_paused = true)]
async fn a_deleted_topic_is_not_read_by_what_is_left_of_its_index() {
    let mut broker = Broker::found().await;
    broker.produce().await.unwrap();
    assert!(broker.view.as_ref().unwrap().history_of(SCANS).is_some());

    broker.ask(Request::Catalog(weir_catalog::Command::DeleteTopic { name: "scans".into() })).await;
    let view = broker.view.unwrap();
    assert_eq!(view.catalog.history().sealed_end(SCANS), Offset(1));
    assert!(view.history_of(SCANS).is_none());
}
