//! A copy that got a deletion before its segment is just like one whose objects are late or lost.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Arrived, LocalBroker, MaintenanceConfig, verify};
use weir_bucket::{MemoryBucket, download_checkpoint, upload};
use weir_catalog::{Catalog, Command};
use weir_index::{Attempt, Layout, Seal};
use weir_shard::Shard;
use weir_types::{LogIndex, Offset, PartitionId, ShardId};

use crate::cluster::{Cluster, SHARD, founding, settle};
use crate::disaster::sealed;
use crate::incomplete::{NO_WINDOW, apply_and_archive, archive, restored};

/// Two topics with eight records each. Then the first five of `brief` are deleted, and all that arrives
/// of that is that these of its objects are gone.
async fn deleted_ahead_of_the_archive(
    segments_per_snapshot: u64,
    deleted: Range<usize>,
) -> (Cluster, [PartitionId; 2]) {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = segments_per_snapshot;
    let brief = PartitionId::new(old.topic("brief", 1, &[("retention.ms", "-1")]), 0);
    let mut objects = Vec::new();
    for _ in 0..8 {
        let seal = old.upload(SHARD).await;
        objects.extend(seal.extents().filter(|it| it.partition == brief).map(|it| it.object));
        apply_and_archive(&old, Command::Seal(seal)).await;
    }
    objects[deleted].iter().for_each(|key| old.bucket.replace(&key.to_string(), None));
    (old, [scans, brief])
}

#[tokio::test(start_paused = true)]
async fn deletions_that_arrive_out_of_order_and_early_cost_no_other_topic_a_record() {
    let (old, [scans, _]) = deleted_ahead_of_the_archive(1000, 1..5).await;
    assert_eq!(restored(&old).await.read(scans).await.len(), 8, "all of them had arrived");
}

#[tokio::test(start_paused = true)]
async fn deletions_that_arrive_early_do_not_cost_their_own_partition_its_newer_records() {
    let (old, [_, brief]) = deleted_ahead_of_the_archive(1000, 1..5).await;
    let end = restored(&old).await.now().history().sealed_end(brief);
    assert_eq!(end, Offset(8), "its newest is given up");
}

/// The copy gets every deletion at once, and nothing else for an hour.
#[tokio::test(start_paused = true)]
async fn no_reader_sticks_at_old_records_whose_deletion_overtook_its_segment() {
    let (mut old, [_, brief]) = deleted_ahead_of_the_archive(1, 0..0).await;
    old.config.backup_window = MaintenanceConfig::default().backup_window;
    let maintenance = old.maintenance();
    sleep(2 * old.config.backup_window).await;
    let arrived = old.keys("");
    old.apply(Command::RaiseStart(vec![(brief, Offset(5))])).unwrap();
    sleep(Duration::from_secs(3600)).await;
    drop(maintenance);
    for key in old.keys("").iter().filter(|key| !arrived.contains(key)) {
        old.bucket.replace(key, None);
    }
    assert_eq!(restored(&old).await.read(brief).await.len(), 8);
}

/// The copy is that of the first two tests, but nothing was deleted.
#[tokio::test(start_paused = true)]
async fn late_objects_cost_no_record_before_them_and_leave_no_reader_stuck() {
    let (old, [_, brief]) = deleted_ahead_of_the_archive(1000, 1..5).await;
    assert_eq!(restored(&old).await.read(brief).await.into_keys().next(), Some(Offset(0)));
}

/// They are too old to be late, so they were removed by mistake.
#[tokio::test(start_paused = true)]
async fn the_oldest_objects_can_be_put_back_after_a_restore_from_a_copy() {
    let (whole, _) = deleted_ahead_of_the_archive(1, 0..0).await;
    let (old, [_, brief]) = deleted_ahead_of_the_archive(1, 0..5).await;
    let new = restored(&old).await;
    archive(&new).await;
    for key in whole.keys(".data") {
        new.bucket.replace(&key, whole.bucket.peek(&key));
    }
    assert_eq!(new.read(brief).await.len(), 8);
}

