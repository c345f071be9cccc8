//! Which brokers are fit to lead, as this one sees it. `weir_health` says how that is judged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Catalog;
use weir_health::{Detector, Hearsay, Quarantines, Suspects, Symptom, TICK, limping_among};
use weir_machine::interface::message::Body;
use weir_machine::interface::traffic::{is_full, slow_leaders};
use weir_machine::output::Output;
use weir_types::{BrokerId, ClusterVersion, LogId, Moment};

use crate::gathering::Pressure;
use crate::peer_table::PeerTable;
use crate::{Health, NodeConfig, PlanRules, version_6};

/// When a broker whose link limps hangs up on its clients, after it last led a shard. By the first, the others
/// know its successor and it has answered what it could. The second is for those that came straight back.
const HANG_UP_AFTER: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(1000)];
/// What gives way to replication takes up to 3 s to fill a link again, and a suspect as long to be cleared.
const LINK_STAYS_FULL_FOR: Duration = Duration::from_secs(4);

pub(crate) struct HealthMonitor {
    pub detector: Detector,
    pub pressure: Pressure,
    /// Its suspects or its link have changed, and the other brokers should hear of that at once.
    pub has_news: bool,
    me: BrokerId,
    plan: PlanRules,
    /// What its link carried when it was last full, and until when that counts.
    full_link: Option<(u64, Moment)>,
    quarantines: Quarantines,
    tick_at: Moment,
    /// When this broker last led a shard, and how often it has hung up since.
    led: Option<(Moment, usize)>,
}

