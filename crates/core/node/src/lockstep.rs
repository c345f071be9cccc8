//! A broker's machines and one router on one thread, turned by hand. It is the simplest driver that
//! keeps the rules of [`Machine`], and is for tests.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_log::{Change, Recovered};
use weir_types::{BrokerId, LogId, Moment, ShardId};

use crate::{
    Address, AnyMachine, BlockingJob, BucketJob, Envelope, Machine, Node, NodeConfig, Outbox,
    PeerMessage, Reply, Request, RequestKey, Router, RouterId, ShardEvent, View,
};

/// `T` names a request.
pub struct Lockstep<T> {
    node: Node,
    shards: BTreeMap<ShardId, AnyMachine<ShardEvent>>,
    router: Router<T>,
    pub view: Option<Arc<View>>,
}

/// What the machines want done after one turn of each.
pub struct Round<T> {
    pub changes: Vec<(LogId, Change)>,
    /// To be posted once `changes` are durable, and the node has been told of the space.
    pub flushed: Vec<Envelope>,
    pub messages: Vec<(BrokerId, PeerMessage)>,
    pub replies: Vec<(T, Reply)>,
    pub blocking_jobs: Vec<(Address, BlockingJob)>,
    pub bucket_jobs: Vec<(Address, BucketJob)>,
}

impl<T> Lockstep<T> {
    pub fn new(now: Moment, config: NodeConfig, recovered: BTreeMap<LogId, Recovered>) -> Self {
        let node = Node::new(now, config, recovered);
        Self { node, shards: BTreeMap::new(), router: Router::new(RouterId(0)), view: None }
    }

    pub fn post(&mut self, now: Moment, envelope: impl Into<Envelope>) {
        match envelope.into() {
            Envelope::Node(event) => self.node.handle(now, event),
            Envelope::Shard(id, event) => {
                if let Some(shard) = self.shards.get_mut(&id) {
                    shard.handle(now, event);
                }
            }
        }
    }

    /// Without this, the node knows no time of day.
    pub fn set_wall(&mut self, now: Moment, wall: weir_types::Timestamp) {
        self.node.set_wall(now, wall);
    }

    pub fn led_shards(&mut self) -> Vec<crate::LedShard> {
        self.shards.values_mut().flat_map(|it| it.sample().led).collect()
    }

    /// Only after the first round, which brings the first view.
    pub fn ask(&mut self, now: Moment, request: Request, name: T) -> RequestKey {
        let view = self.view.as_ref().expect("there has been a round");
        let key = self.router.route(now, &view.catalog, request, name);
        self.post_routers_mail(now);
        key
    }

    pub fn abandon(&mut self, now: Moment, key: RequestKey) {
        self.router.abandon(key);
        self.post_routers_mail(now);
    }

    /// Each shard has a turn. The node has one before them, and one after to hear their news.
    pub fn round(&mut self, now: Moment) -> Round<T> {
        let (changes, flushed, messages, replies, blocking_jobs, bucket_jobs) = Default::default();
        let mut round = Round { changes, flushed, messages, replies, blocking_jobs, bucket_jobs };
        let outbox = std::mem::take(self.node.poll(now));
        self.carry_out(now, Address::Node, outbox, &mut round);
        for id in Vec::from_iter(self.shards.keys().copied()) {
            let outbox = std::mem::take(self.shards.get_mut(&id).expect("none ends").poll(now));
            self.carry_out(now, Address::Shard(id), outbox, &mut round);
        }
        let outbox = std::mem::take(self.node.poll(now));
        self.carry_out(now, Address::Node, outbox, &mut round);
        round.replies.extend(self.router.take_replies());
        round
    }

    fn carry_out(&mut self, now: Moment, from: Address, outbox: Outbox, round: &mut Round<T>) {
        if let Some(flush) = outbox.flush {
            round.changes.extend(flush.changes);
            round.flushed.push(from.flushed(flush.id));
        }
        round.messages.extend(outbox.messages);
        self.shards.extend(outbox.new_shards);
        if let Some(view) = outbox.view {
            self.shards.values_mut().for_each(|shard| shard.see(view.clone()));
            self.view = Some(view);
        }
        outbox.mail.into_iter().for_each(|envelope| self.post(now, envelope));
        outbox.answers.into_iter().for_each(|(_, answers)| self.router.receive(now, answers));
        self.post_routers_mail(now);
        round.blocking_jobs.extend(outbox.blocking_jobs.into_iter().map(|job| (from, job)));
        round.bucket_jobs.extend(outbox.bucket_jobs.into_iter().map(|job| (from, job)));
    }

    fn post_routers_mail(&mut self, now: Moment) {
        let mail = Vec::from_iter(self.router.take_mail());
        mail.into_iter().for_each(|envelope| self.post(now, envelope));
    }
}
