//! The sockets between brokers. They are dialled and greeted on a thread of their own, and then
//! carry their messages on the shard threads: beside the node, until that thread is full.
//!
//! Each broker dials every other once for each lane, and sends only on what it dialled. Heartbeats
//! and votes therefore never wait behind entries. A message that cannot be sent is dropped: the
//! node expects that, and sends again.
//!
//! A connection opens with `trust`, which is `encryption` if there is a secret. Then a `greeting` shows
//! the peer's `lineage`, and any `duplicates` of an id. After that the dialler's `link` writes `frame`s to it,
//! and gets `receipts` for them. The other end passes them on a `burst` at a time.

mod addresses;
mod burst;
mod duplicates;
mod encryption;
mod format;
mod frame;
mod greeting;
mod lineage;
mod link;
mod receipts;
mod trust;

pub(crate) use encryption::Encryption;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::BufReader;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_bucket::S3Bucket;
use weir_log::Lineage;
use weir_node::{Body, Event, PeerMessage, Relayed, View};
use weir_types::{BootId, BrokerId, CatalogVersion, ClusterVersion};

pub(crate) use self::link::Links;
pub(crate) use self::trust::Trust;

use self::addresses::{Addresses, Source};
use self::burst::Burst;
use self::duplicates::{Process, Refusals};
use self::frame::FrameReader;
use self::greeting::Greeting;
use self::lineage::Referee;
use self::trust::Side;
use crate::node_handle::NodeHandle;
use crate::socket::{self, Tcp};
use crate::threads::shard_threads::ShardThreads;

pub(crate) type QuotaReport = Vec<(weir_catalog::QuotaKey, f64)>;
type Socket = socket::Socket<BufReader<Tcp>>;

const ASK_AROUND_EVERY: Duration = Duration::from_millis(200);
const ALARM_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Peers {
    shared: Rc<Shared>,
}

struct Shared {
    address: String,
    build: String,
    knows: ClusterVersion,
    boot_id: BootId,
    /// A broker with an empty disk takes that of the first peer that the referee allows.
    lineage: Cell<Option<Lineage>>,
    referee: Referee,
    /// When a peer was last turned away, for as long as the alarm about it stands.
    refused_at: Cell<Option<Instant>>,
    /// When this process, and when a peer's, was turned away as a duplicate.
    refusals: [RefCell<Refusals>; 2],
    catalog_seen: Cell<CatalogVersion>,
    known: RefCell<BTreeMap<BrokerId, Peer>>,
    links: Links,
    trust: Trust,
    node: NodeHandle,
    quota_reports: mpsc::Sender<QuotaReport>,
    threads: Arc<ShardThreads>,
}

#[derive(Default)]
struct Peer {
    addresses: Addresses,
    /// Each connection that the peer has dialled holds a clone.
    callers: Rc<()>,
    /// The process that was last let in under its id, and since when.
    process: watch::Sender<Option<(Process, Instant)>>,
}

/// What the peers' thread is given.
pub(crate) struct PeersConfig {
    pub address: String,
    pub build: String,
    pub knows: ClusterVersion,
    pub boot_id: BootId,
    /// Addresses at which to ask for the other brokers.
    pub join: Vec<String>,
    pub trust: Trust,
    pub bucket: Arc<S3Bucket>,
    pub links: Links,
    pub node: NodeHandle,
    pub quota_reports: mpsc::Sender<QuotaReport>,
    pub threads: Arc<ShardThreads>,
}

impl Peers {
    /// Dials every broker that it hears of, and answers those that dial. It never returns.
    pub async fn run(config: PeersConfig, listener: TcpListener) {
        let PeersConfig {
            address,
            build,
            knows,
            boot_id,
            join,
            trust,
            bucket,
            links,
            node,
            quota_reports,
            threads,
        } = config;
        let mut views = node.views.clone();
        let shared = Shared {
            address,
            build,
            knows,
            boot_id,
            lineage: Cell::default(),
            referee: Referee::new(bucket),
            refused_at: Cell::default(),
            refusals: Default::default(),
            catalog_seen: Cell::default(),
            known: RefCell::default(),
            links,
            trust,
            node,
            quota_reports,
            threads,
        };
        let peers = Self { shared: Rc::new(shared) };
        spawn_local(peers.clone().accept(listener));
        for address in join.into_iter().filter(|address| *address != peers.shared.address) {
            spawn_local(peers.clone().ask_around(address));
        }
        loop {
            let view = views.borrow_and_update().clone();
            peers.learn(&view);
            views.changed().await.expect("the node outlives the other threads");
        }
    }

