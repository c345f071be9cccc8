//! One shard on one broker, as a state machine of its own.
//!
//! Every broker has one for each shard of the cluster. It sleeps while the broker has no part in the
//! shard. Otherwise it holds the replica, and answers the shard's clients if that leads, or some fetches if it follows.
//!
//! | module | its job |
//! |---|---|
//! | `replica` | the Raft replica and its ledger, and the batches on their way through them |
//! | `leader` | what only the leader does; its fetches and lookups wait in `reads` |
//! | `follower` | what a follower does while it has readers; their fetches wait in `reads` too |
//! | `proxy` | a follower stands in for its leader, for the clients in its zone |
//! | `groups`, `commits` | a group's request on its way to the coordinator |
//! | `transactions` | a transaction's request or write on its way to the leader |
//! | `placement`, `seeds`, `tombstones`, `hand_backs` | starts, steers and drops the replica as the catalog says |
//! | `revival` | goes on from this broker's log when the majority is lost |
//! | `traffic` | measures a leader's load, for the planner |
//! | `credit`, `status` | what it asks of the node, and tells it |
//!
//! Invariant: nothing else writes the shard's logs on this disk, or touches its replica. It knows the
//! catalog and the other brokers only from the node's views, which may lag.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod commits;
mod credit;
mod follower;
mod forwarding;
mod groups;
mod hand_backs;
mod inflating;
mod leader;
mod placement;
mod proxy;
mod reads;
mod replica;
mod revival;
mod revival_pause;
mod revival_rest;
mod seeds;
mod tombstones;
mod traffic;
mod transactions;
mod turn;
mod uploader;
mod withdrawals;

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_log::{CleanStop, Recovered};
use weir_machine::LedShard;
use weir_machine::interface::job::{Finished, UploadOwner};
use weir_machine::interface::machine::next_housekeeping;
use weir_machine::interface::message::Body;
use weir_machine::interface::shard_event::Produce;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::interface::shard_status::ReplicaStatus;
use weir_machine::interface::shard_status::ShardStatus;
use weir_machine::output::Output;
use weir_machine::quotas::Grant;
use weir_machine::{
    Address, Done, Machine, NodeConfig, Outbox, PeerMessage, Refusal, Sample, ShardEvent,
    ShardNews, View,
};
use weir_shard::Room;
use weir_types::{BrokerId, LogId, Moment, Offset, PartitionId, ShardId};

use self::commits::Commits;
use self::credit::Credit;
use self::forwarding::Forwarding;
use self::placement::Placement;
use self::proxy::Proxying;
use self::replica::ShardReplica;
use self::revival::Revivals;
use self::turn::Turn;
use self::withdrawals::Withdrawals;

/// In batches.
const PREFETCH_AHEAD: usize = 8;

pub struct ShardMachine {
    id: ShardId,
    placement: Placement,
    commits: Commits,
    forwarding: Forwarding,
    proxying: Proxying,
    withdrawals: Withdrawals,
    revivals: Revivals,
    /// The one whose proof the node is trying to claim.
    clean_stop: Option<CleanStop>,
    housekeeping_at: Moment,
    has_news: bool,
    batches_seen: u64,
    around: Surroundings,
}

/// What a [`Turn`] is made from.
struct Surroundings {
    config: Arc<NodeConfig>,
    view: Arc<View>,
    credit: Credit,
    out: Output,
}

impl ShardMachine {
    /// `recovered` is what the disk holds of the shard. Its replica needs no catalog to rejoin.
    pub fn new(
        now: Moment,
        id: ShardId,
        config: Arc<NodeConfig>,
        view: Arc<View>,
        grant: Grant,
        recovered: BTreeMap<LogId, Recovered>,
    ) -> Self {
        let out = Output::new(config.me, Address::Shard(id), view.own.version);
        let commits = Commits::new(id, config.boot_id);
        let mut around = Surroundings { config, view, credit: Credit::new(grant), out };
        Self {
            id,
            placement: Placement::open(&mut around.turn(now), id, recovered),
            commits,
            forwarding: Forwarding::default(),
            proxying: Proxying::default(),
            withdrawals: Withdrawals::default(),
            revivals: Revivals::default(),
            clean_stop: None,
            housekeeping_at: now,
            has_news: false,
            batches_seen: 0,
            around,
        }
    }

