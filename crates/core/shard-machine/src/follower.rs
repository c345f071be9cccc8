//! What a broker does for a shard only while it follows it and has readers (KIP-392).
//!
//! Invariant (I4): no partition is looked at before this replica has applied all that its leader,
//! asked after the fetch arrived, said was committed. So P6 holds here as it does on a leader.
//!
//! A follower that cannot do that promptly refuses its readers, which sends them to the leader.

use std::collections::VecDeque;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_machine::interface::job::{BlockingJob, ForTail, TailOwner};
use weir_machine::interface::query::Query;
use weir_machine::interface::query::WORK_IN_A_TURN;
use weir_raft::{ReadRound, Replica};
use weir_shard::{FollowerTail, RecentEntries, Shard};
use weir_types::{LogId, Moment, PartitionId, ShardId, Ticket, assert_ascending, timing};

use crate::inflating::Inflating;
use crate::reads::Reads;
use crate::reads::query::{ReplicaTail, Source};
use crate::turn::Turn;

/// As long as it takes to give up on a leader. Sending readers away costs some of them seconds, so
/// it is not worth doing for less.
const WAIT_FOR_THE_LEADER: Duration = Duration::from_millis(500);
assert_ascending!(timing::ELECTION_MAX, WAIT_FOR_THE_LEADER);
/// The tail stops keeping a partition's records unless it hears of a reader now and then.
const NOTE_QUIET_READERS_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct ShardFollower {
    pub tail: FollowerTail,
    pub reads: Reads,
    pub inflating: Inflating,
    /// Those for whom the leader has not been asked, and when it must be.
    unasked: Vec<Ticket>,
    ask_at: Moment,
    asked: VecDeque<Asked>,
    /// From asking to having applied that far, the last time.
    round_took: Duration,
    noted_quiet_readers: Moment,
    /// The partitions that were moving out of the shard at the last turn.
    leaving: Vec<PartitionId>,
}

struct Asked {
    round: ReadRound,
    at: Moment,
    tickets: Vec<Ticket>,
}

impl ShardFollower {
    pub fn new(turn: &Turn, raft: &Replica) -> Self {
        Self {
            tail: FollowerTail::new(turn.now, raft.memory().applied, raft.applied()),
            reads: Reads::default(),
            inflating: Inflating::default(),
            unasked: Vec::new(),
            ask_at: Moment::NEVER,
            asked: VecDeque::new(),
            round_took: Duration::ZERO,
            noted_quiet_readers: turn.now,
            leaving: Vec::new(),
        }
    }

    pub fn fetch(&mut self, turn: &mut Turn, ticket: Ticket, query: Query) {
        let now = turn.now;
        if now >= self.overdue_at() {
            return turn.out.refuse_query(ticket, query);
        }
        let quiet = query.subscription().into_iter().flat_map(|it| &it.added);
        let partitions = query.partitions().chain(quiet.map(|it| it.wanted.partition));
        partitions.for_each(|partition| self.tail.note_fetch(now, partition));
        // The leader is asked just in time for the fetch's tick, so that all who come until then share the request.
        let to_spare =
            (self.reads.arrive(now, ticket, query) - now).saturating_sub(2 * self.round_took);
        self.ask_at = self.ask_at.min(now + to_spare);
        self.unasked.push(ticket);
    }

    /// Call before the replica is polled, which sends the request.
    pub fn ask_if_due(&mut self, now: Moment, raft: &mut Replica) {
        if now >= self.ask_at {
            let (round, tickets) =
                (raft.ask_leader_for_read_index(), std::mem::take(&mut self.unasked));
            assert!(
                round > raft.confirmed_by_leader(),
                "I4: the leader is asked after the fetch arrived"
            );
            self.asked.push_back(Asked { round, at: now, tickets });
            self.ask_at = Moment::NEVER;
        }
    }

    /// No batch will wake them here. This copy of the catalog may have passed over the hand-over.
    fn wake_the_readers_of_what_has_left(&mut self, catalog: &Catalog, id: ShardId) {
        let moves = catalog.moves();
        for partition in self.leaving.drain(..) {
            if moves.get(&partition).is_none_or(|it| it.producers.is_some()) {
                self.reads.wake_watchers(partition);
            }
        }
        self.leaving.extend(moves.iter().filter(|(_, it)| it.from == id).map(|(&it, _)| it));
    }

    /// Call once `shard` has been given all that the replica has applied.
    pub fn poll(
        &mut self,
        turn: &mut Turn,
        id: ShardId,
        log: LogId,
        shard: &Shard,
        recent: &RecentEntries,
        raft: &Replica,
    ) {
        let (now, confirmed) = (turn.now, raft.confirmed_by_leader());
        while let Some(asked) = self.asked.pop_front_if(|asked| asked.round <= confirmed) {
            self.round_took = now - asked.at;
            asked.tickets.into_iter().for_each(|ticket| self.reads.confirmed(now, ticket));
        }
        if now >= self.overdue_at() {
            self.refuse_all(turn);
        }
        if now - self.noted_quiet_readers >= NOTE_QUIET_READERS_EVERY {
            self.noted_quiet_readers = now;
            self.reads.quiet_partitions().for_each(|it| self.tail.note_fetch(now, it));
        }
        self.wake_the_readers_of_what_has_left(turn.catalog, id);
        let (catalog, tail) = (turn.catalog, ReplicaTail::Follower(&mut self.tail));
        let (out, work_left) = (&mut *turn.out, WORK_IN_A_TURN);
        self.reads.poll(&mut Source { now, id, catalog, shard, tail, out, gauge: None, work_left });

        let entries = self.inflating.due(raft.applied(), |index| raft.cached_entry(index));
        if !entries.is_empty() {
            turn.out.start(BlockingJob::Inflate { log, entries });
        }
        let owner = TailOwner::Follower;
        self.tail.budget = weir_machine::memory::for_the_tail(raft.memory(), shard);
        for range in self.tail.poll(now, shard, recent, raft.persisted()) {
            turn.out.start(BlockingJob::ReadBack { log, owner, range });
        }
        if let Some(order) = self.tail.order_slab(turn.config.seal.size) {
            turn.out.start(BlockingJob::TouchSlab { log, owner, order });
        }
    }

    pub fn finished(&mut self, now: Moment, finished: ForTail) {
        match finished {
            ForTail::ReadBack { to, contents } => {
                self.tail.read_back(now, to, contents.ok().flatten())
            }
            ForTail::Slab(slab) => self.tail.add_slab(slab),
            ForTail::Inflated(inflated) => self.inflating.finished(inflated),
            ForTail::MissingUpload(_) => unreachable!("a follower seals nothing"),
        }
    }

    /// Its last round stays, so that it takes no readers until it has caught up that far.
    pub fn refuse_all(&mut self, turn: &mut Turn) {
        self.reads.refuse_all(turn.out);
        self.unasked.clear();
        self.ask_at = Moment::NEVER;
        if let Some(Asked { at, .. }) = self.asked.front()
            && let Some(&Asked { round, .. }) = self.asked.back()
        {
            self.asked = [Asked { round, at: *at, tickets: Vec::new() }].into();
        }
    }

    pub fn next_wake(&self) -> Moment {
        let has_waiters = self.asked.iter().any(|asked| !asked.tickets.is_empty());
        let overdue_at = if has_waiters { self.overdue_at() } else { Moment::NEVER };
        self.ask_at.min(self.reads.next_wake()).min(overdue_at)
    }

    fn overdue_at(&self) -> Moment {
        self.asked.front().map_or(Moment::NEVER, |asked| asked.at + WAIT_FOR_THE_LEADER)
    }
}
