//! Commits of offsets that wait to learn where their partitions end.
//!
//! A group's shard seldom holds the partitions that it reads. An end never falls, so any that this
//! shard has once seen, in an answer or in a replica on this broker, passes every offset up to it.
//! For the rest it asks the partitions' leaders, with one question at a time to each shard, so that
//! many commits share one.
//!
//! A connection's requests are answered in order. If each commit waited out a shard that is down, a
//! consumer's heartbeats, and its commits in healthy partitions, would fall ever further behind. So
//! once a shard has been silent for that long, nobody waits for it until it has answered again.
//!
//! Invariant (P7): only an answer to a question that was sent after a commit arrived can refuse it,
//! and the leader that gave it was confirmed after the question arrived (I4).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_catalog::Catalog;
use weir_group::{Commit, End, limits};
use weir_machine::interface::message::EndsRequest;
use weir_machine::interface::message::EndsResponse;
use weir_machine::interface::message::RequestId;
use weir_shard::Shard;
use weir_types::timing::clients;
use weir_types::{
    BootId, Moment, Offset, PartitionId, ProducerEpoch, ShardId, Ticket, assert_ascending, timing,
};

/// Long enough for a change of leader. The member's heartbeats wait behind its commit, or its read of offsets.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(1);
assert_ascending!(timing::ELECTION_MAX, LONGEST_WAIT, clients::HEARTBEAT_SLACK);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A leader that is well answers sooner.
const OVERDUE_AFTER: Duration = Duration::from_millis(200);
/// With more partitions than this in doubt, a large commit is told at once to try again.
const MOST_IN_DOUBT: usize = 8 * limits::PARTITIONS_AT_ONCE;
const SMALL_COMMIT: usize = 16;

pub(crate) struct Commits {
    here: ShardId,
    boot_id: BootId,
    last_serial: u64,
    known: FxHashMap<PartitionId, Known>,
    /// When `known` is this large, deleted topics are taken out of it.
    prune_at: usize,
    waiting: Vec<Waiting>,
    in_doubt: usize,
    /// The last request to each shard that has not answered it in full, and when to ask again.
    unanswered: BTreeMap<ShardId, (u64, Moment)>,
    /// When each shard was first asked that has said nothing since. It is asked until it does.
    silent_since: BTreeMap<ShardId, Moment>,
    due: Moment,
}

/// The highest start and end that a partition's leaders have given.
#[derive(Clone, Copy, Default)]
struct Known {
    start: Offset,
    end: Offset,
    /// The latest request that was answered, and what that answer said.
    serial: u64,
    is_read_only: bool,
}

pub(crate) struct Waiting {
    pub ticket: Ticket,
    pub commit: Commit,
    /// Each with the end that would be high enough. A reset needs an answer whatever the end is.
    in_doubt: Vec<(PartitionId, Option<Offset>)>,
    /// Requests after this one were sent after the commit arrived.
    after_serial: u64,
    deadline: Moment,
}

/// Call once a quorum has confirmed the shard's leader.
pub(crate) fn answer_ends(request: EndsRequest, shard: &Shard, catalog: &Catalog) -> EndsResponse {
    let bounds = request.partitions.iter().filter_map(|&partition| {
        // Unless the ledger and the catalog agree, one of them has yet to hear of a move.
        shard
            .placement_epoch(partition)
            .filter(|&it| Some(it) == catalog.placement_epoch(partition))?;
        shard.bounds(partition).map(|bounds| (partition, bounds.start, bounds.end))
    });
    let bounds = Vec::from_iter(bounds);
    let is_complete = bounds.len() == request.partitions.len();
    EndsResponse { id: request.id, bounds, is_complete, is_read_only: !shard.is_writable() }
}

impl Commits {
    pub fn new(here: ShardId, boot_id: BootId) -> Self {
        let (known, waiting, unanswered, silent_since) = Default::default();
        let (last_serial, prune_at, in_doubt, due) = (0, 0, 0, Moment::NEVER);
        Self {
            here,
            boot_id,
            last_serial,
            known,
            prune_at,
            waiting,
            in_doubt,
            unanswered,
            silent_since,
            due,
        }
    }

    /// Gives the commit back at once if it need not wait, or cannot.
    pub fn arrive(
        &mut self,
        now: Moment,
        ticket: Ticket,
        commit: Commit,
        catalog: &Catalog,
        own: &Shard,
    ) -> Option<Commit> {
        // What is stored was checked once, so an idle consumer never waits for another shard.
        let stored = |id| own.groups().committed(&commit.group, id).map(|it| it.offset);
        let offsets = commit.offsets.iter().map(|(id, it)| (*id, Some(it.offset)));
        let new = offsets.filter(|&(id, offset)| offset > stored(id));
        let in_doubt = new.chain(commit.resets.iter().map(|&(id, _)| (id, None))).collect();

        let (after_serial, deadline) = (self.last_serial, now + LONGEST_WAIT);
        let mut waiting = Waiting { ticket, commit, in_doubt, after_serial, deadline };
        waiting.learn(&self.known, catalog, (self.here, Some(own)));
        let count = waiting.in_doubt.len();
        if count == 0 || (count > SMALL_COMMIT && self.in_doubt + count > MOST_IN_DOUBT) {
            waiting.give_up(|_| true);
            return Some(waiting.commit);
        }
        self.waiting.push(waiting);
        self.in_doubt += count;
        self.due = now;
        None
    }

