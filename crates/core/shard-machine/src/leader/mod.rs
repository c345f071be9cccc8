//! What a broker does for a shard only while it leads it. Besides the tail, that is:
//!
//! | module | its job |
//! |---|---|
//! | `read_index` | holds readers until a quorum has confirmed the leader |
//! | `assignment_proposer` | copies the catalog's assignments into the log |
//! | `deleted_topics` | tells the catalog where deleted topics end |
//! | `sealing` | sees the ranges into the bucket |
//! | `coordination` | coordinates the groups |
//! | `transactions` | coordinates transactions, and sees to those that write here |
//! | `producers` | sizes the producers' table, and keeps its time |
//! | `mover` | sees partitions off to other shards |
//!
//! A `ShardLeader` begins when the first entry of its term is applied, and ends with that term.
//! None of it needs to outlive it.

mod assignment_proposer;
mod coordination;
mod deleted_topics;
mod first_commits;
mod held_reads;
mod lowerings;
mod mover;
pub(crate) mod producers;
mod read_index;
pub(crate) mod sealing;
mod transactional_commits;
pub(crate) mod transactions;
mod unlisted_inputs;
mod version_6;

use std::time::Duration;

use weir_group::{GroupCall, GroupReply, GroupRequest};
use weir_machine::interface::job::{BlockingJob, BucketJob, ForTail, TailOwner, UploadOwner};
use weir_machine::interface::message::Body;
use weir_machine::interface::query::WORK_IN_A_TURN;
use weir_machine::{Refusal, Reply, memory};
use weir_raft::Replica;
use weir_shard::{Applied, ReadWatch, Room, Shard, Tail};
use weir_types::{Incarnation, LogId, LogIndex, Moment, Position, ShardId, Term, Ticket};

use self::assignment_proposer::AssignmentProposer;
use self::coordination::{Coordination, can_read};
use self::deleted_topics::EndReporter;
use self::held_reads::HeldReads;
use self::mover::Mover;
use self::producers::ProducerKeeper;
use self::read_index::ReadIndexQueue;
pub(crate) use self::read_index::Reader;
use self::sealing::Sealing;
use self::transactions::TransactionLead;
pub(crate) use self::version_6::logs_a_disaster_first;
use crate::commits::answer_ends;
use crate::reads::Reads;
use crate::reads::query::{ReplicaTail, Source};
use crate::traffic::TrafficGauge;
use crate::turn::Turn;
use crate::uploader::Uploader;

/// Beyond twice `seal.interval`. A request that hangs brings no error to tell of.
const SEAL_IS_OVERDUE_AFTER: Duration = Duration::from_secs(60);
/// From a range's cut. A bucket that takes 2 s for every request needs about half of this.
const RANGE_IS_OVERDUE_AFTER: Duration = Duration::from_secs(25);
/// Several times a step of its work, since the shards of one thread may all be at it.
const SEALER_YIELDS_FOR: Duration = Duration::from_millis(8);

pub(crate) struct ShardLeader {
    pub term: Term,
    pub since: Moment,
    pub tail: Tail,
    pub read_index: ReadIndexQueue,
    pub reads: Reads,
    /// They will be sent back to this broker once it follows, a moment behind.
    pub has_readers_in_its_rack: bool,
    pub mover: Mover,
    pub producers: ProducerKeeper,
    pub gauge: TrafficGauge,
    pub coordination: Coordination,
    pub transactions: TransactionLead,
    pub sealing: Sealing,
    id: ShardId,
    incarnation: Incarnation,
    assignment_proposer: AssignmentProposer,
    end_reporter: EndReporter,
    held_reads: HeldReads,
    is_seal_overdue: bool,
    is_archive_overdue: bool,
    sealer_resumes_at: Moment,
}

