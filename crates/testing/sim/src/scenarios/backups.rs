//! Copies of the bucket that are made while the faults go on.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Arrived, archived_catalog, check_has_checkpoints, verify};
use weir_bucket::{MemoryBucket, audit};
use weir_index::ObjectKey;

use crate::world::World;

/// P2: each lists the bucket, copies those objects as late as it may, and then has a whole cluster.
pub async fn keep_making(world: Rc<World>, window: Duration) {
    let store = &world.bucket.store;
    let copy_of = |keys: &BTreeSet<String>| {
        let copy = MemoryBucket::new(0);
        keys.iter().for_each(|key| copy.replace(key, store.peek(key)));
        copy
    };
    while !world.is_closing.get() {
        let listed = BTreeSet::from_iter(store.keys());
        let archived = archived_catalog(&copy_of(&listed)).await;
        // The brokers know each other's clocks only so well.
        sleep(window.mul_f64(0.75)).await;
        if archived.is_ok() {
            let copy = copy_of(&listed);
            assert_eq!(check_has_checkpoints(&copy).await, Ok(()), "P2: a backup is not whole");
            assert_eq!(verify(&copy).await.problems, [""; 0], "P2: a backup is not whole");
            world.counts.borrow_mut().backups += 1;

            let mut all = BTreeSet::from_iter(store.keys());
            let (count, is_regrouped) =
                (all.len(), |key: &str| ObjectKey::parse(key).is_some_and(|it| it.is_regrouped()));
            all.retain(|key| {
                listed.contains(key) || !is_regrouped(key) || world.dice.within(0..=1) == 0
            });
            if all.len() < count {
                check_restore_does_without_late_objects(&world, &copy_of(&all), window).await;
            }
        }
    }
}

/// P2: the copy has all but some objects that regrouping has made lately.
async fn check_restore_does_without_late_objects(
    world: &World,
    copy: &MemoryBucket,
    window: Duration,
) {
    // Another restore may have been under way.
    let Ok(arrived) = Arrived::find(copy, window).await else { return };
    assert_eq!(
        arrived.missing,
        BTreeSet::new(),
        "P2: a restore gives up records that the copy has"
    );
    let catalog = arrived.rehearse(3);
    let past_holes = |partition, offset| catalog.past_holes(partition, offset);
    let findings =
        audit(copy, catalog.history(), &|it| catalog.uncompacted_start(it), &past_holes).await;
    assert!(findings.problems.is_empty(), "P2: a restore is not whole: {:?}", findings.problems);
    world.counts.borrow_mut().backups_without_regrouped += 1;
}
