//! Accepts Kafka connections, logs them in, and deals them out to the threads that serve them.
//!
//! Invariant (P9): the port does not listen until the broker has caught up. A client that is
//! refused tries another broker at once, where one that was told "no such topic" might believe it.
//! Nor does a secured broker's port listen while its users and ACLs may be old. Clients end if they
//! are denied, but they are used to a broker that is down.
//!
//! Invariant: a client that has yet to log in never reaches a thread that acknowledges. Such clients
//! use the files that the others leave, and some that are kept for them, so they put out only each other.

use std::convert::Infallible;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::coop::{consume_budget, unconstrained};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use weir_catalog::BrokerInfo;
use weir_kafka::{
    Arrival, Closed, ConnectionId, Listener, Security, audit, log_in, log_in_by_certificate,
};
use weir_node::{AccessRules, Event};

use crate::client_threads::{Dealer, LoggedIn, report};
use crate::connections::counts::{ConnectionCounts, Counted};
use crate::connections::lost::{ConnectionNotes, Ends};
use crate::connections::slots::{ConnectionSlots, Login};
use crate::connections::{descriptors, silent_peers};
use crate::last_heard::LastHeard;
use crate::node_handle::NodeHandle;
use crate::security::{Certified, ClientTls};
use crate::socket::{Socket, Tcp};
use crate::versions::{ClientSocket, LastRead};

const BACKLOG: u32 = 4096;
/// Each may hold 64 KiB of a TLS handshake.
const MOST_UNAUTHENTICATED: usize = 4096;
/// A login is put out only if it has not advanced for this long, times the number of logins. So a full
/// house turns over about a thousand silent sockets a second, and lets logins over slow links finish.
const GRACE_PER_LOGIN: Duration = Duration::from_millis(1);
const LEAST_GRACE: Duration = Duration::from_millis(100);
/// A user that has deleted itself hears so, and a burst of changes costs one look at the connections.
const LAST_ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Then the client is hung up on, and tries another broker. A refusal would pass for a wrong password.
const WAITS_FOR_RULES: Duration = Duration::from_secs(2);
const LOOKS_AT_CERTIFICATES_EVERY: Duration = Duration::from_millis(500);
/// In seconds.
const ALARM_LASTS: u32 = 10;

/// Bound, but it does not listen until the broker has caught up.
pub(crate) struct Port {
    pub socket: TcpSocket,
    /// Where its settings are.
    pub section: String,
    pub listener: Listener,
    pub tls: Option<ClientTls>,
}

/// One for all the ports, which share the limit on open files.
pub(crate) struct Acceptor {
    node: NodeHandle,
    accepted: AtomicU64,
    security: Option<Arc<Security>>,
    /// Every connection holds one, from its first byte to its last.
    files: Arc<Semaphore>,
    unauthenticated: ConnectionSlots,
    clients: ConnectionSlots,
    counts: ConnectionCounts,
    notes: Arc<ConnectionNotes>,
    threads: Arc<Dealer>,
}

impl Acceptor {
    pub fn new(
        node: NodeHandle,
        security: Option<Arc<Security>>,
        counts: ConnectionCounts,
        notes: Arc<ConnectionNotes>,
        threads: Arc<Dealer>,
        files: usize,
    ) -> Self {
        let kept_for_logins = (files / 16).clamp(1, MOST_UNAUTHENTICATED);
        let clients = ConnectionSlots::new(files - kept_for_logins, |_| Duration::ZERO);
        counts.set_limit(clients.limit);
        Self {
            node,
            accepted: AtomicU64::new(0),
            security,
            files: Arc::new(Semaphore::new(files)),
            unauthenticated: slots_for_logins(),
            clients,
            counts,
            notes,
            threads,
        }
    }

