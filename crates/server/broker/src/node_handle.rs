//! How any thread reaches the node and the shards: through their mailboxes, and the node's view.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use tokio::sync::{oneshot, watch};
use weir_kafka::Probed;
use weir_node::{
    Answers, Envelope, Event, Reply, Request, Router, RouterId, Sample, ShardEvent, View,
};
use weir_types::{BrokerId, CatalogVersion, Offset, PartitionId, ShardId};

use crate::clock::Clock;
use crate::congestion::Congestion;
use crate::mailbox::Mailbox;
use crate::send_window::LinkDelay;
use crate::versions::Versions;

/// Less than the second that Kubernetes gives a probe.
const LISTENS_WITHIN: Duration = Duration::from_millis(500);

/// They take a shard about a tenth of a millisecond.
const ENDS_AT_ONCE: usize = 1024;

#[derive(Clone)]
pub(crate) struct NodeHandle {
    pub me: BrokerId,
    pub clock: Clock,
    pub views: watch::Receiver<Arc<View>>,
    /// Changes just after a view with another catalog is published. Most views have only news of peers,
    /// and come dozens of times a second, so a thread that needs no more should not wait for each.
    pub catalogs: watch::Sender<CatalogVersion>,
    pub versions: Versions,
    pub congestion: Congestion,
    pub link_delay: LinkDelay,
    /// Empty unless this broker is cut off, or knows no leader of a shard. See `silent_peers`.
    pub probed: watch::Sender<BTreeMap<BrokerId, Probed>>,
    /// Whether the port of `[kafka]` listens.
    pub listens: watch::Sender<bool>,
    mailboxes: Arc<Mailboxes>,
}

/// A machine's mailbox. `E` is its kind of event.
pub(crate) type Inbox<E> = Arc<Mailbox<Input<E>>>;

pub(crate) enum Input<E> {
    Event(E),
    /// Only gives the machine a turn, in which it finds a new view, or that its entry is due.
    Wake,
    Sample(oneshot::Sender<Sample>),
    Ends(Vec<PartitionId>, oneshot::Sender<Vec<(PartitionId, Offset)>>),
    /// The machine is never polled again.
    Halt,
}

#[derive(Default)]
struct Mailboxes {
    node: Inbox<Event>,
    shards: RwLock<BTreeMap<ShardId, Inbox<ShardEvent>>>,
    /// By their ids.
    routers: RwLock<Vec<Arc<Mailbox<Answers>>>>,
    /// From the threads that have no router of their own.
    rare_requests: Mailbox<(Request, oneshot::Sender<Reply>)>,
}

impl NodeHandle {
    /// The shards of the first view get their mailboxes at once. A broker that is its catalog's only
    /// voter may serve a client before the node's thread has started them, and that mail would be lost.
    pub fn new(me: BrokerId, clock: Clock, views: watch::Receiver<Arc<View>>) -> Self {
        let (catalogs, versions, congestion, probed, listens, mailboxes) = Default::default();
        let this = Self {
            me,
            clock,
            views,
            catalogs,
            versions,
            congestion,
            link_delay: LinkDelay::default(),
            probed,
            listens,
            mailboxes,
        };
        this.versions.note(this.view().catalog.version());
        for &shard in this.view().catalog.shards().keys() {
            this.add_shard(shard);
        }
        this
    }

    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub async fn wait_for(&self, mut holds: impl FnMut(&View) -> bool) -> Arc<View> {
        let mut views = self.views.clone();
        let view = views.wait_for(|view| holds(view)).await;
        view.expect("the node outlives the other threads").clone()
    }

    /// The port opens a moment after the broker has caught up, on another thread. Whoever is told that
    /// it has caught up must not be refused there, unless the port is closed for a reason.
    pub async fn wait_to_listen_if_caught_up(&self) {
        let mut listens = self.listens.subscribe();
        tokio::select! {
            _ = listens.wait_for(|&it| it) => {}
            _ = self.wait_for(|view| !view.caught_up) => {}
            () = tokio::time::sleep(LISTENS_WITHIN) => {}
        }
    }

    pub fn inbox(&self) -> &Inbox<Event> {
        &self.mailboxes.node
    }

    pub fn tell(&self, event: Event) {
        self.inbox().post([Input::Event(event)]);
    }

    pub fn post(&self, envelope: Envelope) {
        match envelope {
            Envelope::Node(event) => self.tell(event),
            Envelope::Shard(shard, event) if event.waits_for_the_pace() => {
                if let Some(inbox) = read(&self.mailboxes.shards).get(&shard) {
                    inbox.post_for_next_look(Input::Event(event));
                }
            }
            Envelope::Shard(shard, event) => self.post_to_shard(shard, Input::Event(event)),
        }
    }

    fn post_to_shard(&self, shard: ShardId, input: Input<ShardEvent>) {
        if let Some(inbox) = read(&self.mailboxes.shards).get(&shard) {
            inbox.post([input]);
        }
    }

