//! Fills the outbox, and remembers which replica waits for which flush.
//!
//! All that the replicas write in one turn goes into one flush, so that they share one sync.

use std::collections::VecDeque;

use weir_health::Activity;
use weir_log::{Change, Checkpoint, Entry};
use weir_raft::{DamageNews, Effect, Replica, WriteId};
use weir_types::{BrokerId, ClusterVersion, Incarnation, LogId, Moment, Ticket};

use crate::interface::message::Body;
use crate::{BlockingJob, BucketJob, Flush, FlushId, NodeMetrics, Outbox, PeerMessage, Reply};

#[derive(Default)]
pub(crate) struct Output {
    pub outbox: Outbox,
    pub metrics: NodeMetrics,
    /// Since the last probes were sent.
    pub activity: Activity,
    /// What is written and sent may be of this cluster version, and of no later one.
    pub version: ClusterVersion,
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
pub(crate) enum Committed {
    Restore(Checkpoint),
    Apply(Entry),
}

impl Output {
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Reply::Group(Err(why)) | Reply::Catalog(Err(why)) | Reply::ProducerId(Err(why)) =
            &reply
        {
            self.metrics.refused(*why);
        }
        self.outbox.replies.push((ticket, reply));
    }

    pub fn send(&mut self, to: BrokerId, body: Body) {
        self.outbox.messages.push((to, PeerMessage { version: self.version, body }));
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
                Effect::Tell(term, event) => tracing::info!(%log, %term, "{event}"),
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
            tracing::warn!(%log, parts = found, first, "found damage in the log; check the disk");
        }
        if repaired > 0 && left == 0 {
            tracing::info!(%log, "the damage in the log is repaired");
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

    pub fn write(&mut self, log: LogId, change: Change) -> FlushId {
        let flush = self.outbox.flush.get_or_insert_with(|| {
            self.last_flush.0 += 1;
            Flush { id: self.last_flush, changes: Vec::new() }
        });
        flush.changes.push((log, change));
        flush.id
    }
}
