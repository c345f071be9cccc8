//! The cluster as one broker saw it at one moment, for other threads to read.
//!
//! A view may lag, so it only ever directs a client somewhere. Whether a broker really leads is
//! decided by the shard's quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_catalog::{Catalog, Revocations};
use weir_health::Suspects;
use weir_index::History;
use weir_log::Lineage;
use weir_log::Membership;
use weir_raft::Remains;
use weir_raft::Replica;
use weir_shard::{ProducerCount, Room};
use weir_types::{
    BrokerId, CatalogVersion, ClusterVersion, Incarnation, LeaderEpoch, LogId, LogIndex, Moment,
    PartitionId, ShardId, Term,
};

use crate::broker_set::BrokerSet;
use crate::duties::{CatalogContact, Duty, Fitness, Hindrance};
use crate::interface::bucket_check::SegmentEnd;
use crate::interface::traffic::Strain;
use crate::quotas;
use crate::{BucketReport, BucketStanding, ClusterTime, Health, Traffic};

#[derive(Clone)]
pub struct View {
    pub catalog: Arc<Catalog>,
    /// While this is false the catalog may be empty or ancient, and no client may be answered (P9).
    pub caught_up: bool,
    /// Another disk or process has this broker's id.
    pub superseded: bool,
    /// Whose logs this broker has. Its disk may know that though it has no catalog.
    pub lineage: Option<Lineage>,
    /// The cluster is at this version, at which this build does not run. The process must end.
    pub too_old_for: Option<ClusterVersion>,
    /// Some replica is mute, and would not be if the proof of the last clean stop were claimed.
    pub awaits_clean_stop: bool,
    /// An attempt to claim that proof is under way.
    pub is_claiming: bool,
    /// The archive has gone on without this broker's copy of the catalog.
    pub has_old_catalog: bool,
    /// What each log's latest leader said of it.
    pub logs: BTreeMap<LogId, LogReport>,
    /// The brokers that are up.
    pub brokers: BTreeMap<BrokerId, BrokerReport>,
    /// The brokers whose sockets closed a few seconds ago. They are down, but clients are still
    /// told of them: librdkafka's group calls can hang for good if their coordinator is withdrawn
    /// before they have connected to another broker. A silent broker does not linger, because
    /// trying it would cost a client a timeout.
    pub lingering: BTreeSet<BrokerId>,
    pub displaced: BTreeSet<Displaced>,
    /// The leaders that a peer hears, and that are silent to this broker. They are only for
    /// directing clients, who may well reach them.
    pub hearsay: BTreeMap<LogId, Leader>,
    pub health: Health,
    pub time: ClusterTime,
    pub own: OwnState,
}

/// A broker that is up, but has not been heard since another said that it has lost its place in a shard.
/// It is about to say so itself, or to be missed. One that wakes from a pause stays so for a moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Displaced {
    pub broker: BrokerId,
    pub shard: ShardId,
    /// Otherwise it was a follower, and in sync.
    pub had_led: bool,
    /// It has just woken, and may have yet to refuse its clients' requests.
    pub is_waking: bool,
}

