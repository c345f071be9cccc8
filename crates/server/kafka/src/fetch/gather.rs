//! Gathers a fetch's records from the tail, the log and the bucket, until it has enough bytes, no room or
//! no time.
//!
//! Each round asks the node for every partition that is not waiting for the bucket, from where its
//! records end so far. The node holds that question until it has the bytes that are missing. So a
//! consumer at the tail takes one round. In a session, only the partitions that have news then get a part.
//! Its first round does not name the quiet ones, which it has left with their shards (`fetcher/quiet.rs`).
//!
//! A read ends with its range. So a slow consumer's fetch goes on to *fill* its response with the records that exist.
//!
//! Invariants: a cold partition holds up a warm one only for that filling. Records that wait for another round are
//! copies, and count against their user, so they pin neither the cold reader's memory nor the tail's.
//! The cold reader does not count a copy, so filling stops when the sealed ones have taken their part of `cold.memory`.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rustc_hash::FxHashSet;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until};
use weir_node::{Fetch, FetchPartition, Fetched, Records, Refusal, Reply, Request};
use weir_types::{ColdRecords, Demand, Offset, prefetch_start, prefetch_whole};

use super::memory::{ASK_AGAIN_AFTER, Kept, keep_within_the_room};
use super::portions::Portions;
use super::{Limits, Part, Served, racks, record_bytes, served};
use crate::Backend;
use crate::call::{Call, mismatched};
use crate::codes::{self, Code};
use crate::fetcher::{Position, Positions};

/// The cold reader has made its own retries by the time that a read fails.
pub(super) const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// So that what is prefetched is still in the processor's cache when it is used.
const WARMED_PARTITIONS: usize = 128;
const WARMED_BYTES: usize = 2 << 10;

pub(super) async fn gather<B: Backend>(
    call: &Call<'_, B>,
    mut positions: Positions<'_>,
    limits: Limits,
    held_cold: &mut Option<OwnedSemaphorePermit>,
) -> Vec<Part> {
    let (round, places, answers) = first_round(call, &mut positions, limits).await;
    let mut fetch = Gathering { call, parts: Vec::new(), limits, cold_reads: Vec::new() };
    fetch.take_first(positions, &places, answers);
    let (awaited, mut round) = (&call.client.member.awaited_coordinators, round);
    let (mut held, mut progress, mut can_go_on) = (None, Progress::default(), true);
    let mut to_hold = limits.min_bytes;
    loop {
        let before = std::mem::replace(&mut progress, fetch.progress());
        match keep_within_the_room(call, &mut fetch.parts, progress.bytes) {
            Kept::All => {}
            Kept::Some => break,
            Kept::Nothing => {
                let until = limits.deadline.min(Instant::now() + ASK_AGAIN_AFTER);
                break Box::pin(sleep_until(until)).await;
            }
        }
        if awaited.any() {
            break fetch.interrupt();
        }
        let needed =
            fetch.next_round(round, progress.bytes, progress == before).filter(|_| can_go_on);
        let is_filling = needed.is_none();
        let needed = needed.map(|next| (next, fetch.warm_places(|_| true)));
        let Some((next, places)) = needed.or_else(|| fetch.filling_round(progress.bytes)) else {
            break;
        };
        if progress.bytes > 0 {
            let fairness = &call.wire.config.fairness;
            let cold_bytes = || served(&fetch.parts).map(|it| it.cold_bytes).sum();
            to_hold = to_hold.max(progress.bytes);
            if !fairness.waiting_records.try_hold(&call.client.user(), &mut held, to_hold)
                || (is_filling && !fairness.try_hold_cold_copies(held_cold, cold_bytes()))
            {
                break;
            }
            fetch
                .parts
                .iter_mut()
                .flat_map(|part| &mut part.outcome)
                .for_each(Served::copy_records);
        }
        round = next;
        let asked = fetch.question(round, &places);
        let may_wait = !asked.max_wait.is_zero();
        tokio::select! {
            biased;
            answers = ask(call, asked) => can_go_on &= fetch.take_more(&places, answers),
            () = poll_fn(|cx| fetch.take_from_bucket(cx)) => {}
            () = awaited.until_any(), if may_wait => {}
        }
    }
    fetch.parts
}

