//! One client thread's way to the node and the cold reader.
//!
//! A wake-up across threads costs more than all the work on a small produce. So a desk gathers the
//! requests of all its connections and posts them together, and replies come back the same way.

use std::cell::RefCell;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use slab::Slab;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use weir_cold::{ColdReader, ReaderId};
use weir_node::{Event, Reply, Request, View};
use weir_records::{Offset, PartitionId, RecordTime, Ticket, Timestamp};
use weir_tier::History;
use weir_wire::{Backend, ConnectionId};

use crate::mailbox::Mailbox;
use crate::node_thread::{Input, NodeHandle};
use crate::{clock, nap};

pub(crate) type Replies = Mailbox<(Ticket, Reply)>;

pub(crate) fn ticket(desk: usize, key: usize) -> Ticket {
    Ticket((desk as u64) << 48 | key as u64)
}

pub(crate) fn locate(ticket: Ticket) -> (usize, usize) {
    ((ticket.0 >> 48) as usize, (ticket.0 & ((1 << 48) - 1)) as usize)
}

pub(crate) struct Desk {
    number: usize,
    shared: Rc<Shared>,
    /// A copy for this thread alone, so that threads do not fight over one reference count.
    view: RefCell<(watch::Receiver<Arc<View>>, Arc<View>)>,
    cold: ColdReader,
}

#[derive(Default)]
struct Shared {
    unposted: RefCell<Vec<Input>>,
    has_unposted: Notify,
    places: RefCell<Slab<Place>>,
}

/// A place is freed only when its reply has come, so a ticket is never in use twice.
enum Place {
    Waiting(Option<Waker>),
    Answered(Reply),
    Abandoned,
}

pub(crate) struct Answer {
    shared: Rc<Shared>,
    key: Option<usize>,
}

impl Desk {
    pub fn open(number: usize, node: NodeHandle, replies: Arc<Replies>, cold: ColdReader) -> Self {
        let shared = Rc::<Shared>::default();
        let view = RefCell::new((node.views.clone(), node.view()));
        spawn_local(post_requests(shared.clone(), node));
        spawn_local(deliver_replies(shared.clone(), replies));
        Self { number, shared, view, cold }
    }

    fn history(&self) -> Arc<History> {
        self.view().catalog.history().clone()
    }
}

/// Runs after every connection that was ready in the same turn, since it was woken after them.
async fn post_requests(shared: Rc<Shared>, node: NodeHandle) {
    loop {
        shared.has_unposted.notified().await;
        node.inbox.post(shared.unposted.borrow_mut().drain(..));
    }
}

async fn deliver_replies(shared: Rc<Shared>, mailbox: Arc<Replies>) {
    let mut replies = Vec::new();
    loop {
        mailbox.arrival().await;
        mailbox.take(&mut replies);
        let mut places = shared.places.borrow_mut();
        for (ticket, reply) in replies.drain(..) {
            let (_, key) = locate(ticket);
            match std::mem::replace(&mut places[key], Place::Answered(reply)) {
                Place::Waiting(waker) => waker.into_iter().for_each(Waker::wake),
                Place::Answered(_) | Place::Abandoned => drop(places.remove(key)),
            }
        }
    }
}

impl Backend for Desk {
    type Answer = Answer;

    fn view(&self) -> Arc<View> {
        let (views, copy) = &mut *self.view.borrow_mut();
        if views.has_changed().unwrap_or(false) {
            *copy = Arc::new(View::clone(&views.borrow_and_update()));
        }
        copy.clone()
    }

    fn ask(&self, request: Request) -> Answer {
        nap::count_request();
        let key = self.shared.places.borrow_mut().insert(Place::Waiting(None));
        let mut unposted = self.shared.unposted.borrow_mut();
        if unposted.is_empty() {
            self.shared.has_unposted.notify_one();
        }
        unposted.push(Input::Event(Event::Request(ticket(self.number, key), request)));
        Answer { shared: self.shared.clone(), key: Some(key) }
    }

    fn wall(&self) -> Timestamp {
        clock::wall()
    }

    fn read_cold(
        &self,
        connection: ConnectionId,
        partition: PartitionId,
        offset: Offset,
        max_bytes: usize,
    ) -> impl Future<Output = Option<Vec<Bytes>>> + 'static {
        let read =
            self.cold.read(self.history(), ReaderId(connection.0), partition, offset, max_bytes);
        async { read.await.ok() }
    }

    fn find_time_cold(
        &self,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search = self.cold.find_time(self.history(), partition, offsets, time);
        async { search.await.ok() }
    }

    fn newest_cold(
        &self,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search = self.cold.newest(self.history(), partition, offsets);
        async { search.await.ok() }
    }
}

impl Future for Answer {
    type Output = Reply;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Reply> {
        let key = self.key.expect("not polled after it was ready");
        let mut places = self.shared.places.borrow_mut();
        if let Place::Waiting(waker) = &mut places[key] {
            if !waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                *waker = Some(context.waker().clone());
            }
            return Poll::Pending;
        }
        let Place::Answered(reply) = places.remove(key) else { unreachable!("we still wait") };
        drop(places);
        self.key = None;
        Poll::Ready(reply)
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        let Some(key) = self.key else { return };
        let mut places = self.shared.places.borrow_mut();
        if let Place::Answered(_) = std::mem::replace(&mut places[key], Place::Abandoned) {
            places.remove(key);
        }
    }
}
