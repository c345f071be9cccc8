//! Where a running broker meets its clients and its maintenance: its router, and its machines' mailboxes.
//!
//! It checks P8's "no hang": every request gets exactly one reply, within a bound.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use weir_node::{
    Answers, Envelope, Event, Reply, Request, RequestKey, Router, RouterId, ShardEvent, View,
};
use weir_types::{Moment, ShardId};

/// Not counting a time for which the process was paused.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

pub struct NodeClient {
    /// There may be something for a machine to do.
    pub work: Notify,
    new_view: Notify,
    state: Mutex<State>,
}

const TURNS_REMEMBERED: usize = 1 << 14;

struct State {
    mailboxes: Mailboxes,
    view: Arc<View>,
    /// What the process's clock showed at its last turns, and when, oldest first. As in a broker, the router and the
    /// Kafka port share that clock, however it races, stands or jumps.
    clock: VecDeque<(Moment, Instant)>,
    /// `None` once the process has ended.
    router: Option<Router<Requester>>,
}

pub struct Mailboxes {
    pub node: Vec<Event>,
    pub shards: BTreeMap<ShardId, Vec<ShardEvent>>,
}

struct Requester {
    reply: oneshot::Sender<Reply>,
    what: &'static str,
    since: Instant,
}

struct Asked {
    node: Arc<NodeClient>,
    key: Option<RequestKey>,
    answer: oneshot::Receiver<Reply>,
}

impl Asked {
    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Reply>> {
        self.answer.poll_unpin(cx).map(Result::ok)
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if let (Some(key), Err(TryRecvError::Empty)) = (self.key, self.answer.try_recv()) {
            self.node.with_router(|_, _, router| router.abandon(key));
        }
    }
}

impl NodeClient {
    pub fn new(view: Arc<View>) -> Self {
        let router = Some(Router::new(RouterId(0)));
        // As in a broker, a client may come before the first view's shards have started.
        let shards = view.catalog.shards().keys().map(|&shard| (shard, Vec::new())).collect();
        let mailboxes = Mailboxes { node: Vec::new(), shards };
        let state =
            State { mailboxes, view, clock: [(Moment::START, Instant::now())].into(), router }
                .into();
        Self { work: Notify::new(), new_view: Notify::new(), state }
    }

    pub fn set_clock(&self, now: Moment) {
        let (clock, instant) = (&mut self.state().clock, Instant::now());
        clock.pop_back_if(|last| last.1 == instant);
        if clock.len() == TURNS_REMEMBERED {
            clock.pop_front();
        }
        clock.push_back((now, instant));
    }

    pub fn moment(&self, at: Instant) -> Moment {
        let clock = &self.state().clock;
        let next = clock.partition_point(|it| it.1 <= at);
        let Some((shown, when)) = next.checked_sub(1).map(|it| clock[it]) else {
            return Moment::START;
        };
        (shown + (at - when)).min(clock.get(next).map_or(Moment::NEVER, |it| it.0))
    }

    pub fn tell(&self, envelope: impl Into<Envelope>) {
        self.state().mailboxes.post(envelope.into());
        self.work.notify_one();
    }

    /// The request is sent at once. Its reply is `None` if the process ends first.
    pub fn ask(&self, request: Request) -> impl Future<Output = Option<Reply>> + use<> {
        let (_, answer) = self.route(request);
        async { answer.await.ok() }
    }

    /// Likewise, but dropping the future withdraws a change that has not left.
    pub fn ask_until_dropped(
        self: &Arc<Self>,
        request: Request,
    ) -> impl Future<Output = Option<Reply>> + use<> {
        let (key, answer) = self.route(request);
        let mut asked = Asked { node: self.clone(), key, answer };
        poll_fn(move |cx| asked.poll(cx))
    }

    /// There is no key once the process has ended.
    fn route(&self, request: Request) -> (Option<RequestKey>, oneshot::Receiver<Reply>) {
        let ((reply, answer), mut key) = (oneshot::channel(), None);
        let requester = Requester { reply, what: kind(&request), since: Instant::now() };
        let route = |now, view: &View, router: &mut Router<_>| {
            key = Some(router.route(now, &view.catalog, request, requester));
        };
        self.with_router(route);
        (key, answer)
    }

    pub fn view(&self) -> Arc<View> {
        self.state().view.clone()
    }

    pub async fn wait_for(&self, holds: impl Fn(&View) -> bool) {
        while !holds(&self.view()) {
            self.new_view.notified().await;
        }
    }

    pub fn with_mailboxes<T>(&self, act: impl FnOnce(&mut Mailboxes) -> T) -> T {
        act(&mut self.state().mailboxes)
    }

    pub fn publish(&self, view: Arc<View>) {
        self.state().view = view;
        self.new_view.notify_waiters();
    }

    /// The router panics at an answer that it does not wait for, such as a second one (P8).
    pub fn answer(&self, answers: Answers) {
        self.with_router(|now, _, router| router.receive(now, answers));
    }

    pub fn check_nobody_hangs(&self, running_since: Instant) {
        let state = self.state();
        let requesters = state.router.iter().flat_map(Router::requesters);
        if let Some(Requester { what, since, .. }) = requesters.min_by_key(|it| it.since) {
            let waited = running_since.max(*since).elapsed();
            assert!(waited < ANSWER_WITHIN, "P8: {what} has had no reply for {waited:?}");
        }
    }

    pub fn is_idle(&self) -> bool {
        self.state().router.iter().flat_map(Router::requesters).next().is_none()
    }

    pub fn close(&self) {
        self.state().router = None;
    }

    fn with_router(&self, act: impl FnOnce(Moment, &View, &mut Router<Requester>)) {
        let State { mailboxes, view, clock, router: Some(router) } = &mut *self.state() else {
            return;
        };
        let (shown, when) = *clock.back().expect("it begins with one");
        act(shown + when.elapsed(), view, router);
        if router.has_mail() {
            let has_mailbox = |shard| mailboxes.shards.contains_key(shard);
            assert!(view.catalog.shards().keys().all(has_mailbox), "P8: a request may be lost");
            router.take_mail().for_each(|envelope| mailboxes.post(envelope));
            self.work.notify_one();
        }
        router.take_replies().for_each(|(requester, reply)| drop(requester.reply.send(reply)));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Mailboxes {
    pub fn post(&mut self, envelope: Envelope) {
        match envelope {
            Envelope::Node(event) => self.node.push(event),
            Envelope::Shard(shard, event) => {
                if let Some(mailbox) = self.shards.get_mut(&shard) {
                    mailbox.push(event);
                }
            }
        }
    }
}

fn kind(request: &Request) -> &'static str {
    match request {
        Request::Produce(_) | Request::ProduceInTransaction(..) => "a produce",
        Request::Fetch(_) => "a fetch",
        Request::Lookup(_) | Request::LookupAnywhere(_) => "a lookup",
        Request::Group(..) => "a group's request",
        Request::Catalog(_) | Request::Change(..) => "a command to the catalog",
        Request::Transaction(..) => "a request about a transaction",
        Request::ProducerId => "a request for a producer id",
    }
}
