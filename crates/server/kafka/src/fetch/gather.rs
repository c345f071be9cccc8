//! Gathers a fetch's records from the tail, the log and the bucket, until it has enough bytes, no room or
//! no time.
//!
//! Each round asks the node for every partition that is not waiting for the bucket, from where its
//! records end so far. The node holds that question until it has the bytes that are missing. So a
//! consumer at the tail takes one round.
//!
//! Invariants: a cold partition never holds up a warm one. Records that wait for another round are
//! copies, and count against their user, so they pin neither the cold reader's memory nor the tail's.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tokio::time::{Instant, sleep, sleep_until};
use weir_node::{Fetch, FetchPace, FetchPartition, Fetched, Records, Refusal};
use weir_types::Offset;

use super::memory::{ASK_AGAIN_AFTER, Kept, keep_within_the_room};
use super::portions::Portions;
use super::{Limits, Part, Served, racks, record_bytes, served};
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};
use crate::fetcher::end_of;

/// The cold reader has made its own retries by the time that a read fails.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) async fn gather<B: Backend>(
    call: &Call<'_, B>,
    parts: &mut [Part],
    limits: Limits,
    pace: FetchPace,
) {
    let (awaited, backlog) =
        (&call.client.member.awaited_coordinators, &call.client.fetcher.backlog);
    let has_news = parts.iter().any(Part::needs_action) || backlog.borrow().has_records_for(parts);
    let mut round = if has_news { limits.without_waiting() } else { limits };
    let mut fetch = Gathering { call, parts, limits, cold_reads: Vec::new(), has_bounds: false };
    let (mut held, mut progress) = (None, Progress::default());
    loop {
        if awaited.any() {
            round = round.without_waiting();
        }
        let asked = fetch.question(round, pace);
        let may_wait = !asked.max_wait.is_zero();
        let mut can_go_on = true;
        tokio::select! {
            biased;
            answers = ask(call, asked) => can_go_on = fetch.take_from_node(answers),
            () = poll_fn(|cx| fetch.take_from_bucket(cx)) => {}
            // Only the node can say where the partitions end, so it is asked again.
            () = awaited.until_any(), if may_wait => if !fetch.has_bounds { continue },
        }
        let before = std::mem::replace(&mut progress, fetch.progress());
        match keep_within_the_room(call, fetch.parts, progress.bytes) {
            Kept::All => {}
            Kept::Some => return,
            Kept::Nothing => {
                let until = limits.deadline.min(Instant::now() + ASK_AGAIN_AFTER);
                return Box::pin(sleep_until(until)).await;
            }
        }
        if awaited.any() {
            return fetch.interrupt();
        }
        let Some(next) =
            fetch.next_round(round, progress.bytes, progress == before).filter(|_| can_go_on)
        else {
            return;
        };
        if progress.bytes > 0 {
            let waiting = &call.wire.config.fairness.waiting_records;
            if !waiting.try_hold(&call.client.user(), &mut held, limits.min_bytes) {
                return;
            }
            fetch
                .parts
                .iter_mut()
                .flat_map(|part| &mut part.outcome)
                .for_each(Served::copy_records);
        }
        round = next;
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
    parts: &'a mut [Part],
    limits: Limits,
    /// Each with the place of its part. A download outlives its read, and serves the next fetch.
    cold_reads: Vec<(usize, ColdRead<'a>)>,
    /// The node has answered once.
    has_bounds: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Progress {
    bytes: usize,
    cold_reads: usize,
}

type ColdRead<'a> = LocalBoxFuture<'a, Result<Vec<Bytes>, Code>>;

impl<B: Backend> Gathering<'_, B> {
    fn progress(&self) -> Progress {
        Progress { bytes: record_bytes(self.parts), cold_reads: self.cold_reads.len() }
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
            let is_behind = served(self.parts).any(Served::is_behind);
            return (is_behind && now < limits.held_until).then_some(Limits {
                min_bytes: 1,
                deadline: limits.held_until,
                ..limits
            });
        }
        let (min_bytes, max_bytes) = (limits.min_bytes - taken, limits.max_bytes - taken);
        // A cold batch that is read and then left out costs its consumer its cursor.
        let has_room = served(self.parts).all(|it| it.largest_batch() <= it.room().min(max_bytes));
        (has_room && now < limits.deadline).then_some(Limits { min_bytes, max_bytes, ..limits })
    }

    /// A FindCoordinator waits behind this fetch.
    fn interrupt(&mut self) {
        let (client, Limits { min_bytes, deadline, .. }) = (self.call.client, self.limits);
        if client.profile.get().keeps_asking_for_its_coordinator()
            && (1..min_bytes).contains(&record_bytes(self.parts))
            && Instant::now() < deadline
            && client.member.awaited_coordinators.withholds(deadline)
        {
            self.parts.iter_mut().flat_map(|it| &mut it.outcome).for_each(|it| it.records.clear());
        }
    }

    fn question(&self, round: Limits, pace: FetchPace) -> Fetch {
        let mut partitions = Vec::with_capacity(self.parts.len());
        let warm = served(self.parts).filter(|it| !it.is_cold);
        match self.has_bounds {
            true => partitions.extend(warm.map(|it| continuation(self.call, it))),
            false => partitions.extend(warm.map(|it| it.asked)),
        }
        let fetcher = &self.call.client.fetcher;
        let keeps_up = !self.has_bounds
            && round.min_bytes > 0
            && fetcher.ends_told.get() == sum(self.parts, |it| it.asked.offset);
        Fetch { pace, keeps_up, expects_records: fetcher.is_busy.get(), ..round.fetch(partitions) }
    }

    /// Takes the answer to [`Self::question`]. False if a part that has records can get no more.
    fn take_from_node(&mut self, mut answers: Vec<Result<Fetched, Refusal>>) -> bool {
        let (call, is_first) = (self.call, !std::mem::replace(&mut self.has_bounds, true));
        // The first answer keeps to the response's limits by itself. A later one may exceed them by a batch.
        let mut portions = (!is_first).then(|| Portions::of(call, self.parts, self.limits));
        let (mut answers, mut can_go_on, mut now_cold) = (answers.iter_mut(), true, Vec::new());
        for (place, part) in self.parts.iter_mut().enumerate().filter(|(_, it)| !it.needs_action())
        {
            let Ok(served @ Served { is_cold: false, .. }) = &mut part.outcome else { continue };
            let answer = answers.next().expect("one answer for each partition");
            let records = answer.as_mut().map(|fetched| {
                served.start = if is_first { fetched.start } else { served.start };
                served.note_end(fetched, self.limits.committed_only);
                &mut fetched.records
            });
            match records {
                Ok(Records::Tail(records)) => match &mut portions {
                    None => std::mem::swap(&mut served.records, records),
                    Some(portions) => can_go_on &= portions.give(place, served, records.drain(..)),
                },
                Ok(Records::Cold) => {
                    served.is_cold = true;
                    now_cold.push(place);
                }
                // The client gets those records now, and the refusal with its next fetch.
                Ok(Records::AtLeader) | Err(_) if !served.records.is_empty() => can_go_on = false,
                Ok(Records::AtLeader) => {
                    match racks::leader_elsewhere(call, served.asked.partition) {
                        Some(leader) => part.preferred = Some(leader),
                        None => part.outcome = Err(Code::NotLeaderOrFollower),
                    }
                }
                Err(refusal) => part.outcome = Err(codes::read(*refusal)),
            }
        }
        assert_eq!(answers.len(), 0, "one partition for each answer");
        portions.iter_mut().for_each(|it| it.take_back_the_excess(self.parts));
        call.client.fetcher.ends_told.set(sum(self.parts, |it| it.readable_end));
        call.client.fetcher.backlog.borrow().give(call, self.parts, self.limits);
        if !now_cold.is_empty() {
            self.begin_cold_reads(now_cold);
        }
        can_go_on
    }

    /// Takes at once what is cached, so that each read is sized by what those before it have left.
    fn begin_cold_reads(&mut self, places: Vec<usize>) {
        let mut portions = Portions::of(self.call, self.parts, self.limits);
        for place in places {
            if portions.left() == 0 && !portions.is_first_in_line(place) {
                break;
            }
            let part = &mut self.parts[place];
            let from = continuation(self.call, part.outcome.as_ref().expect("it is cold"));
            let from = FetchPartition { max_bytes: from.max_bytes.min(portions.left()), ..from };
            let mut read: ColdRead = Box::pin(read_cold(self.call, from));
            match read.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(records) => take_cold(&mut portions, place, part, records),
                Poll::Pending => self.cold_reads.push((place, read)),
            }
        }
        portions.take_back_the_excess(self.parts);
    }

    /// Ready once any read has ended.
    fn take_from_bucket(&mut self, cx: &mut Context) -> Poll<()> {
        let mut portions = None;
        self.cold_reads.retain_mut(|(place, read)| {
            let Poll::Ready(records) = read.as_mut().poll(cx) else { return true };
            let portions =
                portions.get_or_insert_with(|| Portions::of(self.call, self.parts, self.limits));
            take_cold(portions, *place, &mut self.parts[*place], records);
            false
        });
        portions.map_or(Poll::Pending, |mut portions| {
            portions.take_back_the_excess(self.parts);
            Poll::Ready(())
        })
    }
}

/// A part whose records did not all fit stays cold, and so is not read again for this response.
fn take_cold(
    portions: &mut Portions,
    place: usize,
    part: &mut Part,
    read: Result<Vec<Bytes>, Code>,
) {
    let served = part.outcome.as_mut().expect("only its read refuses a cold part");
    match read {
        Ok(records) => {
            let had = served.record_bytes();
            served.is_cold = !portions.give(place, served, records);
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
) -> Result<Vec<Bytes>, Code> {
    let (user, connection) = (call.client.user(), call.client.connection);
    loop {
        let read = call.wire.backend.read_cold(&user, connection, partition, offset, max_bytes);
        if let Some(records) = read.await.filter(|records| !records.is_empty()) {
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
    let Some(end) = end_of(&served.records) else { return served.asked };
    let partition = served.asked.partition;
    let offset = call.view().catalog.past_holes(partition, end);
    FetchPartition { partition, offset, max_bytes: served.room() }
}

/// One number that stands for an offset in each partition.
fn sum(parts: &[Part], offset: impl Fn(&Served) -> Offset) -> Option<u64> {
    served(parts).map(|served| offset(served).0).reduce(u64::wrapping_add)
}
