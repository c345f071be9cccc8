//! A restore that is to spare a running cluster does so however late its claim is.

use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{archived_catalog, prepare_claim, restore_if_unchanged};
use weir_catalog::{ArchiveError, Catalog};
use weir_types::{BootId, Generation};

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;

async fn claim(cluster: &Cluster, checked: &Catalog, by: u64) -> Result<Generation, ArchiveError> {
    let restored = restore_if_unchanged(&cluster.bucket, checked.clone(), 3, BootId(by)).await;
    restored.map(|catalog| catalog.generation())
}

#[tokio::test(start_paused = true)]
async fn a_restore_gives_up_if_the_archive_has_grown_even_past_its_pruning() {
    for ranges in [1, 60] {
        let (old, _) = sealed(2).await;
        let checked = archived_catalog(&old.bucket).await.unwrap();
        let _maintenance = old.maintenance();
        old.seal(SHARD, ranges).await;
        settle().await;
        assert_eq!(claim(&old, &checked, 1).await, Err(ArchiveError::GrewMeanwhile));

        old.seal(SHARD, 40).await;
        settle().await;
        assert!(old.now().is_writable() && old.now().is_archived());
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_restores_that_checked_one_archive_the_later_gives_up() {
    let (old, _) = sealed(2).await;
    let checked = archived_catalog(&old.bucket).await.unwrap();
    assert_eq!(claim(&old, &checked, 1).await, Ok(Generation(1)));
    assert_eq!(claim(&old, &checked, 2).await, Err(ArchiveError::GrewMeanwhile));
    // As after a lost reply.
    assert_eq!(claim(&old, &checked, 1).await, Ok(Generation(1)));
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_that_is_started_again_defeats_a_claim_that_is_still_on_its_way() {
    let (old, _) = sealed(2).await;
    let checked = archived_catalog(&old.bucket).await.unwrap();
    prepare_claim(&old.bucket, &checked).await.unwrap();

    let _maintenance = old.maintenance();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(claim(&old, &checked, 1).await, Err(ArchiveError::GrewMeanwhile));
    settle().await;
    assert!(old.now().is_writable());
    assert_eq!(old.now().archive_end().next_segment, checked.archive_end().next_segment.next());
}
