//! Tells the readers that lag from those at the tail. Only the first kind goes through the broker's send window.
//!
//! Invariant: a lagging reader waits for its turn before its answer is built, and for a second at most. So no
//! client's timeout passes, and no heartbeat waits long, however many readers share a link.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use weir_types::{BatchView, Limit, batches};

use super::{Part, Served, memory, served};
use crate::accounts::LONGEST_HOLD_OF_A_FETCH;
use crate::call::Call;
use crate::{Backend, Lag, LagKind};

const LAGS_AFTER: Duration = Duration::from_secs(1);
/// Longer than a group takes to replace a member that has died.
const CLOSE_BEHIND: Duration = Duration::from_secs(60);
/// A connection has one answer on its way, so even hundreds of smaller ones make no queue.
const LEAST_HELD_BYTES: usize = 4 << 10;

/// False if the fetch is to be answered without records. It then keeps its place.
pub(super) async fn wait_for_turn<B>(call: &Call<'_, B>) -> bool {
    let Some(turn) = turn(call) else { return true };
    // Boxed, or every fetch would carry room for a timer.
    let turn = Box::pin(timeout(LONGEST_HOLD_OF_A_FETCH, turn));
    let heartbeat = pin!(call.client.member.awaited_coordinators.until_a_heartbeat());
    matches!(select(turn, heartbeat).await, Either::Left((Ok(_), _)))
}

/// `None` if it need not wait. kafka-go would connect again after an answer without records, and lose its place.
fn turn<B>(call: &Call<B>) -> Option<oneshot::Receiver<()>> {
    let (fetcher, profile) = (&call.client.fetcher, call.client.profile.get());
    let (lag, window) = fetcher.lag.get().zip(fetcher.window.as_ref())?;
    let can_wait = !profile.hangs_up_at_a_response_without_topics(call.frame.version);
    can_wait.then(|| window.turn(lag))?
}

/// In bytes of records.
pub(super) fn largest_answer<B>(call: &Call<B>) -> usize {
    let fetcher = &call.client.fetcher;
    let lagging = fetcher.lag.get().zip(fetcher.window.as_ref());
    lagging.map_or(usize::MAX, |(lag, window)| window.largest_answer(lag))
}

pub(super) enum Verdict {
    AtTheTail,
    /// The answer goes through the window.
    Lags(Lag),
    /// It was not known to lag, and others are waiting for their turns.
    HasNoTurn,
}

/// Notes whether the reader lags. A session that `continues` has taken in what was gathered, so it is answered.
pub(super) fn judge<B: Backend>(
    call: &Call<B>,
    parts: &mut [Part],
    continues: bool,
    now: Instant,
) -> Verdict {
    let fetcher = &call.client.fetcher;
    if fetcher.window.is_none() {
        return Verdict::AtTheTail;
    }
    let taken = super::record_bytes(parts);
    if taken < LEAST_HELD_BYTES {
        // If its records were not ready in its turn, it stays at the front.
        let is_unready = || taken == 0 && served(parts).any(Served::is_behind);
        fetcher.lag.update(|lag| lag.filter(|_| is_unready()));
        return Verdict::AtTheTail;
    }
    let lag = kind_of_lag(call, parts, now).map(|kind| Lag {
        kind,
        served_at: now,
        progress: progress(parts, fetcher.lag.get()),
    });
    if fetcher.lag.replace(lag).is_none() && lag.is_some() {
        if !continues && turn(call).is_some_and(|mut turn| turn.try_recv().is_err()) {
            return Verdict::HasNoTurn;
        }
        let bytes = largest_answer(call);
        if taken > bytes {
            memory::cut(parts, Limit { bytes, at_least_one: true });
        }
    }
    lag.map_or(Verdict::AtTheTail, Verdict::Lags)
}

/// `None` at the tail. Producers choose the records' times, so a reader that keeps up is there whatever those say.
fn kind_of_lag<B: Backend>(call: &Call<B>, parts: &[Part], now: Instant) -> Option<LagKind> {
    let fetcher = &call.client.fetcher;
    let caught_up_at = fetcher.caught_up_at.get();
    let keeps_up = caught_up_at == fetcher.answered.get()
        && caught_up_at.is_some_and(|at| now - at < LAGS_AFTER);
    let age = if keeps_up { Duration::ZERO } else { oldest_age(call, parts) };
    if age < LAGS_AFTER && served(parts).all(|it| it.cold_bytes == 0) {
        fetcher.at_the_tail_at.set(Some(now));
        // On a link that replication finds full, consumers fall behind before producers wait.
        return call.view().is_full(call.wire.config.me).then_some(LagKind::FellBehind);
    }
    Some(match fetcher.at_the_tail_at.get().max(caught_up_at).map(|at| now - at) {
        Some(since) if since < CLOSE_BEHIND || age < since + CLOSE_BEHIND => LagKind::FellBehind,
        _ if age < CLOSE_BEHIND => LagKind::StartedLate,
        _ => LagKind::Replays,
    })
}

/// Of the partition that has most bytes in the answer. It only doubles from one answer to the next, since a busy
/// partition is left out of those for which its records are not ready.
fn progress(parts: &[Part], before: Option<Lag>) -> Duration {
    let span = |records: &[Bytes]| {
        let (first, last) = (batches(records.first()?).next()?, batches(records.last()?).last()?);
        Some(last.max_timestamp().0.abs_diff(first.first_timestamp().0))
    };
    let busiest = served(parts).max_by_key(|it| it.records.iter().map(Bytes::len).sum::<usize>());
    let millis = busiest.and_then(|it| span(&it.records)).unwrap_or_default();
    let most = before.map_or(Duration::MAX, |it| it.progress.saturating_mul(2));
    Duration::from_millis(millis.max(1)).min(most)
}

/// A time in the future says as little for a record's freshness as one in the past.
fn oldest_age<B: Backend>(call: &Call<B>, parts: &[Part]) -> Duration {
    let wall = call.wire.backend.wall();
    let firsts = served(parts).filter_map(|it| BatchView::first_of(it.records.first()?));
    Duration::from_millis(firsts.map(|it| it.max_timestamp().0.abs_diff(wall.0)).max().unwrap_or(0))
}
