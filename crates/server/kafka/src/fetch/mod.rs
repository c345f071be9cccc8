//! Fetch: the node serves the tail, the cold reader the rest, and a session spares both ends from
//! repeating what has not changed. A consumer that names its rack may be sent to another replica.
//!
//! Invariant: a cold partition never holds up a warm one, and a failed cold read looks to the
//! client like no news, so that it asks again at the same offset. A follower sends it to the leader.

mod cold;
mod memory;
mod min_bytes;
mod passed_over;
mod racks;
mod response;

use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep_until};
use weir_access::{Operation, Resource};
use weir_catalog::Topic;
use weir_node::{Fetch, FetchPartition, Fetched, Records, Refusal, Slices, View};
use weir_types::Offset;

pub use racks::{BytesByRack, ReaderRack};

use crate::call::Call;
use crate::codes::{self, Code};
use crate::fetcher::{Part, Served, TopicKey, Wanted};
use crate::names::{locate_at, unless_in_doubt};
use crate::quirks::kafkajs;
use crate::response::Response;
use crate::{Backend, Closed};

/// No client waits this long by default. A fetch that does holds memory for as long.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

pub async fn fetch<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let began = Instant::now();
    let mut request = memory::decode(call).await?;
    let max_wait = if request.only_ends_a_session() { Duration::ZERO } else { request.max_wait };
    let awaited = &call.client.awaited_coordinators;
    let (deadline, min_bytes) =
        awaited.resume_wait(began + max_wait.min(LONGEST_WAIT), request.min_bytes);
    let room = call.account.for_response();
    let max_bytes = request.max_bytes.min(call.wire.config.fetch_bytes).min(room);
    let (me, rack) = (call.wire.config.me, request.rack.take());
    let reader_rack = ReaderRack::of(&call.view(), me, rack.as_deref());
    let may_follow = reader_rack == ReaderRack::Same && call.view().may_serve_as_follower(me);
    let min_bytes = min_bytes.min(max_bytes);
    let limits = Limits { min_bytes, max_bytes, deadline, may_follow };

    let is_like_kafkajs =
        kafkajs::is_its_fetch(call.client.software.get(), call.version(), request.session_epoch);

    let (sessions, user) = (&call.wire.sessions, || call.client.user());
    let wanted = match sessions.expand(&mut call.client.session.borrow_mut(), request, user) {
        Ok(wanted) => wanted,
        Err(code) => return Ok(response::refuse(&call.frame, code)),
    };
    let mut parts = resolve(call, &call.view(), wanted);
    // Boxed, or every fetch would carry room for their state.
    if let Some(rack) = rack.as_deref().filter(|_| reader_rack != ReaderRack::Same)
        && !is_like_kafkajs
    {
        Box::pin(racks::send_to_followers(call, &mut parts, rack)).await;
    }
    let is_read_ahead = call.client.backlog.borrow().has_records_for(&parts);
    let at_first = if is_read_ahead { Limits { deadline: began, ..limits } } else { limits };
    fill(call, &mut parts, at_first).await;
    call.client.backlog.borrow().give(call, &mut parts, limits);
    if min_bytes::falls_short(&parts, limits) {
        Box::pin(min_bytes::read_on(call, &mut parts, limits)).await;
    }
    if awaited.any() && min_bytes::is_too_few(&parts, limits) {
        // The client will ask for these again, and wait for the rest then.
        parts.iter_mut().flat_map(|part| &mut part.outcome).for_each(|it| it.records.clear());
        awaited.suspend_wait(deadline);
    }
    if rack.is_some() && parts.iter().any(|part| part.outcome.is_err()) {
        Box::pin(racks::send_back(call, &mut parts, deadline)).await;
    }
    if memory::keep_within_the_room(call, &mut parts) == memory::Kept::Nothing {
        Box::pin(sleep_until(deadline.min(Instant::now() + memory::ASK_AGAIN_AFTER))).await;
    }
    if parts.iter().any(|part| !part.records().is_empty()) {
        awaited.note_records_given();
    }
    call.client.backlog.borrow_mut().read_ahead(call, &parts, limits, began);
    parts.iter_mut().for_each(Part::lead_out_of_a_hole);
    call.wire.config.bytes_by_rack.add(reader_rack, record_bytes(&parts));
    response::count(&parts, began.elapsed(), &mut call.wire.meters.tally());

    let mut session_id = 0;
    if let Some(session) = &mut *call.client.session.borrow_mut() {
        session.omit_unchanged(&mut parts);
        session_id = session.id();
    }
    Ok(response::write(call, session_id, &parts))
}

#[derive(Clone, Copy)]
struct Limits {
    min_bytes: usize,
    max_bytes: usize,
    deadline: Instant,
    may_follow: bool,
}

impl Limits {
    fn fetch(self, partitions: Vec<FetchPartition>) -> Fetch {
        let max_wait = self.deadline.saturating_duration_since(Instant::now());
        Fetch {
            partitions,
            min_bytes: self.min_bytes,
            max_bytes: self.max_bytes,
            max_wait,
            keeps_up: false,
            may_follow: self.may_follow,
        }
    }
}

