//! A log does not take a fork's sealed history for its own, though both were cut alike (P1, P3).

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use weir_bucket::MemoryBucket;
use weir_catalog::{Catalog, Command, Founding};
use weir_log::Change;
use weir_node::*;
use weir_proto::node as proto;
use weir_types::format::Format;
use weir_types::*;
use weir_wal::MemoryDisk;

use crate::broker::*;

const LOG: LogId = LogId::Shard(SHARD, Incarnation(0));
const OTHER: BrokerId = BrokerId(1);

pub(crate) async fn founded_at(version: ClusterVersion) -> Broker {
    let founding = Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1, version };
    let disk = MemoryDisk::new(1);
    open(&disk, BootId(1)).0.write(&first_changes(ME, &Catalog::found(founding))).unwrap();
    let mut broker = Broker::start(disk, BootId(2)).await;
    broker.create("scans", 1).await;
    broker
}

/// Runs on a copy of the disk, and restarts after each value, which cuts a range unless that is empty.
/// They are recorded, but not archived.
async fn go_on(base: &Broker, values: &[&str], bucket: &Arc<MemoryBucket>) -> Broker {
    let mut broker = Broker::start(base.disk.duplicate(), BootId(3)).await;
    broker.bucket = Some(bucket.clone());
    broker.checkpoint_to_upload = base.checkpoint_to_upload.clone();
    for (value, boot) in values.iter().zip(10..) {
        if !value.is_empty() {
            let batch = BatchBuilder::default().record(Timestamp(1), value.as_bytes()).build();
            broker.send(batch).await.unwrap();
        }
        let written = broker.written;
        broker = Broker::new(broker.disk, BootId(boot));
        (broker.bucket, broker.written) = (Some(bucket.clone()), written);
        broker.checkpoint_to_upload = base.checkpoint_to_upload.clone();
        broker.run().await;
    }
    broker
}

/// A broker that has just read its catalog, which has sealed the one log. Its shard has the other, as
/// changed by `edit`, on a disk that is slower than the bucket.
async fn meet(mut base: Broker, sealed: &[&str], own: &[&str], edit: fn(&mut Change)) -> Broker {
    let [bucket, elsewhere] = [1, 2].map(|seed| Arc::new(MemoryBucket::new(seed)));
    let mut fork = go_on(&base, sealed, &bucket).await;
    fork.run_and_archive().await;
    let catalog = fork.written.into_iter().filter(|(log, _)| *log == LogId::Catalog);
    let mut shard = go_on(&base, own, &elsewhere).await.written;
    shard.retain(|(log, _)| *log == LOG);
    shard.splice(..0, base.written.iter().filter(|(log, _)| *log == LOG).cloned());
    shard.iter_mut().for_each(|(_, change)| edit(change));
    base.log.write(&[(LOG, Change::Remove)]).unwrap();
    base.log.write(&Vec::from_iter(catalog.chain(shard))).unwrap();
    let mut broker = Broker::new(base.disk, BootId(5));
    (broker.bucket, broker.trusts_its_bucket, broker.reads_slowly) = (Some(bucket), true, true);
    while broker.view.as_ref().is_none_or(|it| it.catalog.recorded_end(SHARD) == LogIndex(0)) {
        broker.turn().await;
    }
    // A replica looks for the bucket's checkpoint once a second.
    broker.pause_for(Duration::from_secs(1));
    broker
}

fn as_it_is(_: &mut Change) {}

fn with_other_voters(change: &mut Change) {
    if let Change::Reset(checkpoint) = change {
        checkpoint.membership.voters.extend([OTHER, BrokerId(2)]);
    }
}

fn has_truncated(broker: &Broker) -> bool {
    let truncates = |it: &Change| matches!(it, Change::Truncate(_) | Change::Reset(_));
    broker.written.iter().any(|(log, change)| *log == LOG && truncates(change))
}