/// What this broker's shards need to know of the broker as a whole.
#[derive(Clone, Default, PartialEq)]
pub struct OwnState {
    /// The highest cluster version that the node has heard of.
    pub version: ClusterVersion,
    pub fitness: Fitness,
    /// The catalog has its voters, or most of them, so that a grant is not lost with one disk.
    pub may_claim_seeds: bool,
    /// Those that this broker's replica of the catalog would ask after a power cut.
    pub catalog_voters_on_disk: BTreeSet<BrokerId>,
    /// The learners that it waits for as the catalog's sole voter. Its copy may not have applied their coming.
    pub awaited_learners: BTreeSet<BrokerId>,
    /// Its disk is a single broker's, so its logs must hear nobody.
    pub is_isolated: bool,
    pub has_met_a_single_broker: bool,
    pub access_rules: AccessRules,
    /// Those of the newest catalog that it has heard of.
    pub revocations: Revocations,
    /// The logs in which another broker's replica waits for this one's answer or vote.
    pub awaited_in: BTreeSet<LogId>,
    pub given_up: GivenUp,
    /// Where the shards' histories ended in the archive, if the catalog lagged behind that at the start.
    pub sealed_ends: BTreeMap<ShardId, (Incarnation, LogIndex)>,
    /// The brokers that it has long not reached, though a peer does.
    pub cut_from: BTreeSet<BrokerId>,
    /// The brokers that have come back so lately that clients may not yet try them again.
    pub returning: BTreeSet<BrokerId>,
    /// The cluster is large enough to gather its leads on hosts.
    pub has_hosts: bool,
    /// The shards that it had gathered until they were too much. They go back without the usual waits.
    pub spreading: BTreeSet<ShardId>,
}

/// The shards' logs that this broker knows a revival to have given up.
#[derive(Clone, Default, PartialEq)]
pub struct GivenUp {
    /// By shard, the incarnations below this one.
    pub below: BTreeMap<ShardId, Incarnation>,
    /// The disk would show after a crash that this broker has closed the shards that it has.
    pub are_closures_durable: bool,
    /// It has just started, and has yet to read whether it had closed any shard.
    pub are_closures_unread: bool,
}

impl GivenUp {
    pub fn includes(&self, log: LogId) -> bool {
        let LogId::Shard(id, incarnation) = log else { return false };
        self.below.get(&id).is_some_and(|&first| incarnation < first)
    }
}

impl OwnState {
    /// Whether this shard's log may have been given up, so that its replica must help to commit nothing (P1).
    pub fn silences(&self, log: LogId) -> bool {
        self.fitness.is_catalog_revived
            || self.given_up.are_closures_unread
            || self.given_up.includes(log)
    }
}

/// What a broker knows of the users and ACLs in its copy of the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AccessRules {
    /// It has only just started, and the others have not had the time to tell it.
    Unchecked,
    /// Another broker has others, at this later version of the catalog.
    ReplacedBy(CatalogVersion),
    /// As far as it can know.
    #[default]
    Current,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leader {
    pub broker: BrokerId,
    pub term: Term,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct LogReport {
    /// `None` once the leader of `term` has stepped down or fallen silent.
    pub leader: Option<BrokerId>,
    pub term: Term,
    pub applied: LogIndex,
    /// The version of the last assignment that it applied. Zero for the catalog.
    pub adopted: CatalogVersion,
    /// Voters and learners, and a former voter until its removal is known to the leader's disk.
    pub members: Vec<BrokerId>,
    pub in_sync: Vec<BrokerId>,
    pub unsealed_bytes: u64,
    /// The age of the oldest unsealed record.
    pub unsealed_ms: u64,
    /// The share of its quota that the log takes.
    pub fullness: f32,
    /// `None` for the catalog, and until a new leader has measured it.
    pub traffic: Option<Traffic>,
    /// `None` for the catalog.
    pub groups: Option<GroupRoom>,
    /// Likewise. It is what `fullness` is a share of, so a short disk lowers it.
    pub quota: Option<u64>,
    /// Likewise. The leader has found its own log sealed this far, and not another.
    pub sealed: Option<LogIndex>,
    /// Likewise, and until the shard's first assignment.
    pub producers: Option<ProducerReport>,
}

/// What a shard's leader says of its producers' table.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProducerReport {
    /// How many rows a partition may bring.
    pub room: u64,
    /// The few partitions that have most, if they have many.
    pub largest: Vec<(PartitionId, ProducerCount)>,
}

