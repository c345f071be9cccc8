//! One request being answered: who sent it, and the questions that it may put to the node.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};
use tokio::sync::{OnceCell, OwnedSemaphorePermit};
use tokio::time::Instant;
use weir_access::{BadChange, Operation, Resource};
use weir_catalog::{Command, Outcome, Rejection};
use weir_group::{GroupCall, GroupReply, GroupRequest};
use weir_node::{Fetch, Fetched, Found, Lookup, Refusal, Reply, Request, View};
use weir_transaction::{TransactionReply, TransactionRequest};
use weir_types::{CatalogVersion, PartitionId, ProducerId, ShardId, TopicId};

use crate::audit::{self, Who};
use crate::budget::{ALLOWANCE, Account};
use crate::client::Client;
use crate::codes::{self, Code};
use crate::fairness::LARGE_READ;
use crate::frame::Frame;
use crate::names::{NamedTopic, TopicKey, is_former_id, topic_by_uuid};
use crate::received::Received;
use crate::response::Response;
use crate::{Backend, Closed, Wire};

/// What one field of a request, or one partition of a fetch, may take until it is answered. A field
/// can be a single byte, and call for a struct in the request and another in the response.
pub const ITEM_BYTES: usize = 256;

impl<B> Wire<B> {
    pub(crate) fn authorize(
        &self,
        client: &Client,
        view: &View,
        operation: Operation,
        on: Resource,
    ) -> Result<(), Code> {
        if client.can(view, operation, on) { Ok(()) } else { Err(self.deny(client, operation, on)) }
    }

    pub(crate) fn deny(&self, client: &Client, operation: Operation, on: Resource) -> Code {
        audit::denial(Who::of(client), operation, on);
        self.meters.tally().denied(on);
        codes::forbidden(on)
    }
}

pub struct Call<'a, B> {
    pub wire: &'a Wire<B>,
    pub client: &'a Client,
    /// With the budget of the thread that will send the response.
    pub account: Account,
    pub frame: Frame,
    /// The version of the catalog in which it has taken records or rights away, with its deadline.
    pub has_taken_away: Cell<Option<(CatalogVersion, Instant)>>,
    /// The topic that it creates or brings back may have offsets which its name has had before.
    pub reuses_offsets: Cell<bool>,
    /// Whether it may go ahead, once it has waited for `controller_mutation_rate`.
    pub turn_to_mutate: OnceCell<bool>,
    decoded: Cell<Option<OwnedSemaphorePermit>>,
}

impl<'a, B: Backend> Call<'a, B> {
    pub fn new(wire: &'a Wire<B>, client: &'a Client, account: Account, frame: Frame) -> Self {
        Self {
            wire,
            client,
            account,
            frame,
            turn_to_mutate: OnceCell::new(),
            has_taken_away: Cell::new(None),
            reuses_offsets: Cell::new(wire.config.reuse_offsets),
            decoded: Cell::new(None),
        }
    }

    pub fn version(&self) -> i16 {
        self.frame.version
    }

    pub fn view(&self) -> Arc<View> {
        self.wire.backend.view()
    }

    pub fn throttle_millis(&self) -> i32 {
        self.client.account().throttle_millis(self.wire.thread, self.frame.api, || 0)
    }

    pub fn may(&self, operation: Operation, on: Resource) -> Result<(), Code> {
        self.wire.authorize(self.client, &self.view(), operation, on)
    }

    pub fn can(&self, operation: Operation, on: Resource) -> bool {
        self.client.can(&self.view(), operation, on)
    }

