//! What a broker does for a shard only while it leads it. Besides the tail, that is:
//!
//! | module | its job |
//! |---|---|
//! | `read_index` | holds readers until a quorum has confirmed the leader |
//! | `assignment_proposer` | copies the catalog's assignments into the log |
//! | `sealing` | sees the ranges into the bucket |
//! | `coordination` | coordinates the groups |
//! | `eviction` | keeps the number of producers within a bound |
//! | `mover` | sees partitions off to other shards |
//! | `traffic` | measures the load, for the planner |
//!
//! A `ShardLeader` begins when the first entry of its term is applied, and ends with that term.
//! None of it needs to outlive it.

mod assignment_proposer;
mod coordination;
mod eviction;
mod mover;
mod read_index;
pub(crate) mod sealing;
pub(crate) mod traffic;

use std::time::Duration;

use weir_group::GroupRequest;
use weir_raft::Replica;
use weir_shard::{Applied, Room, Shard, Tail};
use weir_types::{Incarnation, LogId, Moment, ShardId, Term, Ticket};

use self::assignment_proposer::AssignmentProposer;
use self::coordination::Coordination;
use self::eviction::Eviction;
use self::mover::Mover;
use self::read_index::ReadIndexQueue;
pub(crate) use self::read_index::Reader;
use self::sealing::Sealing;
use self::traffic::TrafficGauge;
use crate::context::Context;
use crate::interface::job::{BlockingJob, ForLeader};
use crate::interface::message::Body;
use crate::{Refusal, Reply};

pub(crate) struct ShardLeader {
    pub term: Term,
    pub since: Moment,
    pub tail: Tail,
    pub read_index: ReadIndexQueue,
    pub mover: Mover,
    pub gauge: TrafficGauge,
    pub coordination: Coordination,
    id: ShardId,
    incarnation: Incarnation,
    assignment_proposer: AssignmentProposer,
    sealing: Sealing,
    eviction: Eviction,
}

impl ShardLeader {
    pub fn new(
        cx: &Context,
        id: ShardId,
        incarnation: Incarnation,
        term: Term,
        shard: &Shard,
    ) -> Self {
        let now = cx.now;
        Self {
            term,
            since: now,
            tail: Tail::new(cx.config.seal.size / 2),
            read_index: ReadIndexQueue::new(),
            mover: Mover::new(now, id, term, shard),
            gauge: TrafficGauge::new(now, shard),
            id,
            incarnation,
            assignment_proposer: AssignmentProposer::new(shard),
            sealing: Sealing::new(cx, term, shard),
            eviction: Eviction::default(),
            coordination: Coordination::new(cx, term, shard),
        }
    }

    /// A read waits to be confirmed first (I4). A change is confirmed by its own commit.
    pub fn group(
        &mut self,
        cx: &Context,
        is_busy: bool,
        shard: &Shard,
        ticket: Ticket,
        request: GroupRequest,
    ) {
        if request.is_read() {
            self.read_index.wait(cx.now, is_busy, Reader::Group(ticket, Box::new(request)));
        } else {
            self.coordination.request(cx.now, cx.catalog, shard, ticket, request);
        }
    }

    pub fn applied(&mut self, now: Moment, shard: &Shard, applied: Applied) {
        match applied {
            Applied::Cut(to) => {
                self.tail.cut(now, shard, to);
                self.sealing.sealer.cut_applied(now, shard, to);
            }
            Applied::Group(outcome) => self.coordination.applied(now, shard, outcome),
            Applied::Sealed(range) => {
                self.sealing.sealer.sealed(range.to.index);
                self.mover.sealed(range.to.index);
            }
            Applied::Evicted => self.eviction.applied(),
            Applied::Nothing => {}
        }
    }

