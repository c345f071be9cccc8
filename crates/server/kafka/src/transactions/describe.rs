//! What tools ask: DescribeTransactions, ListTransactions and DescribeProducers.

use std::collections::BTreeSet;

use futures::future::join_all;
use kafka_protocol::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use kafka_protocol::messages::describe_transactions_response::{
    TopicData, TransactionState as Described,
};
use kafka_protocol::messages::list_transactions_response::TransactionState as Listed;
use kafka_protocol::messages::{
    DescribeProducersRequest, DescribeProducersResponse, DescribeTransactionsRequest,
    DescribeTransactionsResponse, ListTransactionsRequest, ListTransactionsResponse,
    TransactionalId,
};
use weir_access::{Operation, Resource};
use weir_node::{Fetch, FetchPartition, Refusal};
use weir_transaction::{
    DescribedProducer, Description, Participant, TransactionReply, TransactionRequest, limits,
};
use weir_types::{Offset, PartitionId, ShardId};

use super::{ask, authorize};
use crate::Backend;
use crate::call::{Call, distinct, mismatched, text};
use crate::codes::{self, Code};
use crate::groups::admin::{listed_shards, shards_to_list};
use crate::groups::{each_group, make_room};
use crate::leaders::stands_in;

/// Kafka's. No transaction here is ever in one of the last two.
const STATES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "PrepareEpochFence",
    "Dead",
];
/// What one producer, or one id besides its name, takes in a response.
const ENTRY_BYTES: usize = 64;

pub async fn transactions<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let ids = distinct(request.transactional_ids, TransactionalId::clone);
    let states = ids.into_iter().map(async |id| {
        let refused = |code: Code| Described::default().with_error_code(code.code());
        describe(call, &id).await.unwrap_or_else(refused).with_transactional_id(id)
    });
    DescribeTransactionsResponse::default().with_transaction_states(each_group(states).await)
}

async fn describe<B: Backend>(call: &Call<'_, B>, id: &str) -> Result<Described, Code> {
    authorize(call.wire, call.client, &call.view(), Operation::Describe, id)?;
    let found = match ask(call, id, TransactionRequest::Describe { id: id.into() }).await? {
        TransactionReply::Described(found) => found.ok_or(Code::TransactionalIdNotFound)?,
        other => mismatched(other),
    };
    let partitions = found.participants.iter().filter_map(|participant| match participant {
        Participant::Partition(partition) => Some(*partition),
        Participant::Group(_) => None,
    });
    let topics = by_topic(call, partitions.collect());
    make_room(call, topics.iter().map(|it| it.topic.len() + 4 * it.partitions.len()).sum())?;
    Ok(Described::default()
        .with_transaction_state(found.state.name().into())
        .with_transaction_timeout_ms(found.timeout.as_millis() as i32)
        .with_transaction_start_time_ms(found.began.map_or(-1, |time| time.0))
        .with_producer_id((found.instance.producer.0 as i64).into())
        .with_producer_epoch(found.instance.epoch)
        .with_topics(topics))
}

/// Leaves out deleted topics, and those that the client may not see.
fn by_topic<B: Backend>(call: &Call<B>, mut partitions: Vec<PartitionId>) -> Vec<TopicData> {
    let view = call.view();
    partitions.sort_unstable();
    let topics = partitions.chunk_by(|a, b| a.topic == b.topic).filter_map(|partitions| {
        let topic = view.catalog.topic_by_id(partitions[0].topic);
        let topic = topic.filter(|it| call.can(Operation::Describe, Resource::Topic(&it.name)))?;
        let indexes = partitions.iter().map(|it| it.index as i32).collect();
        Some(TopicData::default().with_topic(text(&topic.name).into()).with_partitions(indexes))
    });
    topics.collect()
}

/// Lists the ids of the shards that this broker leads. Clients ask every broker, and merge.
pub async fn list<B: Backend>(
    call: &Call<'_, B>,
    request: ListTransactionsRequest,
) -> ListTransactionsResponse {
    let (view, now) = (call.view(), call.wire.backend.wall());
    if !call.client.listener.offers_transactions(&view) {
        return ListTransactionsResponse::default().with_error_code(codes::NO_TRANSACTIONS.code());
    }
    let states = BTreeSet::from_iter(request.state_filters.iter().map(|it| it.as_str()));
    let producers = BTreeSet::from_iter(request.producer_id_filters.iter().map(|it| it.0));
    let is_old_enough =
        |it: &Description| it.began.is_some_and(|began| now.0 - began.0 > request.duration_filter);
    let is_wanted = |it: &Description| {
        (states.is_empty() || states.contains(it.state.name()))
            && (producers.is_empty() || producers.contains(&(it.instance.producer.0 as i64)))
            && (request.duration_filter < 0 || is_old_enough(it))
            && call.can(Operation::Describe, Resource::TransactionalId(&it.id))
    };
    let mine = shards_to_list(&view, call.wire.config.me);
    let listed = join_all(mine.iter().map(|&shard| list_shard(call, shard, &is_wanted))).await;
    let unknown = states.iter().filter(|state| !STATES.contains(state));
    match listed.into_iter().collect::<Result<Vec<_>, _>>() {
        Ok(listed) => ListTransactionsResponse::default()
            .with_unknown_state_filters(unknown.map(|&state| text(state)).collect())
            .with_transaction_states(listed.into_iter().flatten().collect())
            .with_unknown_tagged_fields(listed_shards(
                &request.unknown_tagged_fields,
                &view,
                &mine,
            )),
        Err(code) => ListTransactionsResponse::default().with_error_code(code.code()),
    }
}

