//! What the operator should do about a log that cannot elect a leader by itself.
//!
//! Invariant: following the advice loses nothing that could have been kept. So a revival is advised
//! only when every broker that may hold the log has been heard, and they cannot repair it. While one
//! is missing, the advice is to bring it back.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use weir_log::Standing;
use weir_raft::Remains;
use weir_types::{BrokerId, CatalogVersion, LogId};

use crate::{BrokerReport, Candidate, CopyEnd, Holding, Stakes, View};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub log: LogId,
    /// These are down or cut off. To start them on their own disks may mend the log, at no loss.
    pub bring_back: Vec<BrokerId>,
    /// What is left if there are none of those, or if they are gone for good.
    pub last_resort: Remedy,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    /// With these, a majority is up. It loses nothing, if none of their disks is an old copy.
    Vouch(Vec<BrokerId>),
    /// It loses what neither the best survivor nor the bucket has.
    Revive { from: Option<BrokerId> },
}

impl View {
    /// The catalog's comes first, since no shard can be revived without it. Likewise the target of a
    /// move that is in doubt comes before its source.
    pub fn advice(&self) -> Vec<Advice> {
        if self.is_catalog_losing_its_leader() {
            return Vec::new();
        }
        let shards = self.catalog.shards().iter();
        let shards = shards.map(|(&id, info)| LogId::Shard(id, info.incarnation));
        let logs = [LogId::Catalog].into_iter().chain(shards);
        let mut advice = Vec::from_iter(logs.filter_map(|log| self.advise(log)));
        for placed in 0..advice.len() {
            let left = &mut advice[placed..];
            let next = left.iter().position(|it| !self.awaits_any(it.log, left)).unwrap_or(0);
            left[..=next].rotate_right(1);
        }
        advice
    }

    fn awaits_any(&self, log: LogId, others: &[Advice]) -> bool {
        let LogId::Shard(source, _) = log else { return false };
        let is_among_them =
            |target| others.iter().any(|it| matches!(it.log, LogId::Shard(id, _) if id == target));
        self.catalog.awaited_targets(source).any(is_among_them)
    }

    /// The broker, of those that are up, that has most of the log.
    pub fn best_survivor(&self, log: LogId) -> Option<BrokerId> {
        let best = match log {
            // Only what is committed is kept of the catalog, and versions rise across revivals.
            LogId::Catalog => {
                let copies = self.brokers.iter().map(|(&id, it)| (it.catalog_version, id));
                copies.max().filter(|&(version, _)| version > CatalogVersion(0))?.1
            }
            LogId::Shard(..) => {
                let rank = |(id, it): (_, &Remains)| Some((it.last?, it.committed, id));
                self.remains_of(log).into_iter().filter_map(rank).max()?.2
            }
        };
        Some(best)
    }

    /// What a revival of the log has to choose from.
    pub fn stakes(&self, log: LogId) -> Stakes {
        let (shard, incarnation) = match log {
            LogId::Catalog => (None, self.catalog.incarnation()),
            LogId::Shard(id, incarnation) => (Some(id), incarnation),
        };
        let held = self.remains_of(log);
        let reported = self.logs.get(&log).map_or(0, |report| report.applied.0);
        let candidate = |(&broker, report): (_, &BrokerReport)| {
            let last = held.get(&broker).and_then(|it| it.last).unwrap_or_default();
            let keeps = match log {
                LogId::Catalog => CopyEnd { term: 0, index: report.catalog_version.0 },
                LogId::Shard(..) => CopyEnd { term: last.term.0, index: last.index.0 },
            };
            Candidate { broker, keeps, lacks: reported.saturating_sub(last.index.0) }
        };
        let voters = held.values().max_by_key(|it| it.last).map(|it| it.voters.clone());
        let mut down = BTreeSet::from_iter(self.missing_holders(log, &voters.unwrap_or_default()));
        down.extend(self.advise(log).into_iter().flat_map(|advice| advice.bring_back));
        Stakes { shard, incarnation, up: self.brokers.iter().map(candidate).collect(), down }
    }