/// What a shard's groups and their offsets take of its checkpoint, and the most that they may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupRoom {
    pub bytes: u64,
    pub limit: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct BrokerReport {
    /// It has caught up with the catalog, and is not shutting down.
    pub ready: bool,
    /// The logs that would miss another voter, because this broker's replica has not caught up.
    pub catching_up: Vec<LogId>,
    pub catalog_version: CatalogVersion,
    /// Of the users and ACLs in that. `None` from a broker of the previous release that has heard of no cluster.
    pub access_version: Option<u64>,
    pub revocations: Revocations,
    /// Its copy of the catalog keeps up, and its proposals are answered.
    pub reaches_catalog: bool,
    pub bucket: BucketReport,
    /// What is wrong, in plain words.
    pub troubles: Vec<String>,
    pub holdings: BTreeMap<LogId, Holding>,
    /// The logs that it is reviving, each with what holds that up, if anything does.
    pub reviving: BTreeMap<LogId, Option<String>>,
    /// Its admin port, while the catalog has no leader. A peer with a new disk has no catalog to say so.
    pub admin: Option<String>,
    pub suspects: Suspects,
    /// The brokers whose heartbeats it hears.
    pub hears: BrokerSet,
    /// Those of them that hear its own, but for any to which its link seems to lose large packets.
    pub reaches: BrokerSet,
    /// The shards that it offers to lead, as their host.
    pub gathers: BTreeSet<ShardId>,
    /// The bytes a second at which its link has lately been full, unless that is less than it used to carry.
    pub full_link: Option<u64>,
}

impl LogReport {
    pub fn of(now: Moment, me: BrokerId, term: Term, replica: &Replica) -> Self {
        let Membership { voters, learners } = replica.membership();
        Self {
            leader: Some(me),
            term,
            applied: replica.applied(),
            members: Vec::from_iter(&(voters | learners) | replica.voters_on_disk()),
            in_sync: replica.in_sync(now),
            fullness: replica.fullness() as f32,
            ..Self::default()
        }
    }
}

impl View {
    /// The largest share of its quota that a log which this broker leads has used.
    pub fn fullest_log(&self, leader: BrokerId) -> f32 {
        let led = self.logs.values().filter(|it| it.leader == Some(leader));
        led.map(|it| it.fullness).fold(0.0, f32::max)
    }

    /// Two of three voters can keep a leader in a corner of a large cluster. If it misses as many
    /// brokers as it hears, the fault is more likely here than there, and it plans nothing.
    ///
    /// One that is draining or holds nothing is not missed. A new one is heard before it holds
    /// anything, since only a plan gives it something.
    pub fn misses_half(&self) -> bool {
        let catalog = &self.catalog;
        let (up, down): (Vec<BrokerId>, _) =
            catalog.brokers().keys().partition(|&&it| self.is_up(it));
        let is_missed = |&&it: &&BrokerId| catalog.relies_on(it) && !catalog.is_draining(it);
        up.len() <= down.iter().filter(is_missed).count()
    }

    pub fn leader(&self, shard: ShardId) -> Option<Leader> {
        let report = self.shard(shard)?;
        Some(Leader { broker: report.leader?, term: report.term })
    }

    pub fn leader_by_hearsay(&self, shard: ShardId) -> Option<Leader> {
        let log = LogId::Shard(shard, self.catalog.shards().get(&shard)?.incarnation);
        self.hearsay.get(&log).copied().filter(|_| self.leader(shard).is_none())
    }

    /// The shard's replicas that this broker does not hear, unless it knows who leads.
    pub fn may_lead_unheard(&self, shard: ShardId) -> impl Iterator<Item = BrokerId> {
        let is_led = self.leader(shard).is_some_and(|it| self.is_up(it.broker))
            || self.leader_by_hearsay(shard).is_some();
        self.replicas(shard).iter().copied().filter(move |&it| !is_led && !self.is_up(it))
    }

    pub fn leader_of(&self, log: LogId) -> Option<Leader> {
        let report = self.logs.get(&log)?;
        Some(Leader { broker: report.leader?, term: report.term })
    }

