//! A revival that is interrupted or called off loses nothing, whatever of it arrives late (P1).

use weir_archive::{archived_catalog, look_for_a_claim, revive};
use weir_catalog::{Catalog, Claim, Command, FinalSeals, Rejection};
use weir_types::{BootId, BrokerId, Generation, Incarnation, PartitionId};

use crate::cluster::{Cluster, SHARD, settle};

const SURVIVOR: BrokerId = BrokerId(2);

async fn claim(cluster: &Cluster, survivor: &Catalog) -> Catalog {
    revive(&cluster.bucket, survivor, [SURVIVOR].into(), BootId(cluster.draw())).await.unwrap()
}

async fn archive(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
}

fn keep_for(millis: &str) -> Command {
    let changes = vec![("retention.ms".into(), Some(millis.into()))];
    Command::AlterTopic { name: "scans".into(), changes, replace: false, validate_only: false }
}

fn retention(catalog: &Catalog) -> Option<u128> {
    catalog.topic("scans").unwrap().settings.retention.map(|it| it.as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_shards_revival_holds_only_for_the_closure_that_it_was_made_under() {
    let (cluster, shard, incarnation) = (Cluster::found(1), SHARD, Incarnation(0));
    let close = || {
        cluster.apply(Command::CloseShard { shard, incarnation, by: SURVIVOR }).unwrap();
        assert_eq!(cluster.now().open_incarnations(), [(shard, Incarnation(1))].into());
        cluster.now().shards()[&shard].closed.unwrap().at
    };
    let revive = |at| {
        let salvage = Box::new(FinalSeals { closed_at: Some(at), ..FinalSeals::default() });
        cluster.apply(Command::Revive { shard, incarnation, among: [].into(), salvage })
    };
    let first = close();
    cluster.apply(Command::ReopenShard { shard, closed_at: first }).unwrap();
    assert!(cluster.now().open_incarnations().is_empty());
    assert_eq!(revive(first), Err(Rejection::RevivalCalledOff));

    // Each of the three may come again, however late.
    let second = close();
    assert_eq!(revive(first), Err(Rejection::RevivalCalledOff));
    cluster.apply(Command::ReopenShard { shard, closed_at: first }).unwrap();
    assert_eq!(close(), second);
    assert!(claim(&cluster, &cluster.now()).await.open_incarnations().is_empty());
    revive(second).unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_a_catalog_did_after_a_claim_that_nobody_used_is_carried_over() {
    let old = Cluster::found(1);
    old.topic("scans", 1, &[("retention.ms", "1000")]);
    old.topic("gone", 1, &[]);
    archive(&old).await;
    let survivor = old.now();
    claim(&old, &survivor).await;
    claim(&old, &survivor).await;
    old.apply(keep_for("-1")).unwrap();
    old.apply(Command::DeleteTopic { name: "gone".into() }).unwrap();
    old.apply(Command::Drain(BrokerId(0))).ok();
    let newer = old.topic("newer", 2, &[]);
    archive(&old).await;
    assert!(old.now().is_superseded());

    let revived = claim(&old, &old.now()).await;
    for catalog in [archived_catalog(&old.bucket).await.unwrap(), revived] {
        assert_eq!(retention(&catalog), None);
        assert_eq!(catalog.topic("newer").unwrap().id, newer);
        assert!(catalog.topic("gone").is_none());
        assert_eq!(catalog.is_draining(BrokerId(0)), old.now().is_draining(BrokerId(0)));
    }
}

/// A try that ended between two segments would leave the rest behind.
#[tokio::test(start_paused = true)]
async fn more_changes_than_a_segment_takes_are_carried_over_in_one_step() {
    let old = Cluster::found(1);
    archive(&old).await;
    let first = claim(&old, &old.now()).await.archive_end().next_segment;
    for number in 0..1100 {
        old.topic(&format!("scans-{number}"), 1, &[]);
    }
    let revived = claim(&old, &old.now()).await;
    assert_eq!(revived.archive_end().claim, first.next());
    assert_eq!(archived_catalog(&old.bucket).await.unwrap().topics().count(), 1100);
}

#[tokio::test(start_paused = true)]
async fn changes_are_carried_over_however_often_a_revival_is_called_off() {
    let old = Cluster::found(1);
    old.topic("scans", 1, &[]);
    archive(&old).await;
    claim(&old, &old.now()).await;
    for (round, millis) in [1000, 2000, 3000].into_iter().enumerate() {
        old.apply(keep_for(&millis.to_string())).unwrap();
        old.topic(&format!("newer-{round}"), 1, &[]);
        let revived = claim(&old, &old.now()).await;
        for catalog in [archived_catalog(&old.bucket).await.unwrap(), revived] {
            assert_eq!((retention(&catalog), catalog.topics().count()), (Some(millis), 2 + round));
        }
        let found = look_for_a_claim(&old.bucket, &old.now()).await.unwrap();
        assert_eq!(found, Some(Claim::Unused { up: [SURVIVOR].into() }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_is_behind_undoes_nothing_that_another_has_carried_over() {
    let old = Cluster::found(1);
    old.topic("scans", 1, &[]);
    archive(&old).await;
    claim(&old, &old.now()).await;
    old.apply(keep_for("1000")).unwrap();
    let behind = old.now();
    old.apply(keep_for("-1")).unwrap();
    claim(&old, &old.now()).await;
    assert_eq!(retention(&claim(&old, &behind).await), None);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_carried_over_what_a_revived_catalog_has_done_since() {
    let old = Cluster::found(1);
    old.topic("scans", 1, &[]);
    archive(&old).await;
    let new = old.succeeded_by(claim(&old, &old.now()).await);
    old.apply(keep_for("1000")).unwrap();
    new.apply(keep_for("-1")).unwrap();
    archive(&new).await;
    assert_eq!(retention(&claim(&old, &old.now()).await), None);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_can_tell_what_has_become_of_a_claim() {
    let old = Cluster::found(1);
    let lagging = old.now();
    archive(&old).await;
    let look = async |catalog: &Catalog| look_for_a_claim(&old.bucket, catalog).await.unwrap();
    assert_eq!(look(&lagging).await, None);

    let new = old.succeeded_by(claim(&old, &old.now()).await);
    assert_eq!(look(&lagging).await, Some(Claim::Unused { up: [SURVIVOR].into() }));
    new.topic("scans", 1, &[]);
    archive(&new).await;
    assert_eq!(look(&old.now()).await, Some(Claim::Revived));
    assert_eq!(look(&new.now()).await, None);
    new.restored().await;
    assert_eq!(look(&new.now()).await, Some(Claim::Restored(Generation(1))));
}

/// Machines may come back long afterwards, and some will have missed the last segment of their own.
#[tokio::test(start_paused = true)]
async fn a_claim_does_not_pass_for_unused_once_what_followed_it_is_pruned() {
    for is_restored in [false, true] {
        let old = Cluster::found(1);
        archive(&old).await;
        let lagging = old.now();
        old.topic("scans", 1, &[]);
        archive(&old).await;
        let (new, expected) = match is_restored {
            true => (old.restored().await, Claim::Restored(Generation(1))),
            false => (old.succeeded_by(claim(&old, &old.now()).await), Claim::Revived),
        };
        let _maintenance = new.maintenance();
        new.apply(Command::Resume).ok();
        settle().await;
        new.seal(SHARD, 60).await;
        settle().await;
        for catalog in [old.now(), lagging] {
            let found = look_for_a_claim(&old.bucket, &catalog).await.unwrap();
            assert_eq!(found.as_ref(), Some(&expected));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn maintenance_that_sleeps_through_a_revival_deletes_nothing_by_its_old_catalog() {
    let old = Cluster::found(1);
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let _maintenance = old.maintenance();
    old.seal(SHARD, 3).await;
    settle().await;
    let (survivor, sealed) = (old.now(), old.read(scans).await);

    // Maintenance waits for a deletion to be archived, which it never is.
    let revived = claim(&old, &survivor).await;
    old.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    settle().await;
    old.follow(revived);
    settle().await;
    assert_eq!(old.read(scans).await, sealed);
}

#[tokio::test(start_paused = true)]
async fn a_revival_that_tries_again_uses_the_claim_that_it_has() {
    let old = Cluster::found(1);
    for _ in 0..3 {
        let revived = revive(&old.bucket, &old.now(), [SURVIVOR].into(), BootId(7)).await;
        assert_eq!(revived.unwrap().incarnation(), Incarnation(1));
    }
}

/// The earlier one's try ends between its two segments, so the archive is of the later incarnation.
#[tokio::test(start_paused = true)]
async fn survivors_of_two_incarnations_both_have_their_changes_carried_over() {
    for is_claimed in [true, false] {
        let old = Cluster::found(1);
        old.topic("scans", 1, &[]);
        archive(&old).await;
        let new = old.succeeded_by(claim(&old, &old.now()).await);
        for number in 0..5 {
            old.topic(&format!("older-{number}"), 1, &[]);
        }
        old.apply(keep_for("1000")).unwrap();
        new.apply(keep_for("-1")).unwrap();
        let second = claim(&old, &old.now()).await.archive_end().claim;
        if !is_claimed {
            old.bucket.replace(&old.keys(&format!("slots/{:020}", second.0))[0], None);
        }
        archive(&new).await;
        assert!(new.now().is_superseded() || new.trouble("archive").contains("weir revive"));
        let revived = claim(&new, &new.now()).await;
        assert_eq!((retention(&revived), revived.topics().count()), (None, 6));
    }
}

#[tokio::test(start_paused = true)]
async fn a_topic_that_was_altered_and_then_deleted_is_carried_over_with_its_new_settings() {
    for was_deleted_before in [false, true] {
        let old = Cluster::found(1);
        old.topic("scans", 1, &[("retention.ms", "1000")]);
        let delete = || old.apply_only(Command::DeleteTopic { name: "scans".into() }).unwrap();
        was_deleted_before.then(delete);
        archive(&old).await;
        claim(&old, &old.now()).await;
        if let Some((deletion, _)) = old.now().deleted_topics().next() {
            old.apply(Command::FreeNames { through: old.now().version() }).unwrap();
            old.apply(Command::UndeleteTopic { deletion, name: "scans".into() }).unwrap();
        }
        old.apply(keep_for("-1")).unwrap();
        delete();

        let revived = claim(&old, &old.now()).await;
        for catalog in [archived_catalog(&old.bucket).await.unwrap(), revived] {
            let deleted =
                catalog.deleted_topics().map(|(_, it)| (&*it.name, it.settings.retention));
            assert_eq!(Vec::from_iter(deleted), [("scans", None)]);
        }
    }
}
