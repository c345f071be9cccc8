//! Finds the aborted transactions among sealed records, for a reader at `read_committed`.
//!
//! Invariant: a list that cannot be read fails the search. Without it, aborted records would pass for committed.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::find_aborts;
use weir_index::History;
use weir_types::{Aborted, Offset, PartitionId};

use crate::pages::PagesFor;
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
