//! What a node tells the other brokers, in announcements, and its own threads, in views.

use std::sync::Arc;

use weir_records::{LogId, Moment};

use super::Node;
use crate::directory::{ANNOUNCE_EVERY, Announcement};
use crate::message::Body;
use crate::{BrokerReport, LogReport, View};

impl Node {
    pub(super) fn spread_news(&mut self, now: Moment) {
        let was_leading =
            self.directory.leader(LogId::Catalog).filter(|l| l.broker == self.config.me);
        let mut is_due =
            now >= self.announce_at || was_leading.map(|l| l.term) != self.copy.leading;
        for host in self.hosting.hosts.values_mut() {
            is_due |= std::mem::take(&mut host.has_news);
        }
        if is_due {
            self.announce(now);
        }
        if std::mem::take(&mut self.directory.has_news) | std::mem::take(&mut self.copy.has_news) {
            self.out.outbox.view = Some(Arc::new(self.view()));
        }
    }

    pub(super) fn view(&self) -> View {
        View {
            catalog: self.copy.catalog.clone(),
            caught_up: self.caught_up && !self.is_retired(),
            logs: self.directory.logs.clone(),
            brokers: self.directory.brokers.clone(),
            lingering: self.directory.lingering.clone(),
        }
    }

    fn announce(&mut self, now: Moment) {
        let me = self.config.me;
        let catalog =
            self.copy.leading.map(|term| LogReport::of(now, me, term, &self.copy.replica));
        let shards = self.hosting.hosts.values();
        let shards = shards.filter_map(|host| Some((host.log(), host.report(now, &self.config)?)));
        let leading = shards.chain(catalog.map(|report| (LogId::Catalog, report))).collect();

        let catalog = self.copy.replica.trouble().map(|trouble| format!("catalog: {trouble}"));
        let alarms = self.alarms.iter().map(|(source, trouble)| format!("{source}: {trouble}"));
        let troubles = catalog.into_iter().chain(self.hosting.troubles()).chain(alarms).collect();
        let ready = self.caught_up && !self.leaving && !self.is_retired();
        let broker = BrokerReport { ready, troubles };

        let announcement = Announcement { broker, leading, awaited: self.hosting.awaited() };
        for &peer in &self.peers {
            self.out.send(peer, Body::Announce(announcement.clone()));
        }
        self.directory.hear(now, me, announcement);
        self.directory.has_news = true;
        self.announce_at = now + ANNOUNCE_EVERY;
    }
}
