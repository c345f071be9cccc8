//! One client thread's way to the shards, the node and the cold reader.
//!
//! A wake-up across threads costs more than all the work on a small produce. So the thread's router
//! gathers the requests of all its connections, and each machine is posted to once for all of them.
//! Answers come back the same way.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::spawn_local;
use tokio::time::Instant;
use weir_cold::{ColdReader, ConsumerId, UserId};
use weir_kafka::{Backend, ConnectionId, Probed, Received};
use weir_node::{Answers, Reply, Request, RequestKey, Router, View};
use weir_types::{BrokerId, CatalogVersion, Offset, PartitionId, RecordTime, Timestamp};

use crate::mailbox::Mailbox;
use crate::node_handle::NodeHandle;
use crate::pauses::PauseWatch;
use crate::read_through::ReadThrough;
use crate::short_pauses::ShortPauses;
use crate::{clock, poll_coalescing};

pub(crate) struct NodeClient {
    shared: Rc<Shared>,
    view: RefCell<OwnView>,
    cold: ColdReader,
    pauses: PauseWatch,
    short_pauses: ShortPauses,
    read_through: ReadThrough,
}

/// A copy for this thread alone, so that threads do not fight over one reference count.
struct OwnView {
    published: watch::Receiver<Arc<View>>,
    copy: Arc<View>,
}

struct Shared {
    node: NodeHandle,
    router: RefCell<Router<oneshot::Sender<Reply>>>,
    has_mail: Notify,
    /// `has_mail` has been notified since the last post.
    is_due: Cell<bool>,
}

pub(crate) struct Answer {
    shared: Rc<Shared>,
    key: RequestKey,
    reply: oneshot::Receiver<Reply>,
}

impl NodeClient {
    pub fn open(
        node: NodeHandle,
        cold: ColdReader,
        router: Router<oneshot::Sender<Reply>>,
        answers: Arc<Mailbox<Answers>>,
    ) -> Self {
        let view = RefCell::new(OwnView { published: node.views.clone(), copy: node.view() });
        let (has_mail, is_due) = Default::default();
        let pauses = PauseWatch::start(&Handle::current(), node.clone());
        let short_pauses = ShortPauses::default();
        tokio::spawn(short_pauses.clone().watch());
        let read_through = ReadThrough::start(node.clone());
        let shared = Rc::new(Shared { node, router: RefCell::new(router), has_mail, is_due });
        spawn_local(post_mail(shared.clone()));
        spawn_local(take_answers(shared.clone(), answers));
        Self { shared, view, cold, pauses, short_pauses, read_through }
    }
}

impl Shared {
    /// Does something with the router, and then whatever that has left to be done.
    fn with_router<T>(&self, act: impl FnOnce(&mut Router<oneshot::Sender<Reply>>) -> T) -> T {
        let mut router = self.router.borrow_mut();
        let result = act(&mut router);
        router.take_replies().for_each(|(sender, reply)| drop(sender.send(reply)));
        if router.has_mail() && !self.is_due.replace(true) {
            self.has_mail.notify_one();
        }
        result
    }
}

/// Runs after every connection that was ready in the same turn, since it was woken after them.
async fn post_mail(shared: Rc<Shared>) {
    loop {
        shared.has_mail.notified().await;
        shared.router.borrow_mut().take_mail().for_each(|envelope| shared.node.post(envelope));
        shared.is_due.set(false);
    }
}

async fn take_answers(shared: Rc<Shared>, mailbox: Arc<Mailbox<Answers>>) {
    let mut arrived = Vec::new();
    loop {
        mailbox.arrival().await;
        mailbox.take(&mut arrived);
        let now = shared.node.clock.now();
        shared.with_router(|router| arrived.drain(..).for_each(|it| router.receive(now, it)));
    }
}

impl Backend for NodeClient {
    type Answer = Answer;

    fn view(&self) -> Arc<View> {
        let OwnView { published, copy } = &mut *self.view.borrow_mut();
        if published.has_changed().unwrap_or(false) {
            *copy = Arc::new(View::clone(&published.borrow_and_update()));
        }
        copy.clone()
    }

    fn ask(&self, request: Request) -> Answer {
        poll_coalescing::count_request();
        let (now, view, (sender, reply)) =
            (self.shared.node.clock.now(), self.view(), oneshot::channel());
        let key =
            self.shared.with_router(|router| router.route(now, &view.catalog, request, sender));
        Answer { shared: self.shared.clone(), key, reply }
    }

    fn wall(&self) -> Timestamp {
        self.view().time.for_records(self.shared.node.clock.now(), clock::wall())
    }

    fn probed(&self, silent: BrokerId) -> Probed {
        self.shared.node.probed.borrow().get(&silent).copied().unwrap_or(Probed::NotYet)
    }

    fn received(&self, not_before: Option<Instant>) -> Received {
        self.pauses.received(self.view().catalog.version(), not_before)
    }

    fn has_just_paused(&self) -> bool {
        self.short_pauses.has_just_ended()
    }

    fn read_through(&self) -> CatalogVersion {
        self.read_through.version()
    }

    fn read_cold(
        &self,
        user: &str,
        connection: ConnectionId,
        partition: PartitionId,
        offset: Offset,
        max_bytes: usize,
    ) -> impl Future<Output = Option<Vec<Bytes>>> + 'static {
        let consumer = ConsumerId { connection: connection.0, user: UserId::of(user) };
        let history = self.view().history_of(partition);
        let read = history.map(|it| self.cold.read(it, consumer, partition, offset, max_bytes));
        async { read?.await.ok() }
    }

    fn find_time_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.find_time(it, user, partition, offsets, time));
        async { search?.await.ok() }
    }

    fn newest_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.newest(it, user, partition, offsets));
        async { search?.await.ok() }
    }
}

impl Future for Answer {
    type Output = Reply;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Reply> {
        Pin::new(&mut self.reply).poll(context).map(|it| it.expect("every request is answered"))
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if matches!(self.reply.try_recv(), Err(TryRecvError::Empty)) {
            self.shared.with_router(|router| router.abandon(self.key));
        }
    }
}
