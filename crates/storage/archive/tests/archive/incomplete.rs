//! A restore from a copy of the bucket has what had arrived there.

use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{
    Arrived, LocalBroker, check_has_checkpoints, restore_what_has_arrived, revive, verify,
};
use weir_bucket::download_checkpoint;
use weir_catalog::{ArchiveError, Command, Era};
use weir_index::ObjectKey;
use weir_shard::Shard;
use weir_types::{
    BootId, BrokerId, Generation, Incarnation, LogIndex, Offset, PartitionId, UNSEALED_OFFSET_LIMIT,
};

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;

/// Only what is newer than the last snapshot but one is looked for.
pub(crate) const NO_WINDOW: Duration = Duration::ZERO;

/// Of the keys that contain `part`, the one that is so far from the last.
pub(crate) fn lose(cluster: &Cluster, part: &str, from_the_last: usize) {
    let mut keys = cluster.keys(part);
    keys.sort_by_key(|key| ObjectKey::parse(key).map(|it| it.range.to));
    cluster.bucket.replace(&keys[keys.len() - 1 - from_the_last], None);
}

/// What the restore wrote after its claim.
fn lose_era(cluster: &Cluster, era: Era) {
    for number in [era.first_segment(), era.first_segment().next()] {
        cluster.keys(&format!("/{:020}", number.0)).iter().for_each(|key| lose(cluster, key, 0));
    }
}

pub(crate) async fn restored(old: &Cluster) -> Cluster {
    let arrived = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap();
    let by = BootId(old.draw());
    old.succeeded_by(
        restore_what_has_arrived(&old.bucket, &arrived, old.next_era(), 3, by).await.unwrap(),
    )
}

async fn sealed_without_checkpoints(ranges: usize) -> (Cluster, PartitionId) {
    let mut old = Cluster::found(1);
    // Whatever is late is then newer than the last snapshot but one, as it is with the default.
    old.config.segments_per_snapshot = 20;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let _maintenance = old.maintenance();
    old.seal(SHARD, ranges).await;
    settle().await;
    old.keys(".checkpoint").iter().for_each(|key| old.bucket.replace(key, None));
    (old, scans)
}

