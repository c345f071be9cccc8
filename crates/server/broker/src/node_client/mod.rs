//! One client thread's way to the node and the cold reader.
//!
//! A wake-up across threads costs more than all the work on a small produce. So a node client
//! gathers the requests of all its connections and posts them together, and replies come back the
//! same way.

mod bundles;
mod pending;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use weir_cold::{ColdReader, ConsumerId, UserId};
use weir_index::History;
use weir_kafka::{Backend, ConnectionId};
use weir_node::{Event, Reply, Request, View};
use weir_types::{Batch, Offset, PartitionId, RecordTime, Ticket, Timestamp};

use self::bundles::{Bundle, Bundles, Origin};
use self::pending::Pending;
use crate::mailbox::Mailbox;
use crate::node_thread::{Input, NodeHandle};
use crate::{clock, poll_coalescing};

pub(crate) type Replies = Mailbox<(Ticket, Reply)>;

/// A ticket holds the number of a node client, above this many bits for the key of a request there.
const KEY_BITS: u32 = 48;

/// A fetch weighs as much as its partitions, and this many more.
const FETCH_WEIGHT: usize = 32;
/// A fetch whose client has hung up is in no connection's budget, but the node holds it until its
/// wait is over. While such fetches weigh more than this, new ones wait only briefly (I5).
const MOST_ABANDONED: usize = 1 << 17;
/// Beyond this the node is not keeping up with them, and a fetch that waits is several times the work.
const FAR_TOO_MANY_ABANDONED: usize = 4 * MOST_ABANDONED;
const BRIEF_WAIT: Duration = Duration::from_millis(50);

pub(crate) fn ticket(node_client: usize, key: usize) -> Ticket {
    Ticket((node_client as u64) << KEY_BITS | key as u64)
}

/// The node client and the key that [`ticket`] was given.
pub(crate) fn locate(ticket: Ticket) -> (usize, usize) {
    let node_client = ticket.0 >> KEY_BITS;
    let key = ticket.0 & ((1 << KEY_BITS) - 1);
    (node_client as usize, key as usize)
}

pub(crate) struct NodeClient {
    number: usize,
    shared: Rc<Shared>,
    view: RefCell<OwnView>,
    cold: ColdReader,
}

/// A copy for this thread alone, so that threads do not fight over one reference count.
struct OwnView {
    published: watch::Receiver<Arc<View>>,
    copy: Arc<View>,
}

#[derive(Default)]
struct Shared {
    unposted: RefCell<Vec<Input>>,
    bundles: RefCell<Bundles>,
    has_unposted: Notify,
    /// `has_unposted` has been notified since the last post.
    is_due: Cell<bool>,
    pending: RefCell<Pending>,
}

pub(crate) struct Answer {
    shared: Rc<Shared>,
    /// `None` once the reply has been taken.
    key: Option<usize>,
}

impl NodeClient {
    pub fn open(number: usize, node: NodeHandle, replies: Arc<Replies>, cold: ColdReader) -> Self {
        let shared = Rc::<Shared>::default();
        let view = RefCell::new(OwnView { published: node.views.clone(), copy: node.view() });
        spawn_local(post_requests(number, shared.clone(), node));
        spawn_local(deliver_replies(shared.clone(), replies));
        Self { number, shared, view, cold }
    }

    fn bundle(&self, key: usize, batches: Vec<(PartitionId, Batch)>) {
        let catalog = &self.view.borrow().copy.catalog;
        let mut bundles = self.shared.bundles.borrow_mut();
        for (place, (partition, batch)) in batches.into_iter().enumerate() {
            let origin = Origin { produce: key as u32, batch: place as u32 };
            // The node may hold a moving partition's batches, and no others should wait with them.
            let is_moving = catalog.moves().contains_key(&partition);
            let shard = if is_moving { None } else { catalog.shard_of(partition) };
            bundles.push(shard, partition, batch, origin);
        }
    }

    fn history(&self) -> Arc<History> {
        self.view().catalog.history().clone()
    }
}

/// Runs after every connection that was ready in the same turn, since it was woken after them.
async fn post_requests(node_client: usize, shared: Rc<Shared>, node: NodeHandle) {
    loop {
        shared.has_unposted.notified().await;
        let mut unposted = shared.unposted.borrow_mut();
        let mut pending = shared.pending.borrow_mut();
        for Bundle { batches, origins, .. } in shared.bundles.borrow_mut().drain() {
            let ticket = ticket(node_client, pending.await_bundle(origins));
            unposted.push(Input::Event(Event::Request(ticket, Request::Produce(batches))));
        }
        node.inbox.post(unposted.drain(..));
        shared.is_due.set(false);
    }
}

async fn deliver_replies(shared: Rc<Shared>, mailbox: Arc<Replies>) {
    let mut replies = Vec::new();
    loop {
        mailbox.arrival().await;
        mailbox.take(&mut replies);
        let mut pending = shared.pending.borrow_mut();
        for (ticket, reply) in replies.drain(..) {
            let (_, key) = locate(ticket);
            pending.deliver(key, reply);
        }
    }
}

impl Backend for NodeClient {
    type Answer = Answer;

    fn view(&self) -> Arc<View> {
        let OwnView { published, copy } = &mut *self.view.borrow_mut();
        if published.has_changed().unwrap_or(false) {
            *copy = Arc::new(View::clone(&published.borrow_and_update()));
            self.shared.bundles.borrow_mut().close();
        }
        copy.clone()
    }

    fn ask(&self, request: Request) -> Answer {
        poll_coalescing::count_request();
        let mut pending = self.shared.pending.borrow_mut();
        let key = pending.vacant_key();
        match request {
            Request::Produce(batches) => {
                pending.await_produce(batches.len());
                self.bundle(key, batches);
            }
            mut request => {
                let mut weight = 0;
                if let Request::Fetch(fetch) = &mut request {
                    weight = FETCH_WEIGHT + fetch.partitions.len();
                    if pending.abandoned > FAR_TOO_MANY_ABANDONED {
                        fetch.max_wait = Duration::ZERO;
                    } else if pending.abandoned > MOST_ABANDONED {
                        fetch.max_wait = fetch.max_wait.min(BRIEF_WAIT);
                    }
                }
                pending.await_reply(weight);
                let event = Event::Request(ticket(self.number, key), request);
                self.shared.unposted.borrow_mut().push(Input::Event(event));
            }
        }
        if !self.shared.is_due.replace(true) {
            self.shared.has_unposted.notify_one();
        }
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
            self.cold.read(self.history(), ConsumerId(connection.0), partition, offset, max_bytes);
        async { read.await.ok() }
    }

    fn find_time_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search =
            self.cold.find_time(self.history(), UserId::of(user), partition, offsets, time);
        async { search.await.ok() }
    }

    fn newest_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static {
        let search = self.cold.newest(self.history(), UserId::of(user), partition, offsets);
        async { search.await.ok() }
    }
}

impl Future for Answer {
    type Output = Reply;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Reply> {
        let key = self.key.expect("not polled after it was ready");
        let reply = ready!(self.shared.pending.borrow_mut().poll(key, context.waker()));
        self.key = None;
        Poll::Ready(reply)
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.shared.pending.borrow_mut().abandon(key);
        }
    }
}