impl ShardLeader {
    pub fn new(
        turn: &Turn,
        id: ShardId,
        incarnation: Incarnation,
        term: Term,
        shard: &Shard,
        tail: Tail,
    ) -> Self {
        let now = turn.now;
        Self {
            term,
            since: now,
            tail,
            read_index: ReadIndexQueue::new(),
            reads: Reads::default(),
            has_readers_in_its_rack: false,
            mover: Mover::new(now, id, term, shard),
            producers: ProducerKeeper::default(),
            gauge: TrafficGauge::new(now, shard),
            id,
            incarnation,
            assignment_proposer: AssignmentProposer::new(shard),
            sealing: Sealing::new(turn, UploadOwner::Leader(term), shard)
                .succeeding(turn.view.shard(id)),
            end_reporter: EndReporter::default(),
            held_reads: HeldReads::default(),
            is_seal_overdue: false,
            is_archive_overdue: false,
            sealer_resumes_at: Moment::NEVER,
            transactions: TransactionLead::new(now, (id, incarnation), term, shard),
            coordination: Coordination::new(turn, (id, incarnation), term, shard),
        }
    }

    /// A read waits to be confirmed first (I4). A change is confirmed by its own commit.
    pub fn group(
        &mut self,
        turn: &Turn,
        is_busy: bool,
        shard: &Shard,
        ticket: Ticket,
        call: GroupCall,
    ) {
        if call.request == GroupRequest::Seal {
            let through = self.sealing.sealer.seal_for_a_client(shard);
            self.coordination.reply(ticket, GroupReply::Sealing(self.incarnation, through));
        } else if call.request.is_read() {
            self.read_index.wait(turn.now, is_busy, Reader::Group(ticket, Box::new(call)));
        } else {
            self.coordination.request(turn, shard, &mut self.transactions.inputs, ticket, call);
        }
    }

    pub fn applied(&mut self, now: Moment, shard: &Shard, applied: Applied) {
        match applied {
            Applied::Cut(to) => {
                self.tail.cut(now, to);
                self.sealing.sealer.cut_applied(now, shard, to);
            }
            Applied::Group(outcome) => self.coordination.applied(now, outcome),
            Applied::Sealed(range) => {
                self.sealing.sealer.sealed(range.to.index);
                self.mover.sealed(range.to.index);
            }
            Applied::Transactions(outcomes) => {
                self.transactions.applied(now, outcomes);
                self.held_reads.transactions_changed();
            }
            Applied::Nothing => {}
        }
    }

    pub fn finished(&mut self, now: Moment, finished: ForTail) {
        match finished {
            ForTail::ReadBack { to, contents } => {
                self.tail.read_back(now, to, contents.ok().flatten())
            }
            ForTail::Slab(slab) => self.tail.add_slab(slab),
            ForTail::Inflated(_) => unreachable!("a leader keeps its own entries' records"),
            ForTail::MissingUpload(seal) => {
                self.sealing.looked_for_uploads(now, seal.map(|it| *it))
            }
        }
    }

    pub fn poll(
        &mut self,
        turn: &mut Turn,
        shard: &Shard,
        replica: &mut Replica,
        uploader: &mut Uploader,
        read_watch: &mut ReadWatch,
    ) {
        self.tail.budget = memory::for_the_tail(replica.memory(), shard);
        self.read_index.ask_promptly(replica);
        self.admit_confirmed_readers(turn, shard, replica);
        self.mover.poll(turn, shard, replica, &mut self.reads);
        self.end_reporter.poll(turn, self.id, shard);
        self.gauge.poll(turn.now, shard);
        let late_by = self.unsealed_for(turn.now).saturating_sub(SEAL_IS_OVERDUE_AFTER);
        self.is_seal_overdue = late_by / 2 > turn.config.seal.interval
            || self.sealing.sealer.delay(turn.now) > RANGE_IS_OVERDUE_AFTER;
        self.is_archive_overdue =
            self.sealing.sealer.wait_for_the_archive(turn.now) > RANGE_IS_OVERDUE_AFTER;

        if turn.now >= self.sealer_resumes_at {
            self.sealer_resumes_at = Moment::NEVER;
        }
        // The catalog's copy here may be too old to know this incarnation, and then has no say.
        let (id, incarnation) = (self.id, self.incarnation);
        if turn.catalog.shards().get(&id).is_some_and(|info| info.incarnation == incarnation)
            && !sealing::has_diverged(turn.catalog, id, incarnation, shard)
        {
            self.follow_the_catalog(turn, shard, replica);
            self.coordination.keep_house(turn, id, incarnation, shard);
            self.sealing.keep_up_if_idle(turn, id, shard);
            if self.coordination.take_wish_for_a_seal() {
                self.sealing.sealer.seal_for_a_client(shard);
            }
            if self.sealer_resumes_at == Moment::NEVER
                && self.sealing.upload_and_record(turn, id, shard, &mut self.tail, uploader)
            {
                self.sealer_resumes_at = turn.now + SEALER_YIELDS_FOR;
            }
        }
        // After the assignment, so that whoever leads next knows every topic that has a commit.
        let takes_changes =
            self.is_assigned(turn, shard) && sealing::lost_entry(shard, replica).is_none();
        self.coordination.poll(turn, takes_changes, shard, replica);
        if self.tail.is_open_range_full() {
            self.sealing.sealer.cut_soon();
        }
        self.sealing.cut_if_due(
            turn,
            self.assignment_proposer.withheld_bytes().is_some(),
            shard,
            replica,
        );
        self.supply_the_tail(turn, shard, replica, read_watch);
    }