    /// Takes the lineage, and the addresses of brokers, from a new view.
    fn learn(&self, View { catalog, lineage, .. }: &View) {
        self.shared.lineage.update(|met| lineage.or(met));
        if self.shared.catalog_seen.replace(catalog.version()) != catalog.version() {
            for (&broker, info) in catalog.brokers() {
                self.meet(broker, &info.peer, Source::Catalog);
            }
        }
    }

    fn meet(&self, broker: BrokerId, address: &str, source: Source) {
        if broker == self.shared.node.me {
            return;
        }
        let mut known = self.shared.known.borrow_mut();
        let peer = known.entry(broker).or_insert_with(|| {
            self.shared.links.open(self, broker);
            Peer::default()
        });
        peer.addresses.note(source, address);
    }

    /// A retired broker is dialled only while it dials us. It may be back, and our catalog too old
    /// to say so, or it may hold a tombstone that a replica needs to hear of.
    fn is_switched_off(&self, broker: BrokerId) -> bool {
        let is_calling = || Rc::strong_count(&self.shared.known.borrow()[&broker].callers) > 1;
        let catalog = &self.shared.node.view().catalog;
        catalog.is_retired(broker) && !is_calling()
    }

    /// Dials an address from `join` until it answers. Its greeting names the other brokers.
    async fn ask_around(self, address: String) {
        let is_retired =
            || self.shared.node.view().catalog.retired().values().any(|info| info.peer == address);
        while !is_retired() && self.dial(&address).await.is_err() {
            sleep(ASK_AROUND_EVERY).await;
        }
    }

    async fn dial(&self, address: &str) -> io::Result<(BrokerId, Socket)> {
        let stream = greeting::connect(address).await?;
        // Only a dial raises this alarm, or any stranger could.
        let mut stream = self.shared.trust.dialled(stream).await.map_err(|error| {
            if !trust::is_of_another_secret(&error) {
                return error;
            }
            self.refuse(format!(
                "the broker at {address} has another secret than this one; give both the same \
                 auth.secret_file"
            ))
        })?;
        Ok((self.greet(&mut stream, Side::Dialling).await?, stream))
    }

    async fn greet(&self, stream: &mut Socket, side: Side) -> io::Result<BrokerId> {
        let Shared { address, boot_id, lineage, known, node, .. } = &*self.shared;
        let others =
            known.borrow().iter().map(|(&id, peer)| (id, peer.addresses.to_dial(0))).collect();
        let is_ready = node.view().brokers.get(&node.me).is_some_and(|report| report.ready);
        let ours = Greeting {
            lineage: lineage.get(),
            broker: node.me,
            process: Process { boot_id: *boot_id, address: address.clone(), is_ready },
            others,
            incumbents: self.incumbents(),
            build: Some(self.shared.build.clone()),
            knows: Some(self.shared.knows),
        };
        let theirs = greeting::exchange(stream, side, &ours).await?;
        if ours.process.boot_id == theirs.process.boot_id {
            // That is no twin, and no cause for alarm: every broker may be given the same `join`.
            return Err(io::Error::other("this broker has dialled itself, by another name"));
        }
        self.admit(&theirs).await?;
        self.spare_an_older_build(&theirs)?;
        self.refuse_duplicates(&ours, &theirs)?;

        self.meet(theirs.broker, &theirs.process.address, Source::Itself);
        self.make_incumbent(theirs.broker, theirs.process);
        for (broker, address) in &theirs.others {
            self.meet(*broker, address, Source::Broker(theirs.broker));
        }
        if ours.lineage.is_none() && theirs.lineage.is_none() {
            // Each could yet take another lineage, and this connection would then join the two.
            return Err(io::Error::other("neither broker belongs to a cluster yet"));
        }
        Ok(theirs.broker)
    }

    /// Turns away a broker of another lineage, or one that has this broker's id.
    async fn admit(&self, theirs: &Greeting) -> io::Result<()> {
        let is_later = (self.shared.lineage.get().zip(theirs.lineage))
            .is_some_and(|(ours, theirs)| lineage::is_succeeded(ours, theirs));
        if is_later && self.shared.node.view().is_turned_away() {
            self.shared.lineage.set(None);
        } else if is_later {
            self.shared.node.tell(Event::LaterGeneration);
        }
        let objection = match (self.shared.lineage.get(), theirs.lineage) {
            (None, Some(offered)) => self.shared.referee.objection(offered).await,
            _ => None,
        };
        let lineage = self.shared.lineage.get().or(theirs.lineage);
        let Some(complaint) = objection.or_else(|| self.complaint(lineage, theirs)) else {
            self.shared.lineage.set(lineage);
            return Ok(());
        };
        Err(self.refuse(format!("the broker at {} {complaint}", theirs.process.address)))
    }

