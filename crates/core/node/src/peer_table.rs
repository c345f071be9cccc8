//! Who is up and who leads what, as heard from the brokers themselves.
//!
//! Invariant (I3): this needs no catalog. Every broker tells every other what it leads, so clients
//! find a new leader while the catalog is down. A term that was heard of is never unheard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_machine::interface::message::BrokerHeartbeat;
use weir_machine::links::{Breaks, Cuts, Links};
use weir_types::{BrokerId, CatalogVersion, Incarnation, LogId, Moment, ShardId, timing};

use crate::returns::Returns;
use crate::{BrokerReport, BucketStanding, Displaced, Health, Leader, LogReport};

/// As long as Kafka takes to fence a dead broker, which is what clients are used to.
const LINGERS_FOR: Duration = Duration::from_secs(9);
/// So long between two looks for silent peers, this broker itself has stood still.
const OWN_PAUSE_FROM: Duration = Duration::from_millis(500);
/// A peer that is heard after so long a silence has stood still, and its clients' requests have waited unread.
const PEERS_PAUSE_FROM: Duration =
    timing::BROKER_HEARTBEAT_IN_A_CROWD.saturating_add(timing::RAFT_HEARTBEAT);
/// It then needs this long to learn what it has lost, wait for the fate of what it has proposed, and refuse them.
const REFUSES_WITHIN: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct PeerTable {
    pub logs: BTreeMap<LogId, LogReport>,
    /// Those that are up.
    pub brokers: BTreeMap<BrokerId, BrokerReport>,
    /// See [`View::lingering`](crate::View::lingering).
    pub lingering: BTreeSet<BrokerId>,
    pub displaced: BTreeSet<Displaced>,
    /// See [`View::hearsay`](crate::View::hearsay).
    pub hearsay: BTreeMap<LogId, Leader>,
    pub health: Health,
    pub cuts: Cuts,
    pub breaks: Breaks,
    pub returns: Returns,
    /// Something changed, so a new view should be published at once.
    pub has_news: bool,
    /// Only its heartbeats name no log.
    pub has_met_a_single_broker: bool,
    /// What the latest catalog that any broker has spoken of says of the shards' incarnations.
    pub open_incarnations: (CatalogVersion, BTreeMap<ShardId, Incarnation>),
    /// Moved on by this broker's own pauses, in which it could hear nobody.
    last_heard: BTreeMap<BrokerId, Moment>,
    /// When each was last heard after a pause.
    woke_at: BTreeMap<BrokerId, Moment>,
    looked_at: Moment,
    revivers: BTreeSet<BrokerId>,
    heard_by: BTreeMap<BrokerId, BTreeMap<LogId, Leader>>,
    /// What those led that have just fallen silent, until the peers' word on them counts.
    last_led: BTreeMap<LogId, Leader>,
    awaited_by: BTreeMap<BrokerId, Vec<(LogId, BrokerId)>>,
}