impl HealthMonitor {
    pub fn new(now: Moment, config: &NodeConfig) -> Self {
        Self {
            detector: Detector::new(config.tolerated_delay),
            pressure: Pressure::default(),
            has_news: false,
            me: config.me,
            plan: config.plan,
            full_link: None,
            quarantines: Quarantines::default(),
            tick_at: now,
            led: None,
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.tick_at
    }

    pub fn note_full_link(&mut self, now: Moment, carries: u64, has_shrunk: bool) {
        self.has_news |= self.full_link(now).is_some() == has_shrunk;
        self.full_link = (!has_shrunk).then_some((carries, now + LINK_STAYS_FULL_FOR));
    }

    /// See [`BrokerReport::full_link`](crate::BrokerReport::full_link).
    pub fn full_link(&self, now: Moment) -> Option<u64> {
        self.full_link.filter(|&(_, until)| now < until).map(|(carries, _)| carries)
    }

    /// Probes the brokers that vote in a log with this one, if that is due.
    pub fn probe(&mut self, now: Moment, catalog: &Catalog, peers: &PeerTable, out: &mut Output) {
        if now < self.tick_at {
            return;
        }
        self.tick_at = now.next_tick(TICK);
        let shared = juries(catalog, peers).filter(|jury| jury.voters.contains(&self.me));
        let can_answer = |&it: &BrokerId| peers.is_ready(it);
        let watched = shared.flat_map(|jury| jury.members).filter(|&it| it != self.me);
        let watched: BTreeSet<_> = watched.filter(can_answer).collect();
        self.detector.hearsay = Hearsay {
            slow_leaders: slow_leaders(&peers.brokers, &peers.logs),
            wary_of: watched
                .iter()
                .copied()
                .filter(|&it| self.quarantines.is_wary_of(now, it))
                .collect(),
        };

        let before = self.detector.suspects();
        let activity = out.take_activity(now);
        for (peer, probe) in self.detector.tick(now, activity, &watched) {
            out.send(peer, Body::Probe(probe));
        }
        out.outbox.link_delay = Some(self.detector.link_delay());
        self.pressure.tick(self.detector.queueing(activity));
        self.has_news |= !before.keys().eq(self.detector.suspects().keys());
    }

    /// Works out the verdicts from what every broker has said.
    pub fn judge(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        peers: &PeerTable,
        version: ClusterVersion,
    ) -> Health {
        let (limping, everywhere) = match peers.brokers.values().all(|it| it.suspects.is_empty()) {
            true => Default::default(),
            false => self.verdicts(juries(catalog, peers), peers, version),
        };
        self.quarantines.update(now, &everywhere, |broker| peers.is_ready(broker));
        let has_bad_link = everywhere.get(&self.me).is_some_and(|it| it.is_of_the_link());
        let hangs_up = self.is_hang_up_due(now, has_bad_link, peers);
        let hang_ups = peers.health.hang_ups + u64::from(hangs_up);
        Health { unfit: self.quarantines.conditions(), limping, hang_ups }
    }

    /// Who is to give up the lead of each log, and all of those with their symptoms.
    fn verdicts(
        &self,
        juries: impl Iterator<Item = Jury>,
        peers: &PeerTable,
        version: ClusterVersion,
    ) -> (BTreeMap<LogId, BTreeSet<BrokerId>>, Suspects) {
        let suspects_of = |broker| peers.brokers.get(&broker).map(|report| &report.suspects);
        // Its load has filled its link, and would fill its successor's too. But not if others with such a
        // load commit far sooner.
        let is_excused = |broker, symptom: Symptom| match version.tells_full_from_sick() {
            true => {
                symptom.is_of_the_link()
                    && is_full(&peers.brokers, &peers.logs, broker)
                    && !slow_leaders(&peers.brokers, &peers.logs).contains(&broker)
            }
            false => version_6::is_full(&self.plan, &peers.logs, broker, symptom),
        };
        let (mut limping, mut everywhere) = (BTreeMap::new(), Suspects::new());
        for Jury { log, voters, members } in juries {
            let mut here = limping_among(&members, &voters, suspects_of);
            here.retain(|&broker, symptom| !is_excused(broker, *symptom));
            limping.insert(log, to_be_replaced(peers, log, &here));
            everywhere.extend(here);
        }
        // Any verdict will do for the catalog, whose lead is no load on its successor. Its own jury
        // sends the broker little, and may not notice a link that a shard's entries have filled.
        limping.insert(LogId::Catalog, to_be_replaced(peers, LogId::Catalog, &everywhere));
        (limping, everywhere)
    }

    fn is_hang_up_due(&mut self, now: Moment, has_bad_link: bool, peers: &PeerTable) -> bool {
        let mut shards = peers.logs.iter().filter(|(log, _)| **log != LogId::Catalog);
        if shards.any(|(_, report)| report.leader == Some(self.me)) {
            self.led = Some((now, 0));
        }
        let Some((led_at, hang_ups)) = &mut self.led else { return false };
        let is_due = HANG_UP_AFTER.get(*hang_ups).is_some_and(|&after| now - *led_at >= after);
        *hang_ups += usize::from(is_due);
        is_due && has_bad_link
    }
}

/// Nobody, if several of the log's voters limp and no other could take the lead. They would pass it to and fro.
fn to_be_replaced(peers: &PeerTable, log: LogId, limping: &Suspects) -> BTreeSet<BrokerId> {
    let in_sync = peers.logs.get(&log).into_iter().flat_map(|it| &it.in_sync);
    let (ill, well): (Vec<_>, Vec<_>) = in_sync.partition(|it| limping.contains_key(it));
    let can_lead = |it| {
        let report = peers.brokers.get(it);
        report.is_some_and(|it| it.ready && it.reaches_catalog && it.bucket.is_in_reach)
    };
    let has_successor = ill.len() < 2 || well.into_iter().any(can_lead);
    limping.keys().copied().filter(|_| has_successor).collect()
}

/// Who judges whom in one log.
struct Jury {
    log: LogId,
    /// As the catalog wants them.
    voters: Vec<BrokerId>,
    /// Those, and any that are on their way out. One that limps may well be, and can lead until it is.
    members: BTreeSet<BrokerId>,
}

fn juries(catalog: &Catalog, peers: &PeerTable) -> impl Iterator<Item = Jury> {
    let shards = catalog.shards().iter().map(|(&id, info)| {
        let log = LogId::Shard(id, info.incarnation);
        let present = peers.logs.get(&log).into_iter().flat_map(|report| &report.members);
        let members = present.chain(&info.replicas).copied().collect();
        Jury { log, voters: info.replicas.clone(), members }
    });
    // Every broker is a member of the catalog's log, so only its leader is added.
    let mut members = catalog.voters();
    members.extend(peers.leader(LogId::Catalog).map(|leader| leader.broker));
    shards.chain([Jury { log: LogId::Catalog, voters: Vec::from_iter(catalog.voters()), members }])
}

#[cfg(test)]
mod tests {
    use weir_catalog::{BrokerInfo, Command, Founding};
    use weir_types::{ClusterId, Incarnation, PartitionId, ShardId, TopicId};

