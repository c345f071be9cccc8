//! Fetch: the node serves the tail, the cold reader the rest, and a session spares both ends from
//! repeating what has not changed. A consumer that names its rack may be sent to another replica.
//!
//! `gather` collects the records, and `unready` says what a client hears of those that came too late.

mod committed;
mod gather;
mod memory;
mod passed_over;
mod portions;
mod racks;
mod response;
mod unready;

use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::Instant;
use weir_access::Operation;
use weir_node::{Fetch, FetchPartition, View};
use weir_types::{Offset, timing};

pub use racks::{BytesByRack, ReaderRack};

use self::unready::IfUnready;
use crate::call::Call;
use crate::codes::Code;
use crate::fetcher::{Part, Served, Wanted};
use crate::names::{TopicKey, locate_at, unless_in_doubt};
use crate::response::Response;
use crate::{Backend, Closed};

pub async fn fetch<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let began = Instant::now();
    let mut request = memory::decode(call).await?;
    let max_wait = if request.only_ends_a_session() { Duration::ZERO } else { request.max_wait };
    let room = call.account.for_response();
    let max_bytes = request.max_bytes.min(call.wire.config.fetch_bytes).min(room);
    let (me, rack) = (call.wire.config.me, request.rack.take());
    let reader_rack = ReaderRack::of(&call.view(), me, rack.as_deref());
    let profile = call.client.profile.get();
    let stays_at_the_leader =
        profile.keeps_to_a_follower_that_refuses(call.version(), request.session_epoch);
    let if_unready = IfUnready::of(request.session_epoch, profile, call.version());
    let deadline = began + max_wait.min(timing::LONGEST_FETCH_WAIT);
    let limits = Limits {
        min_bytes: request.min_bytes.min(max_bytes),
        max_bytes,
        deadline,
        held_until: deadline + if_unready.hold(),
        may_follow: reader_rack == ReaderRack::Same && call.view().may_serve_as_follower(me),
        committed_only: request.committed_only,
    };

    let (sessions, user) = (&call.wire.sessions, || call.client.user());
    let wanted = match sessions.expand(&mut call.client.fetcher.session.borrow_mut(), request, user)
    {
        Ok(wanted) => wanted,
        Err(code) => return Ok(response::refuse(&call.frame, code)),
    };
    let mut parts = resolve(call, &call.view(), wanted);
    // Boxed, or every fetch would carry room for their state.
    if let Some(rack) = rack.as_deref().filter(|_| reader_rack != ReaderRack::Same)
        && !stays_at_the_leader
    {
        Box::pin(racks::send_to_followers(call, &mut parts, rack)).await;
    }
    let (crowd, is_busy) = (&call.wire.config.crowd, &call.client.fetcher.is_busy);
    let (pace, in_crowd) = crowd.join(call.client.user_key(), parts.len(), is_busy.get());
    gather::gather(call, &mut parts, limits, pace).await;
    drop(in_crowd);
    if limits.committed_only && served(&parts).any(|it| it.cold_bytes > 0) {
        Box::pin(committed::complete(call, &mut parts)).await;
    }
    let (taken, took) = (record_bytes(&parts), began.elapsed());
    let is_from_the_tail = taken > 0 && served(&parts).all(|it| it.cold_bytes == 0);
    is_busy.set(is_from_the_tail && took <= crowd.busy_within());
    call.client.fetcher.backlog.borrow_mut().read_ahead(call, &parts, limits, taken, began);
    if_unready.apply(&mut parts, limits, taken);
    if rack.is_some() && parts.iter().any(|part| part.outcome.is_err()) {
        Box::pin(racks::send_back(call, &mut parts, deadline)).await;
    }
    parts.iter_mut().for_each(Part::lead_out_of_a_hole);
    call.wire.config.bytes_by_rack.add(reader_rack, taken);
    let usage = response::count(&parts, took, &mut call.wire.meters.tally());
    call.client.account().count(call.wire.thread, usage);

    let mut session_id = 0;
    if let Some(session) = &mut *call.client.fetcher.session.borrow_mut() {
        session.omit_unchanged(&mut parts);
        session_id = session.id();
    }
    parts.retain(|part| !part.is_left_out);
    Ok(response::write(call, session_id, &parts))
}

#[derive(Clone, Copy)]
struct Limits {
    min_bytes: usize,
    max_bytes: usize,
    deadline: Instant,
    /// The deadline of a fetch that has no records yet, though some exist.
    held_until: Instant,
    may_follow: bool,
    committed_only: bool,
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
            ..Fetch::default()
        }
    }
}

/// Turns the client's names into ids, and refuses what it may not read or this broker does not know.
/// A partition that is named again is left out: the node's work grows with the square of repeats.
fn resolve<B: Backend>(call: &Call<B>, view: &View, wanted: Vec<(TopicKey, Wanted)>) -> Vec<Part> {
    let mut parts: Vec<Part> = Vec::with_capacity(wanted.len());
    let mut named = FxHashSet::with_capacity_and_hasher(wanted.len(), Default::default());
    let (mut last_topic, mut known) = (None, Ok(None));
    for (topic, wanted) in wanted {
        if last_topic.as_ref() != Some(&topic) {
            known = call.topic_by_key(view, Operation::Read, &topic).topic;
            last_topic = Some(topic.clone());
        }
        let outcome = known.and_then(|known| {
            let partition = locate_at(view, known, wanted.index, wanted.epoch)?;
            let offset = u64::try_from(wanted.offset).map_err(|_| Code::OffsetOutOfRange)?;
            let offset = view.catalog.past_holes(partition, Offset(offset));
            let asked = FetchPartition { partition, offset, max_bytes: wanted.max_bytes };
            Ok(Served::new(asked))
        });
        let outcome = outcome.map_err(|code| unless_in_doubt(view, code));
        let is_repeat = outcome.as_ref().is_ok_and(|served| !named.insert(served.asked.partition));
        if !is_repeat {
            parts.push(Part { topic, wanted, outcome, preferred: None, is_left_out: false });
        }
    }
    parts.shrink_to_fit();
    parts
}

/// The parts that have been neither refused nor sent elsewhere.
fn served(parts: &[Part]) -> impl Iterator<Item = &Served> {
    parts.iter().filter(|part| !part.needs_action()).filter_map(|part| part.outcome.as_ref().ok())
}

fn record_bytes(parts: &[Part]) -> usize {
    parts.iter().map(Part::record_bytes).sum()
}
