//! Fetch: the node serves the tail, the cold reader the rest, and a session spares both ends from
//! repeating what has not changed. A consumer that names its rack may be sent to another replica.
//!
//! `gather` collects the records, and `unready` says what a client hears of those that came too late.

mod committed;
mod continuity;
mod gather;
mod locating;
mod memory;
mod passed_over;
mod portions;
mod racks;
mod response;
mod unready;

use std::time::Duration;

use tokio::time::Instant;
use weir_catalog::QuotaKind;
use weir_node::{Fetch, FetchPace, FetchPartition};
use weir_types::timing;

pub use racks::{BytesByRack, ReaderRack};

use self::unready::IfUnready;
use crate::call::Call;
use crate::fetcher::{Part, Positions, Quiet, Served, Session};
use crate::quirks::reconnecting;
use crate::response::{Response, hold_until_sent};
use crate::{Backend, Closed};

/// A consumer that is back sooner loses little by a short response.
const LEAST_SLOW_ABSENCE: Duration = Duration::from_millis(100);
/// One that is back sooner may care for latency, so it is not held beyond its own wait.
const LEAST_LONG_ABSENCE: Duration = Duration::from_secs(2);
/// A response of this size is worth a round of heartbeats of its own.
const LEAST_LIMITED: usize = 32 << 10;
/// A smaller response holds up nobody, and is not worth a move to another thread.
const LEAST_REPLAYED_BYTES: usize = 64 << 10;

pub async fn fetch<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let account = call.client.account().clone();
    let held_since = account.has_quotas().then(Instant::now);
    let heartbeat = call.client.member.awaited_coordinators.until_a_heartbeat();
    let place = &call.client.fetcher.place_in_line;
    let reconnecting = || reconnecting::recognise(call.client.profile.get(), &call.frame);
    let has_turn =
        account.wait_for_turn_to_fetch(call.wire.thread, place, reconnecting, heartbeat).await;
    let began = Instant::now();
    let mut request = memory::decode(call).await?;
    let max_wait = if request.only_ends_a_session() { Duration::ZERO } else { request.max_wait };
    // A client may allow its fetch little more than that, so a quota's hold is part of it.
    let max_wait = held_since.map_or(max_wait, |since| max_wait.saturating_sub(began - since));
    let room = call.account.for_response().min(call.client.account().largest_fetch());
    let max_bytes = request.max_bytes.min(call.wire.config.fetch_bytes).min(room);
    let (me, rack, view) = (call.wire.config.me, request.rack.take(), call.view());
    let reader_rack = ReaderRack::of(&view, me, rack.as_deref());
    let is_in_this_zone = call.client.is_in_this_zone(call.wire);
    let profile = call.client.profile.get();
    let stays_at_the_leader =
        profile.keeps_to_a_follower_that_refuses(call.version(), request.session_epoch);
    let withholds_aborted = profile.may_show_aborted_records(call.version(), request.session_epoch);
    let if_unready = IfUnready::of(request.session_epoch, profile, call.version());
    let deadline = began + max_wait.min(timing::LONGEST_FETCH_WAIT);
    let fills_until = began + patience(call.client.fetcher.answered.get(), began, max_wait);
    let mut limits = Limits {
        min_bytes: request.min_bytes.min(max_bytes),
        max_bytes,
        deadline,
        held_until: fills_until.max(deadline + if_unready.hold()),
        fills_until,
        may_follow: (reader_rack == ReaderRack::Same || is_in_this_zone)
            && view.may_serve_as_follower(me),
        takes_it_for_the_leader: is_in_this_zone,
        committed_only: request.committed_only,
        pace: FetchPace::default(),
    };

    let (mut session, user) = (call.client.fetcher.session.take(), || call.client.user());
    let continues = match call.wire.sessions.update(&mut session, &request, user) {
        Ok(continues) => continues,
        Err(code) => return Ok(response::refuse(&call.frame, code)),
    };
    if !has_turn {
        // As in Kafka, a fetch that gets no turn opens no session.
        let session = session.filter(|_| continues);
        let response = response::throttled(&call.frame, session.as_ref().map_or(0, Session::id));
        call.client.fetcher.session.replace(session);
        return Ok(response);
    }
    let (mut named, mut none_quiet);
    let positions = match session.as_mut().filter(|_| continues) {
        Some(session) => session.positions(&view, |some| locating::locate(call, &view, some)),
        None => {
            named = request.positions();
            locating::locate(call, &view, &mut named);
            locating::drop_repeats(&mut named);
            none_quiet = Quiet::default();
            none_quiet.reset(&mut named);
            Positions { all: &mut named, first: 0, quiet: &mut none_quiet }
        }
    };
    let judged_on = view.catalog.version();
    drop(request);
    // Boxed, or every fetch would carry room for their state.
    if let Some(rack) = rack.as_deref().filter(|_| reader_rack != ReaderRack::Same)
        && !stays_at_the_leader
    {
        Box::pin(racks::send_to_followers(call, positions.all, rack)).await;
        let sent = positions.all.iter_mut().enumerate().filter(|(_, it)| it.redirect.is_some());
        sent.for_each(|(place, position)| positions.quiet.activate(place, position));
    }
    positions.quiet.subscribe(&view, positions.all);
    drop(view);
    let (crowd, is_busy) = (&call.wire.config.crowd, &call.client.fetcher.is_busy);
    let (pace, in_crowd) =
        crowd.join(call.client.account().key, positions.all.len(), is_busy.get());
    let is_at_its_limit = &call.client.fetcher.is_at_its_limit;
    if !is_at_its_limit.get() {
        limits.pace = pace;
    }
    let mut cold_copies = None;
    let mut parts = gather::gather(call, positions, limits, &mut cold_copies).await;
    drop(in_crowd);
    for compacted in
        parts.iter_mut().flat_map(|it| &mut it.outcome).filter(|it| !it.gaps.is_empty())
    {
        compacted.reach(call.view().catalog.history().compacted_end(compacted.asked.partition));
    }
    if limits.committed_only && served(&parts).any(|it| it.cold_bytes > 0) {
        Box::pin(committed::complete(call, &mut parts, limits)).await;
    }
    locating::locate_again(call, judged_on, &mut parts);
    continuity::withhold_mismatches(call, &mut parts);
    let (taken, took) = (record_bytes(&parts), began.elapsed());
    let cold_bytes: usize = served(&parts).map(|it| it.cold_bytes).sum();
    let is_from_the_tail = taken > 0 && cold_bytes == 0;
    let is_bulk = cold_bytes >= LEAST_REPLAYED_BYTES.max(taken / 2);
    let goes_on = || !is_from_the_tail && served(&parts).any(Served::is_behind);
    call.client.fetcher.is_replaying.update(|was| is_bulk || (was && goes_on()));
    is_busy.set(is_from_the_tail && took <= crowd.busy_within());
    is_at_its_limit.set(taken >= LEAST_LIMITED && served(&parts).any(is_limited));
    call.client.fetcher.backlog.borrow_mut().read_ahead(call, &parts, limits, taken, began);
    if limits.may_follow {
        racks::refuse_the_long_unserved(call, &mut parts, began);
    }
    if_unready.apply(&mut parts, limits, taken);
    if rack.is_some() && parts.iter().any(|part| part.outcome.is_err()) {
        Box::pin(racks::send_back(call, &mut parts, deadline)).await;
    }
    // Clients that stop at the oldest version may not know markers. kafka-python 2.0 shows one as a record.
    if call.version() > 4 && !profile.may_mistake_a_lone_marker(call.version()) {
        parts.iter_mut().for_each(Part::lead_out_of_a_hole);
    }
    if withholds_aborted {
        parts.iter_mut().flat_map(|it| &mut it.outcome).for_each(committed::withhold_aborted);
    }
    call.wire
        .config
        .bytes_by_rack
        .add(if is_in_this_zone { ReaderRack::Same } else { reader_rack }, taken);
    let usage = response::count(&parts, took, &mut call.wire.meters.tally());
    call.client.account().count(call.wire.thread, usage);
    call.client.account().charge(QuotaKind::ConsumerByteRate, || taken as f64);

    session.iter_mut().for_each(|it| it.omit_unchanged(&mut parts, continues));
    let session_id = session.as_ref().map_or(0, Session::id);
    call.client.fetcher.session.replace(session);
    parts.retain(|part| !part.is_left_out);
    call.client.fetcher.answered.set(Some(Instant::now()));
    let mut response = response::write(call, session_id, &parts);
    if let Some(held) = cold_copies.filter(|it| it.num_permits() > 0) {
        hold_until_sent(&mut response, held);
    }
    Ok(response)
}

