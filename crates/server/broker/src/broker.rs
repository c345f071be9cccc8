//! Starts a broker's threads, joins them up, and stops them gracefully.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;
use weir_archive::{
    CompactionConfig, CompactionStats, MaintenanceConfig, RegroupingConfig, RegroupingStats,
    compact, regroup,
};
use weir_bucket::{Downlink, S3Bucket};
use weir_cold::{ColdConfig, ColdReader};
use weir_kafka::{
    Accounts, BytesByRack, Fairness, Listener, Meters, Security, StaleMetadata, WireConfig,
};
use weir_node::{LogReport, Machine, Node, NodeConfig, SealRules, View};
use weir_types::{BootId, BrokerId};
use weir_wal::{Log, LogReader};

use crate::accepting::{Acceptor, Port};
use crate::admin_port::{self, Hosts, Logins};
use crate::client_threads::ClientThreads;
use crate::clock::Clock;
use crate::connections::counts::ConnectionCounts;
use crate::connections::descriptors::{for_clients, for_gets, threads_within_limit};
use crate::connections::lost::ConnectionNotes;
use crate::driver::{Driver, Outlets};
use crate::log_thread::LogThread;
use crate::node_handle::NodeHandle;
use crate::peers::{Links, Peers, PeersConfig, Trust};
use crate::security::{
    ClientTls, Expiries, hold_readiness, keep_passwords_open, keep_rules_recent,
};
use crate::send_window::SendWindow;
use crate::settings::KafkaListener;
use crate::status::troubles;
use crate::threads::entry_ticks::EntryTicks;
use crate::threads::pools::Pools;
use crate::threads::shard_threads::ShardThreads;
use crate::{Settings, accounting, admin, founding, maintenance, observe, stopping, threads};

/// Huge pages add some 25 MB to a replay, whatever its size: the allocator has part-used pages for
/// each size of block and each thread. A smaller `cold.memory` than this has no room for that.
/// They add as much to a backlog, which is out of proportion to a smaller `log.capacity`.
const HUGE_PAGES_FROM: u64 = 256 << 20;

/// Downloads give way once an unsealed record is this much older than a cut and a paced upload
/// would have made it.
const SEALING_IS_BEHIND_AFTER: Duration = Duration::from_secs(5);
/// Or once a log has used this share of its quota.
const SEALING_IS_BEHIND_ABOVE: f32 = 0.5;
/// A search lists the whole bucket, and an orphan costs only its storage.
const TASKS_PER_SEARCH_FOR_ORPHANS: u32 = 6;

/// Runs a broker until it is told to stop by SIGTERM or Ctrl-C. `build` is its release and commit.
pub fn run(settings: &Settings, build: &str) -> Result<()> {
    settings.check()?;
    weir_process::manage_memory()?;
    if settings.cold_memory().min(settings.log.capacity.0) < HUGE_PAGES_FROM {
        weir_process::use_small_pages();
    }
    let pools = Pools::start(settings)?;
    let _entered = pools.background.enter();

    let boot_id = BootId(rand::random());
    let (log, recovered) = founding::open_log(settings, boot_id)?;
    // Until here a signal may end the process at once. Now the node claims the proof of the last
    // clean stop, so the next stop must leave another.
    let told_to_stop = weir_process::told_to_stop()?;
    let ports = Ports::bind(settings)?;

    let clock = Clock::start();
    let mut config = settings.node(boot_id)?;
    config.info.build = build.into();
    let mut node = Node::new(clock.now(), config.clone(), recovered);
    if let Some(reached) = crate::time_reached::read(&settings.data_dir) {
        node.resume_time(reached);
    }
    let first_view = node.poll(clock.now()).view.clone().expect("a new node has news");
    let views = watch::Sender::new(first_view);
    let handle = NodeHandle::new(config.me, clock, views.subscribe());
    let broker = Broker::new(settings, &pools, config, handle)?;

    let routes = broker.admin_routes(log.reader())?;
    let files = for_clients(log.most_files(), cold_config(settings).connections());
    let (hand_back, idle_log) = oneshot::channel();
    broker.security.iter().for_each(|security| hold_readiness(&broker.node, security));
    let outlets = broker.start_machines(node, views, log, hand_back)?;
    broker.start_peers(&outlets, ports.peer)?;
    let (acceptor, kafka) = (broker.start_client_threads(files)?, broker.kafka_ports(ports.kafka)?);
    let admin_tls = kafka.iter().find_map(|port| port.tls.clone());
    broker.start_background();
    crate::time_reached::keep(settings.data_dir.clone(), broker.node.clone())?;
    broker.start_admin_port(ports.admin, routes, admin_tls)?;
    tracing::info!(broker = %broker.config.me, build, "started");

    let serving = broker.serve_clients(kafka, acceptor, idle_log, told_to_stop);
    pools.background.block_on(serving)
}

