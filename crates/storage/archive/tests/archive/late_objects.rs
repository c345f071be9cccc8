//! An object that a copy of the bucket lacks costs its own records, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use tokio::time::sleep;
use weir_archive::{Arrived, LocalBroker, MaintenanceConfig, restore_what_has_arrived, verify};
use weir_bucket::{MemoryBucket, upload};
use weir_catalog::{Catalog, Command, Era, HandOver};
use weir_index::{Attempt, Extent, Layout, Seal};
use weir_proto::shard::Ledger;
use weir_shard::Shard;
use weir_types::{BootId, Offset, PartitionId, ShardId};

use crate::cluster::{Cluster, SHARD, founding, settle};
use crate::disaster::sealed;
use crate::incomplete::{NO_WINDOW, apply_and_archive, archive, lose, restored};

fn skipped(cluster: &Cluster) -> Vec<(u64, u64)> {
    cluster.now().skipped_records().map(|(_, it)| (it.start.0, it.end.0)).collect()
}

#[tokio::test(start_paused = true)]
async fn later_records_and_topics_are_kept_and_the_offsets_that_are_skipped_are_named() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 8).await;
    old.topic("newer", 1, &[]);
    archive(&old).await;
    [7, 4, 3, 0].into_iter().for_each(|from_the_last| lose(&old, ".data", from_the_last));

    let new = restored(&old).await;
    assert!(new.now().topic("newer").is_some());
    assert!(new.read(scans).await.into_keys().eq([1, 2, 5, 6].map(Offset)));
    assert_eq!(new.now().history().sealed_end(scans), Offset(7));
    assert_eq!(skipped(&new), [(0, 1), (3, 5)]);
    assert_eq!(new.now().count_records(scans, Offset(0)..Offset(7)), 4);
    let report = verify(&new.bucket).await;
    assert!(report.is_sound() && report.skipped[1].to_string().contains("offsets 3 to 4"));
}

/// Its new shard goes on from where it arrived.
#[tokio::test(start_paused = true)]
async fn a_partition_that_has_moved_since_its_late_object_goes_on() {
    for seals_since in 0..2 {
        let mut old = Cluster::found(2);
        old.config.segments_per_snapshot = 1000;
        let partition = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
        let (to, end) = (ShardId(1), Offset(3));
        old.seal(SHARD, 3).await;
        let late = old.now().history().roots(SHARD)[2].table.objects()[0].key;
        apply_and_archive(&old, Command::Move { partitions: vec![partition], to }).await;
        let (id, term) = (old.now().moves()[&partition].id, Default::default());
        let hand_over = HandOver { partition, id, end, term, producers: "producers".into() };
        apply_and_archive(&old, Command::HandOver(hand_over)).await;
        old.seal(to, seals_since).await;
        archive(&old).await;
        old.bucket.replace(&late.to_string(), None);

        let new = restored(&old).await;
        assert_eq!(skipped(&new), [(2, 3)]);
        apply_and_archive(&new, Command::Resume).await;
        new.seal(to, 1).await;
        archive(&new).await;
        assert_eq!(new.read(partition).await.len(), 3 + seals_since);
        assert_eq!(verify(&new.bucket).await.problems, [""; 0]);
    }
}

/// The later segments do not follow from the earlier ones without it.
#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_the_snapshot_of_a_partial_restore_is_restored_and_reuses_no_offset() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 3).await;
    archive(&old).await;
    lose(&old, ".data", 0);
    let mut first = restored(&old).await;
    first.config.segments_per_snapshot = 1000;
    apply_and_archive(&first, Command::Resume).await;
    first.seal(SHARD, 1).await;
    archive(&first).await;
    lose(&first, "snapshots/", 0);

    let second = restored(&first).await;
    apply_and_archive(&second, Command::Resume).await;
    assert!(second.read(scans).await.len() >= 2);
    assert!(second.now().lowest_end(scans) > first.now().history().sealed_end(scans));
}

