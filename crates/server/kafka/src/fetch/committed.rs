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
use tokio::time::{Instant, sleep_until, timeout_at};
use weir_types::{
    Aborted, Batch, BatchView, Decision, Demand, MarkerTag, Offset, ProducerEpoch, ProducerId,
    Sequence, batches, batches_below, stamp,
};

use super::gather::READ_AGAIN_AFTER;
use super::unready::HOLD;
use super::{Limits, Part, Served, record_bytes};
use crate::Backend;
use crate::call::Call;
use crate::fetcher::end_of;
use crate::offsets::end_in_the_bucket;

/// How far a lookup may go beyond the hold of its fetch, whose records may have come at the last moment.
const LONGEST_OVERRUN: Duration = Duration::from_secs(2);
/// How far a broker whose catalog lags reads on to learn how a transaction ended (I5).
const MOST_BYTES_TO_A_MARKER: usize = 64 << 20;

/// Records whose aborts are not known in time are not ready. The downloads go on, and serve the next fetch.
pub(super) async fn complete<B: Backend>(call: &Call<'_, B>, parts: &mut [Part], limits: Limits) {
    let deadline = (Instant::now() + HOLD).min(limits.held_until + LONGEST_OVERRUN);
    let concerned = parts.iter_mut().flat_map(|it| &mut it.outcome).filter(|it| it.cold_bytes > 0);
    join_all(concerned.map(async |served| {
        if timeout_at(deadline, complete_one(call, served)).await.ok().flatten().is_none() {
            served.records.clear();
        }
    }))
    .await;
    if record_bytes(parts) == 0 {
        // A lookup can fail at once, and the client would be back as quickly.
        sleep_until(deadline.min(Instant::now() + READ_AGAIN_AFTER)).await;
    }
}

async fn complete_one<B: Backend>(call: &Call<'_, B>, served: &mut Served) -> Option<()> {
    cut(served, served.stable);
    if !served.has_transactions() {
        return Some(());
    }
    // The shard has named the unsealed aborts of no later record. One that was open then may be stable by now.
    let (stable, sealed_end) = served.went_cold_at?;
    let (catalog, partition) = (call.view().catalog.clone(), served.asked.partition);
    let sealed_end = end_in_the_bucket(&catalog, partition, sealed_end);
    let known_end = catalog.history().sealed_end(partition);
    drop(catalog);
    cut(served, stable);
    if look_up_below(call, served, sealed_end).await.is_some() {
        return Some(());
    }
    // A catalog that lags has yet to hear of some markers, which the shard has already dropped.
    (known_end < sealed_end).then_some(())?;
    look_up_below(call, served, known_end).await?;
    let mut open = of_unknown_fate(served);
    // Without an abort below `known_end`, a marker there is a commit.
    let start = served.batches().next()?.base_offset();
    if let Some((&producer, _)) = open.iter().find(|(_, first)| **first == start)
        && find_marker(call, served, producer, known_end).await.is_some()
    {
        open.remove(&producer);
    }
    if let Some(first) = open.into_values().min() {
        cut(served, first);
    }
    Some(())
}

/// Keeps the records below `end`, and adds their aborts whose markers lie below it.
async fn look_up_below<B: Backend>(
    call: &Call<'_, B>,
    served: &mut Served,
    end: Offset,
) -> Option<()> {
    cut(served, end);
    let end_of_records = served.end_of_records()?;
    // The lookup fails if a prefix has replaced these meanwhile. What follows them may then lack their markers.
    let Some(first) = served.uncompacted_batches().next() else { return Some(()) };
    let (user, offsets) =
        (call.client.sharer(), first.base_offset().max(served.asked.offset)..end_of_records);
    let lookup = call.wire.backend.aborted_cold(&user, served.asked.partition, offsets, end);
    served.aborted.extend(lookup.await?);
    Some(())
}