    /// The brokers that are up and have some log, and so know whose archive to revive the catalog from.
    pub fn holders(&self) -> Vec<BrokerId> {
        let has_log = |it: &BrokerReport| it.holdings.values().any(|it| it.remains.last.is_some());
        self.brokers.iter().filter(|(_, report)| has_log(report)).map(|(&id, _)| id).collect()
    }

    pub fn holding(&self, broker: BrokerId, log: LogId) -> Option<&Holding> {
        self.brokers.get(&broker)?.holdings.get(&log)
    }

    /// Whether most of the log's voters are up, on disks that they may vote with or be vouched for.
    pub fn is_majority_up(&self, log: LogId) -> bool {
        let copies = self.remains_of(log);
        let newest = copies.values().filter(|it| it.last.is_some()).max_by_key(|it| it.last);
        newest.is_some_and(|Remains { voters, .. }| {
            let whole = voters.iter().filter_map(|id| copies.get(id));
            whole.filter(|it| it.standing != Standing::Incomplete).count() > voters.len() / 2
        })
    }

    /// Most of its voters are down and out of sync, so within an election's time it will need advice too.
    fn is_catalog_losing_its_leader(&self) -> bool {
        let held = self.catalog_leader().and_then(|it| self.holding(it, LogId::Catalog));
        held.is_some_and(|Holding { remains: Remains { voters, .. }, .. }| {
            let in_sync = &self.logs[&LogId::Catalog].in_sync;
            let lost = voters.iter().filter(|&it| !self.is_up(*it) && !in_sync.contains(it));
            lost.count() > voters.len().saturating_sub(1) / 2
        })
    }

    fn advise(&self, log: LogId) -> Option<Advice> {
        if self.logs.get(&log).is_some_and(|report| report.leader.is_some()) {
            return None;
        }
        let (copies, from) = (self.remains_of(log), self.best_survivor(log));
        // A whole copy has no version either, while only its founding is known to be committed.
        let is_none_whole = copies.values().all(|it| it.standing == Standing::Incomplete);
        if log == LogId::Catalog && from.is_none() && is_none_whole {
            // An old disk that has yet to apply its log looks the same, and first listens for other voters.
            let is_listening =
                self.has_old_catalog && !copies.values().any(|it| it.is_beyond_repair);
            return self.advise_without_a_catalog().filter(|_| !is_listening);
        }
        let newest = copies.values().filter(|it| it.last.is_some()).max_by_key(|it| it.last);
        let voters = newest.map(|it| it.voters.clone()).unwrap_or_default();
        let missing = Vec::from_iter(voters.iter().copied().filter(|&voter| !self.is_up(voter)));
        let standing = |wanted| {
            let has_it = |id: &BrokerId| copies.get(id).is_some_and(|it| it.standing == wanted);
            Vec::from_iter(voters.iter().copied().filter(has_it))
        };
        let (current, unproven) = (standing(Standing::Current), standing(Standing::Unproven));
        let has_majority = current.len() + unproven.len() > voters.len() / 2;

        let is_beyond_repair = copies.values().any(|it| it.is_beyond_repair);
        let is_lost = is_beyond_repair
            || (log == LogId::Catalog
                && self.own.fitness.is_catalog_revived
                && self.catalog.is_superseded())
            || (newest.is_none() && self.has_been_seeded(log, &copies));
        let bring_back = self.missing_holders(log, &voters);
        let waits = match newest {
            Some(_) => !missing.is_empty(),
            None => !bring_back.is_empty() && !self.is_being_seeded(log),
        };
        let is_alone = voters.len() == 1 && self.has_a_waiting_sole_voter(log);
        if is_lost || (waits && !has_majority) || (is_alone && !bring_back.is_empty()) {
            Some(Advice { log, bring_back, last_resort: Remedy::Revive { from } })
        } else if waits && current.len() <= voters.len() / 2 {
            Some(Advice::to_vouch(log, missing, unproven))
        } else {
            None
        }
    }