    /// The highest term that is known to have had a leader.
    pub fn term(&self, shard: ShardId) -> Term {
        let first = || self.catalog.shards().get(&shard).map(|info| info.incarnation.first_term());
        self.shard(shard).map(|report| report.term).or_else(first).unwrap_or_default()
    }

    /// The partition's leader epoch. It never falls, not even when the partition changes shards.
    pub fn epoch(&self, partition: PartitionId) -> Option<LeaderEpoch> {
        let term = self.term(self.catalog.shard_of(partition)?);
        Some(self.catalog.placement_epoch(partition)?.shift.epoch(term))
    }

    /// The index to read the partition by, unless its topic is deleted. That is forgotten one shard at a
    /// time, so a reader would take the gap before a move for a hole, and pass over it.
    pub fn history_of(&self, partition: PartitionId) -> Option<Arc<History>> {
        self.catalog.shard_of(partition).map(|_| self.catalog.history().clone())
    }

    pub fn replicas(&self, shard: ShardId) -> &[BrokerId] {
        self.catalog.shards().get(&shard).map_or(&[], |info| &info.replicas)
    }

    /// The replica that offers to lead the shard, so that the cluster has fewer leaders.
    pub fn host(&self, shard: ShardId) -> Option<BrokerId> {
        let offers =
            |it: &BrokerId| self.brokers.get(it).is_some_and(|it| it.gathers.contains(&shard));
        self.replicas(shard).iter().copied().find(offers)
    }

    /// Who should lead the shard, best first: its host if it has one, and then its first replica.
    pub fn preferred_leaders(&self, shard: ShardId) -> impl Iterator<Item = BrokerId> {
        self.host(shard).into_iter().chain(self.replicas(shard).first().copied())
    }

    pub fn in_sync(&self, shard: ShardId) -> &[BrokerId] {
        self.shard(shard).map_or(&[], |report| &report.in_sync)
    }

    /// Whether the shard may be given work. Ask again before each step that cannot be undone.
    pub fn takes_writes(&self, shard: ShardId) -> bool {
        self.leader(shard).or(self.leader_by_hearsay(shard)).is_some()
            && self.has_voters(shard, self.catalog.voters_needed())
    }

    /// Whether the broker could be filled with this log, as far as its disk and its links go.
    pub fn can_take_replica(&self, broker: BrokerId, log: LogId) -> bool {
        let voters = self.logs.get(&log).into_iter().flat_map(|it| &it.in_sync);
        let links = voters.filter_map(|it| Some(&self.brokers.get(it)?.reaches));
        let is_reached = links.filter(|it| !it.is_empty()).map(|it| it.contains(broker)).max();
        is_reached != Some(false) && !self.has_stalled_disk(broker)
    }

    pub fn has_stalled_disk(&self, broker: BrokerId) -> bool {
        let mut troubles = self.brokers.get(&broker).into_iter().flat_map(|it| &it.troubles);
        troubles.any(|it| it.contains(weir_raft::DISK_STALLED))
    }

    /// Such a shard can take no writes, even if its leader has yet to step down.
    pub fn shards_without_a_majority(&self) -> Vec<ShardId> {
        let is_lost = |&shard: &ShardId| {
            let up = self.replicas(shard).iter().filter(|&&it| self.is_up(it));
            up.count() * 2 <= self.replicas(shard).len()
        };
        self.catalog.shards().keys().copied().filter(is_lost).collect()
    }

    /// A log that began with fewer voters has them once a replica says so, or that many are in sync.
    pub fn has_voters(&self, shard: ShardId, needed: usize) -> bool {
        let Some(info) = self.catalog.shards().get(&shard) else { return false };
        let log = LogId::Shard(shard, info.incarnation);
        let held = info.replicas.iter().filter_map(|&it| self.holding(it, log));
        let voters =
            held.map(|it| it.remains.voters.len()).fold(info.seed.voters.len(), usize::max);
        voters.min(info.replicas.len()).max(self.in_sync(shard).len()) >= needed
    }