#[tokio::test(start_paused = true)]
async fn a_late_object_costs_only_what_came_after_it_and_the_cluster_goes_on() {
    for ranges in 6..48 {
        for part in ["slots/", ".data"] {
            let (old, scans) = sealed_without_checkpoints(ranges).await;
            let mut before = old.read(scans).await;
            lose(&old, part, 2);
            let new = restored(&old).await;

            let kept = new.read(scans).await;
            assert!(kept.len() >= ranges - 3, "{} of {ranges}, without {part}", kept.len());
            let end = if part == ".data" {
                before.remove(&Offset(ranges as u64 - 3));
                assert!(kept == before);
                ranges
            } else {
                assert!(kept.iter().eq(before.iter().take(kept.len())));
                kept.len()
            };
            let checkpoint = new.now().history().checkpoint(SHARD).unwrap();
            let state = download_checkpoint(&new.bucket, &checkpoint).await.unwrap();
            let bounds = Shard::restore(LogIndex(0), state).unwrap().bounds(scans).unwrap();
            assert_eq!(bounds.end, Offset(end as u64));

            let _maintenance = new.maintenance();
            new.apply(Command::Resume).unwrap();
            settle().await;
            assert!(verify(&new.bucket).await.is_sound());
            new.seal(SHARD, 1).await;
            settle().await;
            assert_eq!(new.restored().await.read(scans).await.len(), kept.len() + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_a_copy_fences_the_old_cluster_and_can_be_run_again_after_its_claim() {
    let (old, scans) = sealed_without_checkpoints(5).await;
    assert!(matches!(check_has_checkpoints(&old.bucket).await, Err(ArchiveError::Missing { .. })));
    lose(&old, ".data", 1);
    restored(&old).await;
    lose_era(&old, Era(1));
    let arrived = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap();
    let again = restore_what_has_arrived(&old.bucket, &arrived, Era(1), 3, BootId(1)).await;
    let new = old.succeeded_by(again.unwrap());
    assert_eq!((new.now().generation(), new.read(scans).await.len()), (Generation(1000), 4));

    let _maintenance = old.maintenance();
    settle().await;
    assert_eq!(old.now().fenced_by(), Some(Generation(1000)));
}

#[tokio::test(start_paused = true)]
async fn records_that_were_deleted_on_purpose_are_not_taken_for_late() {
    let (old, scans) = sealed(0).await;
    old.topic("brief", 1, &[("retention.ms", "1000")]);
    let maintenance = old.maintenance();
    old.seal(SHARD, 2).await;
    old.apply(Command::DeleteTopic { name: "brief".into() }).unwrap();
    old.seal(SHARD, 1).await;
    settle().await;
    drop(maintenance);
    let arrived = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap();
    assert_eq!((arrived.segments_given_up, arrived.missing.len()), (0, 0));
    assert_eq!(restored(&old).await.read(scans).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_resumptions_hole_is_never_given_up() {
    let (old, scans) = sealed(2).await;
    let new = old.restored().await;
    let maintenance = new.maintenance();
    settle().await;
    new.apply(Command::Resume).unwrap();
    settle().await;
    drop(maintenance);
    new.keys("snapshots/").iter().for_each(|key| new.bucket.replace(key, None));
    lose(&new, ".data", 0);
    new.keys(".checkpoint").iter().for_each(|key| new.bucket.replace(key, None));
    let third = restored(&new).await;
    apply_and_archive(&third, Command::Resume).await;
    let floor = third.now().assignment(SHARD).partitions[0].floor;
    assert_eq!(floor, Era(1).first_offset());
    assert_eq!(third.read(scans).await.len(), 1);
}

pub(crate) async fn archive(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
}

/// Each in a segment of its own, with no snapshot after it.
pub(crate) async fn apply_and_archive(cluster: &Cluster, command: Command) -> String {
    archive(cluster).await;
    let segment = cluster.now().archive_end().next_segment;
    cluster.apply(command).unwrap();
    archive(cluster).await;
    format!("slots/{:020}", segment.0)
}

#[tokio::test(start_paused = true)]
async fn no_offset_epoch_or_id_is_used_again_whichever_segment_after_a_disaster_is_late() {
    let empty = Cluster::found(1);
    archive(&empty).await;
    let ids_skipped = empty.restored().await.topic("first", 1, &[]).0;
    for disaster in ["restore", "shard", "catalog"] {
        for is_itself_late in [true, false] {
            let (mut old, scans) = sealed(2).await;
            let before = format!("slots/{:020}", old.now().archive_end().next_segment.0);
            old.config.segments_per_snapshot = 1000;
            apply_and_archive(&old, Command::ReserveProducerIds).await;
            let itself = match disaster {
                "restore" => {
                    old = old.restored().await;
                    old.config.segments_per_snapshot = 1000;
                    apply_and_archive(&old, Command::Resume).await
                }
                "shard" => {
                    let (incarnation, among, salvage) = Default::default();
                    let revive = Command::Revive { shard: SHARD, incarnation, among, salvage };
                    apply_and_archive(&old, revive).await
                }
                _ => {
                    let (survivor, up) = (old.now(), [BrokerId(0)].into());
                    old.follow(revive(&old.bucket, &survivor, up, BootId(1)).await.unwrap());
                    format!("slots/{:020}", old.now().archive_end().claim.0)
                }
            };
            old.seal(SHARD, 2).await;
            archive(&old).await;
            let (end, epoch) = (old.now().history().sealed_end(scans), old.first_epoch(scans));
            let topic = old.topic("unarchived", 1, &[]);
            for key in old.keys("").iter().filter(|it| it.contains("snapshots/")) {
                old.bucket.replace(key, None);
            }
            old.keys(".checkpoint").iter().for_each(|key| old.bucket.replace(key, None));
            lose(&old, if is_itself_late { &itself } else { &before }, 0);

            let new = restored(&old).await;
            apply_and_archive(&new, Command::Resume).await;
            let floor = new.now().assignment(SHARD).partitions[0].floor;
            // The lost log may have had more disasters, of which nothing has arrived.
            let used = end + 8 * UNSEALED_OFFSET_LIMIT;
            assert!(floor >= used, "{disaster}: {floor} is below {used}");
            assert!(new.first_epoch(scans) > epoch + 7 * Incarnation::TERMS, "{disaster}");
            assert!(new.topic("next", 1, &[]) > topic + 7 * ids_skipped + 100, "{disaster}");
            new.seal(SHARD, 1).await;
            archive(&new).await;
            assert_eq!(new.restored().await.read(scans).await.len(), 3, "{disaster}");
        }
    }
}

/// Its objects go some seconds after the segment that releases them is written.
#[tokio::test(start_paused = true)]
async fn a_deletion_that_arrives_before_its_segment_costs_no_other_topic_a_record() {
    for is_whole_topic in [false, true] {
        let mut old = Cluster::found(1);
        old.config.segments_per_snapshot = 1000;
        let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
        let brief = PartitionId::new(old.topic("brief", 1, &[]), 0);
        let maintenance = old.maintenance();
        old.seal(SHARD, 8).await;
        settle().await;
        let (arrived, objects) = (old.keys("slots/"), old.keys(".data").len());
        let deletion = match is_whole_topic {
            true => Command::DeleteTopic { name: "brief".into() },
            false => Command::RaiseStart(vec![(brief, Offset(5))]),
        };
        old.apply(deletion).unwrap();
        settle().await;
        drop(maintenance);
        assert!(old.keys(".data").len() < objects);
        for key in old.keys("slots/").iter().filter(|key| !arrived.contains(key)) {
            old.bucket.replace(key, None);
        }
        assert_eq!(restored(&old).await.read(scans).await.len(), 8);
    }
}

#[tokio::test(start_paused = true)]
async fn going_back_does_not_bring_back_records_whose_objects_are_deleted() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 5).await;
    let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
    apply_and_archive(&old, Command::RaiseStart(vec![(scans, Offset(3))])).await;
    lose(&old, &late, 0);
    assert_eq!(restored(&old).await.read(scans).await.len(), 2);
}

/// The seals that made it safe are given up too.
#[tokio::test(start_paused = true)]
async fn going_back_to_before_a_trim_or_a_purge_keeps_every_record_whose_object_is_there() {
    for (is_purged, are_old, deleted) in
        [false, true].into_iter().flat_map(|it| [(it, false, 0), (it, true, 0), (it, true, 3)])
    {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = if are_old { 1 } else { 1000 };
        old.seal(SHARD, 8).await;
        for _ in 0..3 {
            apply_and_archive(&old, Command::ReserveProducerIds).await;
        }
        old.config.segments_per_snapshot = 1000;
        let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
        let objects = old.keys("objects/").into_iter().map(|key| (old.bucket.peek(&key), key));
        let objects = Vec::from_iter(objects);
        let release = match is_purged {
            true => Command::DeleteTopic { name: "scans".into() },
            false => Command::RaiseStart(vec![(scans, Offset(6))]),
        };
        apply_and_archive(&old, release).await;
        objects.into_iter().for_each(|(bytes, key)| old.bucket.replace(&key, bytes));
        lose(&old, &late, 0);
        (0..deleted).for_each(|nth| lose(&old, ".data", 7 - nth));

        let released = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().released;
        let named = released.iter().map(|it| it.last_offset + 1 - it.first_offset).sum::<u64>();
        let kept = restored(&old).await.read(scans).await.len();
        assert_eq!((kept, named), (8 - deleted, deleted as u64), "{is_purged}, {are_old}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_cut_short_is_taken_for_missing() {
    for length in [|_| 0, |whole| whole / 2, |whole| whole - 1] {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        old.seal(SHARD, 3).await;
        archive(&old).await;
        let key = &old.keys(".data")[0];
        let whole = old.bucket.peek(key).unwrap();
        old.bucket.replace(key, Some(whole.slice(..length(whole.len()))));
        assert_eq!(restored(&old).await.read(scans).await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_overtakes_an_earlier_deletion_costs_no_other_topic_a_record() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    let brief = old.topic("brief", 1, &[("retention.ms", "600000")]);
    let maintenance = old.maintenance();
    let mut objects = Vec::new();
    for _ in 0..2 {
        let mut seal = old.upload(SHARD).await;
        seal.cut_at = old.wall();
        objects.extend(seal.extents().filter(|it| it.partition.topic == brief).map(|it| it.object));
        old.apply(Command::Seal(seal)).unwrap();
        settle().await;
    }
    drop(maintenance);
    old.bucket.replace(&objects[1].to_string(), None);
    assert_eq!(restored(&old).await.read(scans).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_does_not_go_back_to_what_the_first_gave_up() {
    let (old, scans) = sealed_without_checkpoints(25).await;
    lose(&old, ".data", 0);
    let new = restored(&old).await;
    apply_and_archive(&new, Command::Resume).await;
    new.seal(SHARD, 2).await;
    archive(&new).await;
    assert_eq!(restored(&new).await.read(scans).await.len(), 26);
}

#[tokio::test(start_paused = true)]
async fn going_back_to_before_a_topics_deletion_leaves_no_reader_stuck() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 5).await;
    let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
    apply_and_archive(&old, Command::DeleteTopic { name: "scans".into() }).await;
    assert_eq!(old.keys(".data").len(), 0);
    lose(&old, &late, 0);
    assert_eq!(restored(&old).await.read(scans).await.len(), 0);
}

/// Retention removes only from the front, so they would have stayed for as long as those before them.
#[tokio::test(start_paused = true)]
async fn old_records_behind_newer_ones_are_not_taken_for_expired() {
    let mut old = Cluster::found(1);
    old.config.segments_per_snapshot = 1000;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "86400000")]), 0);
    let maintenance = old.maintenance();
    for days in [0, 2] {
        old.records_are_late_by = Duration::from_secs(days * 86_400);
        let mut seal = old.upload(SHARD).await;
        seal.cut_at = old.wall();
        old.apply(Command::Seal(seal)).unwrap();
        settle().await;
    }
    drop(maintenance);
    lose(&old, ".data", 0);
    assert_eq!(restored(&old).await.read(scans).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_started_again_defeats_a_claim_that_is_still_on_its_way() {
    let (old, _) = sealed(2).await;
    let (arrived, before) =
        (Arrived::find(&old.bucket, NO_WINDOW).await.unwrap(), old.keys("slots/"));
    let restore =
        async || restore_what_has_arrived(&old.bucket, &arrived, Era(1), 3, BootId(1)).await;
    restore().await.unwrap();
    // As if it had been interrupted, and its claim had yet to land.
    lose_era(&old, Era(1));
    let claim = old.keys("slots/").into_iter().find(|key| !before.contains(key)).unwrap();
    lose(&old, &claim, 0);

    let _maintenance = old.maintenance();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(restore().await.err(), Some(ArchiveError::GrewMeanwhile));
    settle().await;
    assert!(old.now().is_writable());
}

/// The snapshot makes up for the segment, and may name the object only through an index object.
#[tokio::test(start_paused = true)]
async fn a_late_segment_before_the_newest_snapshot_hides_no_late_object() {
    for ranges in 1..8 {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        old.seal(SHARD, 2).await;
        let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
        old.seal(SHARD, ranges).await;
        snapshot(&mut old).await;
        lose(&old, &late, 0);
        assert_eq!(Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().segments_given_up, 0);

        lose(&old, ".data", ranges - 1);
        assert_eq!(restored(&old).await.read(scans).await.len(), 2 + ranges - 1);
    }
}

pub(crate) async fn snapshot(cluster: &mut Cluster) {
    archive(cluster).await;
    cluster.config.segments_per_snapshot = 1;
    archive(cluster).await;
    assert_eq!(cluster.keys("snapshots/").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_partition_begins_after_its_late_first_object_though_a_snapshot_names_that() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 2).await;
    snapshot(&mut old).await;
    lose(&old, ".data", 1);
    assert_eq!(Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().missing.len(), 1);
    assert_eq!(restored(&old).await.read(scans).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn going_back_skips_a_revival_that_only_a_snapshot_shows() {
    for is_its_seal_late_too in [false, true] {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        old.seal(SHARD, 1).await;
        archive(&old).await;
        let mut arrived = old.keys("slots/");
        old.seal(SHARD, 1).await;
        if !is_its_seal_late_too {
            archive(&old).await;
            arrived = old.keys("slots/");
        }
        let (incarnation, among, salvage) = Default::default();
        old.apply(Command::Revive { shard: SHARD, incarnation, among, salvage }).unwrap();
        snapshot(&mut old).await;
        for key in old.keys("slots/").iter().filter(|key| !arrived.contains(key)) {
            old.bucket.replace(key, None);
        }
        lose(&old, ".data", 0);

        let new = restored(&old).await;
        apply_and_archive(&new, Command::Resume).await;
        let floor = new.now().assignment(SHARD).partitions[0].floor;
        assert!(floor > Offset(0) + 9 * UNSEALED_OFFSET_LIMIT, "{floor}");
        assert_eq!(new.read(scans).await.len(), 1);
    }
}
