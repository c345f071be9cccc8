//! A revived shard keeps all that its survivor holds, and reuses no offset (P1, P3).

use std::collections::VecDeque;

use weir_bucket::MemoryBucket;
use weir_log::{Change, Space};
use weir_node::{Lookup, Reply, Request};
use weir_types::*;

use crate::broker::*;
use crate::unsealed::OneKeyHangs;

const LOG: LogId = LogId::Shard(SHARD, Incarnation(0));

/// Three ranges of one record each, none of them uploaded. Returns the writes to the shard's log.
async fn three_unsealed_ranges() -> (Broker, Vec<Change>) {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    for offset in 0..3 {
        assert_eq!(broker.produce().await, Ok(Offset(offset)));
    }
    let writes = broker.written.iter().filter(|(log, _)| *log == LOG);
    let writes = writes.map(|(_, change)| change.clone()).collect();
    (broker, writes)
}

/// The broker restarts, and so leads in a later term, in which it seals the first range alone.
async fn seal_the_first_range_in_a_later_term(broker: Broker) -> Broker {
    let mut broker = Broker::new(broker.disk, BootId(3));
    broker.held_uploads = Some(VecDeque::new());
    broker.run().await;
    broker.finish_an_upload().await;
    assert_eq!(broker.view.as_ref().unwrap().catalog.history().sealed_end(SCANS), Offset(1));
    broker
}

/// Leaves the log of a follower that made these writes, but heard of no commit, and whose two
/// peers are gone.
fn keep_as_a_follower(broker: &mut Broker, mut writes: Vec<Change>) {
    writes.retain(|change| !matches!(change, Change::Commit(_)));
    for change in &mut writes {
        if let Change::Reset(checkpoint) = change {
            checkpoint.membership.voters.extend([BrokerId(1), BrokerId(2)]);
        }
    }
    broker.log.write(&[(LOG, Change::Remove)]).unwrap();
    broker.log.write(&Vec::from_iter(writes.into_iter().map(|change| (LOG, change)))).unwrap();
}

/// Starts on such a log, and asks the broker to revive the shard.
async fn try_reviving_from(mut broker: Broker, writes: Vec<Change>) -> Broker {
    keep_as_a_follower(&mut broker, writes);
    let mut broker = Broker::start(broker.disk, BootId(4)).await;
    broker.revive(LOG).await;
    broker
}

/// Returns the sealed end once the shard is revived.
async fn revive_from(broker: Broker, writes: Vec<Change>) -> Offset {
    let broker = try_reviving_from(broker, writes).await;
    let catalog = &broker.view.as_ref().unwrap().catalog;
    assert_eq!(catalog.shards()[&SHARD].incarnation, Incarnation(1));
    catalog.history().sealed_end(SCANS)
}

#[tokio::test(start_paused = true)]
async fn records_that_may_not_have_been_committed_are_kept_beyond_the_hole() {
    let (broker, writes) = three_unsealed_ranges().await;
    assert_eq!(revive_from(broker, writes).await, Offset(UNSEALED_OFFSET_LIMIT + 3));
}