struct Ports {
    kafka: Vec<(KafkaListener, TcpSocket)>,
    /// In the standard form, like the next, because it belongs to another thread than this runtime's.
    peer: std::net::TcpListener,
    admin: std::net::TcpListener,
}

impl Ports {
    fn bind(settings: &Settings) -> Result<Self> {
        let bound = |it: KafkaListener| bind(it.address, &it.section()).map(|socket| (it, socket));
        Ok(Self {
            kafka: settings.kafka_listeners().into_iter().map(bound).collect::<Result<_>>()?,
            peer: bind(settings.peer_address(), "peer")?.listen(1024)?.into_std()?,
            admin: bind(settings.admin_address(), "admin")?.listen(1024)?.into_std()?,
        })
    }
}

/// What the threads are given as they start.
struct Broker<'a> {
    settings: &'a Settings,
    config: NodeConfig,
    pools: &'a Pools,
    node: NodeHandle,
    bucket: Arc<S3Bucket>,
    /// It has its own connections, so that no upload waits behind a download (I10).
    cold_bucket: Arc<S3Bucket>,
    cold: ColdReader,
    /// Likewise, and so that no other work waits for a connection that its threads serve.
    compaction_bucket: Arc<S3Bucket>,
    window: Arc<SendWindow>,
    compaction: Arc<std::sync::Mutex<CompactionStats>>,
    regrouping: Arc<std::sync::Mutex<RegroupingStats>>,
    bytes_by_rack: BytesByRack,
    meters: Meters,
    stale_metadata: StaleMetadata,
    accounts: Accounts,
    connections: ConnectionCounts,
    expiries: Expiries,
    ticks: Arc<EntryTicks>,
    /// `None` on an open cluster.
    security: Option<Arc<Security>>,
}

impl<'a> Broker<'a> {
    fn new(
        settings: &'a Settings,
        pools: &'a Pools,
        config: NodeConfig,
        node: NodeHandle,
    ) -> Result<Self> {
        let (window, downlink) = (SendWindow::start(node.link_delay.clone())?, Downlink::default());
        let client = || S3Bucket::new(&settings.bucket).map(|it| it.sharing(&downlink));
        let uploading = || client()?.writing_puts_by(window.put_writers());
        let bucket = Arc::new(uploading()?);
        let cold_bucket = Arc::new(client()?);
        let cold_threads = pools.cold.handle().clone();
        let cold = ColdReader::new(cold_bucket.clone(), cold_threads, cold_config(settings))
            .with_searches_on(pools.inflating.handle().clone());
        let security = settings.logins(pools.logins.handle(), &node)?;
        Ok(Self {
            expiries: Expiries::default(),
            ticks: Arc::new(EntryTicks::new(config.entry_pace)),
            security,
            settings,
            config,
            pools,
            node,
            bucket,
            cold_bucket,
            cold,
            compaction_bucket: Arc::new(uploading()?),
            window,
            compaction: Arc::default(),
            regrouping: Arc::default(),
            bytes_by_rack: BytesByRack::default(),
            meters: Meters::default(),
            stale_metadata: StaleMetadata::default(),
            accounts: Accounts::default(),
            connections: ConnectionCounts::default(),
        })
    }

