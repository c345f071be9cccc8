//! Keeps a fetch within its user's share of the budget, while it waits and when it is answered.

use std::time::Duration;

use tokio::time::sleep;
use weir_types::Limit;

use super::{Part, record_bytes};
use crate::budget::ALLOWANCE;
use crate::call::{Call, ITEM_BYTES};
use crate::fetcher::{FetchRequest, Session};
use crate::{Backend, Closed};

/// A client that got nothing, though there are records, would otherwise be back at once.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// For a wide fetch that has no room to wait at the shards. It waits here, and then only looks.
const LOOK_AFTER: Duration = Duration::from_millis(250);

pub(super) enum Kept {
    All,
    Some,
    Nothing,
}

/// Charges its user for each partition, also for those that only its session names.
pub(super) async fn decode<'a, B: Backend>(
    call: &'a Call<'_, B>,
) -> Result<FetchRequest<'a>, Closed> {
    let decode = || FetchRequest::decode(&call.frame).map_err(|_| call.malformed());
    let mut request = decode()?;
    let followed = call.client.fetcher.session.borrow().as_ref().map_or(0, Session::partitions);
    // Most of those that a busy consumer names are in its session already.
    let bytes = ITEM_BYTES * followed.max(request.wanted.len() + request.forgotten.len());
    if bytes > ALLOWANCE && !call.account.ask_to_wait() {
        let pause = request.max_wait.min(LOOK_AFTER);
        drop(request);
        // At the share, others wait for the room that its frame takes.
        if call.account.has_room() {
            Box::pin(sleep(pause)).await;
        }
        call.account.room().await;
        request = decode()?;
        if !call.account.ask_to_wait() {
            request.max_wait = Duration::ZERO;
        }
    }
    call.account.charge(bytes);
    Ok(request)
}

/// Hundreds of fetches may have begun to wait while there was room for any one of them.
pub(super) fn keep_within_the_room<B: Backend>(
    call: &Call<B>,
    parts: &mut [Part],
    bytes: usize,
) -> Kept {
    if bytes <= ALLOWANCE {
        return Kept::All;
    }
    let limit = match call.account.has_room_for_the_answer() {
        // Twice, since the room always varies a little, and a cold batch that is left out is read again.
        true => Limit { bytes: 2 * call.account.for_response(), at_least_one: true },
        false => Limit { bytes: ALLOWANCE, at_least_one: false },
    };
    if bytes <= limit.bytes {
        return Kept::All;
    }
    cut(parts, limit);
    if record_bytes(parts) > 0 { Kept::Some } else { Kept::Nothing }
}

/// Keeps the first whole batches that fit.
pub(super) fn cut(parts: &mut [Part], mut limit: Limit) {
    for served in parts.iter_mut().flat_map(|part| &mut part.outcome) {
        let mut is_cut = false;
        served.records.retain(|records| {
            let kept = if is_cut { 0 } else { limit.take(records) };
            is_cut |= kept < records.len();
            records.truncate(kept);
            kept > 0
        });
    }
}
