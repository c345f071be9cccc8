//! A cut's checkpoint is encoded by a job, and may be wanted before that is done. Behind a backlog
//! it may be dropped, and is then worked out again.

use std::collections::VecDeque;
use std::sync::Arc;

use weir_bucket::MemoryBucket;
use weir_log::Change;
use weir_node::ShardMemory;
use weir_types::{BatchBuilder, BootId, LogId, Offset, PartitionId, Timestamp, TopicId, crc32c};

use crate::broker::{Broker, CAPACITY, ME, SCANS, founded_disk, open};

fn truncates_the_shard((log, change): &(LogId, Change)) -> bool {
    matches!((log, change), (LogId::Shard(..), Change::Truncate(_)))
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_known_to_be_sealed_before_its_checkpoint_is_encoded_is_still_dropped() {
    let mut broker = Broker::found().await;
    broker.produce().await.unwrap();
    broker.run_and_archive().await;
    assert!(broker.written.iter().any(truncates_the_shard));

    // This log has the cut, and the news of its seal, so a start applies both at once.
    let disk = founded_disk();
    let mut log = open(&disk, BootId(3)).0;
    for change in broker.written.iter().filter(|change| !truncates_the_shard(change)) {
        log.write(std::slice::from_ref(change)).unwrap();
    }
    drop(log);
    let restarted = Broker::start(disk, BootId(4)).await;
    assert!(restarted.written.iter().any(truncates_the_shard));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_drains_after_a_checkpoint_from_elsewhere_has_replaced_a_damaged_entry() {
    const RANGES: u64 = 12;
    // Which checkpoints are dropped is the shard's choice.
    for damaged in 0..4 {
        let mut broker = Broker::found_within(CAPACITY, ShardMemory(1024)).await;
        broker.bucket = Some(Arc::new(MemoryBucket::new(1)));
        broker.held_uploads = Some(VecDeque::new());
        for range in 0..RANGES {
            let value: &[u8] = if range == damaged { b"soon damaged" } else { b"scan" };
            broker.send(BatchBuilder::default().record(Timestamp(1), value).build()).await.unwrap();
            if range <= damaged {
                broker.finish_an_upload().await;
            }
        }

        let (file, at) = broker.disk.find(b"soon damaged").unwrap();
        broker.disk.flip_bit(&file, at);
        broker.archive().await;
        broker.seal_one_by_one().await;
        let sealed = broker.view.unwrap().catalog.history().sealed_end(SCANS);
        assert_eq!(sealed, Offset(RANGES), "with damage in range {damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_seals_a_damaged_range_of_a_backlog_that_it_still_has_in_memory() {
    const RANGES: u64 = 9;
    for damaged in 2..6 {
        let mut broker = Broker::found_within(CAPACITY, ShardMemory(1 << 20)).await;
        broker.bucket = Some(Arc::new(MemoryBucket::new(1)));
        // So large that only a few checkpoints are kept.
        broker.create("wide", 5).await;
        for number in 0..5 {
            assert!(broker.commit(&[PartitionId::new(TopicId(1), number)], 4000).await);
        }
        broker.run_and_archive().await;
        broker.held_uploads = Some(VecDeque::new());
        // Each fills a range, and does not compress.
        let noise = |range: u64| {
            let words = (0..11_000u64).map(|at| crc32c(&(at << 8 | range).to_le_bytes()));
            Vec::from_iter(words.flat_map(u32::to_le_bytes))
        };
        for range in 0..RANGES {
            let batch = BatchBuilder::default().record(Timestamp(1), &noise(range)).build();
            broker.send(batch).await.unwrap();
        }

        let (file, at) = broker.disk.find(&noise(damaged)[100..116]).unwrap();
        broker.disk.flip_bit(&file, at);
        broker.seal_one_by_one().await;
        let sealed = broker.view.unwrap().catalog.history().sealed_end(SCANS);
        assert_eq!(sealed, Offset(RANGES), "with damage in range {damaged}");
    }
}

/// A later seal may have replaced it, of which this broker has yet to hear.
#[tokio::test(start_paused = true)]
async fn a_replica_does_not_call_a_checkpoint_lost_that_it_does_not_find() {
    let mut broker = Broker::found().await;
    broker.produce().await.unwrap();
    broker.run_and_archive().await;
    let truncation = broker.written.iter().rfind(|it| truncates_the_shard(it));
    let Some((log, Change::Truncate(mut checkpoint))) = truncation.cloned() else { unreachable!() };
    checkpoint.state = "to be damaged".into();
    broker.log.write(&[(log, Change::Reset(checkpoint))]).unwrap();
    let (file, at) = broker.disk.find(b"to be damaged").unwrap();
    broker.disk.flip_bit(&file, at);

    let mut broker = Broker::new(broker.disk, BootId(3));
    broker.bucket = Some(Arc::new(MemoryBucket::new(1)));
    broker.run().await;
    let troubles = broker.view.unwrap().brokers[&ME].troubles.concat();
    assert!(troubles.contains("waits for the bucket's copy: objects/"), "{troubles}");
    assert!(!troubles.contains("put it back"), "{troubles}");
}