/// Returns the limits under which it asked, and the places of the positions that are active or have news. There
/// is an answer for each of those that is to be asked.
async fn first_round<B: Backend>(
    call: &Call<'_, B>,
    positions: &mut Positions<'_>,
    mut round: Limits,
) -> (Limits, Vec<usize>, Vec<Result<Fetched, Refusal>>) {
    let (awaited, fetcher) = (&call.client.member.awaited_coordinators, &call.client.fetcher);
    loop {
        let mut places = positions.in_turn();
        let mut partitions = Vec::with_capacity(places.len());
        partitions.extend(places.iter().filter_map(|&place| positions.all[place].to_ask()));
        let has_news = partitions.len() < places.len()
            || fetcher.backlog.borrow().has_records_for(&partitions);
        if has_news || awaited.any() {
            round = round.without_waiting();
        }
        let offsets = partitions.iter().map(|it| it.offset).chain(positions.quiet.sum_of_offsets());
        let had_all = fetcher.ends_told.get() == sum(offsets);
        if had_all {
            fetcher.caught_up_at.set(fetcher.answered.get());
        }
        let keeps_up = round.min_bytes > 0 && had_all;
        let subscriptions = positions.quiet.to_ask();
        let (expects_records, is_at_its_limit) =
            (fetcher.is_busy.get(), fetcher.is_at_its_limit.get());
        let asked = Fetch {
            keeps_up,
            expects_records,
            is_at_its_limit,
            subscriptions,
            ..round.fetch(partitions)
        };
        let may_wait = !asked.max_wait.is_zero();
        tokio::select! {
            biased;
            reply = ask_with_subscriptions(call, asked) => match reply {
                Some((answers, with_news)) => {
                    positions.quiet.answered();
                    places.extend(with_news.into_iter().map(|tag| positions.quiet.place_of(tag)));
                    return (round, places, answers);
                }
                None => positions.quiet.reset(positions.all),
            },
            // Only the node can say where the partitions end, so it is asked again.
            () = awaited.until_any(), if may_wait => {}
        }
    }
}

/// Also returns the tags of the quiet positions that have news. `None` if a subscription has lapsed.
async fn ask_with_subscriptions<B: Backend>(
    call: &Call<'_, B>,
    asked: Fetch,
) -> Option<(Vec<Result<Fetched, Refusal>>, Vec<usize>)> {
    if asked.subscriptions.is_empty() {
        return Some((ask(call, asked).await, Vec::new()));
    }
    match call.wire.backend.ask(Request::Fetch(asked)).await {
        Reply::FetchedWithNews(answers, places) => Some((answers, places)),
        Reply::Fetched(_) => None,
        other => mismatched(other),
    }
}

/// With nothing to ask the node, only the time passes.
async fn ask<B: Backend>(call: &Call<'_, B>, asked: Fetch) -> Vec<Result<Fetched, Refusal>> {
    if !asked.partitions.is_empty() {
        return call.ask_fetch(asked).await;
    }
    if !asked.max_wait.is_zero() {
        // Boxed, or every fetch would carry room for a timer.
        Box::pin(sleep(asked.max_wait)).await;
    }
    Vec::new()
}

struct Gathering<'a, B> {
    call: &'a Call<'a, B>,
    parts: Vec<Part>,
    limits: Limits,
    /// Each with the place of its part. A download outlives its read, and serves the next fetch.
    cold_reads: Vec<(usize, ColdRead<'a>)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Progress {
    bytes: usize,
    cold_reads: usize,
}

type ColdRead<'a> = LocalBoxFuture<'a, Result<ColdRecords, Code>>;