    use super::*;
    use crate::{BrokerReport, LogReport, Traffic};

    fn monitor() -> HealthMonitor {
        HealthMonitor {
            detector: Detector::new(Duration::ZERO),
            pressure: Pressure::default(),
            has_news: false,
            me: BrokerId(0),
            plan: PlanRules::default(),
            full_link: None,
            quarantines: Quarantines::default(),
            tick_at: Moment::START,
            led: None,
        }
    }

    fn led_by(leaders: [u16; 3]) -> PeerTable {
        let mut peers = PeerTable::default();
        for (id, leader) in (0..).zip(leaders) {
            let report = LogReport { leader: Some(BrokerId(leader)), ..LogReport::default() };
            peers.logs.insert(LogId::Shard(ShardId(id), Incarnation(0)), report);
            peers.brokers.insert(BrokerId(id), BrokerReport::default());
        }
        peers
    }

    #[test]
    fn a_broker_hangs_up_twice_after_losing_its_shards_and_only_if_its_link_is_bad() {
        for (has_bad_link, expected) in [(true, 2), (false, 0)] {
            let mut monitor = monitor();
            let is_due = |&tick: &u32| {
                let peers = led_by([u16::from(tick > 50), 1, 2]);
                monitor.is_hang_up_due(Moment::START + TICK * tick, has_bad_link, &peers)
            };
            let ticks = Vec::from_iter((0..200).filter(is_due));
            assert!(ticks.len() == expected && ticks.iter().all(|&it| it > 50), "{ticks:?}");
        }
    }

    #[test]
    fn a_shards_verdict_takes_the_catalog_from_a_broker_but_no_other_shard() {
        let (ill, mut peers) = (BrokerId(0), led_by([0, 1, 2]));
        for juror in [1, 2] {
            let report = peers.brokers.get_mut(&BrokerId(juror)).unwrap();
            report.suspects.insert(ill, Symptom::SlowAnswers);
        }
        let shard = |id| LogId::Shard(ShardId(id), Incarnation(0));
        let logs = [(shard(0), 0..3), (shard(1), 0..4), (LogId::Catalog, 0..5)];
        let juries = logs.into_iter().map(|(log, voters)| {
            let voters = Vec::from_iter(voters.map(BrokerId));
            Jury { log, members: voters.iter().copied().collect(), voters }
        });
        let (limping, _) = monitor().verdicts(juries, &peers, ClusterVersion::SEVENTH);
        let loses = [shard(0), shard(1), LogId::Catalog].map(|log| limping[&log].contains(&ill));
        assert_eq!(loses, [true, false, true]);
    }

    #[test]
    fn two_that_limp_give_up_the_lead_only_if_the_third_can_take_it() {
        for is_in_sync in [true, false] {
            let (log, voters) = (LogId::Shard(ShardId(0), Incarnation(0)), [0, 1, 2].map(BrokerId));
            let mut peers = led_by([0, 1, 2]);
            for (&juror, report) in &mut peers.brokers {
                let slow = voters[..2].iter().filter(|&&it| it != juror);
                report.suspects = slow.map(|&it| (it, Symptom::Pauses)).collect();
                (report.ready, report.reaches_catalog, report.bucket.is_in_reach) =
                    (true, true, true);
            }
            peers.logs.get_mut(&log).unwrap().in_sync =
                voters[..2 + usize::from(is_in_sync)].into();
            let jury = Jury { log, voters: voters.into(), members: voters.into() };
            let (limping, _) =
                monitor().verdicts([jury].into_iter(), &peers, ClusterVersion::NEWEST);
            assert_eq!(limping[&log].len(), if is_in_sync { 2 } else { 0 });
        }
    }

    /// Broker 0 is a suspect. The others lead 20 MB/s each.
    #[derive(Clone, Copy)]
    struct Case {
        mb_per_s: u64,
        partitions: u64,
        symptom: Symptom,
        full_at_mb_per_s: Option<u64>,
        /// The others' producers wait 20 ms.
        wait_ms: u64,
    }

    const LOADED: Case = Case {
        mb_per_s: 60,
        partitions: 20,
        symptom: Symptom::SlowLargeMessages,
        full_at_mb_per_s: None,
        wait_ms: 20,
    };