impl PeerTable {
    pub fn hear(&mut self, now: Moment, from: BrokerId, heartbeat: BrokerHeartbeat) {
        let before = self.last_heard.insert(from, now);
        // Clients wait for one waking only, or a broker that keeps stalling would hold them for ever.
        let is_awaited = || self.displaced.iter().any(|it| it.broker == from && it.is_waking);
        if before.is_some_and(|at| now - at >= PEERS_PAUSE_FROM) && !is_awaited() {
            self.woke_at.insert(from, now);
        }
        // Every turn goes through these two, so they must not grow with the cluster.
        if heartbeat.awaited.is_empty() {
            self.awaited_by.remove(&from);
        } else {
            self.awaited_by.insert(from, heartbeat.awaited);
        }
        if heartbeat.broker.reviving.is_empty() {
            self.revivers.remove(&from);
        } else {
            self.revivers.insert(from);
        }
        self.heard_by.insert(from, heartbeat.heard_leaders);
        self.lingering.remove(&from);
        match is_waking(&self.woke_at, now, from) {
            true => self.keep_displaced(from, |log| !heartbeat.leading.contains_key(&log)),
            false => self.settle_displacements(from),
        }
        if heartbeat.broker.ready {
            self.returns.note_ready(now, from);
        } else {
            self.breaks.forget(from);
        }
        let known = self.brokers.get(&from);
        self.has_met_a_single_broker |= heartbeat.broker.holdings.is_empty();
        self.has_news |= known.is_none_or(|known| {
            (known.ready, &known.suspects) != (heartbeat.broker.ready, &heartbeat.broker.suspects)
        });
        // A seal waits for the first, and the second must stop this broker's writes.
        let of_bucket = |it: &BrokerReport| (it.bucket.segment, it.bucket.has_found_a_restore);
        self.has_news |= known.is_some_and(|it| of_bucket(it) != of_bucket(&heartbeat.broker));
        self.has_news |= known.is_some_and(|it| it.gathers != heartbeat.broker.gathers);
        self.has_news |=
            known.is_some_and(|it| it.full_link.is_some() != heartbeat.broker.full_link.is_some());
        self.has_news |=
            known.is_some_and(|it| !it.reviving.keys().eq(heartbeat.broker.reviving.keys()));
        if heartbeat.broker.catalog_version > self.open_incarnations.0 {
            self.open_incarnations =
                (heartbeat.broker.catalog_version, heartbeat.open_incarnations);
        }
        self.brokers.insert(from, heartbeat.broker);
        self.forget_leader(from, |log| !heartbeat.leading.contains_key(&log));
        for (log, report) in heartbeat.leading {
            let known = self.logs.entry(log).or_default();
            if report.term >= known.term {
                // A script may be waiting for "nothing is unsealed" before it destroys the disks.
                let headline = |r: &LogReport| (r.leader, r.term, r.unsealed_bytes == 0);
                self.has_news |= headline(known) != headline(&report);
                if let LogId::Shard(shard, _) = log {
                    let deposed = known.leader.filter(|&it| it != from).map(|it| (it, true));
                    let behind = known.in_sync.iter().filter(|it| !report.in_sync.contains(it));
                    for (broker, had_led) in behind.map(|&it| (it, false)).chain(deposed) {
                        if self.brokers.contains_key(&broker) {
                            let is_waking = is_waking(&self.woke_at, now, broker);
                            self.displaced.insert(Displaced { broker, shard, had_led, is_waking });
                        }
                    }
                }
                *known = report;
            }
        }
    }

    pub fn socket_closed(&mut self, broker: BrokerId) {
        if self.brokers.contains_key(&broker) {
            self.lingering.insert(broker);
        }
        self.lose(broker);
    }

    fn lose(&mut self, broker: BrokerId) {
        self.has_news |= self.brokers.remove(&broker).is_some();
        self.settle_displacements(broker);
        self.awaited_by.remove(&broker);
        self.heard_by.remove(&broker);
        self.forget_leader(broker, |_| true);
        for report in self.logs.values_mut() {
            report.in_sync.retain(|&voter| voter != broker);
        }
    }

    /// Of a broker that is waking. It may say that it has left a lead before its successor does.
    fn keep_displaced(&mut self, broker: BrokerId, has_left: impl Fn(LogId) -> bool) {
        let led = self.logs.iter().filter(|(log, it)| it.leader == Some(broker) && has_left(**log));
        let left = led.filter_map(|(log, _)| match *log {
            LogId::Shard(shard, _) => {
                Some(Displaced { broker, shard, had_led: true, is_waking: true })
            }
            LogId::Catalog => None,
        });
        let earlier = Vec::from_iter(
            self.displaced.extract_if(.., |it| it.broker == broker && !it.is_waking),
        );
        for displaced in left.chain(earlier) {
            self.has_news |= self.displaced.insert(Displaced { is_waking: true, ..displaced });
        }
    }

    fn settle_displacements(&mut self, broker: BrokerId) {
        self.has_news |= self.displaced.extract_if(.., |it| it.broker == broker).count() > 0;
    }