impl<B: Backend> Gathering<'_, B> {
    fn progress(&self) -> Progress {
        Progress { bytes: record_bytes(&self.parts), cold_reads: self.cold_reads.len() }
    }

    /// What is still wanted after the `last` round.
    fn next_round(&self, last: Limits, taken: usize, was_in_vain: bool) -> Option<Limits> {
        let limits = self.limits;
        if taken >= limits.min_bytes.max(1) || self.parts.iter().any(Part::needs_action) {
            return None;
        }
        let mut now = Instant::now();
        if was_in_vain && last.min_bytes > 0 {
            // The node has ended that wait with nothing, so it is not asked to wait as long again.
            now = now.max(last.deadline);
        }
        if taken == 0 {
            let is_behind = served(&self.parts).any(Served::is_behind);
            return (is_behind && now < limits.held_until).then_some(Limits {
                min_bytes: 1,
                deadline: limits.held_until,
                ..limits
            });
        }
        let (min_bytes, max_bytes) = (limits.min_bytes - taken, limits.max_bytes - taken);
        // A cold batch that is read and then left out costs its consumer its cursor.
        let has_room = served(&self.parts).all(|it| it.largest_batch() <= it.room().min(max_bytes));
        (has_room && now < limits.deadline).then_some(Limits { min_bytes, max_bytes, ..limits })
    }

    /// A round for the records that exist and would fit, and the places of the parts to ask the node for.
    fn filling_round(&self, taken: usize) -> Option<(Limits, Vec<usize>)> {
        let limits @ Limits { fills_until: deadline, .. } = self.limits;
        if taken == 0 || Instant::now() >= deadline || self.parts.iter().any(Part::needs_action) {
            return None;
        }
        let max_bytes = limits.max_bytes.saturating_sub(taken);
        let wants_more = |it: &Served| {
            !it.is_full
                && continuation(self.call, it).offset < it.readable_end
                && it.largest_batch() <= it.room()
        };
        let places = self.warm_places(wants_more);
        let has_room = || served(&self.parts).all(|it| it.largest_batch() <= max_bytes);
        (!(places.is_empty() && self.cold_reads.is_empty()) && has_room())
            .then_some((Limits { min_bytes: 1, max_bytes, deadline, ..limits }, places))
    }

    fn warm_places(&self, is_wanted: impl Fn(&Served) -> bool) -> Vec<usize> {
        let is_asked = |part: &Part| {
            !part.needs_action()
                && part.outcome.as_ref().is_ok_and(|it| !it.is_cold && is_wanted(it))
        };
        (0..self.parts.len()).filter(|&place| is_asked(&self.parts[place])).collect()
    }

    /// A FindCoordinator waits behind this fetch.
    fn interrupt(&mut self) {
        let (client, Limits { min_bytes, deadline, .. }) = (self.call.client, self.limits);
        if client.profile.get().keeps_asking_for_its_coordinator()
            && (1..min_bytes).contains(&record_bytes(&self.parts))
            && Instant::now() < deadline
            && client.member.awaited_coordinators.withholds(deadline)
        {
            self.parts.iter_mut().flat_map(|it| &mut it.outcome).for_each(|it| it.records.clear());
        }
    }

    fn question(&self, round: Limits, places: &[usize]) -> Fetch {
        let warm = places.iter().flat_map(|&place| &self.parts[place].outcome);
        round.fetch(warm.map(|it| continuation(self.call, it)).collect())
    }

    /// Makes the parts. The first answer keeps to the response's limits by itself.
    fn take_first(
        &mut self,
        positions: Positions,
        places: &[usize],
        mut answers: Vec<Result<Fetched, Refusal>>,
    ) {
        let Limits { committed_only, min_bytes, .. } = self.limits;
        let ends = answers.iter().flatten().map(|it| it.readable_end(committed_only));
        let with_news = &places[positions.quiet.active().len()..];
        with_news.iter().for_each(|&place| prefetch_whole(&positions.all[place]));
        let without_news = positions.quiet.sum_of_offsets().map(|all| {
            let offsets = with_news.iter().map(|&place| positions.all[place].wanted.offset as u64);
            Offset(offsets.fold(all.0, u64::wrapping_sub))
        });
        self.call.client.fetcher.ends_told.set(sum(ends.chain(without_news)));
        let bytes: usize = answers.iter().flatten().map(Fetched::tail_bytes).sum();
        let asked = places.iter().filter_map(|&place| positions.all[place].to_ask());
        let mut answered = asked.zip(&answers).filter_map(|(it, to)| Some((it, to.as_ref().ok()?)));
        // Another round would wait for the quiet partitions too.
        let is_last = bytes >= min_bytes.max(1)
            || answered
                .all(|(asked, fetched)| asked.offset >= fetched.readable_end(committed_only));
        drop(answered);

        self.parts.reserve_exact(places.len());
        warm_up(&answers, &mut self.parts);
        let (mut answers, mut now_cold) = (answers.iter_mut(), Vec::new());
        for &place in places {
            let position = &mut positions.all[place];
            let answer = position.to_ask().map(|_| answers.next().expect("one for each partition"));
            let is_known = |it: &Fetched| position.knows(it, it.readable_end(committed_only));
            if answer.as_ref().is_some_and(|it| it.as_ref().is_ok_and(is_known)) {
                position.quiet_fetches = position.quiet_fetches.saturating_add(1);
                if is_last {
                    continue;
                }
            }
            self.parts.push(Part::new(place, position));
            if let Some(answer) = answer {
                self.take(self.parts.len() - 1, answer, None, &mut now_cold);
            }
        }
        assert_eq!(answers.len(), 0, "one partition for each answer");
        if !is_last && (bytes == 0 || Instant::now() < self.limits.deadline) {
            self.add_the_quiet(positions.all, with_news);
        }
        self.take_from_elsewhere(now_cold);
    }

    /// Later rounds name every partition. The shards have just said that these are as their client knows them.
    fn add_the_quiet(&mut self, positions: &mut [Position], with_news: &[usize]) {
        let with_news = FxHashSet::from_iter(with_news);
        for (place, position) in positions.iter_mut().enumerate() {
            if position.subscription.is_some() && !with_news.contains(&place) {
                let mut part = Part::new(place, position);
                let [start, ..] = position.told.expect("a quiet position has been told its bounds");
                part.outcome.iter_mut().for_each(|it| it.start = start);
                self.parts.push(part);
            }
        }
    }

    /// Takes the answer to [`Self::question`], which may exceed the response's limits by a batch. False if a part
    /// that has records can get no more.
    fn take_more(&mut self, places: &[usize], mut answers: Vec<Result<Fetched, Refusal>>) -> bool {
        assert_eq!(answers.len(), places.len(), "one answer for each partition");
        let mut portions = Portions::of(self.call, &self.parts, self.limits);
        let has_news = |it: &Fetched| it.tail_bytes() > 0 || matches!(it.records, Records::Cold);
        let was_in_vain = !answers.iter().flatten().any(has_news);
        let (mut can_go_on, mut now_cold) = (true, Vec::new());
        for (&place, answer) in places.iter().zip(&mut answers) {
            let may_get_more = self.take(place, answer, Some(&mut portions), &mut now_cold);
            can_go_on &= may_get_more;
            if let Ok(served) = &mut self.parts[place].outcome {
                served.is_full |= was_in_vain || !may_get_more;
            }
        }
        portions.take_back_the_excess(&mut self.parts, &mut self.cold_reads);
        self.take_from_elsewhere(now_cold);
        can_go_on
    }

    /// There are `portions` after the first round. False if the part has records, and can get no more.
    #[inline]
    fn take(
        &mut self,
        place: usize,
        answer: &mut Result<Fetched, Refusal>,
        portions: Option<&mut Portions>,
        now_cold: &mut Vec<usize>,
    ) -> bool {
        let part = &mut self.parts[place];
        let served = part.outcome.as_mut().expect("it was asked for");
        let records = answer.as_mut().map(|fetched| {
            served.start = if portions.is_none() { fetched.start } else { served.start };
            served.note_end(fetched, self.limits.committed_only);
            &mut fetched.records
        });
        match (records, portions) {
            (Ok(Records::Tail(records)), None) => std::mem::swap(&mut served.records, records),
            (Ok(Records::Tail(records)), Some(portions)) => {
                return portions.give(place, served, records.drain(..));
            }
            (Ok(Records::Cold), _) => {
                served.is_cold = true;
                now_cold.push(place);
            }
            // The client gets those records now, and the refusal with its next fetch.
            (Ok(Records::AtLeader) | Err(_), _) if !served.records.is_empty() => return false,
            (Ok(Records::AtLeader), _) => {
                match racks::leader_elsewhere(self.call, served.asked.partition) {
                    Some(leader) => part.preferred = Some(leader),
                    None => part.outcome = Err(Code::NotLeaderOrFollower),
                }
            }
            (Err(refusal), _) => part.outcome = Err(codes::read(*refusal)),
        }
        true
    }

    /// For the parts that the node has left without records.
    fn take_from_elsewhere(&mut self, now_cold: Vec<usize>) {
        self.call.client.fetcher.backlog.borrow().give(
            self.call,
            &mut self.parts,
            self.limits,
            &mut self.cold_reads,
        );
        if !now_cold.is_empty() {
            self.begin_cold_reads(now_cold);
        }
    }

    /// Takes at once what is cached, so that each read is sized by what those before it have left.
    fn begin_cold_reads(&mut self, places: Vec<usize>) {
        let mut portions = Portions::of(self.call, &self.parts, self.limits);
        let fills = Instant::now() < self.limits.fills_until;
        for place in places {
            if portions.left() == 0 && !portions.is_first_in_line(place) {
                break;
            }
            let part = &mut self.parts[place];
            let from = continuation(self.call, part.outcome.as_ref().expect("it is cold"));
            let from = FetchPartition { max_bytes: from.max_bytes.min(portions.left()), ..from };
            let mut read: ColdRead = Box::pin(read_cold(self.call, from, fills));
            match read.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(records) => take_cold(&mut portions, place, part, records),
                Poll::Pending => self.cold_reads.push((place, read)),
            }
        }
        portions.take_back_the_excess(&mut self.parts, &mut self.cold_reads);
    }

    /// Ready once any read has ended.
    fn take_from_bucket(&mut self, cx: &mut Context) -> Poll<()> {
        let mut portions = None;
        self.cold_reads.retain_mut(|(place, read)| {
            let Poll::Ready(records) = read.as_mut().poll(cx) else { return true };
            let portions =
                portions.get_or_insert_with(|| Portions::of(self.call, &self.parts, self.limits));
            take_cold(portions, *place, &mut self.parts[*place], records);
            false
        });
        portions.map_or(Poll::Pending, |mut portions| {
            portions.take_back_the_excess(&mut self.parts, &mut self.cold_reads);
            Poll::Ready(())
        })
    }
}

