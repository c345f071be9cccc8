//! When a broker may start a shard's log with a vote, and when it may drop one (P1, P9).

use std::collections::BTreeSet;
use std::sync::Arc;

use prost::Message;
use weir_bucket::MemoryBucket;
use weir_catalog::Command;
use weir_log::{Change, Checkpoint};
use weir_node::*;
use weir_proto::node as proto;
use weir_types::format::Format;
use weir_types::*;

use crate::broker::*;

const LOG: LogId = LogId::Shard(SHARD, Incarnation(0));
const OTHER: BrokerId = BrokerId(1);

fn writes_to(log: LogId, broker: &Broker) -> impl Iterator<Item = &Change> {
    broker.written.iter().filter(move |(to, _)| *to == log).map(|(_, change)| change)
}

#[tokio::test(start_paused = true)]
async fn a_seed_is_not_claimed_before_it_is_on_the_disk() {
    let (incarnation, seeded_by) = (Incarnation(0), Some(BootId(2)));
    let claim = Command::ClaimSeed { shard: SHARD, incarnation, broker: ME, seeded_by };
    let claim = claim.to_proto().encode_to_vec();
    let is_claim = |change: &Change| {
        let Change::Append(entries) = change else { return false };
        entries.iter().any(|entry| entry.data.windows(claim.len()).any(|bytes| bytes == claim))
    };
    for flushes_hang_at in [None, Some(LOG)] {
        let mut broker = Broker::new(founded_disk(), BootId(2));
        broker.flushes_hang_at = flushes_hang_at;
        broker.run().await;
        assert_eq!(writes_to(LogId::Catalog, &broker).any(is_claim), flushes_hang_at.is_none());
    }
}

/// A broker whose seed process 2 has claimed. Its disk is put back to the `seed` that is made of that
/// process's first writes to the log.
async fn with_a_seed(seed: impl FnOnce(Vec<Change>) -> Vec<Change>) -> weir_wal::MemoryDisk {
    let mut broker = Broker::found().await;
    let written = Vec::from_iter(writes_to(LOG, &broker).take(5).cloned());
    assert!(matches!(written[2..], [Change::SeededBy(_), Change::Prove, Change::Vote(_)]));
    broker.log.write(&[(LOG, Change::Remove)]).unwrap();
    broker.log.write(&Vec::from_iter(seed(written).into_iter().map(|it| (LOG, it)))).unwrap();
    broker.disk
}

async fn rejoins_before_it_votes(disk: weir_wal::MemoryDisk) -> bool {
    let mut broker = Broker::start(disk, BootId(3)).await;
    let rejoins = matches!(writes_to(LOG, &broker).next(), Some(Change::Identify(_)));
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    rejoins
}

