//! Uploads the index object that a fold makes.

use weir_index::{Attempt, BucketError, Fanout, Fold, History, next_fold};
use weir_types::{ClusterVersion, Generation, ShardId};

use crate::store::store;
use crate::{Bucket, retry};

/// Uploads the shard's next index object, if one is due.
pub async fn fold(
    bucket: &dyn Bucket,
    history: &History,
    shard: ShardId,
    fanout: impl Into<Fanout>,
    version: ClusterVersion,
    generation: Generation,
    attempt: Attempt,
) -> Result<Option<Fold>, BucketError> {
    let Some((fold, closed)) =
        next_fold(history, shard, fanout.into(), version, generation, attempt)
    else {
        return Ok(None);
    };
    retry(|| store(bucket, &closed)).await?;
    Ok(Some(fold))
}
