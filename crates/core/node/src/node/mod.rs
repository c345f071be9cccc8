//! The node itself: it routes each event to the part that it concerns, and polls the parts in order.

mod groups;
mod housekeeping;
mod identity;
mod jobs;
mod news;
mod readiness;
mod requests;
mod version;

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::Outcome;
use weir_log::Recovered;
use weir_raft::Replica;
use weir_types::{BrokerId, ClusterVersion, Incarnation, LogId, Moment};

use crate::bucket_check::BucketCheck;
use crate::catalog_copy::producer_ids::ProducerIds;
use crate::catalog_copy::proposals::Purpose;
use crate::catalog_copy::{CatalogCopy, Settled};
use crate::commits::Commits;
use crate::context::Context;
use crate::health::HealthMonitor;
use crate::interface::message::Body;
use crate::output::Output;
use crate::peer_table::PeerTable;
use crate::planner::Planner;
use crate::produces::Produces;
use crate::quotas::Quotas;
use crate::reads::Reads;
use crate::replica_manager::ReplicaManager;
use crate::replica_manager::seeds::Claim;
use crate::revival::Revivals;
use crate::scrubber::Scrubber;
use crate::{Event, LogReport, NodeConfig, Outbox, PeerMessage, Reply, Sample, clean_stop};

pub struct Node {
    config: NodeConfig,
    copy: CatalogCopy,
    replica_manager: ReplicaManager,
    quotas: Quotas,
    peer_table: PeerTable,
    health: HealthMonitor,
    bucket_check: BucketCheck,
    produces: Produces,
    reads: Reads,
    commits: Commits,
    producer_ids: ProducerIds,
    planner: Planner,
    revivals: Revivals,
    scrubber: Scrubber,
    out: Output,
    peers: BTreeSet<BrokerId>,
    alarms: BTreeMap<&'static str, String>,
    /// The catalog's copy has been up to date in this boot, so clients may be answered (P9).
    caught_up: bool,
    /// Another disk has taken this one's place, and the catalog's copy has not caught up since.
    superseded: bool,
    /// See [`Event::Duplicate`].
    duplicate: bool,
    readiness: BTreeMap<LogId, readiness::Seen>,
    clean_stop: Option<clean_stop::Claim>,
    /// The cluster is at a version that this build does not know, so the node does nothing more.
    too_old_for: Option<ClusterVersion>,
    leaving: bool,
    housekeeping_at: Moment,
    announce_at: Moment,
    register_at: Moment,
    upgrade_at: Moment,
    free_names_at: Moment,
}

impl Node {
    /// `recovered` is what the log holds.
    pub fn new(now: Moment, config: NodeConfig, mut recovered: BTreeMap<LogId, Recovered>) -> Self {
        let mut out = Output::default();
        out.version = recovered.values().map(|log| log.cluster_version).max().unwrap_or_default();
        let stop = recovered.values().filter_map(|log| log.clean_stop).max_by_key(|it| it.number);
        let mut node = Self {
            copy: CatalogCopy::open(now, &config, recovered.remove(&LogId::Catalog)),
            replica_manager: ReplicaManager::open(now, &config, recovered, &mut out),
            quotas: Quotas::new(config.log_capacity),
            peer_table: PeerTable::default(),
            health: HealthMonitor::new(now, &config),
            bucket_check: BucketCheck::new(config.me, config.boot_id),
            scrubber: Scrubber::new(now, config.scrub_rate),
            produces: Produces::default(),
            reads: Reads::new(config.fetch_pace),
            commits: Commits::new(config.boot_id),
            producer_ids: ProducerIds::default(),
            planner: Planner::new(config.me, config.plan),
            revivals: Revivals::default(),
            out,
            peers: BTreeSet::new(),
            alarms: BTreeMap::new(),
            caught_up: false,
            superseded: false,
            duplicate: false,
            readiness: BTreeMap::new(),
            clean_stop: stop.map(|stop| clean_stop::Claim::new(stop, now)),
            too_old_for: None,
            leaving: false,
            housekeeping_at: now,
            announce_at: now,
            register_at: now,
            upgrade_at: now,
            free_names_at: now,
            config,
        };
        node.expect_claim_until(now + clean_stop::CLAIM_EXPECTED_WITHIN);
        node
    }

