//! Finds the aborted transactions among sealed records, for a reader at `read_committed`.
//!
//! Invariant: a list that cannot be read fails the search. Without it, aborted records would pass for committed.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Backoff, find_aborts};
use weir_index::{Extent, History, ReadFailure};
use weir_types::{Aborted, Offset, PartitionId};

use crate::pages::PagesFor;
use crate::retry::TRIES;
use crate::shared::Shared;
use crate::{ColdError, ColdReader, UserId};

/// For one partition. Nearly every search needs one list or two.
const GETS_AT_ONCE: usize = 4;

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
            let lists = stream::iter(extents).map(|extent| list_of(&shared, extent));
            let lists: Vec<_> = lists.buffered(GETS_AT_ONCE).try_collect().await?;
            let all = lists.iter().flat_map(|list| list.iter());
            Ok(all.filter(|it| it.touches(&offsets)).copied().collect())
        })
    }
}

async fn list_of(shared: &Shared, extent: Extent) -> Result<Arc<[Aborted]>, ReadFailure> {
    let place = extent.aborts.expect("it was found by them").place;
    let key = Extent { place, ..extent };
    if let Some(list) = shared.pages.abort_list(&key) {
        return Ok(list);
    }
    let (mut backoff, mut tries) = (Backoff::salted(place.checksum), 1..TRIES);
    loop {
        let fetched = shared.read(extent.object, place.range()).await;
        match fetched.and_then(|it| extent.aborts_in(&it, place.range().start)) {
            Ok(list) => return Ok(shared.pages.keep_abort_list(&key, list.into())),
            Err(failure) if tries.next().is_none() => return Err(failure),
            Err(_) => backoff.pause().await,
        }
    }
}
