//! Metadata: the brokers that are up and who leads each partition, all from the local view.
//!
//! Partitions of one shard differ only in their index. So each shard's part is encoded once and
//! copied for the rest, which leaves nothing worth caching between requests.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use uuid::Uuid;
use weir_access::{Operation, Resource};
use weir_catalog::{Command, Topic, check_topic_name};
use weir_node::View;
use weir_types::timing::{BROKER_DOWN_AFTER, ELECTION_MAX};
use weir_types::{BrokerId, ShardId, Term};

use crate::accounts::Ticket;
use crate::admin::acls::{NO_OPERATIONS, authorized};
use crate::admin::{LOOK_AGAIN_AFTER, wait_until_topics_have_spread};
use crate::call::{Call, distinct};
use crate::codec::Writer;
use crate::codes::{self, Code};
use crate::names::{self, topic_by_uuid, topic_uuid};
use crate::quirks::stranded::{leader_to_try, may_lead};
use crate::quirks::{displaced_brokers, unheard_coordinators};
use crate::response::{Response, finish};
use crate::{Backend, Closed, Listener, leaders};

/// Clients need Metadata to fail over, so it does not wait long for a catalog that is down.
const CREATION_WAIT: Duration = Duration::from_secs(1);

/// A shard's log has a new topic a moment after its broker does. kafka-go's `Conn` writes as soon as
/// it is answered, and does not retry.
const TIME_TO_REACH_THE_SHARDS: Duration = Duration::from_millis(25);

/// The rest are created when the client asks again.
const CREATIONS_PER_REQUEST: usize = 64;

/// About what one takes in an answer.
const PARTITION_BYTES: usize = 48;

/// Weir's own field. The `weir` command asks only once, so it sends this to have no answer that is known to be old.
const CURRENT_TAG: i32 = 119;
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(1);

const FEW_TOPICS: usize = 16;
const FEW_PARTITIONS: usize = 1024;

pub async fn metadata<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let request: MetadataRequest = call.decode().await?;
    if request.unknown_tagged_fields.contains_key(&CURRENT_TAG) {
        catch_up_with_peers(call).await?;
    }
    wait_for_elections(call).await;
    let may_create = request.allow_auto_topic_creation && call.wire.config.auto_create_topics;
    let on_cluster =
        authorized(call, request.include_cluster_authorized_operations, Resource::Cluster);
    let asks_for_operations = request.include_topic_authorized_operations;
    let on = |topic: &Topic| authorized(call, asks_for_operations, Resource::Topic(&topic.name));
    let asked = topics_asked(request, call.version());
    let rejected = match &asked {
        Some(asked) if may_create => create_missing(call, asked).await,
        _ => BTreeMap::new(),
    };
    wait_for_the_displaced(call, asked.as_deref()).await;

    let view = call.view();
    let me = call.wire.config.me;
    let caught_up = view.brokers.get(&me).is_some_and(|me| me.ready) && !view.may_lack_topics();
    let why_missing = |asked: &MetadataRequestTopic| match name_of(asked) {
        None if view.may_lack_topics() => Code::LeaderNotAvailable,
        None => Code::UnknownTopicId,
        Some(name) if check_topic_name(name).is_err() => Code::InvalidTopicException,
        Some(name) if may_create && let Err(forbidden) = call.may_create(name) => forbidden,
        Some(_) if caught_up && !may_create => Code::UnknownTopicOrPartition,
        Some(name) => rejected.get(name).copied().unwrap_or(Code::LeaderNotAvailable),
    };
    let may_see = |name: &str| {
        call.wire.authorize(call.client, &view, Operation::Describe, Resource::Topic(name))
    };
    let mut out = Vec::with_capacity(1 << 10);
    let writer = call.frame.begin_response(&mut out);
    let guess = leader_to_try(call.wire, &call.frame, &view);
    let mut answer = Answer {
        writer,
        version: call.version(),
        view: &view,
        listener: &call.client.listener,
        another_to_try: &|shard| guess.filter(|_| !may_lead(call.wire, &view, shard).is_empty()),
        stand_in: &|shard| call.client.whereabouts(|it| leaders::stand_in(it, &view, shard)),
        hides_leader: &|shard| {
            call.client.profile.get().overtakes_its_requests_at_a_listed_broker()
                && displaced_brokers::has_woken_without(&view, me, shard)
        },
        shards: BTreeMap::new(),
    };
    let controller = leaders::controller(call.wire, &view, &call.client.listener);
    let mut though_down = Vec::new();
    if !call.client.profile.get().ends_if_it_cannot_connect() {
        though_down = unheard_coordinators::to_list(call.wire, &view);
        though_down.extend(&view.lingering);
    }
    answer.cluster(me, controller, &though_down);
    match asked {
        None => {
            let can_see = |name| call.client.can(&view, Operation::Describe, Resource::Topic(name));
            let seen: Vec<_> = view.catalog.topics().filter(|it| can_see(&it.name)).collect();
            answer.writer.count(seen.len());
            seen.into_iter().for_each(|topic| answer.topic(topic, on(topic)));
        }
        Some(asked) => {
            answer.writer.count(asked.len());
            for asked in &asked {
                let topic = find(&view, asked);
                // Whether a topic exists is itself not for everybody to know.
                let name = topic.map(|topic| &*topic.name).or(name_of(asked));
                match (name.map_or(Ok(()), may_see), topic) {
                    (Err(forbidden), _) => answer.missing(asked, forbidden),
                    (Ok(()), Some(topic)) => answer.topic(topic, on(topic)),
                    (Ok(()), None) => answer.missing(asked, why_missing(asked)),
                }
            }
        }
    }
    answer.end(on_cluster);
    Ok(finish(out))
}