/// How long a fetch that has its `min_bytes` may wait for the other records that exist.
///
/// Kafka fills every response, and a consumer that fetches rarely keeps up only by that. A wait in proportion to
/// its absence slows it by a fifth at most, even while the bucket is down.
fn patience(last_answered: Option<Instant>, now: Instant, max_wait: Duration) -> Duration {
    let absence = last_answered.map(|at| now - at).filter(|&it| it >= LEAST_SLOW_ABSENCE);
    let most = |absence| if absence < LEAST_LONG_ABSENCE { max_wait } else { unready::HOLD };
    absence.map_or(Duration::ZERO, |it| (it / 4).min(most(it)))
}

/// A consumer gets at most its limit of a partition in each fetch. Once it takes half of that from the tail, it keeps
/// up only if its fetches are quick.
fn is_limited(served: &Served) -> bool {
    served.cold_bytes == 0 && served.record_bytes() >= LEAST_LIMITED.max(served.asked.max_bytes / 2)
}

#[derive(Clone, Copy)]
struct Limits {
    min_bytes: usize,
    max_bytes: usize,
    deadline: Instant,
    /// The deadline of a fetch that has no records yet, though some exist.
    held_until: Instant,
    /// The deadline of one that has enough, but has room for more that exist.
    fills_until: Instant,
    may_follow: bool,
    takes_it_for_the_leader: bool,
    committed_only: bool,
    pace: FetchPace,
}

impl Limits {
    fn without_waiting(self) -> Self {
        Self { deadline: Instant::now(), ..self }
    }

    /// Whether a response of `taken` bytes has none of the part's records, though it had room for some.
    fn passes_over(self, served: &Served, taken: usize) -> bool {
        served.is_behind()
            && served.records.is_empty()
            && taken + served.asked.max_bytes.min(self.max_bytes / 2) <= self.max_bytes
    }

    fn fetch(self, partitions: Vec<FetchPartition>) -> Fetch {
        let max_wait = self.deadline.saturating_duration_since(Instant::now());
        Fetch {
            committed_only: self.committed_only,
            partitions,
            min_bytes: self.min_bytes,
            max_bytes: self.max_bytes,
            max_wait,
            may_follow: self.may_follow,
            takes_it_for_the_leader: self.takes_it_for_the_leader,
            pace: self.pace,
            ..Fetch::default()
        }
    }
}

/// The parts that have been neither refused nor sent elsewhere.
fn served(parts: &[Part]) -> impl Iterator<Item = &Served> {
    parts.iter().filter(|part| !part.needs_action()).filter_map(|part| part.outcome.as_ref().ok())
}

fn record_bytes(parts: &[Part]) -> usize {
    parts.iter().map(Part::record_bytes).sum()
}
