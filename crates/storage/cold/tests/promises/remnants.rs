//! Readers follow records into the remnants of their objects.

use futures::future::join_all;
use weir_bucket::{PartlyReleased, list_stored};
use weir_cold::{ColdConfig, ColdError};
use weir_index::{FANOUT, ReadFailure};
use weir_types::{Offset, PartitionId, Timestamp};

use crate::sealed::partition;
use crate::stage::{MIB, Stage, check};

const RANGES: usize = 20;

async fn eight_neighbours() -> Stage {
    let sizes = Vec::from_iter((0..8).map(|index| (partition(1, index), 20_000)));
    Stage::folded_by(FANOUT, RANGES, &sizes, ColdConfig::default()).await
}

/// Readers do not hear of it.
async fn erase(stage: &Stage, indexes: &[u32]) {
    let starts = |it: PartitionId| (!indexes.contains(&it.index)).then_some(Offset(0));
    let (roots, now) =
        (stage.history.shards().flat_map(|it| stage.history.roots(it)), Timestamp(1));
    for (object, extents) in roots.flat_map(|root| root.table.by_object()) {
        let due =
            Vec::from_iter(extents.iter().filter(|it| starts(it.partition).is_none()).copied());
        let erasure = PartlyReleased::new(object.key, &extents, &due, &starts);
        let stored = async || list_stored(&stage.bucket, object.key).await.unwrap();
        for source in erasure.sources(&stored().await, now) {
            erasure.copy(&stage.bucket, &mut stored().await, &source, || Some(now)).await.unwrap();
        }
        for key in erasure.superfluous(&mut stored().await, now, now) {
            stage.bucket.replace(&key.to_string(), None);
        }
    }
    assert_eq!(stage.data_objects(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn readers_that_are_midway_see_no_error_while_their_neighbours_are_erased() {
    let stage = eight_neighbours().await;
    let (mut offsets, end) = ([0; 8], stage.history.sealed_end(partition(1, 0)).0);
    for (erased, until) in [(&[1][..], end / 3), (&[1, 5], end / 2), (&[1, 5, 3], end)] {
        erase(&stage, erased).await;
        for index in [0, 2, 4, 6, 7] {
            let (id, offset) = (partition(1, index), &mut offsets[index as usize]);
            while *offset < until {
                *offset = check(id, *offset, &stage.read(0, id, *offset, 5000).await.unwrap());
            }
        }
    }
    assert_eq!((stage.cold.failures(), stage.cold.stats().retries), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_an_erased_extent_fails_alone_and_reports_no_damage() {
    let stage = eight_neighbours().await;
    erase(&stage, &[1]).await;
    let reads = join_all((0..8).map(|index| stage.read(0, partition(1, index), 0, MIB))).await;
    for (read, index) in reads.into_iter().zip(0..) {
        match index {
            1 => assert!(matches!(read, Err(ColdError::Read(ReadFailure::Missing(_))))),
            _ => assert!(check(partition(1, index), 0, &read.unwrap()) > 0),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_objects_remnants_are_listed_for_its_first_reader_only() {
    let stage = eight_neighbours().await;
    erase(&stage, &[1]).await;
    stage.replay(0, partition(1, 0), MIB).await;
    let lists = stage.bucket.counts().lists;
    join_all((2..8).map(|index| stage.replay(index.into(), partition(1, index), MIB))).await;
    assert_eq!(stage.bucket.counts().lists, lists);
}