    pub fn status(&mut self, now: Moment) -> ShardStatus {
        let turn = self.around.turn(now);
        let replica = self.placement.replica.as_ref().map(|replica| ReplicaStatus {
            log: replica.log(),
            report: replica.report(now, turn.config),
            holding: replica.holding(),
            archived: (replica.shard().sealed_through(), replica.shard().newest_archived_topic()),
            follows: replica.raft.leader().filter(|_| replica.raft.caught_up()),
            awaited: replica.raft.awaited(),
            has_met_a_voter: replica.raft.has_met_a_voter(),
            failed_put: replica.failed_put(),
            awaits_clean_stop: self.clean_stop.is_some_and(|it| replica.raft.awaits_claim_of(it)),
            would_transfer_to_preferred: self.placement.due_preferred_leader(&turn).is_some(),
        });
        ShardStatus {
            is_news: std::mem::take(&mut self.has_news),
            replica,
            activity: turn.out.take_activity(now),
            troubles: self.placement.troubles(),
            reviving: self.revivals.under_way(),
        }
    }

    /// Puts each batch in the proposal queue.
    fn produce(&mut self, now: Moment, Produce { routed_by, batches, frames }: Produce) {
        let Surroundings { view, out, .. } = &mut self.around;
        let may_have_moved = view.catalog.version() != routed_by;
        // A topic that is brought back under another name must not get the records of its old name's heir.
        let may_be_renamed = |partition: PartitionId, replica: &ShardReplica| {
            let topic = may_have_moved.then(|| view.catalog.topic_by_id(partition.topic)).flatten();
            topic.is_some_and(|it| it.lifecycle.version() > routed_by)
                || replica.shard().may_have_renamed_since(view.catalog.version())
        };
        let mut frames = frames.into_iter().peekable();
        let mut batches = batches.into_iter();
        for place in 0.. {
            let Some((partition, batch, slot)) = batches.next() else { break };
            // Its header is still in the cache of the router's processor.
            if let Some((_, later, _)) = batches.as_slice().get(PREFETCH_AHEAD) {
                weir_types::prefetch_start(later.bytes(), weir_types::HEADER_BYTES);
            }
            self.batches_seen += 1;
            let frame = frames.next_if(|it| it.0 == place).map(|it| it.1);
            let framing = weir_shard::Framing { number: self.batches_seen, frame };
            let shard =
                if may_have_moved { view.catalog.shard_of(partition) } else { Some(self.id) };
            match (shard, &mut self.placement.replica) {
                (Some(shard), Some(replica))
                    if shard == self.id && !may_be_renamed(partition, replica) =>
                {
                    if batch.may_be_proxied() {
                        replica.note_proxied(routed_by);
                    }
                    if let Err((slot, why)) = replica.produce(now, partition, batch, slot, framing)
                    {
                        out.answer(slot, Err(why));
                    }
                }
                (Some(_), _) => out.answer(slot, Err(Refusal::NotLeader)),
                // Whoever routed it has the topic, and this copy of the catalog is yet to get it.
                (None, _) if view.catalog.version() < routed_by => {
                    out.answer(slot, Err(Refusal::NotLeader))
                }
                (None, _) => out.answer(slot, Err(Refusal::UnknownPartition)),
            }
        }
    }

