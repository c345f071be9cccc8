//! What a node tells the other brokers, in broker heartbeats, and its own shards and threads, in views.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use weir_log::Standing;
use weir_machine::disk_standing::Doubt;
use weir_machine::duties::{Duty, Stopping};
use weir_machine::interface::message::Body;
use weir_machine::interface::message::BrokerHeartbeat;
use weir_machine::links::Links;
use weir_types::{BrokerId, LogId, Moment, timing};

use super::Node;
use crate::{BrokerReport, BucketReport, Holding, Leader, LogReport, View};

/// So many peers.
const CROWD_ABOVE: usize = 12;
const REST_FOR_EACH_PEER: Duration = Duration::from_millis(2);

impl Node {
    pub(super) fn spread_news(&mut self, now: Moment) {
        // Whoever created a topic waits to hear that every broker has it.
        let has_new_topics = self.disk.has_caught_up()
            && !self.disk.has(Doubt::Outgrown)
            && self.lacks_our_topics(self.config.me);
        if take(&mut self.bucket_check.has_answers) || has_new_topics {
            self.announce_soon(now);
        }
        let mut is_due = now >= self.announce_at || self.announced_leading != self.copy.leading;
        is_due |= take(&mut self.bucket_check.has_news);
        is_due |= take(&mut self.health.has_news);
        if is_due {
            self.announce(now);
        }
        let peer_table_changed = take(&mut self.peer_table.has_news);
        let catalog_changed = take(&mut self.copy.has_news);
        let own_state = self.own_state(now);
        if peer_table_changed || catalog_changed || own_state != self.own_state {
            self.own_state = own_state;
            let view = Arc::new(self.view());
            self.start_new_shards(now, &view);
            self.out.outbox.view = Some(view);
        }
    }

    pub(super) fn is_in_a_crowd(&self) -> bool {
        self.peers.len() > CROWD_ABOVE
    }

    /// For news that every broker has at the same time, and often. In a crowd, several share a heartbeat.
    pub(super) fn announce_soon(&mut self, now: Moment) {
        let rest = REST_FOR_EACH_PEER * self.peers.len().saturating_sub(CROWD_ABOVE) as u32;
        self.announce_at = self.announce_at.min(now.max(self.announced_at + rest));
    }

    /// By that broker's last heartbeat.
    pub(super) fn lacks_our_topics(&self, broker: BrokerId) -> bool {
        let said = self.peer_table.brokers.get(&broker);
        said.is_some_and(|it| it.catalog_version < self.copy.catalog.assignments_version())
    }

    pub(super) fn view(&self) -> View {
        View {
            catalog: self.copy.catalog.clone(),
            caught_up: self.own_state.fitness.may(Duty::Serve).is_ok(),
            lineage: self.provenance.lineage,
            superseded: self.disk.has(Doubt::Superseded) || self.disk.has(Doubt::Duplicate),
            too_old_for: self.too_old_for,
            awaits_clean_stop: self.awaits_clean_stop(),
            is_claiming: self.clean_stop.as_ref().is_some_and(|claim| claim.is_under_way()),
            has_old_catalog: self.copy.is_old_copy(),
            logs: self.peer_table.logs.clone(),
            brokers: self.peer_table.brokers.clone(),
            lingering: self.peer_table.lingering.clone(),
            displaced: self.peer_table.displaced.clone(),
            hearsay: self.peer_table.hearsay.clone(),
            health: self.peer_table.health.clone(),
            time: self.clocks.time(),
            own: self.own_state.clone(),
        }
    }

    pub(super) fn note_break(&mut self, now: Moment, peer: BrokerId) {
        if self.peer_table.is_ready(peer) && self.lacks_entries(peer) {
            self.peer_table.breaks.note(now, peer);
        }
    }