    fn start_client_threads(&self, files: usize) -> Result<Acceptor> {
        let Self { settings, pools, node, security, .. } = self;
        let fairness =
            Fairness::new(Some(pools.inflating.handle().clone()), settings.cold_memory() as usize);
        let threads = ClientThreads {
            node: node.clone(),
            cold: self.cold.clone(),
            wire: WireConfig {
                security: security.clone(),
                fairness,
                bytes_by_rack: self.bytes_by_rack.clone(),
                meters: self.meters.clone(),
                stale_metadata: self.stale_metadata.clone(),
                accounts: self.accounts.clone(),
                ..wire_config(settings)
            },
            nap: settings.tuning.client_nap,
            window: self.window.clone(),
            ticks: self.ticks.clone(),
        };
        pools.background.spawn(crate::alarms::waiting_users::report(
            node.clone(),
            threads.wire.waiting_users.clone(),
        ));
        if settings.producers.transactions != Some(false) {
            pools.background.spawn(crate::alarms::open_transactions::report(node.clone()));
        }
        let threads = threads.spawn(threads_within_limit(settings.tuning.client_threads))?;
        pools.background.spawn(threads.clone().follow_the_load());
        let gauges = crate::alarms::saturation::Gauges {
            node: node.clone(),
            threads: threads.clone(),
            cold: self.cold.clone(),
            cold_config: cold_config(settings),
            connections: self.connections.clone(),
        };
        pools.background.spawn(gauges.report());
        pools.background.spawn(crate::link_watch::watch(node.clone(), self.window.clone()));
        let notes = ConnectionNotes::start(self.settings.data_dir.clone())?;
        Ok(Acceptor::new(
            node.clone(),
            security.clone(),
            self.connections.clone(),
            notes,
            threads,
            files,
        ))
    }

    /// Listeners that have the same certificate share the task that follows its files.
    fn kafka_ports(&self, bound: Vec<(KafkaListener, TcpSocket)>) -> Result<Vec<Port>> {
        let start = |tls, section: &str| {
            ClientTls::start(
                tls,
                &self.settings.client_certificates,
                section,
                self.pools.logins.handle(),
                self.node.clone(),
                self.expiries.clone(),
            )
        };
        let usual = start(self.settings.tls.clone(), "tls")?;
        let port = |(settings, socket): (KafkaListener, _)| {
            let section = settings.section();
            let KafkaListener { name, tls, methods, rack, .. } = settings;
            let tls = if tls == self.settings.tls { usual.clone() } else { start(tls, &section)? };
            let tls = tls.map(|it| it.for_logins_by(methods));
            let transactions = self.settings.producers.transactions;
            let listener = Listener {
                name: name.map(Arc::from),
                rack: rack.map(Arc::from),
                has_tls: tls.is_some(),
                has_transactions: transactions != Some(false),
                has_transactions_by_default: transactions.is_none(),
                methods,
            };
            Ok(Port { socket, section, listener, tls })
        };
        bound.into_iter().map(port).collect()
    }

    fn admin_routes(&self, log: LogReader) -> Result<Router> {
        let parts = observe::Parts {
            node: self.node.clone(),
            log,
            log_capacity: self.config.log_capacity,
            bucket: self.bucket.clone(),
            cold_bucket: self.cold_bucket.clone(),
            compaction_bucket: self.compaction_bucket.clone(),
            compaction: self.compaction.clone(),
            regrouping: self.regrouping.clone(),
            cold: self.cold.clone(),
            bytes_by_rack: self.bytes_by_rack.clone(),
            meters: self.meters.clone(),
            accounts: self.accounts.clone(),
            connections: self.connections.clone(),
            expiries: self.expiries.clone(),
            bucket_name: self.settings.bucket.name.clone(),
            secret: self.settings.secret()?,
        };
        let observed = observe::routes(parts, self.pools.admin.handle())?;
        Ok(admin::routes(self.node.clone(), self.bucket.clone(), self.pools.admin.handle())
            .layer(axum::Extension(founding::GrowthNote::of(self.settings)))
            .merge(observed))
    }

    fn start_admin_port(
        &self,
        listener: std::net::TcpListener,
        routes: Router,
        tls: Option<ClientTls>,
    ) -> Result<()> {
        let secured = self.settings.secret()?.zip(self.security.clone());
        let logins = secured.map(|(secret, users)| {
            Logins::new(secret, users, self.node.clone(), self.connections.clone())
        });
        let _entered = self.pools.admin.enter();
        let listener = TcpListener::from_std(listener)?;
        tokio::spawn(admin_port::serve(listener, routes, Hosts::of(self.settings), logins, tls));
        Ok(())
    }

