use weir_catalog::{Command, HandOver, MoveRole, Rejection};
use weir_types::{
    Incarnation, LeaderEpoch, Offset, PartitionId, ShardId, Term, UNSEALED_OFFSET_LIMIT as HOLE,
};

use crate::cluster::{Cluster, SHARD as SOURCE, settle};

const TARGET: ShardId = ShardId(1);
const TERM: Term = Term(5000);

/// A partition with five sealed records, whose move has begun and is not archived.
async fn moving() -> (Cluster, PartitionId) {
    let cluster = Cluster::found(2);
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    cluster.seal(SOURCE, 5).await;
    archive(&cluster).await;
    cluster.apply(Command::Move { partitions: vec![scans], to: TARGET }).unwrap();
    (cluster, scans)
}

async fn archive(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
}

fn hand_over(cluster: &Cluster, partition: PartitionId, end: u64) -> Command {
    let (id, producers) = (cluster.now().moves()[&partition].id, "producers".into());
    Command::HandOver(HandOver { partition, id, end: Offset(end), term: TERM, producers })
}

/// The lowest epoch that the partition can have from now on, and its next offset.
fn first(cluster: &Cluster, partition: PartitionId) -> (LeaderEpoch, u64) {
    let assignment = cluster.now().assignment(cluster.now().shard_of(partition).unwrap());
    let told = assignment.partitions[0];
    (
        told.placement_epoch.shift.epoch(assignment.incarnation.first_term()),
        told.floor.max(told.placement_epoch.from).0,
    )
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_handed_over_once_at_its_sealed_end_and_its_history_reads_on() {
    let (cluster, scans) = moving().await;
    assert!(cluster.now().assignment(SOURCE).move_roles.is_empty());
    archive(&cluster).await;
    assert!(matches!(cluster.now().assignment(SOURCE).move_roles[&scans], MoveRole::Leaving(_)));

    assert_eq!(cluster.apply(hand_over(&cluster, scans, 6)), Err(Rejection::NotLeaving(scans)));
    cluster.apply(hand_over(&cluster, scans, 5)).unwrap();
    assert_eq!(cluster.apply(hand_over(&cluster, scans, 5)), Err(Rejection::NotLeaving(scans)));
    let id = cluster.now().moves()[&scans].id;
    assert!(cluster.apply(Command::CancelMove { partition: scans, id }).is_err());

    // A catalog that lost the hand-over must find the partition where it was.
    assert!(matches!(cluster.now().assignment(SOURCE).move_roles[&scans], MoveRole::Leaving(_)));
    assert!(cluster.now().assignment(TARGET).partitions.is_empty());
    archive(&cluster).await;
    assert!(cluster.now().assignment(SOURCE).partitions.is_empty());
    assert_eq!(
        cluster.now().assignment(TARGET).move_roles[&scans],
        MoveRole::Arriving("producers".into())
    );
    assert!(matches!(first(&cluster, scans), (epoch, 5) if epoch.0 > TERM.0));
    cluster.seal(TARGET, 4).await;
    archive(&cluster).await;
    assert!(cluster.read(scans).await.into_keys().eq((0..9).map(Offset)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_never_heard_of_a_hand_over_reuses_no_offset_or_epoch() {
    let (old, scans) = moving().await;
    archive(&old).await;
    old.apply(hand_over(&old, scans, 5)).unwrap();

    let new = old.restored().await;
    assert!(new.now().moves().is_empty());
    new.apply(Command::Resume).unwrap();
    archive(&new).await;
    assert_eq!(new.now().shard_of(scans), Some(SOURCE));
    assert_eq!(first(&new, scans).1, 5 + HOLE);
    let old_epoch =
        old.now().placement_epoch(scans).unwrap().shift.epoch(Incarnation(0).first_term());
    assert!(first(&new, scans).0 > old_epoch + 1_000_000);
}

#[tokio::test(start_paused = true)]
async fn reviving_either_end_of_a_move_makes_a_hole_only_where_records_may_be_lost() {
    for (handed_over, revived) in [(false, SOURCE), (false, TARGET), (true, SOURCE), (true, TARGET)]
    {
        let (cluster, scans) = moving().await;
        archive(&cluster).await;
        let late = hand_over(&cluster, scans, 5);
        if handed_over {
            cluster.apply(late.clone()).unwrap();
            archive(&cluster).await;
        }
        let holder = cluster.now().shard_of(scans).unwrap();
        let (incarnation, among) = (Incarnation(0), [].into());
        cluster
            .apply(Command::Revive { shard: revived, incarnation, among, salvage: Box::default() })
            .unwrap();
        archive(&cluster).await;

        assert_eq!(cluster.apply(late).is_ok(), !handed_over && revived == TARGET);
        archive(&cluster).await;
        assert_eq!(first(&cluster, scans).1, if revived == holder { 5 + HOLE } else { 5 });
    }
}

#[tokio::test(start_paused = true)]
async fn adding_shards_moves_no_group_and_they_outlive_a_restore() {
    let old = Cluster::found(2);
    let homes = |cluster: &Cluster| -> Vec<_> {
        (0..50).map(|group| cluster.now().shard_of_group(&group.to_string())).collect()
    };
    let before = homes(&old);
    for _ in 0..2 {
        old.apply(Command::AddShards { total: 5, among: [].into() }).unwrap();
    }
    archive(&old).await;
    let new = old.restored().await;
    assert_eq!((new.now().shards().len(), homes(&new)), (5, before));
}

#[tokio::test(start_paused = true)]
async fn a_restore_puts_each_partition_on_the_shard_that_had_it() {
    let old = Cluster::found(2);
    archive(&old).await;
    old.apply(Command::AddShards { total: 4, among: [].into() }).unwrap();
    // The shards' segment is written, but the catalog has yet to hear so when the topic is created.
    archive(&old.succeeded_by((*old.now()).clone())).await;
    let scans = old.topic("scans", 4, &[]);
    archive(&old).await;
    let places = |cluster: &Cluster| cluster.now().topic_by_id(scans).unwrap().shards.clone();
    assert_eq!(places(&old.restored().await), places(&old));
}
