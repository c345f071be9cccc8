//! The threads that serve Kafka connections: some for producers, as many for consumers, as many for
//! consumers that replay, and one more that answers everybody's admin requests.
//!
//! Every connection begins among the producers, and moves if it comes to consume. It also moves when
//! the number of threads in use changes.
//! Invariant (I10): the thread that acknowledges never builds a fetch, or any other large answer.

use std::cell::Cell;
use std::io;
use std::iter::zip;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::spawn_local;
use weir_cold::ColdReader;
use weir_kafka::{Arrival, Closed, Forwarded, Role, Routes, ThreadWish, Wire, WireConfig};

use crate::connections::counts::Counted;
use crate::connections::lost::Ends;
use crate::connections::slots::ConnectionSlot;
use crate::dating::short_pauses::{ShortPauses, Watch};
use crate::node_client::NodeClient;
use crate::node_handle::NodeHandle;
use crate::send_window::SendWindow;
use crate::socket::{Socket, Tcp};
use crate::stalls::{self, LastLook};
use crate::threads;
use crate::threads::awake_time::AwakeTime;
use crate::threads::entry_ticks::EntryTicks;
use crate::threads::in_use::{Limits, ThreadsInUse};
use crate::threads::poll_coalescing::PollCoalescing;

/// When processors are short, acknowledgements go first.
const OTHERS_NICER: i32 = 3;

/// What every client thread needs.
#[derive(Clone)]
pub(crate) struct ClientThreads {
    pub node: NodeHandle,
    pub cold: ColdReader,
    pub wire: WireConfig,
    pub nap: Duration,
    pub ticks: Arc<EntryTicks>,
    pub window: Arc<SendWindow>,
}

/// A connection that has logged in, between two threads.
pub(crate) struct LoggedIn {
    pub arrival: Arrival<Socket>,
    pub from: SocketAddr,
    /// See [`crate::connections::lost`].
    pub ends: Option<Arc<Ends>>,
    pub slot: ConnectionSlot,
    pub counted: Counted,
}

/// Sends each connection to the thread that it belongs on.
pub(crate) struct Dealer {
    producers: Threads,
    consumers: Threads,
    replayers: Threads,
}

/// The threads of one role.
struct Threads {
    in_use: ThreadsInUse,
    doors: Vec<mpsc::Sender<LoggedIn>>,
}

/// What a thread's connections know of where they are.
#[derive(Clone)]
struct Here {
    role: Role,
    number: usize,
    dealer: Arc<Dealer>,
    node: NodeHandle,
    window: Arc<SendWindow>,
    last_look: LastLook,
}

impl ClientThreads {
    pub fn spawn(&self, of_each_role: usize) -> io::Result<Arc<Dealer>> {
        let (admin, requests) = mpsc::unbounded_channel();
        let name = "admin-requests".into();
        self.spawn_one(name, Routes::default(), Arc::default(), None, async move |wire, _| {
            weir_process::lower_thread_priority(OTHERS_NICER);
            answer_forwarded(wire, requests).await;
        })?;
        let routes = Routes { admin: Some(admin), consumers: None };

        let [(producers, to_producers), (consumers, to_consumers), (replayers, to_replayers)] =
            [Limits::PRODUCERS, Limits::READERS, Limits::READERS]
                .map(|it| Threads::new(of_each_role, it));
        let dealer = Arc::new(Dealer { producers, consumers, replayers });
        let last_look = LastLook::default();
        let doors = zip(zip(to_producers, to_consumers), to_replayers);
        for (number, ((producing, consuming), replaying)) in doors.enumerate() {
            let here = |role| Here {
                role,
                number,
                dealer: dealer.clone(),
                node: self.node.clone(),
                window: self.window.clone(),
                last_look: last_look.clone(),
            };
            let (consumers, requests) = mpsc::unbounded_channel();

            let both_routes = Routes { consumers: Some(consumers), ..routes.clone() };
            let (name, at) = (format!("producers-{number}"), here(Role::Producer));
            self.spawn_one(name, both_routes, at.awake(), Some(number), |wire, pauses| {
                at.serve_all(wire, pauses, producing)
            })?;

            let (name, at) = (format!("consumers-{number}"), here(Role::Consumer));
            self.spawn_one(name, routes.clone(), at.awake(), None, async move |wire, pauses| {
                // Light users go apart to the last one, which others need only under a high load.
                if number > 1 && number == of_each_role - 1 {
                    weir_process::ask_for_short_turns();
                } else {
                    weir_process::lower_thread_priority(OTHERS_NICER);
                }
                spawn_local(answer_forwarded(wire.clone(), requests));
                at.serve_all(wire, pauses, consuming).await;
            })?;

            let (name, at) = (format!("replayers-{number}"), here(Role::Replayer));
            self.spawn_one(name, routes.clone(), at.awake(), None, async move |wire, pauses| {
                threads::take_only_spare_time();
                at.serve_all(wire, pauses, replaying).await;
            })?;
        }
        Ok(dealer)
    }

