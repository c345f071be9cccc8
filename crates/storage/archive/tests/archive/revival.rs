//! The catalog goes on from a survivor, and takes back what the shards know beyond it.

use weir_archive::{repeat_uncertain, revive, verify};
use weir_catalog::{
    ArchiveError, Catalog, Command, FinalSeals, Outcome, Rejection, ShardAssignment,
};
use weir_types::{
    BootId, BrokerId, Incarnation, LeaderEpoch, Offset, PartitionId, ShardId,
    UNSEALED_OFFSET_LIMIT as HOLE,
};

use crate::cluster::{Cluster, SHARD, create, grow, settle};

const FOR_EVER: &[(&str, &str)] = &[("retention.ms", "-1")];

async fn archive(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
}

async fn try_revive(old: &Cluster, survivor: &Catalog) -> Result<Catalog, ArchiveError> {
    revive(&old.bucket, survivor, [BrokerId(2)].into(), BootId(old.draw())).await
}

async fn revived(old: &Cluster, survivor: &Catalog) -> Cluster {
    old.succeeded_by(try_revive(old, survivor).await.unwrap())
}

/// As a shard's leader does, whose log ends with this assignment.
fn give_back(cluster: &Cluster, logged: &ShardAssignment) {
    while let Some(lost) = cluster.now().lost_change(&logged.unarchived, logged.version) {
        cluster.apply(lost).unwrap();
    }
}

