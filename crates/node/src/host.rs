//! One shard on this broker: its replica, its state, and the batches on their way through it.
//!
//! Invariant (P1, P5): a batch is acknowledged, and becomes visible, in the one step that applies
//! its committed entry.

use std::time::Duration;

use weir_group::GroupRequest;
use weir_log::{Entry, EntryKind};
use weir_records::{
    Batch, Incarnation, LogId, LogIndex, Moment, PartitionId, ShardId, Term, Ticket,
};
use weir_replica::Replica;
use weir_shard::{Applied, Intake, Shard, Verdict};

use crate::context::Context;
use crate::in_flight::{InFlight, OwnEntry};
use crate::job::{Finished, ReadBackError};
use crate::lead::Lead;
use crate::meters::Proposed;
use crate::outbox::Committed;
use crate::produces::Asker;
use crate::reads::ReadKey;
use crate::{LogReport, NodeConfig, Refusal, Reply};

/// Some clients retry only three times, 100 ms apart, so an instant refusal would exhaust them.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(3);
/// Shorter, because this broker may be the one that is cut off, and the client should look around.
const WAIT_FOR_A_LEADER: Duration = Duration::from_millis(700);
/// How long a deposed leader watches the log for the fate of what it had proposed.
const WAIT_FOR_FATE: Duration = Duration::from_millis(200);
/// At the usual pace this is 30 ms, so that a batch does not wait out one slow write or round trip
/// before its own can begin.
const ENTRIES_IN_FLIGHT: usize = 32;
/// This keeps an overload in the intake, and out of the disks' queues, where votes wait too.
const BYTES_IN_FLIGHT: u64 = 4 << 20;

pub(crate) struct Host {
    pub id: ShardId,
    pub incarnation: Incarnation,
    pub replica: Replica,
    /// Something changed that the other brokers should hear of at once.
    pub has_news: bool,
    quota: u64,
    shard: Shard,
    lead: Option<Lead>,
    intake: Intake<Asker>,
    in_flight: InFlight,
    next_entry_at: Moment,
    stepped_down_at: Moment,
    /// A term that it won with a log that ends before the shard's recorded history.
    outdated_in: Option<Term>,
}

impl Host {
    pub fn new(id: ShardId, incarnation: Incarnation, replica: Replica, quota: u64) -> Self {
        Self {
            id,
            incarnation,
            replica,
            has_news: false,
            quota,
            shard: Shard::restore(LogIndex(0), Shard::first_checkpoint()).expect("just encoded"),
            lead: None,
            intake: Intake::default(),
            in_flight: InFlight::default(),
            next_entry_at: Moment::START,
            stepped_down_at: Moment::START,
            outdated_in: None,
        }
    }

    pub fn log(&self) -> LogId {
        LogId::Shard(self.id, self.incarnation)
    }

    pub fn quota(&self) -> u64 {
        self.quota
    }

    pub fn set_quota(&mut self, quota: u64) {
        self.quota = quota;
        self.replica.set_quota(quota);
    }

    pub fn led(&mut self) -> Option<(&Shard, &mut Lead)> {
        Some((&self.shard, self.lead.as_mut()?))
    }

    pub fn leading_since(&self) -> Option<Moment> {
        self.lead.as_ref().map(|lead| lead.since)
    }

    #[inline]
    pub fn produce(
        &mut self,
        now: Moment,
        to: PartitionId,
        batch: Batch,
        asker: Asker,
    ) -> Result<(), Asker> {
        self.intake.push(now, to, batch, asker)
    }

    /// False if this broker does not lead, so that no confirmation will come.
    pub fn confirm_read(&mut self, now: Moment, is_patient: bool, key: ReadKey) -> bool {
        let may_wait = is_patient || self.is_busy(now);
        self.lead.as_mut().map(|lead| lead.confirm_read(now, may_wait, key)).is_some()
    }

