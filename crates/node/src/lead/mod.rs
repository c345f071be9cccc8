//! What a broker does for a shard only while it leads it: serve the tail, seal the ranges, follow
//! the catalog's briefs and coordinate the groups.
//!
//! A lead begins when the first entry of its term is applied, and ends with that term. None of it
//! needs to outlive it.

mod briefing;
mod confirmations;
mod coordination;
mod mover;
mod takeover;
pub(crate) mod traffic;

use std::time::Duration;

use weir_catalog::Command as CatalogCommand;
use weir_group::GroupRequest;
use weir_records::{Incarnation, LogId, LogIndex, Moment, ShardId, Term, Ticket};
use weir_replica::Replica;
use weir_shard::{Applied, Room, SealStep, Sealer, Shard, Tail};
use weir_tier::{Attempt, BucketError, RangeName, Seal};

use self::briefing::Briefing;
use self::confirmations::Confirmations;
use self::coordination::Coordination;
use self::mover::Mover;
use self::takeover::Takeover;
use self::traffic::TrafficGauge;
use crate::catalog_copy::proposals::Purpose;
use crate::context::Context;
use crate::interface::job::{Transfer, Work};
use crate::reads::ReadKey;
use crate::{BlockingJob, BucketJob, Refusal, Reply};

pub(crate) struct Lead {
    pub term: Term,
    pub since: Moment,
    pub tail: Tail,
    pub confirmations: Confirmations<Reader>,
    pub mover: Mover,
    pub gauge: TrafficGauge,
    pub takeover: Takeover,
    sealer: Sealer,
    /// How many uploads it has begun, which names the next attempt.
    uploads: u64,
    /// Why the last upload failed, and the cut that ends its range.
    upload_error: Option<(LogIndex, BucketError)>,
    briefing: Briefing,
    coordination: Coordination,
}

pub(crate) enum Reader {
    Records(ReadKey),
    Group(Ticket, Box<GroupRequest>),
}

impl Lead {
    pub fn new(cx: &Context, id: ShardId, term: Term, shard: &Shard) -> Self {
        let (now, config) = (cx.now, cx.config);
        // The old leader was also sent batches for partitions that it never got to open.
        let placed = cx.catalog.brief(id).partitions.into_iter().map(|it| (it.id, it.tenure.from));
        let opened = shard.bytes_taken().filter_map(|(id, _)| Some((id, shard.bounds(id)?.end)));
        Self {
            term,
            since: now,
            tail: Tail::new(config.seal.size / 2),
            confirmations: Confirmations::new(),
            mover: Mover::new(now, shard),
            gauge: TrafficGauge::new(now, shard),
            takeover: Takeover::new(now, placed.chain(opened)),
            sealer: Sealer::new(now, config.seal, shard),
            uploads: 0,
            upload_error: None,
            briefing: Briefing::new(shard),
            coordination: Coordination::new(now, term, shard),
        }
    }

    pub fn confirm_read(&mut self, now: Moment, may_wait: bool, key: ReadKey) {
        self.confirmations.wait(now, may_wait, Reader::Records(key));
    }

    pub fn group(
        &mut self,
        now: Moment,
        busy: bool,
        shard: &Shard,
        ticket: Ticket,
        request: GroupRequest,
    ) {
        if request.is_read() {
            self.confirmations.wait(now, busy, Reader::Group(ticket, Box::new(request)));
        } else {
            self.coordination.request(now, shard, ticket, request);
        }
    }

    pub fn applied(&mut self, now: Moment, shard: &Shard, applied: Applied) {
        match applied {
            Applied::Cut(to) => {
                self.tail.cut(now, shard, to);
                self.sealer.cut_applied(now, shard, to);
            }
            Applied::Group(outcome) => self.coordination.applied(now, shard, outcome),
            Applied::Sealed(range) => {
                self.sealer.sealed(range.to.index);
                self.mover.sealed(now, range.to.index);
            }
            Applied::Nothing => {}
        }
    }

    pub fn uploaded(&mut self, now: Moment, to: LogIndex, seal: Result<Seal, BucketError>) {
        self.upload_error = seal.as_ref().err().map(|error| (to, error.clone()));
        self.sealer.uploaded(now, to, seal.ok());
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        id: ShardId,
        incarnation: Incarnation,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        // An earlier leader's upload may seal the range, and then no retry clears the error.
        self.upload_error.take_if(|(to, _)| shard.range(*to).is_none());
        self.release_readers(cx, id, shard, replica);
        self.mover.poll(cx, id, self.term, shard, replica);
        self.gauge.poll(cx.now, shard);

        // The catalog's copy here may be too old to know this incarnation, and then has no say.
        if cx.catalog.shards().get(&id).is_some_and(|info| info.incarnation == incarnation) {
            self.follow_the_catalog(cx, id, shard, replica);
            self.seal(cx, id, incarnation, shard);
        }
        // After the brief, so that whoever leads next knows every topic that has a commit.
        let is_briefed = self.briefing.withheld_bytes().is_none();
        self.coordination.poll(cx, is_briefed, shard, replica);
        if replica.takes_proposals()
            && let Some(cut) = self.sealer.cut_if_due(cx.now, shard, replica.smallest_quota())
            && replica.propose(cut.encode()).is_err()
        {
            self.sealer.cut_refused();
        }
        let (log, term) = (LogId::Shard(id, incarnation), self.term);
        if let Some(range) = self.tail.poll(cx.now, shard) {
            cx.out.outbox.blocking_jobs.push(BlockingJob(Work::ReadBack { log, term, range }));
        }
        if self.tail.order_slab() {
            cx.out.outbox.blocking_jobs.push(BlockingJob(Work::TouchSlab { log, term }));
        }
    }

