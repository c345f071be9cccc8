//! Fetch: the node serves the tail, the cold reader the rest, and a session spares both ends from
//! repeating what has not changed. A consumer that names its rack may be sent to another replica.
//!
//! `lagging` has old records wait for the link, `policy` says what may be done for the client, `gather` collects
//! the records, and `finish` makes each partition ready to leave.

mod committed;
mod continuity;
mod finish;
mod gather;
mod lagging;
mod locating;
mod memory;
mod passed_over;
mod policy;
mod portions;
mod racks;
mod response;
mod unready;

use std::time::Duration;

use tokio::time::Instant;
use weir_catalog::QuotaKind;
use weir_node::{Fetch, FetchPace, FetchPartition};

pub use racks::{BytesByRack, ReaderRack};

use self::lagging::Verdict;
use self::policy::Policy;
use crate::accounts::Account;
use crate::call::Call;
use crate::fetcher::{Part, Positions, Quiet, Served, Session};
use crate::quirks::reconnecting;
use crate::response::{Response, hold_until_sent, size};
use crate::{Backend, Closed};

/// A response of this size is worth a round of heartbeats of its own.
const LEAST_LIMITED: usize = 32 << 10;
/// A smaller response holds up nobody, and is not worth a move to another thread.
const LEAST_REPLAYED_BYTES: usize = 64 << 10;

pub async fn fetch<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let account = call.client.account().clone();
    let has_room = lagging::wait_for_turn(call).await;
    let held_since = account.has_quotas().then(Instant::now);
    let has_turn = has_room && wait_for_turn(call, &account).await;
    let began = Instant::now();
    let mut request = memory::decode(call).await?;
    let view = call.view();
    let mut policy = Policy::of(call, &view, &mut request, held_since, began);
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
    let mut positions = match session.as_mut().filter(|_| continues) {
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
    if let Some(rack) = policy.rack.as_deref().filter(|_| policy.sends_to_followers) {
        Box::pin(racks::send_to_followers(call, &mut positions, rack)).await;
    }
    positions.quiet.subscribe(&view, positions.all);
    drop(view);
    let (crowd, fetcher) = (&call.wire.config.crowd, &call.client.fetcher);
    let (pace, in_crowd) =
        crowd.join(began, call.client.account().key, positions.all.len(), fetcher.is_busy.get());
    if !fetcher.is_at_its_limit.get() {
        policy.limits.pace = pace;
    }
    let mut cold_copies = None;
    let mut parts = gather::gather(call, positions, policy.limits, &mut cold_copies).await;
    drop(in_crowd);
    let lag = match lagging::judge(call, &mut parts, continues, began) {
        Verdict::AtTheTail => None,
        Verdict::Lags(lag) => Some(lag),
        Verdict::HasNoTurn => return Ok(response::throttled(&call.frame, 0)),
    };
    reach_compacted_ends(call, &mut parts);
    if policy.limits.committed_only && served(&parts).any(|it| it.cold_bytes > 0) {
        Box::pin(committed::complete(call, &mut parts, policy.limits)).await;
    }

    let (taken, took) = (finish::check(call, judged_on, &mut parts), began.elapsed());
    note_habits(call, &parts, taken, took);
    fetcher.backlog.borrow_mut().read_ahead(call, &parts, policy.limits, taken, began);
    if finish::word(call, &policy, &mut parts, taken, began) {
        Box::pin(racks::pause_without_a_leader(policy.limits.deadline)).await;
    }
    count(call, &policy, &parts, taken, took);
    let mut response = respond(call, session, continues, parts);
    if let Some((lag, window)) = lag.zip(fetcher.window.as_ref()) {
        window.hold(lag, size(&response));
    }
    if let Some(held) = cold_copies.filter(|it| it.num_permits() > 0) {
        hold_until_sent(&mut response, held);
    }
    Ok(response)
}

/// Returns false if the fetch is to be answered without records, since its user is over its quota.
fn wait_for_turn<'a, B>(call: &'a Call<B>, account: &'a Account) -> impl Future<Output = bool> {
    let heartbeat = call.client.member.awaited_coordinators.until_a_heartbeat();
    let place = &call.client.fetcher.place_in_line;
    let reconnecting = || reconnecting::recognise(call.client.profile.get(), &call.frame);
    account.wait_for_turn_to_fetch(call.wire.thread, place, reconnecting, heartbeat)
}

/// It comes before the search for aborts, which goes by these ends.
fn reach_compacted_ends<B: Backend>(call: &Call<B>, parts: &mut [Part]) {
    for compacted in
        parts.iter_mut().flat_map(|it| &mut it.outcome).filter(|it| !it.gaps.is_empty())
    {
        compacted.reach(call.view().catalog.history().compacted_end(compacted.asked.partition));
    }
}

/// Notes what kind of reader this is, which decides the pace and the thread of its next fetch.
fn note_habits<B>(call: &Call<B>, parts: &[Part], taken: usize, took: Duration) {
    let fetcher = &call.client.fetcher;
    let cold_bytes: usize = served(parts).map(|it| it.cold_bytes).sum();
    let is_from_the_tail = taken > 0 && cold_bytes == 0;
    let is_bulk = cold_bytes >= LEAST_REPLAYED_BYTES.max(taken / 2);
    let goes_on = || !is_from_the_tail && served(parts).any(Served::is_behind);
    fetcher.is_replaying.update(|was| is_bulk || (was && goes_on()));
    fetcher.is_busy.set(is_from_the_tail && took <= call.wire.config.crowd.busy_within());
    fetcher.is_at_its_limit.set(taken >= LEAST_LIMITED && served(parts).any(is_limited));
}

/// For the operator, and against its user's quota.
fn count<B>(call: &Call<B>, policy: &Policy, parts: &[Part], taken: usize, took: Duration) {
    call.wire.config.bytes_by_rack.add(policy.counts_as, taken);
    let usage = response::count(parts, took, &mut call.wire.meters.tally());
    call.client.account().count(call.wire.thread, usage);
    call.client.account().charge(QuotaKind::ConsumerByteRate, || taken as f64);
}

/// Writes what is news to the client, and gives its connection the session back.
fn respond<B: Backend>(
    call: &Call<B>,
    mut session: Option<Session>,
    continues: bool,
    mut parts: Vec<Part>,
) -> Response {
    session.iter_mut().for_each(|it| it.omit_unchanged(&mut parts, continues));
    let session_id = session.as_ref().map_or(0, Session::id);
    call.client.fetcher.session.replace(session);
    parts.retain(|part| !part.is_left_out);
    call.client.fetcher.answered.set(Some(Instant::now()));
    response::write(call, session_id, &parts)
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