    /// The way to the partitions of a topic that the request names in order to do `operation`.
    pub fn topic<'v>(&self, view: &'v View, operation: Operation, name: &str) -> NamedTopic<'v> {
        let allowed = self.wire.authorize(self.client, view, operation, Resource::Topic(name));
        NamedTopic { view, topic: allowed.map(|()| view.catalog.topic(name)) }
    }

    pub fn topic_by_key<'v>(
        &self,
        view: &'v View,
        operation: Operation,
        key: &TopicKey,
    ) -> NamedTopic<'v> {
        let topic = key.find(view);
        let name = match (key, topic) {
            (TopicKey::Name(name), _) => &**name,
            (TopicKey::Id(_), Some(topic)) => &topic.name,
            (TopicKey::Id(_), None) => {
                return NamedTopic { view, topic: Err(Code::UnknownTopicId) };
            }
        };
        let allowed = self.wire.authorize(self.client, view, operation, Resource::Topic(name));
        NamedTopic { view, topic: allowed.map(|()| topic) }
    }

    pub fn may_create(&self, topic: &str) -> Result<(), Code> {
        if self.can_create(topic) {
            Ok(())
        } else {
            Err(self.wire.deny(self.client, Operation::Create, Resource::Topic(topic)))
        }
    }

    pub fn can_create(&self, topic: &str) -> bool {
        [Resource::Cluster, Resource::Topic(topic)]
            .iter()
            .any(|&on| self.can(Operation::Create, on))
    }

    /// Charges its user for the request and its answer. Only decoding shows what those take, so a
    /// request that has to wait for room is dropped meanwhile, and decoded again.
    pub async fn decode<T: Decodable>(&self) -> Result<T, Closed> {
        let (request, fields) = self.frame.decode_and_count()?;
        // Its strings and blobs are copies.
        let (structs, copies) = (fields * ITEM_BYTES, self.frame.bytes.len());
        if structs.max(copies) <= ALLOWANCE {
            return Ok(request);
        }
        let mut charged = Box::pin(async {
            // Joins wait for each other, so those with much metadata must not need a turn.
            if structs > ALLOWANCE {
                // Each kind by itself, or commits would wait for searches by time.
                let line = format!("{:?} {}", self.frame.api, self.client.user());
                let turns = self.wire.config.fairness.decoded.turns(&line, structs).await;
                self.decoded.set(Some(turns));
            }
            self.account.room().await;
            self.account.charge(structs + copies);
        });
        if futures::poll!(&mut charged).is_ready() {
            return Ok(request);
        }
        drop(request);
        charged.await;
        self.frame.decode()
    }

    /// Before a long wait, which must not hold up its user's other requests. It stays charged.
    pub fn end_turn_to_decode(&self) {
        self.decoded.take();
    }

    pub fn malformed(&self) -> Closed {
        self.frame.malformed()
    }

    pub fn encode(&self, body: &impl Encodable, version: i16) -> Result<Response, Closed> {
        Ok(self.client.unsent.pass_to(self.frame.encode_response(body, version)?))
    }

    /// Whether an answer about groups may grow by so much.
    pub fn has_room_for(&self, more: usize) -> bool {
        self.client.unsent.try_grow(more, &self.wire.config.fairness, || self.client.user())
    }

    pub async fn ask_fetch(&self, fetch: Fetch) -> Vec<Result<Fetched, Refusal>> {
        match self.wire.backend.ask(Request::Fetch(fetch)).await {
            Reply::Fetched(fetched) => fetched,
            other => mismatched(other),
        }
    }

    pub async fn ask_lookup(
        &self,
        lookups: Vec<(PartitionId, Lookup)>,
    ) -> Vec<Result<Found, Refusal>> {
        if lookups.is_empty() {
            return Vec::new();
        }
        let request = match self.client.is_in_this_zone(self.wire) {
            true => Request::LookupAnywhere(lookups),
            false => Request::Lookup(lookups),
        };
        match self.wire.backend.ask(request).await {
            Reply::Found(found) => found,
            other => mismatched(other),
        }
    }

    pub async fn ask_shard(
        &self,
        shard: ShardId,
        request: GroupRequest,
    ) -> Result<GroupReply, Refusal> {
        let audited = audit::of_group_request(Who::of(self.client), &self.view().catalog, &request);
        let call = GroupCall { user: self.client.user(), request };
        match self.wire.backend.ask(Request::Group(shard, call)).await {
            Reply::Group(reply) => {
                audited.into_iter().for_each(|change| change.settle_group_request(&reply));
                reply
            }
            other => mismatched(other),
        }
    }

    /// Asks the coordinator of the group that the request names.
    pub async fn ask_group(&self, request: GroupRequest) -> Result<GroupReply, Refusal> {
        // Here, so that the node does not even have to free what is too large.
        if let Err(refusal) = request.check() {
            return Ok(GroupReply::Refused(refusal));
        }
        let shard = request.group().and_then(|group| self.view().catalog.shard_of_group(group));
        self.ask_shard(shard.ok_or(Refusal::CatchingUp)?, request).await
    }

    pub async fn ask_transaction(
        &self,
        shard: ShardId,
        request: TransactionRequest,
    ) -> Result<TransactionReply, Refusal> {
        let turns = &self.wire.config.fairness.transaction_reads;
        let _turns = match request {
            TransactionRequest::Init(_)
            | TransactionRequest::Add(..)
            | TransactionRequest::End { .. } => None,
            _ => Some(turns.turns(&self.client.user(), LARGE_READ).await),
        };
        match self.wire.backend.ask(Request::Transaction(shard, request)).await {
            Reply::Transaction(reply) => reply,
            other => mismatched(other),
        }
    }

    /// Proposes, once, a command that was decided on version `seen` of the catalog.
    pub async fn ask_catalog(
        &self,
        command: Command,
        seen: CatalogVersion,
        deadline: Instant,
    ) -> Result<Result<Outcome, Rejection>, Refusal> {
        let _turn = self.wire.config.fairness.commands.turn(&self.client.user()).await;
        let linked = match self.linked_topics()? {
            Ok(linked) => linked,
            Err(rejection) => return Ok(Err(rejection)),
        };
        if !linked.is_empty() && self.view().catalog.may_undo_a_removal_at_version_7(&command) {
            return Ok(Err(Rejection::AclMayHaveBeenRemoved));
        }
        let by = self.client.pass.as_ref().map(|pass| pass.requester(&self.view().catalog));
        let audited = audit::of_command(Who::of(self.client), &self.view().catalog, &command);
        let mut command = self.view().catalog.requested_by(by, command, seen);
        command = self.view().catalog.of_a_link(command, linked);
        if self.reuses_offsets.get() {
            command = self.view().catalog.reusing_offsets(command);
        }
        let takes_away = self.view().catalog.takes_away(&command);
        let reply =
            self.wire.backend.ask(Request::Change(command, deadline - Instant::now())).await;
        if let (Some(change), Reply::Catalog(reply)) = (audited, &reply) {
            change.settle_command(reply);
        }
        match reply {
            Reply::Catalog(reply) => reply.inspect(|outcome| {
                // A repeat is outdated by its own first try, or finds its work done.
                let may_be_done = matches!(
                    outcome,
                    Ok(_) | Err(Rejection::Outdated | Rejection::Access(BadChange::NoSuchPassword))
                );
                if takes_away && may_be_done {
                    self.await_the_archive(deadline);
                }
                if outcome
                    .as_ref()
                    .err()
                    .is_none_or(|it| !it.is_retriable() && *it != Rejection::Outdated)
                {
                    self.note_progress();
                }
            }),
            other => mismatched(other),
        }
    }

    /// Those that a link's request is for, if this broker knows them all as linked.
    pub fn linked_topics(&self) -> Result<Result<Vec<TopicId>, Rejection>, Refusal> {
        let (view, mut ids) = (self.view(), BTreeSet::new());
        for uuid in self.frame.linked_topics() {
            match topic_by_uuid(&view, uuid) {
                Some(topic) if topic.settings.is_linked => ids.insert(topic.id),
                None if !is_former_id(&view, uuid) => return Err(Refusal::CatchingUp),
                _ => return Ok(Err(Rejection::NotLinked)),
            };
        }
        Ok(Ok(Vec::from_iter(ids)))
    }

    /// The answer will wait until the archive has all that this broker has applied.
    pub fn await_the_archive(&self, deadline: Instant) {
        let version = self.view().catalog.newest_unarchived();
        self.has_taken_away.set(version.map(|it| (it, deadline)));
    }

    /// Whether its client surely still waits: it has just come, or its changes go through steadily.
    pub fn is_prompt(&self) -> bool {
        self.present().is_some()
    }

    /// The newest version of the catalog on which the request may be carried out. A prompt request
    /// is concurrent with whatever else has happened, so it may as well come after that.
    pub fn seen(&self) -> CatalogVersion {
        self.present().unwrap_or(self.received()).seen
    }

    /// The version that its client can have known of. That other changes have gone through since does
    /// not show that the client still waits.
    pub fn seen_on_arrival(&self) -> CatalogVersion {
        self.frame.received.seen
    }

    /// One of its changes is settled, so those behind it on the connection do not wait in vain.
    pub fn note_progress(&self) {
        if let Some(present) = self.present() {
            self.client.dating.note_progress(present);
        }
    }

    fn present(&self) -> Option<Received> {
        let received = self.received();
        let present = self.wire.backend.received(received.at);
        (present.is_recent() && received.is_recent()).then_some(present)
    }

    fn received(&self) -> Received {
        self.client.dating.waits_since(self.frame.received)
    }

    pub async fn ask_producer_id(&self) -> Result<ProducerId, Refusal> {
        match self.wire.backend.ask(Request::ProducerId).await {
            Reply::ProducerId(reply) => reply,
            other => mismatched(other),
        }
    }
}

/// No client can cause this: the node answers each request with a reply of its kind.
pub fn mismatched(reply: impl std::fmt::Debug) -> ! {
    unreachable!("the node answered another kind of request: {reply:?}")
}

pub fn text(text: impl Into<String>) -> StrBytes {
    StrBytes::from_string(text.into())
}

/// Runs up to `at_once` of the items at a time, and returns their results in order.
pub async fn side_by_side<T>(
    at_once: usize,
    items: impl Iterator<Item = impl Future<Output = T>>,
) -> Vec<T> {
    stream::iter(items).buffered(at_once).collect().await
}

/// Drops the later of equal items. Otherwise a small request could ask for the same large answer
/// thousands of times.
pub fn distinct<T, K: Ord>(mut items: Vec<T>, key: impl Fn(&T) -> K) -> Vec<T> {
    let mut seen = BTreeSet::new();
    items.retain(|item| seen.insert(key(item)));
    items
}
