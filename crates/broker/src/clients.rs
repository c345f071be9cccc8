//! Accepts Kafka connections, and deals them out to the threads that serve them.
//!
//! Invariant (P9): the port does not listen until the broker has caught up. A client that is
//! refused tries another broker at once, where one that was told "no such topic" might believe it.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use weir_cold::ColdReader;
use weir_node::Event;
use weir_wire::{Closed, ConnectionId, Wire, WireConfig};

use crate::desk::{Desk, Replies};
use crate::nap::Nap;
use crate::node_thread::NodeHandle;
use crate::security::ClientTls;
use crate::threads;

const BACKLOG: u32 = 4096;
/// Clients may not take the descriptors that the log, the peers and the bucket need.
const DESCRIPTORS_KEPT: u64 = 2048;

pub(crate) struct Accepted {
    stream: std::net::TcpStream,
    from: SocketAddr,
    id: ConnectionId,
    seat: OwnedSemaphorePermit,
}

pub(crate) fn spawn_thread(
    number: usize,
    (node, replies): (NodeHandle, Arc<Replies>),
    cold: ColdReader,
    (config, nap): (WireConfig, Nap),
    tls: Option<ClientTls>,
) -> io::Result<mpsc::Sender<Accepted>> {
    let (sender, mut connections) = mpsc::channel(64);
    threads::pinned(format!("clients-{number}"), Some(nap), move || async move {
        let wire = Wire::new(Desk::open(number, node, replies, cold), config);
        while let Some(Accepted { stream, from, id, seat }) = connections.recv().await {
            let Ok(stream) = TcpStream::from_std(stream) else { continue };
            let (wire, tls) = (wire.clone(), tls.clone());
            tokio::task::spawn_local(async move {
                let served = async {
                    match tls {
                        Some(tls) => {
                            weir_wire::serve(wire, tls.accept(stream).await?, id, from).await
                        }
                        None => weir_wire::serve(wire, stream, id, from).await,
                    }
                };
                if let Err(why) = served.await {
                    report(from, why);
                }
                drop(seat);
            });
        }
    })?;
    Ok(sender)
}

/// An operator should hear of failed logins, but strangers must not be able to flood the log.
fn report(from: SocketAddr, why: Closed) {
    thread_local!(static LAST: Cell<Option<Instant>> = const { Cell::new(None) });
    let is_turned_away = matches!(why, Closed::LoginFailed(_) | Closed::NotLoggedIn { .. });
    if is_turned_away && LAST.get().is_none_or(|last| last.elapsed() > Duration::from_secs(10)) {
        LAST.set(Some(Instant::now()));
        tracing::warn!(%from, "{why}");
    } else {
        tracing::debug!(%from, "closed a client's connection: {why}");
    }
}

pub(crate) async fn accept(
    socket: TcpSocket,
    node: NodeHandle,
    threads: Vec<mpsc::Sender<Accepted>>,
) -> io::Result<()> {
    let limit = connection_limit();
    let seats = Arc::new(Semaphore::new(limit));
    node.wait_for(|view| view.caught_up).await;
    let listener = socket.listen(BACKLOG)?;
    tracing::info!(address = %listener.local_addr()?, "serving Kafka clients");

    let mut was_full = false;
    for (id, thread) in (0..).map(ConnectionId).zip(threads.iter().cycle()) {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        let seat = seats.clone().try_acquire_owned();
        if std::mem::replace(&mut was_full, seat.is_err()) != was_full {
            let advice = || format!("refusing more than {limit}; raise the limit on open files");
            node.tell(Event::Alarm("connections", was_full.then(advice)));
        }
        if let (Ok(seat), Ok(stream)) = (seat, prepare(stream)) {
            let _ = thread.send(Accepted { stream, from, id, seat }).await;
        }
    }
    Ok(())
}

fn prepare(stream: TcpStream) -> io::Result<std::net::TcpStream> {
    stream.set_nodelay(true)?;
    // A van that drives into a tunnel never says goodbye.
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(300));
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    stream.into_std()
}

fn connection_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is not allowed, the limit stays as it is, and so does ours.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(1 << 20).min(1 << 20);
    (descriptors - DESCRIPTORS_KEPT.min(descriptors / 2)) as usize
}
