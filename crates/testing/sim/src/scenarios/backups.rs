//! Copies of the bucket that are made while the faults go on.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{archived_catalog, check_has_checkpoints, verify};
use weir_bucket::MemoryBucket;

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
        }
    }
}