    /// Starts the log's thread and the shard threads, and the node on the first of those.
    fn start_machines(
        &self,
        node: Node,
        views: watch::Sender<Arc<View>>,
        log: Log,
        hand_back: oneshot::Sender<Log>,
    ) -> Result<Arc<Outlets>> {
        let count = threads_within_limit(self.settings.tuning.shard_threads);
        let first = threads::MachineThread::new(0)?;
        let outlets = Arc::new(Outlets {
            node: self.node.clone(),
            links: Links::default(),
            views,
            threads: Arc::new(ShardThreads::start(first.clone(), count)?),
            ticks: self.ticks.clone(),
            reader: log.reader(),
            bucket: self.bucket.clone(),
            bucket_jobs: Default::default(),
            background: self.pools.background.handle().clone(),
        });
        let within = self.settings.log.overwrite_within;
        let log = LogThread::spawn(log, within, first, self.node.clone(), hand_back)?;
        let driver = Driver::new(Box::new(node), self.node.inbox().clone(), outlets.clone(), log);
        outlets.threads.spawn_on_the_first(driver.run());
        self.pools.background.spawn(outlets.threads.clone().balance());
        self.pools.background.spawn(self.node.clone().route_rare_requests());
        Ok(outlets)
    }

    fn start_peers(&self, outlets: &Outlets, listener: std::net::TcpListener) -> Result<()> {
        let (accounts, links) = (self.accounts.clone(), outlets.links.clone());
        let (quota_reports, reports) = tokio::sync::mpsc::channel(accounting::MOST_WAITING_REPORTS);
        self.pools.background.spawn(accounting::run(accounts, self.node.clone(), links, reports));
        let config = PeersConfig {
            quota_reports,
            address: self.config.info.peer.clone(),
            build: self.config.info.build.clone(),
            knows: self.config.info.knows,
            boot_id: self.config.boot_id,
            join: self.settings.join.iter().map(ToString::to_string).collect(),
            trust: Trust::new(self.settings.secret()?, self.pools.peer_logins.handle().clone()),
            bucket: self.bucket.clone(),
            links: outlets.links.clone(),
            node: self.node.clone(),
            threads: outlets.threads.clone(),
        };
        threads::dedicated("peers".into(), None, move || async move {
            // They look up the peers' names.
            threads::keep_blocking_threads(&tokio::runtime::Handle::current());
            let listener = TcpListener::from_std(listener).expect("this thread has a reactor");
            Peers::run(config, listener).await;
        })?;
        Ok(())
    }

    fn start_background(&self) {
        let background = &self.pools.background;
        let inflating = self.pools.inflating.handle().clone();
        let this = maintenance::ThisBroker::new(self.node.clone(), inflating.clone());
        background.spawn(crate::alarms::cold_alarm::run(
            this,
            self.bucket.clone(),
            self.cold.clone(),
        ));
        let (node, note) = (self.node.clone(), founding::GrowthNote::of(self.settings));
        background.spawn(async move {
            // Without a vouch, that takes the archive's word.
            node.wait_for(|view| view.own.fitness.disk.has_caught_up()).await;
            note.remove();
        });
        let this = Arc::new(maintenance::ThisBroker::new(self.node.clone(), inflating.clone()));
        let (bucket, config) = (self.compaction_bucket.clone(), compaction_config(self.settings));
        self.pools.compaction.spawn(compact(
            bucket.clone(),
            this.clone(),
            config,
            self.compaction.clone(),
        ));
        let config = regrouping_config(self.settings);
        self.pools.compaction.spawn(regroup(bucket, this, config, self.regrouping.clone()));
        let config = maintenance_config(self.settings);
        background.spawn(maintenance::run(
            self.node.clone(),
            self.bucket.clone(),
            config,
            inflating,
        ));
        if let Some(security) = self.security.clone() {
            let every = self.settings.tuning.chore_interval;
            let (node, bucket) = (self.node.clone(), self.bucket.clone());
            background.spawn(keep_rules_recent(node, bucket, security.clone()));
            background.spawn(keep_passwords_open(self.node.clone(), security, every));
        }
        background.spawn(weir_kafka::audit::close_windows());
        background.spawn(troubles::log(self.node.clone()));
        background.spawn(watch_cold_reads(self.node.clone(), self.cold.clone(), self.config.seal));
    }