/// Index objects of every level are late too, and then the cluster folds and deletes what is left.
#[tokio::test(start_paused = true)]
async fn whichever_objects_are_late_all_others_are_read_and_in_time_deleted() {
    for seed in 0..16 {
        let mut old = Cluster::start(MemoryBucket::new(1), Catalog::found(founding(1, 3, 1)), seed);
        old.config.segments_per_snapshot = if seed % 2 == 0 { 60 } else { 1000 };
        let topics = [("scans", "-1"), ("brief", "86400000")];
        let all = topics.map(|(name, kept)| old.topic(name, 1, &[("retention.ms", kept)]));
        let all = all.map(|topic| PartitionId::new(topic, 0));
        let (maintenance, mut extents) = (old.maintenance(), Vec::<Extent>::new());
        for round in 0..24 {
            let seal = Seal { cut_at: old.wall(), ..old.upload(SHARD).await };
            extents.extend(seal.extents());
            old.apply(Command::Seal(seal)).unwrap();
            if round == 14 {
                old.apply(Command::RaiseStart(vec![(all[1], Offset(11))])).unwrap();
            }
            sleep(Duration::from_secs(12)).await;
        }
        settle().await;
        drop(maintenance);
        assert!(old.keys("snapshots/").len() < 2, "all of it is recent");

        let mut expected = [old.read(all[0]).await, old.read(all[1]).await];
        let keys = [old.keys(".data"), old.keys(".index")].concat();
        let late = Vec::from_iter(keys.into_iter().filter(|_| old.draw().is_multiple_of(4)));
        late.iter().for_each(|key| old.bucket.replace(key, None));
        for extent in extents.iter().filter(|it| late.contains(&it.object.to_string())) {
            expected[usize::from(extent.partition == all[1])].remove(&extent.base);
        }
        assert_eq!(Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().segments_given_up, 0);

        let new = restored(&old).await;
        apply_and_archive(&new, Command::Resume).await;
        for (&id, records) in all.iter().zip(&expected) {
            assert!(new.read(id).await == *records, "seed {seed}: {id}");
        }
        new.seal(SHARD, 1).await;
        archive(&new).await;
        assert_eq!(verify(&new.bucket).await.problems, [""; 0], "seed {seed}");
        for (name, _) in topics {
            apply_and_archive(&new, Command::DeleteTopic { name: name.into() }).await;
        }
        assert_eq!(new.now().history().roots(SHARD), [], "seed {seed}");
        assert_eq!(*new.raised.lock().unwrap(), [""; 0], "seed {seed}");
    }
}