    fn spawn_one(
        &self,
        name: String,
        routes: Routes,
        awake: Arc<AwakeTime>,
        among_producers: Option<usize>,
        main: impl AsyncFnOnce(Rc<Wire<NodeClient>>, Rc<ShortPauses>) + Send + 'static,
    ) -> io::Result<()> {
        let Self { node, cold, wire, nap, ticks, .. } = self.clone();
        let (router, answers) = node.add_router();
        let coalescing = PollCoalescing {
            nap,
            answers: answers.clone(),
            awake,
            ticks,
            among_producers,
            node: node.clone(),
        };
        threads::dedicated(name, Some(coalescing), move || {
            let pauses = Rc::new(ShortPauses::new());
            let client = NodeClient::open(node, cold, router, answers, pauses.clone());
            main(Wire::new(client, WireConfig { routes, ..wire }), pauses)
        })
    }
}

impl Dealer {
    pub async fn deal(&self, connection: LoggedIn) {
        let Threads { in_use, doors } = self.threads_for(connection.arrival.role());
        let thread = in_use.choose(connection.arrival.id(), connection.arrival.wish().goes_apart);
        let _ = doors[thread].send(connection).await;
    }

    pub async fn follow_the_load(self: Arc<Self>) {
        let Self { producers, consumers, replayers } = &*self;
        tokio::join!(
            producers.in_use.adjust(),
            consumers.in_use.adjust(),
            replayers.in_use.adjust()
        );
    }

    /// The longest that any of the role's threads has now gone without sleep.
    pub fn longest_awake(&self, role: Role) -> Duration {
        let threads = self.threads_for(role).in_use.awake.iter();
        threads.map(|it| it.since_last_sleep()).max().unwrap_or_default()
    }

    fn threads_for(&self, role: Role) -> &Threads {
        match role {
            Role::Producer => &self.producers,
            Role::Consumer => &self.consumers,
            Role::Replayer => &self.replayers,
        }
    }
}

impl Threads {
    fn new(count: usize, limits: Limits) -> (Self, Vec<mpsc::Receiver<LoggedIn>>) {
        let (doors, arrivals) = (0..count).map(|_| mpsc::channel(64)).unzip();
        (Self { in_use: ThreadsInUse::new(count, limits), doors }, arrivals)
    }
}

impl Here {
    async fn serve_all(
        self,
        wire: Rc<Wire<NodeClient>>,
        pauses: Rc<ShortPauses>,
        mut arrivals: mpsc::Receiver<LoggedIn>,
    ) {
        // A watch that has just begun shows a pause. Only a busy broker uses its other threads.
        let _always = (self.number == 0 && self.role != Role::Replayer).then(|| {
            spawn_local(stalls::report(self.node.clone(), self.last_look.clone()));
            pauses.watch()
        });
        while let Some(connection) = arrivals.recv().await {
            spawn_local(self.clone().serve(wire.clone(), connection, pauses.watch()));
        }
    }

    /// Serves a connection until it ends, or belongs on another thread and is sent on.
    async fn serve(self, wire: Rc<Wire<NodeClient>>, connection: LoggedIn, _watch: Rc<Watch>) {
        let LoggedIn { mut arrival, from, ends, mut slot, counted } = connection;
        if let tcp @ Tcp { outlet: None, .. } = arrival.stream.tcp()
            && let Some(socket) = tcp.descriptor()
        {
            let outlet = tcp.outlet.insert(Arc::new(self.window.outlet(socket))).clone();
            arrival.send_through(outlet);
        }
        let id = arrival.id();
        let here = self.clone();
        let belongs_here = move |ThreadWish { role, goes_apart }| {
            here.in_use().spread_if_swamped(here.number);
            role == here.role && here.in_use().choose(id, goes_apart) == here.number
        };
        // In a task of its own, so that its turns touch nothing of this one.
        let serving = wire.clone();
        let mut task = spawn_local(async move { arrival.serve(serving, &belongs_here).await });
        let served =
            slot.during(async { (&mut task).await.expect("a panic ends the process") }).await;
        if !task.is_finished() {
            task.abort();
            // Its socket must be closed before the slot is free.
            let _ = task.await;
        }
        match served {
            Ok(Some(arrival)) => {
                return self.dealer.deal(LoggedIn { arrival, from, ends, slot, counted }).await;
            }
            Ok(None) => {}
            Err(why) => report(from, counted, why),
        }
        wire.backend().note_hang_up(id);
    }

    fn in_use(&self) -> &ThreadsInUse {
        &self.dealer.threads_for(self.role).in_use
    }

    fn awake(&self) -> Arc<AwakeTime> {
        self.in_use().awake[self.number].clone()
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

/// An operator should hear of failed logins, but unauthenticated clients must not be able to flood
/// the log.
pub(crate) fn report(from: SocketAddr, counted: Counted, why: Closed) {
    thread_local!(static LAST: Cell<Option<Instant>> = const { Cell::new(None) });
    counted.closed(&why);
    let is_turned_away = matches!(
        why,
        Closed::WrongPassword { .. }
            | Closed::BadCertificate(_)
            | Closed::BadToken(_)
            | Closed::LoginFailed(_)
            | Closed::NotLoggedIn { .. }
    );
    if is_turned_away && LAST.get().is_none_or(|last| last.elapsed() > Duration::from_secs(10)) {
        LAST.set(Some(Instant::now()));
        tracing::warn!(%from, "{why}");
    } else {
        tracing::debug!(%from, "closed a client's connection: {why}");
    }
}
