//! Sends each client's request to the machines that answer it, and puts their answers together.
//!
//! Every thread that serves clients has a router of its own, so no request passes through the node
//! on its way to a shard. A request that spans shards, or is very wide, is split into *parts*.
//!
//! Invariants: every request gets exactly one reply. A shard gets a router's batches in the order in
//! which they were routed. A request's key is free again only when every part has been answered.

mod blocks;
mod requests;
mod split_fetch;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use bytes::BytesMut;
use slab::Slab;
use smallvec::SmallVec;
use weir_catalog::Catalog;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::interface::query::Query;
use weir_machine::interface::query::WORK_IN_A_TURN;
use weir_machine::interface::request::LARGEST_COPIED_PRODUCE;
use weir_machine::interface::shard_event::{Produce, ShardEvent};
use weir_shard::Framer;
use weir_types::{Batch, CatalogVersion, Moment, PartitionId, ShardId, Ticket};

use self::blocks::Blocks;
pub use self::requests::{Claim, Requests};
use self::split_fetch::SplitFetch;
use crate::{
    Answers, Appended, Envelope, Event, Fetch, Fetched, Lookup, Refusal, Reply, Request, RouterId,
};

/// `T` says whom to give a reply to.
pub struct Router<T> {
    id: RouterId,
    open: Slab<Open<T>>,
    /// The batches that were routed since the last `take_mail`, as one message for each shard.
    produces: Vec<(ShardId, Produce)>,
    /// The keys of the open produces that were abandoned since then.
    abandoned: BTreeSet<usize>,
    blocks: Blocks,
    /// Its thread is full, so the shards are left to compress their records.
    pub is_short_of_time: bool,
    framer: Framer,
    /// The shards whose records are compressed here.
    framed: BTreeSet<ShardId>,
    mail: Vec<Envelope>,
    replies: Vec<(T, Reply)>,
}

/// Names a request until its reply has been taken.
#[derive(Clone, Copy)]
pub struct RequestKey(usize);

struct Open<T> {
    requester: T,
    /// How many parts have yet to be answered. Each batch of a produce is a part.
    missing: usize,
    /// What the parts have answered so far. `None` for a request that is sent whole.
    reply: Option<Reply>,
    /// For each part of a fetch or a lookup, which of the request's partitions it has.
    parts: Vec<Part>,
    split_fetch: Option<Box<SplitFetch>>,
    /// Those that have batches of a produce.
    shards: SmallVec<[ShardId; 8]>,
    is_change: bool,
}

struct Part {
    shard: ShardId,
    places: Vec<usize>,
    /// Which of a fetch's subscriptions it has, and what the last round found in that.
    subscription: Option<usize>,
    news: Vec<(usize, Result<Fetched, Refusal>)>,
}

impl<T> Router<T> {
    pub fn new(id: RouterId) -> Self {
        Self {
            id,
            open: Slab::new(),
            produces: Vec::new(),
            abandoned: BTreeSet::new(),
            blocks: Blocks::default(),
            is_short_of_time: false,
            framer: Framer::default(),
            framed: BTreeSet::new(),
            mail: Vec::new(),
            replies: Vec::new(),
        }
    }

    /// `catalog` must be from a view that the node has published. Then every shard in it is running.
    pub fn route(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        request: Request,
        requester: T,
    ) -> RequestKey {
        let key = self.open.insert(Open::new(requester));
        let ticket = self.id.ticket(key, 0);
        match request {
            Request::Produce(mut batches) => {
                self.route_batches(key, catalog, &mut batches, Vec::new())
            }
            Request::ProduceInTransaction(transactor, mut batches, times) => {
                let plain = std::mem::take(&mut self.produces);
                self.route_batches(key, catalog, &mut batches, Vec::new());
                for (shard, mut produce) in std::mem::replace(&mut self.produces, plain) {
                    // No other request will join it.
                    produce.batches.shrink_to_fit();
                    let produce = Box::new((transactor.clone(), produce, times));
                    self.mail.push(ShardEvent::ProduceInTransaction(produce).to(shard));
                }
            }
            Request::Fetch(fetch) => self.route_fetch(now, key, catalog, fetch),
            Request::Lookup(lookups) => self.route_lookups(key, catalog, lookups, |ticket, it| {
                ShardEvent::Read(ticket, Query::lookup(it.into_iter()))
            }),
            Request::LookupAnywhere(lookups) => {
                self.route_lookups(key, catalog, lookups, |ticket, it| {
                    ShardEvent::LookUpAnywhere(ticket, catalog.version(), it)
                })
            }
            Request::Group(shard, request) if catalog.shards().contains_key(&shard) => {
                self.mail.push(ShardEvent::Group(ticket, Box::new(request)).to(shard));
            }
            Request::Group(..) => self.take_reply(ticket, Reply::Group(Err(Refusal::NotLeader))),
            Request::Transaction(shard, request) if catalog.shards().contains_key(&shard) => {
                self.mail.push(ShardEvent::Transaction(ticket, Box::new(request)).to(shard));
            }
            Request::Transaction(..) => {
                self.take_reply(ticket, Reply::Transaction(Err(Refusal::NotLeader)))
            }
            Request::Catalog(command) => {
                self.mail.push(Event::Command(ticket, command, None).into())
            }
            Request::Change(command, within) => {
                self.open[key].is_change = true;
                self.mail.push(Event::Command(ticket, command, Some(now + within)).into());
            }
            Request::ProducerId => self.mail.push(Event::ProducerId(ticket).into()),
        }
        self.finish_if_whole(now, key);
        RequestKey(key)
    }