    pub fn answered(&mut self, now: Moment, response: EndsResponse) {
        let RequestId { boot_id, serial, shard, .. } = response.id;
        if boot_id != self.boot_id {
            return;
        }
        self.silent_since.remove(&shard);
        for (partition, start, end) in response.bounds {
            let known = self.known.entry(partition).or_default();
            (known.start, known.end) = (known.start.max(start), known.end.max(end));
            if serial > known.serial {
                (known.serial, known.is_read_only) = (serial, response.is_read_only);
            }
        }
        // A partition that is moving is asked for again after a pause, and not at every round trip.
        if response.is_complete && self.unanswered.get(&shard).is_some_and(|it| it.0 == serial) {
            self.unanswered.remove(&shard);
        }
        self.due = now;
    }

    /// From a replica on this broker, which no quorum has confirmed. So it can only pass a commit.
    pub fn applied_here(&mut self, now: Moment, response: EndsResponse) {
        for (partition, _, end) in response.bounds {
            let known = self.known.entry(partition).or_default();
            known.end = known.end.max(end);
        }
        self.due = now;
    }

    /// Gives back the commits of a transaction that has ended.
    pub fn end_transaction(&mut self, of: ProducerEpoch) -> impl Iterator<Item = Waiting> {
        self.waiting.extract_if(.., move |it| {
            it.commit.transactor.as_ref().is_some_and(|it| it.instance == of)
        })
    }

    pub fn is_overdue(&self, now: Moment, shard: ShardId) -> bool {
        self.silent_since.get(&shard).is_some_and(|&since| now - since >= OVERDUE_AFTER)
    }

    pub fn next_wake(&self) -> Moment {
        self.due
    }

    /// Returns the commits that have waited enough, and the requests to send for the others.
    pub fn poll(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        own: Option<&Shard>,
    ) -> (Vec<Waiting>, Vec<EndsRequest>) {
        let is_down = |partition| {
            let since =
                catalog.stored_shard_of(partition).and_then(|it| self.silent_since.get(&it));
            since.is_some_and(|&since| now >= since + LONGEST_WAIT)
        };
        let ready = self.waiting.extract_if(.., |waiting| {
            waiting.learn(&self.known, catalog, (self.here, own));
            let is_late = now >= waiting.deadline;
            waiting.give_up(|partition| is_late || is_down(partition));
            waiting.in_doubt.is_empty()
        });
        let ready = ready.collect();
        self.in_doubt = self.waiting.iter().map(|waiting| waiting.in_doubt.len()).sum();
        let is_idle = self.waiting.is_empty() && self.silent_since.is_empty();
        self.due = if is_idle { Moment::NEVER } else { now + ASK_AGAIN_AFTER };
        if self.known.len() > self.prune_at {
            self.known.retain(|&partition, _| catalog.stored_shard_of(partition).is_some());
            self.prune_at = 2 * self.known.len();
        }
        (ready, self.requests(now, catalog))
    }

    fn requests(&mut self, now: Moment, catalog: &Catalog) -> Vec<EndsRequest> {
        self.unanswered.retain(|_, (_, ask_again_at)| now < *ask_again_at);
        let silent = self.silent_since.keys().filter(|it| !self.unanswered.contains_key(it));
        let mut wanted = BTreeMap::from_iter(silent.map(|&shard| (shard, BTreeSet::new())));
        for &(partition, _) in self.waiting.iter().flat_map(|waiting| &waiting.in_doubt) {
            let shard = catalog.stored_shard_of(partition);
            if let Some(shard) = shard.filter(|shard| !self.unanswered.contains_key(shard)) {
                wanted.entry(shard).or_default().insert(partition);
            }
        }
        let request = |(shard, partitions): (ShardId, BTreeSet<_>)| {
            self.last_serial += 1;
            self.unanswered.insert(shard, (self.last_serial, now + ASK_AGAIN_AFTER));
            self.silent_since.entry(shard).or_insert(now);
            let id = RequestId {
                boot_id: self.boot_id,
                asker: self.here,
                serial: self.last_serial,
                shard,
            };
            EndsRequest { id, partitions: Vec::from_iter(partitions), via: None }
        };
        wanted.into_iter().map(request).collect()
    }
}

impl Waiting {
    /// Takes out of doubt the partitions of which enough is known.
    fn learn(
        &mut self,
        known: &FxHashMap<PartitionId, Known>,
        catalog: &Catalog,
        (here, own): (ShardId, Option<&Shard>),
    ) {
        self.in_doubt.retain(|&(partition, enough)| {
            let Known { start, end, serial, is_read_only } =
                known.get(&partition).copied().unwrap_or_default();
            // Even a follower that lags has applied only records that were committed.
            let own = own.filter(|_| catalog.stored_shard_of(partition) == Some(here));
            let applied = own.and_then(|own| own.bounds(partition));
            let end = applied.map_or(end, |applied| applied.end.max(end));
            if serial > self.after_serial {
                self.commit.ends.insert(partition, End::Confirmed { start, end, is_read_only });
                return false;
            }
            enough.is_none_or(|enough| end < enough)
        });
    }

    fn give_up(&mut self, on: impl Fn(PartitionId) -> bool) {
        let given_up = self.in_doubt.extract_if(.., |(partition, _)| on(*partition));
        self.commit.ends.extend(given_up.map(|(partition, _)| (partition, End::Unknown)));
    }
}