    /// Run it on the threads for logins: a handshake takes as much processor as hundreds of produces.
    pub async fn accept(self, ports: Vec<Port>) -> Result<()> {
        self.node.wait_for(|view| view.caught_up).await;
        let acceptor = Arc::new(self);
        tokio::spawn(acceptor.clone().watch_evictions());
        tokio::spawn(acceptor.clone().hang_up_when_told());
        tokio::spawn(acceptor.clone().hang_up_on_deleted_users());
        if ports.iter().any(|port| port.listener.methods.certificate) {
            tokio::spawn(acceptor.clone().hang_up_on_revoked_certificates());
        }
        tokio::spawn(silent_peers::probe_while_in_doubt(acceptor.node.clone()));
        try_join_all(ports.into_iter().map(|port| acceptor.clone().accept_on(port))).await.map(drop)
    }

    async fn accept_on(self: Arc<Self>, port: Port) -> Result<()> {
        let Port { mut socket, section, listener, tls } = port;
        if let Some(name) = &listener.name {
            self.wait_until_advertised(name).await;
        }
        let advice = || format!("cannot serve Kafka clients; check {section}.listen");
        let note_listens = |does| {
            if listener.name.is_none() {
                self.node.listens.send_replace(does);
            }
        };
        let (notes, number) = (self.notes.clone(), socket.local_addr()?.port());
        spawn_blocking(move || notes.reset_earlier(number)).await?;
        loop {
            self.until_may_serve_is(true).await;
            let listening = socket.listen(BACKLOG).with_context(advice)?;
            let address = listening.local_addr()?;
            weir_process::sockets::ask_for_timestamps(listening.as_raw_fd());
            note_listens(true);
            tracing::info!(%address, "serving Kafka clients");
            tokio::select! {
                never = self.accept_from(&listening, &listener, &tls) => match never {},
                () = self.until_may_serve_is(false) => {}
            }
            note_listens(false);
            socket = stop_listening(listening).with_context(advice)?;
            self.clients.hang_up();
            tracing::warn!(%address, "serves no Kafka client, since its users and ACLs may be old");
        }
    }

    async fn until_may_serve_is(&self, wanted: bool) {
        match &self.security {
            Some(security) => security.until_has_recent_rules_is(wanted).await,
            None if wanted => {}
            None => std::future::pending().await,
        }
    }

    async fn accept_from(
        self: &Arc<Self>,
        socket: &TcpListener,
        listener: &Listener,
        tls: &Option<ClientTls>,
    ) -> Infallible {
        let mut was_empty_at = Instant::now();
        loop {
            // Unconstrained, or the runtime's wish to yield would pass for an empty queue.
            let (now, waiting) = (Instant::now(), unconstrained(socket.accept()).now_or_never());
            let accepted = match waiting {
                Some(accepted) => {
                    consume_budget().await;
                    accepted
                }
                None => {
                    was_empty_at = now;
                    socket.accept().await
                }
            };
            let Ok((stream, from)) = accepted else {
                sleep(descriptors::ACCEPT_AGAIN_AFTER).await;
                continue;
            };
            if !self.node.views.borrow().caught_up {
                continue;
            }
            let id = ConnectionId(self.accepted.fetch_add(1, Relaxed));
            let file = self.unauthenticated.make_room_in(&self.files).await;
            let mut slot = self.unauthenticated.take(id, from.ip().to_string(), None, file).await;
            let (acceptor, listener, tls) = (self.clone(), listener.clone(), tls.clone());
            let counted = self.counts.accepted();
            let ends = stream.local_addr().ok().map(|broker| Ends { broker, client: from });
            tokio::spawn(async move {
                let advanced = slot.last_heard.clone();
                match slot
                    .during(acceptor.log_in(stream, id, from, listener.clone(), tls, advanced))
                    .await
                {
                    Ok((mut arrival, certified)) => {
                        arrival.note_connected_after(was_empty_at);
                        let ends = ends.and_then(|it| acceptor.note(it));
                        acceptor.admit(arrival, certified, from, ends, counted, slot.leave()).await
                    }
                    Err(why) => {
                        audit_failure(from, &listener, &why);
                        report(from, counted, why)
                    }
                }
            });
        }
    }

