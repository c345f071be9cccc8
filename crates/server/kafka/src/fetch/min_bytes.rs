//! Honours `fetch.min.bytes` where the records lie in several places.
//!
//! A shard holds a fetch back only for its open range. An earlier range, or an extent in the bucket,
//! is served by itself however small it is. So a response that falls short is continued: each partition
//! is read on from where its records end, until there is enough, there is no more room, or the wait is over.
//!
//! Invariant: what waits here is a copy, and counts against its user. It pins neither the cold
//! reader's memory nor the tail's.

use bytes::Bytes;
use tokio::time::Instant;
use weir_node::{FetchPartition, Slices, View};
use weir_types::batches;

use super::{Limits, Part, Served, fill, record_bytes, served};
use crate::Backend;
use crate::call::Call;

/// With no records at all, the fetch has already waited as long as it could.
pub(super) fn falls_short(parts: &[Part], limits: Limits) -> bool {
    is_too_few(parts, limits) && has_room(parts, limits)
}

/// Whether there are records, but fewer than the client wants while its wait lasts.
pub(super) fn is_too_few(parts: &[Part], limits: Limits) -> bool {
    (1..limits.min_bytes).contains(&record_bytes(parts))
        && Instant::now() < limits.deadline
        && !parts.iter().any(Part::needs_action)
}

/// Whether the response, and each of its partitions, could take another batch as large as those that
/// it read last. A cold batch that is read and then left out costs its consumer its cursor.
fn has_room(parts: &[Part], limits: Limits) -> bool {
    let left = limits.max_bytes - record_bytes(parts);
    served(parts).all(|served| {
        let batches = served.records.last().into_iter().flat_map(|records| batches(records));
        let largest = batches.map(|batch| batch.bytes().len()).max().unwrap_or(0);
        largest <= left.min(served.asked.max_bytes.saturating_sub(served.record_bytes()))
    })
}

pub(super) async fn read_on<B: Backend>(call: &Call<'_, B>, parts: &mut [Part], limits: Limits) {
    let (waiting, mut held) = (&call.wire.config.fairness.waiting_records, None);
    if !waiting.try_hold(&call.client.user(), &mut held, limits.min_bytes) {
        return;
    }
    for served in parts.iter_mut().flat_map(|part| &mut part.outcome) {
        served.records = served.records.iter().map(copy).collect();
    }
    while falls_short(parts, limits) {
        let taken = record_bytes(parts);
        let (min_bytes, max_bytes) = (limits.min_bytes - taken, limits.max_bytes - taken);
        let mut sequels = Vec::from_iter(parts.iter().map(|part| part.sequel(&call.view())));
        fill(call, &mut sequels, Limits { min_bytes, max_bytes, ..limits }).await;
        // Only a response's first batch may exceed a limit. That, or a refusal, is for the next fetch.
        let fits = |served: &Served| served.record_bytes() <= served.asked.max_bytes;
        let all_fit = sequels.iter().all(|sequel| sequel.outcome.as_ref().is_ok_and(fits));
        if !all_fit || !(1..=max_bytes).contains(&record_bytes(&sequels)) {
            return;
        }
        let sequels = sequels.into_iter().flat_map(|sequel| sequel.outcome);
        for (served, sequel) in parts.iter_mut().flat_map(|part| &mut part.outcome).zip(sequels) {
            served.end = sequel.end;
            served.records.extend(sequel.records.iter().map(copy));
        }
    }
}

fn copy(records: &Bytes) -> Bytes {
    Bytes::copy_from_slice(records)
}

impl Part {
    /// Asks for what comes after this part's records, within what is left of its limit.
    fn sequel(&self, view: &View) -> Self {
        let outcome = self.outcome.as_ref().map_err(|code| *code).map(|served| {
            let FetchPartition { partition, offset, max_bytes } = served.asked;
            let last = served.records.last().and_then(|records| batches(records).last());
            let offset =
                view.catalog.past_holes(partition, last.map_or(offset, |it| it.end_offset()));
            let max_bytes = max_bytes.saturating_sub(served.record_bytes());
            let asked = FetchPartition { partition, offset, max_bytes };
            Served { asked, records: Slices::new(), is_cold: false, ..*served }
        });
        Self { topic: self.topic.clone(), outcome, ..*self }
    }
}