    fn receive(&mut self, now: Moment, from: BrokerId, PeerMessage { version, body }: PeerMessage) {
        let Surroundings { config, view, out, .. } = &mut self.around;
        if view.own.is_isolated && from != config.me {
            return;
        }
        if version > out.version {
            // Only the node can tell whether a version that is too new should stop the broker.
            out.tell_node(ShardNews::Version(from, version));
            if version > config.info.knows {
                return;
            }
            out.raise_version(version);
        }
        match body {
            Body::Replica(log, _, message) => {
                if let Some(replica) = self.placement.replica_of(log) {
                    replica.raft.receive(now, from, message);
                }
            }
            Body::AskEnds(log, request) => {
                if let Some(replica) = self.placement.replica_of(log) {
                    replica.tell_ends(now, from, request);
                }
            }
            Body::Proxy(log, message) => self.receive_proxied(now, from, log, *message),
            Body::AskOffsets(id, asked) => self.take_forwarded(now, from, id, *asked),
            Body::Offsets(id, topics, answer) => self.take_answer(id, topics, answer),
            Body::Transactions(notes) => self.take_notes(now, notes),
            Body::Ends(response) => self.commits.answered(now, response),
            _ => unreachable!("it is addressed to the node"),
        }
    }

    fn finished(&mut self, now: Moment, Done(log, finished): Done) {
        match (finished, self.placement.replica_of(log)) {
            (Finished::Entries(id, entries), Some(replica)) => {
                replica.raft.read_done(now, id, entries);
            }
            (Finished::CheckpointDownloaded(source, state), Some(replica)) => {
                replica.checkpoint_downloaded(now, source, state);
            }
            (Finished::CheckpointEncoded(at, state), Some(replica)) => {
                replica.checkpoint_encoded(at, state);
            }
            (Finished::CheckpointDecoded(at, shard), Some(replica)) => {
                replica.checkpoint_decoded(at, shard);
            }
            (Finished::CheckpointRebuilt(at, state), Some(replica)) => {
                replica.checkpoint_rebuilt(now, at, state);
            }
            (Finished::Digested(at, digest), Some(replica)) => replica.digested(at, digest),
            (Finished::ForTail(owner, finished), Some(replica)) => {
                replica.finished(now, owner, finished);
            }
            (Finished::ForGroups(term, finished), Some(replica)) => {
                replica.finished_for_groups(now, term, finished);
            }
            (Finished::SeedDownloaded(state), _) => {
                self.placement.seeds.downloaded(now, log, state)
            }
            (Finished::ForRevival(finished), _) => {
                self.housekeeping_at = now;
                self.revivals.finished(now, log, finished);
            }
            (Finished::Uploaded(uploaded), replica) if uploaded.owner == UploadOwner::Revival => {
                let seal = match replica {
                    Some(replica) => replica.uploader.finished(*uploaded),
                    None => uploaded.seal,
                };
                self.housekeeping_at = now;
                self.revivals.uploaded(now, log, seal);
            }
            (Finished::Uploaded(uploaded), Some(replica)) => replica.uploaded(now, *uploaded),
            // Its replica has been dropped, or the job has no result.
            _ => {}
        }
    }

    /// Returns whether there is a reason to do it again, even if no new view comes.
    fn housekeeping(&mut self, now: Moment) -> bool {
        let turn = &mut self.around.turn(now);
        self.placement.follow_the_view(turn);
        self.revivals.poll(turn, self.placement.replica.as_mut());
        self.placement.is_active(turn) || !self.revivals.is_empty()
    }

    fn poll_replica(&mut self, now: Moment) {
        if std::mem::take(&mut self.placement.has_started_a_replica) {
            self.around.credit.replica_started();
        }
        let Some(replica) = &mut self.placement.replica else { return };
        replica.poll(&mut self.around.turn(now));
        if self.around.credit.enforce(&mut replica.raft, &self.around.out) {
            replica.poll(&mut self.around.turn(now));
        }
        replica.answer_reads(&mut self.around.turn(now));
        if replica.raft.take_superseded() {
            self.around.out.tell_node(ShardNews::Superseded);
        }
        self.has_news |= std::mem::take(&mut replica.has_news);
    }

    fn is_stopped(&self) -> bool {
        self.around.view.too_old_for.is_some()
    }
}