    /// Until the catalog has this listener's address, its clients could not be told of this broker.
    async fn wait_until_advertised(&self, name: &str) {
        let has_it = |me: &BrokerInfo| me.listeners.contains_key(name);
        self.node
            .wait_for(|view| view.catalog.brokers().get(&self.node.me).is_some_and(has_it))
            .await;
    }

    async fn log_in(
        &self,
        stream: TcpStream,
        id: ConnectionId,
        from: SocketAddr,
        listener: Listener,
        tls: Option<ClientTls>,
        advanced: LastHeard,
    ) -> Result<(Arrival<Socket>, Option<Certified>), Closed> {
        stream.set_nodelay(true)?;
        // A van that drives into a tunnel never says goodbye.
        let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(300));
        socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        let (versions, last_read) = (self.node.versions.clone(), LastRead::default());
        let kernel = ClientSocket { socket: stream.as_raw_fd(), last_read, versions };
        let mut tcp = Tcp::new(stream);
        tcp.last_read = Some(kernel.last_read.clone());
        let (socket, certified) = match tls {
            Some(tls) => tls.accept(tcp).await?,
            None => (Socket::Plain(tcp), None),
        };
        // Whole steps count and bytes do not, since those could be trickled.
        let has_advanced = || advanced.is_now();
        has_advanced();
        if self.security.is_some() {
            timeout(WAITS_FOR_RULES, self.wait_for_rules()).await.map_err(|_| Closed::Behind)?;
        }
        let view = || self.node.view();
        let security = self.security.as_deref();
        let (user, certified) = certified.unzip();
        let mut arrival = match user.zip(security) {
            Some((user, security)) => {
                log_in_by_certificate(security, user, &view(), socket, id, from, listener)
            }
            None => log_in(security, view, &has_advanced, socket, id, from, listener).await?,
        };
        arrival.consult(kernel);
        Ok((arrival, certified))
    }

    /// Only for those that are known of by now, since the rules may never stop changing.
    async fn wait_for_rules(&self) {
        let view = self.node.wait_for(|view| view.access_rules() != AccessRules::Unchecked).await;
        if let AccessRules::ReplacedBy(version) = view.access_rules() {
            drop(view);
            self.node
                .wait_for(|view| {
                    view.catalog.version() >= version || view.access_rules() == AccessRules::Current
                })
                .await;
        }
    }

    fn note(&self, ends: Ends) -> Option<Arc<Ends>> {
        let version = self.node.views.borrow().catalog.cluster_version();
        version.notes_connections().then(|| self.notes.note(ends))?
    }

    async fn admit(
        &self,
        mut arrival: Arrival<Socket>,
        certified: Option<Certified>,
        from: SocketAddr,
        ends: Option<Arc<Ends>>,
        counted: Counted,
        file: OwnedSemaphorePermit,
    ) {
        let certified = certified.map(Arc::new);
        let login = arrival.identity().map(|identity| Login { identity, certified });
        let slot = self.clients.take(arrival.id(), arrival.user(), login, file).await;
        // The port may have closed during its login, and hung up on those who had a slot by then.
        if self.security.as_ref().is_some_and(|it| !it.has_recent_rules()) {
            return report(from, counted, Closed::Behind);
        }
        arrival.stream.tcp().last_heard = Some(slot.last_heard.clone());
        arrival.stream.tcp().must_reset = Some(slot.must_reset.clone());
        self.threads
            .deal(LoggedIn { arrival, from, ends, slot, counted: counted.logged_in() })
            .await;
    }

    /// See [`Health::hang_ups`](weir_node::Health::hang_ups).
    async fn hang_up_when_told(self: Arc<Self>) {
        loop {
            let done = self.node.view().health.hang_ups;
            self.node.wait_for(|view| view.health.hang_ups > done).await;
            tracing::info!("resets its clients' connections: it limps, and others have taken over");
            self.clients.hang_up();
        }
    }

    /// Their next requests would end them, but those may never come, and they hold memory meanwhile.
    async fn hang_up_on_deleted_users(self: Arc<Self>) {
        let mut seen = self.node.view().catalog.access().version();
        loop {
            let earlier = self.node.wait_for(|view| view.catalog.access().version() != seen).await;
            seen = earlier.catalog.access().version();
            sleep(LAST_ANSWER_WITHIN).await;
            // The earlier view alone does not know the users who are newer.
            let views = [earlier, self.node.view()];
            self.clients.end_logins(|login| {
                let exists = views.iter().any(|view| login.identity.exists(view.catalog.access()));
                (!exists).then_some(Closed::UserDeleted)
            });
        }
    }

    /// No ACL stops a super user, or tells a stolen certificate from the one that replaces it.
    async fn hang_up_on_revoked_certificates(self: Arc<Self>) {
        let unchecked = |it: &Login| it.certified.as_ref().filter(|it| it.needs_a_check()).cloned();
        loop {
            sleep(LOOKS_AT_CERTIFICATES_EVERY).await;
            let unchecked = self.clients.pick_from_logins(unchecked);
            for certified in &unchecked {
                certified.check();
                tokio::task::yield_now().await;
            }
            if unchecked.iter().any(|it| it.ending().is_some()) {
                self.clients.end_logins(|login| login.certified.as_ref()?.ending());
            }
        }
    }

    async fn watch_evictions(self: Arc<Self>) {
        let (mut seen, mut quiet_seconds) = (0, ALARM_LASTS);
        loop {
            sleep(Duration::from_secs(1)).await;
            let was_raised = quiet_seconds < ALARM_LASTS;
            let before = std::mem::replace(&mut seen, self.clients.evictions());
            quiet_seconds = if seen > before { 0 } else { quiet_seconds.saturating_add(1) };
            if was_raised != (quiet_seconds < ALARM_LASTS) {
                let limit = self.clients.limit;
                let advice = format!(
                    "closing the idlest to stay within {limit}; raise the limit on open files"
                );
                self.node.tell(Event::Alarm("connections", (!was_raised).then_some(advice)));
            }
        }
    }
}