    /// That broker is behind in the catalog's log, or in that of a shard which it shares with this one.
    fn lacks_entries(&self, broker: BrokerId) -> bool {
        let peers = &self.peer_table;
        let lacks_a_shard = self.copy.catalog.shards().iter().any(|(&id, info)| {
            // With its leader, it forgets who is in sync. That says nothing of the other replica.
            let report = peers.logs.get(&LogId::Shard(id, info.incarnation));
            [broker, self.config.me].iter().all(|it| info.replicas.contains(it))
                && report.is_some_and(|it| it.leader.is_some() && !it.in_sync.contains(&broker))
        });
        lacks_a_shard || peers.brokers.get(&broker).is_some_and(|it| !it.reaches_catalog)
    }

    fn announce(&mut self, now: Moment) {
        let ready = self.fitness(now).may(Duty::Serve).is_ok() && self.stopping != Stopping::Now;
        let (hears, reaches) = self.peer_table.links().of_this_broker(self.config.me);
        let reaches =
            reaches.iter().filter(|&it| !self.peer_table.breaks.is_lossy(now, it)).collect();
        let names_its_admin_port = self.peer_table.leader(LogId::Catalog).is_none();
        let mut heartbeat = BrokerHeartbeat {
            broker: BrokerReport {
                ready,
                catching_up: self.catching_up(now),
                catalog_version: self.copy.catalog.version(),
                access_version: Some(self.copy.catalog.access().version()),
                revocations: self.copy.catalog.revocations().clone(),
                reaches_catalog: self.copy.contact.is_good(now),
                bucket: BucketReport {
                    has_found_a_restore: self.succeeded_by().is_some(),
                    ..self.bucket_check.report(now, &self.peer_table)
                },
                troubles: self.troubles(now),
                holdings: self.holdings(now),
                reviving: self.revivals(),
                admin: names_its_admin_port.then(|| self.config.info.admin.clone()),
                suspects: self.health.detector.suspects(),
                hears,
                reaches,
                gathers: self.gatherer.offered.clone(),
                full_link: self.health.full_link(now),
            },
            incarnation: self.copy.durable_incarnation(),
            leading: self.reports(now),
            awaited: self.awaited(),
            open_incarnations: self.copy.catalog.open_incarnations(),
            clock: self.clocks.own(),
            heard_leaders: self.peer_table.leaders_other_than(self.config.me),
        };
        if self.disk.has(Doubt::Outgrown) {
            // Whoever reads this may stop the broker at once.
            let is_stored = self.out.is_flushed(self.provenance_flush);
            heartbeat = BrokerHeartbeat::aloof(is_stored.then(|| self.why_outgrown().into()));
        }
        // Each peer is told only of the answers to its own questions, and of leaders that it does not hear.
        let (answers, leaders) = match self.out.version.has_lean_heartbeats() {
            true => {
                (take(&mut heartbeat.broker.bucket.answers), take(&mut heartbeat.heard_leaders))
            }
            false => Default::default(),
        };
        for &peer in &self.peers {
            let told = if self.is_isolated() {
                BrokerHeartbeat::aloof(heartbeat.broker.troubles.clone())
            } else {
                let serving = self.peer_table.brokers.get(&peer).filter(|it| it.ready);
                let (mut told, all) = (heartbeat.clone(), &heartbeat.broker.revocations);
                told.broker.revocations = all.for_a_broker_at(serving.map(|it| it.catalog_version));
                let its_own = answers.iter().filter(|(question, _)| question.marker.broker == peer);
                told.broker.bucket.answers.extend(its_own);
                let hears = self.peer_table.brokers.get(&peer).map(|it| &it.hears);
                if hears != Some(&heartbeat.broker.hears) {
                    let is_unheard = |it: &Leader| hears.is_none_or(|all| !all.contains(it.broker));
                    told.heard_leaders.extend(leaders.iter().filter(|(_, it)| is_unheard(it)));
                }
                told
            };
            self.out.send(peer, Body::Heartbeat(Box::new(told)));
        }
        self.peer_table.hear(now, self.config.me, heartbeat);
        self.peer_table.gather_hearsay(now, self.config.me);
        self.peer_table.observe_cuts(now, self.config.me);
        self.peer_table.has_news = true;
        self.announced_at = now;
        self.announced_leading = self.copy.leading;
        self.announce_at = now.next_tick(match self.is_in_a_crowd() {
            true => timing::BROKER_HEARTBEAT_IN_A_CROWD,
            false => timing::BROKER_HEARTBEAT_EVERY,
        });
    }

