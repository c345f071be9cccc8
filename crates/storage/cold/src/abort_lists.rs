//! Downloads a range's list of aborted transactions.

use std::sync::Arc;

use weir_bucket::Backoff;
use weir_index::Extent;

use crate::retry::TRIES;
use crate::shared::Shared;

/// Downloads the list that `key` stands for, for all who wait for it, and for those who have given up but will be back.
pub(crate) async fn download_list(shared: Arc<Shared>, key: Extent) {
    let (mut backoff, mut tries) = (Backoff::salted(key.place.checksum), 1..TRIES);
    let list = loop {
        let fetched = shared.read(key.object, key.place.range()).await;
        match fetched.and_then(|it| key.aborts_in(&it, key.place.range().start)) {
            Err(_) if tries.next().is_some() => backoff.pause().await,
            list => break list,
        }
    };
    shared.pages.keep_abort_list(&key, list.map(Arc::from));
}
