//! What can be learned of the cluster that is restored, without writing to the bucket.

use anyhow::Result;
use weir_broker::{Settings, still_running};
use weir_bucket::S3Bucket;
use weir_catalog::ArchiveError;

#[derive(Default)]
pub struct OldCluster {
    pub ran_lately: bool,
    /// If any of its brokers answers, and then if it knows.
    pub unsealed_bytes: Option<Option<u64>>,
}

impl OldCluster {
    pub async fn find(settings: &Settings, bucket: &S3Bucket) -> Result<Self> {
        let ran_lately = ran_lately(bucket).await?;
        let unsealed_bytes = still_running::unsealed_bytes(settings, bucket).await?;
        Ok(Self { ran_lately, unsealed_bytes })
    }

    /// Its archive may be too incomplete to name the brokers.
    pub async fn find_in_a_copy(settings: &Settings, bucket: &S3Bucket) -> Result<Self> {
        let ran_lately = match ran_lately(bucket).await {
            Err(error @ ArchiveError::Bucket(_)) => return Err(error.into()),
            found => found.unwrap_or(false),
        };
        let unsealed_bytes = still_running::unsealed_bytes(settings, bucket).await.ok().flatten();
        Ok(Self { ran_lately, unsealed_bytes })
    }
}

async fn ran_lately(bucket: &S3Bucket) -> Result<bool, ArchiveError> {
    match still_running::check_none_lately_was(bucket).await {
        Err(ArchiveError::LatelyRunning { .. }) => Ok(true),
        outcome => outcome.map(|()| false),
    }
}
