//! What a node tells the other brokers, in broker heartbeats, and its own threads, in views.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::{LogId, Moment};

use super::Node;
use crate::interface::message::Body;
use crate::peer_table::{BROKER_HEARTBEAT_EVERY, BrokerHeartbeat};
use crate::{BrokerReport, Holding, LogReport, View};

impl Node {
    pub(super) fn spread_news(&mut self, now: Moment) {
        let leader = self.peer_table.leader(LogId::Catalog);
        let announced = leader.filter(|it| it.broker == self.config.me).map(|it| it.term);
        let mut is_due = now >= self.announce_at || announced != self.copy.leading;
        is_due |= std::mem::take(&mut self.bucket_check.has_news);
        is_due |= std::mem::take(&mut self.health.has_news);
        for replica in self.replica_manager.replicas.values_mut() {
            is_due |= std::mem::take(&mut replica.has_news);
        }
        if is_due {
            self.announce(now);
        }
        let peer_table_changed = std::mem::take(&mut self.peer_table.has_news);
        let catalog_changed = std::mem::take(&mut self.copy.has_news);
        if peer_table_changed || catalog_changed {
            self.out.outbox.view = Some(Arc::new(self.view()));
        }
    }

    pub(super) fn view(&self) -> View {
        View {
            catalog: self.copy.catalog.clone(),
            caught_up: self.serves_clients(),
            superseded: self.superseded || self.duplicate,
            too_old_for: self.too_old_for,
            awaits_clean_stop: self.awaits_clean_stop(),
            logs: self.peer_table.logs.clone(),
            brokers: self.peer_table.brokers.clone(),
            lingering: self.peer_table.lingering.clone(),
            health: self.peer_table.health.clone(),
        }
    }

    fn announce(&mut self, now: Moment) {
        let ready = self.serves_clients() && !self.leaving;
        let heartbeat = BrokerHeartbeat {
            broker: BrokerReport {
                ready,
                catching_up: self.catching_up(now),
                catalog_version: self.copy.catalog.version(),
                reaches_catalog: self.copy.contact.is_good(now),
                bucket: self.bucket_check.report(now),
                troubles: self.troubles(),
                holdings: self.holdings(),
                reviving: self.revivals.under_way(),
                suspects: self.health.detector.suspects(),
            },
            incarnation: self.copy.incarnation(),
            leading: self.reports(now),
            awaited: self.replica_manager.awaited(),
        };
        for &peer in &self.peers {
            self.out.send(peer, Body::Heartbeat(heartbeat.clone()));
        }
        self.peer_table.hear(now, self.config.me, heartbeat);
        self.peer_table.has_news = true;
        self.announce_at = now + BROKER_HEARTBEAT_EVERY;
    }

    /// One for each log that this broker leads.
    fn reports(&self, now: Moment) -> BTreeMap<LogId, LogReport> {
        let mut reports = BTreeMap::new();
        for replica in self.replica_manager.replicas.values() {
            if let Some(report) = replica.report(now, &self.config) {
                reports.insert(replica.log(), report);
            }
        }
        if let Some(term) = self.copy.leading {
            let report = LogReport::of(now, self.config.me, term, &self.copy.replica);
            reports.insert(LogId::Catalog, report);
        }
        reports
    }

    fn holdings(&self) -> BTreeMap<LogId, Holding> {
        let catalog = Holding { remains: self.copy.replica.remains(), unsealed_bytes: 0 };
        let shards = self
            .replica_manager
            .replicas
            .values()
            .map(|replica| (replica.log(), replica.holding()));
        shards.chain([(LogId::Catalog, catalog)]).collect()
    }

    fn troubles(&self) -> Vec<String> {
        let mut troubles = Vec::from_iter(self.identity_troubles());
        if let Some(trouble) = self.copy.replica.trouble() {
            troubles.push(format!("catalog: {trouble}"));
        }
        troubles.extend(self.bucket_check.trouble());
        troubles.extend(self.replica_manager.troubles());
        let used =
            self.replica_manager.replicas.values().map(|replica| replica.raft.usage().used).sum();
        troubles.extend(self.quotas.trouble(used));
        troubles.extend(self.alarms.iter().map(|(source, trouble)| format!("{source}: {trouble}")));
        troubles
    }
}