    /// Takes note of an event. Most of the work waits for `poll`, where many events share it.
    pub fn handle(&mut self, now: Moment, event: Event) {
        if self.too_old_for.is_some() {
            return;
        }
        match event {
            Event::Request(ticket, request) => self.request(now, ticket, request),
            Event::Message(from, PeerMessage { version, body }) => {
                if self.believes_version(from, version) && self.hear_of_version(version) {
                    self.receive(now, from, body);
                }
            }
            Event::PeerUp(peer) => {
                self.peers.insert(peer);
                self.copy.replica.set_contacts(self.peers.clone());
                self.announce_at = now;
            }
            Event::PeerClosed(peer) => {
                self.peer_table.socket_closed(peer);
                self.health.detector.on_peer_closed(peer);
                self.replicas().for_each(|(_, replica)| replica.peer_closed(now, peer));
            }
            Event::Flushed(through) => {
                while let Some((log, write)) = self.out.next_flushed(now, through) {
                    if let Some(replica) = self.replica(log) {
                        replica.written(now, write);
                    }
                }
            }
            Event::Space(space) => {
                self.quotas.space = space;
                self.share_space();
            }
            Event::Done(done) => self.finished(now, done),
            Event::Alarm(source, Some(trouble)) => {
                self.alarms.insert(source, trouble);
            }
            Event::Alarm(source, None) => {
                self.alarms.remove(source);
            }
            Event::Duplicate(duplicate) => {
                self.duplicate = duplicate;
                self.announce_at = now;
            }
            Event::Vouch(only) => {
                for (log, replica) in self.replicas() {
                    if only.is_none_or(|only| only == log) {
                        replica.vouch();
                    }
                }
            }
            Event::Revive(log) => {
                self.revivals.ask(log);
                self.announce_at = now;
            }
            Event::Leave => {
                self.leaving = true;
                self.housekeeping_at = now;
                self.announce_at = now;
            }
        }
    }

    /// Does all that is due. Call after each batch of events, and no later than `next_wake`.
    pub fn poll(&mut self, now: Moment) -> &mut Outbox {
        if self.too_old_for.is_none() {
            self.note_supersession(now);
            self.poll_catalog(now);
        }
        if self.too_old_for.is_some() {
            return &mut self.out.outbox;
        }
        if self.copy.has_news || now >= self.housekeeping_at {
            self.housekeeping(now);
        }
        self.watch_health(now);
        self.poll_commits(now);
        let (manager, mut cx) = self.manager_and_context(now);
        manager.replicas.values_mut().for_each(|replica| replica.poll(&mut cx));
        cx.reads.poll(now, cx.catalog, &mut manager.replicas, cx.out);

        if let Some(report) = self.peer_table.logs.get(&LogId::Catalog)
            && self.copy.forward(now, report, &mut self.out)
        {
            self.poll_catalog(now);
        }
        self.spread_news(now);
        &mut self.out.outbox
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        if self.too_old_for.is_some() {
            return Moment::NEVER;
        }
        let replicas = self.replica_manager.replicas.values().map(|replica| replica.next_wake(now));
        let own = [
            self.housekeeping_at,
            self.health.next_wake(),
            self.reads.next_wake(),
            self.copy.replica.next_wake(),
        ];
        replicas.chain(own).chain([self.commits.next_wake()]).min().unwrap_or(Moment::NEVER)
    }

    pub fn sample(&mut self) -> Sample {
        Sample::take(
            &self.out.metrics,
            self.quotas.space,
            &self.copy.catalog,
            &mut self.replica_manager.replicas,
        )
    }

