//! Where a running broker meets its clients and its maintenance: its router, and its machines' mailboxes.
//!
//! Its tasks wait for their replies in [`Requests`], as a broker's do.
//! It checks P8's "no hang": every request gets exactly one reply, within a bound.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::coop::cooperative;
use tokio::time::Instant;
use weir_node::{
    Answers, Claim, Envelope, Event, Reply, Request, Requests, Router, RouterId, ShardEvent, View,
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
    requests: Requests<Requester>,
    has_ended: bool,
}

pub struct Mailboxes {
    pub node: Vec<Event>,
    pub shards: BTreeMap<ShardId, Vec<ShardEvent>>,
}

struct Requester {
    what: &'static str,
    since: Instant,
}

struct Asked {
    node: Arc<NodeClient>,
    /// `None` if the process had ended.
    claim: Option<Claim>,
}

impl Asked {
    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Reply>> {
        let Some(claim) = &mut self.claim else { return Poll::Ready(None) };
        let mut state = self.node.state();
        match state.requests.poll(claim, cx) {
            Poll::Pending if state.has_ended => Poll::Ready(None),
            polled => polled.map(Some),
        }
    }

    /// A task whose replies are always ready must still let the others run.
    fn reply(mut self) -> impl Future<Output = Option<Reply>> {
        cooperative(poll_fn(move |cx| self.poll(cx)))
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if let Some(claim) = self.claim.as_mut().filter(|it| it.is_open()) {
            self.node.with_requests(|_, _, requests| requests.give_up(claim));
        }
    }
}

impl NodeClient {
    pub fn new(view: Arc<View>) -> Self {
        // As in a broker, a client may come before the first view's shards have started.
        let shards = view.catalog.shards().keys().map(|&shard| (shard, Vec::new())).collect();
        let mailboxes = Mailboxes { node: Vec::new(), shards };
        let (clock, requests) =
            ([(Moment::START, Instant::now())].into(), Requests::new(Router::new(RouterId(0))));
        let state = State { mailboxes, view, clock, requests, has_ended: false }.into();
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
    pub fn ask(self: &Arc<Self>, request: Request) -> impl Future<Output = Option<Reply>> + use<> {
        let mut asked = self.route(request);
        asked.claim.iter_mut().for_each(Claim::never_withdraw);
        asked.reply()
    }

    /// Likewise, but dropping the future withdraws a change that has not left.
    pub fn ask_until_dropped(
        self: &Arc<Self>,
        request: Request,
    ) -> impl Future<Output = Option<Reply>> + use<> {
        self.route(request).reply()
    }

    fn route(self: &Arc<Self>, request: Request) -> Asked {
        let requester = Requester { what: kind(&request), since: Instant::now() };
        let claim = self.with_requests(|now, view, requests| {
            requests.ask(requester, |router, by| router.route(now, &view.catalog, request, by))
        });
        Asked { node: self.clone(), claim }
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
        self.with_requests(|now, _, requests| requests.router.receive(now, answers));
    }

    pub fn check_nobody_hangs(&self, running_since: Instant) {
        let state = self.state();
        if let Some(Requester { what, since, .. }) = state.requesters().min_by_key(|it| it.since) {
            let waited = running_since.max(*since).elapsed();
            assert!(waited < ANSWER_WITHIN, "P8: {what} has had no reply for {waited:?}");
        }
    }

    pub fn is_idle(&self) -> bool {
        self.state().requesters().next().is_none()
    }

    pub fn close(&self) {
        let mut state = self.state();
        if !std::mem::replace(&mut state.has_ended, true) {
            state.requests.wake_those_who_wait();
        }
    }

    /// `None` once the process has ended.
    fn with_requests<T>(
        &self,
        act: impl FnOnce(Moment, &View, &mut Requests<Requester>) -> T,
    ) -> Option<T> {
        let State { mailboxes, view, clock, requests, has_ended: false } = &mut *self.state()
        else {
            return None;
        };
        let (shown, when) = *clock.back().expect("it begins with one");
        let result = act(shown + when.elapsed(), view, requests);
        let router = &mut requests.router;
        if router.has_mail() {
            let has_mailbox = |shard| mailboxes.shards.contains_key(shard);
            assert!(view.catalog.shards().keys().all(has_mailbox), "P8: a request may be lost");
            router.take_mail().for_each(|envelope| mailboxes.post(envelope));
            self.work.notify_one();
        }
        requests.hand_out_replies();
        Some(result)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn requesters(&self) -> impl Iterator<Item = &Requester> {
        self.requests.router.requesters().map(|(_, it)| it).filter(|_| !self.has_ended)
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