#[tokio::test(start_paused = true)]
async fn records_after_a_seal_are_kept_though_the_survivor_never_heard_of_its_leader() {
    let (broker, writes) = three_unsealed_ranges().await;
    let broker = seal_the_first_range_in_a_later_term(broker).await;
    assert_eq!(revive_from(broker, writes).await, Offset(UNSEALED_OFFSET_LIMIT + 3));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_replaced_before_the_last_seal_adds_nothing() {
    let (broker, mut writes) = three_unsealed_ranges().await;
    let broker = seal_the_first_range_in_a_later_term(broker).await;
    for change in &mut writes {
        match change {
            Change::Append(entries) => entries.iter_mut().for_each(|it| it.position.term.0 += 1),
            Change::Vote(vote) => vote.term.0 += 1,
            _ => {}
        }
    }
    assert_eq!(revive_from(broker, writes).await, Offset(1));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_begins_beyond_the_recorded_history_says_what_to_do() {
    let (broker, mut writes) = three_unsealed_ranges().await;
    for change in &mut writes {
        match change {
            Change::Append(entries) => entries.iter_mut().for_each(|it| it.position.index.0 += 50),
            Change::Reset(checkpoint) => checkpoint.position.index.0 += 50,
            _ => {}
        }
    }
    let mut broker = try_reviving_from(broker, writes).await;
    // `weir revive` gives up after a minute, but only if the failure is there whenever it looks.
    for _ in 0..1000 {
        broker.turn().await;
        let failure = &broker.view.as_ref().unwrap().brokers[&BrokerId(0)].reviving[&LOG];
        assert!(failure.as_ref().is_some_and(|it| it.contains("--from")), "{failure:?}");
    }
    assert_eq!(revive_from(broker, Vec::new()).await, Offset(0));
}

/// It begins from its seed, and only its first assignment brings the hole (P6).
#[tokio::test(start_paused = true)]
async fn a_revived_shard_gives_no_end_from_before_its_hole() {
    let mut broker = Broker::found().await;
    let bucket = Some(std::sync::Arc::new(weir_bucket::MemoryBucket::new(1)));
    broker.bucket = bucket.clone();
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    broker.held_uploads = Some(VecDeque::new());
    assert_eq!(broker.produce().await, Ok(Offset(1)));

    // The survivor lacks the second record, so the revival gives that up.
    keep_as_a_follower(&mut broker, Vec::new());
    let mut broker = Broker::new(broker.disk, BootId(4));
    broker.bucket = bucket;
    broker.run().await;
    broker.revive(LOG).await;

    let through = broker.view.as_ref().unwrap().catalog.version();
    let segment = broker.view.as_ref().unwrap().catalog.archive_end().next_segment;
    broker.tell(Request::Catalog(weir_catalog::Command::Archived { segment, through }));

    let revived = LogId::Shard(SHARD, Incarnation(1));
    let is_first_entry =
        |it: &(LogId, Change)| it.0 == revived && matches!(it.1, Change::Append(_));
    for _ in 0..500 {
        if !broker.written.iter().any(is_first_entry) {
            broker.turn().await;
        }
    }

    // A restart with no room for the assignment makes that moment last.
    let mut broker = Broker::new(broker.disk, BootId(5));
    broker.pretended_space = Some(Space { pool: 0, ..broker.log.space() });
    broker.run().await;
    let reply = broker.ask(Request::Lookup(vec![(SCANS, Lookup::Bounds)])).await;
    let Reply::Found(found) = reply else { panic!("{reply:?}") };
    let end = found[0].as_ref().ok().map(|it| it.end);
    assert!(end.is_none_or(|it| it >= Offset(2)), "an end from before the hole: {end:?}");
}

/// Its `Revive` may still be on its way, and would drop whatever it helped a leader to commit.
#[tokio::test(start_paused = true)]
async fn a_survivor_that_restarts_joins_no_election_before_it_has_read_its_catalog() {
    let (mut broker, writes) = three_unsealed_ranges().await;
    keep_as_a_follower(&mut broker, writes);
    let mut broker = Broker::new(broker.disk, BootId(5));
    broker.jobs_hang = true;
    broker.run().await;
    let is_for_the_shard = |it: &_| format!("{it:?}").contains(&format!("Replica({LOG:?}"));
    let said = Vec::from_iter(broker.sent.iter().filter(|(_, it)| is_for_the_shard(it)));
    assert!(said.is_empty(), "{said:?}");
}

/// For a moment it has heard nobody lately, not even itself, and would choose no voters.
#[tokio::test(start_paused = true)]
async fn a_broker_that_wakes_from_a_pause_claims_no_archive_before_it_has_looked_around() {
    let mut broker = Broker::found().await;
    let bucket = std::sync::Arc::new(weir_bucket::MemoryBucket::new(1));
    broker.bucket = Some(bucket.clone());
    broker.pause_for(std::time::Duration::from_secs(2));
    broker.revive(LogId::Catalog).await;
    assert!(!bucket.keys().iter().any(|key| key.starts_with("archive/")));
}

/// An earlier build goes on announcing that it leads a catalog which a claim has ended.
#[tokio::test(start_paused = true)]
async fn a_superseded_catalog_is_to_be_revived_whoever_says_that_it_leads_it() {
    let heartbeat = Broker::found_beside(BrokerId(1), &[]).await.heartbeat().await;
    let mut broker = Broker::found_beside(BrokerId(1), &[]).await;
    let supersede = weir_catalog::Command::Supersede { incarnation: Incarnation(0) };
    broker.ask(Request::Catalog(supersede)).await;
    for _ in 0..50 {
        broker.hear(BrokerId(1), heartbeat.clone());
        broker.turn().await;
        assert_eq!(broker.view.as_ref().unwrap().logs[&LogId::Catalog].leader, None);
    }
}

#[tokio::test(start_paused = true)]
async fn one_key_that_is_never_answered_does_not_stop_a_revival() {
    let (mut broker, writes) = three_unsealed_ranges().await;
    keep_as_a_follower(&mut broker, writes);
    let mut broker = Broker::start(broker.disk, BootId(4)).await;
    broker.held_uploads = Some(VecDeque::new());
    broker.revive(LOG).await;
    let (bucket, mut runs) = (OneKeyHangs(MemoryBucket::new(1), Default::default()), 0);
    while broker.run_an_upload_into(&bucket).await {
        runs += 1;
        assert!(runs < 20, "it still sends {:?}", bucket.1);
    }
    let sealed_end = broker.view.unwrap().catalog.history().sealed_end(SCANS);
    assert_eq!(sealed_end, Offset(UNSEALED_OFFSET_LIMIT + 3));
}

#[tokio::test(start_paused = true)]
async fn a_broker_without_a_catalog_can_be_asked_what_a_shards_revival_has_to_choose_from() {
    let mut empty = Broker::newcomer(BrokerId(1));
    empty.run().await;
    let stakes = empty.view.unwrap().stakes(LogId::Shard(SHARD, Incarnation(0)));
    assert!(stakes.down.is_empty() && stakes.up.iter().all(|it| it.keeps.index == 0), "{stakes:?}");
}
