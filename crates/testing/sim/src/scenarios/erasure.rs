//! Whatever has been released leaves the bucket, even if it shared an object with live records.

use std::time::Duration;

use tokio::time::sleep;
use weir_catalog::Catalog;
use weir_index::{Extent, Kind, ObjectKey, ObjectRef, Parts, Revision};

use crate::world::World;

pub async fn check_released_records_are_erased(world: &World) {
    let catalog = world.eventually("a broker serves", async || world.cluster().catalog()).await;
    let trims = catalog.cluster_version().trims_extents();
    let is_released = |it: Extent| {
        let start = catalog.uncompacted_start(it.partition);
        !it.is_compacted()
            && start.is_none_or(|start| it.end <= start || (trims && it.straddles(start)))
    };
    let count = || stored_extents(world, &catalog).filter(|&it| is_released(it)).count();
    // Erasure keeps to a rate, so thousands of ranges take minutes. It must never stand still.
    let mut left = count();
    while left > 0 {
        let are_fewer = async || {
            // Each count reads the whole bucket.
            sleep(Duration::from_secs((left as u64 / 50).clamp(1, 15))).await;
            Some(count()).filter(|&now| now < left)
        };
        left = world.eventually("another released extent leaves the bucket", are_fewer).await;
    }
    let moved =
        stored_extents(world, &catalog).filter(|it| it.object.revision != Revision::ORIGINAL);
    world.counts.borrow_mut().extents_moved_by_erasure += moved.count() as u64;
}

/// Regrouping catches up with the folds, and each object that it makes holds one topic.
pub async fn check_history_is_regrouped(world: &World) {
    let behind = |catalog: &Catalog| {
        let history = catalog.history();
        let shards = history.shards().filter(|_| catalog.cluster_version().regroups_history());
        shards.map(|shard| history.bytes_to_regroup(shard)).sum::<u64>()
    };
    let mut catalog = world.eventually("a broker serves", async || world.cluster().catalog()).await;
    while let left @ 1.. = behind(&catalog) {
        let has_moved = async || world.cluster().catalog().filter(|it| behind(it) != left);
        catalog = world.eventually("regrouping takes another step", has_moved).await;
    }
    for extent in stored_extents(world, &catalog).filter(|it| it.object.is_regrouped()) {
        assert_eq!(extent.object.kind, Kind::Topic(extent.partition.topic), "topics were mixed");
        world.counts.borrow_mut().extents_regrouped += 1;
    }
}

/// By the objects' own contents, whether the index names them or not. Uploads that may yet be recorded are left out.
fn stored_extents(world: &World, catalog: &Catalog) -> impl Iterator<Item = Extent> {
    let store = &world.bucket.store;
    let extents = move |name: String| {
        let (key, bytes) = (ObjectKey::parse(&name)?, store.peek(&name)?);
        let is_settled = key.range.cluster == catalog.cluster()
            && key.range.to <= catalog.recorded_end(key.range.shard);
        match ObjectRef::from_trailer(key, &bytes)?.contents_in(&bytes) {
            Ok(Parts::Data(extents)) if is_settled => Some(extents),
            _ => None,
        }
    };
    store.keys().into_iter().filter_map(extents).flatten()
}
