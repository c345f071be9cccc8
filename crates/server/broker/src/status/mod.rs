//! The whole cluster as one broker sees it: the body of `/v1/status`. Scripts rely on its names.

mod changes;
mod compaction;
mod holds;
pub(crate) mod summary;
mod survivors;
pub(crate) mod troubles;

use serde::{Deserialize, Serialize};
use weir_catalog::{REPLICAS, Rejection};
use weir_node::{Advice, LogReport, Traffic, View};
use weir_types::{
    BrokerId, ClusterId, ClusterVersion, Generation, Incarnation, LogId, ShardId, Term,
};

pub use changes::MoveStatus;
pub use compaction::CompactionStatus;
pub use holds::Holds;
pub use survivors::{CopyStatus, Survivors};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The broker that answered.
    pub me: BrokerId,
    /// It has caught up with the catalog.
    pub caught_up: bool,
    /// It was asked for with `?current`, and the catalog has answered this broker since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_current: bool,
    /// This broker's admin port also speaks HTTPS, which a login from another machine needs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_https: bool,
    /// Zero at a broker that has no catalog yet.
    pub cluster: ClusterId,
    pub generation: Generation,
    /// What the last restore from a copy of the bucket was given as `--era`, or else 0.
    #[serde(default)]
    pub era: u32,
    /// It decides the formats that are written. `weir upgrade finish` raises it.
    pub cluster_version: ClusterVersion,
    /// False after a restore, until it is resumed. Also at a broker that has no catalog.
    pub writable: bool,
    /// The furthest that most clocks have stepped back. Retention and purges are late by that much.
    #[serde(default)]
    pub clock_step_back_ms: u64,
    #[serde(flatten)]
    pub holds: Holds,
    pub catalog: LogStatus,
    /// How often the catalog has been revived.
    pub catalog_incarnation: Incarnation,
    pub brokers: Vec<BrokerStatus>,
    pub shards: Vec<ShardStatus>,
    /// Only where some topic is compacted, or could be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compaction: Option<CompactionStatus>,
    pub moves: Vec<MoveStatus>,
    /// What is being drained or moved, in plain words.
    pub changes: Vec<String>,
    /// What is wrong, in plain words.
    pub troubles: Vec<String>,
    /// The same for people: what many shards or brokers share is said once.
    #[serde(default)]
    pub summary: Vec<String>,
    /// What to do about each log that cannot elect a leader. `troubles` has the same in words.
    pub advice: Vec<Advice>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogStatus {
    pub leader: Option<BrokerId>,
    pub term: Term,
    pub replicas: Vec<BrokerId>,
    /// The voters that are up, not mute and caught up.
    pub in_sync: Vec<BrokerId>,
    /// The share of its quota that the log takes.
    pub fullness: f32,
    /// Only while it has no leader.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub survivors: Option<Survivors>,
    /// A revival of it may yet take effect, even if it has a leader.
    #[serde(default)]
    pub is_being_revived: bool,
    /// Two of its voters do not hear each other, so it may not outlast the stop of a third.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_cut_link: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: ShardId,
    pub incarnation: Incarnation,
    #[serde(flatten)]
    pub log: LogStatus,
    /// Who has the log now. While a replica moves, this differs from `replicas`.
    pub members: Vec<BrokerId>,
    /// Produced, over the last few seconds.
    pub bytes_per_s: u64,
    /// The bytes that one replica's log took for each of those.
    pub log_ratio: Option<f64>,
    /// Likewise in the bucket, for the last range that was sealed.
    pub bucket_ratio: Option<f64>,
    /// Without a leader it is what the last one said, unless that was nothing: records may have come
    /// since. Then it is unknown.
    pub unsealed_bytes: Option<u64>,
    /// The age of the oldest unsealed record, likewise.
    pub unsealed_ms: Option<u64>,
    /// What its groups and their offsets take, and the most that they may. Since cluster version 4.
    pub group_bytes: Option<u64>,
    pub group_bytes_limit: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BrokerStatus {
    pub id: BrokerId,
    pub up: bool,
    /// It answers clients.
    pub ready: bool,
    /// The bucket has answered it in the last few seconds, and is not known to be the wrong one.
    pub reaches_bucket: bool,
    /// While some broker's upload fails: whether this one's last trial PUT of that size has landed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trial_landed: Option<bool>,
    pub draining: bool,
    pub kafka: String,
    pub admin: String,
    pub rack: Option<String>,
    /// The release and commit that it last ran.
    pub version: String,
    /// The newest cluster version that this can take part in.
    pub knows_version: ClusterVersion,
}

impl Status {
    pub(crate) fn of(me: BrokerId, view: &View) -> Self {
        let catalog = &view.catalog;
        let shards = catalog.shards().iter().map(|(&id, info)| {
            let report = view.shard(id).cloned().unwrap_or_default();
            let is_known = report.leader.is_some() || report.unsealed_bytes > 0;
            ShardStatus {
                id,
                incarnation: info.incarnation,
                members: report.members.clone(),
                bytes_per_s: report.traffic.as_ref().map_or(0, |traffic| traffic.rate),
                log_ratio: report.traffic.as_ref().and_then(Traffic::log_ratio),
                bucket_ratio: catalog.history().stored_ratio(id),
                unsealed_bytes: is_known.then_some(report.unsealed_bytes),
                unsealed_ms: is_known.then_some(report.unsealed_ms),
                group_bytes: report.groups.map(|room| room.bytes),
                group_bytes_limit: report.groups.map(|room| room.limit),
                log: LogStatus::of(view, LogId::Shard(id, info.incarnation), info.replicas.clone()),
            }
        });
        let brokers = catalog.brokers().iter().map(|(&id, info)| BrokerStatus {
            id,
            up: view.is_up(id),
            ready: view.brokers.get(&id).is_some_and(|report| report.ready),
            reaches_bucket: view.brokers.get(&id).is_some_and(|report| report.bucket.is_in_reach),
            trial_landed: (view.brokers.get(&id).and_then(|report| report.bucket.trial))
                .map(|trial| trial.landed_in_a_row > 0),
            draining: catalog.is_draining(id),
            kafka: info.kafka.to_string(),
            admin: format!("http://{}", info.admin),
            rack: info.rack.clone(),
            version: info.build.clone(),
            knows_version: info.knows,
        });
        let mut status = Self {
            me,
            caught_up: view.caught_up,
            is_current: false,
            has_https: false,
            cluster: catalog.cluster(),
            generation: catalog.generation(),
            era: catalog.era().0,
            cluster_version: catalog.cluster_version(),
            writable: catalog.cluster() != ClusterId(0) && catalog.is_writable(),
            clock_step_back_ms: catalog.clock_step_back().as_millis() as u64,
            holds: Holds::of(catalog),
            catalog: LogStatus::of(view, LogId::Catalog, catalog.voters().into_iter().collect()),
            catalog_incarnation: catalog.incarnation(),
            brokers: brokers.collect(),
            shards: shards.collect(),
            compaction: None,
            moves: changes::moves(view),
            changes: changes::in_words(view),
            troubles: Vec::new(),
            summary: Vec::new(),
            advice: view.advice(),
        };
        status.troubles = status.troubles(view);
        status.summary = summary::summarize(&status.troubles);
        status
    }

    pub fn has_catalog(&self) -> bool {
        self.cluster != ClusterId(0)
    }

    pub fn shard(&self, id: ShardId) -> Option<&ShardStatus> {
        self.shards.iter().find(|shard| shard.id == id)
    }

    pub fn broker(&self, id: BrokerId) -> Option<&BrokerStatus> {
        self.brokers.iter().find(|broker| broker.id == id)
    }

    /// Those that answer clients, and are not on their way out.
    pub fn brokers_in_service(&self) -> impl Iterator<Item = &BrokerStatus> {
        self.brokers.iter().filter(|broker| broker.ready && !broker.draining)
    }

    /// Every log has a leader, enough replicas for a write, and all of them in sync and in touch.
    pub fn is_whole(&self) -> bool {
        let mut logs = self.shards.iter().map(|shard| &shard.log).chain([&self.catalog]);
        let needs_three = self.brokers.len() > 1;
        // Only its own heartbeat shows whom a replica hears, and a broker that has just started may lack one.
        let is_heard = |id| self.broker(id).is_some_and(|it| it.up);
        self.caught_up
            && logs.all(|log| {
                log.leader.is_some()
                    && !log.has_cut_link
                    && (!needs_three || log.in_sync.len() >= REPLICAS)
                    && log.replicas.iter().all(|&it| log.in_sync.contains(&it) && is_heard(it))
            })
    }

    /// Those that are not any one broker's to report.
    fn general_troubles(&self, view: &View) -> Vec<String> {
        let mut troubles = Vec::new();
        let joined = self.brokers.len();
        let wanted = view.catalog.founding().brokers.into();
        if self.shards.is_empty() && (1..wanted).contains(&joined) {
            troubles.push(format!(
                "the cluster is waiting: {joined} of its {wanted} brokers have joined"
            ));
        }
        if !self.caught_up {
            troubles.push(
                "this broker has not caught up with the cluster, and serves no client".into(),
            );
        }
        if let Some(by) = view.catalog.fenced_by() {
            troubles.push(Rejection::Fenced { by }.to_string());
        } else if !view.catalog.is_writable() {
            troubles.push("the cluster is read-only after a restore; run `weir resume`".into());
        }
        troubles.extend(holds::troubles(&view.catalog));
        if let left @ ..3 = view.catalog.disasters_left() {
            troubles.push(format!(
                "era {} has room for only {left} more revivals or restores; stop every broker once all \
                 is sealed, and begin a higher one with `weir restore --era`",
                self.era
            ));
        }
        for broker in self.brokers.iter().filter(|broker| !broker.up) {
            troubles.push(format!("broker {} is down or cut off", broker.id));
        }
        let mut advertised = std::collections::BTreeMap::new();
        for BrokerStatus { id, kafka, .. } in self.brokers.iter().filter(|broker| broker.up) {
            if let Some(other) = advertised.insert(kafka, id) {
                troubles.push(format!(
                    "brokers {other} and {id} both advertise {kafka}, so clients reach only one; \
                     correct kafka.advertise"
                ));
            }
        }
        if self.catalog.leader.is_some() && !self.shards.is_empty() && view.misses_half() {
            troubles.push(
                "no replica is rebuilt while half of the brokers are missing: bring one back, add \
                 one, or `weir drain` one that is gone for good"
                    .into(),
            );
        }
        for (broker, condition) in &view.health.unfit {
            troubles.extend(condition.symptom.map(|it| format!("broker {broker} limps: {it}")));
        }
        if self.catalog.leader.is_none() {
            troubles.push(
                "the catalog has no leader: topics cannot change, and nothing is sealed".into(),
            );
        }
        for shard in self.shards.iter().filter(|shard| shard.log.leader.is_none()) {
            troubles
                .push(format!("shard {} has no leader, so its partitions are refused", shard.id));
        }
        troubles.extend(self.missing_voters(view));
        troubles
    }

    /// For each log that has a leader, and too few voters.
    fn missing_voters(&self, view: &View) -> Vec<String> {
        let wanted = view.catalog.voters_wanted().min(REPLICAS).max(view.catalog.voters_needed());
        let effect = match view.catalog.voters_needed() {
            1 => "one lost disk can cost it records",
            _ => "it takes no writes",
        };
        let cure = match wanted.saturating_sub(self.brokers_in_service().count()) {
            0 => "the others are being added".to_owned(),
            missing => format!("start {missing} more of the cluster's brokers, or new ones"),
        };
        let shards = self
            .shards
            .iter()
            .map(|it| (format!("shard {}", it.id), LogId::Shard(it.id, it.incarnation), &it.log));
        let logs = [("the catalog".to_owned(), LogId::Catalog, &self.catalog)].into_iter();
        let logs = logs.filter(|_| !self.shards.is_empty()).chain(shards);
        logs.filter_map(|(name, log, status)| {
            let has = view.holding(status.leader?, log)?.remains.voters.len();
            (has < wanted)
                .then(|| format!("{name} has {has} of its {wanted} replicas, so {effect}; {cure}"))
        })
        .collect()
    }

    fn troubles(&self, view: &View) -> Vec<String> {
        let mut troubles = self.general_troubles(view);
        troubles.extend(self.advice.iter().map(Advice::to_string));
        for (&id, report) in &view.brokers {
            if view.catalog.is_retired(id) {
                troubles.push(Rejection::Retired(id).to_string());
                continue;
            }
            troubles
                .extend(report.troubles.iter().map(|trouble| format!("broker {id}: {trouble}")));
            troubles.extend(report.reviving.iter().map(|(log, failure)| match failure {
                Some(failure) => format!("broker {id}: cannot revive {log} yet: {failure}"),
                None => format!("broker {id}: is reviving {log}"),
            }));
        }
        troubles
    }
}

impl LogStatus {
    fn of(view: &View, log: LogId, replicas: Vec<BrokerId>) -> Self {
        let report = view.logs.get(&log).cloned().unwrap_or_default();
        let LogReport { leader, term, in_sync, fullness, .. } = report;
        let is_being_revived = view.is_being_revived(log);
        // That takes no change meanwhile, so whoever waits for the cluster must go on waiting.
        let leader = leader.filter(|_| !(log == LogId::Catalog && is_being_revived));
        let survivors = leader.is_none().then(|| Survivors::of(view, log));
        let has_cut_link = weir_node::Links(&view.brokers).has_cut_among(&replicas);
        Self {
            leader,
            term,
            replicas,
            in_sync,
            fullness,
            survivors,
            is_being_revived,
            has_cut_link,
        }
    }
}
