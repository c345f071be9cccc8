//! The sockets between brokers. They live on the node's thread, so a message crosses no other.
//!
//! Each broker dials every other once for each lane, and sends only on what it dialled. Heartbeats
//! and votes therefore never wait behind entries. A message that cannot be sent is dropped: the
//! node expects that, and sends again.

mod encryption;
mod frame;
mod greeting;
mod lineage;
mod link;
mod socket;
mod trust;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_catalog::Catalog;
use weir_node::{Event, Lane, PeerMessage};
use weir_records::{BrokerId, CatalogVersion};

pub(crate) use self::trust::Trust;

use self::frame::FrameReader;
use self::greeting::Greeting;
use self::lineage::Lineage;
use self::link::Link;
use self::socket::Socket;
use self::trust::Side;
use crate::node_thread::NodeHandle;

const ASK_AROUND_EVERY: Duration = Duration::from_millis(200);
const ALARM_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Peers(Rc<Shared>);

struct Shared {
    me: BrokerId,
    address: String,
    /// A broker with an empty disk takes that of the first peer that has one, and keeps to it.
    lineage: Cell<Option<Lineage>>,
    /// When a peer was last turned away, for as long as the alarm about it stands.
    refused_at: Cell<Option<Instant>>,
    catalog_seen: Cell<CatalogVersion>,
    known: RefCell<BTreeMap<BrokerId, Peer>>,
    trust: Trust,
    node: NodeHandle,
}

struct Peer {
    address: String,
    /// The peer has given its address itself, which counts for more than hearsay.
    is_first_hand: bool,
    links: [Rc<Link>; 3],
    /// Each connection that the peer has dialled holds a clone.
    callers: Rc<()>,
}

impl Peers {
    /// `join` holds addresses at which to ask for the other brokers.
    pub fn start(
        me: BrokerId,
        address: String,
        listener: TcpListener,
        join: Vec<String>,
        trust: Trust,
        node: NodeHandle,
    ) -> Self {
        let lineage = Cell::new(Lineage::of(&node.view().catalog));
        let (refused_at, catalog_seen, known) = Default::default();
        let shared = Shared { me, address, lineage, refused_at, catalog_seen, known, trust, node };
        let peers = Self(Rc::new(shared));
        spawn_local(peers.clone().accept(listener));
        for address in join.into_iter().filter(|address| *address != peers.0.address) {
            spawn_local(peers.clone().ask_around(address));
        }
        peers
    }

    pub fn send(&self, to: BrokerId, message: PeerMessage) {
        if let Some(peer) = self.0.known.borrow().get(&to) {
            peer.links[message.lane() as usize].send(message);
        }
    }

    pub fn learn(&self, catalog: &Catalog) {
        self.0.lineage.update(|met| Lineage::of(catalog).or(met));
        if self.0.catalog_seen.replace(catalog.version()) != catalog.version() {
            for (&broker, info) in catalog.brokers() {
                self.meet(broker, &info.peer, false);
            }
        }
    }

    fn meet(&self, broker: BrokerId, address: &str, is_first_hand: bool) {
        if broker == self.0.me {
            return;
        }
        let mut known = self.0.known.borrow_mut();
        let peer = known.entry(broker).or_insert_with(|| {
            let lanes = [Lane::Control, Lane::Data, Lane::Bulk];
            let links = lanes.map(|lane| Link::spawn(self.clone(), broker, lane));
            Peer { address: address.into(), is_first_hand, links, callers: Rc::default() }
        });
        if (is_first_hand || !peer.is_first_hand) && peer.address != address {
            peer.address = address.into();
        }
        peer.is_first_hand |= is_first_hand;
    }

    /// A retired broker is dialled only while it dials us. It may be back, and our catalog too old
    /// to say so, or it may hold a tombstone that a replica needs to hear of.
    fn is_switched_off(&self, broker: BrokerId) -> bool {
        self.0.node.view().catalog.is_retired(broker)
            && Rc::strong_count(&self.0.known.borrow()[&broker].callers) == 1
    }

    async fn ask_around(self, address: String) {
        let is_retired =
            || self.0.node.view().catalog.retired().values().any(|it| it.peer == address);
        while !is_retired() && self.dial(&address).await.is_err() {
            sleep(ASK_AROUND_EVERY).await;
        }
    }

    async fn dial(&self, address: &str) -> io::Result<(BrokerId, Socket)> {
        let stream = greeting::connect(address).await?;
        let mut stream = self.0.trust.establish(stream, Side::Dialling).await?;
        Ok((self.greet(&mut stream, Side::Dialling).await?, stream))
    }

    async fn greet(&self, stream: &mut Socket, side: Side) -> io::Result<BrokerId> {
        let Shared { me, address, lineage, known, .. } = &*self.0;
        let others = known.borrow().iter().map(|(&id, peer)| (id, peer.address.clone())).collect();
        let ours =
            Greeting { lineage: lineage.get(), broker: *me, address: address.clone(), others };
        let theirs = greeting::exchange(stream, side, &ours).await?;
        self.admit(&theirs)?;

        self.meet(theirs.broker, &theirs.address, true);
        for (broker, address) in &theirs.others {
            self.meet(*broker, address, false);
        }
        Ok(theirs.broker)
    }

    fn admit(&self, theirs: &Greeting) -> io::Result<()> {
        let ours = self.0.lineage.get().or(theirs.lineage);
        let stranger = ours.zip(theirs.lineage).and_then(|(ours, theirs)| ours.complaint(theirs));
        let twin = "has this broker's id; give each broker its own";
        let Some(complaint) = stranger.or((theirs.broker == self.0.me).then_some(twin)) else {
            self.0.lineage.set(ours);
            return Ok(());
        };
        if self.0.refused_at.replace(Some(Instant::now())).is_none() {
            spawn_local(
                self.clone().alarm(format!("the broker at {} {complaint}", theirs.address)),
            );
        }
        Err(io::Error::other(complaint))
    }

    /// A refused peer dials again several times a second, so one alarm stands until that stops.
    async fn alarm(self, trouble: String) {
        self.0.node.tell(Event::Alarm("peers", Some(trouble)));
        while self.0.refused_at.get().is_some_and(|at| at.elapsed() < ALARM_LASTS) {
            sleep(ALARM_LASTS).await;
        }
        self.0.refused_at.set(None);
        self.0.node.tell(Event::Alarm("peers", None));
    }

    async fn accept(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(spawn_local(self.clone().receive(stream))),
                Err(_) => sleep(ASK_AROUND_EVERY).await,
            }
        }
    }

    async fn receive(self, stream: TcpStream) -> io::Result<()> {
        let mut stream = self.0.trust.establish(stream, Side::Answering).await?;
        let from = self.greet(&mut stream, Side::Answering).await?;
        let _calling = self.0.known.borrow()[&from].callers.clone();
        // It is evidently back, so there is no need to wait before dialling it.
        self.0.known.borrow()[&from].links.iter().for_each(|link| link.hurry());
        let mut frames = FrameReader::default();
        loop {
            let message = PeerMessage::decode(frames.next(&mut stream).await?);
            let message = message.inspect_err(|why| tracing::warn!(%from, "a message is {why}"));
            self.0.node.tell(Event::Message(from, message.map_err(io::Error::other)?));
        }
    }
}
