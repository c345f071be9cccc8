//! Everything at once, from a seed: a faulty bucket, maintenance that crashes or lingers, and
//! restores.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{restore, verify};
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::{Catalog, Command};
use weir_index::{Extent, Seal};
use weir_types::{BootId, LogIndex, Offset, PartitionId, ShardId};

use crate::cluster::{Cluster, RunningMaintenance, founding, settle};

const SHARDS: u16 = 2;

pub(crate) fn faults() -> Faults {
    Faults {
        latency_p50: Duration::from_millis(50),
        latency_p99: Duration::from_secs(2),
        error_rate: 0.05,
        lost_reply_rate: 0.05,
        late_put_rate: 0.05,
        late_put_delay: Some(Duration::from_secs(120)),
        corrupt_get_rate: 0.02,
        ..Faults::default()
    }
}

#[tokio::test(start_paused = true)]
async fn whatever_was_sealed_survives_and_all_else_is_deleted() {
    for seed in 0..20 {
        eprintln!("seed {seed}");
        storm(seed).await;
    }
}

async fn storm(seed: u64) {
    let catalog = Catalog::found(founding(1, 3, SHARDS));
    let mut cluster = Cluster::start(MemoryBucket::new(seed), catalog, seed);
    let kept = cluster.topic("kept", 3, &[]);
    cluster.topic("fleeting", 3, &[("retention.ms", "20000")]);
    cluster.bucket.set_faults(faults());

    let mut maintenance_tasks = Vec::new();
    let mut promised: BTreeMap<(PartitionId, Offset), Extent> = BTreeMap::new();
    for _generation in 0..3 {
        cluster.doubt = 0.1;
        let recorded = run_generation(&cluster, &mut maintenance_tasks).await;
        // What shards have been told is sealed, they have dropped from their logs.
        let catalog = cluster.now();
        let is_sealed = |seal: &&Seal| seal.range.to <= catalog.assignment(seal.range.shard).sealed;
        for extent in recorded.iter().filter(is_sealed).flat_map(Seal::extents) {
            assert_eq!(promised.insert((extent.partition, extent.base), extent), None);
        }

        // The old cluster's maintenance lives on, and its operator deletes everything.
        let survivor = cluster;
        let catalog = loop {
            if let Ok(catalog) = restore(&survivor.bucket, 3, BootId(survivor.draw())).await {
                break catalog;
            }
        };
        let _ = survivor.apply(Command::DeleteTopic { name: "kept".into() });
        cluster = survivor.succeeded_by(catalog);
        cluster.apply(Command::Resume).unwrap();
    }

    cluster.bucket.set_faults(Faults::default());
    maintenance_tasks.push(cluster.maintenance());
    settle().await;
    settle().await;
    let report = verify(&cluster.bucket).await;
    let strays = report.strays.clone().unwrap();
    assert!(report.is_sound(), "{report:?}");
    assert_eq!(
        (strays.orphans, strays.pending, cluster.bucket.overwrites()),
        (0, 0, 0),
        "{report:?}"
    );
    assert_eq!(
        report.counts.objects,
        cluster.keys("objects/").len() as u64,
        "released objects are left"
    );
    for index in 0..3 {
        let partition = PartitionId::new(kept, index);
        let records = cluster.read(partition).await;
        let extents: Vec<_> = promised.values().filter(|it| it.partition == partition).collect();
        assert!(extents.len() > 30);
        for extent in extents {
            let read = records[&extent.base].clone().into();
            extent.batches_in(&read, extent.range().start).unwrap();
        }
    }
}

/// Returns the seals that the catalog accepted.
async fn run_generation(
    cluster: &Cluster,
    maintenance_tasks: &mut Vec<RunningMaintenance>,
) -> Vec<Seal> {
    maintenance_tasks.push(cluster.maintenance());
    while !cluster.now().is_writable() {
        sleep(Duration::from_secs(1)).await;
    }
    let mut recorded = Vec::new();
    for _ in 0..80 {
        let shard = ShardId((cluster.draw() % u64::from(SHARDS)) as u16);
        let seal = cluster.upload(shard).await;
        match cluster.draw() % 12 {
            // The shard's leader dies between upload and seal.
            0 => continue,
            // The catalog's leader crashes.
            1 => *maintenance_tasks.last_mut().unwrap() = cluster.maintenance(),
            // It is replaced, and does not know.
            2 => maintenance_tasks.push(cluster.maintenance()),
            // An earlier one wakes, and sees nothing new.
            3 => {
                let mut deposed = cluster.clone();
                deposed.stale_view = Some(cluster.now());
                maintenance_tasks.insert(0, deposed.maintenance());
            }
            _ => {}
        }
        cluster.apply(Command::Seal(seal.clone())).unwrap();
        recorded.push(seal);
        sleep(Duration::from_millis(cluster.draw() % 3000)).await;
    }
    assert!(cluster.now().assignment(ShardId(0)).sealed > LogIndex(0));
    recorded
}