    /// It rises with the first message of a newer version, before the catalog's does.
    pub fn version_heard_of(&self) -> ClusterVersion {
        self.own.version
    }

    /// Its disk may know that though its catalog is damaged. Its log may know better than either.
    pub fn is_single_broker(&self) -> bool {
        (self.own.is_isolated || self.catalog.is_single()) && self.own.awaited_learners.is_empty()
    }

    /// Its disk is empty, and it has met a single broker.
    pub fn is_turned_away(&self) -> bool {
        self.lineage.is_none() && self.own.has_met_a_single_broker
    }

    pub fn is_up(&self, broker: BrokerId) -> bool {
        self.brokers.contains_key(&broker)
    }

    pub fn is_ready(&self, broker: BrokerId) -> bool {
        self.brokers.get(&broker).is_some_and(|report| report.ready)
    }

    pub fn is_full(&self, broker: BrokerId) -> bool {
        super::traffic::is_full(&self.brokers, &self.logs, broker)
    }

    pub fn strain(&self, broker: BrokerId) -> Strain {
        Strain::of(&self.logs, broker)
    }

    pub fn reaches_catalog(&self, broker: BrokerId) -> bool {
        self.brokers.get(&broker).is_some_and(|report| report.reaches_catalog)
    }

    pub fn catalog_version(&self, broker: BrokerId) -> CatalogVersion {
        self.brokers.get(&broker).map(|report| report.catalog_version).unwrap_or_default()
    }

    pub fn bucket_standing(&self, broker: BrokerId) -> BucketStanding {
        self.brokers.get(&broker).map(|report| report.bucket.standing).unwrap_or_default()
    }

    /// Whether a revival of the log may yet take effect, though it may have a leader.
    pub fn is_being_revived(&self, log: LogId) -> bool {
        self.own.given_up.includes(log)
            || self.brokers.values().any(|it| it.reviving.contains_key(&log))
    }

    pub fn catalog_leader(&self) -> Option<BrokerId> {
        self.logs.get(&LogId::Catalog)?.leader
    }

    /// The unsealed bytes of each log that this broker holds, and that has a leader.
    pub fn unsealed_on(&self, broker: BrokerId) -> impl Iterator<Item = u64> {
        let led = self.logs.values().filter(|log| log.leader.is_some());
        led.filter(move |log| log.members.contains(&broker)).map(|log| log.unsealed_bytes)
    }

    /// A rolling restart that went on past such a broker would give its settings to the others.
    pub fn doubts_its_bucket(&self, me: BrokerId) -> bool {
        self.bucket_standing(me) == BucketStanding::Checking
            || self.own.fitness.bucket.is_lost_alone
            || self.own.fitness.bucket.is_yet_to_be_reached
            || self.own.fitness.bucket.is_mistaken
    }

    /// It hears the catalog's leader, and its copy is no more than seconds behind.
    pub fn follows_the_catalog(&self) -> bool {
        self.own.fitness.catalog == CatalogContact::Good
    }

    /// It has been out of touch with the catalog for longer than an election takes.
    pub fn has_lost_the_catalog(&self) -> bool {
        matches!(self.own.fitness.catalog, CatalogContact::Lost | CatalogContact::LostAlone)
    }

    /// Out of touch with the catalog, it cannot tell a topic that does not exist from one that it has missed.
    pub fn may_lack_topics(&self) -> bool {
        !self.follows_the_catalog()
    }

    /// It hears neither a majority of the brokers nor the catalog's leader. It cannot tell whether the
    /// others are down, or carry on without it.
    pub fn is_cut_off(&self, me: BrokerId) -> bool {
        self.brokers.len() * 2 <= self.catalog.brokers().len()
            && self.brokers.get(&me).is_some_and(|me| !me.reaches_catalog)
    }

    /// Nobody may log in by rules that are not current.
    pub fn access_rules(&self) -> AccessRules {
        self.own.access_rules
    }

