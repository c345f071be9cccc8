//! Uploads the index object that a fold makes.

use weir_index::{Attempt, BucketError, Fold, History, next_fold};
use weir_types::{ClusterVersion, Generation, ShardId};

use crate::store::store;
use crate::{Bucket, retry};

/// Uploads the shard's next index object, if some level has `fanout` roots.
pub async fn fold(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    fanout: usize,
    version: ClusterVersion,
    generation: Generation,
    attempt: Attempt,
) -> Result<Option<Fold>, BucketError> {
    let Some((fold, closed)) = next_fold(history, shard, fanout, version, generation, attempt)
    else {
        return Ok(None);
    };
    retry(|| store(bucket, &closed)).await?;
    Ok(Some(fold))
}