fn delete(name: &str) -> Command {
    Command::DeleteTopic { name: name.into() }
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_lacks_seals_deletes_none_of_their_objects() {
    let old = Cluster::found(1);
    let scans = PartitionId::new(old.topic("scans", 1, FOR_EVER), 0);
    let survivor = old.now();
    let maintenance = old.maintenance();
    old.seal(SHARD, 30).await;
    settle().await;
    drop(maintenance);
    let sealed = old.read(scans).await;

    let new = revived(&old, &survivor).await;
    new.seal(SHARD, 5).await;
    archive(&new).await;
    assert!(new.read(scans).await.into_iter().take(30).eq(sealed));
    assert!(verify(&new.bucket).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn what_only_the_survivor_has_is_archived_even_if_nothing_ever_was() {
    let old = Cluster::found(1);
    let scans = old.topic("scans", 3, FOR_EVER);
    let new = revived(&old, &old.now()).await;
    assert_eq!(new.now().voters(), [BrokerId(2)].into());
    assert_eq!(new.restored().await.now().topic("scans").unwrap().id, scans);
}

#[tokio::test(start_paused = true)]
async fn the_old_voters_archive_nothing_more_and_no_number_of_theirs_is_used_again() {
    let old = Cluster::found(1);
    archive(&old).await;
    let new = revived(&old, &old.now()).await;
    let lost = old.topic("lost", 1, &[]);
    let Ok(Outcome::ProducerIds(theirs)) = old.apply(Command::ReserveProducerIds) else { panic!() };
    archive(&old).await;
    assert!(old.trouble("archive").contains("was revived"));
    assert_eq!(old.apply(create("later", 1, &[])), Err(Rejection::Superseded));

    assert!(new.now().assignment_version(SHARD) > old.now().version());
    assert!(new.topic("lost", 1, &[]) > lost);
    let Ok(Outcome::ProducerIds(ours)) = new.apply(Command::ReserveProducerIds) else { panic!() };
    assert!(ours.start >= theirs.end);
}

#[tokio::test(start_paused = true)]
async fn a_survivor_never_takes_over_another_clusters_bucket_or_a_restored_ones() {
    let old = Cluster::found(1);
    archive(&old).await;
    let other = Catalog::found(crate::cluster::founding(2, 3, 1));
    assert!(matches!(try_revive(&old, &other).await, Err(ArchiveError::Foreign { .. })));
    let elsewhere = Cluster::found(1);
    assert_eq!(try_revive(&elsewhere, &old.now()).await.err(), Some(ArchiveError::Empty));
    old.restored().await;
    assert!(matches!(try_revive(&old, &old.now()).await, Err(ArchiveError::Fenced { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_shard_gives_back_undeletions_and_purges_even_of_topics_that_swapped_names() {
    let old = Cluster::found(1);
    let [a, b, back, purged, again, gone] =
        ["a", "b", "back", "purged", "again", "gone"].map(|it| old.topic(it, 1, &[]));
    old.apply_only(delete("back")).unwrap();
    archive(&old).await;
    let survivor = old.now();
    ["a", "b", "purged", "again", "gone"]
        .into_iter()
        .for_each(|it| drop(old.apply_only(delete(it)).unwrap()));
    old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
    let deletion = |id| old.now().stored_topic(id).unwrap().deletion().unwrap();
    let too_soon = Command::PurgeTopic(deletion(back));
    for (id, name) in [(a, "b"), (b, "a"), (back, "back"), (again, "again")] {
        old.apply(Command::UndeleteTopic { deletion: deletion(id), name: name.into() }).unwrap();
    }
    old.apply(Command::PurgeTopic(deletion(purged))).unwrap();
    old.apply(grow("again", 2)).unwrap();

    let new = revived(&old, &survivor).await;
    assert_eq!(new.apply(too_soon), Err(Rejection::AwaitsShards));
    new.apply(delete("again")).unwrap();
    give_back(&new, &old.now().assignment(SHARD));
    let now = new.now();
    assert_eq!(
        Vec::from_iter(now.topics().map(|it| (it.id, &*it.name))),
        [(a, "b"), (b, "a"), (back, "back")]
    );
    for topic in now.topics() {
        let before = old.now().topic_by_id(topic.id).unwrap().renamed_at;
        assert_eq!(topic.renamed_at, before, "clients know {} by another id", topic.name);
        assert_eq!(before.is_some(), topic.id != back);
    }
    assert_eq!(
        Vec::from_iter(now.deleted_topics().map(|(_, it)| (it.id, it.shards.len()))),
        [(gone, 1), (again, 2)]
    );
}

#[tokio::test(start_paused = true)]
async fn a_shard_gives_back_the_topics_that_were_created_grown_and_deleted_in_lost_commands() {
    let old = Cluster::found(1);
    let (grown, replaced) = (old.topic("grown", 1, &[]), old.topic("replaced", 1, &[]));
    archive(&old).await;
    let survivor = old.now();
    old.apply(grow("grown", 3)).unwrap();
    old.apply(delete("replaced")).unwrap();
    old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
    let (successor, clashing) = (old.topic("replaced", 2, FOR_EVER), old.topic("clash", 1, &[]));
    let (logged, seal) = (old.now().assignment(SHARD), old.upload(SHARD).await);

    let new = revived(&old, &survivor).await;
    let rival = new.topic("clash", 1, &[]);
    assert_eq!(new.apply(grow("grown", 2)), Err(Rejection::AwaitsShards));
    assert_eq!(new.apply(Command::Seal(seal.clone())), Err(Rejection::AwaitsShards));
    give_back(&new, &logged);
    new.apply(Command::Seal(seal)).unwrap();

    let now = new.now();
    assert!(now.topic_by_id(replaced).is_none());
    assert_eq!(
        now.topic("replaced").unwrap().settings,
        old.now().topic("replaced").unwrap().settings
    );
    assert_eq!(now.topic("clash").unwrap().id, rival);
    assert_eq!(now.topic(&format!("clash.recovered-{clashing}")).unwrap().id, clashing);
    // No shard has told where the first topic of that name ended.
    for (partition, first) in
        [(PartitionId::new(grown, 2), 0), (PartitionId::new(successor, 1), HOLE)]
    {
        assert_eq!(new.now().start(partition), Some(Offset(first)));
        assert!(new.read(partition).await.into_keys().eq([Offset(first)]));
    }

    // A late shard brings back nothing that has been deleted since.
    new.apply(delete("replaced")).unwrap();
    give_back(&new, &logged);
    assert!(new.now().topic("replaced").is_none());
    new.apply(Command::FreeNames { through: new.now().version() }).unwrap();
    new.apply(grow("grown", 4)).unwrap();
    assert_eq!(new.now().start(PartitionId::new(grown, 3)), Some(Offset(HOLE)));
}

#[tokio::test(start_paused = true)]
async fn a_topic_is_given_back_though_the_catalog_was_lost_again_first() {
    let old = Cluster::found(1);
    archive(&old).await;
    let survivor = old.now();
    let scans = old.topic("scans", 1, FOR_EVER);
    let (logged, seal) = (old.now().assignment(SHARD), old.upload(SHARD).await);

    // The second catalog had got it back, and is lost before anybody else knows of that.
    let second = revived(&old, &survivor).await;
    let survivor = second.now();
    give_back(&second, &logged);
    let third = revived(&second, &survivor).await;
    assert!(third.now().version() > second.now().version());
    assert_eq!(third.apply(Command::Seal(seal.clone())), Err(Rejection::AwaitsShards));

    give_back(&third, &logged);
    third.apply(Command::Seal(seal)).unwrap();
    assert!(third.read(PartitionId::new(scans, 0)).await.into_keys().eq([Offset(0)]));
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_is_given_back_on_a_shard_that_was_lost_too_reuses_no_offset() {
    let old = Cluster::found(2);
    archive(&old).await;
    let survivor = old.now();
    let scans = old.topic("scans", 2, &[]);
    let new = revived(&old, &survivor).await;
    let (incarnation, among, salvage) = (Incarnation(0), [].into(), Box::default());
    new.apply(Command::Revive { shard: SHARD, incarnation, among, salvage }).unwrap();
    give_back(&new, &old.now().assignment(SHARD));
    let starts = [0, 1].map(|index| new.now().start(PartitionId::new(scans, index)).unwrap());
    assert_eq!(starts, [Offset(HOLE), Offset(0)]);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_only_a_lost_shard_knew_has_a_higher_epoch_wherever_it_is_added_again() {
    let revive_shard = |cluster: &Cluster, incarnation| {
        let (incarnation, among, salvage) = (Incarnation(incarnation), [].into(), Box::default());
        cluster.apply(Command::Revive { shard: SHARD, incarnation, among, salvage }).unwrap();
    };
    let old = Cluster::found(2);
    let added = PartitionId::new(old.topic("scans", 2, &[]), 2);
    revive_shard(&old, 0);
    archive(&old).await;
    old.apply(Command::ClaimSeed {
        seeded_by: None,
        shard: SHARD,
        incarnation: Incarnation(1),
        broker: BrokerId(1),
    })
    .unwrap();
    let survivor = old.now();
    old.apply(grow("scans", 3)).unwrap();
    assert_eq!(old.now().shard_of(added), Some(SHARD));

    let new = revived(&old, &survivor).await;
    revive_shard(&new, 1);
    new.apply(Command::FreeNames { through: new.now().version() }).unwrap();
    new.apply(grow("scans", 3)).unwrap();
    assert_eq!(new.now().shard_of(added), Some(ShardId(1)));
    assert!(new.first_epoch(added) >= LeaderEpoch(Incarnation(2).first_term().0));

    // A shard that gives it back has stamped its records with that epoch.
    let third = revived(&new, &survivor).await;
    give_back(&third, &new.now().assignment(ShardId(1)));
    assert!(third.first_epoch(added) >= new.first_epoch(added));
}

#[tokio::test(start_paused = true)]
async fn a_revival_whose_last_seal_does_not_fit_changes_nothing() {
    let cluster = Cluster::found(1);
    let scans = PartitionId::new(cluster.topic("scans", 1, FOR_EVER), 0);
    let seal = cluster.upload(SHARD).await;
    let revive = |salvage| {
        let (incarnation, among, salvage) = (Incarnation(0), [].into(), Box::new(salvage));
        cluster.apply(Command::Revive { shard: SHARD, incarnation, among, salvage })
    };
    let before = cluster.now().encode();
    assert!(
        revive(FinalSeals { committed: None, uncertain: Some(seal.clone()), closed_at: None })
            .is_err()
    );
    assert_eq!(cluster.now().encode(), before);

    revive(FinalSeals { committed: Some(seal), uncertain: None, closed_at: None }).unwrap();
    archive(&cluster).await;
    assert_eq!(cluster.now().past_holes(scans, Offset(1)), Offset(1 + HOLE));
}

/// Two topics of one name would make a catalog that no broker can read back.
#[tokio::test(start_paused = true)]
async fn a_topic_that_is_given_back_gets_a_name_that_no_other_has() {
    let old = Cluster::found(1);
    archive(&old).await;
    let survivor = old.now();
    let lost = old.topic("clash", 1, &[]);
    let logged = old.now().assignment(SHARD);

    let new = revived(&old, &survivor).await;
    let names = ["clash".to_owned(), format!("clash.recovered-{lost}")];
    let rivals = names.each_ref().map(|name| new.topic(name, 1, &[]));
    give_back(&new, &logged);

    let read = Catalog::decode(&new.now().encode()).unwrap();
    assert_eq!(names.map(|name| read.topic(&name).unwrap().id), rivals);
    assert_eq!(read.topic(&format!("clash.recovered-{lost}-2")).unwrap().id, lost);
}

#[tokio::test(start_paused = true)]
async fn a_revivals_hole_takes_in_the_trimmed_records_that_its_survivor_left_out() {
    let mut cluster = Cluster::found(1);
    let scans = PartitionId::new(cluster.topic("scans", 1, FOR_EVER), 0);
    cluster.apply(Command::RaiseStart(vec![(scans, Offset(1))])).unwrap();
    cluster.records_skip = HOLE + 1;
    let uncertain = Some(cluster.upload(SHARD).await);
    let (incarnation, salvage) =
        (Incarnation(0), Box::new(FinalSeals { uncertain, ..FinalSeals::default() }));
    cluster
        .apply(Command::Revive { shard: SHARD, incarnation, among: [].into(), salvage })
        .unwrap();
    archive(&cluster).await;
    assert_eq!(cluster.now().start(scans), Some(Offset(1)), "a consumer there is still in range");
    assert_eq!(cluster.now().past_holes(scans, Offset(1)), Offset(HOLE + 1));
    assert!(weir_archive::verify(&cluster.bucket).await.is_sound());
}

fn keep_for(days: u64) -> Command {
    let changes = vec![("retention.ms".into(), Some((days * 86_400_000).to_string()))];
    Command::AlterTopic { name: "scans".into(), changes, replace: false, validate_only: false }
}

#[tokio::test(start_paused = true)]
async fn a_survivors_uncertain_changes_are_repeated_unless_the_archive_has_later_ones() {
    // The survivor's log ends with changes to 2 days and to 3.
    let cases: [(&[u64], u64); 5] = [(&[], 3), (&[2], 3), (&[2, 3], 3), (&[2, 3, 4], 4), (&[5], 5)];
    for (archived, expected) in cases {
        let old = Cluster::found(1);
        let scans = PartitionId::new(old.topic("scans", 1, FOR_EVER), 0);
        let survivor = old.now();
        archived.iter().for_each(|&days| _ = old.apply(keep_for(days)).unwrap());
        archive(&old).await;
        // The first try was interrupted after its claim.
        try_revive(&old, &survivor).await.unwrap();
        let mut new = try_revive(&old, &survivor).await.unwrap();
        let uncertain = vec![keep_for(2), keep_for(3)];
        repeat_uncertain(&old.bucket, &survivor, uncertain, &mut new).await.unwrap();
        let days = new.retention(scans).unwrap().age.map(|it| it.as_secs() / 86_400);
        assert_eq!(days, Some(expected), "after {archived:?}");
    }
}
