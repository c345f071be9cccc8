//! Who decides, when the catalog has just been revived with one voter.

use weir_archive::revive;
use weir_bucket::MemoryBucket;
use weir_catalog::{BrokerInfo, Command, Founding};
use weir_types::ClusterVersion;

use super::*;
use crate::{BrokerReport, LogReport};

const ME: BrokerId = BrokerId(0);

/// A process that has just started, leads that catalog, and has written its marker.
async fn survivor() -> (BucketCheck, Catalog, PeerTable) {
    let (cluster, version) = (ClusterId(1), ClusterVersion::FIRST);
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
