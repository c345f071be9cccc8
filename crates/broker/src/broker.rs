//! Starts a broker's threads, joins them up, and stops them gracefully.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use weir_catalog::KeeperConfig;
use weir_cold::{ColdConfig, ColdReader};
use weir_node::{Event, Node, SealRules, View};
use weir_records::{BrokerId, Life};
use weir_tier::S3Bucket;
use weir_wire::WireConfig;

use crate::client_threads::ClientThreads;
use crate::clock::Clock;
use crate::nap::Nap;
use crate::node_thread::{NodeHandle, NodeThread, Outlets};
use crate::peers::{Peers, Trust};
use crate::security::{self, ClientTls};
use crate::status::troubles;
use crate::{Settings, accepting, admin, founding, keeper, log_thread, observe, threads};

const HAND_OVER_WITHIN: Duration = Duration::from_secs(1);
/// After handing over, so that clients are told where to go instead of finding a closed socket.
const REDIRECT_FOR: Duration = Duration::from_millis(300);
/// Downloads give way once an unsealed record is this much older than a cut and a paced upload
/// would have made it.
const SEALING_IS_BEHIND_AFTER: Duration = Duration::from_secs(5);
/// A search lists the whole bucket, and an orphan costs only its storage.
const CHORES_PER_SEARCH_FOR_ORPHANS: u32 = 6;

/// Runs a broker until it is told to stop by SIGTERM or Ctrl-C.
pub fn run(settings: &Settings) -> Result<()> {
    let background = threads::pool("background", 2, 3)?;
    let cold_threads = threads::pool("cold", 2, 10)?;
    let login_threads = threads::pool("logins", 2, 3)?;
    let entered = background.enter();

    let (me, life) = (BrokerId(settings.id), Life(rand::random()));
    let (log, recovered) = founding::open_log(settings, life)?;
    let kafka = bind(settings.kafka_address(), "kafka")?;
    let peer_listener = bind(settings.peer_address(), "peer")?.listen(1024)?.into_std()?;
    let admin_listener = bind(settings.admin_address(), "admin")?.listen(128)?;

    // Each has its own connections, so that no upload waits behind a download (I10).
    let bucket = Arc::new(S3Bucket::new(&settings.bucket)?);
    let cold_bucket = Arc::new(S3Bucket::new(&settings.bucket)?);
    let cold =
        ColdReader::new(cold_bucket.clone(), cold_threads.handle().clone(), cold_config(settings));

    let (clock, config) = (Clock::start(), settings.node(life)?);
    let seal_rules = config.seal;
    let own_address = config.info.peer.clone();
    let mut node = Node::new(clock.now(), config, recovered);
    let first_view = node.poll(clock.now()).view.clone().expect("a new node has news");
    let (views, view_receiver) = watch::channel(first_view);
    let handle = NodeHandle { inbox: Arc::default(), views: view_receiver };

    let tls = ClientTls::start(&settings.tls, login_threads.handle(), handle.clone())?;
    let wire =
        WireConfig { security: settings.logins(login_threads.handle())?, ..wire_config(settings) };
    let trust = Trust::new(settings.secret()?, settings.auth.encrypt_peers);

    let nap = Nap(settings.tuning.client_nap);
    let pairs = ClientThreads { node: handle.clone(), cold: cold.clone(), wire, tls, nap };
    let mut desks = Vec::new();
    let count = usize::from(settings.tuning.client_threads);
    let client_threads = match settings.tuning.work_stealing {
        true => vec![crate::stealing::spawn(&pairs, 2 * count)?],
        false => (0..count).map(|_| pairs.spawn_pair(&mut desks)).collect::<Result<_, _>>()?,
    };
    let observed = observe::routes(observe::Parts {
        me,
        node: handle.clone(),
        log: log.reader(),
        log_capacity: settings.log.capacity.0,
        bucket: bucket.clone(),
        cold_bucket,
        cold: cold.clone(),
    })?;
    let outlets = Outlets {
        views,
        desks,
        reader: log.reader(),
        log: log_thread::spawn(log, handle.clone())?,
        bucket: bucket.clone(),
        background: background.handle().clone(),
    };
    let (join, to_node) = (settings.join.clone(), handle.clone());
    threads::dedicated("node".into(), None, move || async move {
        let listener = TcpListener::from_std(peer_listener).expect("this thread has a reactor");
        let peers = Peers::start(me, own_address, listener, join, trust, to_node.clone());
        NodeThread::new(to_node, outlets, peers).run(node, clock).await;
    })?;

    background.spawn(keeper::run(me, handle.clone(), bucket, keeper_config(settings)));
    background.spawn(troubles::log(me, handle.clone()));
    background.spawn(watch_cold_reads(me, handle.clone(), cold, seal_rules));
    let routes = security::guard(admin::routes(handle.clone()).merge(observed), settings.secret()?);
    background.spawn(axum::serve(admin_listener, routes).into_future());
    tracing::info!(broker = %me, "started");

    let outcome = background.block_on(async {
        let accepting = tokio::spawn(accepting::accept(kafka, handle.clone(), client_threads));
        tokio::select! {
            failed = accepting => failed?.context("cannot serve Kafka clients; check kafka.listen"),
            stopped = leave_when_told(me, &handle) => stopped,
        }
    });
    // The other threads still use these, and end with the process.
    drop(entered);
    std::mem::forget((background, cold_threads, login_threads));
    outcome
}

async fn leave_when_told(me: BrokerId, node: &NodeHandle) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = terminate.recv() => {}
        _ = tokio::signal::ctrl_c() => {}
    }
    tracing::info!("handing over, then stopping");
    node.tell(Event::Leave);
    let leads_nothing = |view: &View| view.logs.values().all(|log| log.leader != Some(me));
    // If no other broker can take over, the shards must elect as after a crash.
    let _ = timeout(HAND_OVER_WITHIN, node.wait_for(leads_nothing)).await;
    sleep(REDIRECT_FOR).await;
    Ok(())
}

async fn watch_cold_reads(me: BrokerId, node: NodeHandle, cold: ColdReader, rules: SealRules) {
    let behind_ms =
        (rules.interval + rules.longest_pace() + SEALING_IS_BEHIND_AFTER).as_millis() as u64;
    loop {
        let view = node.view();
        let mut led = view.logs.values().filter(|log| log.leader == Some(me));
        cold.set_sealing_behind(led.any(|log| log.unsealed_ms > behind_ms || log.fullness > 0.5));
        node.tell(Event::Alarm("cold reads", cold.alarm()));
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

fn keeper_config(settings: &Settings) -> KeeperConfig {
    let chore_interval = settings.tuning.chore_interval;
    let orphan_interval = chore_interval.saturating_mul(CHORES_PER_SEARCH_FOR_ORPHANS);
    KeeperConfig { chore_interval, orphan_interval, ..KeeperConfig::default() }
}

fn cold_config(settings: &Settings) -> ColdConfig {
    let bytes_per_s = settings.cold.bandwidth.map(|size| size.0);
    ColdConfig { bytes_per_s, ..ColdConfig::for_process_within(settings.cold.memory.0) }
}

fn wire_config(settings: &Settings) -> WireConfig {
    WireConfig {
        me: BrokerId(settings.id),
        auto_create_topics: settings.topics.auto_create,
        default_partitions: settings.topics.partitions,
        ..WireConfig::default()
    }
}