/// Another thread has just written the records. Each batch's header will be checked, and small runs copied.
fn warm_up(answers: &[Result<Fetched, Refusal>], parts: &mut Vec<Part>) {
    let records = answers.iter().flatten().filter_map(|it| match &it.records {
        Records::Tail(slices) => slices.last(),
        Records::Cold | Records::AtLeader => None,
    });
    for (records, part) in records.zip(parts.spare_capacity_mut()).take(WARMED_PARTITIONS) {
        prefetch_start(records, WARMED_BYTES);
        prefetch_whole(part);
    }
}

/// A part whose records did not all fit stays cold, and so is not read again for this response.
fn take_cold(
    portions: &mut Portions,
    place: usize,
    part: &mut Part,
    read: Result<ColdRecords, Code>,
) {
    let served = part.outcome.as_mut().expect("only its read refuses a cold part");
    match read {
        // Compaction has just joined batches, of which the part has the first. The client asks again.
        Ok(records) if records.begins_with_an_overlap() && !served.records.is_empty() => {}
        Ok(ColdRecords { pieces, gaps, spans }) => {
            let had = served.record_bytes();
            if !gaps.is_empty() {
                // A compacted piece could pass for one that was taken back, and had its place and size.
                served.spans.clear();
            }
            served.gaps.extend(gaps);
            served.spans.extend(spans);
            served.is_cold = !portions.give(place, served, pieces);
            served.cold_bytes += served.record_bytes() - had;
        }
        Err(code) if served.records.is_empty() => part.outcome = Err(code),
        Err(_) => {}
    }
}