async fn list_shard<B: Backend>(
    call: &Call<'_, B>,
    shard: ShardId,
    is_wanted: &impl Fn(&Description) -> bool,
) -> Result<Vec<Listed>, Code> {
    let (mut listed, mut after) = (Vec::new(), None);
    loop {
        let Ok(TransactionReply::Listed(mut page)) =
            call.ask_transaction(shard, TransactionRequest::List { after }).await
        else {
            return Err(codes::LIST_INCOMPLETE);
        };
        after = page.get(limits::LISTED_AT_ONCE - 1).map(|last| last.id.clone());
        page.retain(is_wanted);
        make_room(call, page.iter().map(|it| ENTRY_BYTES + it.id.len()).sum())?;
        listed.extend(page.iter().map(|it| {
            Listed::default()
                .with_transactional_id(text(&*it.id).into())
                .with_producer_id((it.instance.producer.0 as i64).into())
                .with_transaction_state(it.state.name().into())
        }));
        if after.is_none() {
            return Ok(listed);
        }
    }
}

pub async fn producers<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeProducersRequest,
) -> DescribeProducersResponse {
    let (view, mut topics) = (call.view(), Vec::new());
    for topic in distinct(request.topics, |topic| topic.name.clone()) {
        let (named, mut partitions) = (call.topic(&view, Operation::Read, &topic.name), Vec::new());
        // One at a time, since each may take thousands of rows of a shard's turn.
        for index in distinct(topic.partition_indexes, |&index| index) {
            let entry = PartitionResponse::default().with_partition_index(index);
            let found = async { producers_of(call, named.partition_at(index, -1)?).await };
            partitions.push(match found.await {
                Ok(producers) => entry.with_active_producers(producers),
                Err(code) => entry.with_error_code(code.code()),
            });
        }
        topics.push(TopicResponse::default().with_name(topic.name).with_partitions(partitions));
    }
    DescribeProducersResponse::default().with_topics(topics)
}

/// A follower answers a fetch only once it has applied all that its leader had committed (I4).
async fn catch_up_with_the_leader<B: Backend>(
    call: &Call<'_, B>,
    partition: PartitionId,
) -> Result<(), Code> {
    let beyond_the_end = FetchPartition { partition, offset: Offset(u64::MAX), max_bytes: 0 };
    let fetch = Fetch {
        partitions: vec![beyond_the_end],
        may_follow: true,
        takes_it_for_the_leader: true,
        ..Fetch::default()
    };
    match call.ask_fetch(fetch).await.remove(0) {
        Ok(_) | Err(Refusal::OutOfRange) => Ok(()),
        Err(refusal) => Err(codes::read(refusal)),
    }
}

async fn producers_of<B: Backend>(
    call: &Call<'_, B>,
    partition: PartitionId,
) -> Result<Vec<ProducerState>, Code> {
    let view = call.view();
    if !call.client.listener.offers_transactions(&view) {
        return Err(codes::LEFT_OUT);
    }
    let shard = view.catalog.shard_of(partition).ok_or(Code::NotLeaderOrFollower)?;
    if stands_in(call.wire, call.client, &view, shard) {
        catch_up_with_the_leader(call, partition).await?;
    }
    let reply = call.ask_transaction(shard, TransactionRequest::Producers(partition)).await;
    let TransactionReply::Producers(producers) = reply.map_err(codes::read)? else {
        return Err(Code::NotLeaderOrFollower);
    };
    make_room(call, producers.len() * ENTRY_BYTES).map_err(|_| Code::NotLeaderOrFollower)?;
    let described = |DescribedProducer { instance, last_sequence, open_from }| {
        ProducerState::default()
            .with_producer_id((instance.producer.0 as i64).into())
            .with_producer_epoch(instance.epoch.into())
            .with_last_sequence(last_sequence.unwrap_or(-1))
            .with_last_timestamp(-1)
            .with_coordinator_epoch(-1)
            .with_current_txn_start_offset(open_from.map_or(-1, |offset| offset.0 as i64))
    };
    Ok(producers.into_iter().map(described).collect())
}
