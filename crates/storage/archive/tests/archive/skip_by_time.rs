//! Only the time tells two restores from like copies apart.

use std::time::Duration;

use weir_archive::{LocalBroker, archived_catalog};
use weir_catalog::{Command, Outcome};
use weir_types::{Offset, PartitionId, Timestamp, UNSEALED_OFFSET_LIMIT};

use crate::cluster::{Cluster, SHARD, grow};
use crate::disaster::sealed;
use crate::incomplete::{apply_and_archive, archive, lose, restored_at};
use crate::unseen::{copy, floor, resumed};

const HOUR: Duration = Duration::from_secs(3600);

async fn revive(cluster: &Cluster) {
    let (incarnation, among, salvage) =
        (cluster.now().shards()[&SHARD].incarnation, [].into(), Box::default());
    apply_and_archive(cluster, Command::Revive { shard: SHARD, incarnation, among, salvage }).await;
}

fn producer_ids(cluster: &Cluster) -> std::ops::Range<u64> {
    match cluster.apply(Command::ReserveProducerIds) {
        Ok(Outcome::ProducerIds(ids)) => ids,
        other => panic!("{other:?}"),
    }
}

/// The first has so many revivals, and the second's copy has no trace of it.
async fn two_restores(revivals: u32, apart: Duration) -> ([Cluster; 2], PartitionId) {
    let (old, scans) = sealed(2).await;
    let (put_back, now) = (copy(&old), old.wall().unwrap());
    let first = resumed(restored_at(&old, now).await).await;
    for _ in 0..revivals {
        revive(&first).await;
    }
    put_back(&old);
    let second = resumed(restored_at(&old, now + apart).await).await;
    ([first, second], scans)
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_which_nothing_has_arrived_has_no_offset_or_id_used_again() {
    let ([first, second], scans) = two_restores(2, HOUR).await;
    assert!(floor(&second, 0) >= floor(&first, 0) + UNSEALED_OFFSET_LIMIT);
    assert!(producer_ids(&second).start > producer_ids(&first).end + 400_000);
    assert!(second.topic("newer", 1, &[]) > first.topic("newer", 1, &[]) + 3000);
    second.seal(SHARD, 1).await;
    assert_eq!(second.read(scans).await.len(), 3);
}

/// That restore has left the ids far ahead of the time.
#[tokio::test(start_paused = true)]
async fn nor_are_the_ids_of_a_cluster_that_was_itself_restored_from_a_copy() {
    for hours in (1..48).step_by(5) {
        let (original, _) = sealed(2).await;
        let began = original.wall().unwrap();
        let old = resumed(restored_at(&original, began).await).await;
        let (put_back, now) = (copy(&old), began + hours * HOUR);
        let first = resumed(restored_at(&old, now).await).await;
        put_back(&old);
        let second = resumed(restored_at(&old, now + 5 * HOUR).await).await;
        let [ids, others] = [&first, &second].map(|it| producer_ids(it).start);
        assert!(ids.abs_diff(others) > 2_000_000, "producer ids are given out twice");
        let [id, other] = [&first, &second].map(|it| it.topic("newer", 1, &[]).0);
        assert!(id.abs_diff(other) > 15_000, "topic ids are given out twice");
    }
}

#[tokio::test(start_paused = true)]
async fn ids_rise_though_the_first_restore_gave_up_segments() {
    let (mut old, _) = sealed(2).await;
    old.config.segments_per_snapshot = 1000;
    let (put_back, now, mut segments) = (copy(&old), old.wall().unwrap(), Vec::new());
    for _ in 0..5 {
        segments.push(apply_and_archive(&old, Command::ReserveProducerIds).await);
    }
    segments[..4].iter().for_each(|key| lose(&old, key, 0));
    let first = resumed(restored_at(&old, now).await).await;
    put_back(&old);
    let second = resumed(restored_at(&old, now + HOUR).await).await;
    assert!(producer_ids(&second).start > producer_ids(&first).end, "producer ids are lower");
    assert!(second.topic("newer", 1, &[]) > first.topic("newer", 1, &[]), "topic ids are lower");
}

/// Whatever the two clocks add, as many disasters as ever may lie unseen between the two.
#[tokio::test(start_paused = true)]
async fn a_restore_that_is_given_up_leaves_the_next_its_whole_margin_of_ids() {
    for hours in (1..48).step_by(5) {
        let (original, _) = sealed(2).await;
        let began = original.wall().unwrap();
        let mut old = resumed(restored_at(&original, began).await).await;
        old.config.segments_per_snapshot = 1000;
        let late = apply_and_archive(&old, Command::ReserveProducerIds).await;
        let (snapshots, now) = (old.keys("snapshots/"), began + hours * HOUR);
        let first = restored_at(&old, now).await;
        let newer = first.keys("snapshots/").into_iter().filter(|key| !snapshots.contains(key));
        newer.for_each(|key| lose(&first, &key, 0));
        lose(&first, &late, 0);
        let second = restored_at(&first, now + 20 * HOUR).await;
        let [id, next] = [&first, &second].map(|it| it.now().next_topic_id().0);
        assert!(next - id >= 8 << 17, "{next} is too near to {id}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_clock_uses_up_the_ids_in_a_hundred_restores() {
    for now in [i64::MIN, 1_767_225_600_000 + (1 << 40) - 1, i64::MAX] {
        let mut cluster = sealed(2).await.0;
        for _ in 0..100 {
            cluster = restored_at(&cluster, Timestamp(now)).await;
        }
        let cluster = resumed(cluster).await;
        assert!(producer_ids(&cluster).end < 1 << 40);
        assert!(cluster.topic("newer", 1, &[]).0 < 5 << 28);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_have_any_number_of_revivals() {
    let (old, _) = sealed(2).await;
    let put_back = copy(&old);
    for _ in 0..20 {
        revive(&old).await;
    }
    put_back(&old);
    let new = restored_at(&old, old.wall().unwrap()).await;
    assert_eq!(floor(&new, 0), Offset(0), "until it is resumed, it ends where its records do");
    assert!(floor(&resumed(new).await, 0) >= floor(&old, 0) + UNSEALED_OFFSET_LIMIT);
}

/// This is why a restore that is run twice skips so far.
#[tokio::test(start_paused = true)]
async fn nor_have_revivals_after_a_restore_of_which_only_the_resumption_is_missing() {
    let (old, _) = sealed(2).await;
    let now = old.wall().unwrap();
    let first = restored_at(&old, now).await;
    let put_back = copy(&first);
    let first = resumed(first).await;
    revive(&first).await;
    put_back(&first);
    let second = resumed(restored_at(&first, now + HOUR / 6).await).await;
    assert!(floor(&second, 0) >= floor(&first, 0) + UNSEALED_OFFSET_LIMIT);
}

/// If its claim is there, even a clock that is behind does no harm.
#[tokio::test(start_paused = true)]
async fn what_the_copy_shows_of_a_restore_is_skipped_though_no_time_has_passed() {
    for lacks_its_claim in [true, false] {
        let (mut old, _) = sealed(2).await;
        old.config.segments_per_snapshot = 1000;
        let before = apply_and_archive(&old, Command::ReserveProducerIds).await;
        let (now, snapshots) = (old.wall().unwrap(), old.keys("snapshots/"));
        let mut first = restored_at(&old, now).await;
        first.config.segments_per_snapshot = 1000;
        let first = resumed(first).await;
        for _ in 0..12 {
            revive(&first).await;
        }
        let (ids, topic) = (producer_ids(&first), first.topic("newer", 1, &[]));
        archive(&first).await;
        let newer = first.keys("snapshots/").into_iter().filter(|key| !snapshots.contains(key));
        newer.for_each(|key| lose(&first, &key, 0));
        let claim = format!("slots/{:020}", first.now().archive_end().claim.0);
        lose(&first, if lacks_its_claim { &claim } else { &before }, 0);

        let now = if lacks_its_claim { now } else { now - 1000 * HOUR };
        let second = resumed(restored_at(&first, now).await).await;
        assert!(floor(&second, 0) >= floor(&first, 0) + UNSEALED_OFFSET_LIMIT);
        assert!(producer_ids(&second).start >= ids.end && second.topic("newer", 1, &[]) > topic);
    }
}

#[tokio::test(start_paused = true)]
async fn the_claim_alone_tells_a_replay_the_time() {
    let (mut old, _) = sealed(2).await;
    old.config.segments_per_snapshot = 1000;
    let mut new = restored_at(&old, old.wall().unwrap()).await;
    lose(&new, "snapshots/", 0);
    new.config.segments_per_snapshot = 1000;
    let new = resumed(new).await;
    let replayed = archived_catalog(&new.bucket).await.unwrap();
    assert_eq!(replayed.assignment(SHARD).partitions[0].floor, floor(&new, 0));
}

#[tokio::test(start_paused = true)]
async fn no_clock_takes_offsets_near_the_end_of_what_javascript_can_count() {
    for now in [i64::MIN, i64::MAX] {
        let new = resumed(restored_at(&sealed(2).await.0, Timestamp(now)).await).await;
        assert!(floor(&new, 0) < Offset((1 << 52) + (1 << 40)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_is_added_after_both_restores_uses_no_offset_again() {
    let (both, scans) = two_restores(0, HOUR).await;
    both.iter().for_each(|it| drop(it.apply(grow("scans", 2)).unwrap()));
    let added = |it: &Cluster| it.now().assignment(SHARD).partitions[1].start;
    assert!(added(&both[1]) > added(&both[0]), "offsets are given out twice");

    let ([_, second], partition) = (both, PartitionId::new(scans.topic, 1));
    second.seal(SHARD, 1).await;
    assert!(second.read(partition).await.into_keys().eq([added(&second)]));
    assert!(second.first_epoch(partition).0 < 1 << 25, "its hole uses up the epochs");
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_a_restore_of_which_nothing_has_arrived() {
    let ([first, second], scans) = two_restores(0, HOUR).await;
    assert!(second.first_epoch(scans) > first.first_epoch(scans), "it did not rise");
}

#[tokio::test(start_paused = true)]
async fn so_does_that_of_a_partition_that_is_added_after_both() {
    let (both, scans) = two_restores(0, HOUR).await;
    both.iter().for_each(|it| drop(it.apply(grow("scans", 2)).unwrap()));
    let [first, second] = both.map(|it| it.first_epoch(PartitionId::new(scans.topic, 1)));
    assert!(second > first + 1000, "it did not rise beyond the first's elections");
}

#[tokio::test(start_paused = true)]
async fn no_clock_takes_much_over_a_quarter_of_the_epochs_however_often_it_is_asked() {
    let (mut cluster, scans) = sealed(2).await;
    for now in [i64::MAX, i64::MIN, i64::MAX] {
        let before = cluster.first_epoch(scans);
        cluster = resumed(restored_at(&cluster, Timestamp(now)).await).await;
        let after = cluster.first_epoch(scans);
        assert!(before < after && after.0 < (1 << 29) + (1 << 26), "from {before} to {after}");
    }
}

/// A known issue, so it is expected to fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "did not rise")]
async fn the_epoch_rises_though_the_second_restore_comes_within_days_of_a_revival() {
    let ([first, second], scans) = two_restores(1, 24 * HOUR).await;
    assert!(second.first_epoch(scans) > first.first_epoch(scans), "it did not rise");
}

/// Likewise.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "are lower")]
async fn offsets_rise_though_the_second_restore_comes_within_minutes_of_a_revival() {
    let ([first, second], _) = two_restores(1, HOUR / 6).await;
    assert!(floor(&second, 0) > floor(&first, 0), "they are lower");
}

/// Likewise. The second run cannot know that the first was never resumed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "are lower")]
async fn offsets_rise_though_the_first_restore_was_run_twice() {
    let (old, _) = sealed(2).await;
    let (put_back, now) = (copy(&old), old.wall().unwrap());
    let first = resumed(restored_at(&restored_at(&old, now).await, now).await).await;
    put_back(&old);
    let second = resumed(restored_at(&old, now + HOUR).await).await;
    assert!(floor(&second, 0) > floor(&first, 0), "they are lower");
}
