//! One machine's way to the bucket, which can fail while the bucket and the other machines are well.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use weir_bucket::{Bucket, Listed};
use weir_index::BucketError;

use super::WatchedBucket;

/// As long as the real client waits for an answer.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Refused,
    /// Its packets are dropped.
    Silent,
    Denied,
    /// Its credentials may only read.
    ReadOnly,
}

impl Obstacle {
    pub const ALL: [Self; 4] = [Self::Refused, Self::Silent, Self::Denied, Self::ReadOnly];
}

pub struct WayToTheBucket {
    pub bucket: Arc<WatchedBucket>,
    pub obstacle: Arc<Mutex<Option<Obstacle>>>,
}

impl WayToTheBucket {
    async fn pass(&self, writes: bool) -> Result<&WatchedBucket, BucketError> {
        let obstacle = *self.obstacle.lock().unwrap();
        match obstacle {
            None => Ok(&self.bucket),
            Some(Obstacle::ReadOnly) if !writes => Ok(&self.bucket),
            Some(Obstacle::Denied | Obstacle::ReadOnly) => Err(BucketError::Denied("403".into())),
            Some(Obstacle::Refused) => Err(BucketError::Unavailable("refused".into())),
            Some(Obstacle::Silent) => {
                sleep(TIMEOUT).await;
                Err(BucketError::Unavailable("no answer in time".into()))
            }
        }
    }
}

#[async_trait]
impl Bucket for WayToTheBucket {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.pass(true).await?.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.pass(false).await?.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.pass(false).await?.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.pass(true).await?.delete(keys).await
    }
}