    /// Like `route`, with no allocation. It empties `batches`, and the reply takes the memory of `results`.
    pub fn produce(
        &mut self,
        catalog: &Catalog,
        batches: &mut Vec<(PartitionId, Batch)>,
        results: Vec<Result<Appended, Refusal>>,
        requester: T,
    ) -> RequestKey {
        let key = self.open.insert(Open::new(requester));
        self.route_batches(key, catalog, batches, results);
        if self.open[key].missing == 0 {
            self.finish(key);
        }
        RequestKey(key)
    }

    /// Nobody waits for this request any more. A fetch would otherwise be held for its whole wait,
    /// in no connection's budget (I5), a change might undo a later one, and a batch might be stored beside
    /// the copy that its client sends next. It is still replied to.
    pub fn abandon(&mut self, RequestKey(key): RequestKey) {
        if !self.open[key].shards.is_empty() {
            self.abandoned.insert(key);
        }
        if self.open[key].is_change {
            self.mail.push(Event::Withdraw(self.id.ticket(key, 0)).into());
        }
        if let Some(split) = &mut self.open[key].split_fetch {
            split.give_up();
        }
        if matches!(self.open[key].reply, Some(Reply::Fetched(_))) {
            self.end_waits(key, None);
        }
    }

    pub fn receive(&mut self, now: Moment, answers: Answers) {
        if let Some((shard, wants_frames)) = answers.wants_frames {
            if wants_frames {
                self.framed.insert(shard)
            } else {
                self.framed.remove(&shard)
            };
        }
        for (ticket, result) in answers.batches {
            let (key, batch) = RouterId::key_and_part(ticket);
            let open = &mut self.open[key];
            let Some(Reply::Produced(results)) = &mut open.reply else {
                unreachable!("a batch's ticket names a produce that still waits for it");
            };
            results[batch] = result;
            open.missing -= 1;
            if open.missing == 0 {
                self.finish(key);
            }
        }
        for (ticket, reply) in answers.replies {
            self.take_reply(ticket, reply);
            self.finish_if_whole(now, RouterId::key_and_part(ticket).0);
        }
    }

    /// What to post to the machines. Call it after `route`, `abandon` and `receive`.
    pub fn take_mail(&mut self) -> impl Iterator<Item = Envelope> {
        // One for each shard, so that no batch is proposed between two of its connection that are withdrawn.
        let mut withdrawn = BTreeMap::<ShardId, BTreeSet<Ticket>>::new();
        while let Some(key) = self.abandoned.pop_first() {
            for &shard in &self.open[key].shards {
                withdrawn.entry(shard).or_default().insert(self.id.ticket(key, 0));
            }
        }
        let withdrawals =
            withdrawn.into_iter().map(|(shard, it)| ShardEvent::Withdraw(it).to(shard));
        let produces = self.produces.drain(..).map(|(shard, mut produce)| {
            if self.framed.contains(&shard) && !self.is_short_of_time {
                produce.frames = self.framer.frames(&produce.batches, |(_, batch, _)| batch);
            }
            ShardEvent::Produce(produce).to(shard)
        });
        produces.chain(self.mail.drain(..)).chain(withdrawals)
    }

    pub fn has_mail(&self) -> bool {
        !(self.produces.is_empty() && self.mail.is_empty() && self.abandoned.is_empty())
    }

    /// The requests that are done. Call it after `route` and `receive`.
    pub fn take_replies(&mut self) -> impl Iterator<Item = (T, Reply)> {
        self.replies.drain(..)
    }

    /// Those who still wait.
    pub fn requesters(&self) -> impl Iterator<Item = &T> {
        self.open.iter().map(|(_, open)| &open.requester)
    }

