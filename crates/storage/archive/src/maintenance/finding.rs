//! Sees that what maintenance or compaction has uploaded lies beside the archive, before the catalog names it.

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, retry};
use weir_catalog::Command;
use weir_index::ObjectKey;

use super::{LocalBroker, Maintenance, Trouble};
use crate::check_holds_archive;

const LOOKS_AT_ONCE: usize = 32;

impl Maintenance<'_> {
    pub(super) async fn find(&self, uploaded: Vec<ObjectKey>) -> Result<bool, Trouble> {
        find(self.bucket, self.broker, uploaded).await
    }
}

/// The endpoint may have led to another store for a moment. Even a whole copy lacks the next
/// segment. So if it still leads there, that is missing, and if it no longer does, an object is.
pub(crate) async fn find(
    bucket: &dyn Bucket,
    broker: &dyn LocalBroker,
    uploaded: Vec<ObjectKey>,
) -> Result<bool, Trouble> {
    if uploaded.is_empty() {
        return Ok(true);
    }
    // It changes nothing, but is archived.
    let position = broker.catalog().orphan_search().cloned();
    let answer = broker.propose(Command::SearchedForOrphans { position }).await;
    if !matches!(answer, Some(Ok(_))) {
        return Ok(false);
    }
    broker.archived_catalog().await;
    check_holds_archive(bucket, &broker.catalog()).await?;
    let look = |key: ObjectKey| async move {
        let key = key.to_string();
        retry(|| bucket.get(&key, Some(0..1))).await.map(drop)
    };
    let looks = stream::iter(uploaded).map(look).buffer_unordered(LOOKS_AT_ONCE);
    looks.try_collect::<()>().await?;
    Ok(true)
}
