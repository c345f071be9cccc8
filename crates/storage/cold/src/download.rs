//! Fetches one block: checks every byte, inflates what is packed, retries what fails and hedges what is slow.
//!
//! Invariant: extents succeed or fail one by one, so damage to one never stops its neighbours.

use std::future::pending;
use std::ops::Range;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use weir_bucket::{Backoff, Turn};
use weir_index::{Extent, ObjectKey, ReadFailure};
use weir_types::Span;

use crate::budget::Reservation;
use crate::cache::{Checked, Outcome, weight};
use crate::retry::{TIMEOUT, TRIES};
use crate::shared::Shared;

/// `extents` lie end to end in one object.
pub(crate) async fn download(
    shared: &Shared,
    extents: &[Extent],
    reservation: Reservation,
    mut turn: Turn,
) -> Vec<Outcome> {
    let object = extents[0].object;
    let range = extents[0].range().start..extents[extents.len() - 1].range().end;
    let (mut tries, mut backoff) = (1, Backoff::salted(extents[0].place.checksum));
    loop {
        let is_last = tries == TRIES;
        let started = Instant::now();
        let fetched = get_hedged(shared, turn, object, &range).await;
        let took = started.elapsed();
        shared.throttle().note_duration(range.end - range.start, took);
        match fetched {
            Ok(block) => {
                let open = |it: &Extent| {
                    let bytes = it.batches_in(&block, range.start);
                    check(it, bytes?)
                };
                let parts: Vec<_> = extents.iter().map(open).collect();
                if is_last || parts.iter().all(Result::is_ok) {
                    return cover(reservation, block, extents, parts);
                }
            }
            // One that ran out of time goes back in line, since there may be room for fewer now.
            Err(failure) if is_last || took >= TIMEOUT => return vec![Err(failure); extents.len()],
            Err(_) => {}
        }
        backoff.pause().await;
        turn = shared.bucket.turn_to_get().await;
        tries += 1;
        shared.metrics.retries.add(1);
        shared.throttle().charge(Instant::now(), range.end - range.start);
    }
}

/// The checksum says that these bytes were stored. This says that they have the offsets that the index gives.
fn check(extent: &Extent, bytes: Bytes) -> Outcome {
    if extent.is_compacted() {
        return Ok(Checked { bytes, span: None });
    }
    let span = Span::of(&bytes, extent.base).filter(|span| span.end == extent.end);
    Ok(Checked { span: Some(span.ok_or(ReadFailure::Corrupt(extent.object))?), bytes })
}

/// A packed extent's batches have memory of their own. The rest of the reservation goes with the
/// block, which is freed at once unless a plain extent lies in it.
fn cover(
    mut reservation: Reservation,
    block: Bytes,
    extents: &[Extent],
    parts: Vec<Outcome>,
) -> Vec<Outcome> {
    let own_share = |it: &Extent| it.is_packed().then(|| reservation.split_off(weight(&[*it])));
    let own_shares = Vec::from_iter(extents.iter().map(own_share));
    let block = reservation.cover(block);
    let covered = |(part, own_share): (Outcome, Option<Reservation>)| {
        let Checked { bytes, span } = part?;
        let bytes = match own_share {
            Some(own_share) => own_share.cover(bytes),
            None => block.slice_ref(&bytes),
        };
        Ok(Checked { bytes, span })
    };
    parts.into_iter().zip(own_shares).map(covered).collect()
}

/// One GET, and a second beside it (a *hedge*) if the first is slow.
///
/// The loser is dropped before this returns, so one reservation covers whichever wins.
async fn get_hedged(
    shared: &Shared,
    turn: Turn,
    object: ObjectKey,
    range: &Range<u64>,
) -> Result<Bytes, ReadFailure> {
    let (started, bytes) = (Instant::now(), range.end - range.start);
    let patience = shared.throttle().patience();
    let hedge = async {
        sleep(patience).await;
        if !shared.is_sealing_behind()
            && let Ok(_connection) = shared.hedges.try_acquire()
            && shared.throttle().allows_hedge(Instant::now(), bytes)
            && let Some(_room) = shared.reserve(bytes)
        {
            let turn = shared.bucket.turn_to_get().await;
            shared.metrics.hedges.add(1);
            shared.throttle().charge(Instant::now(), bytes);
            if let Ok(block) = get(shared, turn, object, range).await {
                return block;
            }
        }
        pending().await
    };
    let block = tokio::select! {
        biased;
        block = get(shared, turn, object, range) => block?,
        block = hedge => block,
    };
    shared.throttle().note_answer(bytes, started.elapsed());
    Ok(block)
}

async fn get(
    shared: &Shared,
    turn: Turn,
    object: ObjectKey,
    range: &Range<u64>,
) -> Result<Bytes, ReadFailure> {
    shared.metrics.gets.add(1);
    shared.metrics.get_bytes.add(range.end - range.start);
    shared.read_in_turn(turn, object, range.clone()).await
}
