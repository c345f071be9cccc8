//! The threads that serve Kafka connections: pairs of one for producers and one for consumers, and
//! one more that answers everybody's admin requests.
//!
//! Every connection begins on the first of a pair, and moves to the second if it comes to consume.
//! Invariant (I10): the thread that acknowledges never builds a fetch, or any other large answer.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::spawn_local;
use weir_cold::ColdReader;
use weir_kafka::{Arrival, Closed, Forwarded, Routes, Wire, WireConfig};

use crate::connection_counts::Counted;
use crate::connection_slots::ConnectionSlot;
use crate::node_client::NodeClient;
use crate::node_handle::NodeHandle;
use crate::poll_coalescing::PollCoalescing;
use crate::socket::Socket;
use crate::threads;

/// When processors are short, acknowledgements go first.
const OTHERS_NICER: i32 = 3;

/// What every client thread needs.
#[derive(Clone)]
pub(crate) struct ClientThreads {
    pub node: NodeHandle,
    pub cold: ColdReader,
    pub wire: WireConfig,
    pub coalescing: PollCoalescing,
}

/// A connection that has logged in, between two threads.
pub(crate) struct LoggedIn {
    pub arrival: Arrival<Socket>,
    pub from: SocketAddr,
    pub slot: ConnectionSlot,
    pub counted: Counted,
}

impl ClientThreads {
    /// Returns where to send new connections.
    pub fn spawn(&self, pairs: usize) -> io::Result<Vec<mpsc::Sender<LoggedIn>>> {
        let (admin, requests) = mpsc::unbounded_channel();
        self.spawn_one("admin-requests".into(), Routes::default(), async move |wire| {
            weir_process::lower_thread_priority(OTHERS_NICER);
            answer_forwarded(wire, requests).await;
        })?;
        let routes = Routes { admin: Some(admin), consumers: None };
        (0..pairs).map(|number| self.spawn_pair(number, &routes)).collect()
    }

    fn spawn_pair(&self, number: usize, routes: &Routes) -> io::Result<mpsc::Sender<LoggedIn>> {
        let (to_producers, mut accepted) = mpsc::channel(64);
        let (to_consumers, mut moved) = mpsc::channel(64);
        let (consumers, requests) = mpsc::unbounded_channel();
        let both_routes = Routes { consumers: Some(consumers), ..routes.clone() };
        self.spawn_one(format!("producers-{number}"), both_routes, async move |wire| {
            while let Some(accepted) = accepted.recv().await {
                spawn_local(begin(wire.clone(), accepted, to_consumers.clone()));
            }
        })?;
        self.spawn_one(format!("consumers-{number}"), routes.clone(), async move |wire| {
            weir_process::lower_thread_priority(OTHERS_NICER);
            spawn_local(answer_forwarded(wire.clone(), requests));
            while let Some(moved) = moved.recv().await {
                spawn_local(carry_on(wire.clone(), moved));
            }
        })?;
        Ok(to_producers)
    }

    fn spawn_one(
        &self,
        name: String,
        routes: Routes,
        main: impl AsyncFnOnce(Rc<Wire<NodeClient>>) + Send + 'static,
    ) -> io::Result<()> {
        let Self { node, cold, wire, coalescing } = self.clone();
        threads::dedicated(name, Some(coalescing), move || {
            main(Wire::new(NodeClient::open(node, cold), WireConfig { routes, ..wire }))
        })
    }
}

async fn answer_forwarded(
    wire: Rc<Wire<NodeClient>>,
    mut requests: mpsc::UnboundedReceiver<Forwarded>,
) {
    while let Some(request) = requests.recv().await {
        spawn_local(request.answer(wire.clone()));
    }
}

/// Serves a new connection until it ends, or turns out to be a consumer's and is sent on.
async fn begin(
    wire: Rc<Wire<NodeClient>>,
    LoggedIn { arrival, from, mut slot, counted }: LoggedIn,
    consumers: mpsc::Sender<LoggedIn>,
) {
    let served = slot.during(Box::pin(arrival.serve_unless_consumer(wire))).await;
    match served.unwrap_or(Err(Closed::Evicted)) {
        Ok(Some(arrival)) => drop(consumers.send(LoggedIn { arrival, from, slot, counted }).await),
        Ok(None) => {}
        Err(why) => report(from, counted, why),
    }
}

async fn carry_on(
    wire: Rc<Wire<NodeClient>>,
    LoggedIn { arrival, from, mut slot, counted }: LoggedIn,
) {
    let served = slot.during(Box::pin(arrival.serve(wire))).await;
    if let Err(why) = served.unwrap_or(Err(Closed::Evicted)) {
        report(from, counted, why);
    }
}

/// An operator should hear of failed logins, but unauthenticated clients must not be able to flood
/// the log.
pub(crate) fn report(from: SocketAddr, counted: Counted, why: Closed) {
    thread_local!(static LAST: Cell<Option<Instant>> = const { Cell::new(None) });
    counted.closed(&why);
    let is_turned_away =
        matches!(why, Closed::WrongPassword | Closed::LoginFailed(_) | Closed::NotLoggedIn { .. });
    if is_turned_away && LAST.get().is_none_or(|last| last.elapsed() > Duration::from_secs(10)) {
        LAST.set(Some(Instant::now()));
        tracing::warn!(%from, "{why}");
    } else {
        tracing::debug!(%from, "closed a client's connection: {why}");
    }
}
