//! Finds the aborted transactions among sealed records, for a reader at `read_committed`.
//!
//! Invariant: a list that cannot be read fails the search. Without it, aborted records would pass for committed.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Backoff, find_aborts};
use weir_index::{Extent, History};
use weir_types::{Aborted, Offset, PartitionId};

use crate::pages::PagesFor;
use crate::retry::TRIES;
use crate::shared::Shared;
use crate::{ColdError, ColdReader, UserId};

/// For one partition. A response may have a list for each range that it spans.
const GETS_AT_ONCE: usize = 32;

impl ColdReader {
    /// Those that touch `offsets`, and whose markers lie below `sealed_end`. Later ones may be among them.
    pub fn aborted(
        &self,
        history: Arc<History>,
        user: UserId,
        partition: PartitionId,
        offsets: Range<Offset>,
        sealed_end: Offset,
    ) -> impl Future<Output = Result<Vec<Aborted>, ColdError>> + Send + 'static + use<> {
        let shared = self.shared.clone();
        self.clone().run_search(async move {
            // A catalog that lags has yet to hear of some markers, which the shard has already dropped.
            if history.sealed_end(partition) < sealed_end {
                return Err(ColdError::NotSealed(partition, history.sealed_end(partition)));
            }
            let pages = PagesFor(&shared.pages, user);
            let extents = find_aborts(&history, &pages, partition, &offsets).await?;
            let lists = stream::iter(extents).map(|extent| pages.abort_list(extent));
            let lists: Vec<_> = lists.buffered(GETS_AT_ONCE).try_collect().await?;
            let all = lists.iter().flat_map(|list| list.iter());
            Ok(all.filter(|it| it.touches(&offsets)).copied().collect())
        })
    }
}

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
