//! The node: all that a broker decides once, and not for each shard. It routes each event to the part
//! that it concerns, and polls the parts in order. No produce or fetch passes through it.

mod housekeeping;
mod identity;
mod jobs;
mod news;
mod provenance;
mod readiness;
mod relaying;
mod revivals;
mod shards;
mod single;
mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_catalog::{Command, Outcome};
use weir_log::{Provenance, Recovered};
use weir_machine::disk_standing::{DiskStanding, Evidence};
use weir_machine::duties::{Duty, Stopping};
use weir_machine::interface::message::Body;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::interface::shard_status::ShardStatus;
use weir_machine::output::Output;
use weir_machine::quotas::Quotas;
use weir_machine::voters;
use weir_types::{BrokerId, ClusterVersion, LogId, Moment, ShardId, Term, Ticket, Timestamp};

use crate::bucket_check::BucketCheck;
use crate::catalog_copy::producer_ids::ProducerIds;
use crate::catalog_copy::revival::CatalogRevival;
use crate::catalog_copy::{CatalogCopy, Settled};
use crate::clocks::Clocks;
use crate::gathering::Gatherer;
use crate::health::HealthMonitor;
use crate::peer_table::PeerTable;
use crate::planner::Planner;
use crate::scrubber::Scrubber;
use crate::{
    Address, Event, FlushId, LogReport, Machine, NodeConfig, Outbox, OwnState, PeerMessage,
    Refusal, Reply, Sample, ShardEvent, View, clean_stop,
};

pub struct Node {
    config: Arc<NodeConfig>,
    copy: CatalogCopy,
    /// Every machine that it has started, and what that last said.
    shards: BTreeMap<ShardId, ShardStatus>,
    /// As of the last view.
    own_state: OwnState,
    quotas: Quotas,
    peer_table: PeerTable,
    health: HealthMonitor,
    clocks: Clocks,
    bucket_check: BucketCheck,
    producer_ids: ProducerIds,
    planner: Planner,
    gatherer: Gatherer,
    revival: CatalogRevival,
    scrubber: Scrubber,
    out: Output,
    peers: BTreeSet<BrokerId>,
    alarms: BTreeMap<&'static str, String>,
    disk: DiskStanding,
    /// What the disk has, once `provenance_flush` is over.
    provenance: Provenance,
    provenance_flush: FlushId,
    /// The last broker that a single one has turned away, and when.
    caller: Option<(BrokerId, Moment)>,
    readiness: BTreeMap<LogId, readiness::Seen>,
    clean_stop: Option<clean_stop::Claim>,
    /// The cluster is at a version that this build does not know, so the node does nothing more.
    too_old_for: Option<ClusterVersion>,
    stopping: Stopping,
    started_at: Moment,
    next_leadership_transfer: Moment,
    housekeeping_at: Moment,
    /// That its disk is outgrown.
    has_only_a_callers_word: bool,
    announce_at: Moment,
    announced_at: Moment,
    /// Since the last whole poll, there has been an event other than a heartbeat.
    is_stirred: bool,
    /// The term in which it last said that it leads the catalog.
    announced_leading: Option<Term>,
    chores: housekeeping::Chores,
    revivals: revivals::Chores,
}

