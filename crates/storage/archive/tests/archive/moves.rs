use weir_archive::{archived_catalog, revive, verify};
use weir_bucket::MemoryBucket;
use weir_catalog::{
    Arrival, Catalog, Command, FinalSeals, Founding, HandOver, LoggedArrivals, MoveRole, Opening,
    Rejection,
};
use weir_types::{
    BootId, BrokerId, ClusterVersion, Incarnation, LeaderEpoch, Offset, PartitionId, ShardId, Term,
    UNSEALED_OFFSET_LIMIT as HOLE,
};

use crate::cluster::{Cluster, SHARD as SOURCE, founding, settle};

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
    let (id, producers) = (cluster.now().moves()[&partition].name(), "producers".into());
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

    // Until the hand-over is archived, the source keeps the partition and the target keeps the hand-over.
    assert!(matches!(cluster.now().assignment(SOURCE).move_roles[&scans], MoveRole::Leaving(_)));
    assert!(cluster.now().assignment(TARGET).unarchived_arrivals.partitions.keys().eq([&scans]));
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

fn revival_of(shard: ShardId) -> Command {
    Command::Revive {
        shard,
        incarnation: Incarnation(0),
        among: [].into(),
        salvage: Box::default(),
    }
}

async fn revived(old: &Cluster, survivor: &Catalog) -> Cluster {
    let catalog = revive(&old.bucket, survivor, [BrokerId(2)].into(), BootId(old.draw())).await;
    old.succeeded_by(catalog.unwrap())
}

/// The catalog is revived without the source's last two seals and the hand-over, which the target has logged.
async fn in_doubt() -> (Cluster, PartitionId, LoggedArrivals) {
    let (old, scans) = moving().await;
    archive(&old).await;
    let survivor = old.now();
    old.seal(SOURCE, 2).await;
    assert_eq!(old.now().assignment(SOURCE).recorded, old.now().recorded_end(SOURCE));
    old.apply(hand_over(&old, scans, 7)).unwrap();
    let told = old.now().assignment(TARGET);
    assert_eq!(told.unarchived_arrivals.partitions[&scans].records, 2);
    (revived(&old, &survivor).await, scans, logged_by_target(&old))
}

fn logged_by_target(cluster: &Cluster) -> LoggedArrivals {
    let told = cluster.now().assignment(TARGET);
    let arrivals = told.unarchived_arrivals.partitions.keys().map(|&id| {
        let placement_epoch = told.partition(id).unwrap().placement_epoch;
        (id, Arrival { placement_epoch, producers: "producers".into() })
    });
    LoggedArrivals { arrivals: arrivals.collect(), seals: told.unarchived_arrivals.seals }
}

