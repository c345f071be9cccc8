//! Notices that something still writes to a copy of the bucket, or deletes from it.
//!
//! A restored cluster goes on using the copy's objects, and replication would bring it the lost cluster's
//! deletions. Only the operator can know that replication has stopped. This spares them a mistake where
//! it shows: it sees all of the archive, but only the first page of each folder of objects.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};
use weir_bucket::{Bucket, LISTING_PAGE, retry};
use weir_catalog::ArchiveError;
use weir_index::{BucketError, OBJECTS, SPREAD};

const WATCH_FOR_AT_LEAST: Duration = Duration::from_secs(5);

/// What the copy held when a restore began to read it.
pub struct CopyWatch {
    keys: BTreeSet<String>,
    listed_at: Instant,
}

impl CopyWatch {
    /// Only reads.
    pub async fn begin(bucket: &dyn Bucket) -> Result<Self, ArchiveError> {
        Ok(Self { keys: sample(bucket).await?, listed_at: Instant::now() })
    }

    /// Fails if an object has come or gone since. Call it just before the restore's first write.
    pub async fn check_unchanged(self, bucket: &dyn Bucket) -> Result<(), ArchiveError> {
        sleep_until(self.listed_at + WATCH_FOR_AT_LEAST).await;
        match self.keys.symmetric_difference(&sample(bucket).await?).next() {
            Some(key) => Err(ArchiveError::CopyChanged { key: key.clone() }),
            None => Ok(()),
        }
    }
}

async fn sample(bucket: &dyn Bucket) -> Result<BTreeSet<String>, BucketError> {
    let objects = (0..SPREAD).map(|spread| (format!("{OBJECTS}{spread:x}/"), 1));
    let folders = objects.chain([("archive/".into(), usize::MAX), ("heartbeats/".into(), 1)]);
    let lists = try_join_all(folders.map(|(prefix, pages)| list(bucket, prefix, pages))).await?;
    Ok(lists.into_iter().flatten().collect())
}

async fn list(
    bucket: &dyn Bucket,
    prefix: String,
    most_pages: usize,
) -> Result<Vec<String>, BucketError> {
    let mut keys = Vec::<String>::new();
    for _ in 0..most_pages {
        let page = retry(|| bucket.list(&prefix, keys.last().map(String::as_str))).await?;
        let is_last = page.len() < LISTING_PAGE;
        keys.extend(page.into_iter().map(|it| it.key));
        if is_last {
            break;
        }
    }
    Ok(keys)
}