impl Node {
    /// `recovered` is what the log holds.
    pub fn new(now: Moment, config: NodeConfig, mut recovered: BTreeMap<LogId, Recovered>) -> Self {
        let version = recovered.values().map(|log| log.cluster_version).max().unwrap_or_default();
        let stop = recovered.values().filter_map(|log| log.clean_stop).max_by_key(|it| it.number);
        let claimant = recovered.values().find_map(|log| log.claimant).unwrap_or(config.boot_id);
        let provenance = recovered.values().next().map(|log| log.provenance).unwrap_or_default();
        let copy = CatalogCopy::open(now, &config, recovered.remove(&LogId::Catalog));
        let mut node = Self {
            caller: None,
            copy,
            shards: BTreeMap::new(),
            own_state: OwnState::default(),
            quotas: Quotas::new(config.log_capacity, config.memory),
            peer_table: PeerTable::default(),
            health: HealthMonitor::new(now, &config),
            clocks: Clocks::default(),
            bucket_check: BucketCheck::new(config.me, config.boot_id),
            scrubber: Scrubber::new(now, config.scrub_rate),
            producer_ids: ProducerIds::default(),
            planner: Planner::new(config.me, config.plan),
            gatherer: Gatherer::new(now, config.me, config.plan),
            revival: CatalogRevival::new(config.boot_id),
            out: Output::new(config.me, Address::Node, version),
            peers: BTreeSet::new(),
            alarms: BTreeMap::new(),
            disk: DiskStanding::at_start(provenance),
            provenance,
            provenance_flush: FlushId::default(),
            readiness: BTreeMap::new(),
            clean_stop: stop.map(|stop| clean_stop::Claim::new(stop, claimant, now)),
            too_old_for: None,
            stopping: Stopping::No,
            started_at: now,
            next_leadership_transfer: now,
            housekeeping_at: now,
            has_only_a_callers_word: false,
            announce_at: now,
            announced_at: now,
            is_stirred: true,
            announced_leading: None,
            chores: housekeeping::Chores::default(),
            revivals: revivals::Chores::default(),
            config: Arc::new(config),
        };
        if let Some(stop) = stop {
            node.expect_claim_until(stop, now + clean_stop::CLAIM_EXPECTED_WITHIN);
        }
        node.own_state = node.own_state(now);
        node.start_recovered_shards(now, recovered);
        node
    }

    /// `reached` is the last [`crate::ClusterTime::reached_here`] of the process before this one.
    pub fn resume_time(&mut self, reached: Timestamp) {
        self.clocks.resume(self.started_at, reached);
    }
}

impl Machine for Node {
    type Event = Event;

    fn address(&self) -> Address {
        Address::Node
    }

    fn see(&mut self, _its_own: Arc<View>) {}

    fn set_wall(&mut self, now: Moment, wall: Timestamp) {
        self.clocks.read(now, wall, self.bucket_check.as_witness(now));
    }

    fn handle(&mut self, now: Moment, event: Event) {
        if self.too_old_for.is_some() {
            return;
        }
        self.is_stirred |=
            !matches!(event, Event::Message(_, PeerMessage { body: Body::Heartbeat(_), .. }));
        match event {
            Event::Command(ticket, command, until) => self.command(now, ticket, command, until),
            Event::Withdraw(ticket) => self.copy.proposals.withdraw(now, Purpose::Client(ticket)),
            Event::ProducerId(ticket) => self.producer_ids.ask(ticket, &mut self.out),
            Event::Shard(id, news) => self.hear_from_shard(now, id, news),
            Event::Message(from, PeerMessage { version, body }) => {
                if self.turns_away(now, from, &body) {
                    return;
                }
                if self.hear_from_version(from, version) {
                    self.receive(now, from, body);
                }
            }
            Event::PeerUp(peer) => {
                self.peers.insert(peer);
                self.copy.replica.set_contacts(self.peers.clone());
                self.announce_soon(now);
            }
            Event::PeerClosed(peer) => {
                self.note_break(now, peer);
                self.peer_table.socket_closed(peer);
                self.peer_table.returns.note_gone(now, peer);
                self.health.detector.on_peer_closed(peer);
                self.copy.replica.peer_closed(now, peer);
                self.tell_shards(|| ShardEvent::PeerClosed(peer));
            }
            Event::Flushed(through) => {
                while let Some((_, write)) = self.out.next_flushed(now, through) {
                    self.copy.replica.written(now, write);
                }
            }
            Event::Space(space) => {
                self.quotas.space = space;
                self.quotas.share_with_catalog(&mut self.copy.replica);
            }
            Event::Done(done) => self.finished(now, done),
            Event::Alarm(source, Some(trouble)) => {
                self.alarms.insert(source, trouble);
            }
            Event::Alarm(source, None) => {
                self.alarms.remove(source);
            }
            Event::WroteSegment(end) => {
                self.bucket_check.has_segment(end);
            }
            Event::Saturated(what) => self.health.pressure.saturated = what,
            Event::LinkFull { carries, has_shrunk } => {
                self.health.pressure.link_is_full();
                if self.out.version.tells_full_from_sick() {
                    self.health.note_full_link(now, carries, has_shrunk);
                }
                self.housekeeping_at = now;
            }
            Event::Stalled(lasted) => {
                if self.out.version.tells_full_from_sick() {
                    self.health.detector.on_stall(lasted);
                }
            }
            Event::Duplicate(duplicate) => {
                self.weigh(now, Evidence::Duplicate(duplicate));
                self.announce_at = now;
            }
            Event::LaterGeneration => self.hear_of_a_later_generation(now),
            Event::Vouch(only) => {
                if only.is_none_or(|only| only == LogId::Catalog) {
                    let is_single = self.view().is_single_broker();
                    voters::vouch(&mut self.copy.replica, self.config.me, is_single);
                    self.weigh(now, Evidence::Vouch);
                }
                self.tell_shards(|| ShardEvent::Vouch(only));
            }
            Event::Revive(log) => {
                tracing::warn!(%log, "the operator has asked for a revival");
                match log {
                    LogId::Catalog => self.revival.ask(),
                    LogId::Shard(id, _) => self.out.tell_shard(id, ShardEvent::Revive(log)),
                }
                self.announce_at = now;
            }
            Event::PrepareToLeave => {
                self.stopping = self.stopping.max(Stopping::Soon);
                self.housekeeping_at = now;
            }
            Event::Leave => {
                self.stopping = Stopping::Now;
                self.housekeeping_at = now;
                self.announce_at = now;
            }
        }
    }