    pub fn lose_the_silent(&mut self, now: Moment, me: BrokerId) {
        let away = now - std::mem::replace(&mut self.looked_at, now);
        if away >= OWN_PAUSE_FROM {
            // Some of it counts, so that a broker which is starved for good still misses the dead.
            let excused = away - OWN_PAUSE_FROM / 2;
            self.last_heard.values_mut().for_each(|at| *at = now.min(*at + excused));
        }
        let is_silent =
            |broker: &BrokerId| now - self.last_heard[broker] >= timing::BROKER_DOWN_AFTER;
        let silent: Vec<_> = self.brokers.keys().copied().filter(is_silent).collect();
        if !silent.is_empty() {
            let led = self.leaders_other_than(me).into_iter();
            self.last_led.extend(led.filter(|(_, it)| silent.contains(&it.broker)));
            silent.into_iter().for_each(|broker| self.lose(broker));
            self.gather_hearsay(now, me);
        }

        let before = self.lingering.len();
        self.lingering.retain(|broker| now - self.last_heard[broker] < LINGERS_FOR);
        self.has_news |= self.lingering.len() != before;
    }

    /// Works out which leaders only its peers hear.
    pub fn gather_hearsay(&mut self, now: Moment, me: BrokerId) {
        // Its peers may take a little longer than this broker to miss one that has died.
        let is_unheard = |it| {
            self.last_heard.get(&it).is_none_or(|&at| now - at >= 2 * timing::BROKER_DOWN_AFTER)
        };
        let told = self.heard_by.values().flatten().filter(|(_, it)| is_unheard(it.broker));
        // Until then a silent leader stands while a peer hears it. kafka-go fails its writes if none is named.
        self.last_led
            .retain(|_, it| !is_unheard(it.broker) && !self.brokers.contains_key(&it.broker));
        let is_heard =
            |it| self.brokers.iter().any(|(&peer, its)| peer != me && its.hears.contains(it));
        let standing = self.last_led.iter().filter(|(_, it)| is_heard(it.broker));
        let mut hearsay = BTreeMap::<_, Leader>::new();
        for (&log, &leader) in told.chain(standing) {
            let is_news = |it: &LogReport| it.leader.is_none() && it.term <= leader.term;
            if leader.broker != me
                && self.logs.get(&log).is_none_or(is_news)
                && hearsay.get(&log).is_none_or(|other| other.term < leader.term)
            {
                hearsay.insert(log, leader);
            }
        }
        self.hearsay = hearsay;
    }

    pub fn links(&self) -> Links<'_> {
        Links(&self.brokers)
    }

    pub fn observe_cuts(&mut self, now: Moment, me: BrokerId) {
        self.cuts.observe(now, me, Links(&self.brokers));
    }

    pub fn leaders_other_than(&self, me: BrokerId) -> BTreeMap<LogId, Leader> {
        let leaders = self.logs.keys().filter_map(|&log| Some((log, self.leader(log)?)));
        leaders.filter(|(_, leader)| leader.broker != me).collect()
    }

    pub fn leader(&self, log: LogId) -> Option<Leader> {
        let report = self.logs.get(&log)?;
        Some(Leader { broker: report.leader?, term: report.term })
    }

    pub fn is_reviving(&self, broker: BrokerId, log: LogId) -> bool {
        self.brokers.get(&broker).is_some_and(|report| report.reviving.contains_key(&log))
    }

    pub fn is_anybody_reviving(&self, log: LogId) -> bool {
        self.revivers.iter().any(|&broker| self.is_reviving(broker, log))
    }

    pub fn is_ready(&self, broker: BrokerId) -> bool {
        self.brokers.get(&broker).is_some_and(|report| report.ready)
    }

    pub fn bucket_standing(&self, broker: BrokerId) -> BucketStanding {
        self.brokers.get(&broker).map(|report| report.bucket.standing).unwrap_or_default()
    }

    pub fn logs_that_await(&self, broker: BrokerId) -> BTreeSet<LogId> {
        let awaited = self.awaited_by.values().flatten();
        awaited.filter(|(_, whom)| *whom == broker).map(|&(log, _)| log).collect()
    }

    /// Forgets that the broker leads the logs that it `has_left`.
    fn forget_leader(&mut self, broker: BrokerId, has_left: impl Fn(LogId) -> bool) {
        for (&log, report) in &mut self.logs {
            if report.leader == Some(broker) && has_left(log) {
                report.leader = None;
                report.in_sync.clear();
                self.has_news = true;
            }
        }
    }
}

