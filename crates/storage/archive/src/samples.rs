//! The archive's objects and their keys, held against their checked-in encodings.

use weir_bucket::MemoryBucket;
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, BrokerInfo, Catalog, Command, Founding};
use weir_types::format::Format;
use weir_types::sample::check_sample_bytes;
use weir_types::*;

use crate::archived_catalog;
use crate::store::Archive;

const FOUNDING: Founding = Founding {
    cluster: ClusterId(0xfeed_face_cafe_f00d),
    brokers: 5,
    shards: 1,
    replicas: 3,
    version: ClusterVersion::FIRST,
};

#[tokio::test]
async fn the_archives_objects_and_their_keys_keep_their_encoding() {
    let (bucket, first) = (MemoryBucket::new(1), ArchiveSegmentNumber::FIRST);
    let (archive, founded) = (Archive::of(&bucket, FOUNDING), Catalog::found(FOUNDING));
    archive.fill(founded.first_segment()).await.unwrap();
    archive.write_snapshot(&founded).await.unwrap();
    archive.give_notice(ArchiveSegmentNumber(12)).await.unwrap();
    for (folder, number) in [("slots", 0), ("snapshots", 0), ("notices", 12)] {
        let key = format!("archive/{folder}/{number:020}");
        let object = bucket.peek(&key).unwrap();
        for stored in check_sample_bytes(&format!("catalog/archive-{folder}"), &object) {
            bucket.replace(&key, Some(stored.into()));
            assert_eq!(archive.existing_segment(first).await.unwrap(), founded.first_segment());
            assert_eq!(archive.snapshot(first).await.unwrap().encode(), founded.encode());
        }
    }
}

#[tokio::test]
async fn a_snapshot_of_a_later_cluster_version_is_refused_by_name_whatever_it_holds() {
    let later = ClusterVersion::NEWEST.0 + 1;
    let mut catalog = Catalog::found(Founding { brokers: 1, replicas: 1, ..FOUNDING });
    let (name, settings) = ("scans".into(), Vec::new());
    catalog.apply(Command::Register { broker: BrokerId(0), info: BrokerInfo::default() }).unwrap();
    catalog
        .apply(Command::CreateTopic { name, partitions: 1, settings, validate_only: false })
        .unwrap();
    let mut stored = catalog.to_proto();
    stored.cluster_version = ClusterVersion(later).to_proto();
    stored.topics[0].settings.as_mut().unwrap().given.insert("of.later".into(), "days".into());
    let body = [&[4][..], &prost::Message::encode_to_vec(&stored)].concat();
    let (bucket, key) = (MemoryBucket::new(1), format!("archive/snapshots/{:020}", 12));
    bucket.replace(&key, Some([&body[..], &crc32c(&body).to_be_bytes()].concat().into()));
    let refusal = archived_catalog(&bucket).await.unwrap_err();
    assert_eq!(refusal, ArchiveError::TooNew(ClusterVersion(later)));
}

#[tokio::test]
async fn every_key_but_the_first_names_a_cluster_that_was_founded_at_version_5() {
    let founding = Founding { cluster: ClusterId(77), version: ClusterVersion::FIFTH, ..FOUNDING };
    let bucket = MemoryBucket::new(1);
    let archive = Archive::of(&bucket, founding);
    archive.fill(Catalog::found(founding).first_segment()).await.unwrap();
    archive.give_notice(ArchiveSegmentNumber(12)).await.unwrap();
    let keys = ["archive/notices/00000000000000000012-c77", "archive/slots/00000000000000000000"];
    assert_eq!(bucket.keys(), keys);
}