    fn poll(&mut self, now: Moment) -> &mut Outbox {
        // In a crowd most turns bring only a heartbeat without news, and a poll goes through every peer.
        if self.is_in_a_crowd()
            && !self.is_stirred
            && !self.peer_table.has_news
            && now < self.next_wake(now)
        {
            return &mut self.out.outbox;
        }
        self.is_stirred = false;
        if self.too_old_for.is_none() {
            if self.copy.replica.take_superseded() {
                self.was_superseded(now);
            }
            self.poll_catalog(now);
        }
        if self.too_old_for.is_some() {
            return &mut self.out.outbox;
        }
        self.bucket_check.second(now, &self.copy.catalog, &self.peer_table, &mut self.out);
        if self.copy.has_news || now >= self.housekeeping_at {
            self.housekeeping(now);
        }
        self.watch_health(now);
        // The heartbeat that names a new leader may also be the first to tell of another bucket.
        if self.fitness(now).may(Duty::Seal).is_err() {
            self.copy.proposals.withdraw(now, Purpose::Seal);
        }
        if self.copy.forward(now, &self.peer_table, &mut self.out) {
            self.poll_catalog(now);
        }
        self.spread_news(now);
        if self.is_isolated() {
            self.out.outbox.messages.retain(|(_, it)| matches!(it.body, Body::Heartbeat(_)));
        }
        &mut self.out.outbox
    }

    fn next_wake(&self, _now: Moment) -> Moment {
        if self.too_old_for.is_some() {
            return Moment::NEVER;
        }
        let own = self.housekeeping_at.min(self.announce_at);
        own.min(self.health.next_wake()).min(self.copy.replica.next_wake())
    }

    fn sample(&mut self) -> Sample {
        Sample::of_node(&self.out.metrics, self.quotas.space)
    }
}