    pub fn post_to_every_shard(&self, mut input: impl FnMut() -> Input<ShardEvent>) {
        read(&self.mailboxes.shards).values().for_each(|inbox| inbox.post([input()]));
    }

    /// Each has the tick before any is woken, so that they propose in one round of their thread.
    pub fn tick_paced_shards(&self, pace: Duration) {
        let shards = read(&self.mailboxes.shards);
        let paced = Vec::from_iter(shards.values().filter(|it| it.has_promised_a_look()));
        paced.iter().for_each(|it| it.post_quietly(Input::Event(ShardEvent::Tick(pace))));
        paced.iter().for_each(|it| it.wake_for_mail());
    }

    pub fn wake_shards_that_are_due(&self, by: Instant) {
        let shards = read(&self.mailboxes.shards);
        shards.values().for_each(|inbox| inbox.post_if_a_look_is_due(by, Input::Wake));
    }

    /// The caller must soon call [`Self::wake_router`].
    pub fn answer_quietly(&self, router: RouterId, answers: Answers) {
        read(&self.mailboxes.routers)[usize::from(router.0)].post_quietly(answers);
    }

    pub fn wake_router(&self, router: RouterId) {
        read(&self.mailboxes.routers)[usize::from(router.0)].wake_for_mail();
    }

    pub fn add_shard(&self, shard: ShardId) -> Inbox<ShardEvent> {
        write(&self.mailboxes.shards).entry(shard).or_default().clone()
    }

    /// A new router, and the mailbox that its answers come to.
    pub fn add_router<T>(&self) -> (Router<T>, Arc<Mailbox<Answers>>) {
        let (mut routers, mailbox) = (write(&self.mailboxes.routers), Arc::default());
        routers.push(Arc::clone(&mailbox));
        (Router::new(RouterId(routers.len() as u16 - 1)), mailbox)
    }

    /// For a rare request, such as the operator's.
    pub async fn ask(&self, request: Request) -> Reply {
        let (sender, reply) = oneshot::channel();
        self.mailboxes.rare_requests.post([(request, sender)]);
        reply.await.expect("every request is answered")
    }

    /// Serves `ask`, and never returns.
    pub async fn route_rare_requests(self) {
        let (mut router, mailbox) = self.add_router::<oneshot::Sender<Reply>>();
        let (mut requests, mut answers) = (Vec::new(), Vec::new());
        loop {
            tokio::select! {
                () = self.mailboxes.rare_requests.arrival() => {}
                () = mailbox.arrival() => {}
            }
            self.mailboxes.rare_requests.take(&mut requests);
            mailbox.take(&mut answers);
            let (now, view) = (self.clock.now(), self.view());
            for (request, sender) in requests.drain(..) {
                router.route(now, &view.catalog, request, sender);
            }
            answers.drain(..).for_each(|answers| router.receive(now, answers));
            router.take_mail().for_each(|envelope| self.post(envelope));
            router.take_replies().for_each(|(sender, reply)| drop(sender.send(reply)));
        }
    }

    pub async fn sample(&self) -> Sample {
        let mut of_shards = Vec::new();
        self.post_to_every_shard(|| {
            let (sender, sample) = oneshot::channel();
            of_shards.push(sample);
            Input::Sample(sender)
        });
        let mut sample = self.sample_the_node().await;
        for shard in of_shards {
            sample.add_shard(shard.await.expect("a shard outlives the other threads"));
        }
        sample
    }

    /// The high watermarks of the shard's partitions, if this broker leads it. The shard gives a few
    /// in each turn, so that it acknowledges in between however many it has.
    pub async fn ends(&self, shard: ShardId) -> Vec<(PartitionId, Offset)> {
        let catalog = self.view().catalog.clone();
        let placed = catalog.topics().flat_map(|topic| topic.partitions().zip(&topic.shards));
        let partitions = Vec::from_iter(placed.filter(|&(_, &on)| on == shard).map(|(id, _)| id));
        let mut ends = Vec::with_capacity(partitions.len());
        for some in partitions.chunks(ENDS_AT_ONCE) {
            let (sender, answer) = oneshot::channel();
            self.post_to_shard(shard, Input::Ends(some.to_vec(), sender));
            ends.extend(answer.await.unwrap_or_default());
        }
        ends
    }

    /// A view that shows all that the shards had told the node when this was called. So it never
    /// says that nothing is unsealed after this broker has acknowledged a record.
    pub async fn fresh_view(&self) -> Arc<View> {
        self.sample_the_node().await;
        self.view()
    }

    async fn sample_the_node(&self) -> Sample {
        let (sender, sample) = oneshot::channel();
        self.inbox().post([Input::Sample(sender)]);
        sample.await.expect("the node outlives the other threads")
    }
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().expect("a panic ends the process")
}

fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    lock.write().expect("a panic ends the process")
}
