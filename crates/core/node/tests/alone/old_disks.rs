//! A log that was lost or rolled back is not taken for the current one (P1, P9).

use std::collections::VecDeque;

use weir_catalog::{Command, Rejection};
use weir_log::Change;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

const OTHER: BrokerId = BrokerId(1);

#[tokio::test(start_paused = true)]
async fn a_shard_whose_every_log_ends_before_its_recorded_history_stops() {
    let mut broker = Broker::found().await;
    let old_log = broker.written.iter().filter(|(log, _)| *log != LogId::Catalog);
    let old_log: Vec<_> = old_log.cloned().collect();
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    assert_eq!(broker.produce().await, Ok(Offset(1)));
    assert!(broker.view.as_ref().unwrap().catalog.recorded_end(SHARD) > LogIndex(0));

    broker.log.write(&old_log).unwrap();
    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    assert_eq!(broker.produce().await, Err(Refusal::NoMajority));
    let bounds = broker.ask(Request::Lookup(vec![(SCANS, Lookup::Bounds)])).await;
    assert!(matches!(&bounds, Reply::Found(found) if found[0].is_err()), "{bounds:?}");
    assert!(broker.view.unwrap().brokers[&ME].troubles.concat().contains("revive"));
}

/// Two copies of one disk go on apart, in the same term. One seals an entry of two records. The other
/// acknowledges so many `entries` of one. Then that shard's log meets the first one's catalog.
async fn meet_the_history_of_a_fork(entries: u64) {
    let mut base = Broker::found().await;
    let mut fork = Broker::start(base.disk.duplicate(), BootId(3)).await;
    let two = BatchBuilder::default().record(Timestamp(1), b"a").record(Timestamp(1), b"b");
    assert_eq!(fork.send(two.build()).await, Ok(Offset(0)));

    let mut other = Broker::start(base.disk.duplicate(), BootId(4)).await;
    other.held_uploads = Some(VecDeque::new());
    for _ in 1..entries {
        let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
        other.turns_to_answer(Request::Produce(vec![(SCANS, batch)])).await;
    }
    assert_eq!(other.produce().await, Ok(Offset(entries - 1)));

    let catalog = fork.written.into_iter().filter(|(log, _)| *log == LogId::Catalog);
    let shard = other.written.into_iter().filter(|(log, _)| *log != LogId::Catalog);
    base.log.write(&Vec::from_iter(catalog.chain(shard))).unwrap();
    let mut broker = Broker::start(base.disk, BootId(5)).await;
    broker.archive().await;
    let answer = broker.produce().await;
    let view = broker.view.unwrap();
    assert_eq!(view.catalog.history().sealed_end(SCANS), Offset(2));
    let troubles = view.brokers[&ME].troubles.concat();
    assert_eq!(answer, Err(Refusal::NoMajority), "it takes the history for its own: {troubles}");
    assert!(troubles.contains("another log's records"), "{troubles}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_cut_elsewhere_than_a_forks_history_takes_no_record() {
    meet_the_history_of_a_fork(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_cut_at_the_same_index_and_term_as_a_fork_takes_no_record() {
    meet_the_history_of_a_fork(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_fresh_seed_does_not_pass_for_a_log_that_was_lost() {
    let written = Broker::found().await.written;
    let catalog: Vec<_> = written.into_iter().filter(|(log, _)| *log == LogId::Catalog).collect();
    // The hint of what is committed may be lost, and the catalog then shows the seed as unclaimed.
    let ends = catalog.iter().filter_map(|(_, change)| match change {
        Change::Append(entries) => entries.last().map(|entry| entry.position.index.0),
        _ => None,
    });
    for hint in (1..=ends.max().unwrap()).map(LogIndex) {
        let disk = founded_disk();
        let is_hint = |(_, change): &(LogId, Change)| matches!(change, Change::Commit(_));
        let entries = catalog.iter().filter(|change| !is_hint(change)).cloned();
        let changes = Vec::from_iter(entries.chain([(LogId::Catalog, Change::Commit(hint))]));
        open(&disk, BootId(3)).0.write(&changes).unwrap();
        let mut broker = Broker::start(disk, BootId(4)).await;
        assert!(broker.produce().await.is_err(), "with the catalog committed to {hint}");
    }
}

/// Lets a single broker and broker 1 talk, and checks that the first says nothing of its logs, and goes on.
async fn assert_is_turned_away(mut single: Broker, mut other: Broker) {
    single.notify(Event::PeerUp(OTHER));
    other.notify(Event::PeerUp(BrokerId(9)));
    for _ in 0..200 {
        other.turn().await;
        std::mem::take(&mut other.sent).into_iter().for_each(|it| single.hear(OTHER, it.1));
        single.turn().await;
    }
    let view = single.view.clone().unwrap();
    assert_eq!(view.brokers[&ME].troubles, [Rejection::SingleBroker(OTHER).to_string()]);
    assert_eq!(view.catalog.brokers().len(), 1);
    for message in single.sent.iter().map(|(_, it)| format!("{it:?}")) {
        assert!(message.contains("holdings: {}") && message.contains("leading: {}"), "{message}");
    }
    assert!(single.produce().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_single_broker_turns_a_newcomer_away() {
    assert_is_turned_away(Broker::found().await, Broker::newcomer(OTHER)).await;
}

/// It was drained while it was away, so its log still names it as a voter. If the single broker's disk is
/// an old copy, that broker is a true voter, and to tell it otherwise would make its disk count as lost.
#[tokio::test(start_paused = true)]
async fn a_single_broker_neither_answers_nor_heeds_a_retired_one_that_takes_itself_for_a_voter() {
    let single =
        Broker::found_beside(OTHER, &[Command::Drain(OTHER), Command::Retire(OTHER)]).await;
    let mut changes = founding();
    for (_, change) in &mut changes {
        if let Change::Reset(checkpoint) = change {
            checkpoint.membership.voters.insert(OTHER);
        }
    }
    let disk = weir_wal::MemoryDisk::new(1);
    open(&disk, BootId(1)).0.write(&changes).unwrap();
    // It is first heard before the catalog's log has been read.
    let single = Broker::new(single.disk, BootId(3));
    assert_is_turned_away(single, Broker::start(disk, BootId(2)).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_single_broker_of_cluster_version_4_takes_no_retired_one_back() {
    let retire = [Command::Drain(OTHER), Command::Retire(OTHER)];
    let mut single = Broker::found_beside(OTHER, &retire).await;
    let reply = single.ask(Request::Catalog(Command::Undrain(OTHER))).await;
    assert!(matches!(reply, Reply::Catalog(Ok(Err(Rejection::SingleBroker(OTHER))))), "{reply:?}");
}

/// The look for a claim reads only the few dozen segments after a catalog's own.
#[tokio::test(start_paused = true)]
async fn a_single_brokers_old_disk_serves_nobody_however_long_before_the_growth_it_was_copied() {
    let bucket = std::sync::Arc::new(weir_bucket::MemoryBucket::new(1));
    let single = Broker::found().await;
    let mut catalog = weir_catalog::Catalog::clone(&single.view.as_ref().unwrap().catalog);
    weir_archive::claim_unused(&*bucket, &catalog).await.unwrap();
    for boot in (10..50).map(BootId) {
        catalog = weir_archive::revive(&*bucket, &catalog, [ME].into(), boot).await.unwrap();
    }
    let grown = weir_archive::grow(&*bucket, &catalog, 3, BootId(50)).await.unwrap();
    weir_archive::revive(&*bucket, &grown, [ME].into(), BootId(51)).await.unwrap();

    single.disk.power_loss();
    let mut old = Broker::new(single.disk, BootId(3));
    old.bucket = Some(bucket);
    old.run().await;
    assert!(old.produce().await.is_err());
    let view = old.view.unwrap();
    let troubles = view.brokers[&ME].troubles.concat();
    assert!(!view.caught_up && troubles.contains("a later generation"), "{troubles}");
}
