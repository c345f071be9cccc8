//! Who decides, when the catalog has just been revived with one voter, and what the others' reports change.

use weir_archive::revive;
use weir_bucket::MemoryBucket;
use weir_catalog::{BrokerInfo, Command, Founding};
use weir_types::ClusterVersion;

use super::*;
use crate::{BrokerReport, LogReport};

const ME: BrokerId = BrokerId(0);

/// A process that has just started, leads that catalog, and has written its marker.
async fn survivor() -> (BucketCheck, Catalog, PeerTable) {
    let (cluster, version) = (ClusterId(1), ClusterVersion::OLDEST);
    let mut lost =
        Catalog::found(Founding { cluster, brokers: 3, shards: 1, replicas: 3, version });
    for broker in (0..3).map(BrokerId) {
        lost.apply(Command::Register { broker, info: BrokerInfo::default() }).unwrap();
    }
    let catalog = revive(&MemoryBucket::new(1), &lost, [ME].into(), BootId(1)).await.unwrap();

    let mut peer_table = PeerTable::default();
    peer_table.brokers.insert(ME, BrokerReport::default());
    peer_table.logs.insert(LogId::Catalog, LogReport { leader: Some(ME), ..LogReport::default() });
    let mut check = BucketCheck::new(ME, BootId(2));
    check.has_looked_for_all = true;
    check.finished(Moment::START, Checked::Own(Ok(())), &catalog, &peer_table);
    (check, catalog, peer_table)
}

#[tokio::test]
async fn the_only_voter_waits_for_the_other_brokers_and_they_outvote_it() {
    let (check, catalog, mut peer_table) = survivor().await;
    assert_eq!(check.verdict(Moment::START, &catalog, &peer_table), None);

    let answers = vec![(check.report.question.unwrap(), false)];
    let bucket = BucketReport { answers, ..BucketReport::default() };
    let report = BrokerReport { bucket, ..BrokerReport::default() };
    peer_table.brokers.extend([1, 2].map(|id| (BrokerId(id), report.clone())));
    assert_eq!(check.verdict(Moment::START, &catalog, &peer_table), Some(false));
}

#[tokio::test]
async fn the_only_broker_that_is_left_goes_on_alone() {
    let (check, catalog, peer_table) = survivor().await;
    assert_eq!(check.verdict(Moment::START + ANSWERS_TAKE, &catalog, &peer_table), Some(true));
}

#[tokio::test]
async fn no_majority_confirms_a_bucket_that_was_judged_by_the_catalog_that_the_process_began_with()
{
    let (mut check, catalog, peer_table) = survivor().await;
    check.has_looked_for_all = false;
    assert_eq!(check.verdict(Moment::START + ANSWERS_TAKE, &catalog, &peer_table), None);
}

const OTHER: BrokerId = BrokerId(1);

/// It has the bucket in reach, and its question stands.
fn other(standing: BucketStanding) -> BrokerReport {
    let marker = Marker { cluster: ClusterId(1), broker: OTHER, boot_id: BootId(3) };
    let question = Some(Question { marker, round: 1 });
    let bucket = BucketReport { standing, is_in_reach: true, question, ..Default::default() };
    BrokerReport { bucket, ..BrokerReport::default() }
}

/// One that is not confirmed only reads, so it is in reach while the bucket refuses every PUT.
#[tokio::test]
async fn a_broker_stands_aside_only_for_one_that_could_seal() {
    for standing in [BucketStanding::Unconfirmed, BucketStanding::Confirmed] {
        let (mut check, _, mut peer_table) = survivor().await;
        check.stand(BucketStanding::Confirmed, None);
        peer_table.brokers.insert(OTHER, other(standing));
        for seconds in [0, 60] {
            check
                .compare_with_the_others(Moment::START + Duration::from_secs(seconds), &peer_table);
        }
        assert_eq!(check.aside.is_aside(), standing == BucketStanding::Confirmed);
    }
}

/// The marker may be that of a process which has died since it was last heard.
#[tokio::test]
async fn one_missing_marker_stops_the_writing_and_blames_no_bucket() {
    let (mut check, catalog, mut peer_table) = survivor().await;
    let (catalog, report) = (Arc::new(catalog), other(BucketStanding::Confirmed));
    let missing = Checked::Peer(report.bucket.question.unwrap(), Some(false));
    check.stand(BucketStanding::Confirmed, None);
    check.stage = Stage::Resting { until: Moment::NEVER };
    peer_table.brokers.insert(OTHER, report);
    check.poll(Moment::START, &catalog, &peer_table, &mut Output::for_test());
    check.finished(Moment::START, missing, &catalog, &peer_table);
    check.compare_with_the_others(Moment::START, &peer_table);

    assert!(!check.may_write(&peer_table));
    assert!(check.trouble().unwrap().ends_with("is asking the others again"));
}

/// A known issue, so it is expected to fail. Such a broker cannot write its marker again.
#[tokio::test]
#[should_panic(expected = "it stops sealing")]
async fn the_missing_marker_of_a_broker_that_has_lost_the_bucket_stops_no_other() {
    let (mut check, catalog, mut peer_table) = survivor().await;
    let (catalog, mut report) = (Arc::new(catalog), other(BucketStanding::Confirmed));
    report.bucket.is_in_reach = false;
    let missing = Checked::Peer(report.bucket.question.unwrap(), Some(false));
    check.stand(BucketStanding::Confirmed, None);
    check.stage = Stage::Resting { until: Moment::NEVER };
    peer_table.brokers.insert(OTHER, report);
    check.poll(Moment::START, &catalog, &peer_table, &mut Output::for_test());
    check.finished(Moment::START, missing, &catalog, &peer_table);
    check.compare_with_the_others(Moment::START, &peer_table);

    assert!(check.may_write(&peer_table), "it stops sealing");
}

/// Maintenance begins afresh whenever its broker may not write, if only for a moment.
#[tokio::test]
async fn a_peer_that_comes_and_goes_does_not_interrupt_writing() {
    let (mut check, catalog, mut peer_table) = survivor().await;
    let (catalog, report) = (Arc::new(catalog), other(BucketStanding::Confirmed));
    let poll = |check: &mut BucketCheck, peer_table: &PeerTable| {
        check.poll(Moment::START, &catalog, peer_table, &mut Output::for_test())
    };
    check.stand(BucketStanding::Confirmed, None);
    peer_table.brokers.insert(OTHER, report.clone());
    poll(&mut check, &peer_table);
    assert!(!check.may_write(&peer_table));
    let found = Checked::Peer(report.bucket.question.unwrap(), Some(true));
    check.finished(Moment::START, found, &catalog, &peer_table);

    peer_table.brokers.remove(&OTHER);
    poll(&mut check, &peer_table);
    assert_eq!(check.report(Moment::START, &peer_table).answers, []);
    peer_table.brokers.insert(OTHER, report);
    assert!(check.may_write(&peer_table));
}