fn is_waking(woke_at: &BTreeMap<BrokerId, Moment>, now: Moment, broker: BrokerId) -> bool {
    woke_at.get(&broker).is_some_and(|&at| now - at < REFUSES_WITHIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brokers_own_pause_is_not_the_silence_of_its_peers() {
        let (mut table, peer) = (PeerTable::default(), BrokerId(1));
        table.hear(Moment::START, peer, BrokerHeartbeat::default());
        let woken = Moment::START + timing::BROKER_DOWN_AFTER * 2;
        let mut looks = (0..100).map(|turn| Duration::from_millis(50) * turn);
        let missed_after = looks.find(|&after| {
            table.lose_the_silent(woken + after, BrokerId(0));
            !table.brokers.contains_key(&peer)
        });
        let in_time = timing::BROKER_DOWN_AFTER / 2..=timing::BROKER_DOWN_AFTER;
        assert!(in_time.contains(&missed_after.unwrap()), "{missed_after:?}");
    }

    #[test]
    fn a_deposed_leader_is_displaced_until_it_is_missed_or_has_had_time_to_refuse_its_clients() {
        let [me, old, new] = [0, 1, 2].map(BrokerId);
        let leads = |leader, term| {
            let report = LogReport {
                leader: Some(leader),
                term: weir_types::Term(term),
                ..LogReport::default()
            };
            let leading =
                [(LogId::Shard(ShardId(0), Incarnation::default()), report)].into_iter().collect();
            BrokerHeartbeat { leading, ..BrokerHeartbeat::default() }
        };
        // After a hand-over, after a pause, and never.
        for (heard_from, settled_at) in [(2, 2), (4, 6), (99, 8)] {
            let mut table = PeerTable::default();
            table.hear(Moment::START, old, leads(old, 1));
            for turn in 1..10 {
                let now = Moment::START + timing::BROKER_HEARTBEAT_EVERY * turn;
                table.hear(now, new, leads(new, 2));
                if turn >= heard_from {
                    table.hear(now, old, BrokerHeartbeat::default());
                }
                table.lose_the_silent(now, me);
                let open = Displaced {
                    broker: old,
                    shard: ShardId(0),
                    had_led: true,
                    is_waking: turn >= heard_from,
                };
                let expected = (turn < settled_at).then_some(&open);
                assert_eq!(table.displaced.first(), expected, "turn {turn} of {heard_from}");
                assert_eq!(table.brokers.contains_key(&old), heard_from < 8 || turn < 8);
            }
        }
        // It stalls again and again, and never runs for as long as it needs.
        let mut table = PeerTable::default();
        let at = |millis| Moment::START + Duration::from_millis(millis);
        table.hear(at(0), old, leads(old, 1));
        table.hear(at(500), new, leads(new, 2));
        for (millis, is_displaced) in [(800, true), (1600, false), (2400, false)] {
            table.hear(at(millis), old, BrokerHeartbeat::default());
            assert_eq!(!table.displaced.is_empty(), is_displaced, "at {millis} ms");
        }
    }

    #[test]
    fn a_leader_that_falls_silent_is_named_only_while_a_peer_hears_it() {
        let (mut table, [me, peer, leader]) = (PeerTable::default(), [0, 1, 2].map(BrokerId));
        let mut leads = BrokerHeartbeat::default();
        let report = LogReport { leader: Some(leader), ..LogReport::default() };
        leads.leading.insert(LogId::Catalog, report);
        table.hear(Moment::START, leader, leads);
        for turn in 0..10 {
            let (now, is_heard) = (Moment::START + timing::BROKER_HEARTBEAT_EVERY * turn, turn < 9);
            let mut heartbeat = BrokerHeartbeat::default();
            heartbeat.broker.hears = is_heard.then_some(leader).into_iter().collect();
            table.hear(now, peer, heartbeat);
            table.gather_hearsay(now, me);
            table.lose_the_silent(now, me);
            let named =
                table.leader(LogId::Catalog).or(table.hearsay.get(&LogId::Catalog).copied());
            assert_eq!(named.map(|it| it.broker), is_heard.then_some(leader), "turn {turn}");
            assert_eq!(table.brokers.contains_key(&leader), turn < 8);
        }
    }
}
