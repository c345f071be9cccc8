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

use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use tokio::time::Instant;
use weir_cold::{ColdReader, ConsumerId, UserId};
use weir_kafka::{Backend, ConnectionId, Probed, Received};
use weir_node::{Answers, Appended, Claim, Refusal, Reply, Request, Requests, Router, View};
use weir_types::{
    Aborted, Batch, BrokerId, CatalogVersion, ColdRecords, Demand, Moment, Offset, PartitionId,
    RecordTime, Since, Timestamp,
};

use crate::clock;
use crate::dating::pauses::PauseWatch;
use crate::dating::read_through::ReadThrough;
use crate::dating::short_pauses::ShortPauses;
use crate::mailbox::Mailbox;
use crate::node_handle::NodeHandle;
use crate::threads::poll_coalescing;

pub(crate) struct NodeClient {
    shared: Rc<Shared>,
    view: RefCell<OwnView>,
    cold: ColdReader,
    pauses: PauseWatch,
    short_pauses: Rc<ShortPauses>,
    read_through: ReadThrough,
}

/// A copy for this thread alone, so that threads do not fight over one reference count.
struct OwnView {
    published: watch::Receiver<Arc<View>>,
    copy: Arc<View>,
}

struct Shared {
    node: NodeHandle,
    requests: RefCell<Requests>,
    has_mail: Notify,
    /// `has_mail` has been notified since the last post.
    is_due: Cell<bool>,
}

pub(crate) struct Answer {
    shared: Rc<Shared>,
    claim: Claim,
}

impl NodeClient {
    pub fn open(
        node: NodeHandle,
        cold: ColdReader,
        router: Router<(usize, ())>,
        answers: Arc<Mailbox<Answers>>,
        short_pauses: Rc<ShortPauses>,
    ) -> Self {
        let view = RefCell::new(OwnView { published: node.views.clone(), copy: node.view() });
        let (has_mail, is_due) = Default::default();
        let pauses = PauseWatch::start(&Handle::current(), node.clone());
        let read_through = ReadThrough::start(node.clone());
        let shared = Rc::new(Shared {
            node,
            requests: RefCell::new(Requests::new(router)),
            has_mail,
            is_due,
        });
        spawn_local(post_mail(shared.clone()));
        spawn_local(take_answers(shared.clone(), answers));
        Self { shared, view, cold, pauses, short_pauses, read_through }
    }

    pub fn note_hang_up(&self, connection: ConnectionId) {
        self.cold.note_hang_up(connection.0);
    }

    fn route(&self, ask: impl FnOnce(&mut Requests) -> Claim) -> Answer {
        poll_coalescing::count_request();
        Answer { claim: self.shared.with_requests(ask), shared: self.shared.clone() }
    }
}

impl Shared {
    /// Does something with them, and then whatever that has left to be done.
    fn with_requests<T>(&self, act: impl FnOnce(&mut Requests) -> T) -> T {
        let mut requests = self.requests.borrow_mut();
        let result = act(&mut requests);
        requests.hand_out_replies();
        if requests.router.has_mail() && !self.is_due.replace(true) {
            self.has_mail.notify_one();
        }
        result
    }
}

/// Runs after every connection that was ready in the same turn, since it was woken after them.
async fn post_mail(shared: Rc<Shared>) {
    loop {
        shared.has_mail.notified().await;
        let router = &mut shared.requests.borrow_mut().router;
        router.is_short_of_time = poll_coalescing::is_full();
        router.take_mail().for_each(|envelope| shared.node.post(envelope));
        shared.is_due.set(false);
    }
}

async fn take_answers(shared: Rc<Shared>, mailbox: Arc<Mailbox<Answers>>) {
    let mut arrived = Vec::new();
    loop {
        mailbox.arrival().await;
        mailbox.take(&mut arrived);
        let now = shared.node.clock.now();
        shared.with_requests(|all| arrived.drain(..).for_each(|it| all.router.receive(now, it)));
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
        let (now, view) = (self.shared.node.clock.now(), self.view());
        self.route(|all| all.ask((), |router, by| router.route(now, &view.catalog, request, by)))
    }

    fn never_withdraw(&self, answer: &mut Answer) {
        answer.claim.never_withdraw();
    }

    fn produce(
        &self,
        batches: &mut Vec<(PartitionId, Batch)>,
        results: Vec<Result<Appended, Refusal>>,
    ) -> Answer {
        let view = self.view();
        self.route(|all| {
            all.ask((), |router, by| router.produce(&view.catalog, batches, results, by))
        })
    }

    fn wall(&self) -> Timestamp {
        self.view().time.for_records(self.shared.node.clock.now(), clock::wall())
    }

    fn moment(&self, at: Instant) -> Moment {
        self.shared.node.clock.moment(at.into_std())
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
        demand: Demand,
    ) -> impl Future<Output = Option<ColdRecords>> + 'static {
        let consumer = ConsumerId { connection: connection.0, user: UserId::of(user) };
        let history = self.view().history_of(partition);
        let read = history.map(|it| self.cold.read_as(it, consumer, partition, offset, demand));
        async { read?.await.ok() }
    }

    fn aborted_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        sealed_end: Offset,
    ) -> impl Future<Output = Option<Vec<Aborted>>> + 'static {
        let (history, user) = (self.view().history_of(partition), UserId::of(user));
        let search = history.map(|it| self.cold.aborted(it, user, partition, offsets, sealed_end));
        async { search?.await.ok() }
    }

    fn find_time_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Since,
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

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Reply> {
        let Self { shared, claim } = self.get_mut();
        shared.requests.borrow_mut().poll(claim, context)
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if self.claim.is_open() {
            self.shared.with_requests(|requests| requests.give_up(&mut self.claim));
        }
    }
}