    /// Returns once the broker has been told to stop, and has transferred leadership.
    async fn serve_clients(
        &self,
        kafka: Vec<Port>,
        acceptor: Acceptor,
        log: oneshot::Receiver<Log>,
        told: impl Future<Output = ()>,
    ) -> Result<()> {
        let told = async {
            told.await;
            weir_kafka::audit::close_window();
        };
        let accepting = self.pools.logins.spawn(acceptor.accept(kafka));
        let Self { node, bucket, config, stale_metadata, .. } = self;
        let stopping = stopping::stop_when_told(told, node, &**bucket, config, stale_metadata, log);
        tokio::select! {
            failed = accepting => failed?,
            stopped = stopping => stopped,
            too_old = self.found_too_old() => Err(too_old),
        }
    }

    async fn found_too_old(&self) -> anyhow::Error {
        self.node.wait_for(|view| view.too_old_for.is_some()).await;
        let version = self.node.view().too_old_for.expect("it stays so");
        if let Err(too_old) = version.check_runs() {
            return anyhow::anyhow!("cannot use this cluster's catalog: {too_old}");
        }
        anyhow::anyhow!(
            "the cluster is at version {version}, and this build of Weir knows only up to {}; \
             start this broker on a newer build",
            self.config.info.knows
        )
    }
}

/// Tells the cold reader when to give way to sealing.
async fn watch_cold_reads(node: NodeHandle, cold: ColdReader, rules: SealRules) {
    let behind_ms =
        (rules.interval + rules.longest_pace() + SEALING_IS_BEHIND_AFTER).as_millis() as u64;
    let is_behind =
        |log: &LogReport| log.unsealed_ms > behind_ms || log.fullness > SEALING_IS_BEHIND_ABOVE;
    loop {
        let view = node.view();
        let mut led = view.logs.values().filter(|log| log.leader == Some(node.me));
        cold.set_sealing_behind(led.any(is_behind));
        sleep(Duration::from_millis(500)).await;
    }
}

fn bind(address: SocketAddr, name: &str) -> Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    let advice = || format!("cannot listen on {address}; free that port or change {name}.listen");
    socket.bind(address).with_context(advice)?;
    Ok(socket)
}

fn maintenance_config(settings: &Settings) -> MaintenanceConfig {
    let chore_interval = settings.tuning.chore_interval;
    let orphan_interval = chore_interval.saturating_mul(TASKS_PER_SEARCH_FOR_ORPHANS);
    let backup_window = settings.backup.window;
    MaintenanceConfig {
        chore_interval,
        backup_window,
        orphan_interval,
        home: Some(settings.bucket.home()),
        rows_in_a_level: settings.rows_in_a_level(),
        ..MaintenanceConfig::default()
    }
}

fn compaction_config(settings: &Settings) -> CompactionConfig {
    CompactionConfig {
        interval: settings.tuning.chore_interval,
        memory_bytes: settings.compaction_memory() as usize,
        seed: rand::random(),
        ..CompactionConfig::default()
    }
}

fn regrouping_config(settings: &Settings) -> RegroupingConfig {
    RegroupingConfig {
        interval: settings.tuning.chore_interval,
        bytes_per_s: settings.regrouping.bandwidth.0,
        seed: rand::random(),
        ..RegroupingConfig::with_memory(settings.compaction_memory(), settings.table_memory())
    }
}

fn cold_config(settings: &Settings) -> ColdConfig {
    let bytes_per_s = settings.cold.bandwidth.map(|size| size.0);
    let for_copies = settings.cold_memory() / weir_kafka::COLD_COPIES_PART as u64;
    let (memory, connection) = (settings.cold_memory(), settings.bucket.bytes_of_a_connection());
    let config = ColdConfig::for_process_within(memory - for_copies, connection);
    ColdConfig { bytes_per_s, ..config.with_connections(for_gets()) }
}

fn wire_config(settings: &Settings) -> WireConfig {
    WireConfig {
        me: BrokerId(settings.id),
        auto_create_topics: settings.topics.auto_create,
        reuse_offsets: settings.topics.reuse_offsets,
        default_partitions: settings.topics.partitions,
        crowd: Arc::new(weir_kafka::Crowd::new(settings.tuning.fetch_pace)),
        ..WireConfig::default()
    }
}
