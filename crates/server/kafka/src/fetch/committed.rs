//! Makes records from the bucket fit for a reader at `read_committed`.
//!
//! A shard does that for its own records. The cold reader knows nothing of open transactions, and the
//! aborts whose markers are sealed are in the bucket alone.
//!
//! Invariant: a response has no record from the last stable offset on, and names every aborted
//! transaction among those that it has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use weir_types::{Aborted, Offset, Sequence, batches_below};

use super::{Part, Served};
use crate::call::Call;
use crate::fetcher::end_of;
use crate::offsets::end_in_the_bucket;
use crate::{Backend, codes};

/// The index is mostly cached, since the records were found by it. The client asks again after this.
const LONGEST_LOOKUP: Duration = Duration::from_secs(2);

pub(super) async fn complete<B: Backend>(call: &Call<'_, B>, parts: &mut [Part]) {
    let is_concerned = |it: &&mut Part| it.outcome.as_ref().is_ok_and(|it| it.cold_bytes > 0);
    join_all(parts.iter_mut().filter(is_concerned).map(async |part| {
        let served = part.outcome.as_mut().expect("it has records");
        if complete_one(call, served).await.is_none() {
            part.outcome = Err(codes::UNREADY);
        }
    }))
    .await;
}

async fn complete_one<B: Backend>(call: &Call<'_, B>, served: &mut Served) -> Option<()> {
    cut(served, served.stable);
    if !served.batches().any(|it| it.is_transactional()) {
        return Some(());
    }
    // The shard has named the unsealed aborts of no later record. One that was open then may be stable by now.
    let (stable, sealed_end) = served.went_cold_at?;
    let sealed_end = end_in_the_bucket(&call.view().catalog, served.asked.partition, sealed_end);
    cut(served, stable.min(sealed_end));
    let (user, offsets) = (call.client.sharer(), served.asked.offset..end_of(&served.records)?);
    let lookup = call.wire.backend.aborted_cold(&user, served.asked.partition, offsets, sealed_end);
    served.aborted.extend(timeout(LONGEST_LOOKUP, lookup).await.ok()??);
    Some(())
}

fn cut(served: &mut Served, end: Offset) {
    if end_of(&served.records) > Some(end) {
        served.records.iter_mut().for_each(|it| it.truncate(batches_below(it, end)));
        served.records.retain(|it| !it.is_empty());
    }
}

/// What the response says of a part, in the order in which a reader meets each one's first batch or marker.
///
/// KafkaJS takes only one entry off the list for each record, so in any other order it would learn of some too
/// late. Other clients sort the list themselves, since Kafka's is in the order of the markers.
pub(super) fn aborted_among(served: &Served) -> Vec<Aborted> {
    if served.aborted.is_empty() {
        return Vec::new();
    }
    let offsets: Range<_> = served.asked.offset..end_of(&served.records).unwrap_or_default();
    let touching = served.aborted.iter().filter(|it| it.touches(&offsets));
    let mut unmet = BTreeMap::from_iter(touching.map(|&it| ((it.producer, it.marker), it)));
    let mut in_order = Vec::with_capacity(unmet.len());
    for batch in served.batches() {
        let Some(Sequence { producer, .. }) = batch.sequence() else { continue };
        let next_to_end = unmet.range((producer, batch.base_offset())..).next();
        if let Some((&key, it)) = next_to_end
            && it.producer == producer
            && it.first < batch.end_offset()
        {
            in_order.extend(unmet.remove(&key));
        }
    }
    in_order.extend(unmet.into_values());
    in_order
}