#[tokio::test(start_paused = true)]
async fn a_target_gives_a_lost_hand_over_back_though_the_source_is_lost_too() {
    let (cluster, scans, logged) = in_doubt().await;
    archive(&cluster).await;
    let cancel = Command::CancelMove { partition: scans, id: cluster.now().moves()[&scans].id };
    assert_eq!(cluster.apply(cancel), Err(Rejection::AwaitsShards));
    assert_eq!(cluster.apply(revival_of(SOURCE)), Err(Rejection::AwaitsTarget(TARGET)));

    while let Some(lost) = cluster.now().lost_hand_over(TARGET, &logged) {
        cluster.apply(lost).unwrap();
    }
    cluster.apply(revival_of(SOURCE)).unwrap();
    assert_eq!(cluster.now().placement_epoch(scans), Some(logged.arrivals[&scans].placement_epoch));
    cluster.seal(TARGET, 2).await;
    archive(&cluster).await;
    assert!(cluster.read(scans).await.into_keys().eq((0..9).map(Offset)));
    assert!(verify(&cluster.bucket).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn a_target_that_is_lost_with_the_catalog_gets_the_partition_again_only_past_a_hole() {
    let (old, scans) = moving().await;
    archive(&old).await;
    let (survivor, late) = (old.now(), hand_over(&old, scans, 5));
    old.apply(late.clone()).unwrap();
    let new = revived(&old, &survivor).await;
    new.apply(revival_of(TARGET)).unwrap();
    archive(&new).await;

    assert_eq!(new.apply(late), Err(Rejection::NotLeaving(scans)));
    new.apply(hand_over(&new, scans, 5)).unwrap();
    assert!(new.now().assignment(TARGET).partitions.is_empty());
    archive(&new).await;
    assert_eq!(first(&new, scans).1, 5 + HOLE);
    assert!(first(&new, scans).0 >= first(&old, scans).0 + Incarnation::TERMS);
}

#[tokio::test(start_paused = true)]
async fn a_hand_over_is_given_back_though_its_topic_is_deleted() {
    let (cluster, scans, logged) = in_doubt().await;
    cluster.apply(Command::DeleteTopicById(scans.topic)).unwrap();
    while let Some(lost) = cluster.now().lost_hand_over(TARGET, &logged) {
        cluster.apply(lost).unwrap();
    }
    assert_eq!(cluster.now().stored_shard_of(scans), Some(TARGET));
}

fn three_shards(version: ClusterVersion) -> Cluster {
    let founding = Founding { version, ..founding(1, 3, 3) };
    Cluster::start(MemoryBucket::new(1), Catalog::found(founding), 1)
}

#[tokio::test(start_paused = true)]
async fn at_version_6_a_move_that_would_close_a_circle_waits_for_the_archive() {
    let cluster = three_shards(ClusterVersion::SIXTH);
    let topic = cluster.topic("scans", 2, &[]);
    let [there, back] = [0, 1].map(|index| PartitionId::new(topic, index));
    let [to, other] = [there, back].map(|it| cluster.now().shard_of(it).unwrap());
    cluster.apply(Command::Move { partitions: vec![there], to: other }).unwrap();
    cluster.apply(Command::Move { partitions: vec![back], to }).unwrap();
    assert_eq!(cluster.now().moves()[&there].opening, Opening::AtOnce);
    archive(&cluster).await;
    cluster.apply(hand_over(&cluster, back, 0)).unwrap();
    assert!(cluster.now().assignment(to).partition(back).is_none());
}

/// One partition is to enter the source from a third shard, and another is to leave it for the target.
async fn chained(
    version: ClusterVersion,
    enters_first: bool,
) -> (Cluster, PartitionId, PartitionId) {
    let cluster = three_shards(version);
    let topic = cluster.topic("scans", 3, &[("retention.ms", "-1")]);
    let [entering, leaving] = [ShardId(2), SOURCE].map(|shard| {
        let mut all = (0..3).map(|index| PartitionId::new(topic, index));
        all.find(|&it| cluster.now().shard_of(it) == Some(shard)).unwrap()
    });
    let mut moves = [(leaving, TARGET), (entering, SOURCE)];
    moves.rotate_left(enters_first.into());
    for (partition, to) in moves {
        cluster.apply(Command::Move { partitions: vec![partition], to }).unwrap();
    }
    archive(&cluster).await;
    (cluster, entering, leaving)
}

#[tokio::test(start_paused = true)]
async fn at_version_6_a_shard_in_the_middle_of_two_moves_can_be_revived_after_the_catalog() {
    for enters_first in [true, false] {
        let (old, entering, leaving) = chained(ClusterVersion::SIXTH, enters_first).await;
        let survivor = old.now();
        old.apply(hand_over(&old, entering, 0)).unwrap();
        if old.now().assignment(SOURCE).partition(entering).is_none() {
            archive(&old).await;
        }
        // The last seal of the one that leaves has records of the one that entered.
        old.seal(SOURCE, 2).await;
        old.apply(hand_over(&old, leaving, 2)).unwrap();
        let logged = logged_by_target(&old);

        let new = revived(&old, &survivor).await;
        archive(&new).await;
        while let Some(lost) = new.now().lost_hand_over(TARGET, &logged) {
            new.apply(lost).unwrap();
        }
        new.apply(revival_of(SOURCE)).unwrap();
        let has_opened = old.now().assignment(TARGET).partition(leaving).is_some();
        assert_eq!(new.now().shard_of(leaving), Some(if has_opened { TARGET } else { SOURCE }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_in_the_middle_of_two_moves_can_be_revived_after_the_catalog() {
    for enters_first in [true, false] {
        let (old, entering, leaving) = chained(ClusterVersion::NEWEST, enters_first).await;
        let [first, second] = if enters_first { [entering, leaving] } else { [leaving, entering] };
        let survivor = old.now();
        old.apply(hand_over(&old, first, 0)).unwrap();
        let from = old.now().moves()[&second].from;
        assert!(!old.now().assignment(from).move_roles.contains_key(&second));
        let logged = logged_by_target(&old);

        let new = revived(&old, &survivor).await;
        archive(&new).await;
        assert!(new.now().moves().keys().eq([&first]), "only one is in doubt");
        while let Some(lost) = new.now().lost_hand_over(TARGET, &logged) {
            new.apply(lost).unwrap();
        }
        new.apply(revival_of(SOURCE)).unwrap();
        assert_eq!(new.now().shard_of(leaving), Some(if enters_first { SOURCE } else { TARGET }));
    }
}

#[tokio::test(start_paused = true)]
async fn the_second_of_two_chained_moves_begins_after_the_first_and_then_waits_for_no_archive() {
    for is_cancelled in [false, true] {
        let (cluster, entering, leaving) = chained(ClusterVersion::NEWEST, true).await;
        let is_told = || cluster.now().assignment(SOURCE).move_roles.contains_key(&leaving);
        assert!(!is_told());
        let early = hand_over(&cluster, leaving, 0);
        assert_eq!(cluster.apply(early), Err(Rejection::NotLeaving(leaving)));

        let id = cluster.now().moves()[&entering].id;
        let end = match is_cancelled {
            true => Command::CancelMove { partition: entering, id },
            false => hand_over(&cluster, entering, 0),
        };
        cluster.apply(end).unwrap();
        let before = cluster.now().assignment_version(SOURCE);
        assert!(!is_told(), "a revived catalog might not know that it has begun");
        archive(&cluster).await;
        assert!(is_told() && cluster.now().assignment_version(SOURCE) > before);
        let replayed = archived_catalog(&cluster.bucket).await.unwrap();
        assert_eq!(replayed.moves()[&leaving], cluster.now().moves()[&leaving]);

        cluster.apply(hand_over(&cluster, leaving, 0)).unwrap();
        let told = cluster.now().assignment(TARGET);
        assert!(told.partition(leaving).is_some(), "the partition waits for the bucket");
    }
}

/// A chunk of producers has gone ahead of the hand-over, and neither is archived.
async fn handed_over_in_chunks() -> (Cluster, PartitionId, Catalog) {
    let (cluster, partition) = moving().await;
    archive(&cluster).await;
    let before = (*cluster.now()).clone();
    let (id, chunks) = (before.moves()[&partition].id, vec!["more producers".into()]);
    cluster.apply(Command::CarryProducers { partition, id, after: 0, chunks }).unwrap();
    cluster.apply(hand_over(&cluster, partition, 5)).unwrap();
    (cluster, partition, before)
}

#[tokio::test(start_paused = true)]
async fn no_hand_over_is_given_back_without_some_of_its_producers() {
    let (old, scans, survivor) = handed_over_in_chunks().await;
    let (logged, new) = (logged_by_target(&old), revived(&old, &survivor).await);
    while let Some(lost) = new.now().lost_hand_over(TARGET, &logged) {
        new.apply(lost).unwrap();
    }
    assert_eq!(new.now().shard_of(scans), Some(SOURCE));
}

/// A known issue, so it is expected to fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the partition waits for the bucket")]
async fn a_move_with_many_producers_ends_while_the_bucket_is_down() {
    let (cluster, scans, _) = handed_over_in_chunks().await;
    let told = cluster.now().assignment(TARGET);
    assert!(told.partition(scans).is_some(), "the partition waits for the bucket");
}

#[tokio::test(start_paused = true)]
async fn a_hand_over_that_overtakes_its_targets_revival_keeps_its_producers() {
    for is_begun_first in [true, false] {
        let cluster = Cluster::found(2);
        let scans = PartitionId::new(cluster.topic("scans", 1, &[]), 0);
        cluster.seal(SOURCE, 5).await;
        let begin = Command::Move { partitions: vec![scans], to: TARGET };
        if is_begun_first {
            cluster.apply(begin.clone()).unwrap();
        }
        let (shard, incarnation) = (TARGET, Incarnation(0));
        cluster.apply(Command::CloseShard { shard, incarnation, by: BrokerId(1) }).unwrap();
        let closed_at = cluster.now().shards()[&shard].closed.map(|it| it.at);
        let salvage = Box::new(FinalSeals { closed_at, ..FinalSeals::default() });
        let held_up = Command::Revive { shard, incarnation, among: [].into(), salvage };

        cluster.apply(begin).unwrap();
        archive(&cluster).await;
        cluster.apply(hand_over(&cluster, scans, 5)).unwrap();
        assert_eq!(cluster.apply(held_up.clone()), Err(Rejection::NotArchivedYet));
        archive(&cluster).await;
        cluster.apply(held_up).unwrap();
        archive(&cluster).await;
        let role = &cluster.now().assignment(TARGET).move_roles[&scans];
        assert_eq!(*role, MoveRole::Arriving("producers".into()));
        assert_eq!(first(&cluster, scans).1, 5 + HOLE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recreated_topic_has_no_lower_epochs_than_one_that_had_moved_also_after_a_revival() {
    for is_purged in [false, true] {
        let (old, scans) = moving().await;
        archive(&old).await;
        old.apply(hand_over(&old, scans, 5)).unwrap();
        let place =
            |cluster: &Cluster, id| cluster.now().place_of(id).map(|it| (it.shard, it.epoch.shift));
        let before = place(&old, scans);
        old.apply(Command::DeleteTopicById(scans.topic)).unwrap();
        if is_purged {
            let deletion = old.now().deleted_topics().next().unwrap().0;
            old.apply(Command::PurgeTopic(deletion)).unwrap();
        }
        old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
        let survivor = old.now();
        let again = PartitionId::new(old.topic("scans", 1, &[]), 0);
        assert_eq!(place(&old, again), before);

        let (logged, new) = (old.now().assignment(TARGET), revived(&old, &survivor).await);
        while let Some(lost) = new.now().lost_change(&logged.unarchived, logged.version) {
            new.apply(lost).unwrap();
        }
        assert_eq!(place(&new, again), before);
    }
}

#[tokio::test(start_paused = true)]
async fn an_added_partition_has_no_lower_epochs_than_its_namesake_also_after_a_revival() {
    let old = Cluster::found(2);
    let third = PartitionId::new(old.topic("scans", 3, &[]), 2);
    old.apply(Command::Move { partitions: vec![third], to: TARGET }).unwrap();
    archive(&old).await;
    old.apply(hand_over(&old, third, 0)).unwrap();
    let place =
        |cluster: &Cluster, id| cluster.now().place_of(id).map(|it| (it.shard, it.epoch.shift));
    let before = place(&old, third);
    old.apply(Command::DeleteTopicById(third.topic)).unwrap();
    old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
    let again = PartitionId::new(old.topic("scans", 1, &[]), 2);
    let survivor = old.now();
    for partitions in [2, 4, 5] {
        let grow = Command::GrowTopic { name: "scans".into(), partitions, validate_only: false };
        old.apply(grow).unwrap();
        assert_eq!(old.now().topic("scans").unwrap().shards.len(), partitions as usize);
    }
    assert_eq!(place(&old, again), before);

    let (logged, new) = (old.now().assignment(TARGET), revived(&old, &survivor).await);
    while let Some(lost) = new.now().lost_change(&logged.unarchived, logged.version) {
        new.apply(lost).unwrap();
    }
    assert_eq!(place(&new, again), before);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_takes_its_namesakes_place_after_a_restore_reuses_no_offset() {
    let old = Cluster::found(2);
    old.apply(Command::DeleteTopicById(old.topic("scans", 2, &[]))).unwrap();
    old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
    let added = PartitionId::new(old.topic("scans", 1, &[]), 1);
    archive(&old).await;
    let new = old.restored().await;
    let grow = Command::GrowTopic { name: "scans".into(), partitions: 2, validate_only: false };
    new.apply(grow).unwrap();
    // One hole is for the namesake, whose end no shard has told, and one for the restore.
    assert_eq!(new.now().start(added), Some(Offset(2 * HOLE)));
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