/// franz-go asks within milliseconds of its leader's death, and then not again for 5 s. No records wait
/// behind its request, since it has another connection for those.
async fn wait_for_elections<B: Backend>(call: &Call<'_, B>) {
    let is_electing = |view: &View| {
        let mut shards = view.catalog.shards().keys();
        !view.lingering.is_empty() && shards.any(|&shard| view.leader(shard).is_none())
    };
    let elections = async {
        while is_electing(&call.view()) {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    if call.client.profile.get().reads_metadata_seldom() {
        let _ = timeout(ELECTION_MAX, elections).await;
    }
}

/// No other wait may come between this and the answer.
async fn wait_for_the_displaced<B: Backend>(
    call: &Call<'_, B>,
    asked: Option<&[MetadataRequestTopic]>,
) {
    let is_in_doubt = |view: &View| {
        let asks_about = |shard| {
            let is_there = |it| find(view, it).is_some_and(|topic| topic.shards.contains(&shard));
            asked.is_none_or(|asked| asked.iter().any(is_there))
        };
        call.client.whereabouts(|client| {
            displaced_brokers::is_in_doubt(view, call.wire.config.me, client, asks_about)
        })
    };
    let settled = async {
        while is_in_doubt(&call.view()) {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    if call.client.profile.get().overtakes_its_requests_at_a_listed_broker() {
        let _ = timeout(2 * BROKER_DOWN_AFTER, settled).await;
    }
}

async fn catch_up_with_peers<B: Backend>(call: &Call<'_, B>) -> Result<(), Closed> {
    let newest = call.view().brokers.values().map(|it| it.catalog_version).max();
    let caught_up = async {
        while Some(call.view().catalog.version()) < newest {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    timeout_at(Instant::now() + CATCHES_UP_WITHIN, caught_up).await.map_err(|_| Closed::Behind)
}

/// Each topic once, or `None` for all of them.
fn topics_asked(request: MetadataRequest, version: i16) -> Option<Vec<MetadataRequestTopic>> {
    let asked = request.topics?;
    // v0 has no null, and asks for every topic with an empty list.
    if version == 0 && asked.is_empty() {
        return None;
    }
    Some(distinct(asked, |topic| {
        (topic.topic_id, topic.name.clone().filter(|_| topic.topic_id.is_nil()))
    }))
}

/// Whether the answer costs no more than a few produces.
pub fn is_small<B: Backend>(call: &Call<B>) -> bool {
    let asked = call.frame.decode().ok().and_then(|request| topics_asked(request, call.version()));
    let view = call.view();
    let partitions = |asked| find(&view, asked).map_or(1, |topic| topic.shards.len());
    asked.as_ref().is_some_and(|asked| {
        asked.len() <= FEW_TOPICS && asked.iter().map(partitions).sum::<usize>() <= FEW_PARTITIONS
    })
}

fn find<'a>(view: &'a View, asked: &MetadataRequestTopic) -> Option<&'a Topic> {
    match name_of(asked) {
        Some(name) => view.catalog.topic(name),
        None => topic_by_uuid(view, asked.topic_id),
    }
}

/// `None` if the topic is asked for by id.
fn name_of(asked: &MetadataRequestTopic) -> Option<&str> {
    Some(asked.name.as_ref().filter(|_| asked.topic_id.is_nil())?.as_str())
}

/// Returns the topics that the catalog rejected. A later view shows what became of the others.
async fn create_missing<B: Backend>(
    call: &Call<'_, B>,
    asked: &[MetadataRequestTopic],
) -> BTreeMap<String, Code> {
    let (seen, view) = (call.seen(), call.view());
    let missing =
        asked.iter().filter_map(name_of).filter(|name| view.catalog.topic(name).is_none());
    let allowed = missing.filter(|name| check_topic_name(name).is_ok() && call.can_create(name));
    let creations = allowed.take(CREATIONS_PER_REQUEST).map(async |name| {
        let command = Command::CreateTopic {
            name: name.to_owned(),
            partitions: call.wire.config.default_partitions,
            settings: Vec::new(),
            validate_only: false,
        };
        let ticket = call.client.account().queue_mutations(&view.catalog, &command);
        // Its client asks again, and must hear of its other topics meanwhile.
        if !ticket.iter().all(Ticket::is_due) {
            return None;
        }
        let deadline = Instant::now() + CREATION_WAIT;
        match timeout_at(deadline, call.ask_catalog(command, seen, deadline)).await {
            Ok(Ok(Err(rejection))) => Some((name.to_owned(), codes::auto_creation(&rejection))),
            Ok(Ok(Ok(_created))) => {
                ticket.into_iter().for_each(Ticket::redeem);
                wait_until_topics_have_spread(call).await;
                sleep(TIME_TO_REACH_THE_SHARDS).await;
                None
            }
            // The catalog did not answer.
            Ok(Err(_)) | Err(_) => None,
        }
    });
    let outcomes = join_all(creations).await;
    // It has given up its user's turn meanwhile, and so may any number of others have.
    if !outcomes.is_empty() {
        let known = asked.iter().filter_map(|asked| find(&view, asked));
        call.account.reserve(known.map(|topic| PARTITION_BYTES * topic.shards.len()).sum()).await;
    }
    outcomes.into_iter().flatten().collect()
}

/// The response as it is written.
struct Answer<'a> {
    writer: Writer<'a>,
    version: i16,
    view: &'a View,
    listener: &'a Listener,
    another_to_try: &'a dyn Fn(ShardId) -> Option<BrokerId>,
    stand_in: &'a dyn Fn(ShardId) -> Option<BrokerId>,
    hides_leader: &'a dyn Fn(ShardId) -> bool,
    /// By shard and replication factor.
    shards: BTreeMap<(ShardId, Option<u8>), EncodedShard>,
}

/// What is the same for all the partitions of one shard.
struct EncodedShard {
    code: i16,
    leader: i32,
    term: Term,
    /// The lists of replicas, with which a partition ends.
    rest: Vec<u8>,
}

impl Answer<'_> {
    fn cluster(&mut self, me: BrokerId, controller: BrokerId, though_down: &[BrokerId]) {
        let Self { writer, version, view, listener, .. } = self;
        if *version >= 3 {
            writer.i32(0); // Throttle time.
        }
        // The librdkafka that needs lingering speaks v12 or later. KafkaJS, at v6, is stalled by it.
        let lingers = |id| *version >= 12 && though_down.contains(&id);
        // Clients forget whoever is not listed, and would then have only this broker to ask.
        let is_cut_off = view.is_cut_off(me);
        let is_heard_of = |id| view.hearsay.values().any(|leader| leader.broker == id);
        let is_listed =
            |id| id == me || view.is_up(id) || is_heard_of(id) || lingers(id) || is_cut_off;
        let listed = Vec::from_iter(listener.endpoints(view).filter(|it| is_listed(it.id)));
        writer.count(listed.len());
        listed.iter().for_each(|broker| leaders::write_broker(writer, broker, *version >= 1));
        if *version >= 2 {
            writer.string(names::cluster_id(view));
        }
        if *version >= 1 {
            writer.i32(controller.0.into());
        }
    }

    fn topic(&mut self, topic: &Topic, operations: i32) {
        let replicas = topic.settings.replication_factor;
        self.begin_topic(0, Some(&topic.name), topic_uuid(self.view, topic.id));
        self.writer.count(topic.shards.len());
        for (index, (&id, placement_epoch)) in
            topic.shards.iter().zip(&topic.placement_epochs).enumerate()
        {
            let leader = || {
                (self.stand_in)(id)
                    .or_else(|| leaders::leader_to_name(self.view, id))
                    .or_else(|| (self.another_to_try)(id))
                    .filter(|_| !(self.hides_leader)(id))
            };
            let encode =
                || encode_shard(self.view, self.listener, id, leader(), replicas, self.version);
            let shard = self.shards.entry((id, replicas)).or_insert_with(encode);
            self.writer.i16(shard.code);
            self.writer.i32(index as i32);
            self.writer.i32(shard.leader);
            if self.version >= 7 {
                self.writer.i32(names::epoch(placement_epoch.shift.epoch(shard.term)));
            }
            self.writer.raw(&shard.rest);
        }
        self.end_topic(operations);
    }

    fn missing(&mut self, asked: &MetadataRequestTopic, code: Code) {
        self.begin_topic(
            code.code(),
            asked.name.as_ref().map(|name| name.as_str()),
            asked.topic_id,
        );
        self.writer.count(0);
        self.end_topic(NO_OPERATIONS);
    }

    fn begin_topic(&mut self, code: i16, name: Option<&str>, id: Uuid) {
        self.writer.i16(code);
        match name {
            // The name may be null only from v12 on.
            None if self.version < 12 => self.writer.string(""),
            name => self.writer.nullable_string(name),
        }
        if self.version >= 10 {
            self.writer.raw(id.as_bytes());
        }
        if self.version >= 1 {
            self.writer.raw(&[false.into()]); // No topic is internal.
        }
    }

    fn end_topic(&mut self, operations: i32) {
        if self.version >= 8 {
            self.writer.i32(operations);
        }
        self.writer.end_struct();
    }

    fn end(mut self, operations: i32) {
        if (8..=10).contains(&self.version) {
            self.writer.i32(operations);
        }
        if self.version >= 13 {
            // Never REBOOTSTRAP_REQUIRED: the client would forget brokers that work, for addresses
            // that may not (journal/sending-clients-back-to-their-bootstrap-list.md).
            self.writer.i16(0);
        }
        self.writer.end_struct();
    }
}

fn encode_shard(
    view: &View,
    listener: &Listener,
    shard: ShardId,
    leader: Option<BrokerId>,
    replicas: Option<u8>,
    version: i16,
) -> EncodedShard {
    let replicas = leaders::listed_replicas(view, shard, leader, replicas);
    let (code, leader) = match leader {
        Some(leader) if listener.reaches(view, leader) => (0, leader.0.into()),
        Some(_) if version >= 6 => (Code::ListenerNotFound.code(), -1),
        _ => (Code::LeaderNotAvailable.code(), -1),
    };
    let hearsay = view.leader_by_hearsay(shard);
    let is_heard_of = |id: &BrokerId| hearsay.is_some_and(|leader| leader.broker == *id);
    let is_in_sync = |id: &BrokerId| view.is_up(*id) && view.in_sync(shard).contains(id);
    let in_sync = replicas.iter().filter(|id| is_in_sync(id) || is_heard_of(id));
    let offline = replicas.iter().filter(|id| !view.is_up(**id) && !is_heard_of(id));
    let term = view.term(shard).max(hearsay.map(|leader| leader.term).unwrap_or_default());

    let mut rest = Vec::new();
    let mut writer = Writer::new(&mut rest, version >= 9);
    write_brokers(&mut writer, replicas.iter());
    write_brokers(&mut writer, in_sync);
    if version >= 5 {
        write_brokers(&mut writer, offline);
    }
    writer.end_struct();
    EncodedShard { code, leader, term, rest }
}

fn write_brokers<'a>(writer: &mut Writer, ids: impl Iterator<Item = &'a BrokerId> + Clone) {
    writer.count(ids.clone().count());
    ids.for_each(|id| writer.i32(id.0.into()));
}