impl Machine for ShardMachine {
    type Event = ShardEvent;

    fn address(&self) -> Address {
        Address::Shard(self.id)
    }

    fn see(&mut self, view: Arc<View>) {
        if view.too_old_for.is_none() {
            self.around.out.raise_version(view.own.version);
        }
        self.around.view = view;
        self.housekeeping_at = Moment::START;
    }

    fn handle(&mut self, now: Moment, event: ShardEvent) {
        if self.is_stopped() {
            return;
        }
        match (event, &mut self.placement.replica) {
            (ShardEvent::Produce(produce), _) => {
                self.withdrawals.spare(&produce);
                self.produce(now, produce)
            }
            (ShardEvent::Tick(pace), Some(replica)) => replica.tick(now, pace),
            (ShardEvent::ProduceInTransaction(produce), _) => {
                let (from, produce, since) = *produce;
                self.withdrawals.spare(&produce);
                self.produce_in_transaction(now, from, produce, since)
            }
            (ShardEvent::Withdraw(requests), _) => self.withdrawals.add(requests),
            (ShardEvent::Transaction(ticket, request), _) => {
                self.transaction(now, ticket, *request)
            }
            (ShardEvent::Read(ticket, query), replica) => match replica {
                Some(replica) => replica.read(&mut self.around.turn(now), ticket, query),
                None => self.around.out.refuse_query(ticket, query),
            },
            (ShardEvent::LookUpAnywhere(ticket, routed_by, lookups), _) => {
                self.look_up_anywhere(now, ticket, routed_by, lookups)
            }
            (ShardEvent::EndWait(ticket), Some(replica)) => replica.end_wait(now, ticket),
            (ShardEvent::Group(ticket, request), _) => self.group(now, ticket, *request),

            (ShardEvent::Message(from, message), _) => self.receive(now, from, message),
            (ShardEvent::Flushed(through), _) => {
                while let Some((log, write)) = self.around.out.next_flushed(now, through) {
                    if let Some(replica) = self.placement.replica_of(log) {
                        replica.raft.written(now, write);
                    }
                }
            }
            (ShardEvent::Done(done), _) => self.finished(now, done),

            (ShardEvent::Grant(grant), _) => self.around.credit.granted(grant),
            (ShardEvent::Settled(Purpose::Seed(log), outcome), _) => {
                self.placement.seed_claimed(&mut self.around.turn(now), log, *outcome);
                self.housekeeping_at = now;
            }
            (ShardEvent::Settled(Purpose::Revival(log), outcome), _) => {
                self.revivals.settled(log, *outcome);
            }
            (ShardEvent::PeerClosed(peer), Some(replica)) => {
                replica.peer_closed(&mut self.around.turn(now), peer);
                self.end_stream(now, peer);
            }
            (ShardEvent::TransferToPreferred, _) => {
                self.placement.transfer_to_preferred(&self.around.turn(now));
            }
            (ShardEvent::Damage(log, damage), Some(replica)) if replica.log() == log => {
                replica.raft.report_damage(now, damage);
            }
            (ShardEvent::ExpectClaim(stop, until), Some(replica)) => {
                self.clean_stop = Some(stop);
                replica.raft.expect_claim_until(until);
            }
            (ShardEvent::Claimed(stop), replica) => {
                if let Some(replica) = replica {
                    replica.raft.claimed(stop);
                }
                self.placement.seeds.clean_stop_claimed(stop, &mut self.around.out);
                (self.housekeeping_at, self.has_news) = (now, true);
            }
            (ShardEvent::Vouch(only), Some(replica))
                if only.is_none_or(|it| it == replica.log()) =>
            {
                let Surroundings { config, view, .. } = &self.around;
                weir_machine::voters::vouch(&mut replica.raft, config.me, view.is_single_broker());
            }
            (ShardEvent::Revive(log), _) => {
                self.revivals.ask(log);
                (self.housekeeping_at, self.has_news) = (now, true);
            }

            (ShardEvent::AskApplied(request), Some(replica)) => {
                let response =
                    commits::answer_ends(request, replica.shard(), &self.around.view.catalog);
                self.around.out.tell_shard(response.id.asker, ShardEvent::Applied(response));
            }
            (ShardEvent::Applied(response), _) => self.commits.applied_here(now, response),
            // It is for a replica that this broker does not have.
            _ => {}
        }
    }