    pub fn finished(&mut self, now: Moment, finished: ForLeader) {
        match finished {
            ForLeader::ReadBack { to, contents } => self.tail.read_back(now, to, contents.ok()),
            ForLeader::Slab(slab) => self.tail.add_slab(slab),
            ForLeader::Uploaded(uploaded) => self.sealing.uploaded(now, *uploaded),
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard: &Shard, replica: &mut Replica) {
        self.admit_confirmed_readers(cx, shard, replica);
        self.mover.poll(cx, shard, replica);
        self.gauge.poll(cx.now, shard);

        // The catalog's copy here may be too old to know this incarnation, and then has no say.
        let (id, incarnation) = (self.id, self.incarnation);
        if cx.catalog.shards().get(&id).is_some_and(|info| info.incarnation == incarnation) {
            self.follow_the_catalog(cx, shard, replica);
            self.coordination.split(cx, id, incarnation, shard);
            self.sealing.upload_and_record(cx, id, incarnation, shard, &mut self.tail);
        }
        // After the assignment, so that whoever leads next knows every topic that has a commit.
        let is_assigned = self.assignment_proposer.withheld_bytes().is_none()
            && !self.assignment_proposer.is_giving_back();
        self.coordination.poll(cx, is_assigned, shard, replica);
        self.eviction.poll(cx.config, shard, replica);
        self.sealing.cut_if_due(
            cx.now,
            self.assignment_proposer.withheld_bytes().is_some(),
            shard,
            replica,
        );
        self.supply_the_tail(cx, shard);
    }

    pub fn next_wake(&self, replica: &Replica) -> Moment {
        if self.read_index.has_confirmed(replica) {
            return Moment::START;
        }
        self.read_index.ask_at().min(self.coordination.next_wake())
    }

    /// The age of the oldest unsealed record.
    pub fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealing.unsealed_for(now)
    }

    pub fn trouble(&self, shard: &Shard, fullness: f64) -> Option<String> {
        let effect = (fullness > Room::SLOW_FROM).then(|| {
            format!("its log is {:.0}% full, so producers are held back", fullness * 100.0)
        });
        match (self.sealing.failure(shard), effect) {
            (Some(error), Some(effect)) => Some(format!("cannot seal, and {effect}: {error}")),
            (Some(error), None) => Some(format!("cannot seal: {error}")),
            (None, Some(effect)) => Some(format!("sealing is behind, and {effect}")),
            (None, None) => self.assignment_proposer.withheld_bytes().map(|bytes| {
                format!("its log has no room for a brief of {bytes} bytes; raise log.capacity")
            }),
        }
    }

    /// Answers everyone who was waiting for this leader.
    pub fn abdicate(self, cx: &mut Context) {
        self.coordination.abdicate(cx.out);
        for reader in self.read_index.abdicate() {
            match reader {
                Reader::Records(key) => cx.reads.confirmed(cx.now, key, None),
                Reader::Ends(..) => {}
                Reader::Group(ticket, _) => {
                    cx.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader)))
                }
            }
        }
        cx.produces.refuse(self.mover.abdicate(), Refusal::NotLeader, cx.out);
        cx.reads.leadership_lost(cx.now, self.id);
    }

    fn admit_confirmed_readers(&mut self, cx: &mut Context, shard: &Shard, replica: &Replica) {
        for reader in self.read_index.take_confirmed(replica) {
            match reader {
                Reader::Records(key) => cx.reads.confirmed(cx.now, key, Some(self.id)),
                Reader::Ends(requester, request) => match request.answer(shard, cx.catalog) {
                    response if requester == cx.config.me => cx.commits.answered(cx.now, response),
                    response => cx.out.send(requester, Body::Ends(response)),
                },
                // Without the names of its newest topics, their offsets would read as "none".
                Reader::Group(ticket, _) if cx.catalog.version() < shard.adopted() => {
                    cx.out.reply(ticket, Reply::Group(Err(Refusal::CatchingUp)));
                }
                Reader::Group(ticket, request) => {
                    self.coordination.request(cx.now, cx.catalog, shard, ticket, *request);
                }
            }
        }
    }

    fn follow_the_catalog(&mut self, cx: &mut Context, shard: &Shard, replica: &mut Replica) {
        if self.assignment_proposer.give_back_lost_changes(cx, shard)
            && replica.takes_proposals()
            && let Some(assignment) = self.assignment_proposer.due(cx.now, cx.catalog, self.id)
        {
            self.assignment_proposer.offer(cx.now, assignment, replica);
        }
    }

    /// Starts the jobs that bring it a range from the log, and fresh memory.
    fn supply_the_tail(&mut self, cx: &mut Context, shard: &Shard) {
        let (log, term) = (LogId::Shard(self.id, self.incarnation), self.term);
        if let Some(range) = self.tail.poll(cx.now, shard) {
            cx.out.start(BlockingJob::ReadBack { log, term, range });
        }
        if let Some(order) = self.tail.order_slab() {
            cx.out.start(BlockingJob::TouchSlab { log, term, order });
        }
    }
}