/// Turns the client's names into ids, and refuses what it may not read or this broker does not know.
/// A partition that is named again is left out: the node's work grows with the square of repeats.
fn resolve<B>(call: &Call<B>, view: &View, wanted: Vec<(TopicKey, Wanted)>) -> Vec<Part> {
    let mut parts: Vec<Part> = Vec::with_capacity(wanted.len());
    let mut named = FxHashSet::with_capacity_and_hasher(wanted.len(), Default::default());
    let (mut last_topic, mut known) = (None, Ok(None));
    for (topic, wanted) in wanted {
        if last_topic.as_ref() != Some(&topic) {
            known = readable(call, view, &topic);
            last_topic = Some(topic.clone());
        }
        let outcome = known.and_then(|known| {
            let partition = locate_at(view, known, wanted.index, wanted.epoch)?;
            let offset = u64::try_from(wanted.offset).map_err(|_| Code::OffsetOutOfRange)?;
            let offset = view.catalog.past_holes(partition, Offset(offset));
            let asked = FetchPartition { partition, offset, max_bytes: wanted.max_bytes };
            Ok(Served { asked, start: offset, end: offset, records: Slices::new(), is_cold: false })
        });
        let outcome = outcome.map_err(|code| unless_in_doubt(view, code));
        let is_repeat = outcome.as_ref().is_ok_and(|served| !named.insert(served.asked.partition));
        if !is_repeat {
            parts.push(Part { topic, wanted, outcome, preferred: None });
        }
    }
    parts.shrink_to_fit();
    parts
}

/// Whether a name is taken is itself not for everybody to know.
fn readable<'a, B>(
    call: &Call<B>,
    view: &'a View,
    key: &TopicKey,
) -> Result<Option<&'a Topic>, Code> {
    let topic = key.find(view);
    let name = match key {
        TopicKey::Name(name) => &**name,
        TopicKey::Id(_) => &topic.ok_or(Code::UnknownTopicId)?.name,
    };
    call.wire.authorize(call.client, view, Operation::Read, Resource::Topic(name)).map(|()| topic)
}

/// Gives the parts their records: first from the node, then from the bucket.
async fn fill<B: Backend>(call: &Call<'_, B>, parts: &mut [Part], mut limits: Limits) {
    let awaited = &call.client.awaited_coordinators;
    if parts.iter().any(Part::needs_action) || awaited.any() {
        // The client has to act on that, and should not learn of it half a second late.
        limits.deadline = Instant::now();
    }
    let partitions = warm(parts);
    if partitions.is_empty() {
        if parts.is_empty() {
            sleep_until(limits.deadline).await;
        }
        return;
    }
    let keeps_up = call.client.ends_told.get() == sum(parts, |served| served.asked.offset);
    let asked = Fetch { keeps_up, ..limits.fetch(partitions) };
    let may_wait = !asked.max_wait.is_zero();
    let answers = tokio::select! {
        biased;
        answers = call.ask_fetch(asked) => answers,
        // Only the node can say where the partitions end, so it is asked again.
        () = awaited.until_any(), if may_wait => return Box::pin(fill(call, parts, limits)).await,
    };
    take_warm(call, parts, answers);
    call.client.ends_told.set(sum(parts, |served| served.end));
    if parts.iter().any(Part::is_cold) {
        // Boxed, or every fetch would carry room for its state.
        Box::pin(cold::fill(call, parts, limits)).await;
    }
}

/// The parts that have been neither refused nor sent elsewhere.
fn served(parts: &[Part]) -> impl Iterator<Item = &Served> {
    parts.iter().filter(|part| !part.needs_action()).filter_map(|part| part.outcome.as_ref().ok())
}

fn record_bytes(parts: &[Part]) -> usize {
    parts.iter().map(Part::record_bytes).sum()
}

/// One number that stands for an offset in each partition.
fn sum(parts: &[Part], offset: impl Fn(&Served) -> Offset) -> Option<u64> {
    served(parts).map(|served| offset(served).0).reduce(u64::wrapping_add)
}

/// The partitions that the node may be able to serve.
fn warm(parts: &[Part]) -> Vec<FetchPartition> {
    let mut partitions = Vec::with_capacity(parts.len());
    partitions.extend(served(parts).filter(|served| !served.is_cold).map(|served| served.asked));
    partitions
}

/// Takes the node's answer for the partitions that [`warm`] listed.
fn take_warm<B: Backend>(
    call: &Call<B>,
    parts: &mut [Part],
    answers: Vec<Result<Fetched, Refusal>>,
) {
    let mut answers = answers.into_iter();
    for part in parts.iter_mut().filter(|part| !part.is_cold() && !part.needs_action()) {
        let Ok(served) = &mut part.outcome else { continue };
        match answers.next().expect("one answer for each partition") {
            Ok(Fetched { start, end, records }) => {
                served.start = start;
                served.end = end;
                match records {
                    Records::Tail(records) => served.records = records,
                    Records::Cold => served.is_cold = true,
                    Records::AtLeader => {
                        match racks::leader_elsewhere(call, served.asked.partition) {
                            Some(leader) => part.preferred = Some(leader),
                            None => part.outcome = Err(Code::NotLeaderOrFollower),
                        }
                    }
                }
            }
            Err(refusal) => part.outcome = Err(codes::read(refusal)),
        }
    }
    assert_eq!(answers.len(), 0, "one partition for each answer");
}