    /// Every copy that is up is damaged or dropped, but the bucket has the archive.
    fn advise_without_a_catalog(&self) -> Option<Advice> {
        // Empty disks alone cannot tell a lost cluster from one that is yet to be founded.
        self.holders().first()?;
        let holdings = self.brokers.values().flat_map(|report| report.holdings.values());
        let voters = BTreeSet::from_iter(holdings.flat_map(|it| &it.remains.voters).copied());
        let bring_back = self.missing_holders(LogId::Catalog, &voters);
        Some(Advice { log: LogId::Catalog, bring_back, last_resort: Remedy::Revive { from: None } })
    }

    /// It cannot tell whether its disk is from before others were added, and takes no vouch.
    fn has_a_waiting_sole_voter(&self, log: LogId) -> bool {
        let waits = |(id, it): (&BrokerId, &&Remains)| {
            it.standing == Standing::Unproven && it.voters.iter().eq([id])
        };
        self.remains_of(log).iter().any(waits)
    }

    /// Of the brokers that are down, those that may have the log.
    fn missing_holders(&self, log: LogId, voters: &BTreeSet<BrokerId>) -> Vec<BrokerId> {
        let mut holders = voters.clone();
        holders.extend(self.logs.get(&log).into_iter().flat_map(|report| &report.members));
        if log == LogId::Catalog {
            holders.extend(&self.own.awaited_learners);
        }
        let awaits_everybody =
            |id| self.catalog.is_revived_since_start_of(id) && self.has_a_waiting_sole_voter(log);
        match log {
            LogId::Shard(id, _) if !voters.is_empty() && !awaits_everybody(id) => {
                holders.extend(self.replicas(id))
            }
            // Every broker has the catalog. Of a shard, nobody is left to say where it was.
            LogId::Catalog | LogId::Shard(..) => holders.extend(self.catalog.brokers().keys()),
        }
        holders.into_iter().filter(|&broker| !self.is_up(broker)).collect()
    }

    /// Whether the log has existed, and all the replicas that should hold it have said what they do.
    fn has_been_seeded(&self, log: LogId, copies: &BTreeMap<BrokerId, &Remains>) -> bool {
        let LogId::Shard(id, _) = log else { return true };
        let Some(info) = self.catalog.shards().get(&id) else { return false };
        // One that was retired without its seed will never take it.
        info.unseeded.iter().all(|broker| !self.catalog.brokers().contains_key(broker))
            && info.replicas.iter().all(|broker| copies.contains_key(broker))
    }

    fn is_being_seeded(&self, log: LogId) -> bool {
        let LogId::Shard(id, _) = log else { return false };
        let Some(info) = self.catalog.shards().get(&id) else { return false };
        info.unseeded.iter().any(|&broker| self.is_up(broker) && !self.catalog.is_retired(broker))
    }

    fn remains_of(&self, log: LogId) -> BTreeMap<BrokerId, &Remains> {
        let of = |&broker| Some((broker, &self.holding(broker, log)?.remains));
        self.brokers.keys().filter_map(of).collect()
    }
}

impl Advice {
    fn to_vouch(log: LogId, bring_back: Vec<BrokerId>, unproven: Vec<BrokerId>) -> Self {
        Self { log, bring_back, last_resort: Remedy::Vouch(unproven) }
    }
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, which) = match self.log {
            LogId::Catalog => ("the catalog".to_owned(), "--catalog".to_owned()),
            LogId::Shard(id, _) => (format!("shard {id}"), format!("--shard {id}")),
        };
        match &self.bring_back[..] {
            [] => write!(
                f,
                "{name} lost its majority: put the old disks back if they exist; only if not, "
            )?,
            missing => write!(
                f,
                "{name} needs broker {}: start or reconnect each on its own disk, which loses \
                 nothing; only if that cannot be done, ",
                list(missing)
            )?,
        }
        match &self.last_resort {
            Remedy::Vouch(brokers) => write!(
                f,
                "and the disk of broker {} was neither replaced nor rolled back, run `weir vouch \
                 --broker N` for each",
                list(brokers)
            ),
            Remedy::Revive { from } => {
                let from = from.map_or("the bucket".into(), |id| format!("broker {id}'s copy"));
                write!(f, "go on from {from}: `weir revive {which} --dry-run` says what is lost")
            }
        }
    }
}

fn list(brokers: &[BrokerId]) -> String {
    brokers.iter().map(BrokerId::to_string).collect::<Vec<_>>().join(", ")
}