async fn assert_it_keeps_its_log_and_takes_no_record(mut broker: Broker) {
    broker.run().await;
    let answer = broker.produce().await;
    let troubles = broker.view.as_ref().unwrap().brokers[&ME].troubles.concat();
    let says_so = troubles.contains("another log's records");
    assert!(says_so && answer.is_err(), "it takes the history for its own: {answer:?}, {troubles}");
    assert!(!has_truncated(&broker), "it has dropped records that no bucket has");
}

#[tokio::test(start_paused = true)]
async fn a_log_knows_its_own_history_after_a_restart() {
    let values = ["scan", "span"];
    let mut broker = meet(Broker::found().await, &values, &values, as_it_is).await;
    broker.run().await;
    assert_eq!(broker.produce().await, Ok(Offset(2)));
    assert!(has_truncated(&broker));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_differs_from_a_forks_in_one_byte_takes_no_record() {
    let broker = meet(Broker::found().await, &["span"], &["scan"], as_it_is).await;
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_differs_from_a_forks_only_before_the_last_range_takes_no_record() {
    let broker = meet(Broker::found().await, &["span", "same"], &["scan", "same"], as_it_is).await;
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_forked_just_after_its_cluster_was_upgraded_takes_no_record() {
    let mut base = founded_at(ClusterVersion::OLDEST).await;
    base.ask(Request::Catalog(Command::Upgrade { to: ClusterVersion::NEWEST })).await;
    let broker = meet(base, &["span"], &["scan"], as_it_is).await;
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

#[tokio::test(start_paused = true)]
async fn a_leaderless_log_that_is_damaged_where_it_differs_from_a_forks_takes_no_record() {
    let broker =
        meet(Broker::found().await, &["the forks one"], &["soon damaged!"], as_it_is).await;
    let (file, at) = broker.disk.find(b"soon damaged!").unwrap();
    broker.disk.flip_bit(&file, at);
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

/// Only a disk from before a growth at cluster version 4 can seal in the same generation as a larger
/// cluster, and only an earlier build starts on that.
#[tokio::test(start_paused = true)]
async fn nor_does_one_that_has_lost_the_header_of_that_entry() {
    let mut base = Broker::found().await;
    let of_version_4 = sample::stored_samples("shard/checkpoint-with-digest").remove(0);
    base.checkpoint_to_upload = Some(of_version_4.into());
    let mut broker = meet(base, &["the forks one"], &["soon damaged!"], as_it_is).await;
    let (file, at) = broker.disk.find(b"soon damaged!").unwrap();
    (at - 80..=at).for_each(|at| broker.disk.flip_bit(&file, at));
    broker.run().await;
    let answer = broker.produce().await;
    assert!(answer.is_err(), "it takes the history for its own: {answer:?}");
    assert!(!has_truncated(&broker), "it has dropped records that no bucket has");
    let troubles = broker.view.unwrap().brokers[&ME].troubles.join("; ");
    assert!(troubles.contains("its log is damaged"), "{troubles}");
}

async fn meet_without_the_header(version: ClusterVersion) {
    let base = founded_at(version).await;
    let broker = meet(base, &["the forks one"], &["soon damaged!"], as_it_is).await;
    let (file, at) = broker.disk.find(b"soon damaged!").unwrap();
    (at - 80..=at).for_each(|at| broker.disk.flip_bit(&file, at));
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

/// Such a fork takes two leaders in one term, and so a false vouch or two disks that were rolled back at once.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it takes the history for its own")] // A known issue.
async fn a_log_that_has_lost_a_header_does_not_take_the_history_of_a_fork_at_version_6() {
    meet_without_the_header(ClusterVersion::SIXTH).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it takes the history for its own")] // A known issue.
async fn a_log_that_has_lost_a_header_does_not_take_the_history_of_a_fork_at_version_7() {
    meet_without_the_header(ClusterVersion::SEVENTH).await;
}

#[tokio::test(start_paused = true)]
async fn a_leaderless_log_that_is_damaged_knows_its_own_history() {
    let values = ["scan", "soon damaged!", "span"];
    let mut broker = meet(Broker::found().await, &values, &values, as_it_is).await;
    let (file, at) = broker.disk.find(b"soon damaged!").unwrap();
    broker.disk.flip_bit(&file, at);
    broker.run().await;
    assert_eq!(broker.produce().await, Ok(Offset(3)));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_restarts_does_not_skip_to_a_forks_checkpoint() {
    let broker = meet(Broker::found().await, &["span"; 5], &["scan"; 5], with_other_voters).await;
    assert_it_keeps_its_log_and_takes_no_record(broker).await;
}

#[tokio::test(start_paused = true)]
async fn a_revival_does_not_seal_a_logs_later_ranges_after_a_forks() {
    let (sealed, own) = (["span"], ["scan", "later"]);
    let mut broker = meet(Broker::found().await, &sealed, &own, with_other_voters).await;
    broker.run().await;
    broker.revive(LOG).await;
    let view = broker.view.unwrap();
    assert_eq!(view.catalog.history().sealed_end(SCANS), Offset(1));
    let failure = &view.brokers[&ME].reviving[&LOG];
    assert!(failure.as_ref().is_some_and(|it| it.contains("--from")), "{failure:?}");
}

/// As when all its disks were put back, and have since only held elections.
#[tokio::test(start_paused = true)]
async fn a_diverged_log_that_has_no_records_beyond_the_history_is_revived() {
    for elections in 1..6 {
        let own = vec![""; elections];
        let mut broker = meet(Broker::found().await, &["span"], &own, with_other_voters).await;
        broker.run().await;
        broker.revive(LOG).await;
        let catalog = &broker.view.unwrap().catalog;
        assert_eq!(catalog.shards()[&SHARD].incarnation, Incarnation(1), "after {elections}");
    }
}

/// A follower has a long way to go on its disk. Returns whether it skips to the bucket's checkpoint, if
/// its leader has found the log sealed to so many entries before that.
async fn skips_if_its_leader_lacks(entries: u64, is_damaged: bool) -> bool {
    let values = ["scan", "soon damaged", "scan", "scan", "scan", "scan", "scan", "scan"];
    let mut broker =
        meet(Broker::found_beside(OTHER, &[]).await, &values, &values, with_other_voters).await;
    if is_damaged {
        let (file, at) = broker.disk.find(b"soon damaged").unwrap();
        broker.disk.flip_bit(&file, at);
    }
    for _ in 0..10 {
        broker.turn().await;
        let view = broker.view.as_ref().unwrap();
        let sealed = Some(LogIndex(view.catalog.recorded_end(SHARD).0.saturating_sub(entries)));
        let (leader, term, members) = (Some(OTHER), Term(9), vec![ME, OTHER]);
        broker.hear(OTHER, leading(LogReport { leader, term, members, sealed, ..<_>::default() }));
    }
    let end = broker.view.unwrap().catalog.recorded_end(SHARD);
    let skips = |it: &Change| matches!(it, Change::Truncate(to) if to.position.index == end);
    broker.written.iter().any(|(log, change)| *log == LOG && skips(change))
}

fn leading(report: LogReport) -> PeerMessage {
    let heartbeat = proto::BrokerHeartbeat {
        broker: Some(BrokerReport::default().to_proto()),
        leading: vec![proto::LedLog { log: Some(LOG.to_proto()), report: Some(report.to_proto()) }],
        ..Default::default()
    };
    let body = Some(proto::peer_message::Body::Heartbeat(heartbeat));
    let head = proto::PeerMessage { body }.encode_to_vec();
    let lengths = [ClusterVersion::NEWEST.0, head.len() as u32].map(u32::to_le_bytes);
    PeerMessage::decode([lengths.concat(), head].concat().into()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_follower_skips_what_is_sealed_only_on_its_leaders_word() {
    for is_damaged in [false, true] {
        assert!(skips_if_its_leader_lacks(0, is_damaged).await, "damaged: {is_damaged}");
        assert!(!skips_if_its_leader_lacks(1, is_damaged).await, "damaged: {is_damaged}");
    }
}
