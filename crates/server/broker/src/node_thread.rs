//! The thread that turns the node: take the events, poll, do what the outbox says, sleep.

use std::sync::{Arc, mpsc};

use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep_until;
use weir_bucket::Bucket;
use weir_jobs::{BucketJobs, run_blocking};
use weir_node::{Event, Flush, Node, Outbox, Reply, Request, Sample, View};
use weir_types::{BrokerId, Moment, Ticket};
use weir_wal::LogReader;

use crate::clock::{self, Clock};
use crate::mailbox::Mailbox;
use crate::node_client::{self, Replies};
use crate::peers::Links;

/// The node, from any other thread.
#[derive(Clone)]
pub(crate) struct NodeHandle {
    pub me: BrokerId,
    pub inbox: Arc<Mailbox<Input>>,
    pub views: watch::Receiver<Arc<View>>,
}

pub(crate) enum Input {
    Event(Event),
    /// A rare request, from a thread that has no node client.
    Ask(Request, oneshot::Sender<Reply>),
    Sample(oneshot::Sender<Sample>),
    /// The node is never polled again, and the log's thread ends once it has written all it was sent.
    Halt,
}

impl NodeHandle {
    pub fn tell(&self, event: Event) {
        self.inbox.post([Input::Event(event)]);
    }

    pub async fn ask(&self, request: Request) -> Reply {
        let (sender, reply) = oneshot::channel();
        self.inbox.post([Input::Ask(request, sender)]);
        reply.await.expect("the node answers every request")
    }

    pub async fn sample(&self) -> Sample {
        let (sender, sample) = oneshot::channel();
        self.inbox.post([Input::Sample(sender)]);
        sample.await.expect("the node outlives the other threads")
    }

    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub async fn wait_for(&self, mut holds: impl FnMut(&View) -> bool) -> Arc<View> {
        let mut views = self.views.clone();
        let view = views.wait_for(|view| holds(view)).await;
        view.expect("the node outlives the other threads").clone()
    }
}

/// Where the contents of the outbox go.
pub(crate) struct Outlets {
    pub views: watch::Sender<Arc<View>>,
    pub node_clients: Vec<Arc<Replies>>,
    pub log: mpsc::Sender<Flush>,
    pub reader: LogReader,
    pub bucket: Arc<dyn Bucket>,
    pub background: Handle,
}

pub(crate) struct NodeThread {
    handle: NodeHandle,
    outlets: Outlets,
    peers: Links,
    bucket_jobs: BucketJobs,
    /// Those who wait for the reply to an [`Input::Ask`].
    requesters: Slab<oneshot::Sender<Reply>>,
    /// Those of this turn, gathered so that each node client is posted to once.
    replies_by_node_client: Vec<Vec<(Ticket, Reply)>>,
}

impl NodeThread {
    pub fn new(handle: NodeHandle, outlets: Outlets, peers: Links) -> Self {
        let replies_by_node_client = outlets.node_clients.iter().map(|_| Vec::new()).collect();
        Self {
            handle,
            outlets,
            peers,
            bucket_jobs: BucketJobs::default(),
            requesters: Slab::new(),
            replies_by_node_client,
        }
    }

    pub async fn run(mut self, mut node: Node, clock: Clock) {
        let mut inputs = Vec::new();
        let mut timer = std::pin::pin!(sleep_until(clock.instant(clock.now()).into()));
        loop {
            self.handle.inbox.take(&mut inputs);
            let now = clock.now();
            for input in inputs.drain(..) {
                if matches!(input, Input::Halt) {
                    drop(self.outlets.log);
                    // The rest is kept, since the other threads count on the node to outlive them.
                    return std::future::pending().await;
                }
                self.hand_in(&mut node, now, input);
            }
            self.carry_out(node.poll(now));

            let wake = node.next_wake(now);
            // The sockets to peers are served by this thread too, and only while this task waits.
            if wake <= now || !self.handle.inbox.is_empty() {
                tokio::task::yield_now().await;
                continue;
            }
            timer.as_mut().reset(clock.instant(wake).into());
            tokio::select! {
                biased;
                () = self.handle.inbox.arrival() => {}
                () = &mut timer => {}
            }
        }
    }

    fn hand_in(&mut self, node: &mut Node, now: Moment, input: Input) {
        let event = match input {
            Input::Event(event) => event,
            Input::Ask(request, requester) => {
                // Its ticket names the node client after the last, which is how the reply finds
                // `requesters`.
                let no_node_client = self.replies_by_node_client.len();
                Event::Request(
                    node_client::ticket(no_node_client, self.requesters.insert(requester)),
                    request,
                )
            }
            Input::Sample(requester) => return drop(requester.send(node.sample())),
            Input::Halt => unreachable!("the loop ends at it"),
        };
        node.handle(now, event);
    }

    /// The disk comes first, because it is the slowest step of an acknowledgement.
    fn carry_out(&mut self, outbox: &mut Outbox) {
        let Outlets { views, node_clients, log, reader, bucket, background } = &self.outlets;
        if let Some(flush) = outbox.flush.take() {
            log.send(flush).expect("the log's thread ends only with the process");
        }
        for (to, message) in outbox.messages.drain(..) {
            self.peers.send(to, message);
        }
        if let Some(view) = outbox.view.take() {
            views.send_replace(view);
        }
        for (ticket, reply) in outbox.replies.drain(..) {
            let (node_client, key) = node_client::locate(ticket);
            match self.replies_by_node_client.get_mut(node_client) {
                Some(replies) => replies.push((ticket, reply)),
                None => drop(self.requesters.remove(key).send(reply)),
            }
        }
        for (node_client, replies) in node_clients.iter().zip(&mut self.replies_by_node_client) {
            if !replies.is_empty() {
                node_client.post(replies.drain(..));
            }
        }
        for job in outbox.blocking_jobs.drain(..) {
            let (node, reader) = (self.handle.clone(), reader.clone());
            background.spawn_blocking(move || node.tell(Event::Done(run_blocking(job, &reader))));
        }
        for job in outbox.bucket_jobs.drain(..).filter_map(|job| self.bucket_jobs.admit(job)) {
            let (node, bucket, wall) = (self.handle.clone(), bucket.clone(), clock::wall());
            background.spawn(async move { node.tell(Event::Done(job.run(&*bucket, wall).await)) });
        }
    }
}
