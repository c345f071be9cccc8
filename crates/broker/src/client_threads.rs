//! The threads that serve Kafka connections, in pairs: one for producers, and one for consumers.
//!
//! Every connection begins on the first of a pair, and moves to the second if it comes to consume.
//! Invariant (I10): the thread that acknowledges never builds or sends another client's fetch.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::spawn_local;
use tokio_rustls::server::TlsStream;
use weir_cold::ColdReader;
use weir_wire::{Closed, ConnectionId, Consumer, Wire, WireConfig, serve_unless_consumer};

use crate::desk::{Desk, Replies};
use crate::nap::Nap;
use crate::node_thread::NodeHandle;
use crate::security::ClientTls;
use crate::threads;

/// When processors are short, acknowledgements go first.
const CONSUMERS_NICER: i32 = 3;

/// What every client thread needs.
#[derive(Clone)]
pub(crate) struct ClientThreads {
    pub node: NodeHandle,
    pub cold: ColdReader,
    pub wire: WireConfig,
    pub tls: Option<ClientTls>,
    pub nap: Nap,
}

pub(crate) struct Accepted {
    pub stream: std::net::TcpStream,
    pub from: SocketAddr,
    pub id: ConnectionId,
    /// Counts toward the limit on connections until it is dropped.
    pub seat: OwnedSemaphorePermit,
}

enum Moving {
    Plain(Consumer<std::net::TcpStream>),
    /// Its socket cannot be taken out, so the first thread goes on watching that for the second.
    Encrypted(Consumer<Box<TlsStream<TcpStream>>>),
}

struct Moved {
    moving: Moving,
    from: SocketAddr,
    seat: OwnedSemaphorePermit,
}

impl ClientThreads {
    /// Adds a desk for each of the two threads to `desks`.
    pub fn spawn_pair(&self, desks: &mut Vec<Arc<Replies>>) -> io::Result<mpsc::Sender<Accepted>> {
        let (to_producers, mut accepted) = mpsc::channel(64);
        let (to_consumers, mut moved) = mpsc::channel::<Moved>(64);
        let tls = self.tls.clone();
        self.spawn("producers", desks, async move |wire| {
            while let Some(accepted) = accepted.recv().await {
                spawn_local(begin(wire.clone(), tls.clone(), accepted, to_consumers.clone()));
            }
        })?;
        self.spawn("consumers", desks, async move |wire| {
            weir_process::lower_thread_priority(CONSUMERS_NICER);
            while let Some(moved) = moved.recv().await {
                spawn_local(carry_on(wire.clone(), moved));
            }
        })?;
        Ok(to_producers)
    }

    fn spawn(
        &self,
        name: &str,
        desks: &mut Vec<Arc<Replies>>,
        main: impl AsyncFnOnce(Rc<Wire<Desk>>) + Send + 'static,
    ) -> io::Result<()> {
        let number = desks.len();
        let replies = Arc::<Replies>::default();
        desks.push(replies.clone());
        let Self { node, cold, wire, nap, .. } = self.clone();
        threads::dedicated(format!("{name}-{}", number / 2), Some(nap), move || {
            main(Wire::new(Desk::open(number, node, replies, cold), wire))
        })
    }
}

/// Serves a new connection until it ends, or turns out to be a consumer's and is sent on.
async fn begin(
    wire: Rc<Wire<Desk>>,
    tls: Option<ClientTls>,
    Accepted { stream, from, id, seat }: Accepted,
    consumers: mpsc::Sender<Moved>,
) {
    let served = async {
        let stream = TcpStream::from_std(stream)?;
        if let Some(tls) = tls {
            let consumer = serve_unless_consumer(wire, tls.accept(stream).await?, id, from).await?;
            return Ok(consumer.map(Moving::Encrypted));
        }
        match serve_unless_consumer(wire, stream, id, from).await? {
            Some(consumer) => Ok(Some(Moving::Plain(consumer.map_stream(TcpStream::into_std)?))),
            None => Ok(None),
        }
    };
    match served.await {
        Ok(Some(moving)) => drop(consumers.send(Moved { moving, from, seat }).await),
        Ok(None) => {}
        Err(why) => report(from, why),
    }
}

async fn carry_on(wire: Rc<Wire<Desk>>, Moved { moving, from, seat: _seat }: Moved) {
    let served = async {
        match moving {
            Moving::Plain(consumer) => consumer.map_stream(TcpStream::from_std)?.serve(wire).await,
            Moving::Encrypted(consumer) => consumer.serve(wire).await,
        }
    };
    if let Err(why) = served.await {
        report(from, why);
    }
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