    pub fn next_wake(&self, replica: &Replica) -> Moment {
        if self.confirmations.has_confirmed(replica) {
            return Moment::START;
        }
        self.confirmations.ask_at().min(self.coordination.next_wake())
    }

    pub fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealer.unsealed_since().map_or(Duration::ZERO, |since| now - since)
    }

    pub fn trouble(&self, fullness: f64) -> Option<String> {
        let effect = (fullness > Room::SLOW_FROM).then(|| {
            format!("its log is {:.0}% full, so producers are held back", fullness * 100.0)
        });
        match (&self.upload_error, effect) {
            (Some((_, error)), Some(effect)) => Some(format!("cannot seal, and {effect}: {error}")),
            (Some((_, error)), None) => Some(format!("cannot seal: {error}")),
            (None, Some(effect)) => Some(format!("sealing is behind, and {effect}")),
            (None, None) => self.briefing.withheld_bytes().map(|bytes| {
                format!("its log has no room for a brief of {bytes} bytes; raise log.capacity")
            }),
        }
    }

    /// Answers everyone who was waiting for this lead.
    pub fn abdicate(self, cx: &mut Context, shard: ShardId) {
        self.coordination.abdicate(cx.out);
        for reader in self.confirmations.abandon() {
            match reader {
                Reader::Records(key) => cx.reads.confirmed(cx.now, key, None),
                Reader::Group(ticket, _) => {
                    cx.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader)))
                }
            }
        }
        cx.produces.refuse(self.mover.abdicate(), Refusal::NotLeader, cx.out);
        cx.reads.lead_lost(cx.now, shard);
    }

    fn release_readers(&mut self, cx: &mut Context, id: ShardId, shard: &Shard, replica: &Replica) {
        let confirmed = std::iter::from_fn(|| self.confirmations.next_confirmed(replica));
        for reader in confirmed.flatten() {
            match reader {
                Reader::Records(key) => cx.reads.confirmed(cx.now, key, Some(id)),
                // Without the names of its newest topics, their offsets would read as "none".
                Reader::Group(ticket, _) if cx.catalog.version() < shard.adopted() => {
                    cx.out.reply(ticket, Reply::Group(Err(Refusal::CatchingUp)));
                }
                Reader::Group(ticket, request) => {
                    self.coordination.request(cx.now, shard, ticket, *request);
                }
            }
        }
    }

    fn follow_the_catalog(
        &mut self,
        cx: &Context,
        id: ShardId,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        if replica.takes_proposals()
            && let Some(brief) = self.briefing.due(cx.now, cx.catalog, id)
        {
            self.takeover.follow(cx.now, &brief);
            self.briefing.offer(cx.now, brief, shard, replica);
        }
    }

    fn seal(&mut self, cx: &mut Context, id: ShardId, incarnation: Incarnation, shard: &Shard) {
        let Some(oldest) = shard.unsealed().front() else { return };
        // A catalog that lags behind the shard's own brief would hold up the next record.
        let recorded = cx.catalog.recorded_end(id).max(oldest.from);
        let class = |topic| cx.catalog.retention_class(topic);
        while let Some(step) = self.sealer.poll(cx.now, shard, &mut self.tail, recorded, class) {
            match step {
                SealStep::Upload(range, runs, pace) => {
                    // A term has one leader, so no one else can ever use this attempt's names.
                    self.uploads += 1;
                    let attempt = Attempt(self.term.0 << 32 | self.uploads);
                    let name = RangeName {
                        generation: cx.catalog.generation(),
                        shard: id,
                        incarnation,
                        from: range.from,
                        to: range.to.index,
                    };
                    let (term, age, checkpoint) = (self.term, range.age, range.after.clone());
                    let upload =
                        Transfer::Upload { term, name, attempt, runs, age, checkpoint, pace };
                    cx.out.outbox.bucket_jobs.push(BucketJob(upload));
                }
                SealStep::Record(seal) => {
                    cx.proposals.propose(cx.now, CatalogCommand::Seal(seal), Purpose::Unwatched);
                }
            }
        }
    }
}
