//! An operator waits for "nothing is unsealed" and then destroys the disks, so it must be true.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use weir_bucket::{Bucket, Listed, MemoryBucket};
use weir_index::BucketError;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn unsealed_bytes(broker: &Broker) -> u64 {
    broker.view.as_ref().unwrap().shard(SHARD).unwrap().unsealed_bytes
}

#[tokio::test(start_paused = true)]
async fn records_count_as_unsealed_from_before_they_are_acknowledged_until_they_are_archived() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    assert_eq!(unsealed_bytes(&broker), 0);

    let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
    broker.tell(Request::Produce(vec![(SCANS, batch)]));
    broker.turn().await;
    assert!(unsealed_bytes(&broker) > 0, "in flight");
    for _ in 0..30 {
        broker.turn().await;
    }
    assert!(unsealed_bytes(&broker) > 0, "in the open range");
    broker.run().await;
    assert!(unsealed_bytes(&broker) > 0, "in a range that waits for the bucket");

    broker.seal_one_by_one().await;
    assert_eq!(unsealed_bytes(&broker), 0);
}

#[tokio::test(start_paused = true)]
async fn a_broker_that_prepares_to_leave_seals_early_and_goes_on_serving() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    // A fifth of a range, and half of the time after which it would be cut anyway.
    let batch = BatchBuilder::default().record(Timestamp(1), &[7; 200_000]).build();
    broker.tell(Request::Produce(vec![(SCANS, batch)]));
    for (prepares, uploads) in [(false, 0), (true, 1)] {
        if prepares {
            broker.notify(Event::PrepareToLeave);
        }
        for _ in 0..20 {
            broker.turn().await;
        }
        assert_eq!(broker.held_uploads.as_ref().unwrap().len(), uploads);
    }
    assert_eq!(broker.produce().await, Ok(Offset(1)));
}

/// It answers no PUT of the first key that it was sent, and does all else.
pub struct OneKeyHangs(pub MemoryBucket, pub OnceLock<String>);

#[async_trait::async_trait]
impl Bucket for OneKeyHangs {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        if self.1.get_or_init(|| key.into()) == key {
            return Err(BucketError::Unavailable("timed out".into()));
        }
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn one_key_that_is_never_answered_does_not_stop_sealing() {
    let mut broker = Broker::found().await;
    broker.held_uploads = Some(VecDeque::new());
    broker.produce().await.unwrap();
    let (bucket, mut runs) = (OneKeyHangs(MemoryBucket::new(1), OnceLock::new()), 0);
    while broker.run_an_upload_into(&bucket).await {
        runs += 1;
        assert!(runs < 20, "it still sends {:?}", bucket.1);
    }
    broker.archive().await;
    assert!(runs > 1 && unsealed_bytes(&broker) == 0);
}
