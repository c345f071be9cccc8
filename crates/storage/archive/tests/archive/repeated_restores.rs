//! Leader epochs must rise in every restore from a copy, and last for many.

use weir_catalog::{Command, HandOver};
use weir_types::{Incarnation, PartitionId, ShardId};

use crate::cluster::{Cluster, SHARD};
use crate::eras::resumed;
use crate::incomplete::{apply_and_archive, archive, lose, restored};

const SHARDS: u16 = 16;

fn found() -> (Cluster, PartitionId) {
    let mut cluster = Cluster::found(SHARDS);
    cluster.config.segments_per_snapshot = 1000;
    let topic = cluster.topic("scans", SHARDS.into(), &[("retention.ms", "-1")]);
    (cluster, PartitionId::new(topic, 0))
}

/// Returns its segment.
async fn revive(cluster: &Cluster, shard: ShardId) -> String {
    let (among, salvage) = Default::default();
    let incarnation = cluster.now().shards()[&shard].incarnation;
    apply_and_archive(cluster, Command::Revive { shard, incarnation, among, salvage }).await
}

/// No snapshot arrives, so it goes back to before every earlier restore.
async fn restored_without(old: &Cluster, segments: &[String]) -> Cluster {
    archive(old).await;
    segments.iter().chain(&old.keys("snapshots/")).for_each(|key| lose(old, key, 0));
    let mut new = restored(old).await;
    new.config.segments_per_snapshot = 1000;
    resumed(new).await
}

#[tokio::test(start_paused = true)]
async fn nine_restores_that_each_give_up_all_earlier_ones_begin_at_their_eras_epochs() {
    let (mut old, scans) = found();
    for restores in 1..=9 {
        let mut late = Vec::new();
        for _ in 0..16 {
            late.push(apply_and_archive(&old, Command::ReserveProducerIds).await);
        }
        revive(&old, SHARD).await;
        for shard in (0..SHARDS).map(ShardId) {
            old.seal(shard, 1).await;
        }
        let new = restored_without(&old, &late).await;
        assert!(new.first_epoch(scans) > old.first_epoch(scans));
        let incarnation = new.first_epoch(scans).0 / Incarnation::TERMS;
        assert_eq!(incarnation, 512 + 96 * restores);
        old = new;
    }
}

/// Each generation's partition passes through every shard, and only seals show their revivals.
#[tokio::test(start_paused = true)]
async fn the_epoch_rises_though_a_partition_met_every_revival_of_the_lost_era() {
    for revivals in 1..=2 {
        let (mut old, partition) = found();
        for _ in 0..3 {
            let mut late = vec![apply_and_archive(&old, Command::ReserveProducerIds).await];
            let home = old.now().shard_of(partition).unwrap();
            for to in (0..SHARDS).map(|it| ShardId((home.0 + it) % SHARDS)) {
                if to != home {
                    let from = old.now().shard_of(partition).unwrap();
                    let partitions = vec![partition];
                    apply_and_archive(&old, Command::Move { partitions, to }).await;
                    let now = old.now();
                    let (id, end) =
                        (now.moves()[&partition].id, now.history().sealed_end(partition));
                    let term = now.shards()[&from].incarnation.first_term();
                    let hand_over = HandOver { partition, id, end, term, producers: "some".into() };
                    apply_and_archive(&old, Command::HandOver(hand_over)).await;
                }
                for _ in 0..revivals {
                    late.push(revive(&old, to).await);
                }
                old.seal(to, 1).await;
                if let Some(id) = old.now().moves().get(&partition).map(|it| it.id) {
                    old.apply(Command::Arrived { partition, id }).unwrap();
                }
            }
            let new = restored_without(&old, &late).await;
            assert!(new.first_epoch(partition) > old.first_epoch(partition));
            old = new;
        }
    }
}

/// Its last seal is of an earlier generation, so the others' rise looks like each one's own.
#[tokio::test(start_paused = true)]
async fn an_era_begins_at_its_own_epochs_though_a_shard_has_sealed_nothing_since_an_earlier_restore()
 {
    let (mut old, scans) = found();
    for restores in 1..=9 {
        let late = [apply_and_archive(&old, Command::ReserveProducerIds).await];
        for _ in 0..3 {
            revive(&old, SHARD).await;
        }
        for shard in (0..=SHARDS - restores).map(ShardId) {
            old.seal(shard, 1).await;
        }
        let new = restored_without(&old, &late).await;
        assert!(new.first_epoch(scans) > old.first_epoch(scans));
        let incarnation = new.first_epoch(scans).0 / Incarnation::TERMS;
        assert_eq!(incarnation, 512 + 96 * u64::from(restores));
        old = new;
    }
}
