//! Fills one machine's outbox, and remembers which of its writes wait for which flush.
//!
//! Invariant: the disk records a cluster version before it holds anything of that version. Each
//! machine sees to that for its own writes, since another's may reach the log later.

use std::collections::VecDeque;

use weir_catalog::Command;
use weir_health::Activity;
use weir_log::{Change, Checkpoint, Entry};
use weir_raft::{DamageNews, Effect, RaftEvent, Replica, WriteId};
use weir_types::{BrokerId, ClusterVersion, DAMAGE, Incarnation, LogId, Moment, ShardId, Ticket};

use crate::interface::message::{Body, Relayed};
use crate::interface::outbox::{ReplySlot, Transfer};
use crate::interface::query::Query;
use crate::interface::shard_event::Purpose;
use crate::{
    Address, Answers, Appended, Envelope, Event, Refusal, RouterId, ShardEvent, ShardNews,
};
use crate::{BlockingJob, BucketJob, Flush, FlushId, NodeMetrics, Outbox, PeerMessage, Reply};

/// Room is made for so many at once, since a busy shard answers that many batches of a router in a turn.
const USUAL_ANSWERS: usize = 256;

pub struct Output {
    me: BrokerId,
    owner: Address,
    pub outbox: Outbox,
    pub metrics: NodeMetrics,
    /// Since the last probes were sent.
    pub activity: Activity,
    /// What is written and sent may be of this cluster version, and of no later one.
    pub version: ClusterVersion,
    /// The footprints of all the entries that it has written.
    pub appended_bytes: u64,
    last_flush: FlushId,
    flushed: FlushId,
    unflushed: VecDeque<Unflushed>,
    /// Empty between polls, and kept only for its memory.
    effects: Vec<Effect>,
}

/// A replica's write that is not yet durable.
struct Unflushed {
    flush: FlushId,
    log: LogId,
    write: WriteId,
    asked: Moment,
}

/// What a replica hands to its state machine.
pub enum Committed {
    Restore(Checkpoint),
    Apply(Entry),
}

impl Output {
    /// The disk must have been asked to record `version` already.
    pub fn new(me: BrokerId, owner: Address, version: ClusterVersion) -> Self {
        let (outbox, metrics, appended_bytes, last_flush, flushed, unflushed, effects) =
            Default::default();
        Self {
            me,
            owner,
            outbox,
            activity: Activity::default(),
            metrics,
            version,
            appended_bytes,
            last_flush,
            flushed,
            unflushed,
            effects,
        }
    }

    /// Of no real broker, for the machines' own tests.
    pub fn for_test() -> Self {
        Self::new(BrokerId(u16::MAX), Address::Node, ClusterVersion::default())
    }

    pub fn raise_version(&mut self, version: ClusterVersion) {
        if version > self.version {
            self.version = version;
            self.write(LogId::Catalog, Change::Upgrade(version));
        }
    }

    /// Tells a producer what became of one batch.
    #[inline]
    pub fn answer(&mut self, ReplySlot(ticket): ReplySlot, result: Result<Appended, Refusal>) {
        if let Err(why) = result {
            self.metrics.refused(why);
        }
        let batches = &mut self.answers_for(ticket).batches;
        if batches.capacity() == 0 {
            batches.reserve(USUAL_ANSWERS);
        }
        batches.push((ticket, result));
    }

    pub fn refuse(&mut self, slots: impl IntoIterator<Item = ReplySlot>, why: Refusal) {
        slots.into_iter().for_each(|slot| self.answer(slot, Err(why)));
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Reply::Group(Err(why)) | Reply::Catalog(Err(why)) | Reply::ProducerId(Err(why)) =
            &reply
        {
            self.metrics.refused(*why);
        }
        self.answers_for(ticket).replies.push((ticket, reply));
    }

    /// This broker does not lead the shard.
    pub fn refuse_query(&mut self, ticket: Ticket, query: Query) {
        let why = Refusal::NotLeader;
        let reply = match query {
            Query::Fetch(fetch, _) => {
                fetch.partitions.iter().for_each(|_| self.metrics.refused(why));
                Reply::Fetched(vec![Err(why); fetch.partitions.len()])
            }
            Query::Lookup(searches) => Reply::Found(vec![Err(why); searches.len()]),
        };
        self.reply(ticket, reply);
    }

    #[inline]
    fn answers_for(&mut self, ticket: Ticket) -> &mut Answers {
        let (router, all) = (RouterId::of(ticket), &mut self.outbox.answers);
        let place = all.iter().position(|(to, _)| *to == router).unwrap_or_else(|| {
            all.push((router, Answers::default()));
            all.len() - 1
        });
        &mut all[place].1
    }

    /// `to` may be this broker.
    pub fn send(&mut self, to: BrokerId, body: Body) {
        let message = PeerMessage { version: self.version, body };
        if to == self.me {
            self.outbox.mail.push(Envelope::message(to, message));
        } else {
            self.outbox.messages.push((to, message));
        }
    }

    /// Through a third broker, if one is given.
    pub fn send_via(&mut self, via: Option<BrokerId>, to: BrokerId, body: Body) {
        let Some(via) = via else { return self.send(to, body) };
        self.send(via, Body::Relayed(Relayed { from: self.me, to, body: Box::new(body) }));
    }