    /// Another broker has rules that are newer than `known`, and they may leave the user with fewer rights.
    pub fn may_be_revoked(&self, user: &str, known: CatalogVersion) -> bool {
        self.own.revocations.may_touch(user, known)
    }

    /// It has gone for seconds without users or ACLs that others have, though the catalog is up. Then
    /// those who have logged in already are better off elsewhere, if they still may be anywhere.
    pub fn is_left_with_old_rules(&self) -> bool {
        self.own.fitness.has(Hindrance::AloneLacksCatalog)
            && matches!(self.access_rules(), AccessRules::ReplacedBy(_))
    }

    /// Whether this broker should run maintenance (I13).
    pub fn runs_maintenance(&self, me: BrokerId) -> bool {
        self.catalog_leader() == Some(me) && self.own.fitness.may(Duty::Seal).is_ok()
    }

    /// Whether some broker has the bucket. An election does not change that, and nor does an attempt at
    /// archiving that has failed, since the next follows at once.
    pub fn is_archiving(&self) -> bool {
        self.brokers.values().any(|it| it.bucket.is_in_reach)
    }

    /// Whether another of the catalog's voters has found what this broker wrote, or none could (I13).
    pub fn is_seconded(&self, me: BrokerId, end: SegmentEnd) -> bool {
        let voters = self.catalog.voters();
        let others = voters.iter().filter(|&&id| id != me).filter_map(|id| self.brokers.get(id));
        let mut able = others
            .filter(|it| it.bucket.is_in_reach && it.hears.contains(me) && it.reaches_catalog);
        able.clone().next().is_none() || able.any(|it| it.bucket.segment == Some(end))
    }

    /// The brokers that share the work of compaction (I13).
    pub fn compactors(&self) -> impl Iterator<Item = BrokerId> {
        let is_fit = |it: &BrokerReport| {
            let has_bucket =
                it.bucket.standing == BucketStanding::Confirmed && it.bucket.is_in_reach;
            it.ready && it.reaches_catalog && has_bucket
        };
        self.brokers.iter().filter(move |(_, report)| is_fit(report)).map(|(&id, _)| id)
    }

    /// Whether the partition has a leader that reaches the bucket, and knows of its newest prefix.
    pub fn serves_history_of(&self, partition: PartitionId) -> bool {
        let leader = self.catalog.shard_of(partition).and_then(|shard| self.leader(shard));
        let report = leader.and_then(|it| self.brokers.get(&it.broker));
        report.is_some_and(|it| it.reaches_catalog && it.bucket.is_in_reach)
    }

    /// Whether this broker may write to its bucket at all (I13).
    pub fn may_compact(&self) -> bool {
        self.own.fitness.may(Duty::Seal).is_ok()
    }

    /// A shard whose log would be too full for records, once all the shards of `next` had their shares.
    pub fn overfilled_by(&self, next: &Catalog) -> Option<ShardId> {
        let present = quotas::for_shard_by_broker(&self.catalog);
        let coming = quotas::shared_among(next, |_| true);
        self.catalog.shards().keys().copied().find(|&id| {
            let quota = |of: &BTreeMap<_, u64>| {
                self.replicas(id).iter().filter_map(|it| of.get(it).copied()).min()
            };
            let (Some(report), Some(present), Some(coming)) =
                (self.shard(id), quota(&present), quota(&coming))
            else {
                return false;
            };
            let fullness = f64::from(report.fullness) * present as f64 / coming as f64;
            coming < present && Room::Records.bytes_left(fullness, coming) == 0
        })
    }

    pub fn shard(&self, shard: ShardId) -> Option<&LogReport> {
        self.logs.get(&LogId::Shard(shard, self.catalog.shards().get(&shard)?.incarnation))
    }
}

/// What one broker holds of one log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub remains: Remains,
    /// Of the records that it knows to be committed.
    pub unsealed_bytes: u64,
    /// A shard's voters that its log has removed, but that it would still wait for after a power cut.
    pub former_voters: BTreeSet<BrokerId>,
}
