//! Where a running node meets its clients and its maintenance.
//!
//! It checks P8's "no hang": every request gets exactly one reply, within a bound.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use weir_node::{Event, Reply, Request, View};
use weir_types::Ticket;

/// Not counting a time for which the process was paused.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

pub struct NodeClient {
    /// There may be something for the node to do.
    pub work: Notify,
    new_view: Notify,
    state: Mutex<State>,
}

struct State {
    events: Vec<Event>,
    view: Arc<View>,
    last_ticket: Ticket,
    requesters: BTreeMap<Ticket, Requester>,
    is_closed: bool,
}

struct Requester {
    reply: oneshot::Sender<Reply>,
    what: &'static str,
    since: Instant,
}

impl NodeClient {
    pub fn new(view: Arc<View>) -> Self {
        let (events, last_ticket, requesters) = Default::default();
        let state = State { events, view, last_ticket, requesters, is_closed: false };
        Self { work: Notify::new(), new_view: Notify::new(), state: state.into() }
    }

    pub fn tell(&self, event: Event) {
        self.state().events.push(event);
        self.work.notify_one();
    }

    /// The request is sent at once. Its reply is `None` if the process ends first.
    pub fn ask(&self, request: Request) -> impl Future<Output = Option<Reply>> + use<> {
        let (reply, answer) = oneshot::channel();
        let mut state = self.state();
        if !state.is_closed {
            let ticket = state.last_ticket.next();
            state.last_ticket = ticket;
            state
                .requesters
                .insert(ticket, Requester { reply, what: kind(&request), since: Instant::now() });
            state.events.push(Event::Request(ticket, request));
            self.work.notify_one();
        }
        async { answer.await.ok() }
    }

    pub fn view(&self) -> Arc<View> {
        self.state().view.clone()
    }

    pub async fn wait_for(&self, holds: impl Fn(&View) -> bool) {
        while !holds(&self.view()) {
            self.new_view.notified().await;
        }
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.state().events)
    }

    pub fn publish(&self, view: Arc<View>) {
        self.state().view = view;
        self.new_view.notify_waiters();
    }

    pub fn answer(&self, ticket: Ticket, reply: Reply) {
        let requester = self.state().requesters.remove(&ticket);
        let requester =
            requester.unwrap_or_else(|| panic!("P8: a second reply to one request: {reply:?}"));
        drop(requester.reply.send(reply));
    }

    pub fn check_nobody_hangs(&self, running_since: Instant) {
        if let Some(Requester { what, since, .. }) = self.state().requesters.values().next() {
            let waited = running_since.max(*since).elapsed();
            assert!(waited < ANSWER_WITHIN, "P8: {what} has had no reply for {waited:?}");
        }
    }

    pub fn is_idle(&self) -> bool {
        self.state().requesters.is_empty()
    }

    pub fn close(&self) {
        let mut state = self.state();
        state.is_closed = true;
        state.requesters.clear();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn kind(request: &Request) -> &'static str {
    match request {
        Request::Produce(_) => "a produce",
        Request::Fetch(_) => "a fetch",
        Request::Lookup(_) => "a lookup",
        Request::Group(..) => "a group's request",
        Request::Catalog(_) => "a command to the catalog",
        Request::ProducerId => "a request for a producer id",
    }
}