/// Folds, snapshots, new topics and deletions lie among the seals, and any two objects are late.
#[tokio::test(start_paused = true)]
async fn each_partition_keeps_all_but_its_own_late_objects_and_the_cluster_goes_on() {
    for seed in 0..24 {
        let mut old = Cluster::start(MemoryBucket::new(1), Catalog::found(founding(1, 3, 2)), seed);
        old.config.segments_per_snapshot = if seed % 2 == 0 { 40 } else { 1000 };
        let topics = [("scans", "-1"), ("brief", "86400000")];
        let topics = topics.map(|(name, kept)| old.topic(name, 2, &[("retention.ms", kept)]));
        let all = topics.map(|topic| [0, 1].map(|index| PartitionId::new(topic, index))).concat();
        let (maintenance, mut seals) = (old.maintenance(), Vec::new());
        for round in 0..10 {
            for shard in [SHARD, ShardId(1)] {
                let seal = Seal { cut_at: old.wall(), ..old.upload(shard).await };
                old.apply(Command::Seal(seal.clone())).unwrap();
                seals.push(seal);
            }
            match round {
                5 => drop(old.topic("newer", 2, &[])),
                7 => drop(old.apply(Command::RaiseStart(vec![(all[2], Offset(2))])).unwrap()),
                _ => {}
            }
            sleep(Duration::from_secs(12)).await;
        }
        settle().await;
        drop(maintenance);

        let extents = seals.iter().flat_map(Seal::extents).filter(|it| all.contains(&it.partition));
        let extents = Vec::from_iter(extents.filter(|it| it.base > Offset(2)));
        let late = [(); 2].map(|()| extents[old.draw() as usize % extents.len()].object);
        let mut expected = Vec::new();
        for &id in &all {
            let mut records = old.read(id).await;
            let lacks = extents.iter().filter(|it| it.partition == id && late.contains(&it.object));
            lacks.for_each(|it| drop(records.remove(&it.base)));
            expected.push(records);
        }
        late.iter().for_each(|key| old.bucket.replace(&key.to_string(), None));

        let new = restored(&old).await;
        for (shard, until) in new.now().recorded_until() {
            let lacking = |it: &&Seal| it.objects().iter().any(|it| late.contains(&it.key));
            let first = seals.iter().filter(lacking).find(|it| it.range.shard == shard);
            assert!(first.is_none_or(|it| until < it.cut_at), "seed {seed}: it is not complete");
        }
        for (&id, records) in all.iter().zip(&expected) {
            assert!(new.read(id).await == *records, "seed {seed}: {id}");
        }
        for id in extents.iter().filter(|it| late.contains(&it.object)).map(|it| it.partition) {
            let catalog = new.now();
            let checkpoint = catalog.history().checkpoint(catalog.shard_of(id).unwrap()).unwrap();
            let state = download_checkpoint(&new.bucket, &checkpoint).await.unwrap();
            let bounds = Shard::restore(LogIndex(0), state).unwrap().bounds(id).unwrap();
            assert_eq!(bounds.end, catalog.history().sealed_end(id));
        }

        apply_and_archive(&new, Command::Resume).await;
        new.seal(SHARD, 1).await;
        new.seal(ShardId(1), 1).await;
        archive(&new).await;
        assert_eq!(verify(&new.bucket).await.problems, [""; 0], "seed {seed}");
        let third = new.restored().await;
        for (&id, records) in all.iter().zip(&expected) {
            assert_eq!(third.read(id).await.len(), records.len() + 1, "seed {seed}: {id}");
        }
    }
}

/// It is of the log before, so no listing of the last seal's log finds it.
#[tokio::test(start_paused = true)]
async fn a_late_first_seal_after_a_disaster_costs_no_group_the_checkpoint_before_it() {
    for is_restored in [false, true] {
        let (mut old, _) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        let seal = old.upload(SHARD).await;
        let (nothing, state) = (Layout::new(Vec::new(), None), Shard::first_checkpoint());
        let whole = upload(&old.bucket, seal.range, Attempt(1), nothing, state).await.unwrap();
        let (checkpoint, incarnation) = (whole.checkpoint, seal.range.incarnation);
        apply_and_archive(&old, Command::Seal(Seal { checkpoint, ..seal })).await;
        let disaster = if is_restored {
            old = old.restored().await;
            old.config.segments_per_snapshot = 1000;
            Command::Resume
        } else {
            Command::Revive { shard: SHARD, incarnation, among: [].into(), salvage: Box::default() }
        };
        apply_and_archive(&old, disaster).await;

        // Its objects are late, and so is the deletion of the checkpoint that it supersedes.
        let (late, kept) = (old.upload(SHARD).await, checkpoint.key.to_string());
        let bytes = old.bucket.peek(&kept);
        apply_and_archive(&old, Command::Seal(late.clone())).await;
        old.bucket.replace(&kept, bytes);
        for object in late.objects().iter().chain([&late.checkpoint]) {
            old.bucket.replace(&object.key.to_string(), None);
        }
        let stand_ins = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().stand_ins;
        assert_eq!(stand_ins[&SHARD], Some(checkpoint), "restored: {is_restored}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_donor_is_found_in_the_log_before_a_disaster_but_not_beyond_that_logs_end() {
    for is_restored in [false, true] {
        let (mut old, _) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        let seal = old.upload(SHARD).await;
        let (range, incarnation) = (seal.range, seal.range.incarnation);
        let checkpoint_of = async |range| {
            let (nothing, state) = (Layout::new(Vec::new(), None), Shard::first_checkpoint());
            upload(&old.bucket, range, Attempt(1), nothing, state).await.unwrap().checkpoint
        };
        let checkpoint = checkpoint_of(range).await;
        checkpoint_of(weir_index::RangeName { from: range.to, to: range.to + 5, ..range }).await;
        old.apply(Command::Seal(Seal { checkpoint, ..seal })).unwrap();
        let copied = old.keys(".checkpoint").into_iter().map(|key| (old.bucket.peek(&key), key));
        let copied = Vec::from_iter(copied);
        apply_and_archive(&old, Command::ReserveProducerIds).await;
        let disaster = if is_restored {
            old = old.restored().await;
            old.config.segments_per_snapshot = 1000;
            Command::Resume
        } else {
            Command::Revive { shard: SHARD, incarnation, among: [].into(), salvage: Box::default() }
        };
        apply_and_archive(&old, disaster).await;

        let late = old.upload(SHARD).await;
        apply_and_archive(&old, Command::Seal(late.clone())).await;
        old.bucket.replace(&late.checkpoint.key.to_string(), None);
        copied.into_iter().for_each(|(bytes, key)| old.bucket.replace(&key, bytes));
        let stand_ins = Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().stand_ins;
        assert_eq!(stand_ins[&SHARD], Some(checkpoint), "restored: {is_restored}");
    }
}