    fn poll(&mut self, now: Moment) -> &mut Outbox {
        if self.is_stopped() {
            self.answer_forwarded();
            self.answer_proxies(now);
            return &mut self.around.out.outbox;
        }
        if let (Some(requests), Some(replica)) =
            (self.withdrawals.take(), &mut self.placement.replica)
        {
            replica.withdraw(&mut self.around.turn(now), &requests);
        }
        let mut is_due = false;
        if now >= self.housekeeping_at {
            // One round more, so that the node hears that the replica is gone.
            let was_active = self.placement.replica.is_some() || !self.revivals.is_empty();
            let is_active = self.housekeeping(now) || self.around.credit.is_held();
            self.housekeeping_at = if is_active { next_housekeeping(now) } else { Moment::NEVER };
            is_due = was_active || is_active;
        }
        // Before the replica, so that their writes share this tick's entry. And after it, for what it has applied.
        self.poll_transactions(now);
        self.poll_commits(now);
        self.poll_replica(now);
        if self.poll_transactions(now) {
            self.poll_commits(now);
            self.poll_replica(now);
        }

        let raft = self.placement.replica.as_mut().map(|replica| &mut replica.raft);
        self.around.credit.renew(is_due, raft, &mut self.around.out);
        // Its ledger would say less than its disk knows.
        if self.placement.replica.as_ref().is_some_and(ShardReplica::is_restoring) {
            self.has_news = true;
        } else if is_due || self.has_news {
            let status = self.status(now);
            self.around.out.tell_node(ShardNews::Status(Box::new(status)));
        }
        self.poll_forwarding(now);
        self.answer_forwarded();
        self.answer_proxies(now);
        let wants_frames = self.placement.replica.as_ref().is_some_and(|it| it.wants_frames(now));
        for (_, answers) in &mut self.around.out.outbox.answers {
            answers.wants_frames = Some((self.id, wants_frames));
        }
        &mut self.around.out.outbox
    }

    fn next_wake(&self, now: Moment) -> Moment {
        if self.is_stopped() {
            return Moment::NEVER;
        }
        let replica = self.placement.replica.as_ref().map_or(Moment::NEVER, |it| it.next_wake(now));
        replica
            .min(self.housekeeping_at)
            .min(self.commits.next_wake())
            .min(self.forwarding.next_wake())
            .min(self.proxying.next_wake())
    }

    fn paced_until(&self) -> Moment {
        self.placement.replica.as_ref().map_or(Moment::START, |it| it.next_entry_at)
    }

    fn sample(&mut self) -> Sample {
        let led = self.placement.replica.iter().filter(|it| it.leading_since().is_some());
        let led = led.map(|replica| LedShard {
            id: self.id,
            room: Room::Records.bytes_left(replica.raft.fullness(), replica.raft.smallest_quota()),
            groups: replica.shard().groups().clone(),
            transactions: replica.report_transactions(),
            producers: leader::producers::size(&self.around.config, replica.shard(), &replica.raft),
        });
        Sample { metrics: self.around.out.metrics.clone(), led: led.collect(), ..Sample::default() }
    }

    fn end(&self, partition: PartitionId) -> Option<Offset> {
        let replica = self.placement.replica.as_ref().filter(|it| it.leading_since().is_some())?;
        Some(replica.shard().bounds(partition)?.end)
    }
}

impl Surroundings {
    fn turn(&mut self, now: Moment) -> Turn<'_> {
        let Self { config, view, credit, out } = self;
        Turn { now, config, view, catalog: &view.catalog, grant: &credit.grant, out }
    }
}
