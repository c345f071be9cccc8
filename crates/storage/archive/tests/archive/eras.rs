//! A copy of the bucket may have no trace of what the lost cluster did last, so its restore begins an era.

use weir_archive::{
    Arrived, archived_catalog, check_is_home, restore, restore_what_has_arrived, revive, verify,
};
use weir_bucket::MemoryBucket;
use weir_catalog::{ArchiveError, Catalog, Command, Era, Founding, HandOver, Outcome, Rejection};
use weir_types::{
    BootId, BrokerId, ClusterVersion, Offset, PartitionId, ShardId, UNSEALED_OFFSET_LIMIT,
};

use crate::cluster::{Cluster, SHARD, founding, grow, settle};
use crate::disaster::sealed;
use crate::incomplete::{NO_WINDOW, apply_and_archive, archive, lose, restored, snapshot};

/// Returns what puts the bucket back as it is now.
pub(crate) fn copy(cluster: &Cluster) -> impl FnOnce(&Cluster) + use<> {
    let objects = cluster.keys("").into_iter().map(|key| (cluster.bucket.peek(&key), key));
    let objects = Vec::from_iter(objects);
    |cluster| {
        cluster.keys("").iter().for_each(|key| cluster.bucket.replace(key, None));
        objects.into_iter().for_each(|(bytes, key)| cluster.bucket.replace(&key, bytes));
    }
}

pub(crate) fn floor(cluster: &Cluster, index: usize) -> Offset {
    cluster.now().assignment(SHARD).partitions[index].floor
}