/// A failure may be this broker's alone, so a follower lets the leader try. A leader tries again.
async fn read_cold<B: Backend>(
    call: &Call<'_, B>,
    FetchPartition { partition, offset, max_bytes }: FetchPartition,
    fills: bool,
) -> Result<ColdRecords, Code> {
    let (user, connection) = (call.client.sharer(), call.client.connection);
    let demand = Demand { max_bytes, fills };
    loop {
        let read = call.wire.backend.read_cold(&user, connection, partition, offset, demand);
        if let Some(records) = read.await.filter(|records| !records.pieces.is_empty()) {
            return Ok(records);
        }
        if racks::leader_elsewhere(call, partition).is_some() {
            return Err(Code::NotLeaderOrFollower);
        }
        sleep(READ_AGAIN_AFTER).await;
    }
}

/// What comes after the part's records, within what is left of its limit.
fn continuation<B: Backend>(call: &Call<B>, served: &Served) -> FetchPartition {
    let Some(end) = served.end_of_records() else { return served.asked };
    let partition = served.asked.partition;
    let offset = call.view().catalog.past_holes(partition, end);
    FetchPartition { partition, offset, max_bytes: served.room() }
}

/// One number that stands for an offset in each partition.
fn sum(offsets: impl Iterator<Item = Offset>) -> Option<u64> {
    offsets.map(|offset| offset.0).reduce(u64::wrapping_add)
}