impl Node {
    fn command(
        &mut self,
        now: Moment,
        ticket: Ticket,
        mut command: Command,
        until: Option<Moment>,
    ) {
        let adds_partitions =
            matches!(command.bare(), Command::CreateTopic { .. } | Command::GrowTopic { .. });
        if adds_partitions && let Command::Requested { avoid, .. } = &mut command {
            *avoid = self.view().shards_without_a_majority();
        }
        if self.copy.proposals.is_full_for(&command) {
            self.out.reply(ticket, Reply::Catalog(Err(Refusal::QueueFull)));
        } else if adds_partitions && self.quotas.is_crowded_by_checkpoints() {
            self.out.reply(ticket, Reply::Catalog(Err(Refusal::LogFull)));
        } else if let Err(rejection) = self.copy.check_size(&command) {
            self.out.reply(ticket, Reply::Catalog(Ok(Err(rejection))));
        } else {
            self.copy.propose_for_client(now, until, command, ticket);
        }
    }

    fn receive(&mut self, now: Moment, from: BrokerId, body: Body) {
        match body {
            Body::Replica(LogId::Catalog, incarnation, message) => {
                if !self.copy.doubts_its_incarnation() {
                    self.follow_catalog(now, incarnation);
                }
                self.copy.receive(now, from, incarnation, message);
            }
            Body::Heartbeat(mut heartbeat) => {
                self.hear_of_incarnation(now, &heartbeat);
                self.doubt_a_superseded_leader(&mut heartbeat);
                self.copy.contact.hear(now, &heartbeat.broker);
                let lacked_topics = self.lacks_our_topics(from);
                self.clocks.hear(now, from, heartbeat.clock);
                self.peer_table.hear(now, from, *heartbeat);
                if !self.clocks.has_agreed() {
                    self.compare_clocks(now);
                }
                self.copy.holds_changes = self.peer_table.is_anybody_reviving(LogId::Catalog);
                self.peer_table.has_news |= lacked_topics && !self.lacks_our_topics(from);
            }
            Body::Propose(forwarded) => self.copy.take(forwarded, &mut self.out),
            Body::Relayed(relayed) => self.relay(from, relayed),
            Body::QuotaUse(_) => {}
            Body::Probe(probe) => {
                self.out.send(from, Body::ProbeAnswer(self.health.detector.answer(probe)));
            }
            Body::ProbeAnswer(answer) => self.health.detector.on_answer(now, from, answer),
            // The rest are addressed to a shard, unless the log that they name makes no sense.
            Body::Replica(..)
            | Body::AskEnds(..)
            | Body::Ends(_)
            | Body::AskOffsets(..)
            | Body::Offsets(..)
            | Body::Transactions(_)
            | Body::Proxy(..)
            | Body::Unread => {}
        }
    }

    fn poll_catalog(&mut self, now: Moment) {
        for settled in self.copy.poll(now, &mut self.out) {
            self.settle(now, settled);
        }
        self.hear_of_version(self.copy.catalog.cluster_version());
        self.note_whether_single(now);
        self.store_provenance();
        self.notice_catching_up(now);
    }

    fn settle(&mut self, now: Moment, (purpose, outcome): Settled) {
        match purpose {
            Purpose::Client(ticket) => self.out.reply(ticket, Reply::Catalog(outcome)),
            Purpose::ProducerIds => {
                let block = match outcome {
                    Ok(Ok(Outcome::ProducerIds(block))) => Some(block),
                    _ => None,
                };
                self.producer_ids.reserved(now, block, &mut self.out);
            }
            Purpose::Seed(log) | Purpose::Revival(log) => {
                let LogId::Shard(id, _) = log else { unreachable!("a shard proposed it") };
                self.out.tell_shard(id, ShardEvent::Settled(purpose, Box::new(outcome)));
            }
            Purpose::Plan | Purpose::Seal | Purpose::Unwatched => {}
        }
    }

    /// A retired broker no longer follows the catalog, and may never get the entry that says so.
    fn is_retired(&self) -> bool {
        let (me, catalog) = (self.config.me, &self.copy.catalog);
        let is_left_out = |report: &LogReport| !report.members.contains(&me);
        catalog.is_retired(me)
            || (catalog.is_draining(me)
                && self.peer_table.logs.get(&LogId::Catalog).is_some_and(is_left_out))
    }
}
