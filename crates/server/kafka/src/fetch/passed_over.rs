//! Sees to it that a slow consumer gets a backlog that has to be read back from the log.
//!
//! A fetch that has records of one partition does not wait for another's range. That range is read back
//! meanwhile, but soon makes way for other readers', so a consumer that takes its time would never meet
//! it. So once a partition has been passed over, and until it has caught up, its next records are read
//! while the consumer is away.
//!
//! Invariants: no fetch waits for that. What is kept is a copy, and counts against its user. It is given
//! out only where the node has just said that those offsets exist.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use weir_node::{FetchPartition, Fetched, Records, Reply, Request};
use weir_types::{Offset, batches};

use super::portions::Portions;
use super::{Limits, Part, Served, served};
use crate::Backend;
use crate::budget::{ALLOWANCE, Loan};
use crate::call::{Call, ITEM_BYTES, mismatched};
use crate::fetcher::{Backlog, ReadAhead, end_of};

/// For its turn at the disk. After that the next fetch begins another read.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A consumer that is back sooner meets its range by itself, and is spared the copy.
const LEAST_ABSENCE: Duration = Duration::from_millis(10);
/// So few that the reads themselves need not be charged.
const MOST_PARTITIONS: usize = ALLOWANCE / ITEM_BYTES;
/// A copy gives way this soon when memory is short.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Backlog {
    /// Whether there are records for this fetch, so that it need not wait for any.
    pub(super) fn has_records_for(&self, asked: &[FetchPartition]) -> bool {
        self.reads.iter().flatten().any(|read| match &*lock(read) {
            ReadAhead::Copied(copies, _) => {
                asked.iter().any(|it| copies.iter().any(|(from, _)| begins_at(it, from)))
            }
            ReadAhead::UnderWay | ReadAhead::Over => false,
        })
    }

    /// Gives the copies to the parts that the node has left without records. The rest are dropped.
    pub(super) fn give<B: Backend, R>(
        &self,
        call: &Call<B>,
        parts: &mut [Part],
        limits: Limits,
        reads: &mut Vec<(usize, R)>,
    ) {
        let mut copies = Vec::new();
        for read in self.reads.iter().flatten() {
            let mut read = lock(read);
            if let ReadAhead::Copied(copied, _) = &mut *read {
                copies.append(copied);
                *read = ReadAhead::Over;
            }
        }
        if copies.is_empty() {
            return;
        }
        let (view, mut portions) = (call.view(), Portions::of(call, parts, limits));
        for (place, part) in parts.iter_mut().enumerate().filter(|(_, it)| !it.needs_action()) {
            let Ok(served) = &mut part.outcome else { continue };
            let Some(at) = copies.iter().position(|(it, _)| begins_at(&served.asked, it)) else {
                continue;
            };
            let (from, records) = copies.swap_remove(at);
            // A revival may have given them up since they were read.
            let exist = end_of(&records).is_some_and(|end| {
                let last = Offset(end.0 - 1);
                end <= served.readable_end && view.catalog.past_holes(from.partition, last) == last
            });
            // A copy comes without the aborts among its records.
            let needs_aborts = limits.committed_only
                && records.iter().flat_map(|it| batches(it)).any(|it| it.is_transactional());
            if exist && !needs_aborts && served.records.is_empty() && !served.is_cold {
                portions.give(place, served, records);
            }
        }
        portions.take_back_the_excess(parts, reads);
    }

    /// Begins to read what the consumer will ask for next, given the `parts` that it is about to get.
    pub(super) fn read_ahead<B: Backend>(
        &mut self,
        call: &Call<B>,
        parts: &[Part],
        limits: Limits,
        taken: usize,
        began: Instant,
    ) {
        self.reads.iter_mut().for_each(|read| {
            read.take_if(|it| !matches!(*lock(it), ReadAhead::UnderWay));
        });
        let next = self.requeue(parts, limits, taken);
        let last_answer =
            std::mem::replace(&mut self.answered, next.first().map(|_| Instant::now()));
        if last_answer.is_none_or(|at| began < at + LEAST_ABSENCE) {
            return;
        }
        // The node answers once any partition has records, so the first asks alone to be sure of its turn.
        let (first, others) = next.split_at(next.len().min(1));
        for (read, partitions) in self.reads.iter_mut().zip([first, others]) {
            if read.is_none() && !partitions.is_empty() {
                *read = Some(begin(call, partitions.to_vec(), limits));
            }
        }
    }

    /// Returns where those at the front of the queue go on.
    fn requeue(&mut self, parts: &[Part], limits: Limits, taken: usize) -> Vec<FetchPartition> {
        // A fetch with no records has waited already.
        let is_passed_over = |it: &Served| taken > 0 && limits.passes_over(it, taken);
        if self.queue.is_empty() && !served(parts).any(is_passed_over) {
            return Vec::new();
        }
        let places = FxHashMap::from_iter(self.queue.iter().zip(0..));
        let mut next = Vec::new();
        for it in served(parts).filter(|it| it.is_behind() && !it.is_cold && it.cold_bytes == 0) {
            let place = places.get(&it.asked.partition).copied();
            if place.is_some() || is_passed_over(it) {
                let offset = end_of(&it.records).unwrap_or(it.asked.offset);
                let turn = (!it.records.is_empty(), place.unwrap_or(usize::MAX));
                next.extend(
                    (offset < it.readable_end)
                        .then_some((turn, FetchPartition { offset, ..it.asked })),
                );
            }
        }
        next.sort_by_key(|&(turn, _)| turn);
        self.queue = next.iter().map(|(_, it)| it.partition).collect();
        next.into_iter().map(|(_, it)| it).take(MOST_PARTITIONS).collect()
    }
}