    pub fn tell_shard(&mut self, shard: ShardId, event: ShardEvent) {
        self.outbox.mail.push(event.to(shard));
    }

    pub fn tell_node(&mut self, news: ShardNews) {
        let Address::Shard(shard) = self.owner else { unreachable!("only a shard does this") };
        self.outbox.mail.push(Event::Shard(shard, news).into());
    }

    /// A shard's command for the catalog, which the node sees into its log.
    pub fn propose(&mut self, command: Command, purpose: Purpose) {
        self.tell_node(ShardNews::Propose(Box::new(command), purpose));
    }

    pub fn start(&mut self, job: BlockingJob) {
        self.outbox.blocking_jobs.push(job);
    }

    pub fn transfer(&mut self, job: BucketJob) {
        self.outbox.bucket_jobs.push(job);
    }

    /// Passes on a replica's messages, writes and reads, and returns what it has committed.
    pub fn poll_replica(
        &mut self,
        now: Moment,
        log: LogId,
        incarnation: Incarnation,
        replica: &mut Replica,
    ) -> Vec<Committed> {
        let mut effects = std::mem::take(&mut self.effects);
        let mut committed = Vec::new();
        replica.poll(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Send(to, message) => {
                    self.send(to, Body::Replica(log, incarnation, message))
                }
                Effect::Write(write, change) => {
                    let flush = self.write(log, change);
                    self.unflushed.push_back(Unflushed { flush, log, write, asked: now });
                }
                Effect::Read { id, from, through, max_bytes } => {
                    self.start(BlockingJob::Entries { log, id, from, through, max_bytes });
                }
                Effect::Restore(checkpoint) => committed.push(Committed::Restore(checkpoint)),
                Effect::Apply(entry) => committed.push(Committed::Apply(entry)),
                Effect::Tell(term, event) => {
                    tracing::info!(%log, %term, "{event}");
                    if let RaftEvent::Transferring { to, why } = event {
                        let (quota, fullness) = (replica.smallest_quota(), replica.fullness());
                        self.outbox.transfer =
                            Some(Transfer { log, term, to, why, quota, fullness });
                    }
                }
            }
        }
        self.effects = effects;
        if let Some(news) = replica.take_damage_news() {
            self.note_damage(log, news, replica);
        }
        committed
    }

    #[cold]
    fn note_damage(&mut self, log: LogId, news: DamageNews, replica: &Replica) {
        let (DamageNews { found, repaired }, left) = (news, replica.damage().parts());
        self.metrics.damage_found += found;
        self.metrics.damage_repaired += repaired;
        if found > 0 {
            let first = replica.damage().first_entry().map(|index| index.0);
            tracing::warn!(target: DAMAGE, %log, parts = found, first, "found damage in the log; check the disk");
        }
        if repaired > 0 && left == 0 {
            tracing::info!(target: DAMAGE, %log, "the damage in the log is repaired");
        }
    }

    /// A later replica of the same log must not take this one's writes for its own.
    pub fn disown_writes(&mut self, log: LogId) {
        self.unflushed.retain(|write| write.log != log);
    }

    /// Deletes the log from the disk.
    pub fn remove(&mut self, log: LogId) {
        self.disown_writes(log);
        self.write(log, Change::Remove);
    }

    /// The next write that `through` has made durable.
    pub fn next_flushed(&mut self, now: Moment, through: FlushId) -> Option<(LogId, WriteId)> {
        assert!(through <= self.last_flush, "the log finishes only flushes that were asked for");
        self.flushed = through;
        let Unflushed { log, write, asked, .. } =
            self.unflushed.pop_front_if(|write| write.flush <= through)?;
        self.metrics.log_write.record(now - asked, 1);
        self.activity.wrote(now - asked);
        Some((log, write))
    }

    /// A write that has yet to end counts for as long as it has taken.
    pub fn take_activity(&mut self, now: Moment) -> Activity {
        self.unflushed.front().inspect(|write| self.activity.wrote(now - write.asked));
        std::mem::take(&mut self.activity)
    }

    pub fn is_flushed(&self, flush: FlushId) -> bool {
        flush <= self.flushed
    }

    /// Like `write`, but ahead of all else that this turn has written, save a new cluster version.
    pub fn write_first(&mut self, log: LogId, change: Change) -> FlushId {
        let id = self.write(log, change);
        let changes = &mut self.outbox.flush.as_mut().expect("it has just written").changes;
        let upgrade = changes.iter().rposition(|(_, it)| matches!(it, Change::Upgrade(_)));
        changes[upgrade.map_or(0, |at| at + 1)..].rotate_right(1);
        id
    }

    pub fn write(&mut self, log: LogId, change: Change) -> FlushId {
        if let Change::Append(entries) = &change {
            self.appended_bytes += entries.iter().map(Entry::footprint).sum::<u64>();
        }
        let flush = self.outbox.flush.get_or_insert_with(|| {
            self.last_flush.0 += 1;
            Flush { id: self.last_flush, changes: Vec::new() }
        });
        flush.changes.push((log, change));
        flush.id
    }
}