    /// Any message of a version that it does not know would end that peer. This disk may be one that a
    /// revival gave up, and the upgrade with it. So it says nothing until it has caught up with its cluster.
    fn spare_an_older_build(&self, theirs: &Greeting) -> io::Result<()> {
        let view = self.shared.node.view();
        if view.caught_up || theirs.knows.unwrap_or_default() >= view.own.version {
            return Ok(());
        }
        Err(self.refuse(format!(
            "broker {} runs a build that does not know this disk's cluster version {}; run the new \
             build there. If a revival gave this disk up, start this broker on an empty one instead",
            theirs.broker, view.own.version
        )))
    }

    fn refuse(&self, trouble: String) -> io::Error {
        let is_raised = self.shared.refused_at.replace(Some(Instant::now())).is_some();
        if !is_raised {
            spawn_local(self.clone().alarm(trouble.clone()));
        }
        io::Error::other(trouble)
    }

    fn complaint(&self, lineage: Option<Lineage>, peer: &Greeting) -> Option<&'static str> {
        if let (Some(ours), Some(theirs)) = (lineage, peer.lineage)
            && let Some(complaint) = lineage::complaint(ours, theirs)
        {
            return Some(complaint);
        }
        let is_twin = peer.broker == self.shared.node.me;
        is_twin.then_some("has this broker's id; stop one of the two, or give each broker its own")
    }

    /// A refused peer dials again several times a second, so one alarm stands until that stops.
    async fn alarm(self, trouble: String) {
        self.shared.node.tell(Event::Alarm("peers", Some(trouble)));
        while self.shared.refused_at.get().is_some_and(|at| at.elapsed() < ALARM_LASTS) {
            sleep(ALARM_LASTS).await;
        }
        self.shared.refused_at.set(None);
        self.shared.node.tell(Event::Alarm("peers", None));
    }

    async fn accept(self, listener: TcpListener) {
        let start = |stream| spawn_local(self.clone().answer(stream));
        self.shared.trust.accept(listener, start).await.expect("a listener can change threads");
    }

    /// Once it is known to be a peer's, the connection gets a task that no unauthenticated caller
    /// can push out.
    async fn answer(self, mut stream: Socket) -> io::Result<()> {
        let from = self.greet(&mut stream, Side::Answering).await?;
        let calling = self.shared.known.borrow()[&from].callers.clone();
        // It is evidently back, so there is no need to wait before dialling it.
        self.shared.links.hurry(from);
        let (node, reports) = (self.shared.node.clone(), self.shared.quota_reports.clone());
        let receiving = self.carry(from, async move {
            let Err(why) = receive(from, stream, node, reports).await;
            why
        });
        spawn_local(async move {
            receiving.await;
            drop(calling);
        });
        Ok(())
    }

    /// Runs a greeted connection's `traffic` on the shard threads, until it breaks or another process
    /// takes the peer's id. The result says which.
    fn carry<F: Future<Output = io::Error> + Send + 'static>(
        &self,
        peer: BrokerId,
        traffic: F,
    ) -> impl Future<Output = io::Error> + use<F> {
        let (replacement, (ended, end)) = (self.replacement_of(peer), oneshot::channel());
        self.shared.threads.spawn(format!("a connection with broker {peer}"), async move {
            let _ = ended.send(tokio::select! {
                biased;
                why = replacement => why,
                why = traffic => why,
            });
        });
        async { end.await.unwrap_or_else(io::Error::other) }
    }
}

async fn receive(
    from: BrokerId,
    mut stream: Socket,
    node: NodeHandle,
    quota_reports: mpsc::Sender<QuotaReport>,
) -> io::Result<Infallible> {
    let (mut frames, mut burst) = (FrameReader::new(), Burst::default());
    loop {
        burst.take_due(frames.arriving()).for_each(|envelope| node.post(envelope));
        // It is decoded first, so that each entry's own checksum can serve for the frame's too.
        let frame = frames.next(&mut stream).await?;
        let message = PeerMessage::decode(frame.bytes.clone());
        let bytes = frame.checked(message.as_ref().map_or(&[], PeerMessage::entries))?;
        let message = message.inspect_err(|why| tracing::warn!(%from, "a message is {why}"));
        match message.map_err(io::Error::other)? {
            PeerMessage { body: Body::QuotaUse(report), .. } => {
                drop(quota_reports.try_send(report))
            }
            PeerMessage { body: Body::Relayed(Relayed { to, body, .. }), .. }
                if to == node.me && matches!(*body, Body::QuotaUse(_)) =>
            {
                let Body::QuotaUse(report) = *body else { unreachable!("it has just matched") };
                drop(quota_reports.try_send(report))
            }
            message => burst.push(from, message, bytes.len()),
        }
    }
}

fn tcp(socket: &mut Socket) -> &mut Tcp {
    match socket {
        Socket::Plain(tcp) => tcp,
        Socket::Encrypted(tls) => tls.get_mut().0.get_mut(),
    }
}