fn begin<B: Backend>(
    call: &Call<B>,
    partitions: Vec<FetchPartition>,
    limits: Limits,
) -> Arc<Mutex<ReadAhead>> {
    let deadline = Instant::now() + LONGEST_WAIT;
    let fetch = Limits { min_bytes: 1, deadline, ..limits }.fetch(partitions.clone());
    let (answer, loan) = (call.wire.backend.ask(Request::Fetch(fetch)), call.account.loan());
    let read = Arc::new(Mutex::new(ReadAhead::UnderWay));
    let weak = Arc::downgrade(&read);
    spawn_local(async move {
        let reply = answer.await;
        let Some(read) = weak.upgrade() else { return };
        *lock(&read) = copy(partitions, reply, loan);
        drop(read);
        while may_stay(&weak) {
            sleep(LOOK_EVERY).await;
        }
    });
    read
}

/// The node's slices would keep their whole range in memory.
fn copy(partitions: Vec<FetchPartition>, reply: Reply, mut loan: Loan) -> ReadAhead {
    let Reply::Fetched(answers) = reply else { mismatched(reply) };
    let mut copies = Vec::new();
    for (from, answer) in partitions.into_iter().zip(answers) {
        if let Ok(Fetched { records: Records::Tail(records), .. }) = answer
            && !records.is_empty()
            && loan.try_grow(records.iter().map(Bytes::len).sum())
        {
            copies.push((from, records.iter().map(|it| Bytes::copy_from_slice(it)).collect()));
        }
    }
    if copies.is_empty() { ReadAhead::Over } else { ReadAhead::Copied(copies, loan) }
}

/// Drops a copy whose memory is wanted back. False once there is none.
fn may_stay(read: &Weak<Mutex<ReadAhead>>) -> bool {
    let Some(read) = read.upgrade() else { return false };
    let mut read = lock(&read);
    let may_stay = matches!(&*read, ReadAhead::Copied(_, loan) if !loan.is_due());
    if !may_stay {
        *read = ReadAhead::Over;
    }
    may_stay
}

fn begins_at(asked: &FetchPartition, from: &FetchPartition) -> bool {
    (asked.partition, asked.offset) == (from.partition, from.offset)
}

fn lock(read: &Mutex<ReadAhead>) -> MutexGuard<'_, ReadAhead> {
    read.lock().expect("nothing panics while it is locked")
}