fn audit_failure(from: SocketAddr, listener: &Listener, why: &Closed) {
    let user = match why {
        // It hung up, as a load balancer's check does, or this broker did for reasons of its own.
        Closed::Io(_) | Closed::Evicted | Closed::Behind => return,
        Closed::WrongPassword { user } => user.as_deref(),
        _ => None,
    };
    audit::failed_login(audit::Who { user, from }, &listener.section(), &why.to_string());
}

/// The socket keeps its address, so that no other process can take it meanwhile.
fn stop_listening(listener: TcpListener) -> std::io::Result<TcpSocket> {
    let socket = std::net::TcpStream::from(OwnedFd::from(listener.into_std()?));
    socket.shutdown(Shutdown::Read)?;
    Ok(TcpSocket::from_std_stream(socket))
}

/// Where files are short the house is small, and its grace may be less than a slow link's round trip.
/// So some logins always have that of a full house.
fn slots_for_logins() -> ConnectionSlots {
    let grace = |logins| (GRACE_PER_LOGIN * logins as u32).max(LEAST_GRACE);
    ConnectionSlots::new(MOST_UNAUTHENTICATED, grace).sheltering_for(grace(MOST_UNAUTHENTICATED))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_storm_over_slow_links_gets_through_the_few_files_that_clients_leave() {
        let (slots, files) = (slots_for_logins(), Arc::new(Semaphore::new(500)));
        let (logged_in, began) = (Arc::new(AtomicU64::new(0)), Instant::now());
        for van in (0..).take_while(|_| began.elapsed().as_secs() < 30) {
            let file = slots.make_room_in(&files).await;
            let mut slot = slots.take(ConnectionId(van), van.to_string(), None, file).await;
            let (advanced, logged_in) = (slot.last_heard.clone(), logged_in.clone());
            let login = async move {
                for _ in 0..4 {
                    sleep(Duration::from_millis(600)).await;
                    advanced.is_now();
                }
                Ok(logged_in.fetch_add(1, Relaxed))
            };
            tokio::spawn(async move { slot.during(login).await });
        }
        assert!(logged_in.load(Relaxed) >= 1400, "{logged_in:?}");
    }
}