/// Reads on behind the records, and below `end`, until it meets a marker of that producer's.
async fn find_marker<B: Backend>(
    call: &Call<'_, B>,
    served: &Served,
    of: Option<ProducerId>,
    end: Offset,
) -> Option<()> {
    let (user, connection, partition) =
        (call.client.sharer(), call.client.connection, served.asked.partition);
    let (mut next, mut left) = (served.end_of_records()?, MOST_BYTES_TO_A_MARKER);
    loop {
        next = Some(call.view().catalog.past_holes(partition, next)).filter(|&it| it < end)?;
        let demand = Demand { max_bytes: 1 << 20, fills: false };
        let records =
            call.wire.backend.read_cold(&user, connection, partition, next, demand).await?.pieces;
        let is_it = |it: BatchView| {
            it.is_marker() && it.base_offset() < end && it.sequence().map(|it| it.producer) == of
        };
        if records.iter().flat_map(|it| batches(it)).any(is_it) {
            return Some(());
        }
        next = end_of(&records)?;
        left = left.checked_sub(records.iter().map(|it| it.len()).sum())?;
    }
}

/// The first batch of each transaction that neither ends among these records nor is known to be aborted.
fn of_unknown_fate(served: &Served) -> BTreeMap<Option<ProducerId>, Offset> {
    let mut open = BTreeMap::new();
    for batch in served.batches().filter(|it| it.is_transactional()) {
        let producer = batch.sequence().map(|it| it.producer);
        if batch.is_marker() {
            open.remove(&producer);
        } else {
            open.entry(producer).or_insert(batch.base_offset());
        }
    }
    for it in &served.aborted {
        if open.get(&Some(it.producer)).is_some_and(|at| (it.first..it.marker).contains(at)) {
            open.remove(&Some(it.producer));
        }
    }
    open
}

fn cut(served: &mut Served, end: Offset) {
    if served.end_of_records() > Some(end) {
        served.records.iter_mut().for_each(|it| it.truncate(batches_below(it, end)));
        served.records.retain(|it| !it.is_empty());
    }
}

/// Puts an abort marker in the place of each aborted batch, at its last offset, so that the reader still gets past it.
pub(super) fn withhold_aborted(served: &mut Served) {
    let aborted = std::mem::take(&mut served.aborted).into_iter();
    let aborted = BTreeMap::from_iter(aborted.map(|it| ((it.producer, it.marker), it)));
    if aborted.is_empty() {
        return;
    }
    for slice in std::mem::take(&mut served.records) {
        for batch in batches(&slice) {
            let is_data = batch.is_transactional() && !batch.is_marker();
            let sequence =
                batch.sequence().filter(|_| is_data && abort_of(batch, &aborted).is_some());
            let Some(Sequence { producer, epoch, .. }) = sequence else {
                served.records.push(slice.slice_ref(batch.bytes()));
                continue;
            };
            let tag = MarkerTag::new(Default::default(), Decision::Abort);
            let marker =
                Batch::marker(ProducerEpoch { producer, epoch }, tag, batch.max_timestamp());
            let mut marker = marker.bytes().to_vec();
            stamp(&mut marker, Offset(batch.end_offset().0 - 1), batch.leader_epoch());
            served.records.push(marker.into());
        }
    }
}

/// The key of the abort that the batch is a part of, among aborts that go by their producer and marker.
fn abort_of(
    batch: BatchView,
    among: &BTreeMap<(ProducerId, Offset), Aborted>,
) -> Option<(ProducerId, Offset)> {
    let producer = batch.sequence()?.producer;
    let (&key, it) = among.range((producer, batch.base_offset())..).next()?;
    (it.producer == producer && it.first < batch.end_offset()).then_some(key)
}

/// What the response says of a part, in the order in which a reader meets each one's first batch or marker.
///
/// KafkaJS takes only one entry off the list for each record, so in any other order it would learn of some too
/// late. Other clients sort the list themselves, since Kafka's is in the order of the markers.
pub(super) fn aborted_among(served: &Served) -> Vec<Aborted> {
    if served.aborted.is_empty() {
        return Vec::new();
    }
    let offsets: Range<_> = served.asked.offset..served.end_of_records().unwrap_or_default();
    let touching = served.aborted.iter().filter(|it| it.touches(&offsets));
    let mut unmet = BTreeMap::from_iter(touching.map(|&it| ((it.producer, it.marker), it)));
    let mut in_order = Vec::with_capacity(unmet.len());
    for batch in served.batches() {
        in_order.extend(abort_of(batch, &unmet).and_then(|key| unmet.remove(&key)));
    }
    in_order.extend(unmet.into_values());
    in_order
}