/// Each key is as it was at some moment of the last minute, twice in a row.
#[tokio::test(start_paused = true)]
async fn any_lagging_copy_keeps_all_until_its_time_and_names_no_recent_object_that_it_lacks() {
    for seed in 0..24 {
        let mut old = Cluster::start(MemoryBucket::new(1), Catalog::found(founding(1, 3, 2)), seed);
        let topic = old.topic("scans", 3, &[("retention.ms", "-1")]);
        let all = [0, 1, 2].map(|index| PartitionId::new(topic, index));
        let mut used = [Offset(0); 3];
        for _ in 0..2 {
            old.config.segments_per_snapshot = 16 + seed % 40;
            let (maintenance, mut seals, mut moments) = (old.maintenance(), Vec::new(), Vec::new());
            for round in 0..20 {
                let shard = ShardId(round % 2);
                let seal = Seal { cut_at: old.wall(), ..old.upload(shard).await };
                old.apply(Command::Seal(seal.clone())).unwrap();
                seals.push(seal);
                sleep(Duration::from_secs(12)).await;
                let objects = old.keys("").into_iter().map(|key| (old.bucket.peek(&key), key));
                moments.push(BTreeMap::from_iter(objects.map(|(bytes, key)| (key, bytes))));
            }
            drop(maintenance);
            let mut before = Vec::new();
            for (id, used) in all.into_iter().zip(&mut used) {
                *used = old.now().history().sealed_end(id);
                before.push(old.read(id).await);
            }
            let last = &moments[moments.len() - 5..];
            for key in BTreeSet::from_iter(last.iter().flat_map(BTreeMap::keys)) {
                // Segments are small, and so are seldom late.
                let is_prompt = key.contains("slots/") && !old.draw().is_multiple_of(4);
                let moment = if is_prompt { 4 } else { old.draw() as usize % 5 };
                old.bucket.replace(key, last[moment].get(key).cloned().flatten());
            }

            let new = restored(&old).await;
            let times = BTreeMap::from_iter(new.now().recorded_until());
            for (id, before) in all.into_iter().zip(&before) {
                let kept = new.read(id).await;
                assert!(kept.iter().all(|(at, it)| before[at] == *it), "seed {seed}");
                let due = seals.iter().filter(|it| it.cut_at <= times[&it.range.shard]);
                let mut due = due.flat_map(|it| it.table.extents_of(id));
                assert!(due.all(|it| kept.contains_key(&it.base)), "seed {seed}");
            }
            apply_and_archive(&new, Command::Resume).await;
            assert_eq!(verify(&new.bucket).await.problems, [""; 0], "seed {seed}");
            assert!(all.iter().zip(used).all(|(&id, used)| new.now().lowest_end(id) > used));
            old = new;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_takes_an_hour_restores_to_a_moment_within_it() {
    restore_a_copy_that_took_an_hour(MaintenanceConfig::default().backup_window).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_a_shorter_backup_window_than_its_cluster_had_loses_no_more() {
    restore_a_copy_that_took_an_hour(Duration::from_secs(600)).await;
}

/// Meanwhile the cluster seals, folds, releases records, and writes dozens of snapshots.
async fn restore_a_copy_that_took_an_hour(window: Duration) {
    const MINUTES: usize = 60;
    let ledger =
        Ledger { catalog_version: 1, ..Ledger::decode(Shard::first_checkpoint()).unwrap() };
    for order in ["listed first", "archive first", "archive last", "snapshots last", "any"] {
        let mut old = Cluster::found(1);
        old.config.backup_window = MaintenanceConfig::default().backup_window;
        let topics = [("scans", "-1"), ("brief", "600000")];
        let all = topics.map(|(name, kept)| old.topic(name, 1, &[("retention.ms", kept)]));
        let [scans, brief] = all.map(|topic| PartitionId::new(topic, 0));
        let (maintenance, mut seals, mut moments) = (old.maintenance(), Vec::new(), Vec::new());
        for _ in 0..4 * MINUTES {
            let seal = old.upload(SHARD).await;
            let (nothing, state) = (Layout::new(Vec::new(), None), ledger.encode_to_vec().into());
            let real = upload(&old.bucket, seal.range, Attempt(1), nothing, state).await.unwrap();
            let seal = Seal { cut_at: old.wall(), checkpoint: real.checkpoint, ..seal };
            old.apply(Command::Seal(seal.clone())).unwrap();
            seals.push(seal);
            sleep(Duration::from_secs(60)).await;
            let objects = old.keys("").into_iter().map(|key| (old.bucket.peek(&key), key));
            moments.push(BTreeMap::from_iter(objects.map(|(bytes, key)| (key, bytes))));
        }
        drop(maintenance);
        let (hour, began) = (&moments[3 * MINUTES..], seals[3 * MINUTES].cut_at);
        for key in BTreeSet::from_iter(hour.iter().flat_map(BTreeMap::keys)) {
            let listed_at = match order {
                "listed first" => 0,
                "archive first" if key.starts_with("archive/") => 0,
                "archive last" if !key.starts_with("archive/") => 0,
                "snapshots last" if !key.contains("snapshots/") => 0,
                "any" => old.draw() as usize % MINUTES,
                _ => MINUTES - 1,
            };
            let copied = hour[listed_at].get(key).and(hour[MINUTES - 1].get(key));
            old.bucket.replace(key, copied.cloned().flatten());
        }

        let arrived = Arrived::find(&old.bucket, window).await.unwrap();
        assert!(arrived.stand_ins.values().all(Option::is_some), "{order}: groups are lost");
        let catalog = restore_what_has_arrived(&old.bucket, &arrived, Era(1), 3, BootId(2)).await;
        let new = old.succeeded_by(catalog.unwrap());
        let until = new.now().recorded_until().next().unwrap().1;
        assert!(until >= began, "{order}: {until:?} is before {began:?}");
        let (kept, _) = (new.read(scans).await, new.read(brief).await);
        let due = seals.iter().filter(|it| it.cut_at <= until);
        assert!(
            due.flat_map(|it| it.table.extents_of(scans)).all(|it| kept.contains_key(&it.base))
        );
        apply_and_archive(&new, Command::Resume).await;
        assert_eq!(verify(&new.bucket).await.problems, [""; 0], "{order}");
    }
}
