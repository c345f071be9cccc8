//! Sees that what maintenance has uploaded lies beside the archive, before the catalog names it.

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::retry;
use weir_catalog::Command;
use weir_index::ObjectKey;

use super::{Maintenance, Trouble};
use crate::check_holds_archive;

const LOOKS_AT_ONCE: usize = 32;

impl Maintenance<'_> {
    /// The endpoint may have led to another store for a moment. Even a whole copy lacks the next
    /// segment. So if it still leads there, that is missing, and if it no longer does, an object is.
    pub(super) async fn find(&self, uploaded: Vec<ObjectKey>) -> Result<bool, Trouble> {
        if uploaded.is_empty() {
            return Ok(true);
        }
        // It changes nothing, but is archived.
        let position = self.broker.catalog().orphan_search().cloned();
        let answer = self.broker.propose(Command::SearchedForOrphans { position }).await;
        if !matches!(answer, Some(Ok(_))) {
            return Ok(false);
        }
        self.archived_catalog().await;
        check_holds_archive(self.bucket, &self.broker.catalog()).await?;
        let look = |key: ObjectKey| async move {
            let key = key.to_string();
            retry(|| self.bucket.get(&key, Some(0..1))).await.map(drop)
        };
        let looks = stream::iter(uploaded).map(look).buffer_unordered(LOOKS_AT_ONCE);
        looks.try_collect::<()>().await?;
        Ok(true)
    }
}