    pub fn group(&mut self, cx: &mut Context, ticket: Ticket, request: GroupRequest) {
        let busy = self.is_busy(cx.now);
        match &mut self.lead {
            Some(lead) => lead.group(cx.now, busy, &self.shard, ticket, request),
            None => cx.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader))),
        }
    }

    pub fn finished(&mut self, now: Moment, finished: Finished) {
        match finished {
            Finished::Entries(id, entries) => self.replica.read_done(now, id, entries),
            Finished::ReadBack { term, to, contents } => {
                if let Err(ReadBackError::Log(weir_log::ReadError::Damaged)) = contents {
                    self.replica.report_damage(now);
                }
                if let Some(lead) = self.lead_of(term) {
                    lead.tail.read_back(now, to, contents.ok());
                }
            }
            Finished::Slab(term, slab) => {
                if let Some(lead) = self.lead_of(term) {
                    lead.tail.add_slab(slab);
                }
            }
            Finished::Uploaded { term, to, seal } => {
                if let Some(lead) = self.lead_of(term) {
                    lead.uploaded(now, to, seal);
                }
            }
            Finished::CatalogEncoded(..) | Finished::SeedDownloaded(_) => {}
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.apply_committed(cx);
        self.step_down_if_outdated(cx);
        if let Some(lead) = &mut self.lead {
            // Before any batch, so that a partition exists by the time that its first one applies.
            lead.poll(cx, self.id, self.incarnation, self.quota, &self.shard, &mut self.replica);
            self.propose_batches(cx);
            self.apply_committed(cx);
        }
        self.refuse_the_overdue(cx);
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        let lead = self.lead.as_ref().map_or(Moment::NEVER, |lead| lead.next_wake(&self.replica));
        let entry = self.next_entry_at.max(self.intake.slowed_until());
        let entry = if self.intake.is_empty() || entry <= now { Moment::NEVER } else { entry };
        self.replica.next_wake().min(lead).min(entry)
    }

    /// What to announce, if this broker leads.
    pub fn report(&self, now: Moment, config: &NodeConfig) -> Option<LogReport> {
        let lead = self.lead.as_ref()?;
        Some(LogReport {
            unsealed_bytes: self.unsealed_bytes(),
            unsealed_ms: lead.unsealed_for(now).as_millis() as u64,
            traffic: lead.gauge.traffic.clone(),
            ..LogReport::of(now, config.me, lead.term, &self.replica)
        })
    }

    pub fn trouble(&self) -> Option<String> {
        if self.outdated_in.is_some() && self.outdated_in == self.replica.leading() {
            let why = "its log ends before what the bucket holds, so its disks are old copies";
            return Some(format!("{why}; put the newer ones back, or revive the shard"));
        }
        let own = self.replica.trouble().map(|trouble| trouble.to_string());
        own.or_else(|| self.lead.as_ref()?.trouble(self.replica.fullness()))
    }

    /// This broker no longer holds the replica.
    pub fn close(mut self, cx: &mut Context) {
        self.step_down(cx);
        self.in_flight.lose_track(cx);
        cx.produces.refuse(self.intake.expire(cx.now, Duration::ZERO), Refusal::NotLeader, cx.out);
        cx.out.disown_writes(self.log());
    }

    fn apply_committed(&mut self, cx: &mut Context) {
        let log = self.log();
        for committed in cx.out.poll_replica(cx.now, log, &mut self.replica) {
            match committed {
                Committed::Apply(entry) => self.apply(cx, &entry),
                Committed::Restore(checkpoint) => {
                    self.step_down(cx);
                    self.in_flight.lose_track(cx);
                    self.shard = Shard::restore(checkpoint.position.index, checkpoint.state)
                        .unwrap_or_else(|error| panic!("the checkpoint of {log} is {error}"));
                }
            }
        }
        if self.lead.as_ref().is_some_and(|lead| self.replica.leading() != Some(lead.term)) {
            self.step_down(cx);
        }
    }

    fn apply(&mut self, cx: &mut Context, entry: &Entry) {
        let (log, position) = (self.log(), entry.position);
        if self.lead.as_ref().is_some_and(|lead| lead.term != position.term) {
            self.step_down(cx);
        }
        let mut askers = self.in_flight.committed(cx, position).into_iter();

        let applied = self.shard.apply(entry, |partition, batch, verdict| {
            if let Some(lead) = &mut self.lead {
                lead.tail.keep(partition, batch, verdict, position.term);
                cx.reads.wake_watchers(partition);
            }
            if let Some(asker) = askers.next() {
                let result = match (verdict, &mut self.lead) {
                    (Verdict::Appended(at, _) | Verdict::Duplicate(at), _) => Ok(at),
                    (Verdict::Refused(Refusal::NotLeader), Some(lead)) => {
                        return lead.mover.hold(cx.now, partition, asker);
                    }
                    (Verdict::Refused(refusal), Some(lead)) if let Some(by) = batch.sequence() => {
                        Err(lead.takeover.excuse(cx.now, partition, by.producer, refusal))
                    }
                    (Verdict::Gap(fifth_last), Some(lead))
                        if let Some(by) = batch.sequence()
                            && lead.takeover.is_inherited(partition, fifth_last) =>
                    {
                        let refusal = Refusal::OutOfOrder;
                        Err(lead.takeover.excuse(cx.now, partition, by.producer, refusal))
                    }
                    (Verdict::Gap(_), _) => Err(Refusal::OutOfOrder),
                    (Verdict::Refused(refusal), _) => Err(refusal),
                };
                cx.produces.settle(asker, result, cx.out);
            }
        });
        let applied =
            applied.unwrap_or_else(|e| panic!("entry {} of {log} is {e}", position.index));

        if let Applied::Sealed(range) = &applied {
            self.replica.truncate(range.to, range.after.clone());
            self.has_news |= self.lead.is_some() && self.unsealed_bytes() == 0;
        }
        let opens_a_term = entry.kind == EntryKind::Command && entry.data.is_empty();
        if let Some(lead) = &mut self.lead {
            lead.applied(cx.now, &self.shard, applied);
        } else if opens_a_term && self.replica.leading() == Some(position.term) {
            tracing::info!(%log, term = %position.term, "leading");
            cx.out.meters.elections += 1;
            self.lead = Some(Lead::new(cx, self.id, position.term, &self.shard));
            self.has_news = true;
        }
    }

    fn propose_batches(&mut self, cx: &mut Context) {
        while self.may_propose(cx.now) {
            let Some(lead) = &mut self.lead else { return };
            // It would hold up every batch behind it, and its producer would send it for ever.
            if let Some(asker) = self.intake.drop_too_large(self.replica.smallest_quota()) {
                cx.produces.settle(asker, Err(Refusal::TooLarge), cx.out);
                continue;
            }
            let fullness = self.replica.fullness();
            let Some(packed) = self.intake.pack(cx.now, fullness, self.quota) else { break };
            lead.confirmations.ask(&mut self.replica);
            self.has_news |= self.unsealed_bytes() == 0;
            // A producer that waits for each acknowledgement has nobody to share an entry with.
            let is_shared = packed.askers.len() > 1;
            self.next_entry_at = cx.now + cx.config.entry_pace * u32::from(is_shared);

            let (bytes, askers) = (packed.data.len() as u64, packed.askers);
            let proposed = Proposed { since: packed.since, at: cx.now };
            match self.replica.propose(packed.data) {
                Ok(position) => self.in_flight.push(OwnEntry { position, bytes, askers, proposed }),
                Err(_) => cx.produces.refuse(askers, Refusal::NotLeader, cx.out),
            }
        }
        if let Some(lead) = self.lead.as_mut().filter(|l| l.confirmations.ask_at() <= cx.now) {
            lead.confirmations.ask(&mut self.replica);
        }
    }

    fn may_propose(&self, now: Moment) -> bool {
        !self.intake.is_empty()
            && (now >= self.next_entry_at || self.intake.fills_an_entry())
            && self.in_flight.len() < ENTRIES_IN_FLIGHT
            && self.in_flight.bytes() < BYTES_IN_FLIGHT
            && self.shard.is_writable()
            && self.replica.takes_proposals()
    }

    fn refuse_the_overdue(&mut self, cx: &mut Context) {
        if self.lead.is_none() && cx.now - self.stepped_down_at >= WAIT_FOR_FATE {
            self.in_flight.lose_track(cx);
        }
        if self.intake.is_empty() {
            return;
        }
        let successor = cx.directory.leader(self.log());
        let successor =
            successor.filter(|l| l.broker != cx.config.me && l.term >= self.replica.term());
        let (patience, refusal) = match &self.lead {
            Some(_) if self.shard.is_writable() => (WAIT_FOR_ROOM, Refusal::LogFull),
            Some(_) => (WAIT_FOR_ROOM, Refusal::ReadOnly),
            None if successor.is_some() => (Duration::ZERO, Refusal::NotLeader),
            None => (WAIT_FOR_A_LEADER, Refusal::NoMajority),
        };
        cx.produces.refuse(self.intake.expire(cx.now, patience), refusal, cx.out);
    }

    /// A true leader has applied every cut that was recorded. One that has not was deposed, or was
    /// elected by disks that all went back in time, and would hand out sealed offsets again (P3).
    fn step_down_if_outdated(&mut self, cx: &mut Context) {
        if self.lead.is_some() && cx.catalog.recorded_end(self.id) > self.shard.last_cut() {
            self.outdated_in = self.replica.leading();
            self.step_down(cx);
        }
    }

    fn step_down(&mut self, cx: &mut Context) {
        let Some(lead) = self.lead.take() else { return };
        tracing::info!(log = %self.log(), term = %lead.term, "no longer leading");
        lead.abdicate(cx, self.id);
        (self.stepped_down_at, self.has_news) = (cx.now, true);
    }

    fn lead_of(&mut self, term: Term) -> Option<&mut Lead> {
        self.lead.as_mut().filter(|lead| lead.term == term)
    }

    fn is_busy(&self, now: Moment) -> bool {
        now - self.next_entry_at < Duration::from_millis(2)
    }

    /// Counts what is in flight too, so that the news travels ahead of the acknowledgement.
    fn unsealed_bytes(&self) -> u64 {
        self.shard.unsealed_bytes() + self.in_flight.bytes()
    }
}