/// The grant may have gone to another disk, so this one must not vote on the strength of it.
#[tokio::test(start_paused = true)]
async fn a_seed_that_the_grant_does_not_name_rejoins_before_it_votes() {
    for name in [None, Some(Change::SeededBy(BootId(9)))] {
        let seed = |it: Vec<_>| [&it[..2], name.as_slice(), &[Change::Prove]].concat();
        assert!(rejoins_before_it_votes(with_a_seed(seed).await).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_was_granted_votes_after_a_crash_but_not_without_its_mark() {
    // The crash comes before the grant is on the disk, or after.
    for (writes, keeps_mark) in [(4, true), (5, true), (4, false), (5, false)] {
        let disk = with_a_seed(|it| it[..writes].to_vec()).await;
        if !keeps_mark {
            disk.power_loss();
        }
        assert_eq!(rejoins_before_it_votes(disk).await, !keeps_mark, "{writes}");
    }
}

/// The earlier process's claim may still be on its way.
#[tokio::test(start_paused = true)]
async fn a_seed_keeps_its_name_through_a_crash_and_gets_a_new_one_without_its_mark() {
    for (keeps_mark, name) in [(true, BootId(2)), (false, BootId(3))] {
        let mut broker = Broker::new(founded_disk(), BootId(2));
        broker.flushes_hang_at = Some(LOG);
        broker.run().await;
        if !keeps_mark {
            broker.disk.power_loss();
        }
        let view = Broker::start(broker.disk, BootId(3)).await.view.unwrap();
        assert_eq!(view.catalog.shards()[&SHARD].seeded_by[&ME], name);
    }
}

/// A replica that is dropped and started again must not pass for its former self. Its boot id shows
/// in the id that it draws for its disk.
#[tokio::test(start_paused = true)]
async fn each_replica_that_a_process_starts_has_a_boot_id_of_its_own() {
    let mut broker = Broker::found().await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: BTreeSet::new() })).await;
    broker.run_and_archive().await;
    broker.disk.power_loss();
    let broker = Broker::start(broker.disk, BootId(3)).await;
    let ids = broker.written.iter().filter_map(|written| match written {
        (LogId::Shard(..), Change::Identify(disk)) => Some(disk.id),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(ids).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_is_kept_though_the_catalog_has_not_heard_of_its_incarnation() {
    let (mut broker, later) = (Broker::found().await, LogId::Shard(SHARD, Incarnation(1)));
    let (position, membership, state) = Default::default();
    let tombstone = Change::Reset(Checkpoint { position, membership, state });
    broker.log.write(&[(later, tombstone)]).unwrap();
    assert_eq!(writes_to(later, &Broker::start(broker.disk, BootId(3)).await).count(), 0);
}

/// The other broker says that it leads the shard, and is its only member.
fn heartbeat() -> PeerMessage {
    let (leader, members) = (Some(OTHER), vec![OTHER]);
    let report = LogReport { leader, term: Term(9), members, ..LogReport::default() };
    let heartbeat = proto::BrokerHeartbeat {
        broker: Some(BrokerReport::default().to_proto()),
        leading: vec![proto::LedLog { log: Some(LOG.to_proto()), report: Some(report.to_proto()) }],
        ..Default::default()
    };
    message_of(heartbeat)
}

fn message_of(heartbeat: proto::BrokerHeartbeat) -> PeerMessage {
    let body = Some(proto::peer_message::Body::Heartbeat(heartbeat));
    let head = proto::PeerMessage { body }.encode_to_vec();
    let lengths = [ClusterVersion::NEWEST.0, head.len() as u32].map(u32::to_le_bytes);
    PeerMessage::decode([lengths.concat(), head].concat().into()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_log_is_not_dropped_on_the_word_of_the_catalog_or_of_a_brokers_heartbeat() {
    // Unless it drains, the planner gives this broker its replica back.
    let place = Command::Place { shard: SHARD, replicas: vec![OTHER] };
    let mut broker = Broker::found_beside(OTHER, &[Command::Drain(ME), place]).await;
    assert_eq!(broker.produce().await, Ok(Offset(0)));

    broker.hear(OTHER, heartbeat());
    broker.run().await;
    let view = broker.view.as_ref().unwrap();
    assert_eq!((view.replicas(SHARD), view.term(SHARD)), (&[OTHER][..], Term(9)));
    assert!(!writes_to(LOG, &broker).any(|it| matches!(it, Change::Dismiss(_) | Change::Remove)));
}

#[tokio::test(start_paused = true)]
async fn a_healthy_shard_is_not_said_to_be_beyond_repair() {
    let view = Broker::found().await.view.unwrap();
    assert!(!view.brokers[&ME].holdings[&LOG].remains.is_beyond_repair);
}

/// If the catalog were lost now, only the log would still know of the range (I6).
#[tokio::test(start_paused = true)]
async fn damage_does_not_make_a_replica_drop_a_range_whose_seal_is_not_archived() {
    let bucket = Some(Arc::new(MemoryBucket::new(1)));
    let mut broker = Broker::new(founded_disk(), BootId(2));
    broker.bucket = bucket.clone();
    broker.run().await;
    broker.create("scans", 1).await;
    let batch = BatchBuilder::default().record(Timestamp(1), b"to be damaged").build();
    assert_eq!(broker.send(batch).await, Ok(Offset(0)));
    assert!(broker.view.unwrap().catalog.recorded_end(SHARD) > LogIndex(0));

    let (file, at) = broker.disk.find(b"to be damaged").unwrap();
    broker.disk.flip_bit(&file, at);
    let mut broker = Broker::new(broker.disk, BootId(3));
    broker.bucket = bucket;
    broker.run().await;
    assert!(
        !writes_to(LOG, &broker).any(|it| matches!(it, Change::Truncate(_) | Change::Reset(_)))
    );
}

#[tokio::test(start_paused = true)]
async fn a_revived_catalog_with_a_damaged_checkpoint_is_not_dropped_as_an_earlier_one() {
    let (disk, mut changes) = (weir_wal::MemoryDisk::new(1), founding());
    let term = Incarnation(1).first_term();
    for (_, change) in &mut changes {
        match change {
            Change::Reset(checkpoint) => {
                checkpoint.position = Position { term, index: LogIndex(1 << 40) };
                checkpoint.state = "to be damaged".into();
            }
            Change::Vote(vote) => vote.term = term,
            Change::Provenance(provenance) => provenance.is_single = false,
            _ => {}
        }
    }
    open(&disk, BootId(1)).0.write(&changes).unwrap();
    let (file, at) = disk.find(b"to be damaged").unwrap();
    disk.flip_bit(&file, at);

    let mut broker = Broker::start(disk, BootId(2)).await;
    for (catalog_incarnation, is_dropped) in [(1, false), (2, true)] {
        let broker_report = Some(BrokerReport::default().to_proto());
        let heartbeat =
            proto::BrokerHeartbeat { broker: broker_report, catalog_incarnation, ..<_>::default() };
        broker.hear(OTHER, message_of(heartbeat));
        broker.run().await;
        let removal = writes_to(LogId::Catalog, &broker).find(|it| matches!(it, Change::Remove));
        assert_eq!(removal.is_some(), is_dropped);
    }
}

/// A catalog that is revived without the new shard may add it again, with other voters.
#[tokio::test(start_paused = true)]
async fn no_seed_is_written_for_a_shard_that_the_archive_does_not_know() {
    let (mut broker, added) = (Broker::found().await, LogId::Shard(ShardId(1), Incarnation(0)));
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: BTreeSet::new() })).await;
    broker.run().await;
    assert!(!writes_to(added, &broker).any(|it| matches!(it, Change::Reset(_))));
    broker.run_and_archive().await;
    assert!(writes_to(added, &broker).any(|it| matches!(it, Change::Reset(_))));
}

/// A rejoin stores a vote when its probation begins, and from then on the log is not taken for a seed.
#[tokio::test(start_paused = true)]
async fn a_seed_that_was_not_granted_is_not_current_after_a_crash_in_its_probation() {
    let unnamed = |it: Vec<_>| [&it[..2], &[Change::Prove]].concat();
    let broker = Broker::start(with_a_seed(unnamed).await, BootId(3)).await;
    let rejoin = writes_to(LOG, &broker).take_while(|it| !matches!(it, Change::Prove));
    let rejoin = Vec::from_iter(rejoin.cloned());
    assert!(rejoin.iter().any(|it| matches!(it, Change::Vote(_))));
    let disk = with_a_seed(|it| [unnamed(it), rejoin].concat()).await;
    assert_eq!(open(&disk, BootId(4)).1[&LOG].standing, weir_log::Standing::Unproven);
}

/// The seed's other voter is down, so only the proof can give it a vote.
#[tokio::test(start_paused = true)]
async fn a_seed_that_was_granted_votes_after_a_clean_stop_and_no_other_does() {
    for (name, turns_to_claim) in [(2, 1), (2, 1000), (9, 1), (9, 1000)] {
        let disk = with_a_seed(|mut it| {
            let Change::Reset(checkpoint) = &mut it[0] else { panic!("{:?}", it[0]) };
            checkpoint.membership.voters.insert(OTHER);
            it[2] = Change::SeededBy(BootId(name));
            it[..4].to_vec()
        });
        let (disk, stop) = (disk.await, weir_log::CleanStop { number: 1, boot_id: BootId(3) });
        open(&disk, stop.boot_id).0.close(stop).unwrap();
        disk.power_loss();
        let mut broker = Broker::new(disk, BootId(4));
        broker.claims_hang = true;
        for _ in 0..turns_to_claim {
            broker.turn().await;
        }
        let claimed = job::Finished::CleanStopClaimed(Ok(true));
        broker.notify(Event::Done(job::Done(LogId::Catalog, claimed)));
        broker.run().await;
        let standing = broker.view.unwrap().brokers[&ME].holdings[&LOG].remains.standing;
        assert_eq!(standing == weir_log::Standing::Current, name == 2, "{name} {turns_to_claim}");
    }
}