    /// Whether the log has every assignment, as far as the catalog here can tell.
    pub fn is_assigned(&self, turn: &Turn, shard: &Shard) -> bool {
        self.assignment_proposer.withheld_bytes().is_none()
            && !logs_a_disaster_first(turn.catalog, shard)
            && !self.assignment_proposer.is_giving_back()
            && !turn.view.own.fitness.is_catalog_revived
    }

    /// Looks at the fetches and lookups that are due.
    pub fn answer_reads(&mut self, turn: &mut Turn, shard: &Shard) {
        let Self { id, term, tail, reads, gauge, .. } = self;
        let Turn { now, catalog, out, .. } = turn;
        let work_left = WORK_IN_A_TURN;
        reads.poll(&mut Source {
            now: *now,
            id: *id,
            catalog,
            shard,
            tail: ReplicaTail::Leader(*term, tail),
            gauge: out.version.tells_full_from_sick().then_some(gauge),
            out,
            work_left,
        });
    }

    pub fn next_wake(&self, replica: &Replica) -> Moment {
        if self.read_index.has_confirmed(replica) {
            return Moment::START;
        }
        self.read_index
            .ask_at()
            .min(self.sealer_resumes_at)
            .min(self.coordination.next_wake())
            .min(self.held_reads.next_wake())
            .min(self.reads.next_wake())
    }

    /// Whether it can seal this entry, which it has applied, without reading it from the disk.
    pub fn can_seal_from_memory(&self, shard: &Shard, index: LogIndex) -> bool {
        let cut = shard.unsealed().iter().map(|range| range.to.index).find(|&to| index <= to);
        cut.is_none_or(|to| self.tail.memory_of(to).is_some() || self.sealing.sealer.has_begun(to))
    }

    /// The cut whose checkpoint the next upload waits for.
    pub fn awaited_checkpoint(&self) -> Option<Position> {
        self.sealing.sealer.awaited_checkpoint
    }