    fn limps(version: ClusterVersion, case: Case) -> bool {
        let (suspect, mut peers) = (BrokerId(0), led_by([0, 1, 2]));
        let loads = [(case.mb_per_s, case.wait_ms), (20, 20), (20, 20)];
        for (report, (mb_per_s, wait_ms)) in peers.logs.values_mut().zip(loads) {
            let (rate, ack_wait) = (mb_per_s * 1_000_000, Duration::from_millis(wait_ms));
            let busiest = vec![(PartitionId::new(TopicId(0), 0), rate / case.partitions)];
            report.traffic = Some(Traffic { rate, busiest, ack_wait, ..Traffic::default() });
        }
        for (&broker, report) in &mut peers.brokers {
            match broker == suspect {
                true => report.full_link = case.full_at_mb_per_s.map(|it| it * 1_000_000),
                false => report.suspects = [(suspect, case.symptom)].into(),
            }
        }
        let (log, voters) = (LogId::Shard(ShardId(0), Incarnation(0)), [0, 1, 2].map(BrokerId));
        let jury = Jury { log, voters: voters.into(), members: voters.into() };
        monitor().verdicts([jury].into_iter(), &peers, version).0[&log].contains(&suspect)
    }

    #[test]
    fn at_version_6_a_slow_link_is_put_down_to_a_load_far_above_the_mean_that_can_be_shared_out() {
        let limps = |case| limps(ClusterVersion::SIXTH, case);
        assert!(!limps(LOADED));
        assert!(limps(Case { mb_per_s: 28, ..LOADED }));
        assert!(limps(Case { partitions: 1, ..LOADED }));
        assert!(limps(Case { symptom: Symptom::SlowAnswers, ..LOADED }));
    }

    #[test]
    fn a_slow_link_is_put_down_to_load_only_if_it_is_full_and_carries_a_fair_share() {
        let limps = |case| limps(ClusterVersion::SEVENTH, case);
        let full = Case { full_at_mb_per_s: Some(15), ..LOADED };
        assert!(limps(LOADED));
        assert!(!limps(Case { partitions: 1, symptom: Symptom::SlowAnswers, ..full }));
        assert!(limps(Case { symptom: Symptom::SlowDisk, ..full }));
        assert!(limps(Case { mb_per_s: 5, ..full }));
        let replayed_from = Case { mb_per_s: 5, full_at_mb_per_s: Some(100), ..full };
        assert!(!limps(replayed_from));
    }

    #[test]
    fn a_full_link_does_not_excuse_a_leader_that_is_far_slower_than_others_with_a_like_load() {
        let limps = |case| limps(ClusterVersion::SEVENTH, case);
        let slow = Case { mb_per_s: 22, full_at_mb_per_s: Some(45), wait_ms: 120, ..LOADED };
        assert!(limps(slow));
        assert!(!limps(Case { wait_ms: 55, ..slow }));
        assert!(!limps(Case { mb_per_s: 30, ..slow }));
        assert!(!limps(Case { full_at_mb_per_s: Some(200), ..slow }));
    }

    /// Its stand-in's 60 ms say nothing of its own health.
    #[test]
    fn a_broker_that_keeps_limping_does_not_get_its_lead_back_because_its_stand_in_is_busy() {
        let (brokers, shards, replicas, version) = (3, 3, 3, ClusterVersion::NEWEST);
        let mut catalog =
            Catalog::found(Founding { cluster: ClusterId(1), brokers, shards, replicas, version });
        for broker in (0..brokers).map(BrokerId) {
            catalog.apply(Command::Register { broker, info: BrokerInfo::default() }).unwrap();
        }
        let (ill, mut monitor, mut peers) = (BrokerId(0), monitor(), led_by([1, 1, 2]));
        let traffic =
            Traffic { rate: 1000, ack_wait: Duration::from_millis(60), ..Traffic::default() };
        peers.logs.values_mut().for_each(|it| it.traffic = Some(traffic.clone()));
        let suspects = Suspects::from([(ill, Symptom::Pauses)]);
        for suspects in [suspects, Suspects::new(), Suspects::new()] {
            peers.brokers.values_mut().for_each(|it| it.suspects = suspects.clone());
            peers.health = monitor.judge(Moment::START, &catalog, &peers, version);
            assert!(!peers.health.is_fit_to_lead(ill), "it is fit again at once");
        }
    }
}
