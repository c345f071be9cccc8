//! One broker is restarted with bucket settings that lead somewhere else, and later put right.
//!
//! The bucket that it gets fails the run if a range or a segment is written there, or anything
//! deleted.

use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::task::spawn_local;
use tokio::time::timeout;
use weir_archive::{LocalBroker, maintain, restore};
use weir_bucket::MemoryBucket;
use weir_catalog::{Catalog, Command, Founding, Outcome, Rejection};
use weir_types::{BootId, CatalogVersion, ClusterId, ClusterVersion, Timestamp};

use super::Strike;
use crate::world::{Cluster, WatchedBucket, World};

#[derive(Clone, Copy, Debug)]
enum Mistake {
    Empty,
    AnotherClusters,
    /// Made at this instant, so it may well hold the whole archive.
    Copy,
    /// Its claim would fence the cluster.
    RestoredCopy,
    /// As with a wrong endpoint.
    Unreachable,
}

impl Strike<'_> {
    pub fn give_the_wrong_bucket(self) {
        use Mistake::{AnotherClusters, Copy, Empty, RestoredCopy, Unreachable};

        let Self { world, cluster, machine, lasts } = self;
        // Only other brokers can tell a fresh copy from the bucket.
        if world.plan.founded_with.is_some() && !cluster.is_whole() {
            return;
        }
        let mistake =
            world.dice.pick(&[Empty, AnotherClusters, Copy, Copy, RestoredCopy, Unreachable]);
        let (world, calms) = (world.clone(), world.calms());
        spawn_local(async move {
            let bucket = make(&world, mistake).await;
            // That takes a while, and faults may have been called off meanwhile.
            if world.calms() != calms {
                return;
            }
            world.after(Duration::ZERO, move |world| {
                // What is promised is that one broker's settings do no harm.
                if cluster.machines.iter().any(|it| it.wrong_bucket.borrow().is_some()) {
                    return;
                }
                world.note(format_args!("{} gets a wrong bucket: {mistake:?}", machine.id));
                world.counts.borrow_mut().wrong_buckets += 1;
                machine.wrong_bucket.replace(Some(Arc::new(bucket)));
                machine.kill(world, &cluster);
                machine.start(world, &cluster);
                // It takes two rounds of retries to tell a wrong endpoint from an outage.
                let times_as_long = if matches!(mistake, Unreachable) { 12 } else { 3 };
                world.after(lasts * times_as_long, move |world| put_right(world, &cluster));
            });
        });
    }
}

pub fn put_right(world: &Rc<World>, cluster: &Rc<Cluster>) {
    for machine in cluster.machines.iter().filter(|it| it.wrong_bucket.take().is_some()) {
        machine.kill(world, cluster);
        machine.start(world, cluster);
    }
}

async fn make(world: &World, mistake: Mistake) -> WatchedBucket {
    let (store, original) = (MemoryBucket::new(world.dice.number()), &world.bucket.store);
    if matches!(mistake, Mistake::Copy | Mistake::RestoredCopy) {
        original.keys().iter().for_each(|key| store.replace(key, original.peek(key)));
    }
    match mistake {
        Mistake::AnotherClusters => {
            let archiving =
                maintain(Arc::new(store.clone()), Arc::new(OtherCluster), <_>::default());
            let _ = timeout(Duration::from_millis(1), archiving).await;
        }
        // A copy from before the first segment cannot be restored from, and is left as it is.
        Mistake::RestoredCopy => drop(restore(&store, 3, BootId(world.dice.number())).await),
        Mistake::Empty | Mistake::Copy | Mistake::Unreachable => {}
    }
    WatchedBucket::wrong(store, matches!(mistake, Mistake::Unreachable))
}

/// The leader of another cluster, which gets as far as archiving its founding.
struct OtherCluster;

#[async_trait]
impl LocalBroker for OtherCluster {
    fn catalog(&self) -> Arc<Catalog> {
        let founding = Founding {
            cluster: ClusterId(2),
            brokers: 1,
            shards: 1,
            replicas: 1,
            version: ClusterVersion::NEWEST,
        };
        Arc::new(Catalog::found(founding))
    }

    async fn changed(&self, _: CatalogVersion) {
        pending().await
    }

    async fn propose(&self, _: Command) -> Option<Result<Outcome, Rejection>> {
        pending().await
    }

    fn wall(&self) -> Option<Timestamp> {
        Some(Timestamp(0))
    }

    fn alarm(&self, _: &'static str, _: Option<String>) {}
}