    /// How long the oldest unsealed record has waited under this leader.
    fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealing.unsealed_for(now)
    }

    pub fn trouble(&self, shard: &Shard, replica: &Replica) -> Option<String> {
        let fullness = replica.fullness();
        let effect = (fullness > Room::SLOW_FROM).then(|| {
            let is_memory = memory::fullness(replica.memory(), shard) >= fullness;
            let what =
                if is_memory { "the part of `memory` that indexes its log" } else { "its log" };
            format!("{what} is {:.0}% full, so producers are held back", fullness * 100.0)
        });
        match (self.sealing.failure(shard), effect) {
            (Some(error), Some(effect)) => Some(format!("cannot seal, and {effect}: {error}")),
            (Some(error), None) => Some(format!("cannot seal: {error}")),
            (None, Some(effect)) => Some(format!("sealing is behind, and {effect}")),
            (None, None) if self.is_archive_overdue => Some(
                "sealing is behind, as uploads wait for the catalog's archive; check the bucket, \
                 and that the catalog has a leader"
                    .into(),
            ),
            (None, None) if self.is_seal_overdue => Some(
                "sealing is behind; check the bucket, and that the catalog has a leader".into(),
            ),
            (None, None) => self.assignment_proposer.withheld_bytes().map(|bytes| {
                format!("its log has no room for a brief of {bytes} bytes; raise log.capacity")
            }),
        }
    }

    /// Answers everyone who was waiting for this leader.
    pub fn abdicate(mut self, turn: &mut Turn) {
        // Nobody would record them, and they may be what fills this broker's link.
        turn.out.transfer(BucketJob::AbandonUploads(self.id));
        self.coordination.abdicate(turn.out);
        self.transactions.abdicate(turn.out);
        for ticket in self.held_reads.into_tickets() {
            turn.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader)));
        }
        for reader in self.read_index.abdicate() {
            match reader {
                Reader::Records(_) | Reader::Ends(..) => {}
                Reader::Group(ticket, _) => {
                    turn.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader)))
                }
            }
        }
        turn.out.refuse(self.mover.abdicate(), Refusal::NotLeader);
        self.reads.refuse_all(turn.out);
        if self.tail.is_slow_to_free() {
            turn.out.start(BlockingJob::Free(Box::new((self.tail, self.sealing.sealer))));
        }
    }

    fn admit_confirmed_readers(&mut self, turn: &mut Turn, shard: &Shard, replica: &Replica) {
        let mut group_reads = Vec::new();
        for reader in self.read_index.take_confirmed(replica) {
            match reader {
                Reader::Records(ticket) => self.reads.confirmed(turn.now, ticket),
                Reader::Ends(requester, request) => {
                    turn.out.send_via(
                        request.via,
                        requester,
                        Body::Ends(answer_ends(*request, shard, turn.catalog)),
                    );
                }
                Reader::Group(ticket, call) => {
                    match self.transactions.commits_awaited_by(&call.request, shard) {
                        none if none.is_empty() => group_reads.push((ticket, *call)),
                        awaited => self.held_reads.hold(turn.now, ticket, *call, awaited),
                    }
                }
            }
        }
        for read in self.held_reads.take_due(turn.now, shard) {
            if read.awaited.is_empty() {
                group_reads.push((read.ticket, read.call));
            } else {
                turn.out.reply(read.ticket, Reply::Group(Err(Refusal::CatchingUp)));
            }
        }
        for (ticket, call) in group_reads {
            if !can_read(&call.request, turn.catalog, shard)
                || self.coordination.owes_starts(&call.request, turn.catalog, shard)
            {
                turn.out.reply(ticket, Reply::Group(Err(Refusal::CatchingUp)));
            } else {
                self.coordination.request(turn, shard, &mut self.transactions.inputs, ticket, call);
            }
        }
    }

    fn follow_the_catalog(&mut self, turn: &mut Turn, shard: &Shard, replica: &mut Replica) {
        if self.assignment_proposer.give_back_lost_changes(
            turn,
            self.id,
            shard,
            self.mover.takes_chunks(),
        ) && replica.takes_proposals()
            && !logs_a_disaster_first(turn.catalog, shard)
            && self.assignment_proposer.is_due(turn.now, turn.catalog, self.id)
        {
            self.assignment_proposer.offer(turn, self.id, shard, replica);
        }
    }

    /// Starts the jobs that bring it a range from the log, and fresh memory.
    fn supply_the_tail(
        &mut self,
        turn: &mut Turn,
        shard: &Shard,
        replica: &Replica,
        read_watch: &mut ReadWatch,
    ) {
        let (log, owner) = (LogId::Shard(self.id, self.incarnation), TailOwner::Leader(self.term));
        if let Some(range) = self.tail.poll(turn.now, shard, replica.persisted()) {
            read_watch.watch(turn.now, &range);
            turn.out.start(BlockingJob::ReadBack { log, owner, range });
        }
        for contents in self.tail.take_dropped() {
            turn.out.start(BlockingJob::Free(Box::new(contents)));
        }
        if let Some(order) = self.tail.order_slab() {
            turn.out.start(BlockingJob::TouchSlab { log, owner, order });
        }
    }
}