    fn route_batches(
        &mut self,
        key: usize,
        catalog: &Catalog,
        batches: &mut Vec<(PartitionId, Batch)>,
        mut results: Vec<Result<Appended, Refusal>>,
    ) {
        results.clear();
        results.resize(batches.len(), Err(Refusal::UnknownPartition));
        let sizes = batches.iter().map(|(_, batch)| (batch.bytes().len(), Blocks::takes(batch)));
        let is_copied =
            sizes.clone().map(|(size, _)| size).sum::<usize>() <= LARGEST_COPIED_PRODUCE;
        // Those that no block takes share one allocation.
        let others = sizes.filter(|&(_, is_taken)| is_copied && !is_taken).map(|(size, _)| size);
        let mut others = BytesMut::with_capacity(others.sum());
        let mut missing = 0;
        for (place, (partition, mut batch)) in batches.drain(..).enumerate() {
            let Some(shard) = catalog.shard_of(partition) else { continue };
            if is_copied {
                batch = match Blocks::takes(&batch) {
                    true => self.blocks.copy(shard, batch),
                    false => batch.copied_to(&mut others),
                };
            }
            let slot = ReplySlot(self.id.ticket(key, place));
            self.produce_for(shard, catalog.version()).batches.push((partition, batch, slot));
            missing += 1;
            if !self.open[key].shards.contains(&shard) {
                self.open[key].shards.push(shard);
            }
        }
        let open = &mut self.open[key];
        (open.reply, open.missing) = (Some(Reply::Produced(results)), missing);
    }

    fn produce_for(&mut self, shard: ShardId, routed_by: CatalogVersion) -> &mut Produce {
        let newest = self.produces.iter().rposition(|(to, _)| *to == shard);
        let place = newest.filter(|&it| self.produces[it].1.routed_by == routed_by);
        let place = place.unwrap_or_else(|| {
            let (batches, frames) = (Vec::with_capacity(128), Vec::new());
            self.produces.push((shard, Produce { routed_by, batches, frames }));
            self.produces.len() - 1
        });
        &mut self.produces[place].1
    }

    fn route_fetch(&mut self, now: Moment, key: usize, catalog: &Catalog, mut fetch: Fetch) {
        let mut parts = split(catalog, fetch.partitions.iter().map(|wanted| wanted.partition));
        let mut has_lapsed = false;
        for (number, shard) in fetch.subscriptions.iter().map(|it| it.shard).enumerate() {
            let subscription = Some(number);
            match parts.iter_mut().find(|it| it.shard == shard && it.subscription.is_none()) {
                Some(part) => part.subscription = subscription,
                None if !catalog.shards().contains_key(&shard) => has_lapsed = true,
                None => parts.push(Part { subscription, ..Part::new(shard, Vec::new()) }),
            }
        }
        let routed: usize = parts.iter().map(|part| part.places.len()).sum();
        let open = &mut self.open[key];
        open.missing = parts.len();
        if let [only] = &parts[..]
            && routed == fetch.partitions.len()
            && !has_lapsed
        {
            let tick = fetch.paced_until(now);
            let query = Query::Fetch(fetch, tick);
            self.mail.push(ShardEvent::Read(self.id.ticket(key, 0), query).to(only.shard));
            (open.reply, open.parts) = (Some(Reply::Fetched(Vec::new())), parts);
            return;
        }
        if routed < fetch.partitions.len() || has_lapsed {
            // A refusal is news that should not wait.
            (fetch.min_bytes, fetch.keeps_up) = (0, false);
        }
        let unknown = vec![Err(Refusal::UnknownPartition); fetch.partitions.len()];
        (open.reply, open.parts) = (Some(Reply::Fetched(unknown)), parts);
        let split = open.split_fetch.insert(Box::new(SplitFetch::new(now, fetch)));
        if has_lapsed {
            split.lapse();
        }
        self.ask_each_shard(now, key);
    }

    fn ask_each_shard(&mut self, now: Moment, key: usize) {
        let Open { missing, reply, parts, split_fetch, .. } = &mut self.open[key];
        let (Some(split), Some(Reply::Fetched(so_far))) = (split_fetch, reply) else {
            unreachable!("only a split fetch is asked in rounds");
        };
        *missing = parts.len();
        for (number, part) in parts.iter().enumerate() {
            let query = split.part(now, part, parts.len(), so_far);
            self.mail.push(ShardEvent::Read(self.id.ticket(key, number), query).to(part.shard));
        }
    }

