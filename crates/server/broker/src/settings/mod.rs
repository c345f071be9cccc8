//! Everything that an operator can set, with its default.

mod identities;
mod listeners;
mod memory;
mod overrides;
mod reference;
mod security;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use documented::DocumentedFields;
use serde::{Deserialize, Serialize};
use weir_bucket::BucketConfig;
use weir_catalog::BrokerInfo;
use weir_input::{Host, HostPort, duration};
use weir_node::{ExpiryRules, NodeConfig, PlanRules, SealRules, Timing};
use weir_types::{BootId, BrokerId, ClusterVersion};

pub use overrides::Overrides;
pub use reference::settings_reference;

pub use self::identities::{ClientCertificates, Method, Oauth};
pub(crate) use self::identities::{KeySource, secure_url};
pub(crate) use self::listeners::KafkaListener;
pub use self::listeners::{Listener, NamedListener};
pub use self::security::{Auth, Tls};

#[derive(Clone, Debug, Default, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// This broker's number, unique in the cluster.
    pub id: u16,
    /// Where the log is kept.
    pub data_dir: PathBuf,
    /// The most memory for records, entries and cold reads. Much of it is used only behind a backlog.
    /// By default 8GiB or three quarters of a container's limit, whichever is less, but at least twice `cold.memory`.
    pub memory: Option<ByteSize>,
    /// Replicas of a shard are spread over racks.
    pub rack: Option<String>,
    /// The rack that the clients of `kafka.listen` are in, if all are in one. They write to the
    /// replicas there, and read from them. Give every broker the same.
    pub client_rack: Option<String>,
    /// The peer address of any other broker, or of several.
    pub join: Vec<HostPort>,
    /// Listen beyond loopback with no authentication: anybody who can connect can do anything.
    pub insecure: bool,
    /// Names by which the admin port is reached, besides IP addresses, the machine's own names and
    /// those that are advertised. A request for any other is refused.
    pub admin_hosts: Vec<Host>,
    /// Where clients connect: `127.0.0.1:9092` unless set.
    pub kafka: Listener,
    /// More ports for clients, each with its own advertised address and security, such as one for vans
    /// outside and one for services inside. Give every broker the same names.
    pub listeners: BTreeMap<String, NamedListener>,
    /// Where the other brokers connect: `127.0.0.1:9117` unless set.
    pub peer: Listener,
    /// The status page, metrics and the operator's commands: `127.0.0.1:9142` unless set. Brokers
    /// also ask each other here, to work out the groups' lag.
    pub admin: Listener,
    /// Logins and ACLs: see [security](security.md).
    pub auth: Auth,
    /// Encryption for Kafka's clients.
    pub tls: Tls,
    /// For listeners whose `methods` have `certificate`: see [client certificates](identities.md#client-certificates).
    pub client_certificates: ClientCertificates,
    /// For listeners whose `methods` have `oauth`: see [tokens](identities.md#tokens).
    pub oauth: Oauth,
    /// Where history is kept.
    pub bucket: BucketConfig,
    /// The log on this broker's disk.
    pub log: LogSettings,
    /// When records go from the log to the bucket.
    pub seal: Seal,
    /// Copying the bucket.
    pub backup: Backup,
    /// The rewriting of shared objects by topic.
    pub regrouping: Regrouping,
    /// Reading records from the bucket.
    pub cold: Cold,
    /// Replacing the replicas of a broker that is gone.
    pub repair: RepairSettings,
    /// Evening out the brokers' load.
    pub balance: Balance,
    /// New topics.
    pub topics: Topics,
    /// Idempotent producers.
    pub producers: Producers,
    /// Consumer groups.
    pub groups: Groups,
    /// Bringing deleted topics and groups back.
    pub undelete: Undelete,
    /// What a broker writes to its standard error.
    pub logging: Logging,
    /// Few clusters need any of these.
    pub tuning: Tuning,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// The most that the log may take on disk.
    pub capacity: ByteSize,
    /// A folder in memory that outlives the process but not the machine. By default `/dev/shm`.
    pub mark_dir: Option<PathBuf>,
    /// How much of the log is read each second in search of damage. 0 turns that off.
    pub scrub_rate: ByteSize,
    /// Whether a leader compresses the records that it writes and replicates. By default it does, except in a shard
    /// that takes over 16 MB/s, lies within one rack, and whose disks, links and bucket keep up. Set it to `true` if you
    /// pay for traffic between brokers that have no `rack`. The bucket's records are compressed regardless.
    pub compress: Option<bool>,
    /// A record that has left the log is written over on the disk within this time. An idle broker that has
    /// dropped any writes a few segments of filler in each half of it.
    #[serde(with = "duration")]
    pub overwrite_within: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Seal {
    /// A range is cut at this size, or sooner if the replica's share of the log or of `memory` is small.
    pub size: ByteSize,
    /// A range is cut at this age.
    #[serde(with = "duration")]
    pub interval: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Backup {
    /// The longest that a copy of the bucket may take, or lag. Objects stay for this long after the
    /// cluster has ceased to need them, and that includes the bytes of deleted records.
    #[serde(with = "duration")]
    pub window: Duration,
}

impl Default for Backup {
    fn default() -> Self {
        Self { window: weir_archive::MaintenanceConfig::default().backup_window }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Regrouping {
    /// The most that this broker copies in a second, to give small topics objects of their own. With 0,
    /// whatever its shards seal meanwhile stays in shared objects for good.
    pub bandwidth: ByteSize,
}

impl Default for Regrouping {
    fn default() -> Self {
        Self { bandwidth: ByteSize(weir_archive::RegroupingConfig::default().bytes_per_s) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Cold {
    /// The part of `memory` that is for cold reads, cache included. By default an eighth. Below 128MB
    /// the process may grow by up to 35 MB more.
    pub memory: Option<ByteSize>,
    /// The most that cold reads may download in a second.
    pub bandwidth: Option<ByteSize>,
    /// Threads that download and inflate. By default a quarter of the cores, at least 2 and at most 8.
    /// Beyond two, each needs 64 MiB of `cold.memory`.
    pub threads: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct RepairSettings {
    /// How long a broker is gone, or limps, before its replicas are rebuilt elsewhere.
    #[serde(with = "duration")]
    pub after: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Balance {
    /// Move partitions between shards to even out the brokers' load.
    pub partitions: bool,
    /// From six brokers on, let about a third of them lead every shard for as long as they keep up.
    pub gather: bool,
    /// How long a broker carries too much before partitions are moved, and has room before it gathers leads.
    #[serde(with = "duration")]
    pub after: Duration,
    /// A broker whose load is no more than this in a second never carries too much.
    pub above: ByteSize,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Topics {
    /// Create a topic when a client first names it.
    pub auto_create: bool,
    /// For a topic whose creator does not say.
    pub partitions: u32,
    /// Begin a topic that is created again at offset 0, as Kafka does. It is for test suites that
    /// expect that. A consumer that keeps its position can then skip the new topic's first records.
    pub reuse_offsets: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Producers {
    /// For this long after a batch, its retry is sure to be stored only once. Only time in which the
    /// shard could take writes counts. Keep it above the clients' `delivery.timeout.ms`.
    #[serde(with = "duration")]
    pub retry_window: Duration,
    /// Offer transactions, which exactly-once applications need. Set it alike on every broker. Unless it
    /// is set, they are on from cluster version 7.
    pub transactions: Option<bool>,
}

impl Default for Producers {
    fn default() -> Self {
        Self { retry_window: weir_node::RETRY_WINDOW, transactions: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Groups {
    /// Delete a consumer group that has had no members and no commit for this long. Its consumers
    /// then start where `auto.offset.reset` says, which can skip records. Unless it is set, an
    /// offset stays until it, its group or its topic is deleted.
    #[serde(with = "duration")]
    pub retention: Option<Duration>,
    /// A consumer with `group.protocol=consumer` that is silent for this long loses its partitions.
    /// Classic consumers choose their own, with `session.timeout.ms`.
    #[serde(with = "duration")]
    pub session_timeout: Duration,
}

impl Default for Groups {
    fn default() -> Self {
        let ExpiryRules { retention, session_timeout, .. } = ExpiryRules::default();
        Self { retention, session_timeout }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Undelete {
    /// How long a deleted topic, or a group's deleted offsets, can be brought back. After that it is
    /// purged. Give every broker the same value.
    #[serde(with = "duration")]
    pub window: Duration,
}

impl Default for Undelete {
    fn default() -> Self {
        Self { window: Duration::from_secs(24 * 3600) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Logging {
    /// Write each message as one line of JSON.
    pub json: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The most threads for producers, and as many for consumers. A small load uses one of each.
    /// By default a quarter of the cores, at most 8.
    pub client_threads: u8,
    /// The most threads that the shards and the peers' sockets spread over. A small load uses only the
    /// first. By default half of the cores, at most 8.
    pub shard_threads: u8,
    /// A busy client thread waits this long between looks at its sockets, unless it has answers to send.
    #[serde(with = "duration")]
    pub client_nap: Duration,
    /// A broker's busy shards propose their entries together, this often. The wait is half as
    /// long again while their threads are busy.
    #[serde(with = "duration")]
    pub entry_pace: Duration,
    /// How often each of a few dozen busy consumers is answered. Fewer are answered sooner, and one
    /// or two at once. Hundreds stretch it, up to four times.
    #[serde(with = "duration")]
    pub fetch_pace: Duration,
    /// A broker that takes no longer than this over a round trip and a write never counts as limping,
    /// however quick the others are. Raise it if one broker is meant to be far from the rest.
    #[serde(with = "duration")]
    pub tolerated_delay: Duration,
    /// Makes each shard's table of producers smaller than `memory` and `log.capacity` would. It counts
    /// a producer once for every partition that it writes to.
    pub max_producers: Option<u32>,
    /// How often retention, deletion, index folds and the expiry of groups look for work.
    #[serde(with = "duration")]
    pub chore_interval: Duration,
    /// Acts as a build that knows no later cluster version than this, to rehearse an upgrade.
    pub newest_version: Option<u32>,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self {
            capacity: ByteSize::gb(64),
            mark_dir: None,
            scrub_rate: ByteSize::mib(1),
            compress: None,
            overwrite_within: Duration::from_secs(3600),
        }
    }
}

impl Default for Seal {
    fn default() -> Self {
        Self { size: ByteSize::mib(256), interval: Duration::from_secs(60) }
    }
}

impl Default for Cold {
    fn default() -> Self {
        Self { memory: None, bandwidth: None, threads: (cores() / 4).clamp(2, 8) as u8 }
    }
}

impl Default for RepairSettings {
    fn default() -> Self {
        Self { after: PlanRules::default().repair_after }
    }
}

impl Default for Balance {
    fn default() -> Self {
        let PlanRules { moves_partitions, gathers_leads, balance_after, balance_above, .. } =
            PlanRules::default();
        Self {
            partitions: moves_partitions,
            gather: gathers_leads,
            after: balance_after,
            above: ByteSize(balance_above),
        }
    }
}

impl Default for Topics {
    fn default() -> Self {
        Self { auto_create: false, partitions: 1, reuse_offsets: false }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            client_threads: (cores() / 4).clamp(1, 8) as u8,
            shard_threads: (cores() / 2).clamp(1, 8) as u8,
            client_nap: Duration::from_micros(500),
            entry_pace: Duration::from_millis(1),
            fetch_pace: Duration::from_millis(8),
            tolerated_delay: Duration::from_millis(25),
            max_producers: None,
            chore_interval: Duration::from_secs(10),
            newest_version: None,
        }
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Settings {
    pub fn check(&self) -> Result<()> {
        ensure!(self.data_dir.as_os_str() != "", "set data_dir to a folder for the log");
        ensure!(self.log.capacity >= ByteSize::mib(16), "set log.capacity to 16MiB or more");
        ensure!(self.seal.size >= ByteSize::kib(64), "set seal.size to 64KiB or more");
        ensure!(self.seal.size <= ByteSize::gib(2), "set seal.size to 2GiB or less");
        let oldest = ClusterVersion::OLDEST;
        ensure!(self.newest_version() >= oldest, "set tuning.newest_version to {oldest} or more");
        ensure!(self.topics.partitions > 0, "set topics.partitions to 1 or more");
        ensure!(
            (1..=64).contains(&self.tuning.client_threads),
            "set tuning.client_threads to 1-64"
        );
        ensure!((1..=64).contains(&self.tuning.shard_threads), "set tuning.shard_threads to 1-64");
        ensure!((1..=64).contains(&self.cold.threads), "set cold.threads to 1-64");
        ensure!(
            (1..=12 * 3600).contains(&self.producers.retry_window.as_secs()),
            "set producers.retry_window between 1s and 12h"
        );
        ensure!(
            self.tuning.max_producers.is_none_or(|it| it >= 100),
            "set tuning.max_producers to 100 or more"
        );
        ensure!(
            self.log.overwrite_within.as_secs() >= 10,
            "set log.overwrite_within to 10s or more"
        );
        ensure!(!self.tuning.chore_interval.is_zero(), "set tuning.chore_interval above zero");
        ensure!(
            self.groups.retention.is_none_or(|retention| retention >= Duration::from_secs(1)),
            "set groups.retention to 1s or more, or leave it out"
        );
        ensure!(
            (1..=1800).contains(&self.groups.session_timeout.as_secs()),
            "set groups.session_timeout between 1s and 30m"
        );
        ensure!(
            self.cold.bandwidth.is_none_or(|it| it >= ByteSize::kb(1)),
            "set cold.bandwidth to 1KB or more, or leave it out for no limit"
        );
        ensure!(
            self.rack.as_ref().is_none_or(|it| (1..=255).contains(&it.len()) && it.trim() == it),
            "set rack to a name of 1 to 255 bytes with no space around it, or leave it out"
        );
        for (name, dir) in
            [("data_dir", Some(&self.data_dir)), ("log.mark_dir", self.log.mark_dir.as_ref())]
        {
            let has_tilde = dir.is_some_and(|it| it.to_string_lossy().starts_with('~'));
            ensure!(
                !has_tilde,
                "set {name} to a whole path, since only a shell knows what ~ means"
            );
        }
        self.check_durations()?;
        self.check_listeners()?;
        self.check_memory()?;
        self.check_identities()?;
        self.check_security()?;
        self.info().map(drop)
    }

    /// They are multiplied and added to the time, which must not overflow.
    fn check_durations(&self) -> Result<()> {
        const YEAR: Duration = Duration::from_secs(31_557_600);
        // Operators write thousands of years to mean this, and earlier builds ran with that.
        const NEVER: Duration = YEAR.saturating_mul(1_000_000_000);
        let Tuning { client_nap, entry_pace, fetch_pace, tolerated_delay, chore_interval, .. } =
            self.tuning;
        for (name, duration, most) in [
            ("seal.interval", self.seal.interval, NEVER),
            ("backup.window", self.backup.window, YEAR),
            ("repair.after", self.repair.after, NEVER),
            ("balance.after", self.balance.after, NEVER),
            ("groups.retention", self.groups.retention.unwrap_or_default(), NEVER),
            ("tuning.client_nap", client_nap, YEAR),
            ("tuning.entry_pace", entry_pace, YEAR),
            ("tuning.fetch_pace", fetch_pace, YEAR),
            ("tuning.tolerated_delay", tolerated_delay, YEAR),
            ("tuning.chore_interval", chore_interval, YEAR),
        ] {
            ensure!(duration <= most, "set {name} to {}y or less", most.as_secs() / YEAR.as_secs());
        }
        Ok(())
    }

    pub(crate) fn newest_version(&self) -> ClusterVersion {
        let newest = ClusterVersion::NEWEST;
        self.tuning.newest_version.map_or(newest, |most| newest.min(ClusterVersion(most)))
    }

    pub(crate) fn node(&self, boot_id: BootId) -> Result<NodeConfig> {
        Ok(NodeConfig {
            me: BrokerId(self.id),
            info: self.info()?,
            boot_id,
            log_capacity: self.log.capacity.0,
            memory: self.shard_memory(),
            scrub_rate: self.log.scrub_rate.0,
            compresses_log: self.log.compress,
            seal: SealRules { size: self.seal.size.0, interval: self.seal.interval },
            timing: Timing::default(),
            tolerated_delay: self.tuning.tolerated_delay,
            plan: PlanRules {
                repair_after: self.repair.after,
                moves_partitions: self.balance.partitions,
                gathers_leads: self.balance.gather,
                balance_after: self.balance.after,
                balance_above: self.balance.above.0,
            },
            group_expiry: ExpiryRules {
                interval: self.tuning.chore_interval,
                retention: self.groups.retention,
                session_timeout: self.groups.session_timeout,
            },
            undelete_window: self.undelete.window,
            entry_pace: self.tuning.entry_pace,
            max_producers: self.tuning.max_producers.map(|it| it as usize),
            retry_window: self.producers.retry_window,
        })
    }

    fn info(&self) -> Result<BrokerInfo> {
        Ok(BrokerInfo {
            log_capacity: self.log.capacity.0,
            build: String::new(),
            knows: self.newest_version(),
            kafka: self.kafka.advertised("kafka", Self::KAFKA_PORT)?,
            listeners: self.advertised_listeners()?,
            peer: self.peer.advertised("peer", Self::PEER_PORT)?.to_string(),
            admin: self.admin.advertised("admin", Self::ADMIN_PORT)?.to_string(),
            rack: self.rack.clone(),
        })
    }
}