    fn receive(&mut self, now: Moment, from: BrokerId, body: Body) {
        match body {
            Body::Replica(LogId::Catalog, incarnation, message) => {
                self.follow_catalog(now, incarnation);
                self.copy.receive(now, from, incarnation, message);
            }
            Body::Replica(log, _, message) => {
                if let Some(replica) = self.replica(log) {
                    replica.receive(now, from, message);
                }
            }
            Body::Heartbeat(heartbeat) => {
                self.follow_catalog(now, heartbeat.incarnation);
                self.peer_table.hear(now, from, heartbeat);
            }
            Body::AskEnds(log, request) => {
                if let Some(replica) = self.replica_manager.replica_of(log) {
                    replica.tell_ends(now, from, request);
                }
            }
            Body::Ends(response) => self.commits.answered(now, response),
            Body::Propose(forwarded) => self.copy.take(forwarded),
            Body::Probe(probe) => {
                self.out.send(from, Body::ProbeAnswer(self.health.detector.answer(probe)));
            }
            Body::ProbeAnswer(answer) => self.health.detector.on_answer(now, from, answer),
            Body::Unread => {}
        }
    }

    fn follow_catalog(&mut self, now: Moment, heard_of: Incarnation) {
        if heard_of > self.copy.incarnation() {
            self.copy.follow(now, &self.config, heard_of, &mut self.out);
            self.copy.replica.set_contacts(self.peers.clone());
        }
    }

    fn poll_catalog(&mut self, now: Moment) {
        for settled in self.copy.poll(now, &mut self.out) {
            self.settle(now, settled);
        }
        self.hear_of_version(self.copy.catalog.cluster_version());
        let is_placed = !self.copy.catalog.shards().is_empty();
        // A disk that has been replaced still has its mark, and only a voter can tell it otherwise.
        if !self.caught_up
            && is_placed
            && self.copy.caught_up()
            && self.replicas().any(|(_, replica)| replica.has_met_a_voter())
        {
            (self.caught_up, self.superseded) = (true, false);
            self.copy.has_news = true;
            self.announce_at = now;
        }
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
            Purpose::Seed(log) => {
                let claim = match outcome {
                    Ok(Ok(_)) => Claim::Granted,
                    Ok(Err(_)) => Claim::Rejected,
                    Err(_) => Claim::FateUnknown,
                };
                let (manager, mut cx) = self.manager_and_context(now);
                manager.claimed(&mut cx, log, claim);
                self.share_space();
            }
            Purpose::Revival(log) => self.revivals.settled(log, outcome),
            Purpose::Plan | Purpose::Unwatched => {}
        }
    }

    fn serves_clients(&self) -> bool {
        self.caught_up && !self.duplicate && !self.is_retired()
    }

    fn share_space(&mut self) {
        let shares = self.replica_manager.shares();
        self.quotas.share(&mut self.copy.replica, &mut self.replica_manager.replicas, shares);
    }

    /// A retired broker no longer follows the catalog, and may never get the entry that says so.
    fn is_retired(&self) -> bool {
        let (me, catalog) = (self.config.me, &self.copy.catalog);
        let is_left_out = |report: &LogReport| !report.members.contains(&me);
        catalog.is_retired(me)
            || (catalog.is_draining(me)
                && self.peer_table.logs.get(&LogId::Catalog).is_some_and(is_left_out))
    }

    fn replica(&mut self, log: LogId) -> Option<&mut Replica> {
        match log {
            LogId::Catalog => Some(&mut self.copy.replica),
            LogId::Shard(..) => {
                self.replica_manager.replica_of(log).map(|replica| &mut replica.raft)
            }
        }
    }

    fn replicas(&mut self) -> impl Iterator<Item = (LogId, &mut Replica)> {
        let shards = self
            .replica_manager
            .replicas
            .values_mut()
            .map(|replica| (replica.log(), &mut replica.raft));
        shards.chain([(LogId::Catalog, &mut self.copy.replica)])
    }

    fn manager_and_context(&mut self, now: Moment) -> (&mut ReplicaManager, Context<'_>) {
        let context = Context {
            now,
            config: &self.config,
            catalog: &self.copy.catalog,
            quotas: &self.quotas,
            peer_table: &self.peer_table,
            bucket_check: &self.bucket_check,
            proposals: &mut self.copy.proposals,
            produces: &mut self.produces,
            reads: &mut self.reads,
            commits: &mut self.commits,
            out: &mut self.out,
        };
        (&mut self.replica_manager, context)
    }
}