pub(crate) async fn resumed(cluster: Cluster) -> Cluster {
    apply_and_archive(&cluster, Command::Resume).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn no_offset_or_epoch_is_used_again_after_disasters_of_which_nothing_has_arrived() {
    for disasters in 1..7 {
        let (mut old, scans) = sealed(2).await;
        let put_back = copy(&old);
        for disaster in 0..disasters {
            if disaster % 2 == 1 {
                old = resumed(old.restored().await).await;
            } else {
                let (incarnation, among, salvage) =
                    (old.now().shards()[&SHARD].incarnation, [].into(), Box::default());
                let revive = Command::Revive { shard: SHARD, incarnation, among, salvage };
                apply_and_archive(&old, revive).await;
            }
            old.seal(SHARD, 1).await;
        }
        apply_and_archive(&old, grow("scans", 2)).await;
        put_back(&old);

        let new = restored(&old).await;
        assert_eq!(floor(&new, 0), Offset(0), "until it is resumed, it ends where its records do");
        let new = resumed(new).await;
        apply_and_archive(&new, grow("scans", 2)).await;
        assert_eq!(floor(&new, 0), Era(1).first_offset());
        for index in 0..2 {
            assert!(floor(&new, index) >= floor(&old, index) + UNSEALED_OFFSET_LIMIT);
            let partition = PartitionId::new(scans.topic, index as u32);
            assert!(new.first_epoch(partition) > old.first_epoch(partition));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_offset_is_used_again_if_the_copy_lacks_only_the_resumption_of_an_earlier_copy() {
    let first = restored(&sealed(2).await.0).await;
    let put_back = copy(&first);
    let first = resumed(first).await;
    put_back(&first);
    let second = resumed(restored(&first).await).await;
    assert!(floor(&second, 0) >= floor(&first, 0) + UNSEALED_OFFSET_LIMIT);
}

/// The snapshot is all that has arrived of what followed the seal whose records are late.
#[tokio::test(start_paused = true)]
async fn a_restore_or_a_revival_of_the_catalog_that_only_a_snapshot_shows_is_skipped_too() {
    for is_restore in [true, false] {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        old.seal(SHARD, 2).await;
        archive(&old).await;
        let arrived = old.keys("slots/");
        if is_restore {
            old = resumed(old.restored().await).await;
        } else {
            let (survivor, up) = (old.now(), [BrokerId(0)].into());
            old.follow(revive(&old.bucket, &survivor, up, BootId(1)).await.unwrap());
        }
        old.config.segments_per_snapshot = 1000;
        apply_and_archive(&old, Command::ReserveProducerIds).await;
        old.config.segments_per_snapshot = 1;
        archive(&old).await;
        let gone = old.keys("slots/").into_iter().filter(|key| !arrived.contains(key));
        gone.for_each(|key| old.bucket.replace(&key, None));
        lose(&old, ".data", 0);

        let new = resumed(restored(&old).await).await;
        assert!(new.now().generation() > old.now().generation());
        assert!(new.now().version() > old.now().archive_end().through);
        assert!(floor(&new, 0) >= floor(&old, 0) + 8 * UNSEALED_OFFSET_LIMIT);
        assert!(new.first_epoch(scans) > old.first_epoch(scans));
    }
}

/// The deleted objects are older than the snapshot that the restore goes back from.
#[tokio::test(start_paused = true)]
async fn going_back_heeds_a_deletion_that_only_a_snapshot_shows() {
    for is_whole_topic in [false, true] {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        let brief = PartitionId::new(old.topic("brief", 1, &[("retention.ms", "-1")]), 0);
        old.seal(SHARD, 8).await;
        snapshot(&mut old).await;
        old.config.segments_per_snapshot = 1000;
        let (deletion, kept) = match is_whole_topic {
            true => (Command::DeleteTopic { name: "brief".into() }, 0),
            false => (Command::RaiseStart(vec![(brief, Offset(5))]), 3),
        };
        let arrived = old.keys("");
        apply_and_archive(&old, deletion).await;
        let seal = old.upload(SHARD).await;
        let object = seal.extents().find(|it| it.partition == scans).unwrap().object;
        apply_and_archive(&old, Command::Seal(seal)).await;
        old.config.segments_per_snapshot = 1;
        archive(&old).await;
        assert_eq!(old.keys("snapshots/").len(), 2);
        // So nothing says what the newest snapshot's index objects were made from.
        let late = [old.keys("slots/"), old.keys(".index")].concat();
        late.iter().filter(|key| !arrived.contains(key)).for_each(|key| lose(&old, key, 0));
        lose(&old, &object.to_string(), 0);

        let new = restored(&old).await;
        assert_eq!((new.read(scans).await.len(), new.read(brief).await.len()), (8, kept));
    }
}

/// The first restore raises every shard's incarnation by as many revivals as it gives up.
#[tokio::test(start_paused = true)]
async fn a_second_restore_does_not_count_the_revivals_of_the_first_once_for_each_shard() {
    const SHARDS: u16 = 48;
    let mut old = Cluster::found(SHARDS);
    old.config.segments_per_snapshot = 1000;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let shard = old.now().shard_of(scans).unwrap();
    old.seal(shard, 1).await;
    let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
    for shard in (0..SHARDS).map(ShardId) {
        let (incarnation, among, salvage) = Default::default();
        old.apply(Command::Revive { shard, incarnation, among, salvage }).unwrap();
    }
    archive(&old).await;
    lose(&old, &late, 0);

    let mut first = restored(&old).await;
    first.config.segments_per_snapshot = 1000;
    let first = resumed(first).await;
    for shard in (0..SHARDS).map(ShardId) {
        first.apply(Command::Seal(first.upload(shard).await)).unwrap();
    }
    archive(&first).await;
    lose(&first, "snapshots/", 0);
    let second = resumed(restored(&first).await).await;
    let floor = |it: &Cluster| it.now().assignment(shard).partitions[0].floor;
    assert!(floor(&second) >= floor(&first) + 8 * UNSEALED_OFFSET_LIMIT);
    let epoch = second.first_epoch(scans);
    assert!(epoch > first.first_epoch(scans) && epoch.0 == (704 << 20) + 1, "{epoch:?}");
}

/// Only their seals show the revivals, which then look like the rise that a restore gives all shards.
async fn moved_between_revivals(
    version: ClusterVersion,
    shards: u16,
) -> ([Cluster; 2], PartitionId) {
    let founding = Founding { version, ..founding(1, 3, shards) };
    let mut old = Cluster::start(MemoryBucket::new(1), Catalog::found(founding), 1);
    old.config.segments_per_snapshot = 1000;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    old.seal(SHARD, 1).await;
    let mut late = vec![apply_and_archive(&old, Command::ReserveProducerIds).await];

    let mut first = old.restored().await;
    first.config.segments_per_snapshot = 1000;
    let first = resumed(first).await;
    for shard in (0..shards).map(ShardId) {
        if shard != SHARD {
            apply_and_archive(&first, Command::Move { partitions: vec![scans], to: shard }).await;
            let (id, end) =
                (first.now().moves()[&scans].id, first.now().history().sealed_end(scans));
            let term = first.now().shards()[&ShardId(shard.0 - 1)].incarnation.first_term();
            let (partition, producers) = (scans, "producers".into());
            let hand_over = HandOver { partition, id, end, term, producers };
            apply_and_archive(&first, Command::HandOver(hand_over)).await;
        }
        let (incarnation, among, salvage) =
            (first.now().shards()[&shard].incarnation, [].into(), Box::default());
        let revive = Command::Revive { shard, incarnation, among, salvage };
        late.push(apply_and_archive(&first, revive).await);
        first.seal(shard, 1).await;
        if let Some(id) = first.now().moves().get(&scans).map(|it| it.id) {
            first.apply(Command::Arrived { partition: scans, id }).unwrap();
        }
    }
    archive(&first).await;
    late.iter().for_each(|key| lose(&first, key, 0));

    let second = resumed(restored(&first).await).await;
    ([first, second], scans)
}

#[tokio::test(start_paused = true)]
async fn no_offset_is_used_again_if_a_partition_moved_between_shards_revived_after_a_restore() {
    for version in [ClusterVersion::NEWEST, ClusterVersion::OLDEST] {
        let ([old, new], scans) = moved_between_revivals(version, 2).await;
        let (used, next) = (old.now().history().sealed_end(scans), floor(&new, 0));
        assert!(next >= used, "{next} is below {used}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_if_a_partition_moved_between_shards_revived_after_a_restore() {
    for version in [ClusterVersion::OLDEST, ClusterVersion::NEWEST] {
        for shards in 2..=8 {
            let ([old, new], scans) = moved_between_revivals(version, shards).await;
            assert!(new.first_epoch(scans) > old.first_epoch(scans), "{version}, {shards} shards");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_if_a_partition_moved_through_24_revived_shards() {
    let ([old, new], scans) = moved_between_revivals(ClusterVersion::OLDEST, 24).await;
    assert!(new.first_epoch(scans) > old.first_epoch(scans));
}

/// Its archive's keys name no cluster.
async fn founded_at_version_4(records: usize) -> (Cluster, PartitionId) {
    let founding = Founding { version: ClusterVersion::FOURTH, ..founding(1, 3, 1) };
    let cluster = Cluster::start(MemoryBucket::new(1), Catalog::found(founding), 1);
    cluster.apply(Command::Upgrade { to: ClusterVersion::NEWEST }).unwrap();
    archive(&cluster).await;
    assert_eq!(cluster.keys("snapshots/").len(), 1, "an upgrade takes a snapshot");
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    cluster.seal(SHARD, records).await;
    archive(&cluster).await;
    (cluster, scans)
}

#[tokio::test(start_paused = true)]
async fn late_writes_of_the_cluster_that_had_the_prefix_stop_neither_sealing_nor_a_restore() {
    let earlier = Cluster::start(MemoryBucket::new(2), Catalog::found(founding(2, 3, 1)), 2);
    for _ in 0..12 {
        apply_and_archive(&earlier, Command::ReserveProducerIds).await;
    }
    let (own, scans) = sealed(1).await;
    for late in ["slots/", "snapshots/"].map(|part| earlier.keys(part).pop().unwrap()) {
        own.bucket.replace(&late, earlier.bucket.peek(&late));
    }
    assert_eq!(archived_catalog(&own.bucket).await.unwrap().cluster(), own.now().cluster());
    let maintenance = own.maintenance();
    own.seal(SHARD, 20).await;
    drop(maintenance);
    assert_eq!(*own.raised.lock().unwrap(), [""; 0]);
    lose(&own, &format!("slots/{:020}", 0), 0);
    assert_eq!(own.restored().await.read(scans).await.len(), 21);
    assert_eq!(restored(&own).await.read(scans).await.len(), 21);
}

/// The restore would go back from that snapshot, if the newest names an object that is late.
#[tokio::test(start_paused = true)]
async fn another_clusters_snapshot_is_named_though_it_is_not_the_newest() {
    let mut earlier = Cluster::start(
        MemoryBucket::new(2),
        Catalog::found(Founding { version: ClusterVersion::FOURTH, ..founding(2, 3, 1) }),
        2,
    );
    earlier.config.segments_per_snapshot = 1000;
    earlier.apply(Command::Upgrade { to: ClusterVersion::OLDEST }).unwrap();
    apply_and_archive(&earlier, Command::ReserveProducerIds).await;
    lose(&earlier, "snapshots/", 0);
    archive(&earlier).await;
    let late = earlier.keys("snapshots/").pop().unwrap();

    let (mut own, scans) = founded_at_version_4(0).await;
    own.config.segments_per_snapshot = 1000;
    for _ in 0..3 {
        own.seal(SHARD, 1).await;
        archive(&own).await;
    }
    own.config.segments_per_snapshot = 1;
    archive(&own).await;
    own.bucket.replace(&late, earlier.bucket.peek(&late));
    assert!(matches!(&own.keys("snapshots/")[..], [_, second, _] if *second == late));
    lose(&own, ".data", 0);

    let error = Arrived::find(&own.bucket, NO_WINDOW)
        .await
        .err()
        .expect("readers would stick at the object");
    assert!(error.to_string().contains(&late), "{error}");
    own.bucket.replace(&late, None);
    assert_eq!(restored(&own).await.read(scans).await.len(), 2);
}

/// It had the prefix before, and a topic of the same name.
#[tokio::test(start_paused = true)]
async fn a_late_object_of_another_cluster_is_named_and_nothing_of_it_is_restored() {
    for part in ["slots/", "snapshots/"] {
        let mut earlier = Cluster::start(
            MemoryBucket::new(2),
            Catalog::found(Founding { version: ClusterVersion::FOURTH, ..founding(2, 3, 1) }),
            2,
        );
        earlier.config.segments_per_snapshot = 1000;
        earlier.apply(Command::Upgrade { to: ClusterVersion::OLDEST }).unwrap();
        earlier.topic("scans", 1, &[]);
        for _ in 0..30 {
            apply_and_archive(&earlier, Command::ReserveProducerIds).await;
        }
        apply_and_archive(&earlier, Command::DeleteTopic { name: "scans".into() }).await;
        let mut late = earlier.keys("slots/").pop().unwrap();
        if part == "snapshots/" {
            lose(&earlier, "snapshots/", 0);
            snapshot(&mut earlier).await;
            late = earlier.keys(part).pop().unwrap();
        }

        let (own, scans) = founded_at_version_4(3).await;
        own.bucket.replace(&late, earlier.bucket.peek(&late));
        let error = Arrived::find(&own.bucket, NO_WINDOW).await.err().expect("it is refused");
        assert!(error.to_string().contains(&late), "{error}");
        if part == "slots/" {
            assert_eq!(archived_catalog(&own.bucket).await.err(), Some(error), "without the flag");
        }
        own.bucket.replace(&late, None);
        assert_eq!(restored(&own).await.read(scans).await.len(), 3);
    }
}

fn revive_the_shard(cluster: &Cluster) -> Result<Outcome, Rejection> {
    let (incarnation, among, salvage) =
        (cluster.now().shards()[&SHARD].incarnation, [].into(), Box::default());
    cluster.apply(Command::Revive { shard: SHARD, incarnation, among, salvage })
}

/// Returns the cluster once it is refused, and how often it was not.
async fn until_refused(mut cluster: Cluster, disaster: &str) -> (Cluster, u32) {
    for count in 0.. {
        archive(&cluster).await;
        let by = BootId(cluster.draw());
        let outcome = match disaster {
            "shard" => revive_the_shard(&cluster).map(|_| None).map_err(ArchiveError::from),
            "catalog" => {
                revive(&cluster.bucket, &cluster.now(), [BrokerId(0)].into(), by).await.map(Some)
            }
            _ => restore(&cluster.bucket, 3, by).await.map(Some),
        };
        match outcome {
            Ok(None) => {}
            Ok(Some(catalog)) => cluster = resumed(cluster.succeeded_by(catalog)).await,
            Err(error) => {
                assert_eq!(error, Rejection::EraUsedUp(cluster.now().era().0).into());
                return (cluster, count);
            }
        }
    }
    unreachable!()
}

/// Of each kind that clients see, also in a partition that is added now.
fn next_numbers(cluster: &Cluster, scans: PartitionId) -> [u64; 6] {
    // After a revival of the catalog, this says that no shard has a topic to give back.
    cluster.apply(Command::FreeNames { through: cluster.now().version() }).unwrap();
    cluster.apply(grow("scans", 2)).unwrap();
    let Ok(Outcome::ProducerIds(ids)) = cluster.apply(Command::ReserveProducerIds) else {
        panic!()
    };
    let epoch = |index| cluster.first_epoch(PartitionId::new(scans.topic, index)).0;
    let topic = cluster.topic("newer", 1, &[]).0.into();
    [floor(cluster, 0).0, floor(cluster, 1).0, epoch(0), epoch(1), topic, ids.start]
}

#[tokio::test(start_paused = true)]
async fn disasters_are_refused_before_they_reach_any_number_of_the_next_era() {
    let unarchived = [1 << 32, 1 << 32, 1 << 20, 1 << 20, 1 << 16, 1 << 28];
    for (disaster, room) in [("shard", 94), ("catalog", 15), ("restore", 15)] {
        for eras_before in [0, 1] {
            let (mut lost, scans) = sealed(2).await;
            let put_back = copy(&lost);
            for _ in 0..eras_before {
                lost = resumed(restored(&lost).await).await;
            }
            let (lost, count) = until_refused(lost, disaster).await;
            assert!(count >= room, "only {count} of {disaster}");
            let used = next_numbers(&lost, scans);
            put_back(&lost);

            let new = resumed(restored(&lost).await).await;
            let next = next_numbers(&new, scans);
            assert!((0..6).all(|it| next[it] >= used[it] + unarchived[it]), "{used:?}, {next:?}");
            new.seal(SHARD, 1).await;
            for id in [scans, PartitionId::new(scans.topic, 1)] {
                let last = new.read(id).await.into_keys().last();
                assert_eq!(last, Some(Offset((1 << 52) + ((eras_before + 1) << 48))));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_number_rises_though_the_copy_has_no_trace_of_two_restores_and_a_revival() {
    let (old, scans) = sealed(2).await;
    let put_back = copy(&old);
    let first = resumed(restored(&restored(&old).await).await).await;
    revive_the_shard(&first).unwrap();
    archive(&first).await;
    put_back(&old);
    let second = resumed(restored(&old).await).await;
    let [used, next] = [first, second].map(|it| next_numbers(&it, scans));
    assert!(used.iter().zip(&next).all(|(used, next)| next > used), "{used:?}, {next:?}");
}

#[tokio::test(start_paused = true)]
async fn an_era_that_the_copy_shows_to_be_used_is_refused_and_nothing_is_written() {
    let new = restored(&restored(&sealed(2).await.0).await).await;
    let (arrived, keys) = (Arrived::find(&new.bucket, NO_WINDOW).await.unwrap(), new.keys(""));
    for era in [Era(1), Era(2)] {
        let refusal = restore_what_has_arrived(&new.bucket, &arrived, era, 3, BootId(1)).await;
        assert_eq!(
            (refusal.err(), new.keys("")),
            (Some(ArchiveError::EraTaken(era)), keys.clone())
        );
    }
}

/// Replication may also replace an object, and so the claim.
#[tokio::test(start_paused = true)]
async fn all_that_the_lost_cluster_wrote_may_arrive_after_the_restore() {
    let (old, scans) = sealed(2).await;
    let put_back = copy(&old);
    let mut backlog = Vec::new();
    let mut lost = old.clone();
    for is_from_a_copy in [false, false, true, false] {
        let maintenance = lost.maintenance();
        lost.seal(SHARD, 20).await;
        drop(maintenance);
        backlog.extend(lost.keys("").into_iter().map(|key| (lost.bucket.peek(&key), key)));
        let next = if is_from_a_copy { restored(&lost).await } else { lost.restored().await };
        lost = resumed(next).await;
    }
    put_back(&old);

    let new = restored(&old).await;
    backlog.into_iter().for_each(|(bytes, key)| new.bucket.replace(&key, bytes));
    let new = resumed(new).await;
    new.seal(SHARD, 1).await;
    archive(&new).await;
    assert!(new.now().is_archived());
    assert_eq!(*new.raised.lock().unwrap(), [""; 0]);
    assert_eq!(verify(&new.bucket).await.problems, [""; 0]);
    assert_eq!(new.keys(".data").len(), 3, "the others are orphans");
    assert_eq!(new.restored().await.read(scans).await.len(), 3);
    assert_eq!(restored(&new).await.read(scans).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn either_of_a_new_eras_snapshots_is_enough_for_a_restore() {
    for from_the_last in [0, 1] {
        let (old, scans) = sealed(2).await;
        let mut new = restored(&old).await;
        new.config.segments_per_snapshot = 1000;
        let new = resumed(new).await;
        new.seal(SHARD, 1).await;
        archive(&new).await;
        lose(&new, "snapshots/", from_the_last);
        let third = resumed(new.restored().await).await;
        assert_eq!(third.read(scans).await.len(), 3);
        assert_eq!(floor(&third, 0), Era(1).first_offset() + 1 + UNSEALED_OFFSET_LIMIT);
    }
}

/// The operator reads what an old cluster has not sealed from the latest offset on.
#[tokio::test(start_paused = true)]
async fn a_copy_that_was_founded_at_version_4_ends_where_its_records_do_until_it_is_resumed() {
    let (old, _) = founded_at_version_4(2).await;
    let new = restored(&old).await;
    assert_eq!((floor(&new, 0), new.now().cluster_version()), (Offset(0), ClusterVersion::NEWEST));
    assert_eq!(floor(&resumed(new).await, 0), Era(1).first_offset());
}

/// Replication brings each bucket's objects to the other, and deletes none.
#[tokio::test(start_paused = true)]
async fn a_former_home_is_known_for_a_copy_and_the_present_one_is_not() {
    let (mut cluster, mut notes) = (sealed(1).await.0, Vec::new());
    for home in ["east/", "west/"] {
        cluster.config.home = Some(home.into());
        archive(&cluster).await;
        notes.extend(cluster.keys("home/").into_iter().map(|key| (cluster.bucket.peek(&key), key)));
    }
    let _maintenance = cluster.maintenance();
    settle().await;
    notes.into_iter().for_each(|(bytes, key)| cluster.bucket.replace(&key, bytes));
    assert_eq!(check_is_home(&cluster.bucket, "east/").await, Err(ArchiveError::IsACopy));
    settle().await;
    assert_eq!(check_is_home(&cluster.bucket, "west/").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_a_copy_leaves_its_checkpoint_to_a_backup_that_began_before() {
    let (old, _) = sealed(2).await;
    let needed = old.now().history().checkpoint(SHARD).unwrap().key.to_string();
    let mut new = restored(&old).await;
    assert_ne!(new.now().history().checkpoint(SHARD).unwrap().key.to_string(), needed);
    new.config.backup_window = weir_archive::MaintenanceConfig::default().backup_window;
    let new = resumed(new).await;
    let _maintenance = new.maintenance();
    tokio::time::sleep(new.config.backup_window * 3 / 4).await;
    assert!(new.bucket.peek(&needed).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_from_a_copy_leaves_the_firsts_checkpoint_until_the_window_has_passed() {
    let window = weir_archive::MaintenanceConfig::default().backup_window;
    let first = resumed(restored(&sealed(2).await.0).await).await;
    let needed = first.now().history().checkpoint(SHARD).unwrap().key.to_string();
    let mut second = restored(&first).await;
    assert_ne!(second.now().history().checkpoint(SHARD).unwrap().key.to_string(), needed);
    second.config.backup_window = window;
    let second = resumed(second).await;
    let _maintenance = second.maintenance();
    tokio::time::sleep(window * 3 / 4).await;
    assert!(second.bucket.peek(&needed).is_some(), "a backup that began between them lacks it");
    tokio::time::sleep(3 * window).await;
    assert!(second.bucket.peek(&needed).is_none(), "it is kept for good");
}