    /// One for each log that this broker leads.
    fn reports(&self, now: Moment) -> BTreeMap<LogId, LogReport> {
        let shards = self.shard_replicas().filter_map(|it| Some((it.log, it.report.clone()?)));
        let mut reports = BTreeMap::from_iter(shards);
        // A superseded catalog takes no command, so it is treated as one that has no leader.
        if let Some(term) = self.copy.leading.filter(|_| !self.copy.catalog.is_superseded()) {
            let report = LogReport::of(now, self.config.me, term, &self.copy.replica);
            reports.insert(LogId::Catalog, report);
        }
        reports
    }

    fn holdings(&self, now: Moment) -> BTreeMap<LogId, Holding> {
        let remains = self.copy.replica.remains();
        let mut catalog = Holding { remains, unsealed_bytes: 0, former_voters: Default::default() };
        if self.are_all_voters_old(now) {
            catalog.remains.is_beyond_repair = true;
        } else if self.copy.is_old_copy() {
            // Nobody is to vouch for it.
            catalog.remains.standing = Standing::Incomplete;
        }
        let shards = self.shard_replicas().map(|it| (it.log, it.holding.clone()));
        BTreeMap::from_iter(shards.chain([(LogId::Catalog, catalog)]))
    }

    fn revivals(&self) -> BTreeMap<LogId, Option<String>> {
        let shards = self.shards.values().flat_map(|status| status.reviving.clone());
        let beginning = self.copy.is_beginning().then_some((LogId::Catalog, None));
        shards.chain(self.revival.under_way()).chain(beginning).collect()
    }

    /// The brokers whose answers or votes this one's shards are waiting for.
    fn awaited(&self) -> Vec<(LogId, BrokerId)> {
        let replicas = self.shard_replicas();
        replicas.flat_map(|it| it.awaited.iter().map(|&broker| (it.log, broker))).collect()
    }

    fn troubles(&self, now: Moment) -> Vec<String> {
        let mut troubles = Vec::from_iter(self.identity_troubles(now));
        if self.are_all_voters_old(now) {
            troubles.push(
                "catalog: the archive has gone on without it, so its voters' disks are old copies; \
                 put the newer ones back, or start the brokers that have them, or else revive it"
                    .into(),
            );
        } else if self.copy.is_old_copy() {
            troubles.push(
                "catalog: the archive has gone on without this disk; start the other brokers"
                    .into(),
            );
        } else if let Some(trouble) = self.trouble_with_the_only_witness(now) {
            troubles.push(trouble);
        } else if let Some(trouble) = self.copy.replica.trouble() {
            let otherwise = match trouble {
                weir_raft::Trouble::NoLog => {
                    ". If the cluster was never founded, stop one and run `weir found` there"
                }
                _ => "",
            };
            troubles.push(format!("catalog: {trouble}{otherwise}"));
        }
        troubles.extend(self.trouble_with_a_caller(now));
        let bucket = &self.bucket_check;
        troubles.extend(bucket.trouble().or_else(|| bucket.trouble_with_reach()));
        troubles.extend(self.shards.values().flat_map(|status| status.troubles.clone()));
        let (me, links) = (self.config.me, self.peer_table.links());
        for peer in self.peer_table.cuts.lasting(now) {
            if !links.hear_each_other(me, peer) {
                troubles.push(Links::trouble_with(peer));
            }
        }
        troubles.extend(self.revival_troubles());
        troubles.extend(self.clocks.trouble(now));
        troubles.extend(self.quotas.trouble());
        troubles.extend(self.alarms.iter().map(|(source, trouble)| format!("{source}: {trouble}")));
        troubles
    }
}
