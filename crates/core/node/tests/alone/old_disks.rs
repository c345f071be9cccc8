//! A log that was lost or rolled back is not taken for the current one (P1, P9).

use std::collections::VecDeque;

use weir_catalog::{BrokerInfo, Command};
use weir_log::{Change, Standing};
use weir_node::*;
use weir_types::*;

use crate::broker::*;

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
async fn nor_does_one_that_was_cut_at_the_same_index_and_term_as_the_fork() {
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

/// It was drained while it was away, so its log still names it as a voter.
#[tokio::test(start_paused = true)]
async fn a_retired_broker_does_not_make_a_sole_voters_good_disk_pass_for_old() {
    let (mut broker, retired) = (Broker::found().await, BrokerId(1));
    let info = BrokerInfo { knows: ClusterVersion::NEWEST, ..BrokerInfo::default() };
    broker.ask(Request::Catalog(Command::Register { broker: retired, info })).await;
    broker.ask(Request::Catalog(Command::Drain(retired))).await;
    broker.ask(Request::Catalog(Command::Retire(retired))).await;
    assert!(broker.view.as_ref().unwrap().catalog.is_retired(retired));

    let mut changes = founding();
    for (_, change) in &mut changes {
        if let Change::Reset(checkpoint) = change {
            checkpoint.membership.voters.insert(retired);
        }
    }
    let disk = weir_wal::MemoryDisk::new(1);
    open(&disk, BootId(1)).0.write(&changes).unwrap();
    let heartbeat = Broker::start(disk, BootId(2)).await.heartbeat().await;

    // It is heard before the catalog's log has been read.
    let mut broker = Broker::new(broker.disk, BootId(3));
    broker.jobs_hang = true;
    broker.run().await;
    broker.hear(retired, heartbeat);
    broker.run().await;
    let troubles = broker.view.as_ref().unwrap().brokers[&ME].troubles.concat();
    assert!(!troubles.contains("old disk"), "{troubles}");
}

/// This disk may be a fork, and that broker a true voter which has yet to apply its log. To tell it that
/// it is no voter would make its disk count as lost.
#[tokio::test(start_paused = true)]
async fn a_disk_that_runs_alone_answers_no_retired_broker_that_takes_itself_for_a_voter() {
    let (mut broker, retired) = (Broker::found().await, BrokerId(1));
    let info = BrokerInfo { knows: ClusterVersion::NEWEST, ..BrokerInfo::default() };
    broker.ask(Request::Catalog(Command::Register { broker: retired, info })).await;
    broker.ask(Request::Catalog(Command::Drain(retired))).await;
    broker.ask(Request::Catalog(Command::Retire(retired))).await;
    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    assert!(broker.produce().await.is_ok());

    let mut changes = founding();
    for (_, change) in &mut changes {
        if let Change::Reset(checkpoint) = change {
            checkpoint.membership.voters.insert(retired);
        }
    }
    let disk = weir_wal::MemoryDisk::new(1);
    open(&disk, BootId(1)).0.write(&changes).unwrap();
    let mut other = Broker::start(disk, BootId(2)).await;
    other.notify(Event::PeerUp(retired));
    broker.notify(Event::PeerUp(retired));
    for _ in 0..200 {
        other.turn().await;
        std::mem::take(&mut other.sent).into_iter().for_each(|it| broker.hear(retired, it.1));
        broker.turn().await;
    }
    assert!(broker.sent.is_empty(), "it has sent {} messages", broker.sent.len());
    assert!(broker.produce().await.is_ok());
}

/// The archive may hear of a second broker as soon as its registration is on the disk. From then on it
/// is no witness against a copy of that disk.
#[tokio::test(start_paused = true)]
async fn a_disk_that_has_a_second_brokers_registration_waits_for_that_broker() {
    let second = BrokerId(1);
    let (mut first, mut newcomer) = (Broker::found().await, Broker::newcomer(second));
    first.notify(Event::PeerUp(second));
    newcomer.notify(Event::PeerUp(ME));
    let mut image = first.disk.duplicate();
    for turn in 0.. {
        if first.view.as_ref().unwrap().catalog.brokers().contains_key(&second) {
            break;
        }
        assert!(turn < 1000, "it does not register");
        image = first.disk.duplicate();
        first.turn().await;
        newcomer.turn().await;
        std::mem::take(&mut first.sent).into_iter().for_each(|it| newcomer.hear(ME, it.1));
        std::mem::take(&mut newcomer.sent).into_iter().for_each(|it| first.hear(second, it.1));
    }

    image.power_loss();
    let mut old = Broker::start(image, BootId(3)).await;
    old.run().await;
    let view = old.view.unwrap();
    assert!(!view.caught_up, "it runs alone");
    assert_eq!(view.brokers[&ME].holdings[&LogId::Catalog].remains.standing, Standing::Unproven);
    assert_eq!(
        Vec::from_iter(view.advice().into_iter().next().map(|it| it.bring_back)),
        [[second]]
    );
}

/// A second broker that was never given anything cannot speak for the third.
#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_a_third_brokers_registration() {
    let (second, third) = (BrokerId(1), BrokerId(2));
    let (mut first, mut newcomer) = (Broker::found().await, Broker::newcomer(third));
    let info = BrokerInfo { knows: ClusterVersion::NEWEST, ..BrokerInfo::default() };
    first.ask(Request::Catalog(Command::Register { broker: second, info })).await;
    first.run_and_archive().await;
    first.sent.clear();
    first.notify(Event::PeerUp(third));
    newcomer.notify(Event::PeerUp(ME));
    let mut image = first.disk.duplicate();
    for turn in 0.. {
        if first.view.as_ref().unwrap().catalog.brokers().contains_key(&third) {
            break;
        }
        assert!(turn < 1000, "it does not register");
        image = first.disk.duplicate();
        first.turn().await;
        newcomer.turn().await;
        let sent = std::mem::take(&mut first.sent).into_iter();
        sent.filter(|it| it.0 == third).for_each(|it| newcomer.hear(ME, it.1));
        std::mem::take(&mut newcomer.sent).into_iter().for_each(|it| first.hear(third, it.1));
    }

    image.power_loss();
    let mut old = Broker::start(image, BootId(3)).await;
    old.run().await;
    let advice = old.view.unwrap().advice();
    assert_eq!(advice[0].bring_back, [second, third]);
}
