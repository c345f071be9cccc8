use weir_catalog::{Command, HandOver, MoveFinding, MoveRole, Opening, PlacementEpoch, Rejection};
use weir_types::{
    BootId, BrokerId, Incarnation, LeaderEpoch, Offset, PartitionId, ShardId, Term,
    UNSEALED_OFFSET_LIMIT as HOLE,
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

    // A catalog that lost the hand-over may have to give the partition back.
    assert!(matches!(cluster.now().assignment(SOURCE).move_roles[&scans], MoveRole::Leaving(_)));
    assert_eq!(first(&cluster, scans).1, 5, "the target does not wait for the archive");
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

/// Until the target has sealed them, only the catalog has them, so a retry would be stored twice (P3).
#[tokio::test(start_paused = true)]
async fn the_producers_of_a_hand_over_outlive_a_restore_or_a_revival_of_the_target() {
    for is_restore in [true, false] {
        let (mut cluster, scans) = moving().await;
        archive(&cluster).await;
        cluster.apply(hand_over(&cluster, scans, 5)).unwrap();
        archive(&cluster).await;
        if is_restore {
            cluster = cluster.restored().await;
            cluster.apply(Command::Resume).unwrap();
        } else {
            cluster.apply(revive(TARGET)).unwrap();
        }
        archive(&cluster).await;
        let roles = cluster.now().assignment(TARGET).move_roles;
        assert_eq!(roles.get(&scans), Some(&MoveRole::Arriving("producers".into())));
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

/// A revived catalog that lacks a hand-over, the stay that the target was told of, and the target's next seal.
async fn in_doubt() -> (Cluster, PartitionId, PlacementEpoch, Command) {
    let (old, scans) = moving().await;
    archive(&old).await;
    let survivor = old.now();
    old.apply(hand_over(&old, scans, 5)).unwrap();
    let seal = Command::Seal(old.upload(TARGET).await);
    let revived =
        weir_archive::revive(&old.bucket, &survivor, [BrokerId(2)].into(), BootId(old.draw()));
    (
        old.succeeded_by(revived.await.unwrap()),
        scans,
        old.now().placement_epoch(scans).unwrap(),
        seal,
    )
}

fn report(cluster: &Cluster, partition: PartitionId, finding: MoveFinding) {
    let id = cluster.now().moves()[&partition].id;
    cluster.apply(Command::SettleMove { partition, id, finding }).unwrap();
}

fn revive(shard: ShardId) -> Command {
    Command::Revive {
        shard,
        incarnation: Incarnation(0),
        among: [].into(),
        salvage: Box::default(),
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_but_its_target_can_end_a_move_whose_hand_over_may_be_lost() {
    let (cluster, scans, stay, seal) = in_doubt().await;
    let (id, waits) = (cluster.now().moves()[&scans].id, Err(Rejection::AwaitsTarget(TARGET)));
    assert_eq!(cluster.apply(Command::CancelMove { partition: scans, id }), waits);
    assert_eq!(cluster.apply(revive(SOURCE)), waits);
    assert!(cluster.apply(hand_over(&cluster, scans, 5)).is_err());
    assert_eq!(cluster.apply(seal.clone()), Err(Rejection::AwaitsShards));

    report(&cluster, scans, MoveFinding::Opened(stay));
    assert_eq!(
        cluster.now().shard_of(scans),
        Some(SOURCE),
        "only its checkpoint has the producers"
    );
    cluster.apply(seal).unwrap();
    cluster.seal(TARGET, 3).await;
    assert_eq!(
        (cluster.now().shard_of(scans), cluster.now().placement_epoch(scans)),
        (Some(TARGET), Some(stay))
    );
    cluster.apply(Command::Arrived { partition: scans, id }).unwrap();
    assert!(cluster.now().assignment(SOURCE).partition(scans).is_some(), "it is not archived");
    archive(&cluster).await;
    assert!(cluster.read(scans).await.into_keys().eq((0..9).map(Offset)));
    assert_eq!(cluster.restored().await.now().shard_of(scans), Some(TARGET));
}

#[tokio::test(start_paused = true)]
async fn a_move_stays_in_doubt_while_its_topic_can_be_brought_back() {
    let (cluster, scans, ..) = in_doubt().await;
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    assert_eq!(cluster.now().moves()[&scans].opening, Opening::InDoubt);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_comes_back_from_a_lost_target_reuses_no_offset_or_epoch() {
    let (cluster, scans, stay, _) = in_doubt().await;
    let cancel = Command::CancelMove { partition: scans, id: cluster.now().moves()[&scans].id };
    cluster.apply(revive(TARGET)).unwrap();
    report(&cluster, scans, MoveFinding::Released);
    assert_eq!(cluster.apply(cancel.clone()), Err(Rejection::NotArchivedYet));
    archive(&cluster).await;
    cluster.apply(cancel).unwrap();
    let (epoch, offset) = first(&cluster, scans);
    assert_eq!((cluster.now().shard_of(scans), offset), (Some(SOURCE), 5 + HOLE));
    assert!(epoch > stay.shift.epoch(Incarnation(0).first_term()) + 1_000_000);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_closes_a_ring_waits_for_the_archive_so_that_some_shard_can_be_revived_first() {
    let (cluster, scans) = moving().await;
    let parcels = cluster.topic("parcels", 2, &[]);
    let partitions = Vec::from_iter((0..2).map(|it| PartitionId::new(parcels, it)));
    cluster.apply(Command::Move { partitions, to: SOURCE }).unwrap();
    assert!(cluster.now().moves().len() > 1);
    for (&id, it) in cluster.now().moves() {
        assert_eq!(it.opening, if id == scans { Opening::AtOnce } else { Opening::OnceArchived });
    }
}