    fn route_lookups(
        &mut self,
        key: usize,
        catalog: &Catalog,
        lookups: Vec<(PartitionId, Lookup)>,
        event: impl Fn(Ticket, Vec<(PartitionId, Lookup)>) -> ShardEvent,
    ) {
        let parts = split(catalog, lookups.iter().map(|&(partition, _)| partition));
        for (number, part) in parts.iter().enumerate() {
            let asked = part.places.iter().map(|&place| lookups[place]).collect();
            self.mail.push(event(self.id.ticket(key, number), asked).to(part.shard));
        }
        let open = &mut self.open[key];
        open.reply = Some(Reply::Found(vec![Err(Refusal::UnknownPartition); lookups.len()]));
        (open.missing, open.parts) = (parts.len(), parts);
    }

    fn take_reply(&mut self, ticket: Ticket, reply: Reply) {
        let (key, part) = RouterId::key_and_part(ticket);
        let open = &mut self.open[key];
        let is_first_of_split = open.split_fetch.as_ref().is_some_and(|it| it.waits_for_records())
            && open.missing == open.parts.len();
        open.missing -= 1;
        debug_assert!(
            open.reply.as_ref().is_none_or(|whole| discriminant(whole) == discriminant(&reply)
                || matches!((whole, &reply), (Reply::Fetched(_), Reply::FetchedWithNews(..)))),
            "a reply is of its request's kind"
        );
        match (&mut open.reply, reply) {
            (Some(Reply::Fetched(all)), Reply::Fetched(some)) if open.split_fetch.is_some() => {
                open.parts[part].scatter(some, all);
                if open.parts[part].subscription.is_some() {
                    open.split_fetch.iter_mut().for_each(|it| it.lapse());
                }
            }
            (Some(Reply::Fetched(all)), Reply::FetchedWithNews(mut some, places))
                if open.split_fetch.is_some() =>
            {
                let part = &mut open.parts[part];
                part.news = places.into_iter().zip(some.drain(part.places.len()..)).collect();
                part.scatter(some, all);
            }
            (Some(Reply::Found(all)), Reply::Found(some)) => open.parts[part].scatter(some, all),
            (whole, reply) => *whole = Some(reply),
        }
        if is_first_of_split {
            self.end_waits(key, Some(part));
        }
    }

    /// A shard that has answered meanwhile ignores this. It cannot be taken for a later request's,
    /// which would be behind it in the shard's mailbox.
    fn end_waits(&mut self, key: usize, except: Option<usize>) {
        for (number, part) in self.open[key].parts.iter().enumerate() {
            if Some(number) != except {
                self.mail.push(ShardEvent::EndWait(self.id.ticket(key, number)).to(part.shard));
            }
        }
    }

    fn finish_if_whole(&mut self, now: Moment, key: usize) {
        let open = &mut self.open[key];
        if open.missing > 0 {
            return;
        }
        if let (Some(split), Some(Reply::Fetched(all))) = (&mut open.split_fetch, &mut open.reply) {
            if split.needs_another_round(now, all, &open.parts) {
                return self.ask_each_shard(now, key);
            }
            open.reply = Some(split.reply(std::mem::take(all), std::mem::take(&mut open.parts)));
        }
        self.finish(key);
    }

    fn finish(&mut self, key: usize) {
        let Open { requester, reply, .. } = self.open.remove(key);
        // The key may be another request's by the next `take_mail`.
        self.abandoned.remove(&key);
        self.replies.push((requester, reply.expect("every part has been answered")));
    }
}

impl<T> Open<T> {
    /// For a request that is sent whole.
    fn new(requester: T) -> Self {
        Self {
            requester,
            missing: 1,
            reply: None,
            parts: Vec::new(),
            split_fetch: None,
            shards: SmallVec::new(),
            is_change: false,
        }
    }
}

impl Part {
    fn new(shard: ShardId, places: Vec<usize>) -> Self {
        Self { shard, places, subscription: None, news: Vec::new() }
    }

    fn scatter<R>(&self, results: Vec<R>, all: &mut [R]) {
        assert_eq!(results.len(), self.places.len(), "one result for each partition");
        self.places.iter().zip(results).for_each(|(&place, result)| all[place] = result);
    }
}

/// A partition that the catalog does not know is in no part. A shard looks at a part in one step, so
/// one with thousands of the partitions gets several parts, and takes produces between them.
fn split(catalog: &Catalog, partitions: impl ExactSizeIterator<Item = PartitionId>) -> Vec<Part> {
    let (mut parts, count) = (Vec::<Part>::new(), partitions.len());
    for (place, partition) in partitions.enumerate() {
        let Some(shard) = catalog.shard_of(partition) else { continue };
        match parts.iter_mut().rfind(|part| part.shard == shard) {
            Some(part) if part.places.len() < WORK_IN_A_TURN => part.places.push(place),
            _ => {
                let mut places = Vec::with_capacity((count - place).min(64));
                places.push(place);
                parts.push(Part::new(shard, places));
            }
        }
    }
    parts
}
