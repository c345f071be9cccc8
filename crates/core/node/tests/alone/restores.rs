//! A restore from an archive that ends while a revived catalog is being given back what it lost.

use std::sync::Arc;
use std::time::Duration;

use weir_bucket::MemoryBucket;
use weir_catalog::{Body, Catalog, Command};
use weir_node::*;
use weir_types::*;
use weir_wal::MemoryDisk;

use crate::broker::*;

const TOPICS: u32 = 13;
/// Deletions are given back one at a time, and this topic's comes last.
const LAST: PartitionId = PartitionId::new(TopicId(TOPICS), 0);

pub fn catalog_of(broker: &Broker) -> Catalog {
    Catalog::clone(&broker.view.as_ref().unwrap().catalog)
}

pub fn on(disk: MemoryDisk, boot_id: BootId, bucket: &Arc<MemoryBucket>) -> Broker {
    let mut broker = Broker::new(disk, boot_id);
    (broker.bucket, broker.trusts_its_bucket) = (Some(bucket.clone()), true);
    broker
}

/// The revived catalog records a seal before the shard has given back the deletion of `LAST`. So the
/// restored catalog has that partition, with one record, and the shard's checkpoint does not.
async fn restored_before_a_deletion_is_given_back() -> Broker {
    let bucket = Arc::new(MemoryBucket::new(1));
    let mut broker = Broker::found().await;
    broker.bucket = Some(bucket.clone());
    let names = Vec::from_iter((0..TOPICS).map(|it| it.to_string()));
    for name in &names {
        broker.create(name, 1).await;
    }
    let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
    broker.ask(Request::Produce(vec![(LAST, batch)])).await;
    broker.run_and_archive().await;
    let mut archived = catalog_of(&broker);
    assert_eq!(archived.history().sealed_end(LAST), Offset(1));
    for name in names {
        broker.ask(Request::Catalog(Command::DeleteTopic { name })).await;
    }
    assert_eq!(broker.produce().await, Ok(Offset(0)));

    let revival = Body::Revival { up: [ME].into(), by: BootId(3) };
    archived.replay(archived.next_segment(revival)).unwrap();
    broker.log.write(&first_changes(ME, &archived)).unwrap();
    let mut broker = on(broker.disk, BootId(4), &bucket);
    let has_sealed = |it: &Arc<View>| it.catalog.history().sealed_end(SCANS) == Offset(1);
    for turns in 0.. {
        assert!(turns < 500, "the range is recorded again");
        broker.turn().await;
        if broker.view.as_ref().is_some_and(has_sealed) {
            break;
        }
    }
    archived.replay(catalog_of(&broker).segment_to_write().unwrap()).unwrap();
    assert_eq!(archived.shard_of(LAST), Some(SHARD));

    let claim = Body::Claim { brokers: 1, by: BootId(5), from_a_copy: false };
    archived.replay(archived.next_segment(claim)).unwrap();
    let disk = MemoryDisk::new(2);
    open(&disk, BootId(5)).0.write(&first_changes(ME, &archived)).unwrap();
    let mut broker = on(disk, BootId(6), &bucket);
    broker.run().await;
    broker.run_and_archive().await;
    broker
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_checkpoint_lacks_a_restored_partition_is_not_taken_for_a_fork() {
    let mut broker = restored_before_a_deletion_is_given_back().await;
    assert!(broker.commit(&[SCANS], 0).await);
    broker.ask(Request::Catalog(Command::Resume)).await;
    broker.run_and_archive().await;
    let answer = broker.produce().await;
    assert!(answer.is_ok(), "{answer:?}: {:?}", broker.view.unwrap().brokers[&ME].troubles);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_its_shards_checkpoint_lacks_is_restored_to_its_sealed_end() {
    let mut broker = restored_before_a_deletion_is_given_back().await;
    let reply = broker.ask(Request::Lookup(vec![(LAST, Lookup::Bounds)])).await;
    let Reply::Found(found) = reply else { panic!("{reply:?}") };
    assert_eq!(found[0].as_ref().unwrap().end, Offset(1), "it ends before its sealed records");
}

#[tokio::test(start_paused = true)]
async fn an_idle_shard_does_not_leave_a_restore_with_an_old_time_to_send_again_from() {
    let broker = &mut crate::transactions::two_shards().await;
    broker.has_a_clock = true;
    let times = |it: &Broker| Vec::from_iter(catalog_of(it).recorded_until().map(|it| it.1));
    let idle = async |broker: &mut Broker, minutes| {
        for _ in 0..minutes {
            broker.now = broker.now + Duration::from_secs(50);
            broker.run_and_archive().await;
        }
    };
    idle(broker, 30).await;
    broker.produce().await.unwrap();
    idle(broker, 10).await;
    let caught_up = times(broker);
    assert!(caught_up[0].is_some() && caught_up[1] >= caught_up[0], "{caught_up:?}");
    idle(broker, 30).await;
    assert_eq!(times(broker), caught_up, "an idle cluster goes on sealing");
}
